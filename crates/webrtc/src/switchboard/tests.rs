//! Switchboards on a virtual clock, with connections that open once each end has the other's description.

use std::cell::RefCell;
use std::rc::Rc;

use super::*;

/// Every connection that was ever made, by its number.
type Wires = Rc<RefCell<Vec<End>>>;

#[derive(Default)]
struct End {
    far: Option<usize>,
    is_closed: bool,
    is_broken: bool,
    /// How many have gone bare, once it has a pair that answers.
    sent_bare: Option<usize>,
    /// The other end's.
    candidates: Vec<String>,
    messages: VecDeque<Option<Vec<u8>>>,
}

struct Fake(Wires, usize, Rc<RefCell<Time>>);

fn number(sdp: &str) -> Option<usize> {
    sdp.trim().parse().ok()
}

impl Connection for Fake {
    type Context = (Wires, Rc<RefCell<Time>>);

    fn new((wires, clock): &Self::Context, _: &[IceServer], offer: Option<&str>) -> Option<Fake> {
        wires.borrow_mut().push(End { far: offer.and_then(number), ..End::default() });
        Some(Fake(wires.clone(), wires.borrow().len() - 1, clock.clone()))
    }

    fn handle_answer(&mut self, sdp: &str) {
        self.0.borrow_mut()[self.1].far = number(sdp);
    }

    fn handle_candidate(&mut self, candidate: &str) {
        self.0.borrow_mut()[self.1].candidates.push(candidate.into());
    }

    fn sdp(&self) -> Option<String> {
        Some(self.1.to_string())
    }

    /// Like a real one, it doesn't notice that the far end has died.
    fn is_open(&self) -> bool {
        let wires = self.0.borrow();
        let own = &wires[self.1];
        !own.is_broken && own.far.is_some_and(|far| wires[far].far == Some(self.1))
    }

    fn send(&mut self, datagram: Option<&[u8]>) {
        let far = self.0.borrow()[self.1].far.unwrap();
        self.0.borrow_mut()[far].messages.push_back(datagram.map(Vec::from));
    }

    fn send_bare(&mut self, _: Time, _: &[u8]) -> bool {
        let own = &mut self.0.borrow_mut()[self.1];
        own.sent_bare.as_mut().map(|it| *it += 1).is_some()
    }

    fn poll_message(&mut self) -> Option<(Time, Option<Vec<u8>>)> {
        Some((*self.2.borrow(), self.0.borrow_mut()[self.1].messages.pop_front()?))
    }
}

impl Drop for Fake {
    fn drop(&mut self) {
        self.0.borrow_mut()[self.1].is_closed = true;
    }
}

#[derive(Default)]
struct World {
    context: <Fake as Connection>::Context,
    boards: Vec<Switchboard<Fake>>,
    /// All that the introducer has passed on, and whether it still does.
    letters: Vec<Letter>,
    is_down: bool,
}

fn key(peer: usize) -> SecretKey {
    SecretKey::from_seed([peer as u8; 32])
}

impl World {
    fn of(peers: usize) -> World {
        let mut world = World::default();
        world.boards = (0..peers).map(|peer| world.process(peer)).collect();
        world
    }

    /// Of two peers that want each other, and are linked.
    fn pair() -> World {
        let mut world = World::of(2);
        world.want(0, 1);
        world.want(1, 0);
        world.run(100);
        world
    }

    fn process(&self, peer: usize) -> Switchboard<Fake> {
        let mut board =
            Switchboard::new(self.context.clone(), key(peer), &Meeting::new("", "room"));
        let challenge = Down::Challenge { nonce: random(), ice_servers: Vec::new() };
        board.handle_message(self.now(), &encode(&challenge));
        board
    }

    fn now(&self) -> Time {
        *self.context.1.borrow()
    }

    fn want(&mut self, peer: usize, other: usize) {
        let now = self.now();
        self.boards[peer].connect(now, key(other).public(), Role::Wanted);
    }

    fn deliver(&mut self, letter: Letter) {
        let now = self.now();
        let board = self.boards.iter_mut().find(|board| board.key() == letter.to).unwrap();
        board.handle_message(now, &encode(&Down::Letter(letter)));
    }

    fn run(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds / 10 {
            *self.context.1.borrow_mut() += Duration::from_millis(10);
            let now = self.now();
            self.boards.iter_mut().for_each(|board| board.tick(now));
            let sent = Vec::from_iter(self.boards.iter_mut().flat_map(Switchboard::poll_outbox));
            for message in sent {
                if let (Ok(Up::Letter(letter)), false) =
                    (postcard::from_bytes(&message), self.is_down)
                {
                    self.letters.push(letter.clone());
                    self.deliver(letter);
                }
            }
        }
    }

    fn carries(&mut self, from: usize, to: usize) -> bool {
        let now = self.now();
        self.boards[from].send(now, &key(to).public(), b"hi");
        self.boards[to].tick(now);
        self.boards[to].poll_datagram(false).is_some_and(|it| it.from == key(from).public())
    }

    fn connections(&self) -> (usize, usize) {
        let wires = self.context.0.borrow();
        (wires.len(), wires.iter().filter(|end| !end.is_closed).count())
    }
}

#[test]
fn two_that_dial_at_once_end_with_one_link_and_keep_it_while_idle() {
    let mut world = World::pair();
    world.run(60_000);
    assert!(world.carries(0, 1) && world.carries(1, 0));
    assert_eq!(world.connections(), (3, 2));
}

#[test]
fn a_race_goes_bare_as_soon_as_a_pair_answers_though_no_channel_has_opened() {
    let (mut world, rival) = (World::of(2), key(1).public());
    world.boards[0].connect(Time(0), rival, Role::Seat);
    world.run(10);
    world.context.0.borrow_mut()[0].sent_bare = Some(0);
    let now = world.now();
    world.boards[0].send_for_race(now, &rival, b"race");
    assert!(!world.boards[0].is_linked(now, &rival));
    assert_eq!(world.context.0.borrow()[0].sent_bare, Some(1));
}

/// The introducer passes on a stranger's letters after those of a key that their reader has written to.
#[test]
fn an_offer_that_is_overtaken_by_its_writers_answer_does_not_hold_up_the_link() {
    let mut world = World::of(2);
    world.want(0, 1);
    world.want(1, 0);
    let (higher, now) = (usize::from(key(0).public() < key(1).public()), world.now());
    let written = |world: &mut World, peer: usize| {
        world.boards[peer].tick(now);
        match postcard::from_bytes(&world.boards[peer].poll_outbox().pop().unwrap()) {
            Ok(Up::Letter(letter)) => letter,
            _ => panic!("it has written no letter"),
        }
    };
    let [given_up, offer] = [higher, 1 - higher].map(|peer| written(&mut world, peer));
    world.deliver(offer);
    let answer = written(&mut world, higher);
    world.deliver(answer);
    world.deliver(given_up);
    world.run(50);
    assert!(world.carries(0, 1) && world.carries(1, 0));
}

#[test]
fn either_end_is_linked_again_at_once_after_a_restart_however_long_it_was_away() {
    for (peer, away_ms) in [(0, 0), (1, 0), (0, 4_500), (1, 4_500)] {
        let mut world = World::pair();
        world.boards[peer] = world.process(peer);
        world.run(away_ms);
        world.want(peer, 1 - peer);
        world.run(50);
        assert!(world.carries(0, 1) && world.carries(1, 0), "{peer} after {away_ms} ms");
    }
}

#[test]
fn a_link_outlasts_the_introducer_and_all_its_old_letters() {
    let mut world = World::pair();
    world.boards[0] = world.process(0);
    world.want(0, 1);
    world.run(100);
    world.is_down = true;
    for letter in world.letters.clone() {
        world.deliver(letter);
        world.run(6_000);
        assert!(world.carries(0, 1) && world.carries(1, 0));
    }
    world.boards.iter_mut().for_each(Switchboard::handle_introducer_lost);
    world.run(60_000);
    assert!(world.carries(0, 1) && world.carries(1, 0));
}

#[test]
fn the_introducer_can_forge_redirect_and_move_no_letter() {
    let mut world = World::of(3);
    let (reader, mail) = (key(0).public(), || Body::Mail(vec![7]));
    let mut forged = Letter::sign(&key(2), "room", reader, mail());
    forged.from = key(1).public();
    let mut redirected = Letter::sign(&key(1), "room", key(2).public(), mail());
    redirected.to = reader;
    for letter in [forged, redirected, Letter::sign(&key(1), "another", reader, mail())] {
        world.deliver(letter);
        assert_eq!(world.boards[0].poll_mail(), None);
    }
    world.deliver(Letter::sign(&key(1), "room", reader, mail()));
    assert_eq!(world.boards[0].poll_mail(), Some(Mail::Letter(key(1).public(), vec![7])));
}

#[test]
fn only_so_many_strangers_get_in_and_one_that_dies_makes_room() {
    let mut world = World::of(3);
    world.want(1, 0);
    world.run(2_000);
    assert!(!world.carries(1, 0));
    world.boards[0].admit_strangers(1);
    world.run(2_000);
    world.want(2, 0);
    world.run(20_000);
    assert!(world.carries(1, 0) && !world.carries(2, 0));
    world.boards[1] = world.process(1);
    world.run(12_000);
    assert!(world.carries(2, 0));
}

#[test]
fn a_flood_is_bounded_and_keeps_nobody_else_waiting() {
    let mut world = World::of(3);
    [(0, 1), (0, 2), (1, 0), (2, 0)].into_iter().for_each(|(peer, other)| world.want(peer, other));
    world.run(100);
    let (now, victim) = (world.now(), key(0).public());
    (0..5_000).for_each(|_| world.boards[1].send(now, &victim, b"junk"));
    world.boards[2].send(now, &victim, b"hi");
    world.run(10);
    let taken = Vec::from_iter(std::iter::from_fn(|| world.boards[0].poll_datagram(false)));
    assert_eq!(taken.len(), MOST_WAITING + 1);
    assert!(taken[..2].iter().any(|it| it.bytes == b"hi"));
}

#[test]
fn a_rival_who_keeps_dialling_gets_few_connections_made() {
    let mut world = World::pair();
    for _ in 0..1_000 {
        let offer = Body::Offer(Description { attempt: random(), sdp: "0".into() });
        world.deliver(Letter::sign(&key(1), "room", key(0).public(), offer));
        world.run(60);
    }
    assert!(world.connections().0 < 50, "{:?}", world.connections());
}

#[test]
fn a_flood_of_letters_from_outsiders_goes_unread_and_keeps_no_peer_from_coming_back() {
    let mut world = World::pair();
    let mut read = 0;
    for outsider in (0..2_000).map(|number| key(2 + number % 200)) {
        world.deliver(Letter::sign(&outsider, "room", key(0).public(), Body::Mail(Vec::new())));
        read += usize::from(world.boards[0].poll_mail().is_some());
    }
    assert!(read <= 100, "{read}");
    world.boards[1] = world.process(1);
    world.want(1, 0);
    world.run(50);
    assert!(world.carries(1, 0));
}

#[test]
fn a_rival_who_keeps_breaking_its_link_gets_few_connections_made() {
    let mut world = World::pair();
    for _ in 0..1_000 {
        let link = &mut world.boards[0].peers.values_mut().next().unwrap().link;
        link.iter().for_each(|Attempt { connection: Fake(wires, own, _), .. }| {
            wires.borrow_mut()[*own].is_broken = true
        });
        // It answers any number of offers.
        world.boards[1].peers.values_mut().for_each(|peer| peer.answers = CONNECTIONS);
        world.run(60);
    }
    assert!(world.connections().0 < 150, "{:?}", world.connections());
}

/// The candidates that a stranger's offer gets tried, if it gets a connection.
fn tried(sdp: String) -> Option<Vec<String>> {
    let mut world = World::of(1);
    world.boards[0].admit_strangers(1);
    let offer = Body::Offer(Description { attempt: random(), sdp });
    world.deliver(Letter::sign(&key(1), "room", key(0).public(), offer));
    world.context.0.borrow().first().map(|end| end.candidates.clone())
}

fn candidates_at(ip: &str) -> String {
    let line = |port| format!("a=candidate:1 1 udp 1 {ip} {port} typ host\r\n");
    (1..=32).map(line).collect()
}

#[test]
fn an_offer_that_no_honest_peer_makes_gets_no_connection() {
    assert!(tried("m=application\r\na=ice-ufrag:abcd\r\n".into()).is_some());
    let long_ufrag = format!("a=ice-ufrag:{}", "x".repeat(200));
    for sdp in
        [&long_ufrag, "m=application\r\nm=video", "a=mid:0\ra=candidate:1", &"a=x\n".repeat(999)]
    {
        assert_eq!(tried(sdp.into()), None, "{sdp}");
    }
}

#[test]
fn a_key_with_no_seat_aims_checks_at_few_addresses_and_none_on_this_machine() {
    assert_eq!(tried(candidates_at("192.0.2.9")).unwrap().len(), 4);
    for here in ["127.0.0.9", "::1", "::ffff:127.0.0.1", "0.0.0.0"] {
        assert_eq!(tried(candidates_at(here)), Some(Vec::new()), "{here}");
    }
}

mod known_issues {
    use super::*;

    /// ICE has to send to an address before it can know who is there.
    #[test]
    #[should_panic(expected = "known issue D8")]
    fn nobody_can_have_checks_sent_to_a_third_party() {
        assert!(tried(candidates_at("192.0.2.9")).unwrap().is_empty(), "known issue D8");
    }
}

#[test]
fn an_introducer_is_mute_only_if_it_is_needed_and_does_not_answer() {
    for (is_down, is_needed) in [(true, true), (true, false), (false, true)] {
        let mut world = World::pair();
        world.is_down = is_down;
        if is_needed {
            world.boards[1] = world.process(1);
        }
        world.run(4500);
        assert_eq!(world.boards[0].is_introducer_mute(world.now()), is_down && is_needed);
        assert_eq!(world.boards[0].poll_mail(), None);
    }
}

#[test]
fn a_loss_of_the_introducer_shows_after_it_is_found_again() {
    let mut world = World::of(1);
    let (now, board) = (world.now(), &mut world.boards[0]);
    let first = board.introduction().unwrap();
    board.handle_introducer_lost();
    assert_eq!(board.introduction(), None);
    board.handle_message(
        now,
        &encode(&Down::Challenge { nonce: random(), ice_servers: Vec::new() }),
    );
    assert_ne!(board.introduction().unwrap(), first);
}

#[test]
fn a_lobby_whose_links_all_work_notices_a_mute_introducer_until_its_race_begins() {
    for is_racing in [false, true] {
        let mut world = World::of(2);
        let (now, role) = (world.now(), if is_racing { Role::Seat } else { Role::Wanted });
        world.boards[0].connect(now, key(1).public(), role);
        world.boards[1].connect(now, key(0).public(), role);
        world.boards[0].awaits_newcomers = true;
        world.run(1000);
        world.is_down = true;
        world.run(6000);
        assert!(world.boards[0].is_linked(world.now(), &key(1).public()));
        assert_eq!(world.boards[0].is_introducer_mute(world.now()), !is_racing);
    }
}

/// An empty lobby wants no link, and has only letters.
#[test]
fn an_endpoint_in_a_lobby_notices_a_mute_introducer_too() {
    for is_down in [true, false] {
        let mut world = World::of(1);
        world.is_down = is_down;
        world.run(4500);
        assert!(!world.boards[0].is_introducer_mute(world.now()));
        world.run(1000);
        assert_eq!(world.boards[0].is_introducer_mute(world.now()), is_down);
        assert_eq!(world.boards[0].poll_mail(), None);
    }
}

#[test]
fn a_released_link_outlasts_a_long_pause_of_its_other_end_but_not_a_break() {
    let mut world = World::pair();
    world.is_down = true;
    world.boards[0].release(&key(1).public());
    let paused = world.boards.pop().unwrap();
    world.run(60_000);
    world.boards.push(paused);
    assert!(world.carries(1, 0) && world.carries(0, 1));
    world.context.0.borrow_mut().iter_mut().for_each(|end| end.is_broken = true);
    world.run(11_000);
    assert!(world.boards[0].peers.is_empty());
}

/// As a browser gives a link up after 30 s of silence.
#[test]
#[should_panic(expected = "known issue R407")]
fn a_link_that_is_given_up_comes_back_with_no_introducer() {
    let mut world = World::pair();
    world.is_down = true;
    world.context.0.borrow_mut().iter_mut().for_each(|end| end.is_broken = true);
    world.run(25_000);
    assert!(world.boards[0].is_linked(world.now(), &key(1).public()), "known issue R407");
}

/// Has both seats send for 4 s, in which no connection opens. Gives how many datagrams came to each.
fn heard_with_no_link(world: &mut World) -> [usize; 2] {
    let (mut heard, now) = ([0; 2], world.now());
    for own in [0, 1] {
        world.boards[own].connect(now, key(1 - own).public(), Role::Seat);
    }
    for _ in 0..400 {
        world.context.0.borrow_mut().iter_mut().for_each(|end| end.is_broken = true);
        world.run(10);
        let now = world.now();
        for (own, board) in world.boards.iter_mut().enumerate() {
            board.send_for_race(now, &key(1 - own).public(), b"input");
            board.send(now, &key(1 - own).public(), b"chat");
            heard[own] +=
                usize::from(board.poll_datagram(true).is_some_and(|it| it.bytes == b"input"));
            assert_eq!(board.poll_datagram(false), None, "the introducer could read that");
        }
    }
    heard
}

#[test]
fn a_seat_that_has_restarted_is_heard_by_letters_while_its_link_opens() {
    let mut world = World::pair();
    world.boards[1] = world.process(1);
    let heard = heard_with_no_link(&mut world);
    assert!(heard.iter().all(|it| (20..=30).contains(it)), "{heard:?}");
}

#[test]
fn letters_outlast_an_attempt_that_fails_and_then_end() {
    let mut world = World::pair();
    world.boards[1] = world.process(1);
    let heard = [(); 4].map(|()| heard_with_no_link(&mut world));
    assert!(heard[1].iter().all(|&it| it >= 20) && heard[3] == [0; 2], "{heard:?}");
}

#[test]
fn a_seat_is_not_heard_by_letters_before_its_first_link() {
    assert_eq!(heard_with_no_link(&mut World::of(2)), [0; 2]);
}
