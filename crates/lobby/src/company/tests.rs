use std::cell::RefCell;
use std::io;
use std::rc::Rc;

use skidline_sync::{Life, Wake};

use super::*;
use crate::{Applicant, Door, Lot, Notice, Room};

#[derive(Default)]
struct Air {
    now: Time,
    one_way: Duration,
    /// When each is due, whether by the ticket, and for whom.
    datagrams: Vec<(Time, bool, PublicKey, Vec<u8>)>,
}

struct Line {
    air: Rc<RefCell<Air>>,
    by_ticket: bool,
    me: PublicKey,
    kept: Vec<Contact>,
}

impl Network for Line {
    fn address(&self) -> Vec<u8> {
        vec![1]
    }

    fn keep(&mut self, contacts: &[Contact]) {
        self.kept = contacts.into();
    }

    fn send(&mut self, to: &PublicKey, datagram: &[u8]) {
        let air = &mut *self.air.borrow_mut();
        if self.kept.iter().any(|it| it.key == *to) {
            air.datagrams.push((air.now + air.one_way, self.by_ticket, *to, datagram.into()));
        }
    }

    fn receive(&mut self, deliver: &mut dyn FnMut(&[u8], Time)) -> io::Result<bool> {
        let Air { now, datagrams, .. } = &mut *self.air.borrow_mut();
        let due = datagrams
            .extract_if(.., |it| it.0 <= *now && (it.1, it.2) == (self.by_ticket, self.me));
        due.for_each(|it| deliver(&it.3, it.0));
        Ok(false)
    }

    fn wait(&mut self, _: Wake) -> io::Result<()> {
        Ok(())
    }
}

/// A host, a guest by the ticket and a guest by the link.
struct Friends {
    air: Rc<RefCell<Air>>,
    room: Room,
    guests: Vec<(Applicant, Door)>,
    companies: Vec<Company>,
}

impl Friends {
    fn new(one_way_ms: u64) -> Friends {
        let air = Rc::new(RefCell::new(Air {
            one_way: Duration::from_millis(one_way_ms),
            ..Air::default()
        }));
        let (secret, keys) = (Secret::draw(), [0, 1, 2].map(|it| SecretKey::from_seed([it; 32])));
        let player = |at: usize| Player {
            name: ["Ann", "Bob", "Ann"][at].into(),
            bot: false,
            key: keys[at].public(),
            address: (at < 2).then(|| vec![1]),
            life: Life::default(),
        };
        let company = |at: usize| {
            let line = |by_ticket| -> Box<dyn Network> {
                Box::new(Line {
                    air: air.clone(),
                    by_ticket,
                    me: keys[at].public(),
                    kept: Vec::new(),
                })
            };
            let networks = Networks {
                by_ticket: (at != 2).then(|| line(true)),
                by_link: (at != 1).then(|| line(false)),
            };
            let host =
                Contact { key: keys[0].public(), address: Vec::from_iter((at < 2).then_some(1)) };
            Company::new(&keys[at], &player(at).name, (&secret, host), networks, Time(0)).unwrap()
        };
        let guest = |(at, door): (usize, _)| {
            (Applicant::new(secret, player(at), 0, &Lot::draw(&keys[at])), door)
        };
        let guests = [(1, Door::Ticket(1)), (2, Door::Link(keys[2].public()))].map(guest).into();
        let mut room = Room::new(secret, player(0), &Lot::draw(&keys[0]), 3, 60, None);
        room.seats = 3;
        Friends { room, guests, companies: (0..3).map(company).collect(), air }
    }

    fn step(&mut self) -> Time {
        self.air.borrow_mut().now += Duration::from_millis(5);
        let now = self.air.borrow().now;
        for (guest, door) in &self.guests {
            guest.hear(self.room.notice(&guest.hello().player.key));
            self.room.admit(guest.hello(), *door).unwrap();
        }
        self.room.consult(&mut self.companies[0], now);
        self.room.advance(now, false);
        self.companies[1..].iter_mut().for_each(|it| it.tick(now, &[]));
        now
    }

    fn pass(&mut self, seconds: usize) {
        (0..200 * seconds).for_each(|_| _ = self.step());
    }

    /// The input delay of the card that a guest takes, and in which second.
    fn start(&mut self) -> (u8, u64) {
        let dealt = (0..4000).find_map(|_| {
            let (now, guest) = (self.step(), &self.guests[0].0);
            let Notice::Start(card) = guest.hear(self.room.notice(&guest.hello().player.key))
            else {
                return None;
            };
            Some((card.config().input_delay, (now - Time(0)).as_secs()))
        });
        dealt.expect("no card came")
    }

    fn chat(&mut self, at: usize) -> Vec<String> {
        std::iter::from_fn(|| self.companies[at].poll_line()).collect()
    }
}

#[test]
fn the_card_has_the_least_input_delay_that_the_round_trips_allow() {
    assert_eq!([0, 20, 100].map(|ms| Friends::new(ms).start().0), [2, 4, 6]);
}

#[test]
fn a_guest_can_ask_for_up_to_the_usual_delay_and_a_host_can_fix_it_with_no_wait() {
    let asking = |frames| {
        let mut friends = Friends::new(0);
        friends.companies[2].ask_for_delay(frames);
        friends.start().0
    };
    assert_eq!([0, 4, 200].map(asking), [2, 4, 6]);
    let mut friends = Friends::new(2);
    friends.room.fixed_delay = Some(9);
    assert_eq!(friends.start(), (9, 0));
}

#[test]
fn a_guest_who_has_no_link_still_races_with_the_usual_delay() {
    let mut friends = Friends::new(2);
    friends.companies.pop();
    assert_eq!(friends.start(), (6, 4));
}

#[test]
fn a_guest_by_the_link_is_heard_by_one_with_the_ticket_after_a_long_race_too() {
    let mut friends = Friends::new(30);
    assert_eq!(friends.companies[2].say("hello?"), Err(Unsaid::Alone));
    friends.pass(6);
    let place = friends.companies[2].core.place().unwrap();
    for text in ["good luck", "again?"] {
        friends.companies[2].say(text).unwrap();
        friends.pass(1);
        (0..3).for_each(|at| assert_eq!(friends.chat(at), [format!("<Ann ({place})> {text}")]));
        friends.air.borrow_mut().now += Duration::from_secs(900);
    }
}

#[test]
fn nobody_can_flood_a_terminal_or_steer_it() {
    let mut friends = Friends::new(2);
    friends.pass(1);
    let nasty = format!("\u{1b}[2J\r\n\u{202e}{}", "x".repeat(1000));
    (0..50).for_each(|_| friends.companies[1].core.send(To::All, nasty.as_bytes()).unwrap());
    friends.pass(2);
    assert_eq!(friends.chat(0), vec![format!("<Bob> [2J{}", "x".repeat(77)); 10]);
    let said = Vec::from_iter((0..6).map(|_| friends.companies[0].say("go").err()));
    assert_eq!(said, [None, None, None, None, None, Some(Unsaid::TooFast)]);
}
