//! Closes a dialled connection that loses its first path before its handshake is confirmed. It is then dialled again.
//!
//! noq 1.6 and 1.7 abort the process if the confirmation comes once that path's state is gone. The state outlasts its path
//! by three probe timeouts, and a closed connection keeps it. See `journal/lost-paths.md`.

use iroh::endpoint::{AfterHandshakeOutcome, Connection, EndpointHooks, PathId};
use n0_future::StreamExt;

#[derive(Debug)]
pub struct PathGuard;

impl EndpointHooks for PathGuard {
    async fn after_handshake(&self, connection: &Connection) -> AfterHandshakeOutcome {
        // Weak, so that dropping the connection still closes it.
        let (watched, mut changes) = (connection.weak_handle(), connection.path_events());
        close_if_stranded(connection);
        tokio::spawn(async move {
            while changes.next().await.is_some()
                && let Some(connection) = watched.upgrade()
            {
                close_if_stranded(&connection);
            }
        });
        AfterHandshakeOutcome::Accept
    }
}

fn close_if_stranded(connection: &Connection) {
    let is_confirmed =
        connection.side().is_server() || connection.stats().frame_rx.handshake_done > 0;
    if !is_confirmed && !connection.paths().iter().any(|path| path.id() == PathId::ZERO) {
        connection.close(0u8.into(), b"no first path");
    }
}
