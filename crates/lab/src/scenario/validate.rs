//! Values that have the right type and still make no sense.

use std::ops::RangeInclusive;

use skidline_sync::{MAX_SEATS, Seats};

use super::{
    ConfigSpec, Fault, FaultKind, GameSpec, Lie, NetworkSpec, Scenario, ScenarioError, SeatSpec,
};

type Checked = Result<(), ScenarioError>;
type Range = RangeInclusive<f64>;

const SECONDS: Range = 0.0..=86_400.0;
const MILLISECONDS: Range = 0.0..=86_400_000.0;
const CHANCE: Range = 0.0..=1.0;
const KBIT: Range = 1.0..=1e9;
const STEP_US: Range = 0.0..=1e6;
const NO_SUCH_SEAT: &str = "names a seat that the race has no player for";

impl Scenario {
    /// Names the first key whose value makes no sense. Parsing does this too.
    pub fn validate(&self) -> Checked {
        within("weight", self.weight, 0.0..=1e9)?;
        within("seconds", self.seconds, 1.0..=*SECONDS.end())?;
        within("players", self.players as f64, 2.0..=MAX_SEATS as f64)?;
        inside("config", config(&self.config))?;
        inside("game", game(&self.game))?;
        inside("machine", within("wake_late_ms", self.machine.wake_late_ms, MILLISECONDS))?;
        inside("network", network(&self.network, self.players))?;
        for (index, spec) in self.seats.iter().enumerate() {
            inside(&format!("seat[{index}]"), seat(spec, &self.seats[..index], self.everyone()))?;
            inside(&format!("seat[{index}]"), self.sharing(spec))?;
        }
        for (index, spec) in self.faults.iter().enumerate() {
            inside(&format!("fault[{index}]"), fault(spec, self.everyone()))?;
            let sharers: Seats = spec.seats.iter().flat_map(|it| self.sharers(it)).collect();
            let is_whole = spec.kind != FaultKind::Transfer || sharers == spec.seats;
            require(
                &format!("fault[{index}].seats"),
                is_whole,
                "must name all who share the line",
            )?;
        }
        Ok(())
    }

    fn sharing(&self, spec: &SeatSpec) -> Checked {
        let Some(owner) = spec.line_of else { return Ok(()) };
        require("line_of", self.everyone().contains(owner), NO_SUCH_SEAT)?;
        require(
            "line_of",
            self.seat(owner).line_of.is_none(),
            "names a seat with no line of its own",
        )?;
        let has_rate = spec.uplink_kbit.or(spec.downlink_kbit).or(spec.queue_ms).is_some();
        let has_trace = spec.uplink_trace.is_some() || spec.downlink_trace.is_some();
        require("line_of", !has_rate && !has_trace, "can't go with a rate, a trace or queue_ms")
    }
}

fn config(config: &ConfigSpec) -> Checked {
    within("input_delay", config.input_delay.into(), 0.0..=12.0)?;
    within("max_rollback", config.max_rollback.into(), 0.0..=8.0)?;
    within("max_extra_delay", config.max_extra_delay.into(), 0.0..=16.0)?;
    let enough = config.input_delay + config.max_rollback >= 4;
    require("input_delay", enough, "must be at least 4 together with max_rollback")?;
    within("checkpoint_interval", config.checkpoint_interval.into(), 120.0..=600.0)?;
    within("rejoin_window_s", config.rejoin_window_s, 2.0..=20.0)
}

fn game(game: &GameSpec) -> Checked {
    within("step_us", game.step_us.into(), STEP_US)?;
    within("draw_us", game.draw_us.into(), STEP_US)?;
    within("state_bytes", game.state_bytes as f64, 0.0..=15.0 * 1024.0 * 1024.0)?;
    within("stick_bits", game.stick_bits.into(), 0.0..=32.0)?;
    display(game.display_hz)?;
    within("presses_per_s", game.presses_per_s, 0.0..=1000.0)
}

fn display(hz: f64) -> Checked {
    if hz == 0.0 { Ok(()) } else { within("display_hz", hz, 1.0..=1000.0) }
}

fn network(network: &NetworkSpec, players: usize) -> Checked {
    let regions = network.delay_ms.len();
    require(
        "region",
        (players..=MAX_SEATS).contains(&network.region.len()),
        "needs one entry for each seat",
    )?;
    let square = network.delay_ms.iter().all(|row| row.len() == regions);
    require("delay_ms", square, "needs as many columns as rows")?;
    let known = regions == 0 || network.region.iter().all(|&region| region < regions);
    require("region", known, "names a region that delay_ms has no row for")?;
    network.delay_ms.iter().flatten().try_for_each(|&ms| within("delay_ms", ms, MILLISECONDS))?;
    within("jitter_ms", network.jitter_ms, MILLISECONDS)?;
    within("jitter_hold_ms", network.jitter_hold_ms, MILLISECONDS)?;
    within("loss", network.loss, CHANCE)?;
    within("duplicate", network.duplicate, CHANCE)?;
    within("corrupt", network.corrupt, CHANCE)?;
    gap("outage_every_s", network.outage_every_s)?;
    within("outage_ms", network.outage_ms, MILLISECONDS)?;
    within("uplink_kbit", network.uplink_kbit, KBIT)?;
    downlink(network.downlink_kbit)?;
    network.lan_ms.map_or(Ok(()), |ms| within("lan_ms", ms, MILLISECONDS))?;
    within("queue_ms", network.queue_ms, MILLISECONDS)
}

/// Every outage is kept for the record, so there is a limit to how often they may come.
fn gap(key: &str, seconds: f64) -> Checked {
    if seconds == 0.0 { Ok(()) } else { within(key, seconds, 0.001..=*SECONDS.end()) }
}

fn downlink(kbit: f64) -> Checked {
    if kbit == 0.0 { Ok(()) } else { within("downlink_kbit", kbit, KBIT) }
}

fn seat(spec: &SeatSpec, earlier: &[SeatSpec], everyone: Seats) -> Checked {
    require("seat", everyone.contains(spec.seat), NO_SUCH_SEAT)?;
    require("seat", earlier.iter().all(|other| other.seat != spec.seat), "has a table already")?;
    within("clock_ppm", spec.clock_ppm, -500_000.0..=500_000.0)?;
    within("step_us", spec.step_us.unwrap_or(0).into(), STEP_US)?;
    within("draw_us", spec.draw_us.unwrap_or(0).into(), STEP_US)?;
    display(spec.display_hz.unwrap_or(0.0))?;
    within("loss", spec.loss, CHANCE)?;
    gap("outage_every_s", spec.outage_every_s)?;
    within("outage_ms", spec.outage_ms, MILLISECONDS)?;
    gap("spike_every_s", spec.spike_every_s)?;
    within("spike_ms", spec.spike_ms, MILLISECONDS)?;
    within("clump_ms", spec.clump_ms, MILLISECONDS)?;
    within("queue_ms", spec.queue_ms.unwrap_or(0.0), MILLISECONDS)?;
    downlink(spec.downlink_kbit.unwrap_or(0.0))?;
    spec.uplink_kbit.map_or(Ok(()), |kbit| within("uplink_kbit", kbit, KBIT))
}

fn fault(fault: &Fault, everyone: Seats) -> Checked {
    let at_s = fault.at_s.unwrap_or(0.0);
    within("at_s", at_s, SECONDS)?;
    require("at_finish", !(fault.at_start && fault.at_finish), "can't go with at_start")?;
    let one_onset = at_s == 0.0 || !(fault.at_start || fault.at_finish);
    require("at_s", one_onset, "can't go with at_start or at_finish")?;
    require("seats", !fault.seats.is_empty(), "names no seat")?;
    require("seats", (fault.seats - everyone).is_empty(), NO_SUCH_SEAT)?;
    require(
        "others",
        fault.others.iter().flatten().all(|&seat| everyone.contains(seat)),
        NO_SUCH_SEAT,
    )?;
    let is_lie = fault.kind == FaultKind::Lie;
    require("lie", !is_lie || fault.lie.is_some(), "is missing")?;
    require("lie", is_lie || fault.lie.is_none(), "needs kind = \"lie\"")?;
    let may_have_twins = fault.lie == Some(Lie::Adversary);
    require("views", may_have_twins || fault.views.is_empty(), "needs lie = \"adversary\"")?;
    require("views", fault.views.len() <= MAX_SEATS, "has more twins than a race has seats")?;
    require("hears", fault.hears.len() <= fault.views.len(), "has more twins than views")?;
    for (key, lists) in [("views", &fault.views), ("hears", &fault.hears)] {
        require(key, lists.iter().flatten().all(|&seat| everyone.contains(seat)), NO_SUCH_SEAT)?;
    }
    require("others", (fault.others() & fault.seats).is_empty(), "repeats one of seats")?;
    within("for_s", fault.for_s.unwrap_or(0.0), SECONDS)?;
    within("ms", fault.ms.unwrap_or(0.0), MILLISECONDS)?;
    within("frames", fault.frames.unwrap_or(0).into(), 0.0..=i32::MAX.into())
}

fn inside(table: &str, checked: Checked) -> Checked {
    checked.map_err(|error| ScenarioError(format!("{table}.{error}")))
}

fn within(key: &str, value: f64, range: Range) -> Checked {
    let problem = format!("must be from {} to {}, not {value}", range.start(), range.end());
    require(key, range.contains(&value), &problem)
}

fn require(key: &str, holds: bool, problem: &str) -> Checked {
    if holds { Ok(()) } else { Err(ScenarioError(format!("{key}: {problem}"))) }
}
