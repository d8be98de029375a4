//! The result reaches every spectator that has an honest feed.

use std::collections::VecDeque;
use std::time::Duration;

use skidline_lab::plan::Plan;
use skidline_watch::wire::{Answer, Datagram};
use skidline_watch::{Carrier, Options};

use crate::air::{STANDS, address};
use crate::stadium::{Stadium, at, plan};

/// Whether all get the result, of as many as one spectator with these options can feed.
fn all_get_the_result(plan: &Plan, relay: &Options) -> bool {
    let mut stadium = Stadium::new(plan);
    stadium.admit(at(0.0), [0], relay);
    (0..relay.places).for_each(|_| stadium.admit(at(0.0), [STANDS], &Options::default()));
    let record = stadium.run(|_, _| {});
    stadium.fans[0].ended_as(&record);
    stadium.fans.iter().all(|fan| fan.spectator.result().is_some())
}

#[test]
fn a_feed_that_holds_back_stays_until_it_has_sent_the_end() {
    let relay = Options { places: 16, hold_back: Duration::from_secs(90), ..Options::default() };
    assert!(all_get_the_result(&plan(4, 20, ""), &relay));
    assert!(all_get_the_result(&plan(4, 100, ""), &relay));
}

#[test]
fn a_long_result_reaches_a_spectators_spectators() {
    let stall = |turn| {
        let (at, seat) = (2 * turn, 5 + turn % 3);
        format!("[[fault]]\nat_s = {at}\nkind = 'pause'\nseats = [{seat}]\nfor_s = 0.7\n")
    };
    let (stalls, relay) =
        (String::from_iter((1..60).map(stall)), Options { places: 6, ..Options::default() });
    assert!(all_get_the_result(&plan(8, 10, &stall(1)), &relay));
    assert!(all_get_the_result(&plan(8, 120, &stalls), &relay));
}

/// It takes over a second for each of its two answers, and refers on to another of its ports.
#[test]
fn a_stranger_keeps_no_spectator_from_the_links_other_feed() {
    let plan = plan(2, 45, "");
    let mut stadium = Stadium::new(&plan);
    stadium.admit(at(0.0), [0, 50], &Options::default());
    let (mut ports, mut answers) =
        (Vec::from_iter((50..70).map(|it| stadium.port(it))), VecDeque::new());
    stadium.air.borrow_mut().down.insert(0);
    stadium.run(|stadium, now| {
        for port in &mut ports {
            while let Some((from, bytes)) = port.receive() {
                let Some(Datagram::Ask(visit, ask)) = Datagram::from_bytes(&bytes) else {
                    continue;
                };
                let pass = skidline_sync::Bytes([1; _]);
                let answer = if ask.pass == pass {
                    Answer::Full(vec![address(port.0 + 1)])
                } else {
                    Answer::Pass(pass)
                };
                let due = now + Duration::from_millis(1150);
                answers.push_back((due, port.clone(), from, Datagram::Answer(visit, answer)));
                stadium.air.borrow_mut().down.clear();
            }
        }
        while let Some((_, mut port, to, answer)) = answers.pop_front_if(|it| it.0 <= now) {
            port.send(to, &answer.to_bytes());
        }
    });
    assert!(stadium.fans[0].spectator.result().is_some());
}
