//! Which names a result vouches for.

use skidline_kart::seal_of;
use skidline_sync::{PerSeat, Roster};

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
