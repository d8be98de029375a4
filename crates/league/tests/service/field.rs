//! A league, its players, and their races.

use clap::Parser;
use skidline_league::trials::Notary;
use skidline_league::{League, Settings};
use skidline_league_client::{Client, Entry, Error, PlayerPage, RacePage, Standing, http_client};
use skidline_net::{fresh_key, fresh_life};
use skidline_sync::{PROTOCOL_VERSION, Roster, Seat, Seats, SecretKey};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

pub struct Field {
    pub copies: [Client; 2],
    pub urls: [String; 2],
    pub settings: Settings,
    _folder: TempDir,
}

pub struct Race {
    pub roster: Roster,
    /// In seat order.
    pub keys: Vec<SecretKey>,
}

impl Field {
    pub async fn open(flags: &str) -> Field {
        let folder = tempfile::tempdir().unwrap();
        let words = format!("league --patience 3600 --rate 100000 {flags}");
        let command = <Settings as clap::CommandFactory>::command().args_override_self(true);
        let mut settings = Settings::parse_from(["league"]);
        let matches = command.get_matches_from(words.split_whitespace());
        clap::FromArgMatches::update_from_arg_matches(&mut settings, &matches).unwrap();
        (settings.data, settings.database) = (folder.path().into(), fresh_database().await);
        let [(a, one), (b, other)] = [serve(&settings).await, serve(&settings).await];
        Field { copies: [one, other], urls: [a, b], settings, _folder: folder }
    }

    /// Queues each of `keys`, at one copy or the other, until it is called.
    pub async fn call(&self, keys: &[SecretKey]) -> Vec<Roster> {
        let queue = |(at, key): (usize, &SecretKey)| {
            let (copy, key, entry) = (self.copies[at % 2].clone(), key.clone(), entry("<b>Ann"));
            async move {
                loop {
                    if let Some(call) = copy.queue(&key, &entry).await.unwrap() {
                        let roster = copy.open_call(&call, &key.public()).unwrap().roster;
                        assert_eq!(
                            roster.first_life(roster.seat_of(&key.public()).unwrap()),
                            Some(entry.life)
                        );
                        return roster;
                    }
                }
            }
        };
        JoinSet::from_iter(keys.iter().enumerate().map(queue)).join_all().await
    }

    pub async fn race_of(&self, keys: &[SecretKey]) -> Race {
        let roster = self.call(keys).await.remove(0);
        let mut keys = keys.to_vec();
        keys.sort_by_key(|key| roster.seat_of(&key.public()).unwrap());
        Race { roster, keys }
    }

    pub async fn race(&self) -> Race {
        self.race_of(&keys(self.settings.seats.into())).await
    }

    pub async fn page(&self, race: &Race) -> RacePage {
        self.copies[0].get(&format!("/v1/races/{}", race.id())).await.unwrap()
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

async fn serve(settings: &Settings) -> (String, Client) {
    let (league, listener) = (
        League::open(settings.clone()).await.unwrap(),
        TcpListener::bind("127.0.0.1:0").await.unwrap(),
    );
    let url = format!("http://{}", listener.local_addr().unwrap());
    let client = Client::new(http_client(None).unwrap(), &url, league.public_key());
    tokio::spawn(league.serve(listener));
    (url, client)
}

async fn fresh_database() -> Option<String> {
    let (server, name) =
        (std::env::var("SKIDLINE_TEST_POSTGRES").ok()?, format!("test_{}", fresh_life()));
    let pool = sqlx::PgPool::connect(&format!("{server}/postgres")).await.unwrap();
    sqlx::raw_sql(sqlx::AssertSqlSafe(format!("CREATE DATABASE {name}")))
        .execute(&pool)
        .await
        .unwrap();
    Some(format!("{server}/{name}"))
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
