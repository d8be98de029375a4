//! One connection: HTTP/1.1 for anyone, and HTTP/2 for a proxy or another copy, whose players would each need a connection otherwise.

use std::pin::{Pin, pin};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::{Extension, Router};
use hyper::server::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{copy, sink};
use tokio::net::TcpStream;
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};
use tokio_io_timeout::TimeoutWriter;
use tokio_util::io::InspectReader;
use tower_layer::Layer;

use super::peers::IsACopy;

/// How long a connection may be idle, take over a request's headers, or take none of an answer.
const IDLE: Duration = Duration::from_secs(30);
/// How long the rest of a refused body is read. To close on it would reset the connection before its sender has read why.
const LINGER: Duration = Duration::from_secs(10);
/// How soon a connection of HTTP/2 must show that it is another copy's, unless it can only be the proxy's.
const TO_SHOW_ITS_PASS: Duration = Duration::from_secs(3);
/// The requests that one of those may have open.
const MOST_STREAMS: u32 = 50_000;

/// It ends once `drain` has, and its requests are answered.
pub async fn serve(
    stream: TcpStream,
    (router, client): (Router, std::net::IpAddr),
    is_behind_proxy: bool,
    mut drain: watch::Receiver<()>,
) {
    let (mut start, is_a_copy) = ([0; 3], IsACopy::default());
    tokio::select! {
        biased;
        came = timeout(IDLE, stream.peek(&mut start)) => if came.is_err() { return },
        _ = drain.changed() => return,
    }
    let _ = stream.set_nodelay(true);
    let mut stream = TimeoutWriter::new(stream);
    stream.set_timeout(Some(IDLE));
    let service = Extension(is_a_copy.clone()).layer(Extension(client).layer(router));
    let service = TowerToHyperService::new(service);
    if start == *b"PRI" {
        let mut http = http2::Builder::new(TokioExecutor::new());
        http.timer(TokioTimer::new())
            .keep_alive_interval(IDLE)
            .max_concurrent_streams(MOST_STREAMS);
        // Each player who hangs up resets a stream.
        http.max_pending_accept_reset_streams(MOST_STREAMS as usize);
        let mut connection = pin!(http.serve_connection(TokioIo::new(Box::pin(stream)), service));
        let stranger = async {
            sleep(TO_SHOW_ITS_PASS).await;
            !is_behind_proxy && !is_a_copy.0.load(Relaxed)
        };
        tokio::select! {
            _ = &mut connection => {}
            true = stranger => {}
            _ = drain.changed() => {
                connection.as_mut().graceful_shutdown();
                let _the_clients_affair = connection.await;
            }
        }
        return;
    }
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE).max_buf_size(64 << 10);
    // A room takes its connection over, which counts against the limits until it is dropped there.
    let (alive, dropped) = oneshot::channel::<()>();
    let stream = InspectReader::new(Box::pin(stream), move |_| _ = alive.is_closed());
    let mut connection =
        Box::pin(http.serve_connection(TokioIo::new(stream), service).with_upgrades());
    let served = tokio::select! {
        served = &mut connection => served,
        _ = drain.changed() => {
            connection.as_mut().graceful_shutdown();
            connection.as_mut().await
        }
    };
    let rest = Pin::into_inner(connection).into_parts().filter(|_| served.is_ok());
    let linger = async {
        if let Some(rest) = rest {
            let _the_clients_affair =
                timeout(LINGER, copy(&mut rest.io.into_inner(), &mut sink())).await;
        }
        dropped.await
    };
    tokio::select! {
        _ = linger => {}
        _ = drain.changed() => {}
    }
}
