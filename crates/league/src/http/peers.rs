//! The route by which copies ask one another.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};

use super::Shared;
use crate::copies::{Ask, PASS_HEADER};
use crate::refusal::Refusal;

/// A batch of calls is the longest.
const LONGEST: usize = 32 << 20;

/// Whether a connection has shown that it is another copy's.
#[derive(Clone, Default)]
pub struct IsACopy(pub Arc<AtomicBool>);

pub async fn answer(
    State(league): Shared,
    Extension(is_a_copy): Extension<IsACopy>,
    request: Request,
) -> Result<Response, Refusal> {
    let (head, body) = request.into_parts();
    if head.headers.get(PASS_HEADER).is_none_or(|it| *it != *league.copies.pass) {
        return Err(Refusal::Unknown("path"));
    }
    is_a_copy.0.store(true, Relaxed);
    let body = axum::body::to_bytes(body, LONGEST).await.map_err(Refusal::malformed)?;
    league.gate.admit_a_copy(&head.headers, &body)?;
    Ok(match serde_json::from_slice(&body).map_err(Refusal::malformed)? {
        Ask::Spend(nonce) => Json(league.gate.spent.spend(nonce)).into_response(),
        Ask::Enter(visit) => Json(league.host(&visit).await).into_response(),
        Ask::Release { term, key } => Json(league.leases.room.release(term, &key)).into_response(),
        Ask::Keep { term, number, calls } => {
            Json(league.copies.wards.keep(term, number, calls.into())).into_response()
        }
        Ask::Ping { term, saved } => Json(league.copies.handle_ping(term, saved)).into_response(),
    })
}
