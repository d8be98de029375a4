//! A spectator: it finds a feed, believes what it can check, shows that, and passes it on.

mod finder;
mod follower;
mod inbox;
mod pace;

use std::collections::VecDeque;
use std::fmt;
use std::time::Duration;

use skidline_sync::{Frame, Game, RaceResult, Roster, Time};

use crate::feeder::Feeder;
use crate::wire::{Answer, Datagram, Item, SILENCE};
use crate::{Address, Carrier, LONGEST_HOLD, Link};
use finder::Finder;
use follower::{Fault, Follower};
pub use follower::{Lie, MakeGame};
use inbox::Inbox;
use pace::Pace;

/// It gives up after this long with no new frame, and no answer from a feed of its link.
const GIVE_UP: Duration = Duration::from_secs(30);
/// And after this long with no new frame, whatever is answered. That outlasts the longest hold, and a race's lobby or standstill.
const LONGEST_WAIT: Duration = Duration::from_secs(LONGEST_HOLD.as_secs() + 70);
/// The most datagrams that are read in one tick, and news that is kept.
const MOST_READ: usize = 256;
const MOST_NEWS: usize = 64;
/// What it may send at once, after a pause, is this long a share of its uplink.
const BURST: Duration = Duration::from_millis(50);

/// What a spectator does for others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Options {
    /// How many it feeds. With any, its feed tells strangers its address.
    pub places: usize,
    /// The most that it uploads to them, in kbit/s with headers. Each takes about 50 in a race of eight.
    pub uplink_kbit: u32,
    /// How long it holds back what it passes on, on top of any time that its own feed has.
    ///
    /// It keeps a spectator from coaching a racer; that gain was not measured. It is off since every spectator then
    /// sees the race that much later, and not about a second behind (`journal/watching.md`). Set it when something is
    /// at stake. `journal/attacks-on-the-services.md` has an attempt to get round it.
    pub hold_back: Duration,
}

impl Default for Options {
    fn default() -> Options {
        Options { places: 4, uplink_kbit: 500, hold_back: Duration::ZERO }
    }
}

/// Where a spectator stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// It has nothing to show, and no feed.
    Searching,
    /// It has a feed, and waits for frames.
    Waiting,
    /// Frames are being shown.
    Watching,
    /// It has the [`result`](Spectator::result).
    Over,
    /// It has given up: no feed answers any longer, or all that do have lied or bring nothing.
    Lost,
    /// The race is of another game, or another version of it.
    OtherGame,
}

/// What has happened between a spectator and its feeds. The game hears of the race itself, by [`Game::notice`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum News {
    /// This feed has given it a place.
    Fed(Address),
    /// This feed sent what no honest one would. It is never asked again.
    Caught(Address, Lie),
    /// This feed went silent or fell behind the race, so another is tried.
    Left(Address),
    /// What was shown up to this frame is not what a quorum has signed, or its feed has skipped the
    /// certificates that would tell. It goes on from a snapshot.
    Strayed(Frame),
}

impl fmt::Display for News {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            News::Fed(feed) => write!(f, "Fed by {feed}"),
            News::Caught(feed, lie) => write!(f, "The feed at {feed} lied: it sent {lie}"),
            News::Left(feed) => write!(f, "The feed at {feed} has gone quiet or fallen behind"),
            News::Strayed(frame) => {
                write!(f, "What led to frame {frame} is not what a quorum signed")
            }
        }
    }
}

/// What to draw.
#[derive(Debug)]
#[non_exhaustive]
pub struct View<'a, State> {
    /// The newest frame. Until the race begins it is [`Frame::START`].
    pub frame: Frame,
    /// The state after it.
    pub state: &'a State,
    /// The state before it. At the start, and just after a load, it is the same.
    pub previous: &'a State,
    /// How far to blend from `previous`, at 0, to `state`, at 1.
    pub fraction: f32,
}

/// Someone with no seat, who trusts only the hash of the roster.
///
/// Call [`tick`](Spectator::tick) at each refresh until it [is done](Spectator::is_done), and draw
/// its [`view`](Spectator::view). The game is called as a racer's is, but never with a guess.
pub struct Spectator<G: Game, C> {
    carrier: C,
    follower: Follower<G>,
    finder: Finder,
    inbox: Option<Inbox>,
    pace: Pace,
    feeder: Feeder,
    /// In bytes a second, and the time up to which that is spent.
    uplink: (f64, Time),
    ticked: Time,
    /// When a feed last did it any good.
    hopeful: Time,
    /// The furthest frame that it has shown, and since when.
    furthest: (Option<Frame>, Time),
    ending: Option<Status>,
    news: VecDeque<News>,
}

impl<G: Game, C: Carrier> Spectator<G, C> {
    /// `make_game` gets the race's [`Game::rules`], once it is proved that a quorum started with
    /// them. `secret` is 32 random bytes.
    pub fn new(
        link: &Link,
        make_game: MakeGame<G>,
        carrier: C,
        options: &Options,
        secret: [u8; 32],
        now: Time,
    ) -> Self {
        Spectator {
            carrier,
            follower: Follower::new(link.race, make_game),
            finder: Finder::new(link.feeds.clone(), secret),
            inbox: None,
            pace: Pace::default(),
            feeder: Feeder::new(link.race, options.places, options.hold_back, secret),
            uplink: (f64::from(options.uplink_kbit.max(1)) * 125.0, now),
            ticked: now,
            hopeful: now,
            furthest: (None, now),
            ending: None,
            news: VecDeque::new(),
        }
    }

    /// Takes in what has come, runs the frames that are due, and sends.
    pub fn tick(&mut self, now: Time) {
        // While it was paused it asked nobody, so that is no feed's silence.
        let paused = (now - std::mem::replace(&mut self.ticked, now)).saturating_sub(SILENCE);
        self.hopeful += paused;
        self.furthest.1 += paused;
        for _ in 0..MOST_READ {
            let Some((from, bytes)) = self.carrier.receive() else { break };
            Datagram::from_bytes(&bytes).into_iter().for_each(|it| self.receive(from, it, now));
        }
        if self.ending.is_none() {
            self.play(now);
        }
        if self.ending.is_none() {
            self.seek(now);
        }
        // Its answers would keep up the hopes of those whose link names it.
        if matches!(self.ending, Some(Status::Lost | Status::OtherGame)) {
            return;
        }
        let (rate, spent) = (self.uplink.0, self.uplink.1.max(now - BURST));
        let allowance = ((now - spent).as_secs_f64() * rate) as usize;
        let sent = self.feeder.transmit(allowance, &mut self.carrier, now);
        self.uplink.1 = spent + Duration::from_secs_f64(sent as f64 / rate);
    }

    /// Where it stands.
    pub fn status(&self) -> Status {
        self.ending.unwrap_or(match self.feed() {
            _ if self.pace.is_playing() => Status::Watching,
            Some(_) => Status::Waiting,
            None => Status::Searching,
        })
    }

    /// What to draw, once it has a state.
    pub fn view(&self) -> Option<View<'_, G::State>> {
        let (frame, [previous, state]) = self.follower.shown()?;
        Some(View { frame, state, previous, fraction: self.pace.fraction() })
    }

    /// The race's result, verified from the roster, once it is [over](Status::Over) here.
    pub fn result(&self) -> Option<&RaceResult> {
        self.follower.result().filter(|_| self.ending == Some(Status::Over))
    }

    /// Whether its own game has come to the last frame, state and ranking of that result. If not,
    /// the race is void, or no feed had the last inputs.
    pub fn has_confirmed(&self) -> bool {
        self.follower.has_confirmed()
    }

    /// Whether nothing is left to do. After the result it stays until those whom it feeds have that too, for 150 s at most.
    pub fn is_done(&self, now: Time) -> bool {
        self.ending.is_some() && !self.feeder.is_needed(LONGEST_HOLD, now)
    }

    /// The next thing that has happened.
    pub fn poll_news(&mut self) -> Option<News> {
        self.news.pop_front()
    }

    /// The feed at which it has a place.
    pub fn feed(&self) -> Option<Address> {
        self.inbox.as_ref().filter(|inbox| inbox.has_place()).map(|inbox| inbox.feed)
    }

    /// How many spectators it is feeding.
    pub fn viewers(&self) -> usize {
        self.feeder.viewers()
    }

    /// Who is racing, once a feed has supplied the roster of the link's hash. It has only what that covers.
    pub fn roster(&self) -> Option<&Roster> {
        self.follower.roster()
    }

    /// The game, once it is made. Nothing that affects its physics may change.
    pub fn game_mut(&mut self) -> Option<&mut G> {
        self.follower.game_mut()
    }

    fn receive(&mut self, from: Address, datagram: Datagram, now: Time) {
        let is_feed = |visit| self.inbox.as_ref().is_some_and(|it| it.is(from, visit));
        match datagram {
            Datagram::Ask(visit, ask) => self.feeder.handle_ask((from, visit), ask, now),
            Datagram::Answer(visit, answer) if is_feed(visit) => self.take_answer(answer, now),
            Datagram::Answer(..) => {}
            Datagram::Bye(visit) if is_feed(visit) => self.hang_up(),
            Datagram::Bye(visit) => self.feeder.handle_bye(from, visit),
        }
    }

    fn take_answer(&mut self, answer: Answer, now: Time) {
        let Some(inbox) = &mut self.inbox else { return };
        let feed = inbox.feed;
        // Spectators of a race that has died can answer one another for ever.
        if self.finder.is_root(feed) && self.follower.result().is_none() {
            self.hopeful = now;
        }
        match answer {
            Answer::Pass(pass) => inbox.handle_pass(pass, now),
            Answer::Full(others) => {
                self.inbox = None;
                self.finder.handle_referral(feed, others);
            }
            Answer::Data(offset, bytes) => {
                let is_first = !inbox.has_place();
                inbox.handle_data(offset, bytes, now);
                if is_first {
                    self.tell(News::Fed(feed));
                }
                while let Some(item) = self.inbox.as_mut().and_then(|it| it.poll_item(now)) {
                    self.take_item(item, now);
                }
            }
        }
    }

    fn take_item(&mut self, item: Option<Item>, now: Time) {
        let (item, tape) = (item.ok_or(Fault::Lie(Lie::Malformed)), &mut self.feeder.tape);
        match item.and_then(|item| self.follower.handle_item(item, tape, now)) {
            Ok(0) => {}
            Ok(frames) => {
                self.hopeful = now;
                self.inbox.iter_mut().for_each(|inbox| inbox.handle_progress(frames, now));
            }
            Err(fault) => self.take_fault(fault),
        }
    }

    fn take_fault(&mut self, fault: Fault) {
        match (fault, self.feed()) {
            (Fault::Lie(lie), Some(feed)) => {
                self.finder.shun(feed);
                self.tell(News::Caught(feed, lie));
            }
            (Fault::Lie(_), None) => {}
            (Fault::Strayed(frame), _) => self.tell(News::Strayed(frame)),
            (Fault::OtherGame, _) => self.ending = Some(Status::OtherGame),
        }
        self.hang_up();
    }

    fn play(&mut self, now: Time) {
        let shown = self.follower.shown().map(|(frame, _)| frame);
        if shown > self.furthest.0 {
            self.furthest = (shown, now);
        }
        let expects_more = self.follower.is_live() && self.has_hope(now);
        let due = self.pace.poll_due(self.follower.ahead(), expects_more, now);
        match self.follower.play(due, &mut self.feeder.tape, now) {
            Ok(false) => {}
            Ok(true) => self.end(Status::Over),
            Err(fault) => self.take_fault(fault),
        }
    }

    /// Keeps asking its feed, or finds another.
    fn seek(&mut self, now: Time) {
        if self.follower.has_all() {
            return self.hang_up();
        } else if !self.has_hope(now) && self.follower.ahead() == 0 {
            return self.end(self.follower.result().map_or(Status::Lost, |_| Status::Over));
        }
        if self.inbox.as_ref().is_some_and(|inbox| inbox.has_failed(now)) {
            self.feed().into_iter().for_each(|feed| self.tell(News::Left(feed)));
            self.hang_up();
        }
        if self.inbox.is_none() {
            let Some((feed, visit)) = self.finder.poll(|it| self.carrier.reaches(it), now) else {
                return;
            };
            let ask = self.follower.handle_visit(self.feeder.has_places());
            self.inbox = Some(Inbox::new(feed, visit, ask, now));
            self.carrier.dial(Some(feed));
        }
        if let Some(inbox) = &mut self.inbox
            && let Some(ask) = inbox.poll_ask(now)
        {
            self.carrier.send(inbox.feed, &ask.to_bytes());
        }
    }

    fn has_hope(&self, now: Time) -> bool {
        now - self.hopeful <= GIVE_UP && now - self.furthest.1 <= LONGEST_WAIT
    }

    fn end(&mut self, status: Status) {
        self.ending = Some(status);
        self.hang_up();
    }

    fn hang_up(&mut self) {
        let Some(inbox) = self.inbox.take() else { return };
        self.carrier.send(inbox.feed, &inbox.bye().to_bytes());
        self.carrier.dial(None);
        if inbox.has_place() {
            self.finder.start_over(inbox.feed);
        }
    }

    fn tell(&mut self, news: News) {
        self.news.push_back(news);
        self.news.drain(..self.news.len().saturating_sub(MOST_NEWS));
    }
}
