//! Who pulled the plug. Nobody can prove it, since each side says that the other went silent.
//!
//! But the seats that raced on in good faith all handed in a record, all still heard one another, and were too few for a quorum.
//! Each such set that no other seat could join is one explanation, in which everyone else dropped out. It is as likely as those are to do so, by their past.

use super::Form;

/// Anyone's power can fail.
const LEAST_SUSPICION: f64 = 0.01;

/// For each of the seats that were still racing, how likely it is to have dropped out.
///
/// `heard[a]` is None if `a` handed in no record, and otherwise says of each `b` whether `a` still heard it.
/// Those who `owned_up` to being away make no explanation of their own. They are spared only in one that has no need of them.
pub fn blame(
    forms: &[Form],
    heard: &[Option<Vec<bool>>],
    owned_up: &[usize],
    quorum: usize,
) -> Vec<f64> {
    let seats = 0..forms.len();
    let hears = |a: usize, b: usize| heard[a].as_ref().is_some_and(|it| a == b || it[b]);
    let may_have_stayed = Vec::from_iter((0_usize..1 << forms.len()).map(|set| {
        let stayed = seats.clone().filter(|it| set >> it & 1 == 1);
        (set.count_ones() as usize) < quorum
            && stayed.clone().all(|a| stayed.clone().all(|b| hears(a, b)))
    }));
    let (mut blame, mut total) = (vec![0.0; forms.len()], 0.0);
    let away: usize = owned_up.iter().map(|seat| 1 << seat).sum();
    for set in (0..may_have_stayed.len()).filter(|&set| may_have_stayed[set] && set & away == 0) {
        let alone = seats.clone().map(|seat| 1 << seat);
        let may_join: usize = alone.filter(|it| set & it == 0 && may_have_stayed[set | it]).sum();
        // Nobody is held to have dropped out who might as well have stayed.
        if may_join & !away == 0 {
            let set = if may_have_stayed[set | may_join] { set | may_join } else { set };
            let dropped = Vec::from_iter(seats.clone().filter(|it| set >> it & 1 == 0));
            // Squared, or an honest player who meets many quitters shares too much of their blame.
            let chance = |&seat: &usize| forms[seat].suspicion.max(LEAST_SUSPICION).powi(2);
            let weight: f64 = dropped.iter().map(chance).product();
            dropped.iter().for_each(|&seat| blame[seat] += weight);
            total += weight;
        }
    }
    blame.into_iter().map(|weight| weight / total).collect()
}
