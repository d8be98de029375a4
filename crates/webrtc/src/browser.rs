//! An endpoint in a browser, on the page's own thread. Every event ends in one turn of the switchboard.

mod clock;
mod connection;
mod events;
mod line_record;
mod player;
mod scout;
mod timing;

use std::cell::RefCell;
use std::io;
use std::rc::{Rc, Weak};
use std::time::Duration;

use js_sys::{Reflect, Uint8Array};
use skidline_sync::SecretKey;
use wasm_bindgen::JsCast;
use web_sys::{BinaryType, Event, MessageEvent, WebSocket};

use crate::ice::host_and_port;
use crate::letter::LONGEST_MESSAGE;
use crate::meeting::socket_url;
use crate::servers::refusal;
use crate::switchboard::{DIAL_TIMEOUT, Switchboard, WAIT_FOR_ROOM};
use crate::{IceServer, Meeting};
pub use clock::{now, refresh_time};
use connection::{Context, Rtc};
use events::{Alarm, Listener};
pub use player::{Player, StartError};
use scout::Scout;
pub use timing::time_to_answer;

/// In a hidden tab timers come once a second or less, but messages still come at once.
const NAP: Duration = Duration::from_millis(100);
const REDIAL: Duration = Duration::from_millis(500);

type Board = Switchboard<Rtc>;

fn window() -> web_sys::Window {
    web_sys::window().expect("WebRTC runs only on a page's own thread")
}

#[derive(Clone)]
pub struct Station(Rc<Shared>);

struct Shared {
    board: RefCell<Board>,
    url: String,
    socket: RefCell<Option<Socket>>,
    scout: Option<Rc<Scout>>,
    redial: Alarm,
    alarm: Alarm,
    /// Told when a seat's datagram has come.
    bell: RefCell<Option<Rc<dyn Fn()>>>,
}

struct Socket {
    socket: WebSocket,
    _listeners: [Listener; 2],
}

impl Station {
    pub fn open(key: SecretKey, meeting: &Meeting) -> io::Result<Station> {
        if !Reflect::has(&window(), &"RTCPeerConnection".into()).unwrap_or(false) {
            return Err(io::Error::other("this browser has no WebRTC, or it is switched off"));
        }
        let url = socket_url(&meeting.introducer, &meeting.room);
        let shared = Rc::new_cyclic(|shared: &Weak<Shared>| {
            let call = |method: fn(&Rc<Shared>)| {
                let shared = shared.clone();
                move || shared.upgrade().iter().for_each(method)
            };
            let context = Context {
                turn: Rc::new(call(Shared::turn)),
                is_hidden: meeting.hide_address,
                verdicts: Rc::default(),
            };
            Shared {
                board: RefCell::new(Board::new(context, key, meeting)),
                url: url.clone(),
                socket: RefCell::default(),
                scout: Scout::new(&url),
                redial: Alarm::new(call(Shared::dial_again)),
                alarm: Alarm::new(call(Shared::nap)),
                bell: RefCell::default(),
            }
        });
        shared.dial();
        if shared.socket.borrow().is_none() {
            return Err(io::Error::other(format!("this page may not connect to {}", shared.url)));
        }
        shared.nap();
        Ok(Station(shared))
    }

    /// For what sends nothing.
    pub fn peek<T>(&self, look: impl FnOnce(&mut Board) -> T) -> T {
        look(&mut self.0.board.borrow_mut())
    }

    pub fn act(&self, change: impl FnOnce(&mut Board)) {
        self.0.act(change);
    }

    pub fn wake(&self) {
        self.0.nap();
    }
}

impl Shared {
    fn act(&self, change: impl FnOnce(&mut Board)) {
        let mut board = self.board.borrow_mut();
        change(&mut board);
        for letter in board.poll_outbox() {
            self.socket.borrow().iter().for_each(|it| drop(it.socket.send_with_u8_array(&letter)));
        }
    }

    fn turn(self: &Rc<Self>) {
        self.act(|board| {
            for (url, error) in board.context.verdicts.take() {
                let is_it =
                    |it: &&IceServer| it.is_turn() && host_and_port(&it.url) == host_and_port(&url);
                if let Some(server) = board.ice.usable.iter().find(is_it).cloned() {
                    board.ice.note(&server, error.map(refusal));
                }
            }
            board.tick(now())
        });
        let bell = self
            .bell
            .borrow()
            .clone()
            .filter(|_| self.board.borrow().has_datagram_from(true, |_| true));
        bell.inspect(|ring| ring());
    }

    fn nap(self: &Rc<Self>) {
        self.alarm.set(NAP);
        if self.board.borrow().is_introducer_mute(now()) {
            self.act(Board::handle_introducer_lost);
            self.dial();
        }
        self.turn();
    }

    fn dial_again(self: &Rc<Self>) {
        if self.board.borrow().introduction().is_some() {
            return;
        }
        if self.scout.as_ref().is_some_and(Scout::puts_off_dial) {
            self.redial.set(REDIAL);
        } else {
            self.dial();
        }
    }

    fn dial(self: &Rc<Self>) {
        let Ok(socket) = WebSocket::new(&self.url) else { return };
        socket.set_binary_type(BinaryType::Arraybuffer);
        let listen = |name, handle: fn(&Rc<Shared>, Event)| {
            let shared = Rc::downgrade(self);
            Listener::new(&socket, name, move |event| {
                _ = shared.upgrade().map(|it| handle(&it, event))
            })
        };
        let _listeners = [listen("message", Shared::hear), listen("close", Shared::lose)];
        self.socket.replace(Some(Socket { socket, _listeners }));
        self.redial.set(DIAL_TIMEOUT);
    }

    fn hear(self: &Rc<Self>, event: Event) {
        if let Some(message) = bytes_of(&event, LONGEST_MESSAGE) {
            self.scout.iter().for_each(Scout::handle_message);
            self.act(|board| board.handle_message(now(), &message));
            self.turn();
        }
    }

    fn lose(self: &Rc<Self>, _: Event) {
        self.act(Board::handle_introducer_lost);
        self.scout.iter().for_each(Scout::handle_loss);
        self.redial.set(if self.board.borrow().is_introducer_full {
            WAIT_FOR_ROOM
        } else {
            REDIAL
        });
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        let _ = self.socket.close();
    }
}

/// The content of a binary message that is not too long.
fn bytes_of(event: &Event, longest: usize) -> Option<Vec<u8>> {
    let buffer =
        event.unchecked_ref::<MessageEvent>().data().dyn_into::<js_sys::ArrayBuffer>().ok()?;
    (buffer.byte_length() as usize <= longest).then(|| Uint8Array::new(&buffer).to_vec())
}
