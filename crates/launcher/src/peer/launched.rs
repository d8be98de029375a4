//! One process of `skidline race`: a peer behind the scenario's network, switched by the launcher.

use std::fs;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use skidline_lab::game::Playable;
use skidline_lab::plan::Plan;
use skidline_lab::record::{FaultLine, SCENARIO_FILE, trace_file};
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_net::{DataFolder, Peer, Udp, fresh_life, now};
use skidline_sync::{Frame, Tick, Time};
use skidline_terminal::{Flag, never_wait_to_print};
use skidline_watch::{Address, Link};

use super::traced::{TraceFile, Traced};
use super::{Hooks, drive, pass_on};
use crate::impaired::{self, Holder};
use crate::orders::{Bulletin, COMPLAINT_GAP, FaultLog, News, ORDERS, Orders, Who, link_file};
use crate::system::{Cues, die_with, listen_for_cues, take_over};

/// Frames between two reports of progress.
const REPORT_EVERY: i32 = 60;

/// With `feeds`, it leaves a link for spectators in the race's folder.
pub fn launched<G: Playable>(feeds: bool) -> Result<ExitCode> {
    never_wait_to_print();
    let orders = std::env::var(ORDERS).context("only `race` starts this command")?;
    let orders: Orders = serde_json::from_str(&orders)?;
    die_with(orders.launcher_pid)?;

    let Who { seat, restarts, .. } = orders.who;
    let Cues { quit, read_faults } = listen_for_cues()?;
    let mut launcher = LauncherLink::new(&orders, read_faults);
    let trace =
        TraceFile::start_with_tail(&orders.folder.join(trace_file(seat))).context("the trace")?;
    let plan = Plan::new(scenario(&orders)?, Seed(orders.seed)).playing::<G>();
    let data = DataFolder::new(&orders.data);
    let udp = Udp::new(take_over(orders.listen)?, orders.routes())?;
    let (stamper, holder) = impaired::line(&plan, &orders, udp)?;
    if let Ok(Some(saved)) = data.saved(&plan.roster) {
        let is_traced = trace.end_at_once(&saved.statement);
        // The process that saved it may have been killed while a straggler still needed it.
        if saved.is_fresh(&plan.config) {
            let mut racer = Traced::new(&plan, seat, restarts, fresh_life(), TraceFile::nowhere())?;
            racer.racer.recall_result(saved.result)?;
            racer.stamper = Some(stamper);
            launcher.report(News::Ready)?;
            pass_on(racer, holder, &quit, |racer, holder| {
                for line in launcher.faults.fresh_lines()? {
                    holder.apply(&line);
                    apply(racer, &line);
                }
                Ok(())
            })?;
        }
        return Ok(status(is_traced));
    }

    let life = plan.named_life(seat, restarts).unwrap_or_else(fresh_life);
    let mut racer = Traced::new(&plan, seat, restarts, life, trace)?;
    if feeds {
        let feed = racer.feed((orders.listen.ip(), 0).into(), Duration::ZERO)?;
        let link = Link::new(&plan.roster, vec![Address::Udp(feed)]);
        fs::write(orders.folder.join(link_file(seat)), format!("{link}\n"))?;
    }
    racer.stamper = Some(stamper);
    let mut peer = Peer::new(racer, holder, data);
    launcher.read_faults(&mut peer)?;
    launcher.report(News::Ready)?;
    drive(peer, &quit, &mut launcher).map(status)
}

/// A race can't be judged from part of a trace, so the launcher has to know.
fn status(is_traced: bool) -> ExitCode {
    if is_traced { ExitCode::SUCCESS } else { ExitCode::from(2) }
}

fn apply(racer: &mut Traced, line: &FaultLine) {
    racer.racer.apply(now(), line);
    if let Some(stamper) = &mut racer.stamper {
        stamper.apply(line);
    }
}

fn scenario(orders: &Orders) -> Result<Scenario> {
    let path = orders.folder.join(SCENARIO_FILE);
    let text = fs::read_to_string(&path).with_context(|| path.display().to_string())?;
    let mut scenario = Scenario::parse(&text)?;
    scenario.read_recordings(&orders.recordings_in)?;
    Ok(scenario)
}

/// This process's end of what [`orders`](crate::orders) describes.
struct LauncherLink {
    who: Who,
    faults: FaultLog,
    faults_changed: Flag,
    next_report: Frame,
    next_complaint: Time,
    finished: bool,
}

impl LauncherLink {
    fn new(orders: &Orders, faults_changed: Flag) -> LauncherLink {
        let (who, faults) = (orders.who, FaultLog::of(orders));
        LauncherLink {
            who,
            faults,
            faults_changed,
            next_report: Frame(0),
            next_complaint: Time(0),
            finished: false,
        }
    }

    fn report(&self, news: News) -> Result<()> {
        Bulletin { who: self.who, t: now().0, news }.send().context("the launcher is gone")
    }

    fn read_faults(&mut self, peer: &mut Peer<Traced, Holder>) -> Result<()> {
        for line in self.faults.fresh_lines()? {
            peer.transport_mut().apply(&line);
            apply(peer.session_mut(), &line);
        }
        Ok(())
    }
}

impl Hooks<Holder> for LauncherLink {
    fn before_tick(&mut self, peer: &mut Peer<Traced, Holder>) -> Result<()> {
        if self.faults_changed.take() { self.read_faults(peer) } else { Ok(()) }
    }

    fn woken_late(&mut self) -> Result<()> {
        if now() < self.next_complaint {
            return Ok(());
        }
        self.next_complaint = now() + COMPLAINT_GAP;
        self.report(News::WokenLate)
    }

    fn after_tick(&mut self, racer: &Traced, tick: &Tick) -> Result<()> {
        if let Some(frame) = tick.show.filter(|&frame| frame >= self.next_report) {
            self.next_report = frame + REPORT_EVERY;
            self.report(News::Showed(frame))?;
        }
        if !self.finished && racer.racer.has_finished() {
            self.finished = true;
            self.report(News::Finished)?;
        }
        Ok(())
    }
}
