//! Memory under a flood. The allocator counts for the whole process, so this is its only test.

use arbitrary::Unstructured;
use peak_alloc::PeakAlloc;
use skidline_fuzz::forger::{Draw, Kind, Liar};
use skidline_fuzz::{Table, stranger};
use skidline_sync::wire::{Part, Span};
use skidline_sync::{Frame, Seat};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const KIB: usize = 1024;
/// Half a flood: a little longer than settled inputs are kept.
const HALF: usize = 18 * 60;
const MOST_MARKS: i32 = 14;
const DATAGRAMS_A_STEP: usize = 8;

/// The most heap that four sessions use in each half of a flood of `attack` at one of them.
fn peaks(mut attack: impl FnMut(&mut Table, &mut Liar, Seat)) -> ([usize; 2], Table) {
    let before = HEAP.current_usage();
    let mut table = Table::new("flood", 4, Frame::NEVER);
    table.run_to(Frame(10));
    let mut liar = Liar::new(&table);
    let peaks = [(); 2].map(|()| {
        HEAP.reset_peak_usage();
        for _ in 0..HALF {
            (0..DATAGRAMS_A_STEP)
                .for_each(|_| attack(&mut table, &mut liar, Seat::new(0).unwrap()));
            table.step();
        }
        HEAP.peak_usage().saturating_sub(before)
    });
    (peaks, table)
}

/// What is wrong with the peaks of one flood.
fn excesses(name: &str, [early, late]: [usize; 2], most: usize) -> Vec<String> {
    println!("{name}: {} KiB, then {} KiB", early / KIB, late / KIB);
    // Keeping 8 bytes of each datagram would show.
    let grows = late >= early + 8 * HALF * DATAGRAMS_A_STEP;
    let faults = [(grows, "keeps growing"), (late >= most, "takes too much")];
    faults.iter().filter(|fault| fault.0).map(|(_, fault)| format!("{name} {fault}")).collect()
}

#[test]
fn no_flood_makes_a_session_keep_growing() {
    let mut noise = blake3::Hasher::new().finalize_xof();
    let mut noise = move || {
        let mut bytes = [0; 256];
        noise.fill(&mut bytes);
        bytes
    };
    // The worst that is known: the longest run there is for every frame, as far ahead as is taken.
    // It goes first because it also fills the table's memo of signatures, which is no session's.
    let (hoard, table) = peaks(|table, liar, to| {
        if table.dead.is_empty() {
            liar.take_over(table);
        }
        // Runs of many marks take the most room, and these repeat those that were signed before.
        let streams = table.sessions[0].node().insight().streams;
        let held = streams.held();
        let last = held[liar.seat] + 1;
        let cell = |back| streams.cell(liar.seat, 0, last - back).copied().unwrap_or_default();
        let marks =
            (0..MOST_MARKS).map(|back| Span { value: cell(back).mark, frames: 1 }).collect();
        let claim = liar.run(0, last, vec![Span { value: 0, frames: MOST_MARKS as u8 }], marks, 0);
        liar.send(table, to, &Part::Inputs(claim).packed());
    });
    let (held, shown) =
        (table.sessions[0].node().insight().streams.held(), table.sessions[0].screen().unwrap().0);
    assert!(shown.0 > 2000 && held[table.liar()] - shown > 3500, "the runs were not taken");
    let (quiet @ [_, calm], _) = peaks(|_, _, _| {});
    // The other ceilings stand on this one, so it needs a limit of its own. A quarter is the rolls
    // of the last three seconds.
    let mut faults = excesses("no flood", quiet, 1088 * KIB);
    faults.extend(excesses("runs far ahead", hoard, calm + 5120 * KIB));

    let (outsider, _) = peaks(|table, _, _| {
        let bytes = noise();
        stranger::intrude(table, &bytes);
        let (to, again) = table.overheard[usize::from(bytes[0]) % table.overheard.len()].clone();
        table.deliver(to, &again);
    });
    faults.extend(excesses("junk and replays", outsider, calm + 128 * KIB));

    // One kind at a time as well, or the first proof or bad signature would stop the rest.
    for kinds in Kind::ALL.chunks(1).chain([&Kind::ALL[..]]) {
        let (peaks, _) = peaks(|table, liar, to| {
            let bytes = noise();
            let kind = kinds[usize::from(bytes[0]) % kinds.len()];
            let part = Draw { bytes: &mut Unstructured::new(&bytes[1..]), table, liar }.part(kind);
            liar.send(table, to, &part);
        });
        // Join requests now earn terms, a dozen in this time, and every session keeps their rulings.
        let admits = kinds.iter().any(|kind| matches!(kind, Kind::JoinRequest));
        let most = calm + if admits { 256 } else { 128 } * KIB;
        faults.extend(excesses(&format!("{kinds:?}"), peaks, most));
    }
    assert!(faults.is_empty(), "{faults:?}");
}
