//! The network inside a whole node, which the tests drive through its [`Rig`].

mod receive;
mod send;
mod serve;

use super::*;
use crate::Time;
use crate::fixture::*;
use crate::node::tests::*;

impl Rig {
    /// Gives it a thin line of 1,000 bytes a beat, with this many `left`. Bulk has just had its turn.
    pub fn line(&mut self, left: i32) -> &mut Rig {
        let Network { uplink, now, .. } = self.network();
        *uplink = Uplink::new(480, Time(0));
        uplink.refill(now.session, Duration::ZERO, Duration::ZERO);
        uplink.spend((1000 - 28 - left) as usize, true);
        uplink.served_bulk();
        self
    }
}
