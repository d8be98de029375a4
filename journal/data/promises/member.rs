//! One member of a party, for `cups.py`: `member NUMBER LIFE MEMBERS`, in the cup's folder. Build it in crates/party/src/bin, as `member`.
//!
//! It prints all that it sends and gets. It loses datagrams, obeys the file `cut`, and plays back what it has ever sent.

use skidline_net::{DataFolder, Launch, Threads, fresh_key};
use skidline_party::{Contact, Contender, Event, Invitation, Network, Options, OverUdp, Party, To, is_partys};
use skidline_sync::{Frame, Game, PublicKey, Racer, Seat, Seats, SecretKey, Time, Wake};
use std::io::{self, Write};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, net::UdpSocket, thread};

macro_rules! say {
    ($($it:tt)*) => { println!("{:.3} {}", SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64(), format!($($it)*)) };
}

fn key(number: u8) -> SecretKey {
    SecretKey::from_seed([number + 1; 32])
}

fn hex(bytes: &[u8]) -> String {
    data_encoding::HEXLOWER.encode(bytes)
}

struct Sum(usize, u64);

impl Game for Sum {
    type State = (i32, u64);
    type Input = u64;
    fn start(&mut self) -> (i32, u64) {
        (0, self.1)
    }
    fn step(&mut self, state: &mut (i32, u64), frame: Frame, inputs: &[Option<u64>]) {
        let mix = |sum: u64, it: &Option<u64>| sum.wrapping_mul(31).wrapping_add(it.unwrap_or(7));
        *state = (frame.0, inputs.iter().fold(state.1, mix));
    }
    fn order(&self, state: &(i32, u64)) -> Vec<Racer> {
        let couch = |seat: Seat| (1..=seat.index() as u8 % 3).map(move |it| Racer::Guest(seat, it)).chain([Racer::Seat(seat)]);
        let mut racers = Vec::from_iter(Seats::first(self.0).into_iter().flat_map(couch).chain([Racer::Bot(0), Racer::Bot(1)]));
        let turns = (state.1 >> 20) as usize % racers.len();
        racers.rotate_left(turns);
        racers
    }
    fn ranking(&self, state: &(i32, u64)) -> Option<Vec<Seat>> {
        (state.0 >= 200).then(|| self.order(state).into_iter().filter_map(Racer::as_seat).collect())
    }
    fn save(&self, state: &(i32, u64), out: &mut Vec<u8>) {
        out.extend(postcard::to_stdvec(state).unwrap());
    }
    fn load(&self, bytes: &[u8]) -> Option<(i32, u64)> {
        postcard::from_bytes(bytes).ok()
    }
}

struct Line {
    udp: OverUdp,
    me: usize,
    keys: Vec<PublicKey>,
    /// Each member's side.
    sides: Vec<u8>,
    tape: Vec<(usize, Vec<u8>)>,
    file: fs::File,
    dice: u64,
}

impl Network for Line {
    fn introduce(&mut self, party: &Invitation, own: &PublicKey) {
        self.udp.introduce(party, own)
    }
    fn address(&self) -> Vec<u8> {
        self.udp.address()
    }
    fn keep(&mut self, contacts: &[Contact]) {
        self.sides = fs::read("cut").unwrap_or_default();
        self.udp.keep(contacts)
    }
    fn send(&mut self, to: &PublicKey, datagram: &[u8]) {
        let its = self.keys.iter().position(|it| it == to).unwrap();
        self.dice = self.dice.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        let roll = (self.dice >> 33) as usize;
        let mut due = vec![(its, datagram)];
        if is_partys(datagram) {
            self.file.write_all(format!("{its} {}\n", hex(datagram)).as_bytes()).unwrap();
            self.tape.push((its, datagram.into()));
            let (to, old) = &self.tape[roll / 20 % self.tape.len()];
            due.extend((roll % 20 > 14).then_some((*to, &old[..])));
        }
        for (to, datagram) in due {
            if self.sides.get(to) == self.sides.get(self.me) && roll % 20 > 0 {
                self.udp.send(&self.keys[to], datagram)
            }
        }
    }
    fn flush(&mut self) {
        self.udp.flush()
    }
    fn receive(&mut self, deliver: &mut dyn FnMut(&[u8], Time)) -> io::Result<bool> {
        self.udp.receive(deliver)
    }
    fn follow(&mut self, key: &PublicKey, nth: usize) {
        self.udp.follow(key, nth)
    }
    fn sighting(&self, key: &PublicKey) -> Option<Vec<u8>> {
        self.udp.sighting(key)
    }
    fn wait(&mut self, wake: Wake) -> io::Result<()> {
        self.udp.wait(wake)
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let words = Vec::from_iter(std::env::args().skip(1).map(|it| it.parse::<u8>().unwrap()));
    let [me, life, members] = words[..] else { panic!("three numbers") };
    let keys = Vec::from_iter((0..members).map(|it| key(it).public()));
    let number = |key: &PublicKey| keys.iter().position(|it| it == key).unwrap();
    let code = |it: Contender| match it {
        Contender::Player(key) => number(&key),
        Contender::Guest(key, it) => number(&key) + 20 * usize::from(it),
        Contender::Bot(it) => 100 + usize::from(it),
    };
    let file = fs::File::options().create(true).append(true).open(format!("wire-{me}"))?;
    let read = |line: &str| {
        let (to, bytes) = line.split_once(' ')?;
        Some((to.parse().ok()?, data_encoding::HEXLOWER.decode(bytes.as_bytes()).ok()?))
    };
    let tape = fs::read_to_string(format!("wire-{me}"))?.lines().filter_map(read).collect();
    let random = || u64::from(fresh_key().expose_seed()[0]);
    let launch = Launch::begin(key(me), b"party")?;
    let udp = OverUdp::new(UdpSocket::bind("127.0.0.1:0")?)?;
    let line = Line { udp, me: me.into(), keys: keys.clone(), sides: vec![], tape, file, dice: random() };
    let options = Options { name: format!("SECRET-{me}"), cup_races: 16, ..Options::default() };
    let mut party = match fs::read_to_string(format!("back-{me}")).or(fs::read_to_string("back-0")) {
        Ok(text) => Party::join(launch, &text.parse()?, options, line)?,
        Err(_) => Party::host(launch, options, line)?,
    };
    if (me, life) == (0, 0) {
        party.set_settings(b"SECRET-settings")?;
    }
    party.choose(format!("SECRET-{me}-{life}").as_bytes())?;
    party.set_ready(true);
    let (mut loading, mut racing, mut sent, mut seen, mut back) = (None, None, 0, String::new(), String::new());
    for turn in 0u64.. {
        while let Some(event) = party.poll() {
            match event {
                Event::Message { from, bytes } => say!("got {from} {}", bytes.trim_ascii().escape_ascii()),
                Event::Left(place) => say!("left {place}"),
                Event::Joined(place) => say!("joined {place}"),
                Event::CalledOff { waited_for } => {
                    say!("off {:?}", Vec::from_iter(waited_for.iter().map(number)));
                    party.set_ready(true);
                }
                Event::Load(start) => {
                    let (call, delay) = (start.call(), start.config(Default::default()).input_delay);
                    let seats = call.seats.iter().map(|it| format!("{}:{}:{}", number(&it.key), it.choice.escape_ascii(), it.pledge.life));
                    let seats = Vec::from_iter(seats).join(",");
                    say!("load {} {} {} {delay} ={} {seats}", call.hash(), call.number, hex(&start.seed()), call.settings.escape_ascii());
                    loading = Some(Instant::now() + Duration::from_millis(6 * random()));
                }
                Event::Go => {
                    let start = party.last_start().unwrap();
                    let (hash, game) = (start.call().hash(), Sum(start.call().seats.len(), start.seed()[0].into()));
                    say!("go {hash}");
                    racing = Some(party.race(game, DataFolder::new(format!("data-{me}/{hash}")), Threads::Two)?);
                }
                _ => {}
            }
        }
        if loading.take_if(|it| *it < Instant::now()).is_some() {
            party.loaded();
        }
        let is_ending = fs::exists("end")?;
        if !is_ending && party.can_start_with_all() && party.members().len() > 1 {
            party.start().err().inspect(|it| say!("refused {it}"));
        }
        if let Some(player) = &mut racing {
            player.refresh(turn / 20 % 2)?;
        }
        if let Some(player) = racing.take_if(|it| it.is_done()) {
            let start = party.last_start().unwrap();
            match player.ending().and_then(|it| it.result()) {
                Some(result) => {
                    let (statement, seats) = (result.verify(&start.roster())?, &start.call().seats);
                    let contender = |racer: Racer| match racer {
                        Racer::Seat(seat) => Contender::Player(seats[seat.index()].key),
                        Racer::Guest(seat, it) => Contender::Guest(seats[seat.index()].key, it),
                        Racer::Bot(it) => Contender::Bot(it),
                    };
                    let places = Vec::from_iter(statement.placings().into_iter().map(|(it, place)| [code(contender(it)), place.into()]));
                    let removed = Vec::from_iter(statement.removed.iter().map(|it| number(&seats[it.index()].key)));
                    say!("result {} {} [{places:?}, {removed:?}]", start.call().hash(), blake3::hash(format!("{statement:?}").as_bytes()));
                    party.score(result)?;
                }
                None => say!("none {} {:.60}", start.call().hash(), format!("{:?}", player.ending())),
            }
            party.set_ready(true);
        }
        if turn % 10 == 0 {
            let (all, cup) = (party.members(), party.cup());
            let text = format!("SECRET {me} {life} {sent}{}", " ".repeat(sent % 5 * 150));
            if !is_ending && party.send(To::All, text.as_bytes()).is_ok() {
                say!("sent {sent}");
                sent += 1;
            }
            let view = format!(
                "view {:?} | {:?} | {} | {} | {:?}",
                Vec::from_iter(all.iter().map(|it| [number(&it.key), it.place.into()])),
                all.iter().find(|it| it.is_host).map(|it| number(&it.key)),
                party.settings().escape_ascii(),
                cup.raced,
                Vec::from_iter(cup.table.iter().map(|it| {
                    let places = it.places.iter().map(|it| usize::from(it.unwrap_or(0)));
                    Vec::from_iter([code(it.contender), it.points as usize].into_iter().chain(places))
                })),
            );
            if std::mem::replace(&mut seen, view.clone()) != view {
                say!("{view}");
            }
            let way = party.way_back().to_string();
            if std::mem::replace(&mut back, way.clone()) != way {
                fs::write(format!("new-{me}"), way)?;
                fs::rename(format!("new-{me}"), format!("back-{me}"))?;
            }
        }
        thread::sleep(Duration::from_millis(16));
    }
    Ok(())
}
