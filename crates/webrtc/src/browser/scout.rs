//! Tells Firefox when not to dial the introducer.
//!
//! It holds each WebSocket back half as long again as the last that failed, up to a minute, but holds no HTTP request.
//! So a request goes first, and a dial is left out if that is refused, or answered by anything but the introducer. Whenever it is in doubt, the dial is made.

use std::cell::Cell;
use std::rc::Rc;

use js_sys::{Function, JSON, Promise, Reflect};
use wasm_bindgen::{JsCast, JsValue};
use wasm_bindgen_futures::{JsFuture, spawn_local};

use super::window;

/// After so many losses in a row Firefox waits a second or more, which is longer than asking first takes.
const LOSSES_BEFORE_ASKING: u32 = 6;
/// Requests may have stopped working where a socket still does. These take over two minutes, in which Firefox forgets any failure.
const MOST_LEFT_OUT: u32 = 250;

#[derive(Default)]
pub struct Scout {
    url: String,
    has_asked: Cell<bool>,
    /// A request that the page may not make fails just like one that is refused, so one must have been answered.
    is_trusted: Cell<bool>,
    is_refused: Cell<bool>,
    losses: Cell<u32>,
    left_out: Cell<u32>,
}

impl Scout {
    /// `None` in any other browser.
    pub fn new(socket_url: &str) -> Option<Rc<Scout>> {
        let navigator = Reflect::get(&window(), &"navigator".into()).ok()?;
        let agent = Reflect::get(&navigator, &"userAgent".into()).ok()?.as_string()?;
        let url = socket_url.replacen("ws", "http", 1);
        agent.contains("Firefox/").then(|| Rc::new(Scout { url, ..Scout::default() }))
    }

    pub fn handle_message(self: &Rc<Self>) {
        self.losses.set(0);
        if !self.has_asked.replace(true) {
            self.ask();
        }
    }

    pub fn handle_loss(self: &Rc<Self>) {
        self.losses.set(self.losses.get().saturating_add(1));
        self.left_out.set(0);
        if self.is_needed() {
            self.ask();
        }
    }

    /// Whether to leave out the dial that is due. If so, it has asked again.
    pub fn puts_off_dial(self: &Rc<Self>) -> bool {
        let is_down = self.is_needed() && self.is_refused.get();
        let puts_off = is_down && self.left_out.get() < MOST_LEFT_OUT;
        if puts_off {
            self.left_out.set(self.left_out.get() + 1);
            self.ask();
        }
        puts_off
    }

    fn is_needed(&self) -> bool {
        self.is_trusted.get() && self.losses.get() >= LOSSES_BEFORE_ASKING
    }

    fn ask(self: &Rc<Self>) {
        self.is_refused.set(false);
        let (Ok(answer), scout) = (request(&self.url), self.clone()) else { return };
        spawn_local(async move {
            let status = answer.await.and_then(|it| Reflect::get(&it, &"status".into()));
            let is_answered = status.is_ok_and(|it| it == 204);
            scout.is_trusted.set(scout.is_trusted.get() || is_answered);
            scout.is_refused.set(!is_answered);
        });
    }
}

fn request(url: &str) -> Result<JsFuture, JsValue> {
    let options = r#"{"method":"HEAD","cache":"no-store","credentials":"omit"}"#;
    let fetch: Function = Reflect::get(&window(), &"fetch".into())?.dyn_into()?;
    let answer = fetch.call2(&window(), &url.into(), &JSON::parse(options)?)?;
    Ok(answer.dyn_into::<Promise>()?.into())
}
