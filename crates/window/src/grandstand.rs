//! `skidline watch`. The program `skidline` runs it over UDP, and `skidline-online` over WebRTC.

#![deny(clippy::print_stdout, clippy::print_stderr)]
#![allow(missing_docs, reason = "clap would print them as help")]

use std::fmt::Display;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use skidline_net::{DataFile, RosterFile, fresh_key, now, save_result, unless_stuck, write_output};
use skidline_sync::{FRAMES_PER_SECOND, Frame, Time};
use skidline_terminal::{Flag, SIGINT, SIGTERM, print_unsaved, say, warn};
use skidline_watch::{Address, Carrier, LONGEST_HOLD, Link, News, Options, Status, Udp};

use crate::{Key, Stage, Stand, Window};

pub const REFRESH: Duration = Duration::from_micros(1_000_000 / FRAMES_PER_SECOND as u64);

#[derive(clap::Args)]
#[group(skip)]
pub struct WatchArgs {
    /// What a racer or another spectator printed. Several links to one race give it more feeds to try.
    #[arg(required = true, value_name = "LINK")]
    pub links: Vec<String>,
    /// Refuse a link that is not to the race of this roster. Without it, the link says which to trust.
    #[arg(long)]
    roster: Option<PathBuf>,
    /// No window: the race is told in lines of text.
    #[arg(long)]
    headless: bool,
    /// Where to save the result.
    #[arg(long, value_name = "FILE")]
    result: Option<PathBuf>,
    /// How many other spectators to feed. With any, they learn your address.
    #[arg(long, value_name = "N", default_value_t = Options::default().places)]
    places: usize,
    /// The most to upload to them. Each takes about 50.
    #[arg(long, value_name = "KBIT", default_value_t = Options::default().uplink_kbit)]
    uplink_kbit: u32,
    /// Ask and feed from this UDP address, and print a link to it [default: any free port]
    #[arg(long, value_name = "IP:PORT")]
    feed: Option<SocketAddr>,
    /// Also feed browsers, through this `skidline serve`, and print a link for them.
    // It lets browsers, which have no UDP, watch through this spectator; that gain was not measured. It is off since
    // it needs a server, and WebRTC. Give it to pass a race on to browsers. See `journal/watching.md`.
    #[arg(long, value_name = "URL")]
    pub server: Option<String>,
    #[command(flatten)]
    hold_back: HoldBack,
    /// Where to write a [`Report`].
    #[arg(long, hide = true)]
    report: Option<PathBuf>,
}

#[derive(clap::Args)]
#[group(skip)]
pub struct HoldBack {
    /// Keep the feed this far behind, so that nobody can coach from it. At most 120.
    // It keeps a spectator from coaching a racer; that gain was not measured. It is off since every spectator then
    // sees the race that much later, and not about a second behind (`journal/watching.md`). Set it when something is
    // at stake. `journal/attacks-on-the-services.md` has an attempt to get round it.
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u64).range(..=LONGEST_HOLD.as_secs()))]
    hold_back: u64,
}

impl HoldBack {
    pub fn span(&self) -> Duration {
        Duration::from_secs(self.hold_back)
    }
}

/// How it went for one spectator.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub statement: Option<String>,
    /// Its own game came to that result.
    pub confirmed: bool,
    /// The first frame that it showed, and how long after it began.
    pub first: Option<(Frame, Duration)>,
    /// Its refreshes since then, and those in which it had nothing to show.
    pub refreshes: u32,
    pub stalled: u32,
    /// At how many feeds it had a place, and the most spectators that it fed at once.
    pub feeds: u32,
    pub viewers: usize,
}

/// Prints a link for spectators.
pub fn announce(link: &impl Display) {
    say!("Spectators watch with:\n\n    skidline watch {link}\n");
}

impl WatchArgs {
    /// Whether it takes WebRTC.
    pub fn needs_page(&self) -> bool {
        self.server.is_some() || self.links.iter().any(|link| link.trim().starts_with("http"))
    }

    /// The links as one.
    pub fn link(&self) -> Result<Link> {
        self.joined(self.links.iter().map(|it| it.parse()).collect::<Result<_, _>>()?)
    }

    /// The same for `links`, to which those that were given have led.
    pub fn joined(&self, links: Vec<Link>) -> Result<Link> {
        let mut links = links.into_iter();
        let mut link = links.next().context("there is no link")?;
        for other in links {
            ensure!(other.race == link.race, "the links are to different races");
            link.feeds.extend(&other.feeds);
        }
        if let Some(path) = &self.roster {
            let race = Link::new(&RosterFile::read(path)?.roster, Vec::new()).race;
            ensure!(race == link.race, "the link is not to the race of {}", path.display());
        }
        Ok(link)
    }

    /// The socket for feeds that are on UDP.
    pub fn udp(&self, link: &Link) -> Result<Udp> {
        let is_v6 = |feed: &Address| matches!(feed, Address::Udp(SocketAddr::V6(_)));
        let any = match link.feeds.iter().all(is_v6) {
            true => IpAddr::from(Ipv6Addr::UNSPECIFIED),
            false => IpAddr::from(Ipv4Addr::UNSPECIFIED),
        };
        let address = self.feed.unwrap_or((any, 0).into());
        let udp = Udp::bind(address).with_context(|| format!("can't listen on {address}"))?;
        if self.feed.is_some() {
            announce(&Link {
                page: None,
                feeds: vec![Address::Udp(udp.address()?)],
                ..link.clone()
            });
        }
        Ok(udp)
    }
}

/// How long the disk has to take the result.
const SAVING: Duration = Duration::from_secs(10);

/// Watches to the end. The status is 1 if that brought no result.
pub fn watch(args: &WatchArgs, link: &Link, carrier: impl Carrier) -> Result<ExitCode> {
    let quit = Flag::on(&[SIGINT, SIGTERM])?.shared();
    let window = (!args.headless).then(|| Window::open(quit.clone())).transpose();
    let mut window = window.map_err(|error| anyhow!("{error}: add --headless to do without"))?;
    let WatchArgs { places, uplink_kbit, .. } = *args;
    let options = Options { places, uplink_kbit, hold_back: args.hold_back.span() };
    let mut stand = Stand::new(link, carrier, &options, fresh_key().expose_seed(), now());
    let mut commentary =
        Commentary { began: now(), told: 0, is_over: false, report: Report::default() };
    while !quit.load(Relaxed) {
        stand.tick(now());
        commentary.follow(&mut stand, args)?;
        let is_done = stand.spectator.is_done(now());
        match &mut window {
            Some(window) => {
                if window.take_space() {
                    stand.scene.follow_next();
                }
                if window.show(&stand.scene)? == Some(Key::Start) && is_done {
                    break;
                }
            }
            None if is_done => break,
            None => std::thread::sleep(REFRESH),
        }
    }
    if let Some(path) = &args.report {
        write_output(path, &serde_json::to_vec(&commentary.report)?, |_| false)?;
    }
    Ok(if stand.spectator.result().is_some() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Tells the terminal what happens, and keeps count.
struct Commentary {
    began: Time,
    /// How much of the scene's news it has told, and whether the end.
    told: usize,
    is_over: bool,
    report: Report,
}

impl Commentary {
    fn follow(&mut self, stand: &mut Stand<impl Carrier>, args: &WatchArgs) -> Result<()> {
        let (Stand { spectator, scene, .. }, report) = (stand, &mut self.report);
        while let Some(news) = spectator.poll_news() {
            report.feeds += u32::from(matches!(news, News::Fed(_)));
            if matches!(news, News::Fed(_)) { say!("{news}") } else { warn!("{news}") }
        }
        let is_watching = spectator.status() == Status::Watching;
        if let Some(view) = spectator.view().filter(|_| is_watching && report.first.is_none()) {
            report.first = Some((view.frame, now() - self.began));
            say!("Watching from frame {}", view.frame);
        }
        scene.news.iter().skip(self.told).for_each(|(_, news)| say!("{news}"));
        (self.told, report.viewers) = (scene.news.len(), report.viewers.max(spectator.viewers()));
        match &scene.stage {
            _ if self.is_over => {}
            Stage::Over(verdict) => {
                self.is_over = true;
                report.statement = spectator.result().map(|result| result.statement.clone());
                report.confirmed = spectator.has_confirmed();
                let to_save = args.result.as_ref().zip(spectator.result());
                let saved = to_save.map(|(path, result)| {
                    let (its, copy) = (path.clone(), result.clone());
                    unless_stuck(SAVING, move || save_result(&its, &copy))
                        .inspect_err(|_| print_unsaved(DataFile::Result, &result.to_json()))
                        .with_context(|| path.display().to_string())
                });
                // The verdict is told once it is on the disk, and also if the disk refuses it.
                say!("{}", verdict.to_text(&scene.names));
                saved.transpose()?;
            }
            _ if report.first.is_some() => {
                report.refreshes += 1;
                report.stalled += u32::from(!is_watching);
            }
            _ => {}
        }
        Ok(())
    }
}
