//! A game whose own code is async binds nodes, uses them and drops them.

use std::time::Duration;

use skidline_iroh::iroh::EndpointAddr;
use skidline_iroh::{Node, Relay};
use skidline_net::fresh_key;
use tokio::runtime::Builder;

#[test]
fn a_node_is_bound_used_and_dropped_on_either_kind_of_runtime() {
    // It takes connections, and never answers.
    let mute = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", mute.local_addr().unwrap()).parse().unwrap();
    let relay = Relay::At { url, certificate: None };
    for mut runtime in [Builder::new_current_thread(), Builder::new_multi_thread()] {
        runtime.enable_all().build().unwrap().block_on(async {
            let [mut host, guest] =
                [(); 2].map(|()| Node::bind(&fresh_key(), &Relay::None).unwrap());
            let port = host.address().ip_addrs().find(|it| it.is_ipv4()).unwrap().port();
            let address = EndpointAddr::new(host.address().id);
            let _visit =
                guest.visit(address.with_ip_addr(([127, 0, 0, 1], port).into())).await.unwrap();
            let came = host.guests().unwrap().recv().await.unwrap();
            assert_eq!(came.remote_id(), guest.address().id);

            let hidden = Node::bind_relay_only(&fresh_key(), &relay).unwrap();
            assert!(!hidden.reach_relay(Duration::from_millis(50)));
        });
    }
}
