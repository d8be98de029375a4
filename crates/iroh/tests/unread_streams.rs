//! A stranger, whose key is in no roster, writes to streams that a racer never reads.

use std::time::Duration;

use skidline_iroh::iroh::EndpointAddr;
use skidline_iroh::{Mesh, Node, Relay};
use skidline_net::{fresh_key, fresh_life};
use skidline_sync::Roster;
use tokio::time::timeout;

/// QUIC takes a write only as far as the other end has promised to keep it.
#[test]
fn a_racer_keeps_no_more_than_its_window_for_a_stranger() {
    let key = fresh_key();
    let racer = Node::bind(&key, &Relay::None).unwrap();
    let roster = Roster::new("race", &[key.public(), fresh_key().public()], &[fresh_life(); 2]);
    let _mesh = Mesh::new(&racer, &roster.unwrap(), &[]).unwrap();
    let port = racer.address().ip_addrs().find(|it| it.is_ipv4()).unwrap().port();
    let address = EndpointAddr::new(racer.address().id).with_ip_addr(([127, 0, 0, 1], port).into());

    let stranger = Node::bind(&fresh_key(), &Relay::None).unwrap();
    let taken = stranger.runtime().block_on(async {
        let connection = stranger.visit(address).await.unwrap();
        let (mut taken, mut streams, junk) = (0, Vec::new(), vec![7; 100_000]);
        for _ in 0..20 {
            let Ok(mut stream) = connection.open_uni().await else { break };
            let Ok(Ok(size)) = timeout(Duration::from_secs(2), stream.write(&junk)).await else {
                break;
            };
            taken += size;
            streams.push(stream);
        }
        taken
    });
    assert!(taken <= 256 * 1024, "it has taken {taken} bytes");
}
