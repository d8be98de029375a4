use std::collections::BTreeSet;

use skidline_party::{Call, Entry, Event, MAX_CHOICE, MAX_SETTINGS, Phase, Start, Ticket};
use skidline_sync::{Config, Roster};

use crate::world::{World, contact, key};

fn called_off(world: &World, number: u8) -> Vec<Event> {
    let events = world.machines[&number].events.iter().cloned();
    events.filter(|it| matches!(it, Event::CalledOff { .. })).collect()
}

#[test]
fn one_to_twelve_hold_the_same_start_and_never_the_same_twice() {
    let mut seen = BTreeSet::new();
    for count in 1..=12 {
        let mut world = World::of(count, count.into());
        world.core(0).set_settings(&[count; MAX_SETTINGS]).unwrap();
        for number in 1..=2 {
            (0..count).for_each(|it| world.core(it).choose(&[it + number; MAX_CHOICE]).unwrap());
            let start = world.race();
            let choices = start.call().seats.iter().map(|it| it.choice[0]);
            assert!(choices.eq(number..count + number) && start.call().number == u32::from(number));
            assert!(
                seen.insert(start.seed().to_vec()) && seen.insert(start.roster().race().into())
            );
            let saved = serde_json::to_string(&start.roster()).unwrap();
            assert_eq!(
                serde_json::from_str::<Roster>(&saved).unwrap().seats().len(),
                usize::from(count)
            );
            world.end_race();
        }
    }
}

#[test]
fn one_who_is_not_ready_sits_a_race_out_and_is_in_the_next() {
    let mut world = World::of(3, 1);
    [0, 2].into_iter().for_each(|it| world.core(it).set_ready(true));
    world.pass(3.0);
    world.core(0).start().unwrap();
    world.pass(5.0);
    let phases = world.core(1).members().into_iter().map(|it| it.phase);
    assert!(phases.eq([Phase::Racing, Phase::Gathering, Phase::Racing]));
    world.end_race();
    assert_eq!(world.race().call().number, 2);
}

#[test]
fn a_host_can_leave_out_one_who_is_ready() {
    let mut world = World::of(3, 8);
    world.all_get_ready();
    world.core(0).start_without(&[contact(1).key]).unwrap();
    world.pass(5.0);
    assert_eq!(
        [0, 1, 2].map(|it| world.core(it).phase()),
        [Phase::Racing, Phase::Ready, Phase::Racing]
    );
}

#[test]
fn the_input_delay_is_as_low_as_the_round_trips_allow() {
    let delay = |one_way_ms, fits_input_delay| {
        let mut world = World::empty(2);
        (world.one_way_ms, world.jitter_ms, world.options.fits_input_delay) =
            (one_way_ms, 2, fits_input_delay);
        let mut world = world.gather(4);
        let trip = world.race().config(Config::default()).input_delay;
        let measured = world.core(1).members()[2].round_trip.unwrap().as_millis() as u64;
        assert!((2 * one_way_ms..=2 * one_way_ms + 4).contains(&measured), "{measured}");
        trip
    };
    assert_eq!([delay(4, true), delay(20, true), delay(90, true), delay(4, false)], [2, 4, 6, 6]);
}

/// All have been told to load, and machine 2 is slow to.
fn loading(count: u8, seed: u64) -> World {
    let mut world = World::of(count, seed);
    world.machine(2).is_quick = false;
    world.all_get_ready();
    world.core(0).start().unwrap();
    world.until("it loads", 5, |it| {
        it.machines[&2].core.as_ref().unwrap().phase() == Phase::Loading
    });
    world
}

#[test]
fn a_machine_that_loads_for_long_is_waited_for_even_if_it_is_silent() {
    for (seconds, is_silent) in [(100.0, false), (25.0, true)] {
        let mut world = loading(4, 3);
        world.machine(2).is_paused = is_silent;
        world.pass(seconds);
        assert_eq!([0, 1, 3].map(|it| world.core(it).phase()), [Phase::Loaded; 3]);
        world.machine(2).is_paused = false;
        world.core(2).loaded();
        world.until("all race", 3, |it| it.all_are(Phase::Racing) && it.is_whole());
    }
}

#[test]
fn the_race_begins_without_one_who_never_loads_or_crashes_meanwhile() {
    for (seconds, crashes) in [(122.0, false), (32.0, true)] {
        let mut world = loading(4, 4);
        world.pass(1.0);
        if crashes {
            world.crash(2);
        }
        world.pass(seconds);
        assert_eq!([0, 1, 3].map(|it| world.core(it).phase()), [Phase::Racing; 3]);
    }
}

#[test]
fn a_race_that_too_few_first_lives_are_left_for_is_called_off_and_uses_up_no_number() {
    let mut world = loading(3, 5);
    world.pass(1.0);
    [1, 2].into_iter().for_each(|it| world.boot(it));
    world.until("it is off", 15, |it| it.is_whole() && it.all_are(Phase::Gathering));
    assert_eq!(
        called_off(&world, 0),
        [Event::CalledOff { waited_for: vec![contact(1).key, contact(2).key] }]
    );
    assert_eq!(world.race().call().number, 1);
}

#[test]
fn one_who_restarts_in_a_race_is_led_back_to_it_with_a_life_that_cannot_start_it() {
    for number in [0, 2] {
        let mut world = World::of(4, 6);
        let start = world.race();
        world.crash(3);
        world.boot(number);
        world.until("it rejoins", 5, |it| it.machines[&number].events.contains(&Event::Go));
        assert_eq!(world.core(number).last_start(), Some(&start));
        let life = world.core(number).take_setup().unwrap().life;
        assert!(start.call().seats.iter().all(|it| it.pledge.life != life));
    }
}

#[test]
fn one_who_sees_the_seed_and_keeps_its_vouch_back_is_named_to_all() {
    let mut world = World::of(4, 7);
    world.all_get_ready();
    world.cuts.extend([(3, 0), (3, 1), (3, 2)]);
    world.core(0).start().unwrap();
    world.pass(3.0);
    let seen = world.core(3).last_start().unwrap().clone();
    world.cuts.clear();
    world.boot(3);
    world.pass(5.0);
    // The guests would see just this if the host had kept the call from it until they gave up.
    for (number, named) in [(0, &[3][..]), (1, &[3, 0]), (2, &[3, 0])] {
        let waited_for = named.iter().map(|&it| contact(it).key).collect();
        assert_eq!(called_off(&world, number), [Event::CalledOff { waited_for }]);
    }
    // What it saw tells it nothing of the next.
    let next = world.race();
    assert!(seen.call().seats.iter().zip(&next.call().seats).all(|(a, b)| a.pledge != b.pledge));
}

fn ticket(number: u8) -> Ticket {
    Ticket::new([number; 32])
}

fn entry(number: u8) -> Entry {
    let (key, pledge) = (contact(number).key, ticket(number).pledge());
    Entry { key, place: number, name: "Ann".into(), choice: vec![number], pledge }
}

#[test]
fn a_host_that_tells_one_seat_anything_else_gets_no_start() {
    let call = Call::new("party".into(), 1, (0..3).map(entry).collect(), &Config::default());
    let lies: [fn(&mut Call); 8] = [
        |it| it.number = 2,
        |it| it.settings.push(1),
        |it| it.build.push('1'),
        |it| it.seats.swap(0, 1),
        |it| it.seats[1].choice.clear(),
        |it| it.seats[1].name.clear(),
        |it| it.seats[0].pledge.life = Default::default(),
        |it| {
            *it = Call::new(
                "party".into(),
                1,
                it.seats.clone(),
                &Config { input_delay: 5, ..Config::default() },
            )
        },
    ];
    let vouch = |number, call: &Call| ticket(number).vouch(call, &key(number));
    let honest = Start::new(call.clone(), (0..3).map(|it| vouch(it, &call)).collect()).unwrap();
    for lie in lies {
        let mut other = call.clone();
        lie(&mut other);
        assert!(other.is_true_to(&entry(2)), "it can't tell");
        // The host vouches for both, and each guest for the one that it was shown.
        for shown in [&call, &other] {
            let vouches = shown
                .seats
                .iter()
                .map(|it| vouch(it.place, [shown, &call, &other][usize::from(it.place)]));
            assert!(Start::new(shown.clone(), vouches.collect()).is_err());
        }
        let vouches = other.seats.iter().map(|it| vouch(it.place, &other)).collect();
        let start = Start::new(other, vouches).unwrap();
        assert!(start.roster().race() != honest.roster().race() && start.seed() != honest.seed());
    }
}

#[test]
fn no_seat_can_swap_its_share_of_the_seed_or_be_seated_falsely() {
    let call = Call::new("party".into(), 1, (0..2).map(entry).collect(), &Config::default());
    assert!(call.is_vouched_by(&contact(1).key, &ticket(1).vouch(&call, &key(1))));
    assert!(!call.is_vouched_by(&contact(1).key, &ticket(9).vouch(&call, &key(1))));
    assert!(!call.is_vouched_by(&contact(1).key, &ticket(1).vouch(&call, &key(0))));
    assert!(!call.is_true_to(&Entry { choice: vec![9], ..entry(1) }));
    let unraceable = Config { max_rollback: 99, ..Config::default() };
    assert!(!Call::new("party".into(), 1, call.seats.clone(), &unraceable).is_true_to(&entry(1)));
}
