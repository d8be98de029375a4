use std::collections::BTreeSet;

use axum::Router;
use tokio::net::TcpListener;

use super::*;

async fn serve(routes: Router) -> Url {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, routes).into_future());
    url.parse().unwrap()
}

/// The places in `urls` of those that races get. A probe that a busy machine has made late is repeated.
async fn drawn(urls: &[Url], with_seats: usize) -> BTreeSet<usize> {
    let (all, http) = (Introducers::new(urls), http_client(None).unwrap());
    for _ in 0..30 {
        all.ask_all(&http).await;
        if all.0.iter().filter(|it| it.1.load(Relaxed) > 0).count() >= with_seats {
            break;
        }
    }
    let place = |url: String| all.0.iter().position(|it| it.0 == url).unwrap();
    (0..1000).filter_map(|_| all.draw()).map(place).collect()
}

#[tokio::test]
async fn no_race_gets_one_that_is_dead_or_full_while_another_has_room() {
    let full = || async { (StatusCode::NO_CONTENT, [(Introducer::FREE_SEATS, 0)]) };
    let urls = [
        "http://127.0.0.1:1".parse().unwrap(),
        serve(Router::new().fallback(|| async { StatusCode::SERVICE_UNAVAILABLE })).await,
        serve(Router::new().fallback(full)).await,
        serve(Introducer::default().routes().unwrap()).await,
        // As an earlier release answers.
        serve(Router::new().fallback(|| async { StatusCode::NO_CONTENT })).await,
    ];
    assert_eq!(drawn(&urls, 2).await, [3, 4].into());
    assert_eq!(drawn(&urls[..3], 0).await, [0, 1, 2].into());
    assert_eq!(drawn(&[], 0).await, [].into());
}
