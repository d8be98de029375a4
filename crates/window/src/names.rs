//! Ties the players' names to a result.
//!
//! Racers sign the race's name, and seats by number. So a lobby ends the race's name with a hash of who sits where.

use skidline_sync::{Hash, PerSeat, PublicKey, Roster};

/// What the name of a race of these players ends with. The keys are fresh, so no two lists with one seal can be sought beforehand.
pub fn seal_of(keys: impl IntoIterator<Item = PublicKey>, names: &PerSeat<String>) -> String {
    let players: String = keys
        .into_iter()
        .zip(&names.0)
        .map(|(key, name)| format!("{key} {} {name}", name.len()))
        .collect();
    Hash::of(players.as_bytes()).to_string()[..32].into()
}

/// Whether a result of `roster` vouches for these names.
fn are_sealed(names: &PerSeat<String>, roster: &Roster) -> bool {
    roster.race().ends_with(&seal_of(roster.seats().iter().filter_map(|it| roster.key(it)), names))
}

/// The names to put beside a result. A link's are only its writer's word, unless they are sealed.
pub fn beside_result(names: &PerSeat<String>, roster: &Roster) -> PerSeat<String> {
    let are_sealed = are_sealed(names, roster);
    PerSeat::from_fn(|seat| match (&names[seat], format!("Seat {seat}")) {
        (name, plain) if are_sealed || *name == plain => name.clone(),
        (name, plain) => format!("{plain} ({name}?)"),
    })
}

#[cfg(test)]
mod tests;
