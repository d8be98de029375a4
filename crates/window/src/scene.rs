//! Everything that is on the screen, as plain data.

use std::time::Duration;

use skidline_kart::{Race, Skidline, Slot, finishing_order, name_the_rest};
use skidline_sync::LineStats;
use skidline_sync::{
    Change, Ending, FRAMES_PER_SECOND, Frame, Game, Holdup, Obstacle, Outcome, PerSeat, RaceResult,
    Roster, Seat, Seats, Statement, Summary, Why,
};

/// One picture's worth of a race.
#[derive(Clone, Debug)]
pub struct Scene {
    /// The track and the rules.
    pub game: Skidline,
    /// Where the karts are.
    pub race: Race,
    /// The kart that the camera follows. In a live race it is this seat's own.
    pub seat: Slot,
    /// What to call each kart.
    pub names: PerSeat<String>,
    /// Whose inputs count, by slot.
    pub presence: PerSeat<Presence>,
    /// Those who are out because they left.
    pub left: Seats,
    /// The frame on the screen when each seat's connection last cost an input, or a wait.
    pub lagged: PerSeat<Option<Frame>>,
    /// Who dropped or came back, oldest first, each with the frame on the screen at the time.
    pub news: Vec<(Frame, String)>,
    /// How the network is doing, in a live race.
    pub readout: Option<Readout>,
    /// How the race has gone so far.
    pub summary: Summary,
    /// What the disk has not taken.
    #[cfg(not(target_arch = "wasm32"))]
    pub unsaved: Vec<skidline_net::Unsaved>,
    /// What is laid over the track.
    pub stage: Stage,
    /// What the keys do, shown under a lobby or a result.
    pub prompt: String,
    /// When to stop waiting for a race that has not started, if sooner than the session would.
    pub called_off_at: Option<std::time::Instant>,
    /// Whether the button is a touch screen, and not the space bar.
    pub has_touch: bool,
    /// Whether this is the screen of those who drive.
    pub is_live: bool,
}

/// Whether a seat's inputs count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Presence {
    /// They do.
    #[default]
    Racing,
    /// It is suspended, and may come back.
    Away,
    /// It is removed.
    Out,
}

/// The network as this player has felt it so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Readout {
    /// The round trip to each other seat, once measured.
    pub round_trips: PerSeat<Option<Duration>>,
    /// The delay and the quality of each seat's own line.
    pub lines: PerSeat<Option<LineStats>>,
    /// How many times frames were simulated again.
    pub rollbacks: u64,
    /// The share of screen refreshes with nothing new.
    pub stall: f64,
}

/// Where the race stands.
#[derive(Clone, Debug, PartialEq)]
pub enum Stage {
    /// Before the race: the title, these lines, and the controls.
    Lobby(Vec<String>),
    /// Frame 0 comes in this long.
    Countdown(Duration),
    /// The karts are moving.
    Racing,
    /// The player has to wait, for this reason.
    Waiting(String),
    /// The same, once the missing have had their time. The player may now leave, or finish unranked.
    Overdue(String),
    /// The player drives on alone, for no result.
    Unranked,
    /// It is over for this player.
    Over(Verdict),
}

/// How a race ended, in words.
#[derive(Clone, Debug, PartialEq)]
pub struct Verdict {
    /// Every kart, winner first. Empty unless the race was finished and the result verifies.
    pub ranking: Vec<Slot>,
    /// What happened, and how far it is proved.
    pub summary: String,
    /// Whether there is a result, and it verifies against the roster.
    pub verified: bool,
}

impl Scene {
    /// The starting grid, seen from behind `seat`. Seats are named by their numbers.
    pub fn new(mut game: Skidline, seat: Seat) -> Scene {
        let mut names = PerSeat::from_fn(|seat| format!("Seat {seat}"));
        name_the_rest(&mut names, game.racers());
        Scene {
            race: game.start(),
            game,
            seat,
            names,
            presence: PerSeat::default(),
            left: Seats::NONE,
            lagged: PerSeat::default(),
            news: Vec::new(),
            readout: None,
            summary: Summary::default(),
            #[cfg(not(target_arch = "wasm32"))]
            unsaved: Vec::new(),
            stage: Stage::Racing,
            prompt: "ESC  quit".into(),
            called_off_at: None,
            has_touch: false,
            is_live: false,
        }
    }

    /// Takes the `names` of the seats. Those of the guests and the bots follow.
    pub fn set_names(&mut self, names: PerSeat<String>) {
        self.names = names;
        name_the_rest(&mut self.names, self.game.racers());
    }

    /// The karts that `seat` drives: its own, and then its guests'.
    pub fn karts_of(&self, seat: Seat) -> Seats {
        let racers = self.game.racers();
        Seats::first(racers.len()).filter(|slot| racers[slot.index()].seat() == Some(seat))
    }

    /// The karts that each get a part of the screen. A spectator has only the one that it follows.
    pub(crate) fn followed(&self) -> Seats {
        if self.is_live { self.karts_of(self.seat) } else { self.seat.into() }
    }

    /// Takes note that the inputs of `seats` came late.
    pub fn lag(&mut self, seats: Seats) {
        seats.iter().for_each(|seat| self.lagged[seat] = Some(self.race.frame()));
    }

    /// Whether the connection of `seat` was at fault within the last second.
    pub fn is_lagging(&self, seat: Seat) -> bool {
        self.lagged[seat].is_some_and(|frame| self.race.frame() - frame < FRAMES_PER_SECOND)
    }

    /// Whose connection it is, when the screen waits for the inputs of `awaited`.
    ///
    /// When most of the others seem late at once, it is more likely this player's own.
    pub fn at_fault(&self, awaited: Seats) -> Seats {
        let racing: Seats = self.game.racers().iter().filter_map(|it| it.as_seat()).collect();
        let others = racing.without(self.seat).filter(|it| self.presence[it] == Presence::Racing);
        let most = 2 * (awaited & others).len() > others.len().max(2);
        if most { self.seat.into() } else { awaited }
    }

    /// What to tell a player whose screen waits for the connections of `seats`.
    pub fn waiting_for(&self, seats: Seats) -> String {
        let others = seats.without(self.seat);
        match Vec::from_iter(others.iter().map(|seat| &self.names[seat]))[..] {
            [] if seats.contains(self.seat) => "Waiting for your own connection".into(),
            [one] => format!("Waiting for {one}'s connection"),
            [one, other] => format!("Waiting for {one} and {other}"),
            _ => "Waiting for the other players".into(),
        }
    }

    /// How long the kart of `seat` took, if it has finished.
    pub fn time_of(&self, seat: Seat) -> Option<String> {
        let frame = self.race.karts().get(seat.index())?.finished?;
        Some(format!("{:.2} s", f64::from(frame.0) / f64::from(FRAMES_PER_SECOND)))
    }

    /// Takes note of a ruling.
    pub fn rule(&mut self, seat: Seat, change: Change, why: Why) {
        let (presence, what) = match (change, why) {
            (Change::Suspend, Why::NoShow) => (Presence::Away, "missed the start"),
            (Change::Suspend, _) => (Presence::Away, "dropped out"),
            (Change::Readmit, _) => (Presence::Racing, "came back"),
            (Change::Remove, why) => (Presence::Out, removal(why)),
        };
        self.karts_of(seat).iter().for_each(|slot| self.presence[slot] = presence);
        if (change, why) == (Change::Remove, Why::Left) {
            self.left = self.left | seat.into();
        }
        self.news.push((self.race.frame(), format!("{} {what}", self.names[seat])));
    }

    /// Shows what is holding up the race.
    pub fn block(&mut self, obstacle: Obstacle) {
        self.stage = Stage::Waiting(in_words(obstacle, &self.names));
    }

    /// Shows who is missing, and how long they have left or else what the player can do.
    pub fn hold_up(&mut self, holdup: Holdup) {
        let (who, left) = (who(holdup.missing, &self.names), holdup.time_left.as_secs_f32().ceil());
        self.stage = match holdup.is_overdue() {
            true => Stage::Overdue(format!("The race can't go on without {who}")),
            false => Stage::Waiting(format!("Waiting for {who}: {left} s left to come back")),
        };
    }
}

fn who(seats: Seats, names: &PerSeat<String>) -> String {
    match Vec::from_iter(seats.iter().map(|seat| &names[seat]))[..] {
        [] => "the other players".into(),
        [one] => one.clone(),
        [one, other] => format!("{one} and {other}"),
        ref many => format!("{} players", many.len()),
    }
}

fn in_words(obstacle: Obstacle, names: &PerSeat<String>) -> String {
    let who = |seats| who(seats, names);
    match obstacle {
        Obstacle::Settings { setting, seats } => format!("For {}, {setting} differs", who(seats)),
        Obstacle::Absent(seats) => format!("Too few in touch without {}", who(seats)),
        Obstacle::Stuck(seats) => format!("The race can't go on without {}", who(seats)),
        Obstacle::Diverged { seats, .. } => format!("Out of sync with {}", who(seats)),
        Obstacle::Replaced => "You are racing in another window".into(),
        Obstacle::NotAdmitted => "Too few players are left to let you in".into(),
        _ => "The players could not agree".into(),
    }
}

fn removal(why: Why) -> &'static str {
    match why {
        Why::Left => "left the race",
        Why::Divergent => "went out of sync and was removed",
        _ => "stayed away too long and was removed",
    }
}

impl Verdict {
    /// Of a race that did not start in time.
    pub fn called_off() -> Verdict {
        Verdict::unproved("The race is called off: too few of its players came".into())
    }

    /// Checks `result` as anyone could, trusting the roster alone.
    pub fn of_result(result: &RaceResult, roster: &Roster, names: &PerSeat<String>) -> Verdict {
        let (signers, seats) = (result.signers().len(), roster.seats().len());
        let proof = format!("verified, signed by {signers} of {seats}");
        let (ranking, summary) = match result.verify(roster) {
            Ok(Statement { outcome: Outcome::Void { cheater }, .. }) => {
                (Vec::new(), format!("Race void: {} cheated ({proof})", names[cheater]))
            }
            Ok(statement) => (finishing_order(&statement), format!("Result {proof}")),
            Err(problem) => return Verdict::unproved(format!("Invalid result: {problem}")),
        };
        Verdict { ranking, summary, verified: true }
    }

    /// How a race has ended for a seat, in words.
    pub fn of_ending(ending: &Ending, roster: &Roster, names: &PerSeat<String>) -> Verdict {
        match ending {
            Ending::Finished(result) | Ending::Void(result) => {
                Verdict::of_result(result, roster, names)
            }
            Ending::Removed(why) => {
                Verdict::unproved(format!("You {}", removal(*why).replace("was", "were")))
            }
            Ending::Left => Verdict::unproved("You left the race".into()),
            Ending::NoQuorum(obstacle) => {
                Verdict::unproved(format!("No result. {}", in_words(*obstacle, names)))
            }
        }
    }

    pub(crate) fn unproved(summary: String) -> Verdict {
        Verdict { ranking: Vec::new(), summary, verified: false }
    }

    /// The summary and the ranking, for a terminal.
    pub fn to_text(&self, names: &PerSeat<String>) -> String {
        let places = self.ranking.iter().zip(1..);
        let places = places.map(|(&seat, place)| format!("\n  {place}. {}", names[seat]));
        self.summary.clone() + &places.collect::<String>()
    }
}

#[cfg(test)]
mod tests;
