//! The player's connection: the scenario's network, just as a bot in that seat would have it.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc::{Receiver, channel};
use std::thread;
use std::time::Duration;

use skidline_lab::network::Lane;
use skidline_lab::plan::Plan;
use skidline_lab::record::FaultLine;
use skidline_launcher::impaired::{self, Holder, Stamper};
use skidline_launcher::orders::{FaultLog, Orders};
use skidline_net::{Arrival, Transport, Udp};
use skidline_sync::{Seat, Wake};

/// The launcher signals only its children, so this seat has to look for faults of its line itself.
const READ_FAULTS_EVERY: Duration = Duration::from_millis(15);

pub struct Line {
    stamper: Stamper,
    holder: Holder,
    faults: Receiver<Vec<FaultLine>>,
}

impl Line {
    pub fn new(plan: &Plan, orders: &Orders, socket: UdpSocket) -> io::Result<Line> {
        let (stamper, holder) = impaired::line(plan, orders, Udp::new(socket, orders.routes())?)?;
        Ok(Line { stamper, holder, faults: watch(FaultLog::of(orders))? })
    }
}

/// Reads the faults on a thread of its own, since they are on a disk.
fn watch(mut log: FaultLog) -> io::Result<Receiver<Vec<FaultLine>>> {
    let (sender, receiver) = channel();
    thread::Builder::new().spawn(move || {
        while sender.send(log.fresh_lines().unwrap_or_default()).is_ok() {
            thread::sleep(READ_FAULTS_EVERY);
        }
    })?;
    Ok(receiver)
}

impl Transport for Line {
    type Source = SocketAddr;

    fn introduce(&mut self, roster: &skidline_sync::Roster) {
        self.holder.introduce(roster);
    }

    fn send(&mut self, to: Seat, datagram: &[u8]) {
        self.stamper.stamp(Lane::Uplink, to, datagram, |envelope| self.holder.send(to, envelope));
    }

    fn flush(&mut self) {
        self.holder.flush();
    }

    fn receive(&mut self, deliver: impl FnMut(Arrival<SocketAddr>)) -> io::Result<bool> {
        for line in self.faults.try_iter().flatten() {
            self.stamper.apply(&line);
            self.holder.apply(&line);
        }
        self.holder.receive(deliver)
    }

    fn follow(&mut self, seat: Seat, source: SocketAddr) {
        self.holder.follow(seat, source);
    }

    fn relocate(&mut self, locate: impl FnMut(Seat, Option<SocketAddr>) -> Option<SocketAddr>) {
        self.holder.relocate(locate);
    }

    fn wait(&mut self, wake: Wake) -> io::Result<()> {
        self.holder.wait(wake)
    }
}
