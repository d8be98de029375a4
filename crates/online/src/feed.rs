//! Spectators over WebRTC: a player's feed, and `skidline watch` for a link that names a page.

use std::collections::VecDeque;
use std::process::ExitCode;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use skidline_lobby::Card;
use skidline_net::now;
use skidline_sync::{Node, PublicKey, Roster, SecretKey};
use skidline_terminal::{say, warn};
use skidline_watch::webrtc::{Booth, Channels, Follow, Usher, Venue};
use skidline_watch::{BadLink, Link, OnAir};
use skidline_webrtc::Endpoint;
use skidline_window::grandstand::{HoldBack, REFRESH, WatchArgs, announce};

const SEE_OFF: Duration = Duration::from_secs(2);
/// How long one player has to say which race it is in, before the next is asked.
const TURN: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(next_help_heading = "For spectators")]
pub struct FeedArgs {
    /// Let spectators watch through you, and print a link for them. They can learn your address.
    // It lets others watch. Two spectators took a racer's stall on `world` from 0.35 to 0.36%, and each takes 37
    // kbit/s. It is off since they learn the player's address, and could coach. Turn it on for a race that is meant to
    // be seen. See `journal/watching.md`.
    #[arg(long, group = "feeds", conflicts_with = "relay_only")]
    feed: bool,
    /// The same, through this `skidline serve`. For a league, or a host who gives out no link.
    // It gains the same as `feed`, and is off for the same reasons. Use it where the race has no server of its own.
    // See `journal/watching.md`.
    #[arg(long, value_name = "URL", group = "feeds", conflicts_with = "relay_only", value_parser = crate::serve::http)]
    feed_at: Option<String>,
    #[command(flatten)]
    hold_back: HoldBack,
}

/// How a player feeds its races.
pub struct Feed {
    server: Option<String>,
    hold_back: Duration,
    /// The link that was printed last.
    announced: Option<Follow>,
    /// The last race's.
    on_air: Option<OnAir>,
}

impl FeedArgs {
    pub fn feed(&self) -> Option<Feed> {
        let (server, hold_back) = (self.feed_at.clone(), self.hold_back.span());
        (self.feed || server.is_some()).then_some(Feed {
            server,
            hold_back,
            announced: None,
            on_air: None,
        })
    }
}

impl Feed {
    /// Prints the link to the races of `room`. `server` is the one that their browsers use.
    pub fn announce(
        &mut self,
        player: PublicKey,
        room: &str,
        server: Option<&str>,
    ) -> Option<Follow> {
        let page = self.server.as_deref().or(server)?;
        let follow = Follow { player, venue: Venue::beside(page, page, room) };
        announce(&follow);
        Some(self.announced.insert(follow).clone())
    }

    /// Gives what is to see the node after each tick, and be dropped once that is done.
    /// A feed that can't be opened is no reason not to race.
    pub fn open(
        &mut self,
        card: &Card,
        key: SecretKey,
        roster: &Roster,
    ) -> impl FnMut(&Node) + use<> {
        let follow = self.announced.clone();
        let follow =
            follow.or_else(|| self.announce(key.public(), card.room(), card.introducer.as_deref()));
        // The last race's goes now. It no longer minds the uplink, which this race needs.
        self.on_air = None;
        let opened = follow.context("the race has no link, so give --feed-at").and_then(|follow| {
            Ok(OnAir::of(Booth::open(key, roster, &follow.venue, self.hold_back, card.names().0)?)?)
        });
        let opened = opened.inspect_err(|error| warn!("warning: nobody can watch: {error}")).ok();
        let (on_air, mut observer) = opened.unzip();
        self.on_air = on_air;
        move |node: &Node| observer.iter_mut().for_each(|observer| observer(node))
    }

    /// Waits, after a race, until its spectators have had a moment to get the end.
    pub fn see_off(&self) {
        let until = now() + SEE_OFF;
        while now() < until && self.is_on_air() {
            sleep(REFRESH);
        }
    }

    fn is_on_air(&self) -> bool {
        self.on_air.as_ref().is_some_and(|it| !it.has_ended())
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        while self.is_on_air() {
            sleep(REFRESH);
        }
    }
}

/// The link of each of these players that answers, once one does. They are asked in turn, since they share a mailbox.
fn follow(follows: &[Follow], endpoint: &Endpoint) -> Result<Vec<Link>> {
    say!("Waiting for the race to begin");
    let mut ushers = VecDeque::from_iter(follows.iter().map(|it| Usher::new(endpoint.clone(), it)));
    let mut links = Vec::new();
    while let Some(mut usher) = ushers.pop_front() {
        let (until, mut link) = (now() + TURN, usher.poll(now())?);
        while link.is_none() && now() < until {
            sleep(REFRESH);
            link = usher.poll(now())?;
        }
        links.extend(link);
        ushers.extend(links.is_empty().then_some(usher));
    }
    Ok(links)
}

pub fn watch(args: WatchArgs) -> Result<ExitCode> {
    let (mut follows, mut given) = (Vec::<Follow>::new(), Vec::<Link>::new());
    for text in &args.links {
        match text.parse() {
            Err(BadLink::Malformed) => given.push(text.parse()?),
            follow => follows.push(follow?),
        }
    }
    ensure!(
        follows.iter().all(|it| it.venue == follows[0].venue),
        "the links are to different lobbies or servers"
    );
    let endpoint = follows.first().map(|it| it.venue.enter()).transpose()?;
    let followed = endpoint.as_ref().map(|it| follow(&follows, it)).transpose()?;
    let link = args.joined([followed.unwrap_or_default(), given].concat())?;
    let room = &link.race.to_string()[..24];
    let own = args.server.as_ref().map(|page| Venue::beside(page, page, room));
    let venue = Venue::of(&link).or(own).context("the link names no room to meet in")?;
    let endpoint = endpoint.map_or_else(|| venue.enter(), Ok)?;
    if args.server.is_some() {
        announce(&venue.link(link.clone(), endpoint.key()));
    }
    skidline_window::grandstand::watch(&args, &link, (args.udp(&link)?, Channels::new(endpoint)))
}
