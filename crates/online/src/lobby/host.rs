//! The host's end of the lobby.

use std::future::pending;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use skidline_iroh::iroh::endpoint::Connection;
use skidline_lobby::{Door, Hello, Notice, Player, Room};
use skidline_net::now;
use skidline_sync::{Bytes, PublicKey};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{LONGEST_HELLO, Lobby, receive, send};
use crate::ways::Ways;

/// How long a stranger has to say hello or take a refusal.
const PATIENCE: Duration = Duration::from_secs(10);
/// How often the letters of those who come by the link are read.
const POST: Duration = Duration::from_millis(50);

pub struct Host {
    room: watch::Sender<Room>,
    key: PublicKey,
}

impl Host {
    /// The lobby stays open for as long as the node, for a guest that crashed before it got the card.
    pub fn open(ways: &mut Ways, room: Room) -> Result<Host> {
        let node = ways.node.as_mut().context("a host needs a node")?;
        let (room, key) = (watch::Sender::new(room), Bytes(*node.address().id.as_bytes()));
        let (mut guests, shared) =
            (node.guests().context("the node has a lobby already")?, room.clone());
        node.runtime().spawn(async move {
            while let Some(connection) = guests.recv().await {
                tokio::spawn(attend(shared.clone(), connection));
            }
        });
        if let Some(endpoint) = ways.endpoint.clone() {
            let room = room.clone();
            node.runtime().spawn(async move {
                loop {
                    room.send_if_modified(|room| room.answer(&endpoint));
                    sleep(POST).await;
                }
            });
        }
        Ok(Host { room, key })
    }

    /// Call it once the card that [`poll`](Lobby::poll) gave is stored.
    pub fn give_out_card(&mut self) {
        self.room.send_modify(|room| room.withholds_card = false);
    }

    /// As [`Room::reopen`].
    pub fn reopen(&mut self, me: Player) {
        self.room.send_modify(|room| room.reopen(me));
    }
}

impl Lobby for Host {
    const PROMPT: &str = "The ticket is in your terminal          ENTER  start          ESC  quit";

    fn poll(&mut self, start: bool) -> Result<Option<Notice>> {
        self.room.send_if_modified(|room| {
            room.withholds_card = true;
            room.advance(now(), start)
        });
        Ok(Some(self.room.borrow().notice(&self.key)))
    }
}

/// Looks after one guest who has the ticket.
async fn attend(room: watch::Sender<Room>, connection: Connection) {
    let door = Door::Ticket(connection.stable_id());
    let _ = inform(&room, &connection, door).await;
    room.send_if_modified(|room| room.see_out(door));
}

async fn inform(room: &watch::Sender<Room>, connection: &Connection, door: Door) -> Result<()> {
    let hello: Hello = timeout(PATIENCE, receive(connection, LONGEST_HELLO)).await??;
    let key = hello.player.key;
    ensure!(key.0 == *connection.remote_id().as_bytes(), "it claims another's key");
    let mut changes = room.subscribe();
    let is_open = |room: &Room| room.is_open(hello.after);
    if !is_open(&changes.borrow()) {
        send(connection, &Notice::Closed).await?;
        tokio::select! {
            open = changes.wait_for(is_open) => drop(open?),
            _ = connection.closed() => return Ok(()),
        }
    }
    let mut admitted = Ok(());
    room.send_if_modified(|room| {
        admitted = room.admit(hello, door).inspect(|()| room.ask_who_is_there());
        admitted.is_ok()
    });
    if let Err(refusal) = admitted {
        send(connection, &Notice::Refused(refusal)).await?;
        timeout(PATIENCE, connection.closed()).await?;
        return Ok(());
    }
    loop {
        let (notice, round) = {
            let room = changes.borrow_and_update();
            (room.notice(&key), room.round())
        };
        let stream = send(connection, &notice).await?;
        let take_answer = async {
            if stream.stopped().await.is_ok() {
                // No notice changes by it.
                room.send_if_modified(|room| {
                    room.take_answer(door, round);
                    false
                });
            }
            pending().await
        };
        tokio::select! {
            () = take_answer => {}
            changed = changes.changed() => changed?,
            _ = connection.closed() => return Ok(()),
        }
    }
}
