//! A snowball fight: `snowballs` against three bots, or `snowballs KEY ROSTER DATA` against others.
//!
//! Built without the `window` feature, it plays by itself.

mod bot;
mod game;
#[cfg(feature = "window")]
mod window;

use std::net::UdpSocket;
use std::path::{Path, PathBuf};

use bevy::prelude::*;
use skidline_bevy::{RollbackGame, Session, SessionEvent};
use skidline_net::{
    DataFolder, Player, RosterFile, bind_seat, draw_first_life, fresh_key, read_key,
};
use skidline_sync::{Config, Event, Roster, SecretKey};

#[cfg(not(feature = "window"))]
use bot::plugin as player;
use game::{Controls, Hit, Hits, Throw};
#[cfg(feature = "window")]
use window::plugin as player;

fn main() -> Result {
    match &Vec::from_iter(std::env::args_os().skip(1).map(PathBuf::from))[..] {
        [] => against_bots(),
        [key, roster, data] => {
            let key = read_key(key)?;
            // A matchmaker would collect the lives, and hand out the roster. After a crash it is there already.
            println!("life {}", draw_first_life());
            while !roster.exists() {
                std::thread::sleep(std::time::Duration::from_millis(20));
            }
            let roster = RosterFile::read(roster)?;
            let seat =
                roster.roster.seat_of(&key.public()).ok_or("the key is not in the roster")?;
            let address = roster.address(seat).ok_or("the roster has no address for this key")?;
            let socket = bind_seat(&roster.roster, seat, address)?;
            race((player, commentary), key, &roster, socket, data)
        }
        _ => Err("usage: snowballs [KEY ROSTER DATA]".into()),
    }
}

fn against_bots() -> Result {
    let folder = tempfile::tempdir()?;
    let keys = [(); 4].map(|()| fresh_key());
    let sockets = keys.iter().map(|_| UdpSocket::bind("127.0.0.1:0"));
    let sockets = sockets.collect::<Result<Vec<_>, _>>()?;
    let lives = [(); 4].map(|()| draw_first_life());
    let roster = RosterFile {
        roster: Roster::new("snowballs", &keys.each_ref().map(SecretKey::public), &lives)?,
        addresses: sockets.iter().map(|socket| socket.local_addr().ok()).collect(),
    };
    let mut seats = keys.into_iter().zip(sockets);
    let (key, socket) = seats.next().expect("there are four");
    for (bot, (key, socket)) in seats.enumerate() {
        let (roster, data) = (roster.clone(), folder.path().join(format!("bot-{bot}")));
        std::thread::spawn(move || race(bot::plugin, key, &roster, socket, &data).expect("a bot"));
    }
    race((player, commentary), key, &roster, socket, &folder.path().join("you"))
}

fn race<M>(
    plugins: impl bevy::app::Plugins<M>,
    key: SecretKey,
    roster: &RosterFile,
    socket: UdpSocket,
    data: &Path,
) -> Result {
    let mut app = App::new();
    app.add_plugins((plugins, game::plugin)).add_systems(Last, quit);
    let (roster, data) = (roster.clone(), DataFolder::new(data));
    let mut ticket = Some((key, socket, data));
    // Not before the app runs: the others would wait while its window opens.
    app.add_systems(Startup, move |world: &mut World| -> Result {
        let (key, socket, data) = ticket.take().expect("an app starts once");
        let game = RollbackGame::<Controls>::new(world, roster.roster.seats().len());
        let player = Player::join(game, Config::default(), key, &roster, socket, data)?;
        world.insert_resource(Session(player));
        Ok(())
    });
    app.run();
    Ok(())
}

fn quit(session: Res<Session<Controls>>, mut exit: MessageWriter<AppExit>) {
    if session.is_done() {
        exit.write(AppExit::Success);
    }
}

fn commentary(app: &mut App) {
    app.add_systems(Update, (tell, conclude).chain());
}

fn tell(
    mut events: MessageReader<SessionEvent<Controls>>,
    mut throws: MessageReader<Throw>,
    mut hits: MessageReader<Hit>,
) {
    for SessionEvent(event) in events.read() {
        match event {
            Event::Certified(it) => println!("certified: frame {}", it.frame),
            Event::Ruled { seat, change, frame, .. } => {
                println!("seat {seat}: {change:?} at frame {frame}")
            }
            Event::Loaded { snapshot, .. } => println!("rejoined from frame {}", snapshot.frame),
            Event::Diverged(it) => println!("diverged by frame {}", it.frame),
            _ => {}
        }
    }
    throws.read().for_each(|Throw { frame, by }| println!("seat {by}: throw at frame {frame}"));
    hits.read()
        .for_each(|Hit { frame, by, at }| println!("hit: frame {frame}, seat {by}, at {at}"));
}

fn conclude(session: Res<Session<Controls>>, hits: Res<Hits>) -> Result {
    if session.is_done() {
        let result = session.ending().and_then(|ending| ending.result());
        let outcome = result.map(|result| result.verify(session.roster())).transpose()?;
        session.unsaved().iter().for_each(|warning| eprintln!("warning: {warning}"));
        println!("scores {:?}, verified {:?}", hits.0, outcome.map(|it| it.outcome));
    }
    Ok(())
}
