//! Pages for a crowd. While few read, each is given the database as it is. Beyond that a page may be a second old.
//!
//! So may the recent books, always. Their readers allow for that.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::{Body, Bytes};
use axum::extract::{Request, State};
use axum::http::response::Parts;
use axum::http::{HeaderValue, Method, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::refusal::Refusal;

pub const PAGES_KEPT: Duration = Duration::from_secs(1);
/// The reads that are never answered from here.
const FRESH: Quota =
    Quota::per_second(NonZeroU32::new(50).unwrap()).allow_burst(NonZeroU32::new(2000).unwrap());
const MOST_BYTES: u64 = 32 << 20;
const USUAL_BYTES: u64 = 4 << 10;
/// How the paths of pages begin, besides the front page.
const PAGES: [&str; 5] = ["/players", "/races/", "/v1/leaderboard", "/v1/players/", "/v1/races/"];

pub struct Pages {
    fresh: DefaultDirectRateLimiter,
    kept: Cache<String, Page, BySize>,
}

#[derive(Clone)]
struct Page {
    head: Parts,
    body: Bytes,
    asked_at: Instant,
}

#[derive(Clone)]
struct BySize;

impl Weighter<String, Page> for BySize {
    fn weight(&self, uri: &String, page: &Page) -> u64 {
        USUAL_BYTES.max((uri.len() + page.body.len()) as u64)
    }
}

impl Default for Pages {
    fn default() -> Pages {
        let kept = Cache::with_weighter((MOST_BYTES / USUAL_BYTES) as usize, MOST_BYTES, BySize);
        Pages { fresh: RateLimiter::direct(FRESH), kept }
    }
}

pub fn is_a_page(path: &str) -> bool {
    path == "/" || PAGES.iter().any(|it| path.starts_with(it))
}

/// Those who ask for one page at once share one read.
pub async fn serve(State(pages): State<Arc<Pages>>, request: Request, next: Next) -> Response {
    let path = request.uri().path();
    let is_a_check = path.starts_with("/v1/recent-books/");
    let is_kept = || is_a_check || is_a_page(path) && pages.fresh.check().is_err();
    if request.method() != Method::GET || !is_kept() {
        return next.run(request).await;
    }
    let (uri, came_at) = (request.uri().to_string(), Instant::now());
    pages.kept.remove_if(&uri, |it| it.asked_at + PAGES_KEPT <= came_at);
    let read = async {
        let (asked_at, response) = (Instant::now(), next.run(request).await);
        if !response.status().is_success() {
            return Err(response);
        }
        let (head, body) = response.into_parts();
        let body = axum::body::to_bytes(body, usize::MAX).await;
        Ok(Page { head, body: body.map_err(|_| Refusal::Unavailable.into_response())?, asked_at })
    };
    match pages.kept.get_or_insert_async(&uri, read).await {
        // It has waited for a slow read, which began too long before it came.
        Ok(page) if is_a_check && page.asked_at + PAGES_KEPT <= came_at => {
            Refusal::Unavailable.into_response()
        }
        Ok(Page { mut head, body, asked_at }) => {
            if asked_at.elapsed() > PAGES_KEPT {
                head.headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
            }
            Response::from_parts(head, Body::from(body))
        }
        Err(refusal) => refusal,
    }
}

#[cfg(test)]
mod tests;
