//! Drawn races that lose their quorum for a while, in which each player waits, leaves or finishes unranked.
//!
//! `SEEDS=N` draws more of them.

use skidline_sync::{Config, Ending, Frame, Hash, Outcome, Status};

use crate::SECOND;
use crate::table::{Peer, Table};

const LAST: Frame = Frame(420);

type Cut = fn(usize, usize, u64) -> bool;
const WHOLE: Cut = |_, _, _| false;
/// Between the even seats and the odd: both ways, or one.
const CUTS: [Cut; 2] = [|from, to, _| from % 2 != to % 2, |from, to, _| from % 2 > to % 2];

#[test]
fn whatever_the_others_choose_a_player_who_waits_is_not_ranked_for_it() {
    let seeds = std::env::var("SEEDS").map_or(24, |it| it.parse().unwrap());
    let mixed = (0..seeds).filter(|&seed| ranks_both_kinds(seed)).count();
    assert!(mixed > 0, "no result had both a player who waited and one who did not");
}

/// Runs and checks one race. Says whether a result ranked a player who waited against one who did not.
fn ranks_both_kinds(seed: u32) -> bool {
    let mut hash = Hash::of(&seed.to_le_bytes());
    let mut below = |end: u8| {
        hash = Hash::of(&hash.0);
        hash.0[0] % end
    };
    let is_cut = below(2) == 0;
    let seats = usize::from(if is_cut { 2 + 2 * below(3) } else { 2 + below(5) });
    // Half of them break off around the last frame, where the finish is being ruled.
    let (frame, ms) = if below(2) == 0 { (130, 16) } else { (LAST.0 - 12, 2) };
    let mut table = Table::new(seats, &Config::default());
    table.run_until(|it| it.settled(0).0 >= frame);
    table.run_for(SECOND * ms * below(250).into() / 1000);
    if is_cut {
        table.loses = CUTS[usize::from(below(2))];
    } else {
        let awake = 1 + usize::from(below(seats as u8 / 2));
        table.peers[awake..].iter_mut().for_each(|it| it.paused = true);
    }

    // In tenths of a second from here. Choices are made from just after the window to just after the mend.
    let mended = 105 + below(30);
    let plans = Vec::from_iter((0..seats).map(|_| (below(4), 105 + below(30))));
    let mut chose = vec![None; seats];
    for tenth in 0..150 {
        if tenth == mended {
            table.loses = WHOLE;
            table.peers.iter_mut().for_each(|it| it.paused = false);
        }
        for (index, &(choice, from)) in plans.iter().enumerate() {
            let (settled, Peer { session, paused, .. }) =
                (table.settled(index), &mut table.peers[index]);
            let is_offered = !*paused && session.node().holdup().is_some_and(|it| it.is_overdue());
            if choice > 0 && tenth >= from && is_offered && chose[index].is_none() {
                if choice == 1 {
                    session.leave()
                } else {
                    session.finish_unranked().unwrap()
                }
                let signed = *table.game(index).signed().keys().next_back().unwrap();
                chose[index] = Some((settled, signed));
            }
        }
        table.run_for(SECOND / 10);
    }
    println!(
        "seed {seed}: {seats} seats, of which those who chose had settled and signed {chose:?}"
    );
    table.give_up = table.now + 120 * SECOND;
    table.run_until(|it| it.peers.iter().all(Peer::is_done));
    check(&table, &chose)
}

fn check(table: &Table, chose: &[Option<(Frame, Frame)>]) -> bool {
    let mut statements = Vec::new();
    for (index, Peer { session, status, .. }) in table.peers.iter().enumerate() {
        assert_eq!(*status, Status::Ended);
        assert!(chose[index].is_none_or(|it| it.0 == table.settled(index)), "it settled no more");
        if session.is_unranked() {
            assert_eq!(session.screen().unwrap().0, LAST);
        }
        match session.ending().unwrap() {
            Ending::Finished(result) => statements.push(result.verify(session.roster()).unwrap()),
            Ending::Left if chose[index].is_some() => {}
            Ending::NoQuorum(_) if chose.iter().any(Option::is_some) => {}
            ending => panic!("seat {index}: {ending:?}"),
        }
        if session.ending().and_then(Ending::result).is_none() {
            let record = session.abandonment().unwrap().verify(session.roster()).unwrap();
            assert_eq!(record.account.left, chose[index].is_some());
        }
    }
    statements.dedup();
    assert!(statements.len() <= 1, "{statements:?}");
    let Some(statement) = statements.pop() else { return false };
    let Outcome::Finished { frame: LAST, hash, ranking } = &statement.outcome else {
        panic!("{statement:?}")
    };
    assert!(statement.removed.iter().all(|it| chose[it.index()].is_some()), "{statement:?}");
    let waited = |seat: &skidline_sync::Seat| chose[seat.index()].is_none();
    for seat in ranking.iter().filter(|it| waited(it)) {
        let (_, state) = table.peers[seat.index()].session.screen().unwrap();
        assert_eq!(Hash::of(&postcard::to_stdvec(state).unwrap()), *hash, "seat {seat}");
    }
    // One that had signed its inputs up to the line keeps its place (X12).
    let first_quitter = ranking
        .iter()
        .position(|it| chose[it.index()].is_some_and(|(_, signed)| signed + 1 < LAST));
    let last_waiter = ranking.iter().rposition(waited);
    let pair = last_waiter.zip(first_quitter);
    assert!(pair.is_none_or(|(waiter, quitter)| waiter < quitter), "{statement:?}");
    pair.is_some()
}
