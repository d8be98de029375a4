//! `skidline replay`: the workbench's, with a window to show the karts in.

use std::process::ExitCode;

use anyhow::Result;
use skidline_kart::Skidline;
use skidline_sync::{Frame, Game, Outcome};
use skidline_terminal::Flag;
use skidline_window::{Scene, Verdict, Window};
use skidline_workbench::replay::{self, Confirmed};

#[derive(clap::Args)]
#[group(skip)]
pub struct ReplayArgs {
    #[command(flatten)]
    files: replay::ReplayArgs,
    /// Once it is confirmed, show the race in a window. The space bar follows the next kart.
    #[arg(long)]
    show: bool,
}

pub fn replay(args: ReplayArgs) -> Result<ExitCode> {
    replay::replay(args.files, |race| if args.show { show(race) } else { Ok(()) })
}

/// Follows the winner, or in a void race the cheater.
fn show(Confirmed { mut race, result, roster }: Confirmed<Skidline>) -> Result<()> {
    let star = match &race.statement.outcome {
        Outcome::Finished { ranking, .. } => ranking[0],
        Outcome::Void { cheater } => *cheater,
    };
    let scene = Scene::new(race.game.clone(), star);
    let verdict = Verdict::of_result(&result, &roster, &scene.names);
    let mut frames = (0..=race.last.0).map(Frame);
    let advance = |scene: &mut Scene| {
        let Some(frame) = frames.next() else { return false };
        let inputs = race.inputs(frame);
        race.game.step(&mut scene.race, frame, &inputs);
        let changes = race.changes.iter().filter(|&&(from, ..)| from == frame);
        changes.for_each(|&(_, seat, change, why)| scene.rule(seat, change, why));
        true
    };
    let mut window = Window::open(Flag::on_interrupt()?.shared())?;
    Ok(window.watch(scene, advance, verdict)?)
}
