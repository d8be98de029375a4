//! One honest connection, and a hostile one whose datagrams are handed over with no socket.

use super::*;
use crate::native::clock::feigned;

struct Pair {
    honest: Str0m,
    /// Bare, so that nothing stops it.
    hostile: Rtc,
}

impl Pair {
    /// `edit` changes the hostile end's offer. It is not connected yet.
    fn new(edit: impl FnOnce(String) -> String) -> Pair {
        let sockets = Sockets::bind(Some([127, 0, 0, 1].into())).unwrap();
        let mut hostile = Rtc::builder().clear_codecs().build(Instant::now());
        let candidate = Candidate::host(([127, 0, 0, 1], 9).into(), "udp").unwrap();
        hostile.add_local_candidate(candidate);
        let mut change = hostile.sdp_api();
        change.add_channel_with_config(channel(Some(0)));
        let (offer, pending) = change.apply().unwrap();
        let honest = Str0m::new(&sockets, &[], Some(&edit(offer.to_sdp_string()))).unwrap();
        let answer = SdpAnswer::from_sdp_string(&honest.sdp).unwrap();
        hostile.sdp_api().accept_answer(pending, answer).unwrap();
        Pair { honest, hostile }
    }

    fn linked() -> Pair {
        let mut pair = Pair::new(|offer| offer);
        pair.until(|pair| pair.honest.is_open());
        pair
    }

    /// Passes datagrams both ways until it is so. The limit only turns a hang into a failure.
    fn until(&mut self, mut is_so: impl FnMut(&mut Pair) -> bool) {
        let began = Instant::now();
        while !is_so(self) {
            assert!(began.elapsed() < Duration::from_secs(60), "it never came about");
            self.hostile.handle_input(Input::Timeout(Instant::now())).unwrap();
            self.drain();
            self.honest.pass_time();
            for it in self.honest.poll_transmits() {
                let received = Receive::new(Protocol::Udp, it.source, it.destination, &it.contents);
                let _ =
                    self.hostile.handle_input(Input::Receive(Instant::now(), received.unwrap()));
                self.drain();
            }
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    fn drain(&mut self) {
        loop {
            match self.hostile.poll_output().unwrap() {
                Output::Timeout(_) => return,
                Output::Transmit(it) => {
                    self.honest.handle_datagram(now(), (it.destination, it.source), &it.contents);
                }
                Output::Event(_) => {}
            }
        }
    }
}

fn channel(negotiated: Option<u16>) -> ChannelConfig {
    ChannelConfig { negotiated, ordered: false, ..ChannelConfig::default() }
}

/// The switchboard would refuse this offer. It stands for the panics that nobody has found yet.
#[test]
fn a_panic_in_str0m_breaks_its_connection_and_goes_no_further() {
    let long = format!("a=ice-ufrag:{}", "x".repeat(200));
    let mut pair = Pair::new(|offer| offer.replace("a=ice-ufrag:", &long));
    pair.honest.handle_candidate("candidate:1 1 udp 1 127.0.0.1 7 typ host");
    pair.until(|pair| !pair.honest.rtc.is_alive());
}

#[test]
fn a_second_channel_breaks_the_connection() {
    let mut pair = Pair::linked();
    pair.hostile.direct_api().create_data_channel(channel(None));
    pair.until(|pair| !pair.honest.is_open());
}

/// Runs two honest connections on the feigned clock. Says whether the last one has had a message.
fn run(ends: &mut [Str0m; 2], span: Duration, is_cut: bool) -> bool {
    const BEAT: Duration = Duration::from_millis(20);
    let mut has_come = false;
    for _ in 0..span.as_millis() / BEAT.as_millis() {
        feigned::pass(BEAT);
        for from in [0, 1] {
            ends[from].send(Some(b"hi"));
            ends[from].pass_time();
            for it in ends[from].poll_transmits().into_iter().filter(|_| !is_cut) {
                ends[1 - from].handle_datagram(now(), (it.destination, it.source), &it.contents);
            }
        }
        has_come |= !std::mem::take(&mut ends[1].messages).is_empty();
    }
    has_come
}

/// With the introducer gone, a link that is given up is never made again.
#[test]
fn a_link_that_was_cut_carries_again_before_its_race_is_given_up() {
    let (second, wait) = (Duration::from_secs(1), skidline_sync::Config::default().quorum_wait);
    feigned::pass(Duration::ZERO);
    for cut in (6..wait.as_secs()).step_by(6).map(Duration::from_secs) {
        let sockets = [(); 2].map(|()| Sockets::bind(Some([127, 0, 0, 1].into())).unwrap());
        let mut caller = Str0m::new(&sockets[0], &[], None).unwrap();
        let called = Str0m::new(&sockets[1], &[], Some(&caller.sdp)).unwrap();
        caller.handle_answer(&called.sdp);
        let mut ends = [caller, called];
        assert!(run(&mut ends, 2 * second, false));
        assert!(!run(&mut ends, cut, true));
        assert!(run(&mut ends, wait - cut, false), "it is still silent after a cut of {cut:?}");
    }
}

/// Two that have been linked for a while, on the feigned clock. `edit` changes both descriptions.
fn linked(edit: fn(&str) -> String) -> [Str0m; 2] {
    feigned::pass(Duration::ZERO);
    let sockets = [(); 2].map(|()| Sockets::bind(Some([127, 0, 0, 1].into())).unwrap());
    let mut caller = Str0m::new(&sockets[0], &[], None).unwrap();
    let called = Str0m::new(&sockets[1], &[], Some(&edit(&caller.sdp))).unwrap();
    caller.handle_answer(&edit(&called.sdp));
    let mut ends = [caller, called];
    assert!(run(&mut ends, Duration::from_secs(10), false));
    ends
}

/// Lets each end `act` in each of so many beats, and gives all that they sent.
fn overhear(ends: &mut [Str0m; 2], beats: usize, act: impl Fn(usize, &mut Str0m)) -> Vec<Transmit> {
    let mut sent = Vec::new();
    for from in [0, 1].repeat(beats) {
        feigned::pass(Duration::from_millis(8));
        act(from, &mut ends[from]);
        ends[from].tick(&[]);
        for it in ends[from].poll_transmits() {
            ends[1 - from].handle_datagram(now(), (it.destination, it.source), &it.contents);
            sent.push(it);
        }
    }
    sent
}

#[test]
fn only_a_races_datagram_goes_bare_and_only_to_an_end_that_has_said_it_takes_those() {
    let shown = |ends: &mut _, act: fn(usize, &mut Str0m)| {
        let sent = overhear(ends, 1, act);
        sent.iter().filter(|it| it.contents.windows(6).any(|it| it == b"secret")).count()
    };
    let (mut natives, mut tabs) = (linked(|it| it.into()), linked(|it| it.replace(BARE, "")));
    assert_eq!(shown(&mut natives, |_, it| assert!(it.send_bare(now(), b"secret"))), 2);
    assert_eq!(shown(&mut natives, |_, it| it.send(Some(b"secret"))), 0);
    assert_eq!(shown(&mut tabs, |_, it| assert!(!it.send_bare(now(), b"secret"))), 0);
}

#[test]
fn an_address_that_a_rival_names_gets_a_few_checks_and_no_data_whatever_it_answers_in_its_name() {
    let mut ends = linked(|it| it.into());
    let (own, victim) = (ends[0].paths.chosen().unwrap().0, "127.0.0.9:9".parse().unwrap());
    ends[0].handle_candidate("candidate:1 1 udp 2147483647 127.0.0.9 9 typ host");
    let mut sent = overhear(&mut ends, 60 * 60, |_, it| it.send(None));
    let to_victim = |sent: &[Transmit]| sent.iter().filter(|it| it.destination == victim).count();
    assert!((1..=8).contains(&to_victim(&sent)), "{} in a minute", to_victim(&sent));

    // The rival falls silent, and its answers seem to come from the victim.
    sent.clear();
    for _ in 0..600 {
        feigned::pass(Duration::from_millis(16));
        ends[0].tick(&[]);
        assert!(ends[0].send_bare(now(), b"race"));
        for it in ends[0].poll_transmits() {
            ends[1].handle_datagram(now(), (it.destination, it.source), &it.contents);
            sent.extend(Some(it).filter(|it| ![CHECK, ANSWER].contains(&&it.contents[..2])));
        }
        for it in ends[1].poll_transmits() {
            ends[0].handle_datagram(now(), (own, victim), &it.contents);
        }
    }
    assert_eq!(to_victim(&sent), 0);
}

#[test]
fn acknowledgements_go_with_datagrams_even_after_an_outage_and_alone_if_none_follows() {
    let mut ends = linked(|it| it.into());
    run(&mut ends, Duration::from_secs(3), true);
    assert!(run(&mut ends, Duration::from_secs(3), false));
    let sealed = |sent: Vec<Transmit>| sent.iter().filter(|it| it.contents[0] >= 20).count();
    let packets = sealed(overhear(&mut ends, 100, |_, it| it.send(Some(b"hi"))));
    assert!((200..=202).contains(&packets), "{packets} packets for 200 datagrams");
    assert_eq!(ends[1].messages.len(), 100);
    // Every second packet is acknowledged at once, so the first end is left holding one.
    overhear(&mut ends, 1, |_, it| (0..2).for_each(|_| it.send(Some(b"hi"))));
    assert_eq!(sealed(overhear(&mut ends, 4, |_, _| ())), 1);
}

/// How two ends carry what they say.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Bare,
    Channel,
    /// As to a tab, which takes nothing bare.
    ChannelOnly,
}

const WAYS: [Way; 3] = [Way::Bare, Way::Channel, Way::ChannelOnly];

/// Two that are yet to meet, and their addresses.
fn two_ends(way: Way) -> ([Str0m; 2], [SocketAddr; 2]) {
    feigned::pass(Duration::ZERO);
    let edit = |sdp: &str| sdp.replace(BARE, if way == Way::ChannelOnly { "" } else { BARE });
    let sockets = [(); 2].map(|()| Sockets::bind(Some([127, 0, 0, 1].into())).unwrap());
    let addresses = sockets.each_ref().map(|it| it.candidates()[0].addr());
    let mut caller = Str0m::new(&sockets[0], &[], None).unwrap();
    let called = Str0m::new(&sockets[1], &[], Some(&edit(&caller.sdp))).unwrap();
    caller.handle_answer(&edit(&called.sdp));
    ([caller, called], addresses)
}

/// Gives two honest ends these addresses for `steps` of 10 ms, and says whether both then hear the other.
fn talk(
    (ends, way): (&mut [Str0m; 2], Way),
    addresses: [SocketAddr; 2],
    steps: u32,
    datagram: &[u8],
) -> bool {
    let mut heard = [0; 2];
    for step in 0..steps {
        feigned::pass(Duration::from_millis(10));
        for (from, to) in [(0, 1), (1, 0)] {
            ends[from].tick(&[Candidate::host(addresses[from], "udp").unwrap()]);
            match way {
                Way::Bare => _ = ends[from].send_bare(now(), datagram),
                Way::Channel | Way::ChannelOnly => ends[from].send(Some(datagram)),
            }
            let mut arrivals = ends[from].poll_transmits();
            arrivals.retain(|it| [it.source, it.destination] == [addresses[from], addresses[to]]);
            for it in arrivals {
                if bare::is_bare(&it.contents) {
                    ends[to].handle_accepted(now(), *it.contents == bare::mark(datagram, true));
                    heard[to] = step;
                } else {
                    ends[to].handle_datagram(now(), (it.destination, it.source), &it.contents);
                }
            }
            while ends[to].poll_message().is_some() {
                heard[to] = step;
            }
        }
    }
    heard.iter().all(|&step| step > steps - 10)
}

fn follows_either_end_to_each_new_address_and_back(way: Way) {
    for mover in [0, 1] {
        let (mut ends, mut addresses) = two_ends(way);
        let home = addresses[mover];
        let [second, third] = [2, 3].map(|it| SocketAddr::from(([192, 0, 2, it], 9)));
        for (moves, address) in [home, second, home, third, second, third].into_iter().enumerate() {
            addresses[mover] = address;
            let is_heard = talk((&mut ends, way), addresses, 600, b"input");
            assert!(is_heard, "{way:?}: end {mover} is lost after {moves} moves");
        }
    }
}

/// The datagrams are long enough to fill SCTP's window, so it sends nothing until its timeout.
fn follows_an_end_that_moves_again_before_it_is_found(way: Way) {
    for mover in [0, 1] {
        for steps in [20, 50, 100, 200, 300, 400, 450] {
            let (mut ends, mut addresses) = two_ends(way);
            assert!(talk((&mut ends, way), addresses, 400, &[7; 100]));
            addresses[mover] = ([192, 0, 2, 2], 9).into();
            talk((&mut ends, way), addresses, steps, &[7; 100]);
            addresses[mover] = ([192, 0, 2, 3], 9).into();
            let is_heard = talk((&mut ends, way), addresses, 600, &[7; 100]);
            assert!(is_heard, "{way:?}: end {mover}, after {steps} steps");
        }
    }
}

#[test]
fn a_link_follows_either_end_to_each_new_address_and_back() {
    WAYS.into_iter().for_each(follows_either_end_to_each_new_address_and_back);
}

#[test]
fn a_link_follows_an_end_that_moves_again_before_it_is_found() {
    WAYS.into_iter().for_each(follows_an_end_that_moves_again_before_it_is_found);
}
