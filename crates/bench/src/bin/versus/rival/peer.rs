//! One seat's game loop around a GGRS session. It writes the same trace lines as our own peers.

use std::cmp::Reverse;
use std::time::Duration;

use ggrs::{GgrsEvent, P2PSession, PlayerType, SessionBuilder, SessionState};
use skidline_kart::Bot;
use skidline_lab::network::HEADER_BYTES;
use skidline_lab::plan::Plan;
use skidline_lab::racer::Display;
use skidline_lab::trace::{End, Entry, Line, Outcome};
use skidline_sync::{FRAMES_PER_SECOND, Frame, Seat, Seats, Time, USUAL_SEATS};

use super::game::{COUNTDOWN, Karts, Types};
use super::pacer::Pacer;
use super::socket::{Datagram, Socket};
use super::{Pacing, Setup};

/// On a thread of its own, the longest between two polls. While an input is awaited, each datagram is read as it comes.
const POLL: Duration = Duration::from_millis(4);

pub struct Peer {
    pub socket: Socket,
    pub karts: Karts,
    pub trace: Vec<Line>,
    /// The seats that GGRS has given up on.
    pub disconnected: Seats,
    /// The deepest rollback of the race.
    pub deepest: u32,
    pub wake_at: Time,
    pub awaits_input: bool,
    seat: Seat,
    setup: Setup,
    session: P2PSession<Types>,
    /// There is none until the handshakes are done.
    pacer: Option<Pacer>,
    clock_ppm: f64,
    display: Display,
    refresh_at: Time,
    bot: Bot,
    /// The button at the last refresh, and when that was.
    reading: (bool, Time),
    button: bool,
    /// The last frame at whose beat the button was read.
    read: i32,
    shown: i32,
    polled: Time,
    sent_bytes: u64,
}

impl Peer {
    pub fn new(plan: &Plan, seat: Seat, setup: Setup) -> Peer {
        let (socket, start) = (Socket::default(), Time(0) + plan.start_offset(seat));
        let display = Display::new(plan, seat, start).expect("every seat is given a display");
        Peer {
            refresh_at: display.next(start),
            display,
            reading: (false, start),
            session: session(seat, setup, socket.clone()).expect("every set-up is a valid one"),
            socket,
            karts: Karts::new(plan, setup),
            trace: vec![Line { t: start.0, entry: Entry::Start { clock: None } }],
            disconnected: Seats::NONE,
            deepest: 0,
            wake_at: start,
            awaits_input: false,
            seat,
            setup,
            pacer: None,
            clock_ppm: plan.scenario.seat(seat).clock_ppm,
            bot: Bot::new(plan.bot_seed(seat), plan.scenario.game.presses_per_s),
            button: false,
            read: -1,
            shown: COUNTDOWN - 1,
            polled: start,
            sent_bytes: 0,
        }
    }

    pub fn is_racing(&self) -> bool {
        self.shown >= COUNTDOWN
    }

    /// It still runs on after that, so that the others can finish too.
    pub fn has_finished(&self) -> bool {
        self.shown >= self.karts.last
    }

    /// One wake-up. Gives the datagrams to send.
    pub fn run(&mut self, now: Time) -> Vec<Datagram> {
        self.session.poll_remote_clients();
        let is_refresh = now >= self.refresh_at;
        if is_refresh {
            (self.reading, self.refresh_at) = ((self.bot.button(now), now), self.display.next(now));
        }
        let has_thread = self.setup.cushion.is_some();
        (self.wake_at, self.awaits_input) = (self.refresh_at, false);
        let (mut peers, mut repeats) = (0, 0);
        if self.session.current_state() == SessionState::Running {
            let fresh = || Pacer::new(self.setup, now, self.clock_ppm);
            let mut pacer = self.pacer.take().unwrap_or_else(fresh);
            self.listen(now, &mut pacer);
            let (read, head) = (self.read, self.karts.head);
            let mut beat = self.take_turn(now, &mut pacer);
            while pacer.is_behind(now) {
                beat |= self.take_turn(now, &mut pacer);
            }
            // A stalled GGRS would wait 200 ms before it sent again.
            if beat || self.read > read || !has_thread {
                (peers, repeats) = (USUAL_SEATS, if has_thread { 0 } else { self.setup.repeats });
            } else if self.karts.head > head {
                peers = self.setup.repeats;
            }
            if has_thread {
                let (next, waits) = pacer.next(now, self.karts.head);
                (self.wake_at, self.awaits_input) = (self.wake_at.min(next).min(now + POLL), waits);
            }
            self.pacer = Some(pacer);
        }
        if is_refresh {
            self.show(now);
        }
        self.polled = now;
        [self.send(peers), self.send(repeats)].concat()
    }

    /// Runs whatever is due, and says whether a beat was.
    fn take_turn(&mut self, now: Time, pacer: &mut Pacer) -> bool {
        let beat = pacer.beat(now, self.session.frames_ahead() > 0);
        self.advance(pacer);
        pacer.end_turn(now, self.karts.head);
        beat
    }

    /// Takes GGRS's news, and its view of who is ahead.
    fn listen(&mut self, now: Time, pacer: &mut Pacer) {
        for event in self.session.events() {
            match event {
                GgrsEvent::WaitRecommendation { skip_frames }
                    if self.setup.pacing == Pacing::Advice =>
                {
                    pacer.sit_out(skip_frames);
                }
                GgrsEvent::Disconnected { addr } => self.disconnected.insert(addr),
                _ => {}
            }
        }
        let links =
            Seats::USUAL.iter().filter_map(|to| self.session.network_stats(to.index()).ok());
        let (count, sum) = links.fold((0, 0), |(count, sum), link| {
            (count + 1, sum + link.remote_frames_behind - link.local_frames_behind)
        });
        let lead = f64::from(sum) / f64::from(2 * self.setup.ticks() * count.max(1));
        pacer.observe(lead, now - self.polled);
    }

    /// Runs every tick that is due, short of one that could lead to too deep a rollback.
    fn advance(&mut self, pacer: &Pacer) {
        let max_rollback = self.setup.max_rollback as i32;
        loop {
            let tick = self.session.current_frame();
            let frame = tick / self.setup.ticks();
            let steps = tick == self.setup.stepping_tick(frame);
            let needed = self.setup.stepping_tick(frame - max_rollback);
            let waits = frame > pacer.due || self.session.confirmed_frame() < needed;
            if frame > pacer.frame || (steps && waits) {
                return;
            }
            if tick % self.setup.ticks() == 0 {
                (self.button, self.read) = (self.reading.0, frame);
                let frame = Frame(frame + self.setup.input_delay - COUNTDOWN);
                self.record(self.reading.1, Entry::Input { frame, value: self.button });
            }
            self.session.add_local_input(self.seat.index(), self.button).expect("our own seat");
            self.karts.obey(self.session.advance_frame().expect("it is running, and has an input"));
            if self.session.current_frame() == tick {
                return;
            }
        }
    }

    fn show(&mut self, now: Time) {
        if self.karts.head <= self.shown || self.has_finished() {
            return;
        }
        let rollback = std::mem::take(&mut self.karts.rollback);
        self.deepest = self.deepest.max(rollback);
        let frame = Frame(self.karts.head - COUNTDOWN);
        self.record(now, Entry::Show { frame, rollback, work_us: 0 });
        self.shown = self.karts.head;
        if self.has_finished() {
            let (outcome, sent_bytes) = (Outcome::Finished, self.sent_bytes);
            let end = End { outcome, sent_bytes, cpu_us: 0, wake_late_us: None, rss_kb: None };
            self.trace.push(Line { t: now.0, entry: Entry::End(end) });
        }
    }

    fn record(&mut self, now: Time, entry: Entry) {
        if !self.has_finished() {
            self.trace.push(Line { t: now.0, entry });
        }
    }

    /// Sends inputs to this many peers, farthest first, if that is left to the game.
    fn send(&mut self, peers: usize) -> Vec<Datagram> {
        let datagrams = if self.setup.tidy {
            let ping = |to: &Seat| self.session.network_stats(to.index()).ok().map(|it| it.ping);
            let mut seats =
                Vec::from_iter((Seats::USUAL.without(self.seat) - self.disconnected).iter());
            seats.sort_by_cached_key(|to| Reverse(ping(to)));
            self.socket.flush(&seats[..peers.min(seats.len())])
        } else {
            self.socket.take()
        };
        if self.is_racing() {
            let sizes = datagrams.iter().map(|(_, bytes)| (bytes.len() + HEADER_BYTES) as u64);
            self.sent_bytes += sizes.sum::<u64>();
        }
        datagrams
    }
}

fn session(me: Seat, setup: Setup, socket: Socket) -> Result<P2PSession<Types>, ggrs::GgrsError> {
    let mut builder = SessionBuilder::new()
        .with_num_players(Seats::USUAL.len())?
        .with_fps((FRAMES_PER_SECOND * setup.ticks()) as usize)?
        .with_max_prediction_window(setup.window * setup.ticks() as usize)
        .with_input_delay(setup.stepping_tick(setup.input_delay) as usize)
        .with_disconnect_timeout(setup.disconnect_after);
    for seat in Seats::USUAL {
        let player = if seat == me { PlayerType::Local } else { PlayerType::Remote(seat) };
        builder = builder.add_player(player, seat.index())?;
    }
    builder.start_p2p_session(socket)
}
