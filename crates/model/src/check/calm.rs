//! The calm after the storm: the liar falls silent, messages flow and timers run out.

use itertools::Itertools;
use skidline_sync::wire::Ruling;
use skidline_sync::{Frame, Outcome, PerSeat, Seat, Seats};

use super::Case;
use super::code::{Answer, Court, Patience, Say, View};
use super::history::History;
use super::senses::{Docket, next_say, show_polka};

/// The honest peers that are still running.
pub type Bench = Vec<(Seat, Court<()>)>;

/// Whether a quorum is left, one of them has asked for a ruling, and none ever comes.
pub fn deadlocks(case: &Case, history: &History, mut bench: Bench) -> bool {
    let running: Seats = bench.iter().map(|&(seat, _)| seat).collect();
    let asked = running.iter().any(|seat| !history.peers[seat].said.is_empty());
    if running.len() < case.quorum || !asked {
        return false;
    }
    let cheater = relay_stances(case, &mut bench);
    for seat in running {
        history.said_by(seat).for_each(|say| broadcast(&mut bench, seat, say));
    }
    // The worst case: the grounds for any motion have gone, and its frame has been passed.
    let wish = match case.height {
        0 => case.motions.first().cloned(),
        _ => cheater.map(|cheater| Ruling::End(Outcome::Void { cheater })),
    };
    let docket = Docket { wish, started: case.height > 0, settled: Frame::NEVER };
    let lost = case.active - case.liars - running;
    let mut view = View {
        held: PerSeat::from_fn(|_| case.last_frame),
        lost,
        doubted: lost,
        obliging: true,
        patience: Patience::Exhausted,
        ..View::default()
    };
    // Time for the last to catch up, and then for every seat to lead a round.
    for _ in 0..=case.rounds as usize + case.members.len() {
        view.round_expired = false;
        while speak(&mut bench, &view, &docket) {}
        if bench.iter().any(|(_, court)| court.agreement.decision().is_some()) {
            return false;
        }
        view.round_expired = true;
        speak(&mut bench, &view, &docket);
    }
    true
}

/// Gives everyone each stance that anyone holds. Names a seat that this proves a cheat.
fn relay_stances(case: &Case, bench: &mut Bench) -> Option<Seat> {
    let mut cheater = None;
    for seat in case.members {
        let known = bench.iter().flat_map(|(_, court)| {
            let first = court.seals.first_answer(seat).copied();
            let sealed_first = matches!(first, Some(Answer::Seal(_)));
            let late = court.seals.seal(seat).filter(|_| !sealed_first);
            [first, late.copied().map(Answer::LateSeal)]
        });
        let known = known.flatten().unique().collect_vec();
        if known.iter().tuple_combinations().any(|(one, other)| one.contradicts(other)) {
            cheater = Some(seat);
        }
        known.into_iter().for_each(|answer| broadcast(bench, seat, &Say::Answer(answer)));
    }
    cheater
}

/// Passes on the newest polka, and lets everyone say one thing at once. Says whether anyone did.
fn speak(bench: &mut Bench, view: &View, docket: &Docket) -> bool {
    let polkas = bench.iter().filter_map(|(_, court)| court.agreement.polka());
    if let Some((round, ruling)) = polkas.map(|(round, it)| (round, it.body.clone())).max() {
        bench.iter_mut().for_each(|(_, court)| show_polka(court, round, &ruling));
    }
    let says =
        bench.iter().filter_map(|(seat, court)| Some((*seat, next_say(court, view, docket)?)));
    let says = says.collect_vec();
    says.iter().for_each(|(seat, say)| broadcast(bench, *seat, say));
    !says.is_empty()
}

fn broadcast(bench: &mut Bench, from: Seat, say: &Say) {
    bench.iter_mut().for_each(|(_, court)| court.record(from, say.clone(), ()));
}
