use std::collections::BTreeMap;

use skidline_league_client::RELAYS_KEPT;

use super::*;

const PLACES: usize = 12;
const MINUTE_MS: i64 = 60_000;

/// Copies of a league with 600 relays, and its players: each one's place, relays, and when it asked.
struct World {
    copies: Vec<Vec<Pool>>,
    players: Vec<(usize, Vec<String>, i64)>,
    now_ms: i64,
}

impl World {
    fn new() -> World {
        fastrand::seed(1);
        let station = |it: usize| Station {
            name: (it % PLACES).to_string(),
            urls: vec![format!("turn:{it}")],
        };
        let stations = Vec::from_iter((0..600).map(station));
        World { copies: (0..8).map(|_| of(&stations)).collect(), players: Vec::new(), now_ms: 0 }
    }

    /// A player stays for 40 minutes on average, and there come to be 300 for each relay.
    fn pass(&mut self, minutes: usize) {
        for _ in 0..minutes {
            self.now_ms += MINUTE_MS;
            self.players.retain(|_| fastrand::usize(..40) > 0);
            self.players.extend((0..4500).map(|it| (it % PLACES, Vec::new(), i64::MIN / 2)));
            for (place, held, asked_ms) in &mut self.players {
                if self.now_ms - *asked_ms >= RELAYS_KEPT.as_millis() as i64 {
                    let (pool, mut given) =
                        (&self.copies[fastrand::usize(..8)][*place], Vec::new());
                    pool.give(&mut given, Use::Player, (held, Some(&[])), self.now_ms);
                    (*held, *asked_ms) = (given.concat(), self.now_ms);
                }
            }
        }
    }

    fn silence(&self, relay: usize, is_silent: bool) {
        let members = self.copies.iter().map(|it| &it[relay % PLACES].members[relay / PLACES]);
        members.for_each(|it| it.is_silent.store(is_silent, Relaxed));
    }

    /// How many relays are some player's first, and the least and most players that one has, against an even share.
    fn spread(&self) -> (usize, f64, f64) {
        let mut loads = BTreeMap::<_, f64>::new();
        self.players.iter().for_each(|it| *loads.entry(&it.1[0]).or_default() += 1.0);
        let shares = loads.values().map(|it| it * loads.len() as f64 / self.players.len() as f64);
        (loads.len(), shares.clone().fold(f64::MAX, f64::min), shares.fold(0.0, f64::max))
    }
}

#[test]
fn six_hundred_relays_are_evenly_loaded_by_copies_that_share_nothing_also_when_some_die_and_return()
{
    let mut world = World::new();
    for (is_silent, minutes, relays) in
        [(false, 40, 600), (true, 31, 570), (false, 20, 600), (false, 10, 600), (false, 10, 600)]
    {
        (0..30).for_each(|it| world.silence(it, is_silent));
        world.pass(minutes);
        let (used, least, most) = world.spread();
        skidline_terminal::say!("{used} relays have from {least:.2} to {most:.2} of an even load");
        assert!(used == relays && least > 1.0 / 1.3 && most < 1.3);
    }
}
