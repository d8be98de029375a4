//! A league, its players, and their races.

use std::path::Path;
use std::time::Duration;

use clap::Parser;
use serde_json::{Value, json};
use skidline_league::trials::Notary;
use skidline_league::{League, Settings};
use skidline_league_client::{
    Client, Credentials, Done, Entry, Error, HandedIn, KeptPaper, PaperKind, Placing, PlayerPage,
    RacePage, RaceState, Receipt, Signed, Standing, WithErrands, http_client,
};
use skidline_net::{fresh_key, fresh_life};
use skidline_protocol::wire::{Decision, Finisher, Ruling};
use skidline_sync::{
    Abandonment, Change, Frame, LateProof, PROTOCOL_VERSION, RaceResult, Roster, Seat, Seats,
    SecretKey, Why,
};
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::{AbortHandle, JoinSet};

use crate::requests::{send, text};

pub struct Field {
    pub copies: [Client; 2],
    pub urls: [String; 2],
    pub settings: Settings,
    tasks: [AbortHandle; 2],
    _folder: TempDir,
}

pub struct Race {
    pub roster: Roster,
    pub call: Signed,
    /// In seat order.
    pub keys: Vec<SecretKey>,
}

impl Field {
    pub async fn open(flags: &str) -> Field {
        Field::open_in(tempfile::tempdir().unwrap(), fresh_database().await, flags).await
    }

    /// Over what is in `folder`, or in `database` if there is one.
    pub async fn open_in(folder: TempDir, database: Option<String>, flags: &str) -> Field {
        let mut settings = settings(flags);
        (settings.data, settings.database) = (folder.path().into(), database);
        let [(a, one, its), (b, other, theirs)] = [start(&settings).await, start(&settings).await];
        Field {
            copies: [one, other],
            urls: [a, b],
            settings,
            tasks: [its, theirs],
            _folder: folder,
        }
    }

    /// Waits for the first note of uptime, which takes a request.
    pub async fn until_up(&self) {
        for copy in &self.copies {
            copy.greet().await.unwrap();
        }
        self.until_found("SELECT id FROM league WHERE up_at > 0").await;
    }

    /// Kills both copies, and starts two others on the same database.
    pub async fn start_again(&mut self, flags: &str) {
        let Settings { data, database, .. } = self.settings.clone();
        self.settings = Settings { data, database, ..settings(flags) };
        self.restart().await;
    }

    /// The same, with the flags that they had.
    pub async fn restart(&mut self) {
        (0..2).for_each(|it| self.kill(it));
        let [(a, one, its), (b, other, theirs)] =
            [start(&self.settings).await, start(&self.settings).await];
        (self.copies, self.urls, self.tasks) = ([one, other], [a, b], [its, theirs]);
    }

    pub fn kill(&self, copy: usize) {
        self.tasks[copy].abort();
    }

    /// A metric that has no labels.
    pub async fn metric(&self, copy: usize, name: &str) -> usize {
        let (all, name) = (text(&self.urls[copy], "/metrics").await, format!("league_{name} "));
        all.lines().find_map(|it| it.strip_prefix(&name)).unwrap().parse().unwrap()
    }

    /// The tickets that could be called.
    pub async fn waiting(&self) -> usize {
        self.metric(0, "waiting").await + self.metric(1, "waiting").await
    }

    pub async fn until_waiting(&self, count: usize) {
        until("so many in the queue", async || self.waiting().await == count).await;
    }

    /// The race of `keys`, of which the first is called after its one request, and so is never given its call.
    pub async fn race_without_the_first(&self, keys: &[SecretKey]) -> Race {
        let first = async {
            self.until_waiting(keys.len() - 1).await;
            self.ask_once(&keys[0]).await;
        };
        let (roster, call) = tokio::join!(first, self.signed_calls(None, &keys[1..])).1.remove(0);
        let mut keys = keys.to_vec();
        keys.sort_by_key(|key| roster.seat_of(&key.public()).unwrap());
        Race { roster, call, keys }
    }

    /// Queues each of `keys`, at one copy or the other, until it is called.
    pub async fn call(&self, keys: &[SecretKey]) -> Vec<Roster> {
        self.signed_calls(None, keys).await.into_iter().map(|it| it.0).collect()
    }

    async fn signed_calls(&self, mode: Option<&str>, keys: &[SecretKey]) -> Vec<(Roster, Signed)> {
        let queue = |(at, key): (usize, &SecretKey)| {
            let (copy, key) = (self.copies[at % 2].clone(), key.clone());
            let entry = Entry { mode: mode.map(String::from), ..entry("<b>Ann") };
            async move {
                loop {
                    if let Some(call) = copy.queue(&key, &entry).await.unwrap() {
                        let roster = copy.open_call(&call, &key.public()).unwrap().roster;
                        assert_eq!(
                            roster.first_life(roster.seat_of(&key.public()).unwrap()),
                            Some(entry.life)
                        );
                        return (roster, call);
                    }
                }
            }
        };
        JoinSet::from_iter(keys.iter().enumerate().map(queue)).join_all().await
    }

    /// Queues a new key from each of these addresses, through a proxy, and gives the addresses in the first race that is called.
    pub async fn call_from(&self, addresses: &[u8]) -> Vec<u8> {
        let queue = |&address: &u8| {
            let headers = [(
                "x-forwarded-for".parse().unwrap(),
                format!("10.0.0.{address}").parse().unwrap(),
            )];
            let http = reqwest::Client::builder()
                .tls_certs_only([])
                .default_headers(headers.into_iter().collect());
            let copy = Client::new(http.build().unwrap(), &self.urls[0], self.copies[0].league());
            let (key, entry) = (fresh_key(), entry(&address.to_string()));
            async move {
                loop {
                    if let Some(call) = copy.queue(&key, &entry).await.unwrap() {
                        return copy.open_call(&call, &key.public()).unwrap().entrants;
                    }
                }
            }
        };
        let first = JoinSet::from_iter(addresses.iter().map(queue)).join_next().await;
        first.unwrap().unwrap().iter().map(|it| it.name.parse().unwrap()).collect()
    }

    /// One request for a race, which gets none. A client would make a second if this one were slow.
    pub async fn ask_once(&self, key: &SecretKey) {
        let (target, body) = ("POST /v1/queue", serde_json::to_vec(&entry("")).unwrap());
        let copy = &self.copies[0];
        let signed = Credentials::sign(key, &copy.league(), copy.now_ms(), target, &body);
        let answer =
            send(&self.urls[0], target, ("authorization", &signed.to_string()), &body).await;
        assert_eq!(answer.0, 202);
    }

    pub async fn race_of(&self, keys: &[SecretKey]) -> Race {
        self.race_in(None, keys).await
    }

    pub async fn race_in(&self, mode: Option<&str>, keys: &[SecretKey]) -> Race {
        let (roster, call) = self.signed_calls(mode, keys).await.remove(0);
        let mut keys = keys.to_vec();
        keys.sort_by_key(|key| roster.seat_of(&key.public()).unwrap());
        Race { roster, call, keys }
    }

    pub async fn race(&self) -> Race {
        self.race_of(&keys(self.settings.seats.into())).await
    }

    pub async fn page(&self, race: &Race) -> RacePage {
        self.copies[0].get(&format!("/v1/races/{}", race.id())).await.unwrap()
    }

    pub async fn until_rated(&self, race: &Race) {
        until("its rating", async || self.page(race).await.state == RaceState::Abandoned).await;
    }

    pub async fn result(&self, race: &Race, result: &RaceResult) -> Result<Receipt, Error> {
        if std::env::var_os("SKIDLINE_TEST_ERRANDS").is_some()
            && let Some(receipt) = self.by_errand(race, result).await
        {
            return Ok(receipt);
        }
        self.copies[0].hand_in_result(&race.keys[0], race.id(), result).await
    }

    /// None if it is too long for that, or is refused.
    pub async fn by_errand(&self, race: &Race, result: &RaceResult) -> Option<Receipt> {
        let (copy, target) = (&self.copies[0], "POST /v1/errands");
        let result = HandedIn { race: race.id().into(), file: result.to_json() };
        let body = json!({ "errands": { "result": result } }).to_string();
        let signed = Credentials::sign(
            &race.keys[0],
            &copy.league(),
            copy.now_ms(),
            target,
            body.as_bytes(),
        );
        let request = http_client(None).unwrap().post(format!("{}/v1/errands", self.urls[0]));
        let answer =
            request.header("authorization", signed.to_string()).body(body).send().await.ok()?;
        let answer: WithErrands<(), Done> =
            serde_json::from_slice(&answer.bytes().await.ok()?).ok()?;
        answer.errands.receipt?.open(&copy.league())
    }

    /// Changes what the one race that has been rated did to each seat.
    pub async fn change_placings(&self, change: impl Fn(&mut Value)) {
        let kept = sqlx::query_scalar("SELECT seats FROM placings");
        let kept: Vec<u8> = kept.fetch_one(&self.pool().await).await.unwrap();
        let kept = miniz_oxide::inflate::decompress_to_vec_zlib(&kept).unwrap();
        let mut kept: Vec<Value> = serde_json::from_slice(&kept).unwrap();
        kept.iter_mut().for_each(|it| change(&mut it["change"]));
        self.sql(&format!("UPDATE placings SET seats = {}", bytes_of(&json!(kept).to_string())))
            .await;
    }

    /// The files of all that the league keeps of it.
    pub async fn papers(&self, race: &Race) -> Vec<Value> {
        let (path, mut files) = (format!("/v1/races/{}/papers", race.id()), Vec::new());
        for paper in self.copies[0].get::<Vec<KeptPaper>>(&path).await.unwrap() {
            files.push(self.copies[0].get(&format!("{path}/{}", paper.name)).await.unwrap());
        }
        files
    }

    /// By the seat whose record it is.
    pub async fn record(&self, race: &Race, record: &Abandonment) -> Result<Receipt, Error> {
        let by = record.verify(&race.roster).map_or(0, |it| it.account.seat.index());
        self.copies[1].hand_in_abandonment(&race.keys[by], race.id(), record).await
    }

    pub async fn proof(&self, race: &Race, proof: &LateProof) -> Result<(Receipt, Signed), Error> {
        let file = proof.to_json().into_bytes();
        self.copies[1].hand_in(&race.keys[1], race.id(), PaperKind::Proof, file).await
    }

    /// In seat order.
    pub async fn placings(&self, race: &Race) -> Vec<Placing> {
        let mut placings = self.page(race).await.placings;
        placings.sort_by_key(|it| race.roster.seat_of(&it.key));
        placings
    }

    /// A digit for each seat, or `-` if it has no place.
    pub async fn places(&self, race: &Race) -> String {
        let digit = |it: &Placing| it.place.map_or("-".into(), |it| it.to_string());
        self.placings(race).await.iter().map(digit).collect()
    }

    /// A client of this league, with someone on its path who gives this answer to all that it asks.
    pub async fn answered_with(&self, answer: impl serde::Serialize) -> Client {
        let answer = serde_json::to_string(&answer).unwrap();
        let url = pose(axum::Router::new().fallback(async move || answer)).await;
        Client::new(http_client(None).unwrap(), &url, self.copies[0].league())
    }

    /// Goes behind the league's back.
    pub async fn sql(&self, sql: &str) {
        self.count(sql).await;
    }

    /// Waits until `sql` gives a row.
    pub async fn until_found(&self, sql: &str) {
        until(sql, async || self.count(sql).await > 0).await;
    }

    pub async fn pool(&self) -> sqlx::AnyPool {
        pool_of(&self.settings).await
    }

    /// Waits until the league has noted that it gave these seats their call.
    pub async fn until_told(&self, race: &Race, seats: Seats) {
        for bit in seats.iter().map(|it| 1 << it.index()) {
            let its = format!("race = '{}' AND kind = 0 AND seats & {bit} > 0", race.id());
            self.until_found(&format!("SELECT race FROM handouts WHERE {its}")).await;
        }
    }

    pub async fn count(&self, sql: &str) -> usize {
        let pool = self.pool().await;
        let rows = sqlx::raw_sql(sqlx::AssertSqlSafe(sql)).fetch_all(&pool).await.unwrap();
        pool.close().await;
        rows.len()
    }

    /// In seat order.
    pub async fn standings(&self, race: &Race) -> Vec<Standing> {
        let mut all = Vec::new();
        for key in &race.keys {
            let path = format!("/v1/players/{}", key.public());
            all.push(self.copies[1].get::<PlayerPage>(&path).await.unwrap().standing);
        }
        all
    }

    /// For each seat, whether its rating, less any fine, is above where it began, below, or just there.
    pub async fn moves(&self, race: &Race) -> String {
        let sign = |it: &Standing| match it.rating - it.fine - 25.0 {
            ..-1e-9 => '-',
            1e-9.. => '+',
            _ => '=',
        };
        self.standings(race).await.iter().map(sign).collect()
    }
}

impl Race {
    pub fn id(&self) -> &str {
        self.roster.race()
    }

    pub fn start(&self) -> Notary {
        Notary::start(&self.roster, self.keys.clone(), self.roster.seats())
    }
}

/// The limit only turns a hang into a failure.
pub async fn until(what: &str, has_come: impl AsyncFn() -> bool) {
    for _ in 0..1200 {
        if has_come().await {
            return;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    panic!("this never comes: {what}");
}

pub fn settings(flags: &str) -> Settings {
    let words = format!("league --patience 3600 --rate 100000 {flags}");
    let command = <Settings as clap::CommandFactory>::command().args_override_self(true);
    let mut settings = Settings::parse_from(["league"]);
    let matches = command.get_matches_from(words.split_whitespace());
    clap::FromArgMatches::update_from_arg_matches(&mut settings, &matches).unwrap();
    settings
}

pub async fn serve(settings: &Settings) -> (String, Client) {
    let (url, client, _) = start(settings).await;
    (url, client)
}

async fn start(settings: &Settings) -> (String, Client, AbortHandle) {
    let (league, listener) = (League::open(settings.clone()).await.unwrap(), listen().await);
    let url = format!("http://{}", listener.local_addr().unwrap());
    let client = Client::new(http_client(None).unwrap(), &url, league.public_key());
    (url, client, tokio::spawn(league.serve(listener)).abort_handle())
}

/// On Linux no other test gets its port until this one ends. Players and copies go on asking there once it is closed.
pub async fn listen() -> TcpListener {
    let claim = TcpSocket::new_v4().unwrap();
    claim.set_reuseaddr(true).unwrap();
    claim.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = claim.local_addr().unwrap();
    let claim = Some(claim).filter(|_| cfg!(target_os = "linux"));
    tokio::spawn(async { (claim, std::future::pending::<()>().await) });
    TcpListener::bind(address).await.unwrap()
}

pub async fn pool_of(settings: &Settings) -> sqlx::AnyPool {
    let file = || format!("sqlite://{}", settings.data.join("league.sqlite").display());
    sqlx::AnyPool::connect(&settings.database.clone().unwrap_or_else(file)).await.unwrap()
}

pub async fn fresh_database() -> Option<String> {
    let (server, name) =
        (std::env::var("SKIDLINE_TEST_POSTGRES").ok()?, format!("test_{}", fresh_life()));
    let pool = sqlx::PgPool::connect(&format!("{server}/postgres")).await.unwrap();
    sqlx::raw_sql(sqlx::AssertSqlSafe(format!("CREATE DATABASE {name}")))
        .execute(&pool)
        .await
        .unwrap();
    Some(format!("{server}/{name}"))
}

/// SQL for the bytes of `text`.
pub fn bytes_of(text: &str) -> String {
    format!("unhex('{}')", const_hex::encode(text))
}

pub fn keys(count: usize) -> Vec<SecretKey> {
    (0..count).map(|_| fresh_key()).collect()
}

pub fn entry(name: &str) -> Entry {
    Entry {
        name: name.into(),
        life: fresh_life(),
        build: "test".into(),
        protocol: PROTOCOL_VERSION,
        ..Entry::default()
    }
}

/// Seats, one digit each.
pub fn order(digits: &str) -> Vec<Seat> {
    digits.bytes().map(|digit| Seat::new((digit - b'0').into()).unwrap()).collect()
}

pub fn seats(digits: &str) -> Seats {
    order(digits).into_iter().collect()
}

/// The status and the word with which a request was refused.
pub fn refusal<T: std::fmt::Debug>(answer: Result<T, Error>) -> (u16, String) {
    match answer {
        Err(Error::Refused(status, problem)) => (status.as_u16(), problem.error),
        other => panic!("not refused: {other:?}"),
    }
}

pub fn seat(number: usize) -> Seat {
    Seat::new(number).unwrap()
}

/// Removes `leaver`, which had crossed the line as the last of `no_later` if there are any.
pub fn removal(leaver: Seat, no_later: Option<Seats>) -> Ruling {
    leaving(leaver, no_later.map(|it| (it.without(leaver), Seats::NONE)))
}

/// The same, with the seats that were ahead of it, and those that it may have tied with.
pub fn leaving(leaver: Seat, place: Option<(Seats, Seats)>) -> Ruling {
    let frame = Frame(3630);
    let decisions = vec![Decision { seat: leaver, change: Change::Remove, frame, why: Why::Left }];
    let finisher = place.map(|(ahead, open)| Finisher { seat: leaver, ahead, open });
    Ruling::Record { frame, decisions, finishers: Vec::from_iter(finisher) }
}

pub fn copy_folder(from: &Path, to: &Path) {
    std::fs::create_dir_all(to).unwrap();
    for entry in std::fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.path().is_dir() {
            true => copy_folder(&entry.path(), &to.join(entry.file_name())),
            // Not `fs::copy`, which would keep it read-only.
            false => {
                std::fs::write(to.join(entry.file_name()), std::fs::read(entry.path()).unwrap())
                    .unwrap()
            }
        }
    }
}

/// Serves `router`, and gives its URL.
pub async fn pose(router: axum::Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}
