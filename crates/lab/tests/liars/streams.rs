//! Attacks on how inputs travel: chains, the fields of a run, and what peers say about routes.
//! `journal/attacks.md` tells what each did when it was first tried.

use skidline_lab::figures::Figure;
use skidline_sync::Change;
use skidline_sync::wire::{Message, Part, Proof};

use crate::race::{KILL, Race, seat, settings};

#[test]
fn a_link_that_goes_on_past_a_signed_press_is_half_of_a_proof() {
    let onsets = |it| ["at_s = 1", "at_start = true"].map(|onset| (it, onset));
    for (it, onset) in settings().into_iter().flat_map(onsets) {
        let mut by_link = false;
        let fork = it.lie("link_fork", onset);
        let race = Race::watch(it.network, 5, it.seed, &[&fork], |_, part| {
            if let Part::Gossip(message) = part
                && let Message::Proof(Proof::Inputs(one, other)) = &**message
            {
                let (older, newer) = (one.run.body.last, other.run.body.last);
                by_link |= if older < newer { one } else { other }.same.is_some();
            }
        });
        assert!(by_link, "the press is denied by a link alone");
        assert!(race.cheater().is_some_and(|cheater| race.liars().contains(cheater)));
        race.assert_one_result_at_all_honest();
    }
}

#[test]
fn inputs_are_relayed_though_each_relay_holds_another_chain() {
    for it in settings() {
        let withheld = it.lie("withhold", "at_s = 2, others = [0, 7]");
        let race = it.survived(0, 6, &[&it.lie("private_chains", "at_s = 1"), &withheld]);
        assert_eq!(race.rulings(Change::Suspend), []);
    }
}

#[test]
fn the_longest_runs_allowed_keep_no_seat_from_returning() {
    for it in settings() {
        let withheld = it.lie("withhold", "at_s = 1.5, others = [3]");
        let race = it.survived(0, 9, &[&it.lie("fat_runs", "at_s = 1"), &withheld, KILL]);
        race.assert_back_by(seat(3), 450);
    }
}

/// Had the other values been taken for a frame of the present term, the race would be void.
#[test]
fn inputs_signed_for_another_term_count_for_nothing() {
    for it in settings() {
        let dropout = "{ kind = 'kill', seats = [6], at_s = 2, for_s = 0.5 }";
        let race = it.survived(0, 8, &[&it.lie("false_term", "at_s = 1"), dropout]);
        assert!(!race.rulings(Change::Readmit).is_empty(), "it has had two terms");
    }
}

/// The victim asked nobody to relay. It was suspended, never caught up, and was removed.
#[test]
fn a_link_that_only_seems_to_carry_inputs_is_relayed_around() {
    for it in settings() {
        let race = it.survived(0, 8, &[&it.lie("junk_links", "at_s = 1, others = [3]")]);
        assert!(race.report.figures[Figure::FreezeMs] < 500.0);
    }
}

/// Nobody is ever late for the inputs of a term that is over, but a seat that is behind needs them.
#[test]
fn so_is_one_that_owes_only_the_inputs_of_an_earlier_term() {
    for it in settings() {
        let junk = it.lie("junk_links", "at_s = 2.2, others = [3]");
        let dropout = "{ kind = 'kill', seats = [6], at_s = 2.4, for_s = 0.5 }";
        let kill = "{ kind = 'kill', seats = [3], at_s = 2.1, for_s = 1.2 }";
        let race = it.survived(0, 10, &[&junk, dropout, kill]);
        race.assert_back_by(seat(3), 340);
    }
}

/// The victims asked everyone for whole runs, not just the liar: a third more upload on short links.
#[test]
fn false_links_cost_the_others_no_upload() {
    for it in settings() {
        let links = it.lie("false_links", &format!("at_s = 0, others = {}", it.honest(&[])));
        let upload = |faults: &[&str]| it.survived(0, 5, faults).report.figures[Figure::UploadKbit];
        let (attacked, calm) = (upload(&[&links]), upload(&[]));
        assert!(attacked < 1.1 * calm, "{attacked} against {calm}");
    }
}

#[test]
fn peers_that_pass_nothing_on_do_not_part_two_seats_with_no_link() {
    for it in settings() {
        let cut = "{ kind = 'cut', seats = [0], others = [7], at_s = 2 }";
        let race = it.survived(0, 7, &[&it.lie("black_hole", "at_s = 1"), cut]);
        assert_eq!(race.rulings(Change::Suspend), []);
    }
}

/// Each side is told that the other is in touch, and so believes that it has a quorum.
#[test]
fn claiming_to_hear_across_a_partition_removes_nobody() {
    for it in settings() {
        let far_side = it.honest(&[0, 2, 3]);
        let cut = format!(
            "{{ kind = 'cut', seats = [0, 2, 3], others = {far_side}, at_s = 2, for_s = 8 }}"
        );
        let race = Race::run(it.network, 12, it.seed, &[&it.lie("black_hole", "at_s = 1"), &cut]);
        race.assert_finished_by_all_honest();
    }
}
