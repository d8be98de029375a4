//! Someone with no key, who may have overheard the race.

use skidline_sync::Seat;

use crate::Table;
use crate::table::seat;

/// Sends `input` as it is, and then as changes to an overheard datagram. Neither may be noticed.
pub fn intrude(table: &mut Table, input: &[u8]) {
    // A seat could send the same under a good tag.
    crate::codec::round_trip(input);
    let Some((&choice, bytes)) = input.split_first() else { return };
    expect_ignored(table, seat(usize::from(choice) % table.sessions.len()), bytes);
    let (to, genuine) = table.overheard[usize::from(choice) % table.overheard.len()].clone();
    let mut altered = genuine.clone();
    altered.iter_mut().zip(bytes).for_each(|(byte, change)| *byte ^= change);
    // Not `altered != genuine`: the fuzzer watches comparisons, and would learn the real datagram.
    if bytes.iter().take(genuine.len()).any(|&change| change != 0) {
        expect_ignored(table, to, &altered);
    }
    expect_ignored(table, to, &genuine[..bytes.len() % genuine.len()]);
    let bystander = seat((to.index() + 1) % table.sessions.len());
    expect_ignored(table, bystander, &genuine);
}

fn expect_ignored(table: &mut Table, to: Seat, datagram: &[u8]) {
    let state = |table: &Table| {
        let session = &table.sessions[to.index()];
        let insight = session.node().insight();
        (
            insight.streams.held(),
            insight.log.height(),
            session.node().public_key_operations(),
            session.stats(),
        )
    };
    // Handing a session the time is not the stranger's doing.
    table.deliver(to, &[]);
    let before = state(table);
    assert_eq!(table.deliver(to, datagram), None);
    assert_eq!(state(table), before);
}
