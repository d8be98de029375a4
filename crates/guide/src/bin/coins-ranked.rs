//! How the released tutorial raced in a league, by `BlockingClient`. Games that followed it must keep working.

include!(concat!(env!("OUT_DIR"), "/unranked.rs"));

use skidline_league_client::{BlockingClient, Entry};
use skidline_net::{create_key, read_key};
use skidline_sync::Status;
use std::{env, path::PathBuf, time::Instant};

fn main() -> Result<(), Failure> {
    let args = Vec::from_iter(env::args().skip(1));
    let [name, url, league_key] = &args[..] else { return race_over_udp() };
    let path = PathBuf::from(format!("{name}.key"));
    let key = read_key(&path).or_else(|_| create_key(&path))?;
    let league = BlockingClient::connect(url, league_key.parse()?, key)?;

    // Queue. Only the rivals that the league picks are told this address.
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    let entry =
        Entry { name: name.clone(), address: socket.local_addr()?.to_string(), ..Entry::default() };
    let called = league.queue(entry, || false)?.ok_or("you left the queue")?;

    // Race, unless too few of them come.
    let (race, called_off_at) = (called.roster.roster.race().to_owned(), called.called_off_at);
    let coins = Coins { seats: called.entrants.len(), frames: called.seconds as i32 * 60 };
    let data = DataFolder::new(format!("coins/{name}/{race}"));
    let mut player = called.start(coins, Config::default(), socket, data.clone())?;
    while player.refresh(Stick::default())?.status == Status::Lobby {
        if Instant::now() > called_off_at {
            player.abandon();
            return Err("too few players came".into());
        }
        thread::sleep(Duration::from_millis(7));
    }
    let played = play(player);

    // Hand in the result, or the record that the race broke off. One who does neither may be blamed for it.
    if let Some(receipt) = league.hand_in(&race, &data)? {
        println!("the league has it as {:?}", receipt.state);
    }
    for (rank, it) in (1..).zip(league.leaderboard()?.players) {
        println!(
            "{rank}. {:8} score {:5.1}, wins {}, races {}",
            it.name, it.score, it.wins, it.races
        );
    }
    played
}
