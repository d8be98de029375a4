//! A simulated race in which every racer feeds, and its spectators.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use skidline_kart::{Controls, Race, Skidline};
use skidline_lab::plan::Plan;
use skidline_lab::racer::Racer;
use skidline_lab::record::Record;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_lab::sim::{Sim, VirtualMachine};
use skidline_lab::trace::Entry;
use skidline_sync::{Details, Event, Frame, Game, Hash, PerSeat, RaceResult, Seat, Time};
use skidline_watch::{Broadcast, Link, News, Options, Spectator, Status};

use crate::air::{Air, Port, STANDS, address};

const REFRESH: Duration = Duration::from_micros(16_667);

pub fn seat(index: usize) -> Seat {
    Seat::new(index).unwrap()
}

pub fn at(seconds: f64) -> Time {
    Time((seconds * 1e6) as u64)
}

/// A race on links of 10 ms. `more` is the rest of its scenario.
pub fn plan(players: usize, seconds: u32, more: &str) -> Plan {
    let region = ["0"; 8][..players].join(",");
    let network = format!("[network]\nregion = [{region}]\ndelay_ms = [[10]]");
    let text = format!("players = {players}\nseconds = {seconds}\n{network}\n{more}");
    Plan::new(Scenario::parse(&text).unwrap(), Seed(7))
}

/// The karts, and all that a spectator has told them.
pub struct Seen {
    game: Skidline,
    /// The state's hash after each frame. A load withdraws those after it.
    pub states: BTreeMap<Frame, Hash>,
    pub events: Vec<Event<Controls>>,
}

impl Game for Seen {
    type State = Race;
    type Input = Controls;

    fn rules(&self) -> String {
        self.game.rules()
    }

    fn start(&mut self) -> Race {
        self.game.start()
    }

    fn step(&mut self, race: &mut Race, frame: Frame, inputs: &[Option<Controls>]) {
        self.game.step(race, frame, inputs);
    }

    fn save(&self, race: &Race, out: &mut Vec<u8>) {
        self.game.save(race, out);
    }

    fn load(&self, bytes: &[u8]) -> Option<Race> {
        self.game.load(bytes)
    }

    fn ranking(&self, race: &Race) -> Option<Vec<Seat>> {
        self.game.ranking(race)
    }

    fn standings(&self, race: &Race) -> Vec<Seat> {
        self.game.standings(race)
    }

    fn finished_at(&self, race: &Race, seat: Seat) -> Option<Frame> {
        self.game.finished_at(race, seat)
    }

    fn details(&self, race: &Race) -> Details {
        self.game.details(race)
    }

    fn settled(&mut self, frame: Frame, _: &[Option<Controls>], race: &Race) {
        let mut saved = Vec::new();
        self.save(race, &mut saved);
        self.states.insert(frame, Hash::of(&saved));
    }

    fn notice(&mut self, event: Event<Controls>) {
        if let Event::Loaded { snapshot, .. } = event {
            self.states.retain(|&frame, _| frame <= snapshot.frame);
        }
        self.events.push(event);
    }
}

pub struct Fan {
    pub spectator: Spectator<Seen, Port>,
    pub news: Vec<News>,
    /// When each frame was first on its screen.
    pub shown: BTreeMap<Frame, Time>,
    /// Its refreshes with nothing to show, since the first that had something.
    pub stalled: u32,
    pub from: Time,
}

/// One process's broadcast.
struct Booth {
    broadcast: Broadcast<Port>,
    /// At its last tick: the time, the same by its own clock, and what its node had sent.
    ticked: (Time, Time, u64),
    has_ended: bool,
}

pub struct Stadium<'a> {
    pub plan: &'a Plan,
    pub air: Rc<RefCell<Air>>,
    pub fans: Vec<Fan>,
    pub hold_back: Duration,
    /// The most spectators that any racer has fed at once.
    pub most_viewers: usize,
    booths: PerSeat<Option<Booth>>,
    refreshed: Time,
}

impl<'a> Stadium<'a> {
    pub fn new(plan: &'a Plan) -> Stadium<'a> {
        let (fans, hold_back, most_viewers, booths, refreshed) = Default::default();
        Stadium { plan, air: Air::new(), fans, hold_back, most_viewers, booths, refreshed }
    }

    pub fn port(&self, port: u16) -> Port {
        Port(port, self.air.clone())
    }

    /// Adds a spectator who comes at `from`, with a link to these ports.
    pub fn admit(&mut self, from: Time, feeds: impl IntoIterator<Item = u16>, options: &Options) {
        let link = Link::new(&self.plan.roster, feeds.into_iter().map(address).collect());
        let make = |rules: &str| {
            let game = Skidline::from_text(rules)?;
            Some(Seen { game, states: BTreeMap::new(), events: Vec::new() })
        };
        let (port, secret) = (STANDS + self.fans.len() as u16, [self.fans.len() as u8; 32]);
        let spectator =
            Spectator::new(&link, Box::new(make), self.port(port), options, secret, from);
        self.fans.push(Fan {
            spectator,
            news: Vec::new(),
            shown: BTreeMap::new(),
            stalled: 0,
            from,
        });
    }

    /// Runs the race, and on until every spectator is done. `script` is called at each of their refreshes.
    pub fn run(&mut self, mut script: impl FnMut(&mut Stadium, Time)) -> Record {
        let mut sim = Sim::new(self.plan);
        sim.observe(|racer, now| {
            while self.refreshed + REFRESH <= now {
                self.refresh(&mut script);
            }
            self.film(racer, now)
        });
        let record = sim.finish().record;
        let limit = self.refreshed + Duration::from_secs(200);
        let is_waited_for = |it: &Stadium, fan: &Fan, port| {
            !fan.spectator.is_done(it.refreshed) && !it.air.borrow().down.contains(&port)
        };
        while self.fans.iter().zip(STANDS..).any(|(fan, port)| is_waited_for(self, fan, port)) {
            assert!(self.refreshed < limit, "a spectator never ends: {:?}", self.plan.seed);
            self.refresh(&mut script);
        }
        record
    }

    fn film(&mut self, racer: &Racer<VirtualMachine>, now: Time) -> usize {
        let (node, own_time) = (racer.node(), racer.own_time());
        let (seat, ticked) = (node.seat(), (now, own_time, node.stats().sent_bytes));
        let port = self.port(seat.index() as u16);
        self.booths[seat]
            .take_if(|of_an_earlier_process| of_an_earlier_process.ticked.2 > ticked.2);
        let booth = self.booths[seat].get_or_insert_with(|| {
            let broadcast =
                Broadcast::new(node.roster(), port, self.hold_back, [own_time.0 as u8; 32]);
            Booth { broadcast, ticked, has_ended: false }
        });
        (booth.ticked, booth.has_ended) = (ticked, node.ending().is_some());
        self.air.borrow_mut().now = now;
        let sent = booth.broadcast.tick(node, own_time);
        self.most_viewers = self.most_viewers.max(booth.broadcast.viewers());
        sent
    }

    fn refresh(&mut self, script: &mut impl FnMut(&mut Stadium, Time)) {
        self.refreshed += REFRESH;
        let now = self.refreshed;
        self.air.borrow_mut().now = now;
        script(self, now);
        for booth in &mut self.booths.0 {
            booth.take_if(|Booth { broadcast, ticked: (then, own_time, _), has_ended }| {
                let since = now - *then;
                *has_ended && since > 6 * REFRESH && !broadcast.linger(*own_time + since)
            });
        }
        for fan in self.fans.iter_mut().filter(|it| it.from <= now && !it.spectator.is_done(now)) {
            fan.spectator.tick(now);
            fan.news.extend(std::iter::from_fn(|| fan.spectator.poll_news()));
            match fan.spectator.status() {
                Status::Watching => {
                    fan.shown.entry(fan.spectator.view().unwrap().frame).or_insert(now);
                }
                Status::Waiting | Status::Searching if !fan.shown.is_empty() => fan.stalled += 1,
                _ => {}
            }
        }
    }
}

impl Fan {
    pub fn seen(&mut self) -> &Seen {
        self.spectator.game_mut().unwrap()
    }

    /// Asserts that it has the racers' result, and that its own game came to that.
    pub fn ended_as(&self, record: &Record) {
        let ours = self.spectator.result().map(|result| &result.statement);
        assert_eq!(ours, Some(&statement(record).unwrap()), "{:?}", self.news);
        assert!(self.spectator.has_confirmed(), "{:?}", self.news);
    }

    /// The frames that it showed with another state than `seat` settled.
    pub fn false_frames(&mut self, record: &Record, seat: Seat) -> usize {
        let settled = record.traces[seat].iter().filter_map(|line| match line.entry {
            Entry::Settle { frame, hash, .. } => Some((frame, hash)),
            _ => None,
        });
        let settled = BTreeMap::from_iter(settled);
        self.seen().states.iter().filter(|(frame, hash)| settled.get(frame) != Some(hash)).count()
    }

    pub fn count(&self, is: impl Fn(&News) -> bool) -> usize {
        self.news.iter().filter(|news| is(news)).count()
    }

    /// How long after `seat` it showed each frame, least first.
    pub fn lags(&self, record: &Record, seat: Seat) -> Vec<Duration> {
        let lags = record.traces[seat].iter().filter_map(|line| match line.entry {
            Entry::Show { frame, .. } => Some(*self.shown.get(&frame)? - Time(line.t)),
            _ => None,
        });
        let mut lags = Vec::from_iter(lags);
        lags.sort();
        lags
    }
}

pub fn statement(record: &Record) -> Option<String> {
    let file = record.results.0.iter().flatten().next()?;
    Some(RaceResult::from_json(file).unwrap().statement)
}
