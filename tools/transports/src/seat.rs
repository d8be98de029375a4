//! One player as a game would run it: a `Player` with two threads, refreshed at 60 Hz, and no trace.

use std::net::UdpSocket;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use skidline_iroh::iroh::EndpointAddr;
use skidline_iroh::{Node, Relay};
use skidline_kart::{Bot, Skidline};
use skidline_lab::plan::Plan;
use skidline_net::{DataFolder, Player, Route, Threads, Transport, Udp, now};
use skidline_sync::{Ending, FRAMES_PER_SECOND, PerSeat, Seat, Setup, Status, Time};
use skidline_webrtc::{Endpoint, Meeting};

use crate::internet::{SEATS, SERVERS, address};
use crate::race::{CERTIFICATE, INTRODUCER_PORT, ORDERS, Race, Way, port};

const REFRESH: Duration = Duration::from_nanos(1_000_000_000 / FRAMES_PER_SECOND as u64);

/// What a seat prints as it ends.
#[derive(Serialize, Deserialize)]
pub struct Report {
    /// In percent of the measured refreshes.
    pub stall: f64,
    /// The statement, which the seat has verified.
    pub result: String,
}

struct Seated {
    plan: Plan,
    seat: Seat,
    measured: [Time; 2],
}

pub fn run(seat: Seat) -> Result<()> {
    let (race, from): (Race, u64) = serde_json::from_slice(&std::fs::read(ORDERS)?)?;
    let measured = [Time(from), Time(from) + Duration::from_secs(race.seconds)];
    let me = Seated { plan: race.plan()?, seat, measured };
    let (Plan { keys, roster, .. }, server) = (&me.plan, address(SERVERS[0]));
    let report = match race.way {
        Way::Bare | Way::Udp => {
            let routes = PerSeat::from_fn(|it| Route::Pinned(port(it.index())));
            me.race(Udp::new(UdpSocket::bind(port(seat.index()))?, routes)?)
        }
        Way::Iroh => {
            let url = format!("https://{server}").parse()?;
            let certificate = Some(CertificateDer::from_pem_file(CERTIFICATE)?.to_vec());
            let node = Node::bind(&keys[seat], &Relay::At { url, certificate })?;
            node.reach_relay(Duration::from_secs(5));
            let rivals = swap_addresses(seat, &node.address())?;
            me.race(skidline_iroh::Mesh::new(&node, roster, &rivals)?)
        }
        Way::Ice => {
            let meeting = Meeting::new(format!("http://{server}:{INTRODUCER_PORT}"), "race");
            let endpoint = Endpoint::open(keys[seat].clone(), &meeting)?;
            me.race(skidline_webrtc::Mesh::new(&endpoint, roster))
        }
    };
    let report = report.with_context(|| format!("seat {seat} on {:?}", race.way))?;
    println!("{}", serde_json::to_string(&report)?);
    Ok(())
}

/// As a lobby would.
fn swap_addresses(seat: Seat, own: &EndpointAddr) -> Result<Vec<EndpointAddr>> {
    std::fs::write(format!("address-{seat}"), serde_json::to_vec(own)?)?;
    let read = |seat| serde_json::from_slice(&std::fs::read(format!("address-{seat}")).ok()?).ok();
    loop {
        match (0..SEATS).map(read).collect() {
            Some(all) => return Ok(all),
            None => std::thread::sleep(REFRESH),
        }
    }
}

impl Seated {
    fn race(&self, transport: impl Transport + Send + 'static) -> Result<Report> {
        let &Seated { ref plan, seat, measured: [from, until] } = self;
        let setup = Setup::new(plan.roster.clone(), plan.keys[seat].clone(), plan.life(seat, 0));
        let (setup, game) =
            (Setup { config: plan.config.clone(), ..setup }, Skidline::new(plan.rules()));
        let data = DataFolder::new(format!("seat-{seat}"));
        let mut player = Player::start(game, setup, transport, data, Threads::Two)?;
        let mut bot = Bot::new(plan.bot_seed(seat), plan.scenario.game.presses_per_s);
        // Displays are not in step with one another.
        let mut due = now() + plan.start_offset(seat);
        let mut run_until = |player: &mut Player<_>, end| {
            while now() < end && !player.is_done() {
                while due <= now() {
                    due += REFRESH;
                }
                std::thread::sleep(due - now());
                player.refresh(bot.controls(now(), plan.scenario.game.stick_bits))?;
            }
            anyhow::Ok((player.view().status, player.stats().stalled_frames))
        };
        let ends = [run_until(&mut player, from)?, run_until(&mut player, until)?];
        run_until(&mut player, Time(u64::MAX))?;
        let Some(Ending::Finished(result)) = player.ending() else {
            anyhow::bail!("it ended with {:?}", player.ending().map(ToString::to_string));
        };
        let statement = result.verify(&plan.roster)?;
        ensure!(statement.removed.is_empty(), "{:?} were removed", statement.removed);
        for (status, _) in ends {
            let is_racing = matches!(status, Status::Racing | Status::Stalled | Status::Rejoining);
            ensure!(is_racing, "it was measured while its status was {status:?}");
        }
        let stalled = REFRESH * (ends[1].1 - ends[0].1) as u32;
        let stall = 100.0 * stalled.div_duration_f64(until - from);
        Ok(Report { stall, result: format!("{statement:?}") })
    }
}
