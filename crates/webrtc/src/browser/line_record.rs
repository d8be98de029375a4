//! The records of this machine's line, in the page's local storage. A browser that refuses that remembers nothing.

use skidline_sync::{LineFlaw, Node};
use web_sys::Storage;

use super::window;

/// Tells a new `node` what earlier races have shown.
pub fn recall(node: &mut Node) {
    let expected = LineFlaw::ALL.into_iter().filter(|&flaw| flaw.is_expected(&record(flaw)));
    expected.for_each(|flaw| flaw.recall(node));
}

/// Notes the race of a `node` that has just ended.
pub fn note(node: &Node) {
    for flaw in LineFlaw::ALL {
        let noted = flaw.seen_by(node).and_then(|had| flaw.noted(&record(flaw), had));
        if let Some((storage, noted)) = storage().zip(noted) {
            let _it_may_be_full = storage.set_item(&key(flaw), &String::from_utf8_lossy(&noted));
        }
    }
}

fn record(flaw: LineFlaw) -> Vec<u8> {
    storage().and_then(|it| it.get_item(&key(flaw)).ok()?).unwrap_or_default().into_bytes()
}

fn key(flaw: LineFlaw) -> String {
    format!("skidline/line/{}", flaw.name())
}

fn storage() -> Option<Storage> {
    window().local_storage().ok()?
}
