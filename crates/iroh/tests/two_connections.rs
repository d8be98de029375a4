//! A seat has two connections once it has restarted, or if both ends have dialled at the same moment.

use std::time::{Duration, Instant};

use skidline_iroh::iroh::EndpointAddr;
use skidline_iroh::{Mesh, Node, Path, Relay};
use skidline_net::{Transport, fresh_key, fresh_life};
use skidline_sync::{Roster, Seat};

#[test]
fn a_link_is_direct_though_its_connection_lacks_the_path_that_iroh_has_selected() {
    let keys = [fresh_key(), fresh_key()];
    let roster = Roster::new("race", &keys.each_ref().map(|it| it.public()), &[fresh_life(); 2]);
    let (roster, seats) = (roster.unwrap(), [0, 1].map(|it| Seat::new(it).unwrap()));
    let [racer, first, second] = [0, 1, 1].map(|it| Node::bind(&keys[it], &Relay::None).unwrap());
    let port = racer.address().ip_addrs().find(|it| it.is_ipv4()).unwrap().port();
    let address = EndpointAddr::new(racer.address().id).with_ip_addr(([127, 0, 0, 1], port).into());
    let mut mesh = Mesh::new(&racer, &roster, &[]).unwrap();

    let _both = [(&first, [1]), (&second, [2])].map(|(launch, word)| {
        let mut rival = Mesh::new(launch, &roster, std::slice::from_ref(&address)).unwrap();
        let (began, mut is_heard) = (Instant::now(), false);
        while !is_heard {
            assert!(began.elapsed() < Duration::from_secs(60), "it was never heard");
            rival.send(seats[0], &word);
            std::thread::sleep(Duration::from_millis(10));
            mesh.receive(|it| is_heard |= it.bytes == word).unwrap();
        }
        assert_eq!(mesh.links().path(seats[1]), Some(Path::Direct), "launch {word:?}");
        rival
    });
}
