//! The thread that does a member's waiting: for the disk, for the league, and for rivals.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;
use skidline_league_client::{
    self as client, Call, Client, Entry, ICE, Link, Pause, Seeker, Signed, Step, http_client,
};
use skidline_net::{DataFolder, SeatLock, fresh_life};
use skidline_sync::{Life, PROTOCOL_VERSION, SecretKey, Summary};
use skidline_webrtc::Meeting;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio::time::timeout;

use crate::event::Tell;
use crate::folder::Folder;
use crate::outbox::Outbox;
use crate::{Error, Event, Options, Race, ice};

/// An entry that can't be withdrawn in this time soon lapses.
const LEAVING: Duration = Duration::from_secs(3);

pub enum Order {
    Greet,
    Queue { entry: Box<Entry>, calls_seen: u64 },
    LeaveQueue,
    Offer { race: String, link: Link },
    Report { race: String, summary: Summary },
    End { race: String },
    Close,
}

/// Its end of what it shares with the game.
pub struct Line {
    pub orders: UnboundedReceiver<Order>,
    pub races: UnboundedSender<Race>,
    pub tell: Tell,
    pub key: Arc<OnceLock<SecretKey>>,
    pub is_dropped: Arc<AtomicBool>,
}

struct Agent {
    line: Line,
    options: Options,
    client: Client,
    folder: Folder,
    outbox: Outbox,
    calls_told: u64,
    /// What was ordered while it waited for the league.
    put_off: VecDeque<Order>,
}

pub fn run(options: Options, line: Line) {
    let tell = line.tell.clone();
    if let Err(error) = open_and_serve(options, line) {
        tell(Event::Failed(error));
    }
    tell(Event::Closed);
}

fn new_runtime() -> std::io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(1).enable_all().build()
}

fn open_and_serve(options: Options, line: Line) -> Result<(), Error> {
    let (runtime, Options { url, data, league_key, .. }) = (new_runtime()?, &options);
    let new_http = || http_client(options.certificate.as_deref()).map_err(client::Error::from);
    let http = new_http()?;
    let ask = || Ok(runtime.block_on(Client::trusting(http.clone(), url))?.league());
    let folder = Folder::open(data, url, *league_key, ask, line.tell.clone())?;
    line.key.get_or_init(|| folder.key.clone());
    let client = Client::new(http, url, folder.league);
    let courier = client.courier(new_http()?);
    let outbox = Outbox::open(new_runtime()?, courier, &folder);
    let mut agent =
        Agent { line, options, client, folder, outbox, calls_told: 0, put_off: VecDeque::new() };
    match agent.rejoin() {
        Ok(()) => runtime.block_on(agent.serve()),
        Err(error) => agent.tell(Event::Failed(error)),
    }
    agent.client.stop_waiting();
    agent.outbox.see_out(&runtime, || agent.line.is_dropped.load(Relaxed));
    runtime.shutdown_background();
    Ok(())
}

impl Agent {
    fn tell(&self, event: Event) {
        (self.line.tell)(event);
    }

    fn rejoin(&mut self) -> Result<(), Error> {
        let me = self.folder.key.public();
        if let Some(Ok(call)) = self.folder.unfinished().map(|it| self.client.open_call(&it, &me)) {
            let Err(why) = call.roster.check_build(&self.options.build) else {
                // Or this endpoint would take the place of the first launch's, at the introducer.
                let take = |seat| SeatLock::take(&call.roster, seat, fresh_life());
                call.roster.seat_of(&me).map(take).transpose()?;
                return self.call(call, None);
            };
            self.tell(Event::Warning(format!("you can't rejoin your last race, since {why}")));
        }
        self.tell(Event::Ready);
        Ok(())
    }

    async fn serve(&mut self) {
        while let Some(order) = self.line.orders.recv().await {
            self.put_off.push_back(order);
            while let Some(order) = self.put_off.pop_front() {
                if let Err(error) = self.obey(order).await {
                    self.tell(Event::Failed(error));
                }
            }
        }
    }

    async fn obey(&mut self, order: Order) -> Result<(), Error> {
        match order {
            Order::Greet => self.greet().await?,
            Order::Queue { entry, calls_seen } if calls_seen == self.calls_told => {
                self.queue(*entry).await?
            }
            Order::Queue { .. } | Order::LeaveQueue => {}
            Order::Offer { race, link } => self.offer(race, link),
            Order::Report { race, summary } => self.client.report(&race, summary),
            Order::End { race } => self.folder.close(&race),
            Order::Close => self.line.orders.close(),
        }
        Ok(())
    }

    async fn greet(&mut self) -> Result<(), Error> {
        let ask = async {
            let mut pause = Pause::default();
            loop {
                match self.client.about().await {
                    Err(error) if error.is_passing() => (self.line.tell)(Event::HeldUp(error)),
                    about => return about,
                }
                pause.take().await;
            }
        };
        let about = unless_told_to_stop((&mut self.line.orders, &mut self.put_off), ask)
            .await
            .transpose()?;
        self.tell(about.map_or(Event::LeftQueue, |it| Event::Greeted(it.into())));
        Ok(())
    }

    async fn queue(&mut self, entry: Entry) -> Result<(), Error> {
        let entry = Entry {
            life: fresh_life(),
            build: self.options.build.clone(),
            protocol: PROTOCOL_VERSION,
            gave_up: self.folder.last_if_it_has_no_result(),
            only_via: entry.address.is_empty().then(|| ICE.into()).or(entry.only_via),
            ..entry
        };
        self.tell(Event::Waiting);
        let Some((signed, life)) = self.seek(entry).await? else {
            self.tell(Event::LeftQueue);
            return Ok(());
        };
        let call = self.client.open_call(&signed, &self.folder.key.public())?;
        self.folder.keep(&signed, &call.roster)?;
        self.call(call, Some(life))
    }

    /// Gives the call and the life that it names, unless the player leaves first.
    async fn seek(&mut self, entry: Entry) -> Result<Option<(Signed, Life)>, client::Error> {
        let (Line { orders, tell, .. }, key) = (&mut self.line, &self.folder.key);
        let mut seeker = Seeker::new(&self.client, key, entry);
        let ask = async {
            let mut was_held_up = false;
            loop {
                let holdup = match seeker.step().await {
                    Ok(Step::Called(call, life)) => return Ok((call, life)),
                    Ok(Step::Waiting) => None,
                    Err(error) if !error.is("barred") => return Err(error),
                    Ok(Step::HeldUp(error)) | Err(error) => Some(error),
                };
                if std::mem::replace(&mut was_held_up, holdup.is_some()) || was_held_up {
                    tell(holdup.map_or(Event::Waiting, Event::HeldUp));
                }
            }
        };
        if let Some(called) = unless_told_to_stop((orders, &mut self.put_off), ask).await {
            return called.map(Some);
        }
        if let Ok(Err(refusal @ client::Error::Refused(..))) =
            timeout(LEAVING, self.client.leave(key)).await
        {
            // One who stays away from that race would be blamed for it.
            if refusal.is("called")
                && !orders.is_closed()
                && let Step::Called(call, life) = seeker.step().await?
            {
                return Ok(Some((call, life)));
            }
            tell(Event::Warning(refusal.to_string()));
        }
        Ok(None)
    }

    /// Does all that may take time before a race, and gives that to the game.
    fn call(&mut self, call: Call, first_life: Option<Life>) -> Result<(), Error> {
        let (folder, key) = (self.folder.of(call.roster.race())?, self.folder.key.clone());
        let (roster, called_off_at) = self.client.by_own_clock(&call)?;
        let open = || ice::open(&key, self.meeting(), &call, &folder);
        let ice = ice::is_over_ice(&call, &key.public()).then(open).transpose()?;
        let may_be_over = first_life.is_none() && ice.is_some();
        let data = DataFolder::new(&folder);
        let data = if self.options.trace { data.with_trace() } else { data };
        let saved = if may_be_over { data.saved(&roster)? } else { None };
        if saved.is_some() {
            self.folder.close(roster.race());
        }
        self.outbox.expect(roster.race());
        let called_off_at = first_life.and(Some(called_off_at));
        let race = Race { call, roster, folder, called_off_at, data, key, first_life, ice, saved };
        let _the_game_may_have_gone = self.line.races.send(race);
        self.calls_told += 1;
        self.tell(Event::Called);
        Ok(())
    }

    /// What all its races over ICE have in common.
    fn meeting(&self) -> Meeting {
        let Options { url, certificate, hide_address, .. } = &self.options;
        let root = certificate.as_deref().and_then(|it| CertificateDer::from_pem_slice(it).ok());
        let certificate = root.map(|it| it.to_vec());
        Meeting { hide_address: *hide_address, certificate, ..Meeting::new(url, "") }
    }

    fn offer(&self, race: String, link: Link) {
        let (client, key, tell) =
            (self.client.clone(), self.folder.key.clone(), self.line.tell.clone());
        tokio::spawn(async move {
            let mut pause = Pause::default();
            while let Err(error) = client.offer_link(&key, &race, &link).await {
                if !error.is_passing() {
                    return tell(Event::Warning(format!("your link is not shown, since {error}")));
                }
                pause.take().await;
            }
        });
    }
}

/// Any other order is put off until after the work.
async fn unless_told_to_stop<T>(
    (orders, put_off): (&mut UnboundedReceiver<Order>, &mut VecDeque<Order>),
    work: impl Future<Output = T>,
) -> Option<T> {
    let stop = async {
        loop {
            match orders.recv().await {
                None | Some(Order::LeaveQueue) => break,
                Some(Order::Close) => orders.close(),
                Some(order) => put_off.push_back(order),
            }
        }
    };
    let done = tokio::select! { biased; done = work => Some(done), () = stop => None };
    if done.is_none() {
        put_off.retain(|it| !matches!(it, Order::Greet | Order::Queue { .. }));
    }
    done
}
