//! `skidline race`: the workbench's, with spectators and bare peers beside it.

mod crowd;
#[cfg(target_os = "linux")]
pub mod floor;

use std::path::Path;
use std::process::ExitCode;

use anyhow::Result;
use skidline_lab::plan::Plan;
use skidline_lab::report::Summary;
use skidline_terminal::say;
use skidline_workbench::race::Sideshow;
use skidline_workbench::run::RunArgs;

use crowd::{Crowd, Turnout};

#[derive(clap::Args)]
pub struct RaceArgs {
    #[command(flatten)]
    run: RunArgs,
    #[command(flatten)]
    beside: Beside,
}

#[derive(clap::Args)]
struct Beside {
    /// Also run so many `skidline watch` for each race. They join all through its first half, and must all end with its result.
    // It tests the feed beside a race: 200 all ended with the result, and the racers stalled no more. It is off since
    // each is a process. Turn it on after a change to watching. See "Two hundred processes" in `journal/watching.md`.
    #[arg(long, value_name = "N", default_value_t = 0)]
    spectators: usize,
    /// Hold back no race, however late the machine wakes its peers.
    // It shows what overload does, and that every promise holds in it. It is off since all races then stall. Turn it on to
    // find where a machine breaks. See `journal/density.md`.
    #[arg(long)]
    overload: bool,
    /// Also run bare UDP peers, and models that add the protocol's cryptography, and compare the CPU of the real ones with theirs.
    // It tells the library's CPU from the machine's: a bare peer takes about 0.5% of a core, and a model 0.9%.
    // It is off since its processes add load. Turn it on to measure CPU. See "The floor" in `journal/density.md`.
    #[cfg(target_os = "linux")]
    #[arg(long)]
    floor: bool,
    #[cfg(target_os = "linux")]
    #[arg(skip)]
    bare_peers: Option<floor::Floor>,
    #[arg(skip)]
    crowd: Option<Crowd>,
    #[arg(skip)]
    turnout: Option<Turnout>,
}

pub fn race(args: RaceArgs) -> Result<ExitCode> {
    skidline_workbench::race::race::<skidline_kart::Skidline>(args.run, args.beside)
}

impl Sideshow for Beside {
    fn begin(&mut self, plans: &[Plan], folder: &Path) -> Result<bool> {
        #[cfg(target_os = "linux")]
        if self.floor {
            self.bare_peers = Some(floor::Floor::start(plans)?);
        }
        self.crowd = (self.spectators > 0).then(|| Crowd::gather(plans, folder, self.spectators));
        Ok(self.crowd.is_some())
    }

    /// Spectators don't wait long for their race.
    fn overloads(&self) -> bool {
        self.overload || self.spectators > 0
    }

    fn end(&mut self) -> Result<Vec<(usize, String)>> {
        self.turnout = self.crowd.take().map(Crowd::disperse).transpose()?;
        Ok(self.turnout.iter().flat_map(|turnout| turnout.troubles.clone()).collect())
    }

    fn announce(&mut self, _summary: &Summary) -> Result<()> {
        #[cfg(target_os = "linux")]
        self.bare_peers.take().map(|floor| floor.announce(_summary)).transpose()?;
        self.turnout.iter().for_each(|turnout| say!("\n{turnout}"));
        Ok(())
    }
}
