//! The host's end of the lobby.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use skidline_iroh::Node;
use skidline_iroh::iroh::EndpointId;
use skidline_iroh::iroh::endpoint::Connection;
use skidline_sync::MAX_SEATS;
use tokio::sync::watch;
use tokio::time::timeout;

use super::{Hello, LONGEST_HELLO, Lobby, Notice, Refusal, receive, send};
use crate::card::{Card, Player};
use crate::ticket::Secret;

/// How long bots have to take their seats, and a stranger to say hello or take a refusal.
const PATIENCE: Duration = Duration::from_secs(10);
/// With this many, the host's whole machine can die and leave a quorum of five.
const MOST_BOTS_AT_THE_HOST: u8 = 2;

pub struct Host {
    room: watch::Sender<Room>,
    id: EndpointId,
    expected: usize,
    seconds: u32,
}

struct Room {
    secret: Secret,
    /// Which race of the ticket this is, from 1.
    heat: u32,
    /// The host first.
    members: Vec<Member>,
    phase: Phase,
}

struct Member {
    player: Player,
    /// Which connection it is on. A player who comes back may get in before the old one times out.
    connection: Option<usize>,
    bots: u8,
}

enum Phase {
    Gathering,
    Filling { since: Instant },
    Started(Card),
}

impl Host {
    /// The lobby stays open for as long as the node, for a guest that crashed before it got the card.
    pub fn open(
        node: &mut Node,
        secret: Secret,
        me: Player,
        expected: usize,
        seconds: u32,
    ) -> Result<Host> {
        let id = me.address.id;
        let members = vec![Member { player: me, connection: None, bots: 0 }];
        let room = watch::Sender::new(Room { secret, heat: 1, members, phase: Phase::Gathering });
        let (mut guests, shared) =
            (node.guests().context("the node has a lobby already")?, room.clone());
        node.runtime().spawn(async move {
            while let Some(connection) = guests.recv().await {
                tokio::spawn(attend(shared.clone(), connection));
            }
        });
        Ok(Host { room, id, expected, seconds })
    }

    /// Gathers for another race, which starts by itself once as many people are in as last time.
    pub fn reopen(&mut self, me: Player) {
        self.room.send_modify(|room| {
            self.expected = room.members.iter().filter(|member| !member.player.bot).count();
            room.members = vec![Member { player: me, connection: None, bots: 0 }];
            (room.heat, room.phase) = (room.heat + 1, Phase::Gathering);
        });
    }
}

impl Lobby for Host {
    const PROMPT: &str = "The ticket is in your terminal          ENTER  start          ESC  quit";

    fn poll(&mut self, start: bool) -> Result<Option<Notice>> {
        self.room.send_if_modified(|room| {
            let present = room.members.len();
            room.phase = match room.phase {
                Phase::Gathering if start || present >= self.expected => {
                    room.deal_bots();
                    Phase::Filling { since: Instant::now() }
                }
                Phase::Filling { since } if present == MAX_SEATS || since.elapsed() > PATIENCE => {
                    Phase::Started(Card {
                        race: format!("{}-{}", room.secret.name(), room.heat),
                        heat: room.heat,
                        seconds: self.seconds,
                        players: room.players(),
                    })
                }
                _ => return false,
            };
            true
        });
        Ok(Some(self.room.borrow().notice(self.id)))
    }
}

impl Room {
    fn admit(&mut self, hello: Hello, connection: usize) -> Result<(), Refusal> {
        if hello.secret.name() != self.secret.name() {
            return Err(Refusal::WrongTicket);
        }
        let Hello { player, .. } = hello;
        let full = self.members.len() == MAX_SEATS;
        let known =
            self.members.iter_mut().find(|member| member.player.address.id == player.address.id);
        match (known, &self.phase, player.bot) {
            (Some(member), ..) => (member.player, member.connection) = (player, Some(connection)),
            (None, Phase::Gathering, false) | (None, Phase::Filling { .. }, true) => {
                if full {
                    return Err(Refusal::Full);
                }
                self.members.push(Member { player, connection: Some(connection), bots: 0 });
            }
            (None, ..) => return Err(Refusal::Started),
        }
        Ok(())
    }

    /// Spreads the bots over the machines, so that as few seats as possible die together.
    fn deal_bots(&mut self) {
        let people = self.members.len();
        let mut turns = (0..people).rev().cycle();
        for _ in people..MAX_SEATS {
            let host_has_room = people == 1 || self.members[0].bots < MOST_BOTS_AT_THE_HOST;
            if let Some(turn) = turns.find(|&turn| turn > 0 || host_has_room) {
                self.members[turn].bots += 1;
            }
        }
    }

    fn players(&self) -> Vec<Player> {
        self.members.iter().map(|member| member.player.clone()).collect()
    }

    fn notice(&self, to: EndpointId) -> Notice {
        let member = self.members.iter().find(|member| member.player.address.id == to);
        match &self.phase {
            Phase::Gathering => Notice::Gathering(self.players()),
            Phase::Filling { .. } => Notice::Filling(member.map_or(0, |member| member.bots)),
            Phase::Started(card) => Notice::Start(card.clone()),
        }
    }
}

/// Looks after one guest. If it leaves before the start, its seat is free again.
async fn attend(room: watch::Sender<Room>, connection: Connection) {
    let _ = inform(&room, &connection).await;
    room.send_if_modified(|room| {
        let present = room.members.len();
        if !matches!(room.phase, Phase::Started(_)) {
            room.members.retain(|member| member.connection != Some(connection.stable_id()));
        }
        room.members.len() < present
    });
}

async fn inform(room: &watch::Sender<Room>, connection: &Connection) -> Result<()> {
    let hello: Hello = timeout(PATIENCE, receive(connection, LONGEST_HELLO)).await??;
    ensure!(hello.player.address.id == connection.remote_id(), "it claims another's key");
    let mut changes = room.subscribe();
    let is_open = |room: &Room| room.heat > hello.after;
    if !is_open(&changes.borrow()) {
        send(connection, &Notice::Closed).await?;
        tokio::select! {
            open = changes.wait_for(is_open) => drop(open?),
            _ = connection.closed() => return Ok(()),
        }
    }
    let mut admitted = Ok(());
    room.send_if_modified(|room| {
        admitted = room.admit(hello, connection.stable_id());
        admitted.is_ok()
    });
    if let Err(refusal) = admitted {
        send(connection, &Notice::Refused(refusal)).await?;
        timeout(PATIENCE, connection.closed()).await?;
        return Ok(());
    }
    loop {
        let notice = changes.borrow_and_update().notice(connection.remote_id());
        send(connection, &notice).await?;
        tokio::select! {
            changed = changes.changed() => changed?,
            _ = connection.closed() => return Ok(()),
        }
    }
}
