//! Hundreds of connections open on a network that loses much. `.ci/heavy-loss` makes that network.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::time::Duration;

use skidline_iroh::iroh::endpoint::Connection;
use skidline_iroh::{Node, Relay};
use skidline_net::fresh_key;
use tokio::time::sleep;

async fn talk(connection: Connection) {
    for _ in 0..25 {
        let _closed = connection.send_datagram(vec![0; 50].into());
        sleep(Duration::from_millis(200)).await;
    }
}

/// About one connection in fifty has its first path closed before its handshake is confirmed. A rare one loses every path.
#[test]
#[ignore = "run by .ci/heavy-loss"]
fn a_lost_path_makes_nothing_panic() {
    // A node outlives a panic in a connection, so only this would tell of one.
    static HAS_PANICKED: AtomicBool = AtomicBool::new(false);
    let usual = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        HAS_PANICKED.store(true, Relaxed);
        usual(panic);
    }));
    let mut nodes = [(); 12].map(|()| Node::bind(&fresh_key(), &Relay::None).unwrap());
    let addresses = nodes.each_ref().map(Node::address);
    let (done, talked) = mpsc::channel();
    for node in &mut nodes {
        let mut guests = node.guests().unwrap();
        node.runtime().spawn(async move {
            while let Some(guest) = guests.recv().await {
                tokio::spawn(talk(guest));
            }
        });
        for host in addresses.iter().filter(|it| it.id != node.address().id) {
            for second in 0..3 {
                let (visit, done) = (node.visit(host.clone()), done.clone());
                node.runtime().spawn(async move {
                    sleep(Duration::from_secs(second)).await;
                    if let Ok(connection) = visit.await {
                        talk(connection).await;
                        done.send(()).unwrap();
                    }
                });
            }
        }
    }
    drop(done);
    let opened = talked.iter().count();
    println!("{opened} of 396 connections opened");
    assert!(!HAS_PANICKED.load(Relaxed));
    assert!(opened >= 200, "only {opened} of 396 connections opened, too few to show anything");
}
