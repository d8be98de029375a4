//! The STUN and TURN servers that an endpoint has been given, and how each is doing.

use crate::{IceServer, Trouble, UnusableServer};

/// A browser gathers candidates from each, and gives up on a list that is much longer.
const MOST_SERVERS: usize = 16;
/// `skidline-net`'s, which a browser does not build.
pub const FOR_THE_PLAYER: &str = "skidline::player";

/// What a TURN server means by the error `code`.
pub fn refusal(code: u16) -> &'static str {
    match code {
        401 => "it refuses the login, which may have expired",
        437 => "it holds another address for this port",
        486 | 508 => "it is full, or this player has used up its quota",
        _ => "it refuses to relay",
    }
}

#[derive(Default)]
pub struct Servers {
    given: Vec<IceServer>,
    pub usable: Vec<IceServer>,
    pub unusable: Vec<UnusableServer>,
    pub throttling: Vec<String>,
}

impl Servers {
    /// `objection` is this platform's. A browser's costs a connection, so the same list is not sorted twice.
    pub fn take(
        &mut self,
        given: Vec<IceServer>,
        objection: fn(&IceServer) -> Option<&'static str>,
    ) {
        if given == self.given {
            return;
        }
        *self = Servers::default();
        for (at, server) in given.iter().enumerate().take(2 * MOST_SERVERS) {
            let why = server.check().err().map(|it| it.0);
            let why = why.or((at >= MOST_SERVERS).then_some("there are too many servers"));
            match why.or_else(|| objection(server)) {
                None => self.usable.push(server.clone()),
                why => self.note(server, why),
            }
        }
        self.given = given;
    }

    /// Takes note of why it can't be used just now, or that it can.
    pub fn note(&mut self, server: &IceServer, why: Option<&'static str>) {
        let new = why.map(|why| UnusableServer { url: server.url.clone(), why });
        self.unusable.retain(|it| it.url != server.url || Some(it) == new.as_ref());
        if let Some(new) = new.filter(|it| !self.unusable.contains(it)) {
            tracing::warn!(target: FOR_THE_PLAYER, "{}", Trouble::Server(new.clone()));
            self.unusable.push(new);
        }
    }

    #[cfg(not(target_arch = "wasm32"))]
    pub fn note_throttling(&mut self, IceServer { url, .. }: &IceServer, is_throttling: bool) {
        self.throttling.retain(|it| it != url || is_throttling);
        if is_throttling && !self.throttling.contains(url) {
            tracing::warn!(target: FOR_THE_PLAYER, "{}", Trouble::Throttled(url.clone()));
            self.throttling.push(url.clone());
        }
    }

    pub fn troubles(&self) -> impl Iterator<Item = Trouble> {
        let throttling = self.throttling.iter().cloned().map(Trouble::Throttled);
        self.unusable.iter().cloned().map(Trouble::Server).chain(throttling)
    }
}
