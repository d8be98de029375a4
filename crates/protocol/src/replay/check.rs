//! Running a race again from its replay, trusting only the roster.

use super::merged::{MergedCells, Played};
use super::{Conditions, Header, Replay, old};
use crate::base::game::saved;
use crate::protocol::FrameInputs;
use crate::protocol::log::Log;
use crate::protocol::mark::Deadlines;
use crate::protocol::proof::Proof;
use crate::protocol::result::{final_order, final_ranking, finisher};
use crate::protocol::roll::Roll;
use crate::protocol::ruling::Decision;
use crate::{Change, Frame, Game, Hash, Input, InvalidResult, Outcome, RaceResult, Roster};
use crate::{PerSeat, Seat, Seats, Standings, Statement, Why};

/// Why well-formed replays don't confirm a result. A `file` is an index into those given.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
#[non_exhaustive]
pub enum InvalidReplay {
    #[error("the result is invalid: {0}")]
    Result(#[from] InvalidResult),
    #[error("no inputs were recorded")]
    Empty,
    #[error("it is of another race, or its rules were changed")]
    OtherRace { file: usize },
    #[error("the race was of another game, or another version of it")]
    OtherGame,
    #[error(
        "frame {frame}, seat {seat}: the seat did not sign these inputs, up to frame {through}"
    )]
    Forged { file: usize, seat: Seat, frame: Frame, through: Frame },
    #[error("frame {frame}, seat {seat}: its inputs are missing, up to frame {through}")]
    Missing { seat: Seat, frame: Frame, through: Frame },
    #[error("frame {frame}, seat {seat}: the seat signed two different inputs")]
    Forked { seat: Seat, frame: Frame },
    #[error(
        "frame {frame}: the inputs are all signed, but lead to another {what} than the result's"
    )]
    OtherEnd { frame: Frame, what: &'static str },
}

/// A race that was run again from its signed inputs, and came to its signed result.
#[derive(Debug)]
pub struct Replayed<G> {
    /// The game, as made from the race's rules.
    pub game: G,
    /// What the result says.
    pub statement: Statement,
    /// The last frame. A void race has no agreed one, and goes as far as its inputs are undisputed.
    /// Its standings and charges are confirmed only if they are of this frame or an earlier one.
    pub last: Frame,
    /// Who dropped out or came back and why, in order of the first frame that it applies to.
    pub changes: Vec<(Frame, Seat, Change, Why)>,
    /// The first frame for which the files have two inputs of one seat. If the race was finished all the same,
    /// the second came to light too late, and the one that counted is played.
    pub fork: Option<(Frame, Seat)>,
    /// The seats that were removed on a quorum's word alone: the inputs up to `last` don't lead to that.
    /// In a finished race, those are put last for a window that closed while it stood still, just before its end.
    pub unconfirmed_removals: Seats,
    pub(super) seats: usize,
    /// From frame 0.
    pub(super) inputs: Vec<FrameInputs>,
}

impl<G: Game> Replayed<G> {
    /// Verifies `result` and every input in `files`, and runs the race to confirm its last frame,
    /// state and ranking. The file of a peer that was away has a gap, which any other can fill.
    ///
    /// `make_game` gets the race's [`Game::rules`], once it is proved that a quorum started with them.
    pub fn check(
        roster: &Roster,
        result: &RaceResult,
        files: &[Replay],
        make_game: impl FnOnce(&str) -> Option<G>,
    ) -> Result<Self, InvalidReplay> {
        let statement = result.verify(roster)?;
        let is_foreign = |it: &Replay| match result.old {
            Some(_) => !it.live.headers.is_empty(),
            None => !it.old.headers.is_empty(),
        };
        if let Some(file) = files.iter().position(is_foreign) {
            return Err(InvalidReplay::OtherRace { file });
        }
        if let Some(evidence) = &result.old {
            return old::check(roster, (evidence, statement), files, make_game);
        }
        let (log, context) = result.follow_log(roster)?;
        let conditions = conditions(files, &log)?;
        let merged = MergedCells::merge(files, log.lineup(), &context)?;
        let last = match statement.outcome {
            Outcome::Finished { frame, .. } => Some(frame),
            Outcome::Void { .. } => None,
        };
        let play =
            |cells: &MergedCells, last| cells.play(roster.seats(), conditions.roll_rules(), last);
        // Anyone can sign a second input once the race is over, and must not discredit the result with it.
        let fork = merged.fork();
        let counted = fork.and(log.last_checkpoint()).and_then(|(end, _)| {
            let mut sides = merged.sides(files).filter_map(|side| play(&side, last).ok());
            sides.find(|side| side.roll.digest() == end.inputs)
        });
        let Played { inputs, roll, decisions } = counted.map_or_else(|| play(&merged, last), Ok)?;
        let (game, mut state) = conditions.game(make_game).ok_or(InvalidReplay::OtherGame)?;
        // A void has no finish at which they could be asked for.
        if last.is_none() && game.details(&state).teams != statement.teams {
            return Err(InvalidReplay::OtherEnd { frame: Frame::START, what: "list of teams" });
        }
        let (last, seats) = (Frame(inputs.len() as i32 - 1), roster.seats().len());
        let (changes, unconfirmed_removals) = (changes(&log), Seats::NONE);
        let mut race =
            Replayed { game, statement, last, changes, fork, unconfirmed_removals, seats, inputs };
        let start = state.clone();
        race.run(&mut state);
        confirm_end(&race.game, (race.last, &state), &race.statement, (&log, &roll))?;
        match (&race.statement.outcome, race.statement.standings.clone()) {
            (Outcome::Finished { .. }, _) => {
                confirm_records(&log, &roll, &decisions)?;
                let removed = Seats::from_iter(log.lineup().last_places());
                race.unconfirmed_removals = (removed & roll.members() & roll.played())
                    .filter(|seat| roll.forfeits_from(seat).is_none());
            }
            (_, Some(standings)) if standings.frame <= race.last => {
                let roll = play(&merged, Some(standings.frame))?.roll;
                // The files may have only the other side of the fork, or of a verdict on those frames.
                let forked = result.proof.as_ref().and_then(Proof::frame);
                let forked = forked.filter(|&at| at <= standings.frame + Deadlines::LONGEST);
                if let Err(other) = race.confirm_standings(start, &standings, (&log, &roll)) {
                    race.last = (forked.ok_or(other)?.min(standings.frame) - 1).max(Frame::START);
                }
            }
            (_, None) if race.statement.charged.iter().any(|&it| it > 0) => {
                return Err(InvalidReplay::OtherEnd { frame: race.last, what: "list of charges" });
            }
            _ => {}
        }
        if matches!(race.statement.outcome, Outcome::Void { .. })
            && !race.statement.removed.is_empty()
        {
            let made = play(&merged, Some(race.last)).map_or(Vec::new(), |it| it.decisions);
            let unmade =
                log.recorded().filter(|it| it.change == Change::Remove && !made.contains(it));
            race.unconfirmed_removals = unmade.map(|it| it.seat).collect();
        }
        Ok(race)
    }

    /// Checks a void's tally and removals against the race from its starting `state`, and the `roll` at that frame.
    fn confirm_standings(
        &mut self,
        mut state: G::State,
        Standings { frame, hash, ranking }: &Standings,
        (log, roll): (&Log, &Roll),
    ) -> Result<(), InvalidReplay> {
        for frame in (0..=frame.0).map(Frame) {
            let inputs = self.inputs(frame);
            self.game.step(&mut state, frame, &inputs);
        }
        // Only here can a removal be denied. Past the signed state, the files may follow a fork that the proof is not of.
        let raced_on = |&(gone, seat): &(Frame, Seat)| roll.last_counted(seat).0 >= gone;
        let what = match () {
            () if Hash::of(&saved(&self.game, &state)) != *hash => "state",
            () if self.game.standings(&state) != *ranking => "list of standings",
            () if !has_charges(&self.statement, roll) => "list of charges",
            () if log.lineup().removals().iter().any(raced_on) => "list of removed seats",
            () => return Ok(()),
        };
        Err(InvalidReplay::OtherEnd { frame: *frame, what })
    }

    /// What to give [`Game::step`] for `frame`, from 0 to [`last`](Self::last).
    pub fn inputs(&self, frame: Frame) -> Vec<Option<G::Input>> {
        let bits = self.inputs.get(frame.0 as usize).copied().unwrap_or_default().0;
        bits[..self.seats].iter().map(|bits| bits.map(G::Input::from_bits)).collect()
    }

    /// Plays the inputs until they end, or the game does.
    fn run(&mut self, state: &mut G::State) {
        let mut frame = Frame::START;
        while frame < self.last && self.game.ranking(state).is_none() {
            frame = frame + 1;
            let inputs = self.inputs(frame);
            self.game.step(state, frame, &inputs);
        }
        self.last = frame;
    }
}

/// Checks that a race which was run as far as `frame` ends as `statement` says. A void one may end anywhere.
pub fn confirm_end<G: Game>(
    game: &G,
    (frame, state): (Frame, &G::State),
    statement: &Statement,
    record: (&Log, &Roll),
) -> Result<(), InvalidReplay> {
    let Outcome::Finished { frame: last, hash, ranking } = &statement.outcome else {
        return Ok(());
    };
    let other = |what| InvalidReplay::OtherEnd { frame, what };
    let by_game = game.ranking(state).filter(|_| frame == *last).ok_or(other("last frame"))?;
    let finished_at = |seat| game.finished_at(state, seat);
    let (by_game, details) = final_ranking((&by_game, &game.details(state)), record, finished_at);
    let Statement { places, teams, payload, .. } = statement;
    // The ranking goes by the log's removals, so those must follow from the marks too.
    let ((log, roll), lineup) = (record, record.0.lineup());
    let is_late = |gone| Some(gone) == after_the_last(log, roll);
    let was_gone = |&(gone, seat): &(Frame, Seat)| {
        (!roll.played().contains(seat) || roll.forfeits_from(seat).is_some() || is_late(gone))
            && roll.last_counted(seat).0 < gone
    };
    let kept = lineup.members() - roll.members() - roll.played();
    // One that crossed the line before it went keeps that place, and has no window at the finish.
    let has_its_place = |&(gone, seat): &(Frame, Seat)| {
        let crossed =
            PerSeat::from_fn(|it| ranking.contains(&it).then(|| finished_at(it)).flatten());
        let place = finisher(&crossed, (seat, gone), roll, &Vec::from_iter(log.recorded()));
        lineup.finisher(seat) == place
            && (place.is_none() || !roll.members().contains(seat) || is_late(gone))
    };
    if Hash::of(&saved(game, state)) != *hash {
        Err(other("state"))
    } else if !lineup.removals().iter().all(was_gone) || !kept.is_empty() {
        Err(other("list of removed seats"))
    } else if !lineup.removals().iter().all(has_its_place) {
        Err(other("list of finishers"))
    } else if statement.standings.is_some() {
        Err(other("list of standings"))
    } else if by_game != *ranking || details.places(ranking) != *places {
        Err(other("ranking"))
    } else if final_order((&game.order(state), ranking), record, finished_at) != statement.order {
        Err(other("order of racers"))
    } else if details.teams != *teams {
        Err(other("list of teams"))
    } else if details.payload != *payload {
        Err(other("payload"))
    } else if !has_charges(statement, roll) {
        Err(other("list of charges"))
    } else {
        Ok(())
    }
}

fn has_charges(statement: &Statement, roll: &Roll) -> bool {
    roll.charged().0.starts_with(&statement.charged)
}

/// The frame from which a seat that raced in the last is gone, if its window closed in a standstill. No input shows that.
fn after_the_last(log: &Log, last: &Roll) -> Option<Frame> {
    (log.protocol() >= 7).then(|| last.frame() + 1)
}

/// Checks that the log has recorded only what the roll `made`. The frames of removals order the last places.
fn confirm_records(log: &Log, roll: &Roll, made: &[Decision]) -> Result<(), InvalidReplay> {
    // No input shows whether a seat that was out at the last frame has countersigned it.
    let is_forfeit = |it: &Decision| {
        let since = roll.forfeits_from(it.seat).or(after_the_last(log, roll));
        let why = if log.protocol() >= 7 { Why::TimedOut } else { it.why };
        since.is_some_and(|since| *it == Decision::new(it.seat, Change::Remove, since, why))
    };
    let mut recorded = (1..log.height()).flat_map(|height| log.decisions(height));
    match recorded.find(|it| !made.contains(it) && !is_forfeit(it)) {
        Some(it) => Err(InvalidReplay::OtherEnd { frame: it.frame, what: "list of rulings" }),
        None => Ok(()),
    }
}

/// The conditions that the race of `log` began with. Every file must name them.
pub(super) fn conditions<'a>(
    files: &'a [Replay],
    log: &Log,
) -> Result<&'a Conditions, InvalidReplay> {
    let foreign = |header: &Header| Header::of(log, &header.conditions).as_ref() != Some(header);
    if let Some(file) = files.iter().position(|replay| replay.live.headers.iter().any(foreign)) {
        return Err(InvalidReplay::OtherRace { file });
    }
    let header = files.iter().find_map(|replay| replay.live.headers.first());
    Ok(&header.ok_or(InvalidReplay::Empty)?.conditions)
}

pub(super) fn changes(log: &Log) -> Vec<(Frame, Seat, Change, Why)> {
    let mut changes: Vec<_> =
        log.recorded().map(|it| (it.frame, it.seat, it.change, it.why)).collect();
    changes.sort_by_key(|&(frame, ..)| frame);
    changes
}
