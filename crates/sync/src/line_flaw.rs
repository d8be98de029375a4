//! What a machine remembers of its line from one race to the next, wherever that is kept.

use crate::Node;

/// A record has one of these for each race, oldest first.
const SEEN: u8 = b'x';
const UNSEEN: u8 = b'.';

/// What can be wrong with a machine's own line, and is worth knowing before a race.
///
/// Each has a short *record* of the last races. Every `Player` keeps it. One that is lost, torn or old costs at most
/// a few stalls, or some frames of lag for a few races.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LineFlaw {
    /// See [`Node::recall_spikes`].
    Spikes,
}

impl LineFlaw {
    /// All of them.
    pub const ALL: [LineFlaw; 1] = [LineFlaw::Spikes];

    /// What to keep its record under.
    pub fn name(self) -> &'static str {
        match self {
            LineFlaw::Spikes => "spikes",
        }
    }

    /// Whether this `record` says to expect it.
    pub fn is_expected(self, record: &[u8]) -> bool {
        self.races(record).iter().filter(|&&it| it == SEEN).count() >= self.enough_of().0
    }

    /// The `record` after a race that `had` it or not, unless there is nothing to write.
    pub fn noted(self, record: &[u8], had: bool) -> Option<Vec<u8>> {
        // A power cut can leave zeros, and an editor a line's end. With anything else it is somebody's own.
        let is_foreign = |it: &u8| ![SEEN, UNSEEN, 0].contains(it) && !it.is_ascii_whitespace();
        let mut races = self.races(record);
        races.push(if had { SEEN } else { UNSEEN });
        (races.contains(&SEEN) && !record.iter().any(is_foreign)).then_some(races)
    }

    /// Tells `node` to expect it.
    pub fn recall(self, node: &mut Node) {
        match self {
            LineFlaw::Spikes => node.recall_spikes(),
        }
    }

    /// Whether the race of `node` has had it, if that could tell.
    pub fn seen_by(self, node: &Node) -> Option<bool> {
        match self {
            LineFlaw::Spikes => node.had_spike(),
        }
    }

    /// How many races make it expected, and of how many. One download in the house makes no line spiky.
    fn enough_of(self) -> (usize, usize) {
        match self {
            LineFlaw::Spikes => (2, 5),
        }
    }

    fn races(self, record: &[u8]) -> Vec<u8> {
        let mut races =
            Vec::from_iter(record.iter().copied().filter(|it| [SEEN, UNSEEN].contains(it)));
        races.split_off(races.len().saturating_sub(self.enough_of().1))
    }
}
