use skidline_party::{Event, Invitation, Phase, To};

use crate::world::{World, contact};

fn places(world: &mut World, number: u8) -> Vec<u8> {
    world.core(number).members().iter().map(|it| it.place).collect()
}

#[test]
fn a_thirteenth_waits_until_one_of_twelve_leaves() {
    let mut world = World::of(12, 1);
    world.boot(12);
    world.pass(15.0);
    assert_eq!((world.core(12).phase(), world.core(3).members().len()), (Phase::Full, 12));
    world.core(5).send(To::All, b"bye").unwrap();
    world.core(5).leave();
    world.until("it is heard", 5, |it| it.machines[&5].core.as_ref().unwrap().is_flushed());
    world.crash(5);
    world.until("the newcomer is in", 5, World::is_whole);
    let mut events = world.machine(3).events.clone();
    events.retain(|it| *it != Event::Changed);
    let bye = Event::Message { from: 5, bytes: b"bye".into() };
    assert!(events.ends_with(&[bye, Event::Left(5), Event::Joined(5)]), "{events:?}");
}

#[test]
fn one_with_another_invitation_or_another_build_is_told_so_and_is_not_seen() {
    let mut world = World::of(2, 2);
    world.options.build = "another".into();
    world.boot(2);
    (world.options.build, world.invitation) =
        (String::new(), Invitation::open([8; 16], contact(0)));
    world.boot(3);
    world.pass(12.0);
    assert_eq!([2, 3].map(|it| world.core(it).phase()), [Phase::OtherBuild, Phase::Unanswered]);
    assert_eq!(places(&mut world, 0), [0, 1]);
}

#[test]
fn the_longest_standing_takes_over_from_a_host_that_crashed_which_comes_back_as_a_guest() {
    let mut world = World::of(4, 3);
    world.core(0).set_settings(b"150cc").unwrap();
    world.race();
    world.end_race();
    world.pass(2.0);
    world.crash(0);
    world.until("they go on", 13, World::is_whole);
    assert_eq!(world.host(), 1);
    assert!(world.machine(3).events.contains(&Event::Host(1)));
    // Its invitation is of no use now, but any member's is.
    let first = std::mem::replace(
        &mut world.invitation,
        world.machines[&3].core.as_ref().unwrap().invitation(),
    );
    world.boot(4);
    world.invitation = first;
    world.boot(0);
    world.until("both are in", 10, World::is_whole);
    assert_eq!((world.host(), places(&mut world, 0)), (1, vec![0, 1, 2, 3, 4]));
    let start = world.race();
    assert_eq!((start.call().number, &start.call().settings[..]), (2, &b"150cc"[..]));
}

#[test]
fn a_host_that_restarts_at_once_hosts_on_with_all_that_it_had() {
    // In the second case it founds the party anew before anybody gets through.
    for unreachable in [0.0, 5.0] {
        let mut world = World::of(4, 4);
        world.core(0).set_settings(b"150cc").unwrap();
        world.race();
        world.end_race();
        world.pass(2.0);
        world.boot(0);
        world.cut(&[0], &[1, 2, 3]);
        world.pass(unreachable);
        world.cuts.clear();
        world.until("it is back", 5, World::is_whole);
        assert_eq!(
            (world.host(), [0, 1, 2, 3].map(|it| world.core(it).place().unwrap())),
            (0, [0, 1, 2, 3])
        );
        let start = world.race();
        assert_eq!((start.call().number, &start.call().settings[..]), (2, &b"150cc"[..]));
    }
}

#[test]
fn one_who_was_cut_off_or_paused_deposes_nobody() {
    let mut world = World::of(3, 5);
    world.cut(&[2], &[0, 1]);
    world.pass(30.0);
    assert!(world.core(2).is_host());
    world.cuts.clear();
    world.until("it is back", 10, World::is_whole);
    world.machine(1).is_paused = true;
    world.pass(30.0);
    world.machine(1).is_paused = false;
    world.until("it is back", 10, World::is_whole);
    assert_eq!((world.host(), places(&mut world, 2)), (0, vec![0, 1, 2]));
    assert!(!world.machine(1).events.contains(&Event::Host(1)));
}

#[test]
fn a_closed_party_has_the_places_of_its_list_and_needs_none_of_them_to_begin() {
    let mut world = World::empty(6);
    world.invitation = Invitation::closed("match 7", (0..4).map(contact).collect()).unwrap();
    [3, 1].into_iter().for_each(|it| world.boot(it));
    world.until("two meet", 10, World::is_whole);
    world.boot(0);
    world.until("a third comes", 10, World::is_whole);
    assert_eq!((world.host(), places(&mut world, 0)), (1, vec![1, 3, 0]));
    world.race();
}

#[test]
fn after_any_faults_all_meet_again_and_race() {
    let seeds = std::env::var("SEEDS").map_or(40, |it| it.parse().unwrap());
    // In 282 two hosts meet, and one has never heard of the other's guest.
    for seed in [282].into_iter().chain(0..seeds) {
        println!("seed {seed}");
        let count = 2 + seed as u8 % 6;
        let mut world = World::of(count, seed);
        for _ in 0..60 {
            let (who, other) = (world.rng.u8(..count), world.rng.u8(..count));
            let is_running = world.machine(who).core.is_some();
            match world.rng.u8(..12) {
                0 => world.crash(who),
                1 | 2 => world.boot(who),
                3 => world.machine(who).is_paused ^= true,
                4 => world.cut(&Vec::from_iter(0..who), &Vec::from_iter(who..count)),
                5 => _ = world.cuts.insert((who, other)),
                6 => world.cuts.clear(),
                7 if is_running => world.core(who).end_race(),
                8 => world.end_race(),
                _ => {
                    for number in world.numbers() {
                        _ = world.core(number).start();
                        world.core(number).set_ready(true);
                    }
                }
            }
            let wait = [0.05, 0.2, 1.0, 6.0][world.rng.usize(..4)];
            world.pass(wait);
            world.tape.clear();
        }
        world.cuts.clear();
        for number in 0..count {
            world.machine(number).is_paused = false;
            if world.machine(number).core.is_none() {
                world.boot(number);
            }
        }
        // Any race that is still on comes to its end.
        for _ in 0..4 {
            world.pass(10.0);
            world.end_race();
        }
        world.until("all are one party", 0, World::is_whole);
        world.race();
    }
}
