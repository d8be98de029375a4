//! What the players are called, and how that is tied to a result.
//!
//! Racers sign the race's name, and seats by number. So a lobby ends the race's name with a hash of who sits where.

use skidline_sync::{Hash, MAX_SEATS, PerSeat, PublicKey, Racer};

/// What to call the bot in each slot.
pub const BOT_NAMES: [&str; MAX_SEATS] = [
    "Blaze", "Comet", "Dash", "Gecko", "Jinx", "Nitro", "Ripple", "Zippy", "Pickle", "Quasar",
    "Rusty", "Sprocket",
];

/// Names the guests after their seats, and the game's own bots, among the `names` of a race of these `racers`.
pub fn name_the_rest(names: &mut PerSeat<String>, racers: &[Racer]) {
    for (slot, racer) in racers.iter().enumerate() {
        names.0[slot] = match *racer {
            Racer::Seat(_) => continue,
            Racer::Guest(seat, number) => format!("{} +{number}", names[seat]),
            Racer::Bot(_) => format!("{} (bot)", BOT_NAMES[slot]),
        };
    }
}

/// What the name of a race of these players ends with. The keys are fresh, so no two lists with one seal can be sought beforehand.
pub fn seal_of(keys: impl IntoIterator<Item = PublicKey>, names: &PerSeat<String>) -> String {
    let players: String = keys
        .into_iter()
        .zip(&names.0)
        .map(|(key, name)| format!("{key} {} {name}", name.len()))
        .collect();
    Hash::of(players.as_bytes()).to_string()[..32].into()
}
