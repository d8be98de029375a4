//! Spectators of simulated races. All of it runs on a virtual clock.

mod air;
mod lies;
mod races;
mod reruns;
mod results;
mod stadium;
mod uplink;
mod waits;

use skidline_watch::{Address, BadLink, Link};

#[test]
fn a_link_reads_back_and_needs_no_quoting() {
    let roster = stadium::plan(4, 5, "").roster;
    let key = Address::Key(roster.key(stadium::seat(0)).unwrap());
    let mut link = Link::new(&roster, vec![air::address(1), key]);
    link.notes.push(("name".into(), "Zoë, #1 & co=".into()));
    for page in [None, Some("http://192.0.2.1:8080/".into())] {
        link.page = page;
        let text = link.to_string();
        assert!(!text.contains([' ', '&', ';', '?', '\'']), "{text}");
        assert_eq!(text.parse(), Ok(link.clone()));
        assert_eq!(text[..text.len() / 3].parse::<Link>(), Err(BadLink::Malformed));
    }
}
