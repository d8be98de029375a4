use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread::spawn;
use std::time::Instant;

use skidline_webrtc::Introducer;

use super::*;

fn usher_at(server: &TcpListener) -> Usher {
    let page = format!("http://{}", server.local_addr().unwrap());
    let follow = Follow { player: random(), venue: Venue::beside(&page, &page, "room") };
    assert_eq!(follow.to_string().parse().as_ref(), Ok(&follow));
    let meeting = Meeting::new(page, "room");
    let meeting = Meeting { bind: Some([127, 0, 0, 1].into()), ..meeting };
    Usher::new(Endpoint::open(SecretKey::from_seed([1; 32]), &meeting).unwrap(), &follow)
}

/// Polls at each of these seconds, and gives the one at which it gives up.
fn gives_up(usher: &mut Usher, mut seconds: impl Iterator<Item = u64>) -> Option<(u64, NoRace)> {
    seconds.find_map(|it| {
        let polled = usher.poll(Time(it * 1_000_000));
        Some((it, polled.map(|link| assert_eq!(link, None)).err()?))
    })
}

#[test]
fn a_follower_gives_up_on_a_server_that_does_not_answer() {
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut usher = usher_at(&server);
    assert_eq!(gives_up(&mut usher, 0..99), Some((31, NoRace::Introducer)));
}

#[test]
fn a_followers_own_pause_does_not_count() {
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut usher = usher_at(&server);
    let seconds = [0].into_iter().chain(3602..9999);
    assert_eq!(gives_up(&mut usher, seconds), Some((3631, NoRace::Introducer)));
}

#[test]
fn a_follower_gives_up_on_a_race_that_never_begins() {
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut usher = usher_at(&server);
    std::thread::spawn(|| Introducer::default().serve(server));
    while !usher.endpoint.is_introduced() {
        std::thread::sleep(Duration::from_millis(10));
    }
    assert_eq!(gives_up(&mut usher, 0..9999), Some((1801, NoRace::NotBegun)));
}

/// An introducer behind a proxy, and what cuts every connection to it for good.
fn mortal_introducer() -> (String, impl FnOnce()) {
    let [real, proxy] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [behind, front] = [&real, &proxy].map(|it| it.local_addr().unwrap());
    let (calls, streams) = std::sync::mpsc::channel();
    spawn(|| Introducer::default().serve(real));
    spawn(move || {
        for near in proxy.incoming().flatten() {
            let Ok(()) = calls.send(near.try_clone().unwrap()) else { return };
            let far = TcpStream::connect(behind).unwrap();
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                spawn(move || io::copy(&mut from, &mut to));
            }
        }
    });
    let kill = move || {
        let open = Vec::from_iter(streams.try_iter());
        drop(streams);
        open.iter().for_each(|it| drop(it.shutdown(Shutdown::Both)));
    };
    (format!("http://{front}"), kill)
}

/// The limit only turns a hang into a failure.
#[track_caller]
fn until(mut is_so: impl FnMut() -> bool) {
    let began = Instant::now();
    while !is_so() {
        assert!(began.elapsed() < Duration::from_secs(60), "it never came about");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_spectator_can_go_back_to_a_feed_that_it_left_after_the_introducer_had_died() {
    leave_and_go_back(true);
}

/// That is all the same to one who has not noticed its death.
#[test]
fn a_spectator_can_go_back_to_a_feed_that_it_left_before_the_introducer_died() {
    leave_and_go_back(false);
}

fn leave_and_go_back(dies_first: bool) {
    let (page, kill) = mortal_introducer();
    let meeting = Meeting { bind: Some([127, 0, 0, 1].into()), ..Meeting::new(page, "room") };
    let ends = [1, 2].map(|it| Endpoint::open(SecretKey::from_seed([it; 32]), &meeting).unwrap());
    let [at_feed, at_spectator] = ends.each_ref().map(|it| Address::Key(it.key()));
    let [mut feed, mut spectator] = ends.clone().map(Channels::new);
    let data = |byte| Datagram::Answer(random(), Answer::Data(0, vec![byte])).to_bytes();
    let is_fed = |feed: &mut Channels, spectator: &mut Channels, data: &[u8]| {
        feed.send(at_spectator, data);
        spectator.receive() == Some((at_feed, data.into()))
    };
    let (first, second) = (data(1), data(2));
    spectator.dial(Some(at_feed));
    until(|| is_fed(&mut feed, &mut spectator, &first));

    let mut kill = Some(|| {
        kill();
        until(|| ends.iter().all(|it| !it.is_introduced()));
    });
    kill.take_if(|_| dies_first).into_iter().for_each(|kill| kill());
    spectator.dial(None);
    for end in [&mut feed, &mut spectator] {
        end.close_idle_links(now() + 10 * SILENCE);
    }
    kill.into_iter().for_each(|kill| kill());
    spectator.dial(Some(at_feed));
    until(|| is_fed(&mut feed, &mut spectator, &second));
}
