use std::pin::pin;

use axum::{Router, middleware};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::*;

/// Each read takes one of these permits, and waits for it.
fn copy(reads: &Arc<Semaphore>) -> Router {
    let reads = reads.clone();
    let read = async move || reads.acquire().await.unwrap().forget();
    Router::new().fallback(read).layer(middleware::from_fn_with_state(Arc::default(), serve))
}

async fn get(copy: &Router, path: &str) -> Response {
    let request = Request::get(path).body(Body::empty()).unwrap();
    TowerToHyperService::new(copy.clone()).call(request).await.unwrap()
}

#[tokio::test]
async fn recent_books_are_read_once_a_second_and_the_books_themselves_each_time() {
    let reads = Arc::new(Semaphore::new(1000));
    let (copy, began) = (copy(&reads), Instant::now());
    let reads_for = async |path, times| {
        let before = reads.available_permits();
        for _ in 0..times {
            assert_eq!(get(&copy, path).await.status(), 200);
        }
        (before - reads.available_permits()) as u64
    };
    assert!(reads_for("/v1/recent-books/a", 100).await <= 1 + began.elapsed().as_secs());
    sleep(PAGES_KEPT).await;
    assert_eq!(reads_for("/v1/recent-books/a", 1).await, 1);
    assert_eq!(reads_for("/v1/books/a", 100).await, 100);
}

#[tokio::test]
async fn a_slow_read_of_books_is_neither_given_to_a_latecomer_nor_kept_by_a_proxy() {
    let reads = Arc::new(Semaphore::new(0));
    let copy = copy(&reads);
    let mut first = pin!(get(&copy, "/v1/recent-books/a"));
    tokio::select! {
        biased;
        _ = &mut first => panic!("it has no permit"),
        () = async { sleep(PAGES_KEPT).await } => {}
    }
    let (late, (), first) = tokio::join!(biased; get(&copy, "/v1/recent-books/a"), async { reads.add_permits(1) }, first);
    assert_eq!(first.headers()[header::CACHE_CONTROL], "no-store");
    assert_eq!([first.status(), late.status()], [200, 503]);
}
