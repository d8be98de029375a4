//! The socket that GGRS is given: its own wire format, in memory.

use std::cell::RefCell;
use std::rc::Rc;

use ggrs::{Message, NonBlockingSocket};
use skidline_sync::{PerSeat, Seat};

/// Where a datagram says what kind of message it is, and two of the kinds.
const KIND_AT: usize = 2;
const INPUT: u8 = 2;
const INPUT_ACK: u8 = 3;

pub type Datagram = (Seat, Vec<u8>);

/// Clones are the same socket: GGRS owns one, and its peer the other.
#[derive(Clone, Default)]
pub struct Socket(Rc<RefCell<Queues>>);

#[derive(Default)]
struct Queues {
    inbox: Vec<(Seat, Message)>,
    outbox: Vec<Datagram>,
    last_input: PerSeat<Option<Vec<u8>>>,
}

impl NonBlockingSocket<Seat> for Socket {
    fn send_to(&mut self, message: &Message, to: &Seat) {
        let bytes = bincode::serialize(message).expect("plain values, written to memory");
        self.0.borrow_mut().outbox.push((*to, bytes));
    }

    fn receive_all_messages(&mut self) -> Vec<(Seat, Message)> {
        std::mem::take(&mut self.0.borrow_mut().inbox)
    }
}

impl Socket {
    pub fn deliver(&self, (from, bytes): Datagram) {
        self.0.borrow_mut().inbox.extend(bincode::deserialize(&bytes).map(|it| (from, it)));
    }

    /// What GGRS has sent, by seat: its own order is that of a hash map, and would differ each run.
    pub fn take(&self) -> Vec<Datagram> {
        let mut datagrams = std::mem::take(&mut self.0.borrow_mut().outbox);
        datagrams.sort_by_key(|&(to, _)| to);
        datagrams
    }

    /// The same, made better. An input message repeats all that is unacknowledged, and is itself an
    /// acknowledgement. So of those only the newest is sent, new or not, and only to `inputs_to`.
    pub fn flush(&self, inputs_to: &[Seat]) -> Vec<Datagram> {
        let (datagrams, mut rest) = (self.take(), Vec::new());
        let last_input = &mut self.0.borrow_mut().last_input;
        for (to, bytes) in datagrams {
            match bytes[KIND_AT] {
                INPUT => last_input[to] = Some(bytes),
                INPUT_ACK => {}
                _ => rest.push((to, bytes)),
            }
        }
        let inputs = inputs_to.iter().filter_map(|&to| Some((to, last_input[to].clone()?)));
        inputs.chain(rest).collect()
    }
}
