//! The lobby: the only time that the host is special.
//!
//! A guest says [`Hello`], and the host sends it a [`Notice`] whenever things change. At the start
//! each machine is told how many bots to run, they join as guests do, and everyone gets the card.
//! For the next race the host opens the same lobby again.

mod guest;
mod host;

use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use skidline_iroh::iroh::endpoint::Connection;
use skidline_window::Key;

use crate::card::{Card, Player};
use crate::screen::Screen;
use crate::ticket::{Secret, Ticket};
pub use guest::Guest;
pub use host::Host;

const LONGEST_HELLO: usize = 2 * 1024;
const LONGEST_NOTICE: usize = 10 * LONGEST_HELLO;

#[derive(Serialize, Deserialize)]
struct Hello {
    secret: Secret,
    player: Player,
    /// The last heat that this player was in, or 0.
    after: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Notice {
    /// These people are in, the host first.
    Gathering(Vec<Player>),
    /// The race is about to start, and this machine is to run so many bots.
    Filling(u8),
    Start(Card),
    Refused(Refusal),
    /// The host has not left the last race yet.
    Closed,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Refusal {
    WrongTicket,
    Full,
    Started,
}

/// The host's end or a guest's.
pub trait Lobby {
    /// What the keys do.
    const PROMPT: &str;
    /// How things stand, if that is known yet. `start` is whether the player has just asked to.
    fn poll(&mut self, start: bool) -> Result<Option<Notice>>;
}

/// Shows the lobby until there is a card, or until the player quits.
pub fn wait<L: Lobby>(
    lobby: &mut L,
    screen: &mut Screen,
    ticket: &Ticket,
    data: &Path,
) -> Result<Option<Card>> {
    let (mut key, mut bots_started) = (None, false);
    screen.forget_enter();
    while key != Some(Key::Quit) {
        let text = match lobby.poll(key == Some(Key::Start))? {
            None => "Looking for the host".into(),
            Some(Notice::Closed) => "Waiting for the host to open the next race".into(),
            Some(Notice::Gathering(people)) => {
                let names: Vec<_> = people.iter().map(Player::label).collect();
                format!("In the lobby: {}", names.join(", "))
            }
            Some(Notice::Filling(bots)) => {
                if !std::mem::replace(&mut bots_started, true) {
                    (0..bots.min(7)).try_for_each(|_| start_bot(ticket, data))?;
                }
                "Bots are taking the empty seats".into()
            }
            Some(Notice::Start(card)) => return Ok(Some(card)),
            Some(Notice::Refused(Refusal::WrongTicket)) => bail!("the ticket is for another race"),
            Some(Notice::Refused(Refusal::Full)) => bail!("the race is full"),
            Some(Notice::Refused(Refusal::Started)) => bail!("the race has started without you"),
        };
        key = screen.lobby(&text, L::PROMPT)?;
    }
    Ok(None)
}

/// A bot outlives the player who started it, or one crash would cost the race several seats.
/// It ends by itself, with the lobby or the race.
fn start_bot(ticket: &Ticket, data: &Path) -> Result<()> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["join", &ticket.to_string(), "--bot", "--headless", "--data"]).arg(data);
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    #[cfg(unix)]
    std::os::unix::process::CommandExt::process_group(&mut command, 0);
    // DETACHED_PROCESS, which neither Ctrl-C nor closing the console reaches.
    #[cfg(windows)]
    std::os::windows::process::CommandExt::creation_flags(&mut command, 0x8);
    command.spawn().map(drop).context("can't start a bot")
}

/// Each message is a stream of its own. Streams are accepted in the order they were opened.
async fn send(connection: &Connection, message: &impl Serialize) -> Result<()> {
    let mut stream = connection.open_uni().await?;
    stream.write_all(&postcard::to_stdvec(message)?).await?;
    Ok(stream.finish()?)
}

async fn receive<T: DeserializeOwned>(connection: &Connection, longest: usize) -> Result<T> {
    Ok(postcard::from_bytes(&connection.accept_uni().await?.read_to_end(longest).await?)?)
}
