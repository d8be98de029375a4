//! A [`Transport`](skidline_net::Transport) that works from behind home routers.
//!
//! Datagrams ride on [iroh](https://docs.rs/iroh)'s QUIC connections, which start through a relay
//! and move to a direct path once a hole is punched. Bind a [`Node`], get its
//! [`address`](Node::address) to the other players along with the roster, and make a [`Mesh`].
//! A game that needs only plain UDP leaves this crate out, and with it iroh and tokio.

#![deny(missing_docs)]

mod detour;
mod links;
mod mesh;
mod node;
mod path_guard;
mod punch;
mod quic;
mod tunnel;
mod worker;

pub use iroh;
pub use links::{Links, Path};
pub use mesh::Mesh;
pub use node::{Node, Relay};
