//! On a page's own thread.

use std::time::Duration;

use n0_future::future::now_or_never;
pub use n0_future::task::JoinSet;
pub use n0_future::time::{Instant, SystemTime, sleep, timeout};
use skidline_sync::Life;
use skidline_webrtc::{IceServer, random, time_to_answer};

use crate::timing::PROBES;

/// The browser's own `fetch`. Which authorities it trusts is not a page's to say.
pub fn http_client(_pem: Option<&[u8]>) -> reqwest::Result<reqwest::Client> {
    // It has no seed of its own here, and every tab would pause alike.
    fastrand::seed(u64::from_le_bytes(random().0));
    reqwest::Client::builder().build()
}

pub fn fresh_life() -> Life {
    random()
}

pub fn finished<T: Default + 'static>(tasks: &mut JoinSet<T>) -> Option<T> {
    now_or_never(tasks.join_next())?.map(Result::unwrap_or_default)
}

/// A page has no socket, so it times its browser's STUN request. Over TCP it times the refusal of a made-up login,
/// which takes three round trips, or with TLS more. So a relay may seem further than it is, but never nearer.
pub async fn round_trip(relay: &str, over_tcp: Option<&str>) -> Option<Duration> {
    let (url, login, trips) = match over_tcp {
        None => (format!("stun:{relay}"), "", 1),
        Some(scheme) => (format!("{scheme}:{relay}?transport=tcp"), "timing", 3),
    };
    let server = IceServer { url, username: login.into(), password: login.into() };
    let mut shortest = time_to_answer(&server).await?;
    for _ in 1..PROBES {
        if let Ok(Some(again)) = timeout(shortest, time_to_answer(&server)).await {
            shortest = shortest.min(again);
        }
    }
    Some(shortest / trips)
}
