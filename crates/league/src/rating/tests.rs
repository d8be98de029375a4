use super::*;

fn placed(places: &[u8]) -> Vec<Fate> {
    places.iter().map(|&place| Fate { place: Some(place), ..Fate::default() }).collect()
}

fn gains(fates: &[Fate]) -> Vec<f64> {
    rate(&vec![Form::default(); fates.len()], fates).iter().map(|it| it.rating).collect()
}

#[test]
fn a_draw_moves_both_alike_and_a_team_goes_by_its_best() {
    let draw = gains(&placed(&[1, 1, 3]));
    assert!(draw[0] == draw[1] && draw[1] > 0.0 && draw[2] < 0.0);
    let in_team = |(fate, team)| Fate { team: Some(team), ..fate };
    let teams =
        gains(&Vec::from_iter(placed(&[1, 2, 3, 4]).into_iter().zip([7, 9, 9, 7]).map(in_team)));
    assert!(teams[0] == teams[3] && teams[1] == teams[2] && teams[3] > 0.0 && teams[1] < 0.0);
}

#[test]
fn a_seat_with_no_place_moves_nobody() {
    let with_absentee = [placed(&[1, 2]), vec![Fate::default()]].concat();
    assert_eq!(gains(&with_absentee), [gains(&placed(&[1, 2])), vec![0.0]].concat());
}

#[test]
fn a_fine_is_more_than_the_lead_is_worth_and_is_raced_off() {
    let mut form = Form { uncertainty: LEAST_UNCERTAINTY, ..Form::default() };
    let mut fates = placed(&[1, 2, 3, 4, 5, 6, 7, 8]);
    fates[0].blame = 1.0;
    let changes = rate(&[form; 8], &fates);
    assert!(changes[0].rating - changes[0].fine < changes[7].rating);
    form.apply(&changes[0]);
    (0..200).for_each(|_| form.apply(&changes[1]));
    assert!(form.fine < changes[0].fine / 50.0);
}

#[test]
fn a_change_can_be_undone() {
    let (mut form, change) = (Form::default(), rate(&[Form::default(); 2], &placed(&[1, 2]))[0]);
    form.apply(&change);
    assert_eq!((form.races, form.wins), (1, 1));
    form.amend(&Form::default(), &change, &Change::default());
    assert!(
        (form.score() - Form::default().score()).abs() < 1e-9 && (form.races, form.wins) == (0, 0)
    );
}

/// A new key is rated last, races on among its equals, and only then shows that it had won.
#[test]
fn a_paper_that_is_held_back_gains_little_over_one_that_is_not() {
    let race = |form: &Form, place: u8| {
        let mut forms = [Form { uncertainty: 2.0, ..Form::default() }; 8];
        forms[0] = *form;
        let places = Vec::from_iter([place].into_iter().chain((1..=8).filter(|&it| it != place)));
        rate(&forms, &placed(&places))[0]
    };
    let (new, [last, first]) = (Form::default(), [8, 1].map(|it| race(&Form::default(), it)));
    let (mut late, mut prompt) = (new, new);
    late.apply(&last);
    prompt.apply(&first);
    let mut gains = Vec::new();
    for place in [4, 5].into_iter().cycle().take(60) {
        let mut amended = late;
        amended.amend(&new, &last, &first);
        gains.push((amended.score() - prompt.score()) / (first.rating - last.rating));
        late.apply(&race(&late, place));
        prompt.apply(&race(&prompt, place));
    }
    assert!(gains[0].abs() < 1e-9 && gains.iter().all(|it| it.abs() < 0.1), "{gains:.2?}");
}

/// Races that count and change nothing make a late result seem old. Second results then undo those, and it.
#[test]
fn a_race_is_never_taken_back_for_more_than_it_gave() {
    let (mut form, nothing) = (Form::default(), Change::default());
    let (idle, loss) =
        (Change { place: Some(1), ..nothing }, rate(&[form; 2], &placed(&[2, 1]))[0]);
    let before = form;
    let idlers = [(); 20].map(|()| {
        let before = form;
        form.apply(&idle);
        before
    });
    form.amend(&before, &nothing, &loss);
    idlers.iter().for_each(|before| form.amend(before, &idle, &nothing));
    form.amend(&before, &loss, &nothing);
    assert!(form.races == 0 && form.rating <= before.rating, "{form:?}");
}

#[test]
fn every_form_within_bounds_can_be_rated_alone_or_in_any_team() {
    let extremes = [(1e9, 0.0), (-1e9, 0.0), (1e9, 1e9), (-1e9, 1e9)]
        .map(|(rating, uncertainty)| Form { rating, uncertainty, ..Form::default() }.bounded());
    for (ours, theirs) in extremes.iter().flat_map(|a| extremes.iter().map(move |b| (*a, *b))) {
        for team in 1..8 {
            let forms = Vec::from_iter((0..8).map(|seat| if seat < team { ours } else { theirs }));
            let fate = |seat: u8| Fate {
                place: Some(seat + 1),
                team: Some(u8::from(seat < team)),
                ..Fate::default()
            };
            assert!(rate(&forms, &Vec::from_iter((0..8).map(fate))).iter().all(Change::is_finite));
        }
    }
}

#[test]
fn a_first_race_settles_nothing() {
    let settled = Form { uncertainty: skill::SETTLED, races: 200, ..Form::default() };
    let mut forms = [settled; 8];
    forms[0] = Form::default();
    let changes = rate(&forms, &placed(&[1, 2, 3, 4, 5, 6, 7, 8]));
    forms[0].apply(&changes[0]);
    // An average player wins one such race in eight.
    assert!(forms[0].score() < settled.rating && forms[0].uncertainty > 5.0, "{:?}", forms[0]);
}

#[test]
fn a_rating_that_the_last_release_settled_carries_over_without_a_jump() {
    let stored = Form { rating: 40.0, uncertainty: LEAST_UNCERTAINTY, ..Form::default() };
    let mut form = stored;
    form.apply(&rate(&[stored; 2], &placed(&[1, 2]))[0]);
    assert!(stored.bounded() == stored && form.score() > stored.score(), "{form:?}");
    (0..150).for_each(|_| form.apply(&rate(&[form, stored], &placed(&[1, 1]))[0]));
    assert!((form.uncertainty - skill::SETTLED).abs() < 1e-9, "{form:?}");
}

#[test]
fn a_win_never_costs_rating_and_a_last_place_never_gains_any() {
    let ratings = [-400.0, 0.0, 24.0, 25.0, 60.0, 400.0];
    for (ours, theirs) in ratings.iter().flat_map(|&a| ratings.map(|b| (a, b))) {
        let forms = [ours, theirs].map(|rating| Form { rating, ..Form::default() });
        let changes = rate(&forms, &placed(&[1, 2]));
        assert!(changes[0].rating > -1e-9 && changes[1].rating < 1e-9, "{ours} {theirs}");
    }
}

/// Seat 0 has beaten all. Nothing orders the rest, so nothing says which of the other two teams was second.
#[test]
fn teams_are_rated_against_those_that_their_best_is_known_to_have_beaten() {
    let (first, all) = (Seats::first(1), Seats::first(6));
    let fate = |seat: u8| Fate {
        place: Some(seat.min(1) + 1),
        team: Some(seat % 3),
        pairs: Some(match seat {
            0 => Pairs { ahead: Seats::NONE, behind: all - first },
            _ => Pairs { ahead: first, behind: Seats::NONE },
        }),
        ..Fate::default()
    };
    let gains = gains(&Vec::from_iter((0..6).map(fate)));
    assert!(gains[0] > 0.0 && gains[3] == gains[0], "{gains:?}");
    assert!(gains[1] < 0.0 && [2, 4, 5].iter().all(|&it| gains[it] == gains[1]), "{gains:?}");
}

/// Its first race was closed unrated, and has its result once the player is settled.
#[test]
fn a_late_result_takes_no_uncertainty_below_that_of_a_settled_player() {
    let mut form = Form { uncertainty: skill::SETTLED, races: 6, ..Form::default() };
    let late = Change { place: Some(4), uncertainty: -4.0, ..Change::default() };
    form.amend(&Form::default(), &Change::default(), &late);
    assert_eq!(form.uncertainty, skill::SETTLED);
}
