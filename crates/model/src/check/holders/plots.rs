//! Runs that are written out, for the mutants that the dice seldom catch. Only the liars' marks and halts are drawn.

use skidline_sync::{PerSeat, Seat, Seats};

use super::signed::Group;
use super::signed::Step::{self, *};
use super::world::Opening;
use super::{Design, Findings, play, sample};

fn perform(design: Design, opening: Opening, steps: &[Step]) -> Findings {
    sample(None, 0..500, |mut rng, run| {
        play(design, Opening { seed: rng.u64(..), ..opening.clone() }, steps, run)
    })
}

fn seat(index: usize) -> Seat {
    Seat::new(index).expect("there is such a seat")
}

/// One digit for each.
fn seats(digits: &str) -> Seats {
    digits.bytes().map(|digit| seat((digit - b'0').into())).collect()
}

fn drops(counts: &[(usize, i32)]) -> PerSeat<i32> {
    PerSeat::from_fn(|seat| counts.iter().find(|it| it.0 == seat.index()).map_or(0, |it| it.1))
}

/// The first lives of some seats, and the second lives of some.
fn lives(first: &str, second: &str) -> Group {
    Group([first, second].map(seats))
}

/// A seat that lacks the admission sends the new process its presence.
pub fn an_heir_hears_an_old_presence() -> Findings {
    let (all, everyone) = (Seats::first(6), Seats::first(6).into());
    let opening = Opening { liars: seats("0"), ..Opening::default() };
    let steps = [
        Sign(everyone, 1),
        Give(all, lives("245", ""), 8),
        Report(lives("245", ""), everyone),
        Launch(seat(4)),
        Admit(seat(4)),
        Learn(lives("01235", "012345")),
        Presence(everyone, lives("", "012345")),
        Sign(everyone, 3),
        Give(all, lives("245", ""), 8),
    ];
    perform(Design::on_holders(6).liars(1), opening, &steps)
}

/// So few have had seat 2's input that the liar's two verdicts decide it.
pub fn a_forked_verdict_tips_the_jury() -> Findings {
    let (all, everyone) = (Seats::first(6), Seats::first(6).into());
    let opening =
        Opening { liars: seats("5"), far_side: lives("1235", "012345"), ..Opening::default() };
    let steps = [
        Sign(everyone, 2),
        Give(seats("01345"), lives("1", "1"), 8),
        Give(seats("01345"), lives("2", "2"), 8),
        Give(seats("01345"), lives("3", "3"), 8),
        Give(seats("01234"), lives("4", "4"), 8),
        Report(everyone, everyone),
        Sign(lives("04", ""), 2),
        Give(all, lives("0", "0"), 8),
        Sign(everyone, 1),
        Give(all, lives("01235", "024"), 2),
        Report(everyone, everyone),
    ];
    perform(Design::on_holders(6).forking(), opening, &steps)
}

/// Seat 3 is on the brink when it is named. Then it and another are launched again.
pub fn two_restart_in_a_halt() -> Findings {
    let everyone = Seats::first(4).into();
    let opening = Opening { drops: drops(&[(3, 29)]), ..Opening::default() };
    let steps = [
        Sign(everyone, 1),
        Give(seats("012"), lives("123", ""), 8),
        Name(seats("3"), everyone),
        Sign(everyone, 3),
        Give(seats("3"), everyone, 8),
        Launch(seat(1)),
        Admit(seat(1)),
        Launch(seat(3)),
        Admit(seat(3)),
        Give(seats("012"), lives("", "0123"), 8),
    ];
    perform(Design::on_holders(4), opening, &steps)
}

/// Three seats have an extra delay, and the liar's input reaches only one juror, and the seat that is off the jury.
pub fn poor_lines_lack_an_input() -> Findings {
    let everyone = Seats::first(8).into();
    let opening = Opening { liars: seats("1"), delayed: seats("045"), ..Opening::default() };
    let steps = [
        Sign(everyone, 1),
        Give(seats("1"), lives("03", ""), 1),
        Give(seats("0234567"), everyone, 8),
        Sign(everyone, 1),
        Sign(everyone, 1),
        Give(seats("0234567"), everyone, 8),
        Report(everyone, lives("03", "")),
        Sign(everyone, 1),
    ];
    perform(Design::on_holders(8).liars(1), opening, &steps)
}

/// Seat 0 is on the brink, and its late inputs trickle in while all halt.
pub fn a_strike_beside_drops() -> Findings {
    let (all, everyone) = (Seats::first(4), Seats::first(4).into());
    let opening = Opening {
        liars: seats("2"),
        drops: drops(&[(0, 29)]),
        delayed: seats("12"),
        ..Opening::default()
    };
    let steps = [
        Sign(everyone, 3),
        Give(seats("123"), everyone, 8),
        Sign(everyone, 1),
        Give(all, lives("02", "0123"), 8),
        Give(seats("0"), lives("013", "123"), 1),
        Name(seats("0"), everyone),
        Sign(everyone, 1),
        Sign(everyone, 3),
        Give(seats("0"), lives("13", ""), 1),
        Sign(lives("02", "0123"), 2),
        Give(seats("123"), lives("13", ""), 8),
    ];
    perform(Design::on_holders(4).liars(1), opening, &steps)
}

/// Seat 5 has the word of seat 6, and does not learn that the log has removed that.
pub fn a_removal_is_recorded_unheard() -> Findings {
    let (all, everyone) = (Seats::first(7), Seats::first(7).into());
    let opening = Opening {
        liars: seats("2"),
        drops: drops(&[(1, 29), (6, 30)]),
        doomed: all,
        ..Opening::default()
    };
    let steps = [
        Sign(everyone, 1),
        Sign(everyone, 1),
        Sign(everyone, 1),
        Give(all, everyone, 8),
        Report(lives("126", "01356"), lives("01345", "0245")),
        Name(seats("056"), lives("1234", "0123456")),
        Sign(lives("1234", "0123456"), 3),
        Give(all, everyone, 8),
        Report(everyone, lives("056", "")),
        Record,
        Learn(lives("012346", "0123456")),
    ];
    perform(Design::on_words(7).liars(1), opening, &steps)
}

/// Four jurors hold cells whose verdicts they may not sign yet. Then three seats crash, so that a strike needs all the rest.
pub fn jurors_are_at_their_limit() -> Findings {
    let (all, everyone) = (Seats::first(8), Seats::first(8).into());
    let opening = Opening { lagging: seats("1234"), ..Opening::default() };
    let steps = [
        Sign(everyone, 1),
        Give(all, everyone, 8),
        Sign(everyone, 2),
        Give(all, everyone, 8),
        Report(everyone, lives("0", "")),
        Crash(seats("567").into()),
        Name(seats("567"), everyone),
    ];
    perform(Design::on_promises(8), opening, &steps)
}

/// Seat 0's input reaches only seat 1, which has the three liars' promises. They may then lack it with the rest.
pub fn liars_promise_and_then_lack() -> Findings {
    let everyone = Seats::first(8).into();
    let opening = Opening { liars: seats("567"), ..Opening::default() };
    let steps = [
        Sign(everyone, 1),
        Give(seats("1234567"), everyone, 8),
        Give(seats("0"), lives("1", ""), 8),
        Report(everyone, everyone),
        Sign(everyone, 3),
        Give(seats("1234567"), everyone, 8),
        Report(everyone, everyone),
    ];
    perform(Design::on_promises(8).liars(3), opening, &steps)
}

/// Seat 1 has lacked an input of seat 0's, in a mark that is further on than its acknowledgement reaches.
pub fn a_verdict_is_out_of_reach() -> Findings {
    let (all, everyone, only) = (Seats::first(4), Seats::first(4).into(), |it| lives(it, ""));
    let opening = Opening { liars: seats("3"), ..Opening::default() };
    let flow = |to_1, to_2| {
        let gives = [(all, "0"), (seats(to_1), "1"), (seats(to_2), "2")];
        [Sign(everyone, 1)].into_iter().chain(gives.map(|(of, to)| Give(of, only(to), 8)))
    };
    let flows = [("012", "0123"); 3].into_iter().chain([("12", "123"); 2]);
    let last = [
        Report(only("2"), only("0")),
        Sign(everyone, 1),
        Give(seats("0"), only("1"), 2),
        Report(only("1"), only("0")),
        Give(all, only("12"), 8),
        Report(everyone, everyone),
    ];
    let steps = Vec::from_iter(flows.flat_map(|it| flow(it.0, it.1)).chain(last));
    perform(Design::on_promises(4).liars(1), opening, &steps)
}

/// Seat 1 lacks an input of seat 0's in its last mark. Its next life has that input, and not the mark.
pub fn an_heir_holds_what_was_lacked() -> Findings {
    let (all, everyone, heir) = (Seats::first(4), Seats::first(4).into(), lives("", "1"));
    let opening = Opening { liars: seats("3"), ..Opening::default() };
    let steps = [
        Sign(everyone, 1),
        Give(all, everyone, 8),
        Sign(everyone, 2),
        Give(seats("123"), everyone, 8),
        Launch(seat(1)),
        Give(all, heir, 8),
        Sign(everyone, 1),
        Admit(seat(1)),
        Learn(everyone),
        Give(seats("02"), lives("0", "1"), 8),
        Report(everyone, heir),
        Report(heir, lives("0", "")),
        Give(all, lives("2", "1"), 8),
        Report(everyone, everyone),
    ];
    perform(Design::on_promises(4).liars(1), opening, &steps)
}
