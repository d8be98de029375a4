//! The end of the lobby of a guest who has a link.

use std::time::Duration;

use skidline_sync::{PublicKey, Time};
use skidline_webrtc::{Endpoint, Mail, now};

use crate::{Applicant, Link, Notice};

/// Letters can be lost, and a host in a browser can be reloaded, so a guest keeps saying hello.
const REPEAT: Duration = Duration::from_secs(1);
/// How many may go unanswered. They are counted, since a hidden tab may be let say only one a minute.
const PATIENCE: u32 = 15;

pub struct Visit {
    endpoint: Endpoint,
    host: PublicKey,
    me: Applicant,
    said: Option<Time>,
    unanswered: u32,
    newest: Option<Notice>,
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum HostGone {
    #[error("the server that introduces the players can't be reached")]
    Introducer,
    #[error("the host can't be reached: is the lobby still open?")]
    Host,
}

impl Visit {
    pub fn new(endpoint: &Endpoint, link: &Link, me: Applicant) -> Visit {
        let endpoint = endpoint.clone();
        Visit { endpoint, host: link.host, me, said: None, unanswered: 0, newest: None }
    }

    /// How things stand, if that is known yet.
    pub fn poll(&mut self) -> Result<Option<Notice>, HostGone> {
        let hello = self.me.hello();
        while let Some(mail) = self.endpoint.mail() {
            if let Mail::Letter(from, bytes) = mail
                && from == self.host
                && let Ok(notice) = postcard::from_bytes(&bytes)
                // The introducer may repeat an old card, and no race is run twice.
                && !matches!(&notice, Notice::Start(card) if card.heat <= self.me.after)
            {
                (self.newest, self.unanswered) = (Some(self.me.hear(notice)), 0);
            }
        }
        let is_introduced = self.endpoint.is_introduced();
        let repeat = if self.newest.is_none() && self.unanswered < 5 { REPEAT / 5 } else { REPEAT };
        if self.said.is_none_or(|said| now() - said >= repeat) || hello != self.me.hello() {
            self.endpoint
                .post(self.host, postcard::to_stdvec(&self.me.hello()).unwrap_or_default());
            (self.said, self.unanswered) = (Some(now()), self.unanswered + 1);
        }
        if self.unanswered > PATIENCE {
            return Err(if is_introduced { HostGone::Host } else { HostGone::Introducer });
        }
        Ok(self.newest.clone())
    }
}
