//! Wires on a virtual clock, across routers that let in only what answers.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use skidline_sync::SecretKey;

use super::*;
use crate::random;

const ONE_WAY_MS: u64 = 20;
const RACE: [u8; 120] = [7; 120];

/// One process of a seat. An address at a relay takes from any port of a machine that it has sent to.
struct End {
    home: Home,
    wire: Wire,
    sent_to: BTreeSet<Ends>,
    heard: Vec<Time>,
    copies: Copies,
    /// Whether it says that it hears nothing, whatever it hears.
    plays_deaf: bool,
}

#[derive(Default)]
struct World {
    now: Time,
    ends: Vec<End>,
    /// Each seat sends as much on so many more.
    other_links: usize,
    under_way: VecDeque<(Time, Ends, Vec<u8>)>,
    /// All that was ever sent.
    seen: Vec<(Ends, Vec<u8>)>,
}

fn keys(seat: u8, race: &str) -> Keys {
    let key = |seat: u8| SecretKey::from_seed([seat; 32]);
    Keys::new(&key(seat), &key(1 - seat).public(), race)
}

fn at(text: &str) -> SocketAddr {
    text.parse().unwrap()
}

const ANN: &str = "ice 192.0.2.1:1 r203.0.113.1:1";
const BOB: &str = "ice 192.0.2.2:1 r203.0.113.2:1";

impl World {
    fn of_ann_and_bob() -> World {
        let mut world = World::default();
        world.start(0, ANN, BOB);
        world.start(1, BOB, ANN);
        world
    }

    fn start(&mut self, seat: u8, own: &str, rivals: &str) {
        let whereabouts: Whereabouts = own.parse().unwrap();
        let (sources, digest) = (whereabouts.addresses().into(), digest(&whereabouts));
        let home = Home { run: random(), whereabouts, digest, sources };
        let wire = Wire::new(self.now, keys(seat, "race"), rivals.parse().unwrap());
        let (sent_to, heard, copies, plays_deaf) = Default::default();
        self.ends.push(End { home, wire, sent_to, heard, copies, plays_deaf });
    }

    fn run(&mut self, ms: u64) {
        for _ in 0..ms / 10 {
            self.now += Duration::from_millis(10);
            while let Some((_, (from, to), bytes)) =
                self.under_way.pop_front_if(|it| it.0 <= self.now)
            {
                self.ends.iter_mut().for_each(|it| it.take(self.now, (to, from), &bytes));
            }
            for end in &mut self.ends {
                end.copies.earn(&RACE, self.other_links + 1);
                (0..self.other_links).for_each(|_| end.copies.earn(&RACE, self.other_links + 1));
                end.wire.send(self.now, &end.home, &RACE, &mut end.copies);
                for (ends, bytes) in end.wire.outbox.drain(..) {
                    let is_a_lie = end.plays_deaf && bare::is_bare(&bytes);
                    let bytes = if is_a_lie { bare::mark(&RACE, true) } else { bytes };
                    end.sent_to.insert(ends);
                    self.seen.push((ends, bytes.clone()));
                    self.under_way.push_back((
                        self.now + Duration::from_millis(ONE_WAY_MS),
                        ends,
                        bytes,
                    ));
                }
            }
        }
    }

    fn all_hear(&self) -> bool {
        self.ends.iter().all(|it| it.heard.last() == Some(&self.now))
    }
}

impl End {
    fn take(&mut self, now: Time, (to, from): Ends, bytes: &[u8]) {
        let Some(own) = self.home.sources.iter().find(|it| it.at == to) else { return };
        let lets_in =
            |it: &Ends| it.0 == to && (it.1 == from || own.is_relayed && it.1.ip() == from.ip());
        if !self.sent_to.iter().any(lets_in) {
        } else if bare::is_bare(bytes) {
            self.heard.push(now);
            self.wire.handle_accepted(now, bytes == bare::mark(&RACE, true));
        } else {
            self.wire.handle_check(now, &self.home, (to, from), bytes);
        }
    }
}

#[test]
fn two_hear_each_other_one_round_trip_and_a_half_after_the_later_has_its_call() {
    let mut world = World::default();
    world.start(0, ANN, BOB);
    world.run(700);
    world.start(1, BOB, ANN);
    world.run(10 + 4 * ONE_WAY_MS);
    assert!(world.all_hear());
    assert_eq!(world.ends[0].wire.path(world.now), Some(Path::Direct));
}

#[test]
fn a_seat_that_restarts_on_another_network_is_found_by_its_relay_and_then_directly() {
    let mut world = World::of_ann_and_bob();
    world.run(6000);
    world.ends.pop();
    world.run(3000);
    assert!(world.ends[0].wire.is_sought(world.now));
    let moved = "ice 192.0.2.9:7 r203.0.113.2:7";
    world.start(1, moved, ANN);
    world.run(300);
    assert!(world.all_hear() && !world.ends[0].wire.is_sought(world.now));
    assert_eq!(world.ends[0].wire.whereabouts().to_string(), moved);
    assert_eq!(world.ends[0].wire.paths.chosen(), Some((at("192.0.2.1:1"), at("192.0.2.9:7"))));
}

#[test]
fn two_that_have_both_moved_meet_by_letters_and_no_letter_moves_a_link_that_works() {
    let (mut world, moved) = (World::default(), ["ice 192.0.2.8:7", "ice 192.0.2.9:7"]);
    world.start(0, moved[0], BOB);
    world.start(1, moved[1], ANN);
    world.run(2000);
    assert!(world.ends.iter().all(|it| it.wire.is_sought(world.now)));
    (0..2).for_each(|it| {
        world.ends[it].wire.handle_letter(world.now, moved[1 - it].parse().unwrap())
    });
    world.run(100);
    assert!(world.all_hear());
    world.ends[0].wire.handle_letter(world.now, BOB.parse().unwrap());
    assert_eq!(world.ends[0].wire.whereabouts().to_string(), moved[1]);
}

#[test]
fn each_of_two_launches_of_a_seat_hears_the_rival_and_either_may_die() {
    for dead in [1, 2] {
        let mut world = World::of_ann_and_bob();
        world.run(1000);
        world.start(1, "ice 192.0.2.2:7 r203.0.113.2:7", ANN);
        world.run(1000);
        for _ in 0..100 {
            world.run(100);
            assert!(world.all_hear());
        }
        world.ends.remove(dead);
        world.run(12_000);
        world.seen.clear();
        world.run(10);
        assert!(world.all_hear());
        assert_eq!(world.seen.iter().filter(|it| bare::is_bare(&it.1)).count(), 2);
    }
}

#[test]
fn a_rival_with_two_launches_and_a_reserve_who_plays_deaf_adds_a_quarter_or_one_links_share() {
    for (other_links, sent) in [(0, 2000), (2, 2000), (6, 2750)] {
        let mut world = World { other_links, ..World::default() };
        let (first, second) = (BOB, "ice 192.0.2.2:7 x198.51.100.2:7");
        world.start(0, ANN, first);
        world.start(1, first, ANN);
        world.run(1000);
        world.start(1, second, ANN);
        world.ends[2].plays_deaf = true;
        world.run(10_000);
        world.seen.clear();
        world.run(10_000);
        let is_anns = |it: &&(Ends, Vec<u8>)| it.0.0 == at("192.0.2.1:1") && bare::is_bare(&it.1);
        assert_eq!(world.seen.iter().filter(is_anns).count(), sent, "{other_links}");
    }
}

#[test]
fn a_new_address_reaches_the_rival_in_two_round_trips() {
    let mut world = World::of_ann_and_bob();
    world.run(6000);
    let whereabouts: Whereabouts = format!("{BOB} r203.0.113.3:1").parse().unwrap();
    let (sources, digest) = (whereabouts.addresses().into(), digest(&whereabouts));
    world.ends[1].home =
        Home { whereabouts: whereabouts.clone(), digest, sources, ..world.ends[1].home };
    world.run(4 * ONE_WAY_MS);
    assert_eq!(world.ends[0].wire.whereabouts(), &whereabouts);
}

#[test]
fn a_check_shows_no_address_and_is_good_for_one_reader_in_one_race() {
    let news = Some(BOB.parse().unwrap());
    let (_, mut check) = keys(1, "race").seal(&Check::Answer { run: random(), to: random(), news });
    assert!(!check.windows(7).any(|it| it == b"192.0.2"));
    assert!(keys(0, "race").open(&check).is_some());
    assert!(keys(0, "next").open(&check).is_none() && keys(1, "race").open(&check).is_none());
    assert!((0..check.len()).all(|length| keys(0, "race").open(&check[..length]).is_none()));
    check[20] ^= 1;
    assert!(keys(0, "race").open(&check).is_none());
}

#[test]
fn checks_that_are_repeated_from_elsewhere_move_nothing_and_are_asked_back_at_a_bounded_rate() {
    let mut world = World::of_ann_and_bob();
    world.run(1000);
    let (own, elsewhere) = (at("192.0.2.1:1"), at("198.51.100.9:1").ip());
    let overheard =
        Vec::from_iter(world.seen.drain(..).filter(|it| it.0.1 == own && !bare::is_bare(&it.1)));
    for port in 1..=1000 {
        let End { home, wire, .. } = &mut world.ends[0];
        overheard.iter().for_each(|it| {
            assert!(wire.handle_check(world.now, home, (own, (elsewhere, port).into()), &it.1))
        });
        world.run(10);
        assert!(world.all_hear() && world.ends[0].wire.pairs.len() <= MOST_PAIRS);
    }
    let misled = Vec::from_iter(world.seen.iter().filter(|it| it.0.1.ip() == elsewhere));
    assert!(!misled.iter().any(|it| bare::is_bare(&it.1)));
    let is_a_question =
        |it: &[u8]| matches!(keys(1, "race").open(it), Some((_, Check::Question { .. })));
    assert!(misled.iter().filter(|it| is_a_question(&it.1)).count() <= 128 + 10_000 / 40);
}

#[test]
fn a_rival_can_name_only_so_many_addresses_and_only_machines() {
    let many = String::from_iter((1..100).map(|it| format!(" 192.0.2.{it}:1 r203.0.113.{it}:1")));
    let taken: Whereabouts =
        format!("ice 224.0.0.1:1 0.0.0.0:1 192.0.2.1:0{many}").parse().unwrap();
    assert_eq!((taken.addresses().len(), taken.addresses()[0].at), (14, at("192.0.2.1:1")));
    for bad in ["", "[]", "icy", "ice ", "ice a.example:1", "ice rr192.0.2.1:1"] {
        assert!(bad.parse::<Whereabouts>().is_err(), "{bad}");
    }
}
