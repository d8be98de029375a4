//! Writes the trace of a `Player`. The lab writes those of its own bots.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use skidline_sync::{Event, Feed, Frame, Hash, Input, PerSeat, Seat, Seats, Stats, Status, Time};

use crate::{End, Entry, Line, Outcome, Settings};

/// Two frames. With no refresh for longer than this, something has held the game's thread for over one.
const HELD: Duration = Duration::from_micros(33_334);

/// The IP and UDP headers that a trace counts for each datagram, whatever really carries it.
const HEADER_BYTES: u64 = 28;

/// Takes whole lines, and whether they say what was signed. Those should be written before the others see it.
type Sink = Arc<dyn Fn(&[u8], bool) + Send + Sync>;

pub struct Tracer {
    pen: Pen,
    now: fn() -> Time,
    seat: Seat,
    lines: Vec<u8>,
    saved: Vec<u8>,
    /// The newest frame simulated since the last load, and the deepest rewind since the last show.
    newest: Frame,
    rewind: i32,
    /// Whose inputs don't count in the frame that is about to be settled.
    dropped: Seats,
    /// What the last `wait` and the last `delay` said.
    waited: Option<(Frame, Seats)>,
    delay: u8,
    refreshed: Option<Time>,
    /// The longest refresh since the last show, and all of them together.
    work: (Duration, Duration),
}

/// A refresh that is over.
#[derive(Clone, Copy)]
pub struct Refresh<'a> {
    pub began: Time,
    /// Any new frame, and the time of the display's own refresh.
    pub shown: Option<(Time, Frame)>,
    pub status: Status,
    pub waiting_for: (Frame, Seats),
    pub stats: &'a Stats,
}

#[derive(Clone)]
struct Pen {
    write: Sink,
    /// From this machine's clock to the wall clock, which outlasts a restart.
    to_wall: i64,
    seats: usize,
}

impl Pen {
    fn add(&self, at: Time, entry: Entry, lines: &mut Vec<u8>) {
        Line { t: at.0.saturating_add_signed(self.to_wall), entry }.encode(self.seats, lines);
    }
}

impl Tracer {
    /// Begins a trace, in a race of so many `seats`. `wall` is the time since 1970.
    pub fn start(
        settings: Settings,
        seats: usize,
        (now, wall): (fn() -> Time, Duration),
        write: impl Fn(&[u8], bool) + Send + Sync + 'static,
    ) -> Tracer {
        let to_wall = wall.as_micros() as i64 - now().0 as i64;
        let mut tracer = Tracer {
            pen: Pen { write: Arc::new(write), to_wall, seats },
            now,
            seat: settings.seat,
            lines: Vec::new(),
            saved: Vec::new(),
            newest: Frame::START,
            rewind: 0,
            dropped: Seats::NONE,
            waited: None,
            delay: settings.input_delay,
            refreshed: None,
            work: Default::default(),
        };
        tracer.add(Entry::Start { clock: Some(format!("wall clock of seat {}", settings.seat)) });
        tracer.add(Entry::Settings(settings));
        tracer.flush();
        tracer
    }

    /// What writes the `input` lines, where the node runs.
    pub fn listener<I: Input>(&self) -> Box<dyn FnMut(&Feed) + Send> {
        // A game may clamp an input as it reads it, and a `settle` has it as it was read.
        let traced: fn(u64) -> bool = |bits| parity(I::from_bits(bits).to_bits());
        let (pen, mut line) = (self.pen.clone(), Vec::new());
        Box::new(move |feed| {
            for event in feed.events() {
                if let Event::Signed { frame, input, read_at } = *event {
                    line.clear();
                    pen.add(read_at, Entry::Input { frame, value: traced(input) }, &mut line);
                    (pen.write)(&line, true);
                }
            }
        })
    }

    pub(crate) fn handle_step(&mut self, frame: Frame) {
        self.rewind = self.rewind.max(self.newest + 1 - frame);
        self.newest = self.newest.max(frame);
    }

    pub(crate) fn handle_settled(
        &mut self,
        frame: Frame,
        inputs: &[Option<impl Input>],
        save: impl FnOnce(&mut Vec<u8>),
    ) {
        let dropped = take(&mut self.dropped);
        let input =
            |seat: Seat| inputs.get(seat.index()).copied()?.filter(|_| !dropped.contains(seat));
        let inputs = PerSeat::from_fn(|seat| input(seat).map(|it| parity(it.to_bits())));
        self.saved.clear();
        save(&mut self.saved);
        self.add(Entry::Settle { frame, inputs, hash: Hash::of(&self.saved) });
    }

    pub(crate) fn handle_event(&mut self, event: &Event<u64>) {
        match *event {
            Event::Signed { .. } => {}
            Event::Loaded { snapshot, why } => {
                self.newest = snapshot.frame;
                self.add(Entry::Load { snapshot, why });
                // The node may sign as soon as it hears of this.
                self.flush();
            }
            Event::Dropped { frame, seats } => {
                self.dropped = seats;
                seats.iter().for_each(|seat| self.add(Entry::Drop { seat, frame, frames: 1 }));
            }
            _ => Entry::of_event(event, parity).into_iter().for_each(|entry| self.add(entry)),
        }
    }

    pub(crate) fn handle_refresh(
        &mut self,
        Refresh { began, shown, status, waiting_for, stats }: Refresh,
    ) {
        let waiting_for = (status == Status::Stalled).then_some(waiting_for);
        let (now, micros) = ((self.now)(), |it: Duration| it.as_micros() as u64);
        self.work = (self.work.0.max(now - began), self.work.1 + (now - began));
        let away = self.refreshed.replace(now).map_or(Duration::ZERO, |last| began - last);
        if away > HELD {
            self.pen.add(began, Entry::Held { us: micros(away - HELD / 2) }, &mut self.lines);
        }
        if let Some((at, frame)) = shown {
            let (rollback, work_us) =
                (take(&mut self.rewind) as u32, micros(take(&mut self.work.0)));
            self.pen.add(at, Entry::Show { frame, rollback, work_us }, &mut self.lines);
        }
        let waited = std::mem::replace(&mut self.waited, waiting_for);
        if let Some((frame, seats)) = waiting_for.filter(|_| waited != waiting_for) {
            self.add(Entry::Wait { frame, seats });
        }
        if let Some(line) = stats.lines[self.seat].filter(|it| it.input_delay != self.delay) {
            self.delay = line.input_delay;
            self.add(Entry::Delay { frames: self.delay.into() });
        }
        self.flush();
    }

    /// Its `cpu_us` is only the time in the game's refreshes, since a page can know no more.
    pub(crate) fn end(mut self, outcome: Outcome, stats: &Stats) {
        let sent_bytes = stats.sent_bytes + stats.sent_datagrams * HEADER_BYTES;
        let cpu_us = self.work.1.as_micros() as u64;
        self.add(Entry::End(End { outcome, sent_bytes, cpu_us, wake_late_us: None, rss_kb: None }));
        self.flush();
    }

    fn add(&mut self, entry: Entry) {
        self.pen.add((self.now)(), entry, &mut self.lines);
    }

    fn flush(&mut self) {
        (self.pen.write)(&self.lines, false);
        self.lines.clear();
    }
}

/// Any one wrong bit changes it.
fn parity(input: u64) -> bool {
    input.count_ones() % 2 == 1
}
