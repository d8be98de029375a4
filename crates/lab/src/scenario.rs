//! Scenario files: how long a race is, what its network is like, and what goes wrong in it.
//!
//! Fields have the names and units of the file's keys.

mod fault;
mod rule;
#[cfg(test)]
mod tests;
mod validate;

use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skidline_sync::{Seat, Seats};

pub use fault::{Direction, Disk, Fault, FaultKind, Lie, Onset};
pub use rule::{Action, Change, Edit, PartKind, Rule};

/// One kind of race.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    /// Its share of the races when several scenarios are given.
    pub weight: f64,
    /// About how long the race lasts.
    pub seconds: f64,
    pub game: GameSpec,
    #[serde(skip_serializing_if = "is_default")]
    pub machine: MachineSpec,
    pub network: NetworkSpec,
    #[serde(rename = "seat", skip_serializing_if = "Vec::is_empty")]
    pub seats: Vec<SeatSpec>,
    #[serde(rename = "fault", skip_serializing_if = "Vec::is_empty")]
    pub faults: Vec<Fault>,
}

/// The `[game]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GameSpec {
    /// Extra CPU time for each simulated frame, to stand for real physics.
    pub step_us: u32,
    /// Incompressible extra state.
    pub state_bytes: usize,
    /// Each bot's mean rate of presses.
    pub presses_per_s: f64,
}

/// The `[machine]` table: what the simulator takes every seat's machine to be like.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MachineSpec {
    /// The 99th percentile of scheduling delay, which is exponential.
    pub wake_late_ms: f64,
}

/// The `[network]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkSpec {
    /// The region of each seat.
    pub region: Vec<usize>,
    /// One way, `[from region][to region]`. Empty for no delay.
    pub delay_ms: Vec<Vec<f64>>,
    /// Extra delay, uniform from 0 to this.
    pub jitter_ms: f64,
    /// How long a link keeps its draw of jitter; 0 draws for each packet.
    pub jitter_hold_ms: f64,
    pub loss: f64,
    pub duplicate: f64,
    pub corrupt: f64,
    /// The mean gap between a directed link's outages; 0 is never.
    pub outage_every_s: f64,
    /// Their mean length.
    pub outage_ms: f64,
    pub uplink_kbit: f64,
}

/// A `[[seat]]` table: what is special about one seat.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SeatSpec {
    pub seat: Seat,
    /// How much its clock runs fast.
    #[serde(default, skip_serializing_if = "is_default")]
    pub clock_ppm: f64,
    /// Overrides `[game]`.
    pub step_us: Option<u32>,
    /// Further loss on everything it sends or receives.
    #[serde(default, skip_serializing_if = "is_default")]
    pub loss: f64,
    /// Outages of all its links at once, both ways.
    #[serde(default, skip_serializing_if = "is_default")]
    pub outage_every_s: f64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub outage_ms: f64,
    /// Like outages, but the packets are held and go on together at the end.
    #[serde(default, skip_serializing_if = "is_default")]
    pub spike_every_s: f64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub spike_ms: f64,
    /// Overrides `[network]`.
    pub uplink_kbit: Option<f64>,
}

/// What is wrong with a scenario, in one line that names the key.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ScenarioError(String);

impl Scenario {
    /// The short race that is run when no file is given.
    pub fn built_in() -> Scenario {
        Scenario::parse(include_str!("scenario/built_in.toml"))
            .expect("the built-in scenario is valid")
    }

    /// Reads a file. Errors begin with its path, and a scenario with no name takes the file's.
    pub fn load(path: &Path) -> Result<Scenario, ScenarioError> {
        let at_path = |problem: String| ScenarioError(format!("{}: {problem}", path.display()));
        let text = std::fs::read_to_string(path).map_err(|error| at_path(error.to_string()))?;
        let mut scenario = Scenario::parse(&text).map_err(|error| at_path(error.0))?;
        if scenario.name.is_empty() {
            scenario.name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        }
        Ok(scenario)
    }

    /// Reads the files of a run, or gives the built-in scenario if there are none.
    pub fn load_all(paths: &[impl AsRef<Path>]) -> Result<Vec<Scenario>, ScenarioError> {
        let all = paths.iter().map(|path| Scenario::load(path.as_ref()));
        let all = all.collect::<Result<Vec<_>, _>>()?;
        if all.is_empty() {
            return Ok(vec![Scenario::built_in()]);
        }
        if all.len() > 1 && all.iter().all(|scenario| scenario.weight == 0.0) {
            return Err(ScenarioError("weight: is 0 in every scenario".into()));
        }
        Ok(all)
    }

    /// Parses and validates TOML.
    pub fn parse(text: &str) -> Result<Scenario, ScenarioError> {
        let describe = |key: &str, error: &toml::de::Error| {
            let before = text.get(..error.span().map_or(0, |span| span.start)).unwrap_or("");
            let line = before.matches('\n').count() + 1;
            let key = if key == "." { written_key(text, line) } else { key };
            let problem = error.message().replace("unknown field", "unknown key");
            ScenarioError(format!("{key}: {problem} (line {line})").replace(['\n', '\r'], " "))
        };
        let document = toml::Deserializer::parse(text).map_err(|error| describe(".", &error))?;
        let scenario: Scenario = serde_path_to_error::deserialize(document)
            .map_err(|error| describe(&error.path().to_string(), error.inner()))?;
        scenario.validate()?;
        Ok(scenario)
    }

    /// TOML that parses back to this scenario.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a scenario holds nothing that TOML can't")
    }

    /// What is special about `seat`: nothing, if it has no table.
    pub fn seat(&self, seat: Seat) -> SeatSpec {
        let own = self.seats.iter().find(|spec| spec.seat == seat);
        own.cloned().unwrap_or_else(|| SeatSpec::plain(seat))
    }

    /// The extra CPU time of each frame that `seat` simulates.
    pub fn step_cost(&self, seat: Seat) -> Duration {
        Duration::from_micros(self.seat(seat).step_us.unwrap_or(self.game.step_us).into())
    }

    /// The seats named in `seats` by a fault for which `matches` holds.
    pub fn named_by(&self, matches: impl Fn(&Fault) -> bool) -> Seats {
        self.faults.iter().filter(|fault| matches(fault)).flat_map(|fault| fault.seats).collect()
    }

    /// The seats that no `lie` or `diverge` names.
    pub fn honest(&self) -> Seats {
        Seats::ALL - self.named_by(|f| matches!(f.kind, FaultKind::Lie | FaultKind::Diverge))
    }

    /// The seats that no fault names.
    pub fn steady(&self) -> Seats {
        Seats::ALL - self.named_by(|_| true)
    }

    /// The seats that never start.
    pub fn absent(&self) -> Seats {
        self.named_by(|fault| fault.kind == FaultKind::Absent)
    }
}

/// The key on a line that is not valid TOML.
fn written_key(text: &str, line: usize) -> &str {
    let key = text.lines().nth(line - 1).and_then(|line| line.split_once('='));
    key.map_or("not TOML", |(key, _)| key.trim())
}

impl NetworkSpec {
    /// The one-way delay between two seats, without jitter.
    pub fn delay(&self, from: Seat, to: Seat) -> Duration {
        let row = self.delay_ms.get(self.region[from.index()]);
        row.map_or(Duration::ZERO, |row| millis(row[self.region[to.index()]]))
    }
}

impl SeatSpec {
    /// A seat with nothing special about it.
    pub fn plain(seat: Seat) -> SeatSpec {
        SeatSpec {
            seat,
            clock_ppm: 0.0,
            step_us: None,
            loss: 0.0,
            outage_every_s: 0.0,
            outage_ms: 0.0,
            spike_every_s: 0.0,
            spike_ms: 0.0,
            uplink_kbit: None,
        }
    }
}

impl Default for Scenario {
    fn default() -> Scenario {
        Scenario {
            name: String::new(),
            weight: 1.0,
            seconds: 0.0,
            game: GameSpec::default(),
            machine: MachineSpec::default(),
            network: NetworkSpec::default(),
            seats: Vec::new(),
            faults: Vec::new(),
        }
    }
}

impl Default for GameSpec {
    fn default() -> GameSpec {
        GameSpec { step_us: 0, state_bytes: 0, presses_per_s: 3.0 }
    }
}

impl Default for NetworkSpec {
    fn default() -> NetworkSpec {
        NetworkSpec {
            region: vec![0; Seats::ALL.len()],
            delay_ms: Vec::new(),
            jitter_ms: 0.0,
            jitter_hold_ms: 0.0,
            loss: 0.0,
            duplicate: 0.0,
            corrupt: 0.0,
            outage_every_s: 0.0,
            outage_ms: 0.0,
            uplink_kbit: 1000.0,
        }
    }
}

/// A validated number of milliseconds, to the nearest microsecond.
pub(crate) fn millis(ms: f64) -> Duration {
    Duration::from_micros((ms * 1e3).round() as u64)
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
