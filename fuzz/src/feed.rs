//! A feed that says anything to a spectator, and anyone who says anything to a feed.
//!
//! No mutation finds a signature, so an input is a script: it passes on the items of a genuine feed,
//! leaves some out, changes some, and has one seat sign others.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use arbitrary::Unstructured;
use skidline_sync::wire::{Log, SigningContext};
use skidline_sync::{Ending, Frame, Game, RaceResult, Roster, Time};
use skidline_watch::wire::{Answer, Ask, Datagram, Item, Pass, Visit, prefix};
use skidline_watch::{Address, Broadcast, Carrier, Link, News, Options, Spectator};

use crate::Table;
use crate::game::Stir;
use crate::table::{key, seat};

const LAST: Frame = Frame(300);
const SEATS: usize = 4;
const REFRESH: Duration = Duration::from_micros(16_667);
const HOSTILE: Address = address(1);
const HONEST: Address = address(2);
const STRANGER: Address = address(3);

const fn address(port: u16) -> Address {
    Address::Udp(SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), port))
}

type Queue = VecDeque<(Address, Vec<u8>)>;

/// What is on its way to one end, and what that has sent.
#[derive(Clone, Default)]
struct Wire(Rc<RefCell<(Queue, Queue)>>);

impl Wire {
    fn deliver(&self, from: Address, bytes: Vec<u8>) {
        self.0.borrow_mut().0.push_back((from, bytes));
    }

    fn take_sent(&self) -> Vec<(Address, Datagram)> {
        let read = |(to, bytes): (_, Vec<u8>)| (to, Datagram::from_bytes(&bytes).expect("its own"));
        self.0.borrow_mut().1.drain(..).map(read).collect()
    }
}

impl Carrier for Wire {
    fn send(&mut self, to: Address, datagram: &[u8]) {
        self.0.borrow_mut().1.push_back((to, datagram.into()));
    }

    fn receive(&mut self) -> Option<(Address, Vec<u8>)> {
        self.0.borrow_mut().0.pop_front()
    }

    fn reaches(&self, _: Address) -> bool {
        true
    }
}

/// A race in which a seat dies, as a racer fed it to one who came at the start and one who came late.
pub struct Genuine {
    roster: Roster,
    context: SigningContext,
    streams: [Vec<Item>; 2],
    result: RaceResult,
    last_state: <Stir as Game>::State,
}

impl Genuine {
    pub fn race() -> Genuine {
        let (mut table, wire) = (Table::new("feed", SEATS, LAST), Wire::default());
        let roster = table.roster.clone();
        let mut broadcast = Broadcast::new(&roster, wire.clone(), Duration::ZERO, [0; 32]);
        let mut viewers = [HOSTILE, HONEST].map(|it| (it, first_ask(&roster), Vec::<u8>::new()));
        let mut is_racing = true;
        while is_racing || broadcast.linger(table.now + REFRESH / 2) {
            table.step();
            let shown = table.sessions[0].screen().map_or(Frame::START, |(frame, _)| frame);
            if shown > Frame(40) {
                table.dead.insert(table.liar());
            }
            for (from, ask, _) in &viewers[..if shown < Frame(170) { 1 } else { 2 }] {
                wire.deliver(*from, Datagram::Ask(Visit::default(), ask.clone()).to_bytes());
            }
            if is_racing {
                broadcast.tick(table.sessions[0].node(), table.now);
                is_racing = table.sessions[0].ending().is_none();
            }
            for (to, datagram) in wire.take_sent() {
                let (_, ask, stream) = &mut viewers[usize::from(to == HONEST)];
                match datagram {
                    Datagram::Answer(_, Answer::Pass(pass)) => ask.pass = pass,
                    Datagram::Answer(_, Answer::Data(_, bytes)) => stream.extend(bytes),
                    other => panic!("{other:?}"),
                }
                ask.have = stream.len() as u64;
            }
        }
        let streams = viewers.map(|(.., stream)| items(&stream));
        let (mut log, mut context) = (Log::new(&roster), SigningContext::new(roster.clone()));
        log.push(table.sessions[0].node().insight().log.entries()[0].clone(), &mut context);
        let result = table.sessions[0].ending().and_then(Ending::result).expect("a result").clone();
        let last_state = *table.sessions[0].screen().expect("a last frame").1;
        Genuine { roster, context, streams, result, last_state }
    }

    /// Plays the script, and then lets the spectator reach an honest feed. Whatever it has been told, it
    /// must end with the racers' result and state, and never accuse that feed. Gives its news.
    pub fn play(&self, script: &[u8]) -> Vec<News> {
        let (mut seated, mut script) = (Seated::new(self), Unstructured::new(script));
        let mut next = 0;
        let stream = &self.streams[usize::from(script.arbitrary().unwrap_or(false))];
        while let Ok((step, number)) = script.arbitrary::<(u8, u8)>()
            && !script.is_empty()
        {
            let (number, item) = (usize::from(number), stream[next % stream.len()].clone());
            let mut bytes = || script.arbitrary::<&[u8]>().unwrap_or_default();
            match (step % 10, item) {
                (0..=2, _) => {
                    let items = stream.iter().skip(next).take(number % 32 + 1);
                    items.for_each(|item| seated.tell(HOSTILE, &item.to_bytes()));
                    next += number % 32 + 1;
                }
                (3, _) => next = number,
                (4, item) => {
                    let mut changed = item.to_bytes();
                    changed.iter_mut().skip(number).zip(bytes()).for_each(|(it, by)| *it ^= by);
                    seated.tell(HOSTILE, &changed);
                }
                (5, Item::Claim(mut claim)) => {
                    let mut run = claim.run.body;
                    run.last = run.last + i32::from(number as i8 / 2);
                    run.spans[0].value ^= number as u64 % 2;
                    claim.run = self.context.sign(&key(seat(1)), seat(1), run);
                    claim.same = None;
                    seated.tell(HOSTILE, &Item::Claim(claim).to_bytes());
                }
                (6, _) => seated.pass(number as u32 * REFRESH),
                (7, _) => seated.raw(HOSTILE, number as u8 % 3, bytes()),
                (8, _) => seated.ask(number, bytes()),
                _ => next += 1,
            }
            seated.pass(REFRESH);
        }
        seated.finish()
    }
}

/// A spectator, and the visit that it is paying.
struct Seated<'a> {
    genuine: &'a Genuine,
    spectator: Spectator<Stir, Wire>,
    wire: Wire,
    now: Time,
    /// Whom it is asking, with what, and how much it has been told.
    visit: Option<(Address, Visit, Ask, u64)>,
    /// What a stranger who wants to be fed by it has been given.
    pass: Pass,
    /// It may reach the honest feed.
    is_free: bool,
    news: Vec<News>,
}

impl<'a> Seated<'a> {
    fn new(genuine: &'a Genuine) -> Seated<'a> {
        let (wire, now) = (Wire::default(), Time(1_000_000));
        let link = Link::new(&genuine.roster, vec![HOSTILE, HONEST]);
        let make = Box::new(|_: &str| Some(Stir { seats: SEATS, last: LAST }));
        let spectator =
            Spectator::new(&link, make, wire.clone(), &Options::default(), [0; 32], now);
        let (visit, pass, is_free, news) = Default::default();
        let mut seated = Seated { genuine, spectator, wire, now, visit, pass, is_free, news };
        (0..3).for_each(|_| seated.pass(REFRESH));
        seated
    }

    fn pass(&mut self, span: Duration) {
        self.now += span;
        self.spectator.tick(self.now);
        self.news.extend(std::iter::from_fn(|| self.spectator.poll_news()));
        let sent = self.wire.take_sent();
        let fed = sent.iter().filter(|it| it.0 == STRANGER).map(|it| it.1.to_bytes().len());
        assert!(fed.sum::<usize>() <= 3125, "that is over 50 ms of its uplink");
        for (to, datagram) in sent {
            match datagram {
                Datagram::Ask(visit, _) if to == HONEST && !self.is_free => self
                    .wire
                    .deliver(to, Datagram::Answer(visit, Answer::Full(Vec::new())).to_bytes()),
                Datagram::Ask(visit, ask) if self.visit.as_ref().is_none_or(|it| it.1 != visit) => {
                    self.visit = Some((to, visit, ask, 0))
                }
                Datagram::Answer(_, Answer::Pass(pass)) if to == STRANGER => self.pass = pass,
                _ => {}
            }
        }
    }

    /// Adds to the stream of `feed`, if that is whom it is asking.
    fn tell(&mut self, feed: Address, bytes: &[u8]) {
        let Some((_, visit, _, told)) = self.visit.as_mut().filter(|it| it.0 == feed) else {
            return;
        };
        for bytes in bytes.chunks(500) {
            self.wire.deliver(
                feed,
                Datagram::Answer(*visit, Answer::Data(*told, bytes.into())).to_bytes(),
            );
            *told += bytes.len() as u64;
        }
    }

    /// Any datagram of that kind, with the right visit.
    fn raw(&mut self, from: Address, kind: u8, rest: &[u8]) {
        let visit = self.visit.as_ref().map_or(Visit::default(), |it| it.1);
        self.wire.deliver(from, [&[kind][..], &visit.0, rest].concat());
    }

    /// Any ask with the right pass. Spectators and racers feed with the same code.
    fn ask(&mut self, visit: usize, rest: &[u8]) {
        let race = first_ask(&self.genuine.roster).race;
        let bytes = [&[0][..], &[visit as u8 % 2; 8], &self.pass.0, &race.0, rest].concat();
        self.wire.deliver(STRANGER, bytes);
    }

    fn finish(mut self) -> Vec<News> {
        self.is_free = true;
        let began = self.now;
        while !self.spectator.is_done(self.now) {
            assert!(self.now - began < Duration::from_secs(120), "it never ends: {:?}", self.news);
            if let Some((HONEST, _, ask, 0)) = &self.visit {
                let is_wanted = |it: &&Item| ask.after.is_none() || !matches!(it, Item::Join(_));
                let items = self.genuine.streams[0].iter().filter(is_wanted);
                self.tell(HONEST, &Vec::from_iter(items.flat_map(Item::to_bytes)));
            }
            self.pass(12 * REFRESH);
        }
        let is_accusation = |it: &News| matches!(it, News::Caught(HONEST, _));
        assert!(!self.news.iter().any(is_accusation), "{:?}", self.news);
        // One who has been kept waiting for half a minute may have given up.
        if began - Time(1_000_000) < Duration::from_secs(15) || self.spectator.has_confirmed() {
            let statement = self.spectator.result().map(|result| &result.statement);
            assert_eq!(statement, Some(&self.genuine.result.statement), "{:?}", self.news);
            let state = self.spectator.view().map(|view| *view.state);
            assert_eq!(state, Some(self.genuine.last_state), "{:?}", self.news);
        }
        self.news
    }
}

fn first_ask(roster: &Roster) -> Ask {
    let race = prefix(&Link::new(roster, Vec::new()).race.0);
    Ask { pass: Pass::default(), race, after: None, feeds: true, have: 0, gaps: Vec::new() }
}

fn items(mut stream: &[u8]) -> Vec<Item> {
    let next = || {
        let (item, length) = Item::first_in(stream)?;
        stream = &stream[length..];
        item
    };
    std::iter::from_fn(next).collect()
}
