//! Getting datagrams to and from the other peers.

pub mod downlink;
pub mod gossip;
pub mod link;
pub mod margin;
pub mod routes;
pub mod uplink;
