//! What coming back takes, and what it costs the one who returns and those who stayed.

use std::collections::BTreeSet;
use std::time::Duration;

use skidline_lab::figures::Figure;
use skidline_lab::plan::Plan;
use skidline_lab::seed::Seed;
use skidline_lab::sim::{Packet, Passage};
use skidline_lab::trace::Entry;
use skidline_sync::wire::{Ballot, Header, Message, Part, Ruling, Sequel};
use skidline_sync::{Frame, PerSeat, Seat};

use crate::race::{Race, parts, plan, seat};

/// Whose inputs a part of a datagram carries, and up to which frame.
pub fn inputs_in(part: &Part) -> Option<(Seat, Frame)> {
    match part {
        Part::Inputs(claim) | Part::Sequel(Sequel { rest: claim, .. }) => {
            Some((claim.seat(), claim.last()))
        }
        Part::Same(seat, frame, _) => Some((*seat, *frame)),
        _ => None,
    }
}

/// The seat whose word a part is, if that word binds it.
fn binding(part: &Part) -> Option<Seat> {
    let Part::Gossip(message) = part else { return inputs_in(part).map(|(seat, _)| seat) };
    match &**message {
        Message::Vote(vote) => Some(vote.seat),
        Message::Complaint(complaint) => Some(complaint.seat),
        Message::Halt(halt) => Some(halt.seat),
        Message::Checkpoint(vote) => Some(vote.seat),
        Message::Endorsement(seat, _) => Some(*seat),
        _ => None,
    }
}

#[test]
fn a_restarted_process_signs_no_input_and_casts_no_vote_before_it_has_caught_up_and_is_admitted() {
    // Another seat drops out meanwhile, so that there is a ruling to be tempted by.
    for (disk, for_s) in [("keep", 0.05), ("old", 0.5), ("empty", 3.0)] {
        let faults = format!(
            "{{ at_s = 2.5, kind = 'kill', seats = [3], for_s = {for_s}, disk = '{disk}' }},
             {{ at_s = {}, kind = 'pause', seats = [6], for_s = 1 }}",
            2.3 + for_s
        );
        let plan = plan(10, &faults);
        let (mut first_life, mut said_before, mut said_after) = (None, BTreeSet::new(), Vec::new());
        let (mut admitters, mut header) = (PerSeat::<Option<u64>>::default(), None);
        let race = Race::tapped(&plan, |packet| {
            for voter in parts(packet).iter().filter_map(|it| admitter(it, seat(3))) {
                admitters[voter].get_or_insert(packet.sent.0);
            }
            let parts = (packet.from == seat(3)).then(|| parts(packet));
            if packet.from == seat(3) {
                header = Header::of(packet.bytes, header);
            }
            let restarted = header.is_some_and(|it| *first_life.get_or_insert(it.life) != it.life);
            for part in parts.iter().flatten().filter(|part| binding(part) == Some(seat(3))) {
                match restarted {
                    false => _ = said_before.insert(word(part)),
                    true => said_after.push((packet.sent.0, word(part))),
                }
            }
            Passage::Pass
        });
        race.all_raced_on();

        // It may pass on what its forerunner signed, but nothing new.
        let newest_input = said_before.iter().filter_map(|word| word.as_ref().ok()).max();
        let is_new = |word: &Word| match word {
            Ok(frame) => Some(frame) > newest_input,
            Err(_) => !said_before.contains(word),
        };
        let (first_word, _) = said_after.iter().find(|(_, word)| is_new(word)).unwrap();
        let mut votes = Vec::from_iter(admitters.0.into_iter().flatten());
        votes.sort_unstable();
        let (admitted, loaded) = (votes[4], race.loads(3)[0].0);
        assert!(*first_word > admitted, "spoke at {first_word}, admitted at {admitted}");
        assert!(*first_word >= loaded, "spoke at {first_word}, loaded at {loaded}");
    }
}

/// The voter, if `part` is a final vote to admit a new life of `seat`.
fn admitter(part: &Part, seat: Seat) -> Option<Seat> {
    let Part::Gossip(message) = part else { return None };
    let Message::Vote(vote) = &**message else { return None };
    let Ballot::Precommit(Ruling::Admit(request)) = &vote.body.ballot else { return None };
    (request.seat == seat).then_some(vote.seat)
}

/// An input's frame, or any other signed message in full.
type Word = Result<Frame, String>;

fn word(part: &Part) -> Word {
    inputs_in(part).map(|(_, frame)| frame).ok_or_else(|| format!("{part:?}"))
}

#[test]
fn a_backlog_of_4800_inputs_holds_no_call_up_for_8_ms_and_loses_no_live_input() {
    for kind in ["pause", "cut", "kill"] {
        let mut plan =
            plan(16, &format!("{{ at_s = 2, kind = '{kind}', seats = [3], for_s = 10 }}"));
        plan.scenario.game.step_us = 1000;
        let race = Race::run(&plan);
        race.all_raced_on();
        let work = race.find(3, |entry| match *entry {
            Entry::Show { work_us, .. } => Some(work_us),
            _ => None,
        });
        let longest = work.iter().map(|&(_, work_us)| work_us).max().unwrap();
        assert!((1000..=8000).contains(&longest), "{longest} µs");
        // Had it lost a live input, it would have fallen behind and had to load again.
        assert_eq!(race.loads(3).len(), 1);
        assert!((0..8).all(|other| other == 3 || race.changes(0, other).is_empty()));
    }
}

/// Each link loses every hundredth datagram, and no two links at once, so that no seed is luckier than another.
fn steady_loss() -> impl FnMut(Packet) -> Passage {
    let mut sent = [[0; 8]; 8];
    move |packet| {
        let (from, to) = (packet.from.index(), packet.to.index());
        sent[from][to] += usize::from(packet.racing_for.is_some());
        if sent[from][to] % 100 == 1 + 12 * to + from { Passage::Drop } else { Passage::Pass }
    }
}

#[test]
fn a_snapshot_of_one_mebibyte_comes_within_the_uplinks_and_stalls_nobody() {
    let mut plan = plan(13, "{ at_s = 2.5, kind = 'kill', seats = [3], for_s = 1 }");
    plan.scenario.game.state_bytes = 1 << 20;
    stalls_nobody(Race::run(&plan));
    // And with nothing left to chance: every datagram takes as long as that network's slowest.
    let mut scenario = plan.scenario;
    let network = &mut scenario.network;
    network.delay_ms.iter_mut().flatten().for_each(|ms| *ms += network.jitter_ms);
    (network.jitter_ms, network.loss) = (0.0, 0.0);
    for seed in 1..=3 {
        stalls_nobody(Race::tapped(&Plan::new(scenario.clone(), Seed(seed)), steady_loss()));
    }
}

fn stalls_nobody(race: Race) {
    race.all_raced_on();
    let (back, (loaded, (frame, _))) = (race.switched(0, false), race.loads(3)[0]);
    assert!(frame >= Frame(120), "it must have fetched the state");
    assert!(race.figure(Figure::UploadKbit) < 1000.0);
    for other in (0..8).filter(|&other| other != 3) {
        let shows = race.find(other, |entry| matches!(entry, Entry::Show { .. }).then_some(()));
        let serving = shows.windows(2).filter(|pair| (back..loaded).contains(&pair[0].0));
        let freeze =
            Duration::from_micros(serving.map(|pair| pair[1].0 - pair[0].0).max().unwrap());
        assert!(freeze < Duration::from_millis(42), "seat {other} froze for {freeze:?}");
    }
}
