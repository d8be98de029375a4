//! Which relays an endpoint takes an address at. Each counts against a quota, and most players never use any.
//!
//! It takes the first that works. It takes a spare once a link depends on a relay, and all while a link has no path.

use std::time::{Duration, Instant};

use super::clock::{instant, since};
use super::server::{HESITATION, Server};
use crate::IceServer;
use crate::ice::host_and_port;

/// A link that has had no path for this long may be one that the first relay can't serve.
const STUCK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Demand {
    /// The addresses of the TURN servers as they were given, the best first, and when.
    listed: Option<(Vec<String>, Instant)>,
    /// Since when some link has had no path.
    stuck_since: Option<Instant>,
}

impl Demand {
    pub fn handle_list(&mut self, servers: &[IceServer]) {
        let urls =
            Vec::from_iter(servers.iter().filter(|it| it.is_turn()).map(|it| it.url.clone()));
        if self.listed.as_ref().is_none_or(|it| it.0 != urls) {
            self.listed = Some((urls, instant()));
        }
    }

    pub fn handle_links(&mut self, is_any_stuck: bool) {
        self.stuck_since = is_any_stuck.then(|| self.stuck_since.unwrap_or_else(instant));
    }

    /// The indices of those of `servers` that are to have an address. Every link of one who `is_hidden` depends on a relay.
    pub fn needed(&self, servers: &[Server], is_hidden: bool) -> Vec<usize> {
        let has_a_link = servers.iter().flat_map(|it| &it.relay).any(|it| it.has_a_link());
        let most = match self.stuck_since {
            Some(at) if since(at) > STUCK => usize::MAX,
            _ => 1 + usize::from(is_hidden || has_a_link),
        };
        let (urls, is_new) = match &self.listed {
            Some((urls, at)) => (&urls[..], since(*at) < HESITATION.0),
            None => (&[][..], false),
        };
        let place = |it: &Server| urls.iter().position(|url| *url == it.named.url);
        // A better one's name may be found a moment later.
        let awaited = urls.iter().position(|url| servers.iter().all(|it| it.named.url != *url));
        let awaited = awaited.filter(|_| is_new && most == 1);

        let mut ways = Vec::from_iter(servers.iter().enumerate());
        ways.retain(|(_, it)| it.is_routed() && it.named.is_turn());
        ways.retain(|(_, it)| awaited.is_none() || place(it) < awaited);
        ways.sort_by_key(|(_, it)| (it.named.is_over_tcp(), place(it), it.turn));
        let (mut needed, mut sound) = (Vec::new(), Vec::<&Server>::new());
        for (at, way) in ways {
            if sound.len() < most && !sound.iter().any(|it| stands_for(it, way)) {
                needed.push(at);
                sound.extend(way.is_sound().then_some(way));
            }
        }
        needed
    }
}

/// Whether `later` is only another way to the same relay: by another of its addresses, or over TCP.
fn stands_for(one: &Server, later: &Server) -> bool {
    let (one, later) = (&one.named, &later.named);
    let is_same_host = host_and_port(&one.url).0 == host_and_port(&later.url).0;
    one.url == later.url || is_same_host && !one.is_over_tcp() && later.is_over_tcp()
}

#[cfg(test)]
mod tests;
