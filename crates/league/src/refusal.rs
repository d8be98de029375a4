//! Every way in which a request can be refused.

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use skidline_league_client::{FURTHEST_MS, Problem};
use skidline_sync::PROTOCOL_VERSION;

#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("the request is malformed: {0}")]
    Malformed(String),
    #[error("the request needs the header `Authorization: Skidline KEY.TIME.NONCE.SIGNATURE`")]
    Unsigned,
    #[error("the signature is not that key's, or is for another request or another league")]
    BadSignature,
    #[error(
        "the request's time is too far from the league's, which /v1/league gives, or is from before this copy's start"
    )]
    Stale,
    #[error("this request has been made before: sign it anew")]
    Replayed,
    #[error(
        "the copy that this request names is gone, or out of reach: sign it anew, and name none"
    )]
    Misdirected,
    #[error("that race has been archived, so no more of its papers are taken")]
    Archived,
    #[error("you may not queue: {0}")]
    NotAdmitted(String),
    #[error("you may not queue for another {0} s, after missing a race or cheating in one")]
    Barred(i64),
    #[error(
        "this league races by version {PROTOCOL_VERSION} of the protocol, and your game by version {0}: {what}",
        what = if *.0 < PROTOCOL_VERSION { "upgrade your game" } else { "the league has yet to be upgraded" }
    )]
    OtherVersion(u32),
    #[error(
        "no rival can be within {FURTHEST_MS} ms of you, since your nearest relay or region is {0} ms away: agree to far races, as with --far"
    )]
    TooFar(u16),
    #[error("a party in this league has 1 to {0} players, since more could deny a race its result")]
    PartySize(usize),
    #[error("this league has no such mode, but only: {0}")]
    NoMode(String),
    #[error("your build of the game may not queue just now: {0}")]
    Closed(String),
    #[error("that key has no seat in this race")]
    NoSeat,
    #[error("there is no such {0}")]
    Unknown(&'static str),
    #[error("it is too late to leave the queue: you have been called to a race")]
    Called,
    #[error("this life was called to a race, and it is too late for that: queue with a new one")]
    Missed,
    #[error("it has as many different {0} as it keeps, and has not saved this one")]
    Enough(&'static str),
    #[error("the body did not arrive in time")]
    Slow,
    #[error("the body is longer than {0} bytes")]
    TooLarge(usize),
    #[error("it does not verify against the league's roster: {0}")]
    Invalid(String),
    #[error("too many requests: slow down")]
    TooMany,
    #[error("it can't do that just now: try again")]
    Unavailable,
    #[error("it is too busy just now: try again in {0} s")]
    Crowded(u64),
}

impl Refusal {
    pub fn status(&self) -> (StatusCode, &'static str) {
        match self {
            Refusal::Malformed(_) => (StatusCode::BAD_REQUEST, "malformed"),
            Refusal::Unsigned => (StatusCode::UNAUTHORIZED, "unsigned"),
            Refusal::BadSignature => (StatusCode::UNAUTHORIZED, "bad_signature"),
            Refusal::Stale => (StatusCode::UNAUTHORIZED, "stale"),
            Refusal::Replayed => (StatusCode::CONFLICT, "replayed"),
            Refusal::Misdirected => (StatusCode::CONFLICT, "misdirected"),
            Refusal::Archived => (StatusCode::GONE, "archived"),
            Refusal::NotAdmitted(_) => (StatusCode::FORBIDDEN, "not_admitted"),
            Refusal::Barred(_) => (StatusCode::FORBIDDEN, "barred"),
            Refusal::OtherVersion(_) => (StatusCode::FORBIDDEN, "other_version"),
            Refusal::TooFar(_) => (StatusCode::FORBIDDEN, "too_far"),
            Refusal::PartySize(_) => (StatusCode::FORBIDDEN, "party_size"),
            Refusal::NoMode(_) => (StatusCode::FORBIDDEN, "no_mode"),
            Refusal::Closed(_) => (StatusCode::FORBIDDEN, "closed"),
            Refusal::NoSeat => (StatusCode::FORBIDDEN, "no_seat"),
            Refusal::Unknown(_) => (StatusCode::NOT_FOUND, "unknown"),
            Refusal::Called => (StatusCode::CONFLICT, "called"),
            Refusal::Missed => (StatusCode::CONFLICT, "missed"),
            Refusal::Enough(_) => (StatusCode::CONFLICT, "enough"),
            Refusal::Slow => (StatusCode::REQUEST_TIMEOUT, "slow"),
            Refusal::TooLarge(_) => (StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
            Refusal::Invalid(_) => (StatusCode::UNPROCESSABLE_ENTITY, "invalid"),
            Refusal::TooMany => (StatusCode::TOO_MANY_REQUESTS, "too_many"),
            Refusal::Unavailable | Refusal::Crowded(_) => {
                (StatusCode::SERVICE_UNAVAILABLE, "unavailable")
            }
        }
    }

    pub fn malformed(why: impl ToString) -> Refusal {
        Refusal::Malformed(why.to_string())
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let (status, error) = self.status();
        let hint = match (&self, status) {
            (Refusal::Crowded(seconds), _) => Some([(header::RETRY_AFTER, seconds.to_string())]),
            (_, StatusCode::UNAUTHORIZED) => Some([(header::WWW_AUTHENTICATE, "Skidline".into())]),
            (_, StatusCode::TOO_MANY_REQUESTS) => Some([(header::RETRY_AFTER, "1".into())]),
            _ => None,
        };
        (status, hint, Json(Problem { error: error.into(), message: self.to_string() }))
            .into_response()
    }
}
