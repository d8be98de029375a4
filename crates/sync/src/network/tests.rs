//! The network inside a whole node, which the tests drive through its [`Rig`].

mod catch_up;
mod found;
mod receive;
mod send;
mod serve;

use super::scheduler::Class;
use super::*;
use crate::fixture::*;
use crate::node::tests::*;

impl Rig {
    /// Gives it a thin line of 1,000 bytes a beat, with this many `left`. Every least share is used up.
    pub fn line(&mut self, left: i32) -> &mut Rig {
        let scheduler = &mut self.line_with_shares(-9000).network().scheduler;
        for class in [Class::Urgent(seat(1)), Class::Returning, Class::Bulk(seat(1))] {
            scheduler.push_encoded(class, &mut Packet::default(), &[0; 500]);
        }
        scheduler.clear_line();
        scheduler.handle_datagram((1000 - left) as usize, true);
        self
    }

    /// Gives it a fast line with nothing on it.
    pub fn idle_line(&mut self) {
        let Network { uplink, scheduler, now, .. } = self.network();
        (*uplink, *scheduler) = (Uplink::new(0, now.session), Scheduler::default());
    }

    pub fn line_with_shares(&mut self, left: i32) -> &mut Rig {
        let Network { uplink, scheduler, now, .. } = self.network();
        (*uplink, *scheduler) = (Uplink::new(480, now.session), Scheduler::default());
        scheduler.handle_time(now.session, uplink.pace());
        scheduler.handle_datagram((1000 - left) as usize, true);
        self
    }
}
