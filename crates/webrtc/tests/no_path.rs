//! A seat that can't be reached is named to the player.

use std::io::Read;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, Instant};

use skidline_net::{FOR_THE_PLAYER, PATH_PATIENCE, Transport, fresh_key, fresh_life};
use skidline_sync::Roster;
use skidline_webrtc::{Endpoint, Introducer, Meeting, Mesh};

#[test]
fn only_a_seat_that_was_never_linked_is_named_and_only_once() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let meeting = Meeting::new(format!("http://{}", listener.local_addr().unwrap()), "room");
    let meeting = Meeting { bind: Some([127, 0, 0, 1].into()), ..meeting };
    std::thread::spawn(|| Introducer::default().serve(listener));
    let keys = [(); 3].map(|()| fresh_key());
    let roster = Roster::new("race", &keys.each_ref().map(|it| it.public()), &[fresh_life(); 3]);
    let roster = roster.unwrap();
    let [ours, theirs] = [0, 1].map(|it| Endpoint::open(keys[it].clone(), &meeting).unwrap());
    let (_rival, began) = (Mesh::new(&theirs, &roster), Instant::now());
    while !ours.is_linked(&keys[1].public()) {
        ours.connect(keys[1].public());
        assert!(began.elapsed() < Duration::from_secs(60), "they never linked");
        std::thread::sleep(Duration::from_millis(10));
    }

    let (mut log, writer) = std::io::pipe().unwrap();
    let subscriber = tracing_subscriber::fmt().with_writer(Arc::new(writer)).finish();
    tracing::subscriber::with_default(subscriber, || {
        let (mut mesh, began) = (Mesh::new(&ours, &roster), Instant::now());
        let mut late_looks = 0;
        while late_looks < 3 {
            late_looks += u8::from(began.elapsed() > PATH_PATIENCE);
            mesh.receive(|_| {}).unwrap();
            std::thread::sleep(Duration::from_millis(20));
        }
    });
    let mut said = String::new();
    log.read_to_string(&mut said).unwrap();
    let told = Vec::from_iter(said.lines().filter(|it| it.contains(FOR_THE_PLAYER)));
    assert!(told.len() == 1 && told[0].contains("there is no path to seat 2 by WebRTC"), "{said}");
}
