use super::*;
use crate::racer::{Racer, Setup};
use crate::scenario::Scenario;
use crate::seed::Seed;

#[derive(Clone)]
struct Still;

impl Machine for Still {
    fn now(&self) -> Time {
        Time(0)
    }

    fn burn(&mut self, _: Duration) {}
}

fn halves() -> (Racer<Still>, Driver<Still>) {
    let (plan, seat) = (Plan::new(Scenario::built_in(), Seed(1)), Seat::new(0).unwrap());
    let setup = Setup { seat, restarts: 0, life: plan.life(seat, 0), checked: None, twin: None };
    let mut racer = Racer::new(&plan, setup, Still).unwrap();
    let driver = racer.driver.take().unwrap();
    (racer, driver)
}

#[test]
fn feeds_do_not_pile_up_for_a_thread_that_hangs() {
    let (mut racer, mut driver) = halves();
    for turn in 0..1_000 {
        let _ = racer.tick(|_, _, _| {});
        if turn == 500 {
            racer.pipe.send(Time(0), Brief::ClockJump(Duration::ZERO));
        }
    }
    let waiting = std::iter::from_fn(|| driver.pipe.receive(Time(0)));
    let are_feeds: Vec<_> = waiting.map(|brief| matches!(brief, Brief::Feed(..))).collect();
    assert_eq!(are_feeds, [true, true, false, true, true]);
}

#[test]
fn feeds_do_not_pile_up_in_a_hitch() {
    let (mut racer, mut driver) = halves();
    racer.pipe.send(Time(0), Brief::Fault(FaultKind::Hitch, true));
    for _ in 0..1_000 {
        let _ = racer.tick(|_, _, _| {});
        driver.refresh();
    }
    assert_eq!(driver.feeds.into_iter().count(), 1);
}

#[derive(Clone, Default)]
struct Shared(std::rc::Rc<std::cell::Cell<Time>>);

impl Machine for Shared {
    fn now(&self) -> Time {
        self.0.get()
    }

    fn burn(&mut self, _: Duration) {}
}

/// The ticks of seat 0 and the frames that it shows in five seconds of a race among four, who are 45 ms apart.
fn ticks_and_frames(has_screen_ticks: bool) -> (usize, usize) {
    let plan = Plan::new(Scenario::parse("seconds = 60\nplayers = 4").unwrap(), Seed(1));
    let (machine, delay) = (Shared::default(), Duration::from_millis(45));
    let mut racers = Vec::from_iter(plan.roster.seats().iter().map(|seat| {
        let setup =
            Setup { seat, restarts: 0, life: plan.life(seat, 0), checked: None, twin: None };
        (
            Racer::new(&plan, setup, machine.clone()).unwrap(),
            Wake { at: Time(0), on_datagram: false },
        )
    }));
    let mut post = vec![std::collections::VecDeque::<(Time, Vec<u8>)>::new(); racers.len()];
    let (mut ticks, mut frames) = (0, 0);
    for now in (0..10_000_000).step_by(250).map(Time) {
        machine.0.set(now);
        for (at, (racer, wake)) in racers.iter_mut().enumerate() {
            if now < wake.at
                && !(wake.on_datagram && post[at].front().is_some_and(|it| it.0 <= now))
            {
                continue;
            }
            let rest =
                |racer: &mut Racer<_>, wake| has_screen_ticks.then(|| racer.tick_screen(wake))?;
            *wake = rest(racer, *wake).unwrap_or_else(|| {
                while let Some((arrived, bytes)) = post[at].pop_front_if(|it| it.0 <= now) {
                    racer.receive(arrived, &bytes);
                }
                let tick = racer
                    .tick(|_, to, bytes| post[to.index()].push_back((now + delay, bytes.into())));
                let shown =
                    racer.lines().filter(|it| matches!(it.entry, Entry::Show { .. })).count();
                if at == 0 && now >= Time(5_000_000) {
                    (ticks, frames) = (ticks + 1, frames + shown);
                }
                rest(racer, tick.wake.unwrap()).unwrap_or(tick.wake.unwrap())
            });
        }
    }
    (ticks, frames)
}

#[test]
fn a_wake_up_for_the_screen_leaves_the_node_asleep_and_misses_no_frame() {
    let [(before, _), (ticks, frames)] = [false, true].map(ticks_and_frames);
    assert!(before >= 590 && ticks < before * 3 / 4, "{ticks} ticks for {before}");
    assert!((298..=302).contains(&frames), "{frames} frames");
}
