//! All who are together have one cup, whoever was cut off, has restarted or lies.

use skidline_party::{Call, Contender, Cup, Entry, Phase, Start, Ticket, Vouch};
use skidline_protocol::protocol::extras;
use skidline_protocol::wire::{
    Ballot, Certificate, Log, Ruling, SigningContext, Tally, Vote, statement_text,
};
use skidline_sync::{Config, Frame, Hash, Outcome, PerSeat, RaceResult, Racer, Seat};

use crate::world::{World, key};

/// The result that these seats would sign if they finished in seat order.
fn result_of(start: &Start, racers: &[u8]) -> RaceResult {
    result_with(start, racers, Tally::default())
}

fn result_with(start: &Start, racers: &[u8], tally: Tally) -> RaceResult {
    let roster = start.roster();
    let key_of = |seat: Seat| {
        let mut keys = racers.iter().map(|&it| key(it));
        keys.find(|it| roster.seat_of(&it.public()) == Some(seat)).unwrap()
    };
    let (mut log, mut context) = (Log::new(&roster), SigningContext::new(roster.clone()));
    let (lives, seats) = (PerSeat::from_fn(|it| roster.first_life(it)), roster.seats());
    let (hash, ranking) = (Hash::default(), seats.iter().collect());
    for ruling in [
        Ruling::Start {
            lives,
            setup: extras::allowing(hash, extras::count(&tally.order)),
            teams: Vec::new(),
        },
        Ruling::End(Outcome::Finished { frame: Frame(60), hash, ranking }, tally),
    ] {
        let body = Vote { height: log.height(), round: 0, ballot: Ballot::Precommit(ruling) };
        let sign = |seat| (seat, context.sign(&key_of(seat), seat, body.clone()).signature);
        let signatures = seats.iter().map(sign).collect();
        log.push(Certificate { body, signatures }, &mut context);
    }
    let statement = statement_text(&log, &roster).unwrap();
    let signatures = seats.iter().map(|it| (it, key_of(it).sign(statement.as_bytes()))).collect();
    RaceResult { statement, signatures, log: log.entries().to_vec(), proof: None, old: None }
}

/// These race by themselves, and score it. One of them hosts.
fn race(world: &mut World, racers: &[u8]) {
    race_to(world, racers, |start| result_of(start, racers));
}

fn race_to(world: &mut World, racers: &[u8], result: impl Fn(&Start) -> RaceResult) {
    racers.iter().for_each(|&it| world.core(it).set_ready(true));
    world.pass(5.0);
    world.until("one of them hosts", 0, |world| {
        world.running().any(|(it, core)| racers.contains(&it) && core.is_host())
    });
    let host = racers.iter().copied().find(|&it| world.core(it).is_host()).unwrap();
    world.core(host).start().unwrap();
    world.until("they race", 15, |world| {
        world.running().all(|(it, core)| !racers.contains(&it) || core.phase() == Phase::Racing)
    });
    let result = result(world.core(host).last_start().unwrap());
    racers.iter().for_each(|&it| world.core(it).score(&result).unwrap());
    world.end_race();
    world.pass(5.0);
}

fn race_apart(world: &mut World, these: &[u8], those: &[u8]) {
    world.cut(these, those);
    world.pass(15.0);
    race(world, these);
    race(world, those);
}

/// By the way back that it had saved.
fn restart(world: &mut World, number: u8) {
    world.invitation = world.core(number).way_back();
    world.boot(number);
}

fn leave(world: &mut World, number: u8) {
    world.core(number).leave();
    world.pass(3.0);
    world.crash(number);
}

/// The one cup that all who run come to.
#[track_caller]
fn agreed(world: &mut World) -> Cup {
    world.until("all are one party", 30, World::is_whole);
    world.pass(15.0);
    world.tape.clear();
    let cups = Vec::from_iter(world.running().map(|it| it.1.cup()));
    assert!(cups.iter().all(|it| *it == cups[0]), "{cups:?}");
    cups[0].clone()
}

/// Who has a place in each race of the cup.
fn fields(cup: &Cup) -> Vec<Vec<u8>> {
    let has_raced = |race: usize, number| {
        cup.scores.iter().any(|it| it.key == key(number).public() && it.places[race].is_some())
    };
    (0..cup.raced.into()).map(|race| (0..40).filter(|&it| has_raced(race, it)).collect()).collect()
}

#[test]
fn guests_and_bots_score_and_a_guest_stays_its_players_in_any_seat() {
    let (mut world, host) = (World::of(3, 1), key(2).public());
    for racers in [&[0, 1, 2][..], &[0, 2]] {
        race_to(&mut world, racers, |start| {
            let (seat, seats) = (start.roster().seat_of(&host).unwrap(), start.roster().seats());
            let mut order = vec![Racer::Guest(seat, 1), Racer::Bot(4)];
            order.extend(seats.iter().map(Racer::Seat));
            result_with(start, racers, Tally { order, ..Tally::default() })
        });
    }
    restart(&mut world, 1);
    let cup = agreed(&mut world);
    let table = Vec::from_iter(cup.table.iter().map(|it| (it.contender, it.points)));
    assert_eq!(table[..2], [(Contender::Guest(host, 1), 5 + 4), (Contender::Bot(4), 4 + 3)]);
    assert_eq!((table.len(), cup.scores.len()), (5, 3));
    assert_eq!((cup.scores[0].points, &cup.scores[0].places[..]), (3 + 2, &[Some(3); 2][..]));
}

#[test]
fn a_restart_after_a_split_changes_nobodys_cup() {
    let mut world = World::of(4, 1);
    race_apart(&mut world, &[0, 1], &[2, 3]);
    world.cuts.clear();
    let cup = agreed(&mut world);
    assert_eq!((cup.raced, cup.scores.len()), (1, 2));
    for number in [2, 3, 0, 1] {
        restart(&mut world, number);
        assert_eq!(agreed(&mut world), cup);
    }
}

#[test]
fn the_larger_sides_race_counts_though_all_who_scored_it_have_restarted() {
    let mut world = World::of(5, 2);
    race_apart(&mut world, &[0, 1], &[2, 3, 4]);
    for number in 2..5 {
        restart(&mut world, number);
        world.pass(10.0);
    }
    world.cuts.clear();
    assert_eq!(fields(&agreed(&mut world)), [[2, 3, 4]]);
}

#[test]
fn the_last_of_each_side_agree() {
    let mut world = World::of(4, 3);
    race_apart(&mut world, &[0, 1], &[2, 3]);
    [1, 3].into_iter().for_each(|it| leave(&mut world, it));
    world.cuts.clear();
    assert_eq!(agreed(&mut world).scores.len(), 2);
}

#[test]
fn a_founder_that_restarts_while_it_is_cut_off_wipes_out_no_cup() {
    let mut world = World::of(2, 4);
    race(&mut world, &[0, 1]);
    world.cut(&[0], &[1]);
    restart(&mut world, 0);
    world.pass(15.0);
    world.cuts.clear();
    assert_eq!(fields(&agreed(&mut world)), [[0, 1]]);
}

/// A race that no host of the party has called.
fn make_up(world: &World, racers: &[u8]) -> (Call, Vec<Vouch>, RaceResult) {
    let tickets = Vec::from_iter(racers.iter().map(|&it| (it, Ticket::new([it; 32]))));
    let entry = |(place, (racer, ticket)): (u8, &(u8, Ticket))| {
        let (name, choice) = Default::default();
        Entry { key: key(*racer).public(), place, name, choice, pledge: ticket.pledge() }
    };
    let seats = (0..).zip(&tickets).map(entry).collect();
    let call = Call::new(world.invitation.name(), 1, seats, &Config::default());
    let vouches: Vec<Vouch> = tickets.into_iter().map(|it| it.1.vouch(&call, &key(it.0))).collect();
    let start = Start::new(call, vouches).unwrap();
    let (result, (call, vouches)) = (result_of(&start, racers), start.into());
    (call, vouches, result)
}

/// Has `liar` tell all that this was the first race, and send them the proof.
fn claim(world: &mut World, liar: u8, (call, vouches, result): &(Call, Vec<Vouch>, RaceResult)) {
    let RaceResult { statement, signatures, log, proof, .. } = result;
    // `Message::Counted` and `Message::Heat`, by their numbers.
    let counted = postcard::to_stdvec(&(5u8, vec![(call.number, call.hash())]));
    let heat = postcard::to_stdvec(&(8u8, call, vouches, statement, signatures, log, proof));
    for message in [counted.unwrap(), heat.unwrap()] {
        for other in world.numbers() {
            world.core(liar).send_unchecked(&key(other).public(), &message);
        }
        world.pass(5.0);
    }
}

#[test]
fn a_made_up_race_counts_only_once_it_has_more_of_the_members_than_the_true_one() {
    let mut world = World::of(6, 5);
    race(&mut world, &[0, 1, 2, 3]);
    let made_up = [4, 5, 20, 21, 22, 23, 24, 25];
    let proof = make_up(&world, &made_up);
    [4, 5].into_iter().for_each(|it| claim(&mut world, it, &proof));
    leave(&mut world, 3);
    for number in 0..3 {
        assert_eq!(fields(&world.core(number).cup()), [[0, 1, 2, 3]]);
    }
    [1, 2].into_iter().for_each(|it| leave(&mut world, it));
    assert_eq!(fields(&world.core(0).cup()), [made_up]);
}

#[test]
fn the_loser_of_a_duel_makes_up_nothing_that_counts_even_for_a_rival_who_has_restarted() {
    let mut world = World::of(2, 6);
    race(&mut world, &[0, 1]);
    restart(&mut world, 0);
    let cup = agreed(&mut world);
    for stooge in 20..24 {
        let proof = make_up(&world, &[1, stooge, 30]);
        claim(&mut world, 1, &proof);
        assert_eq!((world.core(0).cup(), fields(&cup)), (cup.clone(), vec![vec![0, 1]]));
    }
}

#[test]
fn no_race_counts_without_every_vouch_and_a_signed_result() {
    let mut world = World::of(3, 7);
    race(&mut world, &[0, 1]);
    let whole = make_up(&world, &[0, 1, 2]);
    let (mut unvouched, mut unsigned) = (whole.clone(), whole.clone());
    unvouched.1[0] = unvouched.1[2];
    unsigned.2.signatures.drain(..2);
    for (proof, field) in [(unvouched, &[0, 1][..]), (unsigned, &[0, 1]), (whole, &[0, 1, 2])] {
        claim(&mut world, 2, &proof);
        assert_eq!(fields(&world.core(0).cup()), [field]);
    }
}

#[test]
fn after_any_splits_and_restarts_all_have_one_cup_with_every_race_in_it() {
    let seeds = std::env::var("SEEDS").map_or(12, |it| it.parse().unwrap());
    // In 110 a member is cut off before it has seen itself in every copy of the table.
    for seed in [110].into_iter().chain(0..seeds) {
        println!("seed {seed}");
        let count = 2 + seed as u8 % 6;
        let mut world = World::of(count, seed);
        for round in 0..5 {
            let mut all = world.numbers();
            world.rng.shuffle(&mut all);
            match all.split_at(world.rng.usize(..all.len())) {
                ([], all) => race(&mut world, all),
                (these, those) => race_apart(&mut world, these, those),
            }
            // One restarts before the sides meet, as they do, or afterwards.
            let meeting = world.rng.u8(..2);
            for turn in 0..2 {
                match turn == meeting {
                    true => world.cuts.clear(),
                    false => restart(&mut world, all[0]),
                }
                let wait = [0.05, 0.3, 1.0, 6.0][world.rng.usize(..4)];
                world.pass(wait);
            }
            let fields = fields(&agreed(&mut world));
            assert!(fields.len() == round % 4 + 1 && !fields.contains(&Vec::new()), "{fields:?}");
        }
    }
}

#[test]
fn a_result_is_scored_though_its_player_has_been_led_back_to_an_older_race() {
    let mut world = World::of(4, 1);
    world.cut(&[0, 1, 2], &[3]);
    world.pass(15.0);
    let begin = |world: &mut World, racers: &[u8]| {
        racers.iter().for_each(|&it| world.core(it).set_ready(true));
        world.pass(15.0);
        let host = racers.iter().copied().find(|&it| world.core(it).is_host()).unwrap();
        world.core(host).start().unwrap();
        world.pass(10.0);
        world.core(0).take_setup().unwrap();
        world.core(0).last_start().unwrap().clone()
    };
    let older = begin(&mut world, &[0, 1, 2]);
    world.cuts.clear();
    world.cut(&[1, 2], &[0, 3]);
    restart(&mut world, 0);
    let newer = begin(&mut world, &[0, 3]);
    world.cuts.clear();
    world.pass(15.0);

    // A race's own thread says this, before the game has seen the result.
    world.core(0).end_race();
    assert_eq!(world.core(0).last_start(), Some(&older));
    world.core(0).score(&result_of(&newer, &[0, 3])).unwrap();
    world.pass(1.0);
    assert!(fields(&world.core(0).cup()).contains(&vec![0, 3]));
}

#[test]
fn a_cup_is_over_only_once_one_who_was_removed_from_its_last_race_has_the_result() {
    let mut world = World::of(3, 1);
    let is_over_for_any = |world: &World| world.running().any(|it| it.1.is_cup_over());
    for _ in 0..3 {
        race(&mut world, &[0, 1, 2]);
        assert!(!is_over_for_any(&world));
    }
    let result = result_of(&world.race(), &[0, 1, 2]);
    world.core(2).end_race();
    world.pass(5.0);
    assert!(!is_over_for_any(&world), "two still race");
    for racer in [0, 1] {
        world.core(racer).score(&result).unwrap();
        world.core(racer).end_race();
    }
    world.until("it is over for one", 5, is_over_for_any);
    let cup = world.core(0).cup();
    assert_eq!(world.core(2).cup(), cup, "so the others may go at once");
    assert!(cup.scores.iter().all(|it| it.places[3].is_some()));
    world.until("it is over for all", 5, |world| world.running().all(|it| it.1.is_cup_over()));
}
