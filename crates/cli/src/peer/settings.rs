//! What all the peers of a race by hand must be told alike.

use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use skidline_lab::scenario::{ConfigSpec, GameSpec, Scenario};
use skidline_sync::{Config, Pace};

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Settings {
    /// About how long the race lasts. The same on every peer.
    #[arg(long, default_value_t = 60)]
    seconds: u32,
    /// Extra game state. The same on every peer.
    #[arg(long, default_value_t = 0)]
    state_bytes: usize,
    /// The bot's mean rate of presses.
    #[arg(long, default_value_t = GameSpec::default().presses_per_s)]
    presses_per_s: f64,
    /// An analog stick of so many bits, which the bot moves in every frame. The same on every peer.
    #[arg(long, default_value_t = 0)]
    #[serde(default)]
    stick_bits: u32,
    /// How long to wait for every seat before starting without some. At most 25.
    #[arg(long, default_value_t = Config::default().lobby_wait.as_secs())]
    #[arg(value_parser = clap::value_parser!(u64).range(..=25))]
    lobby_seconds: u64,
    /// Run the game as an engine would, once for each refresh of such a display. 0 is on demand.
    #[arg(long, default_value_t = 0.0)]
    #[serde(default)]
    display_hz: f64,
    /// The input delay, in frames. The same on every peer.
    #[arg(long, default_value_t = usual_delay())]
    #[serde(default = "usual_delay")]
    input_delay: u8,
    /// How often it wakes and sends: full, half, or adaptive, which is half while the machine keeps waking it late.
    // Half saves a third of the CPU and upload. It is off since it adds lag. Turn it on for a thin line, or as adaptive
    // for many peers on one machine. See `journal/half-pace.md`.
    #[arg(long, default_value = "full")]
    #[serde(default)]
    pace: Pace,
}

fn usual_delay() -> u8 {
    Config::default().input_delay
}

impl Settings {
    /// The flags get the same checks as a scenario file.
    pub fn scenario(&self) -> Result<Scenario> {
        let Settings { state_bytes, presses_per_s, stick_bits, display_hz, .. } = *self;
        let game =
            GameSpec { state_bytes, presses_per_s, stick_bits, display_hz, ..GameSpec::default() };
        let pace = Some(self.pace).filter(|&it| it != Pace::Full);
        let config = ConfigSpec { input_delay: self.input_delay, pace, ..ConfigSpec::default() };
        let scenario =
            Scenario { seconds: self.seconds.into(), game, config, ..Scenario::default() };
        Ok(Scenario::parse(&scenario.to_toml())?)
    }

    pub fn config(&self) -> Config {
        let lobby_wait = Duration::from_secs(self.lobby_seconds);
        Config { lobby_wait, input_delay: self.input_delay, pace: self.pace, ..Config::default() }
    }

    /// The flags that give a `peer` these settings.
    pub fn flags(&self) -> [String; 8] {
        let Settings {
            seconds,
            state_bytes,
            presses_per_s,
            stick_bits,
            lobby_seconds,
            display_hz,
            input_delay,
            pace,
        } = self;
        [
            format!("--seconds={seconds}"),
            format!("--state-bytes={state_bytes}"),
            format!("--presses-per-s={presses_per_s}"),
            format!("--stick-bits={stick_bits}"),
            format!("--lobby-seconds={lobby_seconds}"),
            format!("--display-hz={display_hz}"),
            format!("--input-delay={input_delay}"),
            format!("--pace={}", pace.name()),
        ]
    }
}
