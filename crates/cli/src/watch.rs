//! `skidline watch`, for feeds on UDP. A link that names a page is for the program that has WebRTC.

use std::process::ExitCode;

use anyhow::Result;
use skidline_launcher::system::die_with;
use skidline_terminal::never_wait_to_print;

use crate::online::{OnlineArgs, hand_over};

#[derive(clap::Args)]
pub struct WatchArgs {
    #[command(flatten)]
    watch: skidline_window::grandstand::WatchArgs,
    /// The process to die with.
    #[arg(long, hide = true)]
    launcher: Option<u32>,
}

pub fn watch(WatchArgs { watch: args, launcher }: WatchArgs) -> Result<ExitCode> {
    if args.needs_page() {
        return hand_over("watch", OnlineArgs { arguments: std::env::args_os().skip(2).collect() });
    }
    never_wait_to_print();
    launcher.map(die_with).transpose()?;
    let link = args.link()?;
    skidline_window::grandstand::watch(&args, &link, args.udp(&link)?)
}
