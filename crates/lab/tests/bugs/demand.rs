//! What a row can demand of a race. Each reads the traces and results for itself, so that no excuse
//! of the checker's can hide the bug.

use std::collections::HashMap;

use skidline_kart::Skidline;
use skidline_lab::figures::Figure;
use skidline_lab::game::Playable;
use skidline_lab::trace::{self, Entry};
use skidline_sync::{
    Abandonment, Change, Frame, LateProof, Outcome, RaceResult, Replay, Replayed, Seat, Seats,
    Statement, Why,
};

use crate::race::Race;

#[derive(Clone, Copy, Debug)]
pub enum Demand {
    /// All valid results say the same.
    OneResult,
    /// No result removes an honest seat.
    NobodyRemoved,
    /// No result removes these.
    Keeps(&'static [usize]),
    /// There is a result, and it removes this seat.
    Removes(usize),
    /// Any result removes these, but for one that drove over the line, and took no part after that. No finish waits for its window.
    KeepsNone(&'static [usize]),
    /// Some game is told of a ruling on this seat.
    RuledOn(usize),
    /// No finish ranks this seat above another.
    Last(usize),
    /// A divergent seat is removed from this frame on.
    DivergentOutAt(i32),
    /// No result names an honest seat as the cheater.
    NobodyFramed,
    /// Each of these ends with a result.
    ResultFor(&'static [usize]),
    /// There is a result, and it is void.
    Void,
    /// The same, if this liar has sent out its second input.
    VoidIfForked(usize),
    /// The race is void, or an honest seat has saved a proof against this liar.
    Convicts(usize),
    /// No honest seat takes back a settled frame, or settles it otherwise than another.
    SettledIsFinal,
    /// The same, or else the race is void.
    FinalOrVoid,
    /// Every honest signer of a finish has had its state.
    SignersAgree,
    /// No honest seat holds a certificate for a state that it never settled.
    OneCertificate,
    /// Every seat has a record of abandonment, with standings from between these two frames.
    RecordsFrom(i32, i32),
    /// No result has standings of a later frame.
    NoStandingsAfter(i32),
    /// This seat settles no later frame.
    SettlesAtMost(usize, i32),
    /// This seat's game is told who holds up the race.
    ToldWho(usize),
    /// This seat loads no snapshot.
    NeverLoads(usize),
    /// This seat's input counts in at least so many per cent of the frames.
    Races(usize, usize),
    /// This seat is never out for more than so many frames at a stretch.
    BackWithin(usize, usize),
    /// The worst honest seat's figure is no more than this.
    AtMost(Figure, f64),
    /// Every honest process that is not killed has ended, so many seconds after the launch.
    OverWithin(u64),
    /// This seat's player has left, and its process is gone so many seconds after the launch.
    LeftWithin(usize, u64),
    /// This seat's replay confirms any result that it has.
    Replays(usize),
    /// The checker finds nothing.
    Checked,
    /// It finds nothing with these words.
    NotFlagged(&'static str),
}

impl Demand {
    /// How `race` falls short, if it does.
    pub fn flaw(self, race: &Race) -> Option<String> {
        let (honest, results) = (race.honest(), race.results());
        let mut statements = results.iter().map(|(statement, _)| statement);
        let removed: Seats = statements.clone().flat_map(|it| it.removed.clone()).collect();
        let is_void = statements.clone().any(|it| matches!(it.outcome, Outcome::Void { .. }));
        let wrongly_removed = |kept: Seats| {
            let seat = (removed & kept).iter().next()?;
            Some(format!("a result removes seat {seat}, which {}", race.end_of(seat)))
        };
        match self {
            Demand::OneResult => {
                let first = statements.next()?;
                let other = statements.find(|&it| it != first)?;
                Some(format!("both are valid: {:?} and {:?}", first.outcome, other.outcome))
            }
            Demand::NobodyRemoved => wrongly_removed(honest),
            Demand::Keeps(kept) => wrongly_removed(seats(kept)),
            Demand::Removes(it) => (!removed.contains(seat(it))).then(|| "not removed".into()),
            Demand::KeepsNone(gone) => {
                let statement = statements.next()?;
                let is_spared = |seat| went_past_the_line(race, statement, seat);
                let kept = (seats(gone) - removed).filter(|it| !is_spared(it));
                (!kept.is_empty()).then(|| format!("{kept:?} are kept"))
            }
            Demand::RuledOn(it) => {
                let mut entries = honest.iter().flat_map(|seat| race.entries(seat));
                let is_on_it =
                    |entry: &Entry| matches!(entry, Entry::Ruling(on) if on.seat == seat(it));
                (!entries.any(is_on_it)).then(|| "no game is told".into())
            }
            Demand::Last(it) => statements.find_map(|statement| {
                let Outcome::Finished { ranking, .. } = &statement.outcome else { return None };
                (ranking.last() != Some(&seat(it))).then(|| format!("the ranking is {ranking:?}"))
            }),
            Demand::DivergentOutAt(frame) => {
                let mut entries = honest.iter().flat_map(|seat| race.entries(seat));
                let out = entries.find_map(|entry| match entry {
                    Entry::Ruling(it) if it.why == Some(Why::Divergent) => Some(it.frame),
                    _ => None,
                });
                (out != Some(Frame(frame))).then(|| format!("removed at {out:?}"))
            }
            Demand::NobodyFramed => statements.find_map(|it| match it.outcome {
                Outcome::Void { cheater } if honest.contains(cheater) => {
                    Some(format!("a valid result names seat {cheater}"))
                }
                _ => None,
            }),
            Demand::ResultFor(owed) => {
                let seat = seats(owed).iter().find(|&seat| !ends_with_a_result(race, seat))?;
                Some(format!("seat {seat} {}", race.end_of(seat)))
            }
            Demand::ToldWho(it) => {
                let names = |entry: &Entry| matches!(entry, Entry::Blocked { why: Some(why) } if why.contains("seat"));
                (!race.entries(seat(it)).any(names)).then(|| "no seat is named".into())
            }
            Demand::Void => (!is_void).then(|| "not void".into()),
            Demand::VoidIfForked(it) => {
                let has_forked = race.entries(seat(it)).any(|it| matches!(it, Entry::Lie { .. }));
                (has_forked && !is_void).then(|| "not void".into())
            }
            Demand::Convicts(it) => {
                let mut files = honest.iter().flat_map(|seat| &race.finished.record.proofs[seat]);
                let cheaters = |file| LateProof::from_json(file).unwrap().verify(&race.plan.roster);
                let is_proved = files.any(|file| cheaters(file) == Ok(seat(it).into()));
                (!is_void && !is_proved).then(|| "nobody has a proof".into())
            }
            Demand::SettledIsFinal => settled_otherwise(race),
            Demand::FinalOrVoid => settled_otherwise(race).filter(|_| !is_void),
            Demand::SignersAgree => results.iter().find_map(|(statement, signers)| {
                let Outcome::Finished { frame, hash, .. } = statement.outcome else { return None };
                let has_had = |entry: &Entry| match entry {
                    Entry::Settle { frame: at, hash: its, .. } => (*at, *its) == (frame, hash),
                    Entry::Load { snapshot, .. } => {
                        (snapshot.frame, snapshot.hash) == (frame, hash)
                    }
                    _ => false,
                };
                let seat = (*signers & honest).iter().find(|&it| !race.entries(it).any(has_had))?;
                Some(format!("seat {seat} signed a state that it never had"))
            }),
            Demand::OneCertificate => honest.iter().find_map(|seat| {
                let settled = HashMap::<_, _>::from_iter(settled(race, seat));
                race.entries(seat).find_map(|entry| match entry {
                    Entry::Checkpoint(it) if settled.get(&it.frame) != Some(&it.hash) => {
                        Some(format!("seat {seat} believes another's state at {}", it.frame))
                    }
                    _ => None,
                })
            }),
            Demand::RecordsFrom(first, last) => honest.iter().find_map(|seat| {
                let file = race.finished.record.abandonments.as_ref().unwrap()[seat].as_ref();
                let record = file.map(|it| Abandonment::from_json(it).unwrap());
                let standings =
                    record.and_then(|it| it.verify(&race.plan.roster).unwrap().standings);
                let at = standings.map(|it| it.frame);
                let is_within = at.is_some_and(|it| (first..=last).contains(&it.0));
                (!is_within).then(|| format!("seat {seat} has standings at {at:?}"))
            }),
            Demand::NoStandingsAfter(last) => statements.find_map(|it| {
                let at = it.standings.as_ref()?.frame;
                (at.0 > last).then(|| format!("a result has standings at {at}"))
            }),
            Demand::SettlesAtMost(it, last) => {
                let (frame, _) = settled(race, seat(it)).find(|it| it.0.0 > last)?;
                Some(format!("it settled frame {frame}"))
            }
            Demand::NeverLoads(it) => {
                let load = race.entries(seat(it)).find(|it| matches!(it, Entry::Load { .. }));
                load.map(|load| format!("{load:?}"))
            }
            Demand::BackWithin(it, frames) => {
                let out = raced(race, seat(it))?.split(|&it| it).map(<[_]>::len).max()?;
                (out > frames).then(|| format!("out for {out} frames"))
            }
            Demand::Races(it, percent) => {
                let counted = raced(race, seat(it))?;
                let (raced, all) = (counted.iter().filter(|&&it| it).count(), counted.len());
                (100 * raced < percent * all.max(1)).then(|| format!("{raced} of {all} counted"))
            }
            Demand::AtMost(figure, most) => {
                let value = race.report.figures[figure];
                (value > most).then(|| format!("it is {value:.1}"))
            }
            Demand::OverWithin(seconds) => {
                let is_late = |&seat: &Seat| {
                    race.finished.hung.contains(seat)
                        || race.trace(seat).last().is_some_and(|it| it.t > seconds * 1_000_000)
                };
                honest.iter().find(is_late).map(|seat| format!("seat {seat} {}", race.end_of(seat)))
            }
            Demand::LeftWithin(it, seconds) => {
                let has_left = race.trace(seat(it)).last().is_some_and(|line| {
                    line.t <= seconds * 1_000_000
                        && matches!(&line.entry, Entry::End(end) if end.outcome == skidline_lab::trace::Outcome::Left)
                });
                (!has_left || !(race.finished.hung & honest).is_empty())
                    .then(|| format!("seat {it} {}", race.end_of(seat(it))))
            }
            Demand::Replays(it) => {
                let record = &race.finished.record;
                let result = RaceResult::from_json(record.results[seat(it)].as_ref()?).unwrap();
                let files = [Replay::parse(&record.replays.as_ref()?[seat(it)]).unwrap()];
                let replayed =
                    Replayed::check(&record.roster, &result, &files, Skidline::from_rules);
                replayed.err().map(|problem| problem.to_string())
            }
            Demand::Checked => violation(race, ""),
            Demand::NotFlagged(words) => violation(race, words),
        }
        .map(|how| format!("seed {}: {self:?}: {how}", race.plan.seed.0))
    }
}

fn violation(race: &Race, words: &str) -> Option<String> {
    race.report.verdict.violations.iter().map(ToString::to_string).find(|it| it.contains(words))
}

fn seat(index: usize) -> Seat {
    Seat::new(index).unwrap()
}

fn seats(indices: &[usize]) -> Seats {
    indices.iter().copied().map(seat).collect()
}

/// For each frame, whether `seat` raced in it, by the longest trace of another honest seat.
fn raced(race: &Race, seat: Seat) -> Option<Vec<bool>> {
    let witness = race.honest().without(seat).iter().max_by_key(|&it| race.trace(it).len())?;
    Some(Vec::from_iter(race.entries(witness).filter_map(|entry| {
        let Entry::Settle { inputs, .. } = entry else { return None };
        Some(inputs[seat].is_some())
    })))
}

fn ends_with_a_result(race: &Race, seat: Seat) -> bool {
    let outcome = race.entries(seat).rev().find_map(|entry| match entry {
        Entry::End(end) => Some(end.outcome),
        _ => None,
    });
    matches!(outcome, Some(trace::Outcome::Finished | trace::Outcome::Void))
}

fn settled(race: &Race, seat: Seat) -> impl Iterator<Item = (Frame, skidline_sync::Hash)> {
    race.entries(seat).filter_map(|entry| match *entry {
        Entry::Settle { frame, hash, .. } => Some((frame, hash)),
        _ => None,
    })
}

fn settled_otherwise(race: &Race) -> Option<String> {
    let mut hashes = HashMap::new();
    race.honest().iter().find_map(|seat| {
        let (frame, _) =
            settled(race, seat).find(|&(at, hash)| *hashes.entry(at).or_insert(hash) != hash)?;
        Some(format!("frame {frame} was settled in two ways, one of them by seat {seat}"))
    })
}

/// Whether the seat's input counted as its kart crossed the line, and it was then put out, or came back too late to sign another.
fn went_past_the_line(race: &Race, statement: &Statement, seat: Seat) -> bool {
    let times = skidline_kart::Race::times(&statement.payload);
    let Some(line) = times[seat.index()] else { return false };
    let entries = || race.honest().iter().flat_map(|by| race.entries(by));
    let has_counted = entries().any(|it| match it {
        Entry::Settle { frame, inputs, .. } => *frame == line && inputs[seat].is_some(),
        _ => false,
    });
    let rulings = entries().filter_map(|it| match it {
        Entry::Ruling(it) if it.seat == seat => Some(it),
        _ => None,
    });
    let last = rulings.max_by_key(|it| (it.frame, it.kind == Change::Readmit));
    let is_out = last.is_some_and(|it| it.kind == Change::Suspend && it.frame > line);
    let mut last_life =
        race.entries(seat).rev().take_while(|it| !matches!(it, Entry::Start { .. }));
    has_counted && (is_out || !last_life.any(|it| matches!(it, Entry::Input { .. })))
}
