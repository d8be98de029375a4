use turn_types::message::{CHANNEL_BIND, CREATE_PERMISSION};

use super::*;
use crate::native::clock::feigned;

const GRANT: Grant = Grant { address: None, lifetime: None, limit_kbit: None };

fn relay() -> Relay {
    feigned::pass(Duration::ZERO);
    Relay::new(Client::new(&Default::default()), ([198, 51, 100, 1], 9).into(), GRANT)
}

/// Sends a race's datagram, and grants all that it asks for. Says whether that was a permission, and a channel, and if it went by one.
fn send(relay: &mut Relay, to: SocketAddr) -> [bool; 3] {
    relay.client = Client::new(&Default::default());
    relay.send(to, &bare::mark(&[], false));
    let sent = std::mem::take(&mut relay.client.outbox);
    let has =
        |method| sent.iter().flat_map(|it| Message::from_bytes(it)).any(|it| it.has_method(method));
    let asks =
        [(CREATE_PERMISSION, Request::Permit(to.ip())), (CHANNEL_BIND, Request::Bind(0, to))];
    for (_, request) in asks.into_iter().filter(|it| has(it.0)) {
        relay.handle_answer(request, Answer::Granted(GRANT));
    }
    [has(CREATE_PERMISSION), has(CHANNEL_BIND), ChannelData::parse(sent.last().unwrap()).is_ok()]
}

#[test]
fn one_address_serves_more_rivals_than_there_are_channels() {
    let mut relay = relay();
    for race in 0..700_u32 {
        for rival in 0..7 {
            let to = SocketAddr::from(((0x0b00_0000 + 7 * race + rival).to_be_bytes(), 9));
            assert_eq!(
                [(); 2].map(|()| send(&mut relay, to)),
                [[true, true, false], [false, false, true]]
            );
        }
        feigned::pass(Duration::from_secs(30));
        relay.renew();
    }
}

#[test]
fn what_is_used_is_renewed_in_time_and_a_channel_that_has_lapsed_is_not_used() {
    let (mut relay, to) = (relay(), ([192, 0, 2, 1], 9).into());
    send(&mut relay, to);
    for (seconds, outcome) in
        [(100, [false, false, true]), (30, [true; 3]), (600, [true, true, false])]
    {
        feigned::pass(Duration::from_secs(seconds));
        assert_eq!(send(&mut relay, to), outcome);
    }
}
