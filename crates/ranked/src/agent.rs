//! The thread that does a member's waiting: for the disk, for the league, and for rivals.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use skidline_league_client::{
    self as client, Call, Client, Entry, ICE, Link, Pause, Seeker, Signed, Step, http_client,
    save_link,
};
use skidline_net::{DataFolder, JoinError, Launch, PHASES, SeatTaken, fresh_life};
use skidline_sync::{Life, PROTOCOL_VERSION, PublicKey, Setup, Summary};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Notify;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio::time::{timeout, timeout_at};

use crate::event::Tell;
use crate::folder::{Folder, Latest};
use crate::ice::Ice;
use crate::outbox::Outbox;
use crate::race::Waits;
use crate::{Error, Event, Options, Race, ice};

/// An entry that can't be withdrawn in this time soon lapses.
const LEAVING: Duration = Duration::from_secs(3);

/// A player who has neither raced nor queued for this long gives back its addresses at the relays.
const IDLE: Duration = Duration::from_secs(60);

pub enum Order {
    Greet,
    Queue { entry: Box<Entry>, calls_seen: u64 },
    LeaveQueue,
    Offer { race: String, link: Link },
    Report { race: String, summary: Summary },
    End { race: String },
    GiveWay,
    Close,
}

/// Its end of what it shares with the game.
pub struct Line {
    pub orders: UnboundedReceiver<Order>,
    pub races: UnboundedSender<Race>,
    pub tell: Tell,
    pub launch: Arc<OnceLock<Launch>>,
    pub is_dropped: Arc<AtomicBool>,
    /// Told when a race may have left one, so that the outbox looks at once.
    pub has_paper: Arc<Notify>,
}

struct Agent {
    line: Line,
    options: Options,
    client: Client,
    folder: Folder,
    outbox: Outbox,
    launch: Launch,
    /// Of this process or an earlier one.
    last_race: Option<String>,
    calls_told: u64,
    is_racing: bool,
    ice: Option<Ice>,
    /// What was ordered while it waited for the league.
    put_off: VecDeque<Order>,
}

pub fn run(options: Options, line: Line) {
    let (tell, launch) = (line.tell.clone(), line.launch.clone());
    if let Err(error) = open_and_serve(options, line) {
        tell(Event::Failed(error));
    }
    launch.get().inspect(|it| it.end());
    tell(Event::Closed);
}

fn new_runtime() -> std::io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(1).enable_all().build()
}

fn open_and_serve(options: Options, mut line: Line) -> Result<(), Error> {
    let (runtime, Options { url, data, league_key, .. }) = (new_runtime()?, &options);
    let new_http = || http_client(options.certificate.as_deref()).map_err(client::Error::from);
    let (http, tell, mut put_off) = (new_http()?, line.tell.clone(), VecDeque::new());
    let meet = || Client::trusting(http.clone(), url);
    let ask = || runtime.block_on(first_meeting(&mut line, &mut put_off, meet));
    let Some(folder) = Folder::open(data, url, *league_key, ask, tell)? else { return Ok(()) };
    // Before the key is bound, or this would take a first launch's place at a relay or the introducer.
    let launch = Launch::begin(folder.key.clone(), &folder.league.0)?;
    line.launch.get_or_init(|| launch.clone());
    let client = Client::new(http, url, folder.league);
    let outbox =
        Outbox::open(new_runtime()?, client.courier(new_http()?), &folder, line.has_paper.clone());
    let (last_race, calls_told, is_racing, ice) = Default::default();
    let mut agent = Agent {
        line,
        options,
        client,
        folder,
        outbox,
        launch,
        last_race,
        calls_told,
        is_racing,
        ice,
        put_off,
    };
    let served = agent.rejoin().and_then(|()| runtime.block_on(agent.serve()));
    let Agent { line, client, folder, outbox, launch, ice, .. } = agent;
    drop(ice);
    // The league may be down for long, and the launch that has the seat may have to be started again.
    let _folder = served.is_ok().then_some(folder);
    if let Err(error) = served {
        launch.end();
        (line.tell)(Event::Failed(error));
    }
    client.stop_waiting();
    outbox.see_out(&runtime, || line.is_dropped.load(Relaxed));
    runtime.shutdown_background();
    Ok(())
}

/// The key that the league says it has. It waits through any outage, unless the member is closed.
async fn first_meeting<F: Future<Output = Result<Client, client::Error>>>(
    Line { orders, tell, .. }: &mut Line,
    put_off: &mut VecDeque<Order>,
    meet: impl Fn() -> F,
) -> Result<Option<PublicKey>, Error> {
    loop {
        match unless_told_to_stop((orders, put_off), patiently(tell, &meet)).await {
            Some(met) => return Ok(Some(met?.league())),
            None if orders.is_closed() => return Ok(None),
            None => tell(Event::LeftQueue),
        }
    }
}

/// Asks until the answer is not one that may pass.
async fn patiently<T, F: Future<Output = Result<T, client::Error>>>(
    tell: &Tell,
    ask: impl Fn() -> F,
) -> Result<T, client::Error> {
    let mut pause = Pause::default();
    loop {
        match ask().await {
            Err(error) if error.is_passing() => tell(Event::HeldUp(error)),
            answer => return answer,
        }
        pause.take().await;
    }
}

impl Agent {
    fn tell(&self, event: Event) {
        (self.line.tell)(event);
    }

    fn rejoin(&mut self) -> Result<(), Error> {
        if let Some(Latest { signed, may_be_on }) = self.folder.latest()
            && let Ok(call) = self.client.open_call(&signed, &self.folder.key.public())
        {
            self.last_race = Some(call.roster.race().into());
            match may_be_on.then(|| call.roster.check_build(&self.options.build)) {
                Some(Ok(())) => return self.call(call, None),
                Some(Err(why)) => self
                    .tell(Event::Warning(format!("you can't rejoin your last race, since {why}"))),
                None => {}
            }
        }
        self.tell(Event::Ready);
        Ok(())
    }

    /// It fails only to make way for a later launch.
    async fn serve(&mut self) -> Result<(), Error> {
        loop {
            let order = match self.put_off.pop_front() {
                None => self.next_order().await,
                order => order,
            };
            let Some(order) = order else { return Ok(()) };
            match self.obey(order).await {
                Err(error @ (Error::Replaced | Error::SeatTaken(_))) => return Err(error),
                Err(error) => self.tell(Event::Failed(error)),
                Ok(()) => {}
            }
        }
    }

    async fn next_order(&mut self) -> Option<Order> {
        if let Some(ice) = &mut self.ice
            && let Some(due) = ice.successor_due()
        {
            if let Ok(order) = timeout_at(due.into(), self.line.orders.recv()).await {
                return order;
            }
            ice.open_successor(self.launch.key(), &self.options);
        }
        if let Ok(order) = timeout(IDLE, self.line.orders.recv()).await {
            return order;
        }
        self.ice.take_if(|_| !self.is_racing);
        self.line.orders.recv().await
    }

    async fn obey(&mut self, order: Order) -> Result<(), Error> {
        match order {
            Order::Greet => self.greet().await?,
            Order::Queue { entry, calls_seen } if calls_seen == self.calls_told => {
                self.queue(*entry).await?
            }
            Order::Queue { .. } | Order::LeaveQueue => {}
            Order::Offer { race, link } => self.offer(race, link)?,
            Order::Report { race, summary } => {
                tracing::info!(target: PHASES, race, summary = %serde_json::json!(summary), "Reported");
                self.client.report(&race, summary)
            }
            Order::End { race } => self.end(&race)?,
            Order::GiveWay => return Err(Error::Replaced),
            Order::Close => self.line.orders.close(),
        }
        Ok(())
    }

    fn end(&mut self, race: &str) -> Result<(), Error> {
        self.is_racing = false;
        // A launch that has all of the seat's links leaves this one nobody to hear from that it is replaced.
        let was_passed_over = self.launch.take_was_passed_over() || self.launch.is_passed_over();
        if was_passed_over && self.folder.has_result(race) != Some(true) {
            return Err(Error::Replaced);
        }
        self.folder.close(race);
        Ok(())
    }

    async fn greet(&mut self) -> Result<(), Error> {
        let ask = patiently(&self.line.tell, || self.client.about());
        let about = unless_told_to_stop((&mut self.line.orders, &mut self.put_off), ask)
            .await
            .transpose()?;
        self.tell(about.map_or(Event::LeftQueue, |it| Event::Greeted(it.into())));
        Ok(())
    }

    async fn queue(&mut self, entry: Entry) -> Result<(), Error> {
        // The other launch has this key's place at the relay.
        if self.launch.is_passed_over() {
            return Err(SeatTaken.into());
        }
        let entry = Entry {
            life: fresh_life(),
            build: self.options.build.clone(),
            protocol: PROTOCOL_VERSION,
            gave_up: self.last_race.clone().filter(|it| self.folder.has_result(it) == Some(false)),
            only_via: entry.address.is_empty().then(|| ICE.into()).or(entry.only_via),
            ..entry
        };
        self.ice = self.ice.take().and_then(Ice::for_the_next_race);
        self.ice
            .take_if(|it| it.is_hidden != self.options.hide_address || !entry.address.is_empty());
        if entry.address.is_empty() && self.ice.is_none() {
            self.ice =
                Some(Ice::open(self.launch.key(), &self.options, self.options.hide_address)?);
        }
        self.tell(Event::Waiting);
        let queued = Instant::now();
        let Some((signed, life)) = self.seek(entry).await? else {
            self.tell(Event::LeftQueue);
            return Ok(());
        };
        let waits = Waits { queued, called: Instant::now(), seated: None };
        let call = self.client.open_call(&signed, &self.folder.key.public())?;
        tracing::info!(target: PHASES, race = call.roster.race(), "Called");
        self.call(call, Some((signed, life, waits)))
    }

    /// Gives the call and the life that it names, unless the player leaves first.
    async fn seek(&mut self, entry: Entry) -> Result<Option<(Signed, Life)>, Error> {
        let (Line { orders, tell, .. }, key) = (&mut self.line, &self.folder.key);
        let mut seeker = Seeker::new(&self.client, key, entry);
        let ice = &mut self.ice;
        let ask = async {
            let (mut was_held_up, mut is_first, mut length) = (false, true, None);
            loop {
                let step = async {
                    if let Some(ice) = ice {
                        give_address(&mut seeker, ice, tell).await?;
                    }
                    if std::mem::take(&mut is_first) {
                        tracing::info!(target: PHASES, "Queued");
                    }
                    seeker.step().await
                };
                let holdup = match step.await {
                    Ok(Step::Called(call, life)) => return Ok((call, life)),
                    Ok(Step::Waiting) => None,
                    Err(error) if !error.is("barred") && !error.is_passing() => {
                        return Err(error.into());
                    }
                    Ok(Step::HeldUp(error)) | Err(error) => Some(error),
                };
                if std::mem::replace(&mut was_held_up, holdup.is_some()) || was_held_up {
                    tell(holdup.map_or(Event::Waiting, Event::HeldUp));
                }
                if let Some(now) = seeker.waiting().filter(|&it| length.replace(it) != Some(it)) {
                    tell(Event::QueueLength(now));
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

    /// Does all that may take time before a race, and gives that to the game. A call that is `fresh` is not on the disk yet.
    fn call(&mut self, call: Call, fresh: Option<(Signed, Life, Waits)>) -> Result<(), Error> {
        let (folder, launch) = (self.folder.of(call.roster.race())?, self.launch.clone());
        let (roster, called_off_at) = self.client.by_own_clock(&call)?;
        let data = DataFolder::new(&folder).with_line_records_in(self.folder.data());
        let data = if self.options.trace { data.with_trace() } else { data };
        let own = ice::own_whereabouts(&call, &launch.key().public());
        if let Some(own) = own.as_ref().filter(|_| fresh.is_none()) {
            // A leaver has let go of the key, and this endpoint would take its links.
            let setup = Setup::new(roster.clone(), launch.key().clone(), fresh_life());
            match launch.seat(setup, data.clone()) {
                Ok(seating) if seating.saved().is_some() => self.folder.close(roster.race()),
                Err(JoinError::SeatTaken(taken)) => return Err(taken.into()),
                Ok(_) | Err(_) => {}
            }
            // Who hid from these rivals stays hidden, however it was launched this time.
            let is_hidden = self.options.hide_address || own.is_hidden();
            self.ice = Some(Ice::open(launch.key(), &self.options, is_hidden)?);
        }
        // The links open while the disk works.
        let link = |it: &mut Ice| it.link(&call, &self.options.url, &folder, fresh.is_none());
        let links = self.ice.as_mut().filter(|_| own.is_some()).map(link).transpose()?;
        fresh.iter().try_for_each(|it| self.folder.keep(&it.0, &call.roster))?;
        let (first_life, waits) = fresh.map(|it| (it.1, it.2)).unzip();
        self.is_racing = true;
        let _that_was_before_this_race = launch.take_was_passed_over();
        self.last_race = Some(roster.race().into());
        self.outbox.expect(roster.race(), Duration::from_secs(call.seconds.into()));
        let called_off_at = first_life.and(Some(called_off_at));
        let race = Race {
            call,
            roster,
            folder,
            called_off_at,
            data,
            launch,
            first_life,
            links,
            waits,
            is_reported: false,
        };
        let _the_game_may_have_gone = self.line.races.send(race);
        self.calls_told += 1;
        self.tell(Event::Called);
        Ok(())
    }

    fn offer(&self, race: String, link: Link) -> std::io::Result<()> {
        let (data, its, tell) =
            (DataFolder::new(self.folder.of(&race)?), link.clone(), self.line.tell.clone());
        tokio::task::spawn_blocking(move || {
            save_link(&data, &its).map_err(|error| tell(Event::Warning(error.to_string())))
        });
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
        Ok(())
    }
}

/// Takes the relays that the league has for this player, and puts its addresses in the entry.
async fn give_address(
    seeker: &mut Seeker,
    ice: &mut Ice,
    tell: &Tell,
) -> Result<(), client::Error> {
    if let Err(error) = ice.set_relays(seeker.relays(&ice.unusable()).await?) {
        tell(Event::Warning(error.to_string()));
    }
    seeker.set_address(ice.whereabouts().await.to_string());
    Ok(())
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
