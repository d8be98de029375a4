//! The kart race in a browser: the Rust half of the page. `site/` has the other, and `cargo page` builds both.
//!
//! The scripts there own the document, the controls and the storage. A class of this crate's owns a race and its canvas.

#![cfg(target_arch = "wasm32")]

mod courier;
mod locker;
mod lookup;
mod picture;
mod queue;
mod race;
mod reel;
mod replay;
mod watch;

use wasm_bindgen::prelude::*;

#[wasm_bindgen(start)]
fn start() {
    std::panic::set_hook(Box::new(|panic| web_sys::console::error_1(&panic.to_string().into())));
}
