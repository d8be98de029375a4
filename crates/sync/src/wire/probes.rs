//! A read-only look at what a node makes of its rivals, for tools that attack or measure it.

use crate::protocol::checkpoint::CheckpointVote;
use crate::protocol::message::Message;
use crate::protocol::packet::Report;
use crate::{Node, Seat};

impl Node {
    /// Whether it has checked `message`, has taken it in, and is passing it on.
    pub fn holds(&self, message: &Message) -> bool {
        self.facts().network.gossip().has(&message.id())
    }

    /// The last few votes of its seat on checkpoints, in the order in which it came to hold them.
    pub fn own_votes(&self) -> impl Iterator<Item = &CheckpointVote> {
        self.facts().checkpoints.votes_of(self.seat())
    }

    /// The report of `seat` that it goes by.
    pub fn report_of(&self, seat: Seat) -> Option<&Report> {
        self.facts().network.fresh_report(seat)
    }

    /// Whether `seat` has just sent it bad signatures.
    pub fn suspects(&self, seat: Seat) -> bool {
        self.facts().network.links().get(seat).is_some_and(|it| it.is_suspect(self.facts().now))
    }

    /// Whether `seat` has sent it a false piece of the snapshot that it is fetching.
    pub fn shuns_pieces_of(&self, seat: Seat) -> bool {
        let fetch = self.facts().recovery.need().and_then(|(_, search)| search.fetch.as_ref());
        fetch.is_some_and(|(fetch, _)| fetch.shuns(seat))
    }

    /// How many signatures it has made or checked.
    pub fn public_key_operations(&self) -> u64 {
        self.facts().identity.context().operations()
    }
}
