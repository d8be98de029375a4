//! Seat 1, beside a seat 0 that says what it likes.

use super::*;
use crate::fixture::{checkpoint, seat, seats};

fn company() -> Company {
    let mut company = Company::new(seat(1), seats("012"), 0);
    company.handle_base(&checkpoint(120, 1));
    company
}

fn hear(company: &mut Company, state: u8, role: Role) {
    let (age, base) = (company.age, Bytes::of(&encode(&checkpoint(120, state))));
    company.handle_note(seat(0), Note { age, base, controls: 9, has_ended: false, role });
    company.handle_beat();
}

fn leading(first: i32) -> Role {
    let inputs = vec![FrameInputs::default(); 50];
    Role::Leads { tape: 0, last: Frame(i32::MAX), first: Frame(first), inputs }
}

#[test]
fn a_player_with_another_certified_state_is_no_company() {
    let meets = |state| {
        let mut company = company();
        hear(&mut company, state, leading(121));
        (company.behind().is_some(), company.poll_controls()[seat(0)])
    };
    assert_eq!([1, 2].map(meets), [(true, Some(9)), (false, None)]);
}

#[test]
fn a_lead_that_never_sends_the_next_frame_fills_no_memory_and_is_left_for_good() {
    let mut company = company();
    let firsts = [i32::MIN, i32::MAX].into_iter().chain((122..).step_by(50));
    let follows = Vec::from_iter(firsts.take(600).map(|first| {
        hear(&mut company, 1, leading(first));
        assert_eq!(company.poll_tape(), None);
        company.lead.as_ref().inspect(|it| assert!(it.waiting.len() < 240)).is_some()
    }));
    assert_eq!(follows.iter().rposition(|&it| it), Some(120));
}

#[test]
fn a_follower_that_asks_for_frames_off_the_tape_gets_none() {
    let sent = |next| {
        let mut company = company();
        let follows = Role::Follows { seat: seat(1), tape: 0, next: Frame(next) };
        (0..SECOND).for_each(|_| hear(&mut company, 1, follows.clone()));
        match company.poll_notes(Frame(130), &[FrameInputs::default(); 10]).remove(0).1.role {
            Role::Leads { inputs, .. } => inputs.len(),
            other => panic!("{other:?}"),
        }
    };
    assert_eq!([i32::MIN, 120, 121, 130, 131, i32::MAX].map(sent), [0, 0, 10, 1, 0, 0]);
}
