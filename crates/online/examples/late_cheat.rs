//! `late_cheat URL FOLDER`, for `.ci/browsers`: races once in the league at `URL`, and shows two inputs for one frame once the finish is ruled.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use skidline_league_client::{Client, Entry, ICE, Seeker, Step, http_client};
use skidline_lobby::Card;
use skidline_net::{Arrival, DataFolder, Player, Threads, Transport, fresh_key, fresh_life};
use skidline_protocol::wire::{
    Claim, Header, LinkKey, Mark, Message, Packet, Part, Proof, Run, SigningContext, Span,
};
use skidline_sync::{Frame, Insight, PROTOCOL_VERSION, PerSeat, Seat, Setup, Wake};
use skidline_webrtc::{Endpoint, Meeting, Mesh, Source};

fn main() -> Result<()> {
    let [_, url, folder] = &Vec::from_iter(std::env::args())[..] else {
        anyhow::bail!("usage: late_cheat URL FOLDER");
    };
    let key = fresh_key();
    let entry = Entry {
        name: "Cheat".into(),
        life: fresh_life(),
        build: skidline_kart::BUILD.into(),
        protocol: PROTOCOL_VERSION,
        goes_far: true,
        only_via: Some(ICE.into()),
        ..Entry::default()
    };
    let (call, life) = tokio::runtime::Runtime::new()?.block_on(async {
        let client = Client::trusting(http_client(None)?, url).await?;
        let mut seeker = Seeker::new(&client, &key, entry);
        loop {
            if let Step::Called(signed, life) = seeker.step().await? {
                return anyhow::Ok((client.open_call(&signed, &key.public())?, life));
            }
        }
    })?;
    let me = call.roster.seat_of(&key.public()).context("it has no seat")?;
    let context = SigningContext::new(call.roster.clone());
    let endpoint = Endpoint::open(key.clone(), &Meeting::new(url, call.roster.race()))?;
    let fork = Arc::new(OnceLock::new());
    let cheat = Cheat {
        mesh: Mesh::new(&endpoint, &call.roster),
        links: PerSeat::from_fn(|to| {
            LinkKey::pair(&context, &key, me, to).map(|[out, _]| (out, None))
        }),
        fork: fork.clone(),
        is_finished: false,
    };
    let game = Card::of_roster(&call.roster, call.seconds, std::iter::empty()).game();
    let setup = Setup { config: call.config(), ..Setup::new(call.roster, key.clone(), life) };
    let mut player = Player::start(game, setup, cheat, DataFolder::new(folder), Threads::Two)?;
    player.observe(move |node| {
        let Insight { log, context, .. } = node.insight();
        let claim = |value| {
            let (spans, marks) =
                (vec![Span { value, frames: 1 }], vec![Span { value: Mark::default(), frames: 1 }]);
            let run = Run { term: 0, last: Frame(5), spans, marks, anchor: Default::default() };
            Claim { run: context.sign(&key, me, run), same: None }
        };
        if log.started() {
            fork.get_or_init(|| {
                Part::Gossip(Message::Proof(Proof::Inputs(claim(0), claim(1))).into())
            });
        }
    });
    while !player.is_done() {
        player.refresh(Default::default())?;
        std::thread::sleep(Duration::from_millis(8));
    }
    Ok(())
}

/// From its session's signature on the result on, each datagram has the fork in place of what it said.
struct Cheat {
    mesh: Mesh,
    links: PerSeat<Option<(LinkKey, Option<Header>)>>,
    fork: Arc<OnceLock<Part>>,
    is_finished: bool,
}

impl Transport for Cheat {
    type Source = Source;

    fn send(&mut self, to: Seat, datagram: &[u8]) {
        let (key, last) = self.links[to].as_mut().expect("it has a link to each rival");
        let (header, mut parts) = key.open(datagram, *last).expect("its own session sealed it");
        *last = Some(header);
        self.is_finished |= parts
            .any(|it| matches!(it, Part::Gossip(it) if matches!(*it, Message::Endorsement(..))));
        if !self.is_finished {
            return self.mesh.send(to, datagram);
        }
        let mut packet = Packet::default();
        packet.push(self.fork.get().expect("a race that is over has started"));
        self.mesh.send(to, packet.authenticate(&header, key));
    }

    fn flush(&mut self) {
        self.mesh.flush();
    }

    fn receive(&mut self, deliver: impl FnMut(Arrival<Source>)) -> io::Result<bool> {
        self.mesh.receive(deliver)
    }

    fn follow(&mut self, seat: Seat, source: Source) {
        self.mesh.follow(seat, source);
    }

    fn wait(&mut self, wake: Wake) -> io::Result<()> {
        self.mesh.wait(wake)
    }
}
