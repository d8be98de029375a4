//! A spectator ends, whatever its feeds do.

use skidline_sync::Time;
use skidline_watch::wire::{Answer, Datagram};
use skidline_watch::{Carrier, Options, Status};

use crate::air::{Port, STANDS, address};
use crate::stadium::{Stadium, at, plan};

const FULL_FEED: u16 = 50;
const THIRD_PARTY: u16 = 60;

/// A spectator whose only feed says that it is full, and names a third party. Gives when it ended, and what that party was sent.
fn turned_away() -> (Time, usize) {
    let plan = plan(4, 4, "");
    let mut stadium = Stadium::new(&plan);
    stadium.admit(at(0.0), [FULL_FEED], &Options::default());
    let [mut feed, mut third_party] = [FULL_FEED, THIRD_PARTY].map(|it| stadium.port(it));
    let (mut ended, mut aimed) = (Time(0), 0);
    stadium.run(|_, now| {
        refuse_all(&mut feed);
        (ended, aimed) = (now, aimed + std::iter::from_fn(|| third_party.receive()).count());
    });
    assert_eq!(stadium.fans[0].spectator.status(), Status::Lost);
    (ended, aimed)
}

fn refuse_all(feed: &mut Port) {
    while let Some((from, bytes)) = feed.receive() {
        if let Some(Datagram::Ask(visit, _)) = Datagram::from_bytes(&bytes) {
            let full = Answer::Full(vec![address(THIRD_PARTY)]);
            feed.send(from, &Datagram::Answer(visit, full).to_bytes());
        }
    }
}

#[test]
fn a_feed_that_is_always_full_keeps_nobody_for_ever() {
    let (ended, aimed) = turned_away();
    assert!(ended < at(191.0) && aimed < 1000, "{aimed} datagrams until {ended:?}");
}

#[test]
fn one_who_has_given_up_and_is_still_there_keeps_nobody_waiting() {
    let plan = plan(4, 8, "");
    let mut stadium = Stadium::new(&plan);
    stadium.admit(at(0.0), [0], &Options::default());
    stadium.admit(at(0.0), [STANDS], &Options::default());
    let mut ended = Time(0);
    stadium.run(|stadium, now| {
        stadium.air.borrow_mut().down.extend((now > at(5.0)).then_some(0));
        // Its window is still open.
        let first = &mut stadium.fans[0].spectator;
        if first.is_done(now) {
            first.tick(now);
        }
        ended = now;
    });
    assert!(stadium.fans.iter().all(|fan| fan.spectator.status() == Status::Lost));
    assert!(ended < at(70.0), "{ended:?}");
}

#[test]
fn a_spectators_own_pause_is_no_silence_of_its_feed() {
    let plan = plan(2, 50, "");
    let mut stadium = Stadium::new(&plan);
    stadium.admit(at(0.0), [0], &Options::default());
    let record = stadium.run(|stadium, now| {
        if now > at(5.0) {
            stadium.fans[0].from = at(40.0);
        }
        // What was sent to it meanwhile is lost.
        let down = &mut stadium.air.borrow_mut().down;
        down.clear();
        down.extend((at(4.0)..at(40.0)).contains(&now).then_some(STANDS));
    });
    stadium.fans[0].ended_as(&record);
}

#[test]
fn the_longest_hold_is_waited_out() {
    let plan = plan(2, 135, "");
    let mut stadium = Stadium::new(&plan);
    stadium.hold_back = skidline_watch::LONGEST_HOLD;
    stadium.admit(at(0.0), [0], &Options::default());
    let record = stadium.run(|_, _| {});
    stadium.fans[0].ended_as(&record);
}

mod known_issues {
    /// Nothing tells a spectator that an address is another spectator's, but asking there.
    #[test]
    #[should_panic(expected = "known issue D8")]
    fn a_full_feed_aims_nobody_at_a_third_party() {
        assert!(super::turned_away().1 == 0, "known issue D8");
    }
}
