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
