//! The host's end of the lobby.

use std::future::pending;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use skidline_iroh::iroh::endpoint::Connection;
use skidline_lobby::{Company, Door, Hello, Lot, Notice, Player, Refusal, Room};
use skidline_net::now;
use skidline_sync::{Bytes, MAX_SEATS, PublicKey};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

use super::{LONGEST_HELLO, Lobby, receive, send};
use crate::race::OnEnding;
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
        let node = ways.node.as_ref().context("a host needs a node")?;
        let (room, key) = (watch::Sender::new(room), Bytes(*node.address().id.as_bytes()));
        let ((party, members), shared) = (mpsc::channel(MAX_SEATS), room.clone());
        let mut guests = ways.callers.replace(members).context("the node has a lobby already")?;
        node.runtime().spawn(async move {
            while let Some(connection) = guests.recv().await {
                tokio::spawn(attend(shared.clone(), connection, party.clone()));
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
    pub fn reopen(&mut self, me: Player, lot: &Lot) {
        self.room.send_modify(|room| room.reopen(me, lot));
    }

    /// What to call once the race has ended. The host may look at its result for long.
    pub fn on_ending(&self) -> OnEnding {
        let room = self.room.clone();
        Some(Box::new(move || room.send_modify(Room::handle_ending)))
    }
}

impl Lobby for Host {
    const PROMPT: &str = "The ticket is in your terminal          ENTER  start          ESC  quit";

    fn tick(&mut self, company: &mut Company, _is_in: bool) {
        self.room.send_if_modified(|room| {
            room.consult(company, now());
            false
        });
    }

    fn poll(&mut self, start: bool) -> Result<Option<Notice>> {
        self.room.send_if_modified(|room| {
            room.withholds_card = true;
            room.advance(now(), start)
        });
        Ok(Some(self.room.borrow().notice(&self.key)))
    }
}

/// Looks after one guest who has the ticket. A connection that brings datagrams instead is the `party`'s.
async fn attend(
    room: watch::Sender<Room>,
    connection: Connection,
    party: mpsc::Sender<Connection>,
) {
    let door = Door::Ticket(connection.stable_id());
    tokio::select! {
        _ = inform(&room, &connection, door) => {}
        Ok(_said_again) = connection.read_datagram() => drop(party.try_send(connection.clone())),
    }
    room.send_if_modified(|room| room.see_out(door));
}

async fn inform(room: &watch::Sender<Room>, connection: &Connection, door: Door) -> Result<()> {
    let Some(hello) = timeout(PATIENCE, next_hello(connection)).await?? else {
        return refuse(connection, Refusal::of_version()).await;
    };
    let (key, mut changes) = (hello.player.key, room.subscribe());
    let is_open = |room: &Room| room.is_open(&hello);
    if !is_open(&changes.borrow()) {
        send(connection, &Notice::Closed).await?;
        tokio::select! {
            open = changes.wait_for(is_open) => drop(open?),
            _ = connection.closed() => return Ok(()),
        }
    }
    let admit = |hello| {
        let mut admitted = Ok(());
        room.send_if_modified(|room| {
            admitted = room.admit(hello, door).inspect(|()| room.ask_who_is_there());
            admitted.is_ok()
        });
        admitted
    };
    if let Err(refusal) = admit(hello) {
        return refuse(connection, refusal).await;
    }
    // A guest says hello again to vouch. Each one tells every guest anew, so they are read at a walk.
    let hear = async {
        while let Some(hello) = next_hello(connection).await?.filter(|it| room.borrow().is_open(it))
        {
            let _told_below = admit(hello);
            sleep(POST).await;
        }
        Ok(())
    };
    let tell = async {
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
            }
        }
    };
    tokio::select! { heard = hear => heard, told = tell => told }
}

/// `None` if it is of another version.
async fn next_hello(connection: &Connection) -> Result<Option<Hello>> {
    let hello: Hello = match receive(connection, LONGEST_HELLO).await {
        Err(error) if error.is::<postcard::Error>() => return Ok(None),
        read => read?,
    };
    ensure!(hello.player.key.0 == *connection.remote_id().as_bytes(), "it claims another's key");
    Ok(Some(hello))
}

async fn refuse(connection: &Connection, refusal: Refusal) -> Result<()> {
    send(connection, &Notice::Refused(refusal)).await?;
    Ok(timeout(PATIENCE, connection.closed()).await.map(drop)?)
}
