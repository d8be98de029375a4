//! How the pages say which mode and season they show, and lead to the others.

use maud::{Markup, html};
use skidline_league_client::{Board, unix_ms};

use crate::League;

/// What a link to `board` ends with, after the `rest` of its query. The main mode and the present season need no naming.
pub fn query(league: &League, board: &Board, rest: &[(&str, &str)]) -> String {
    let mode = (board.mode != Board::default().mode).then_some(("mode", &board.mode));
    let season =
        (board.season != league.settings.season(unix_ms())).then_some(("season", &board.season));
    let mut query = form_urlencoded::Serializer::new(String::new());
    let query = query.extend_pairs(rest).extend_pairs(mode).extend_pairs(season).finish();
    if query.is_empty() { query } else { format!("?{query}") }
}

/// Links to the page at `path` on the other boards. A league with one board shows none.
pub fn choice(league: &League, shown: &Board, path: &str, rest: &[(&str, &str)]) -> Markup {
    let modes = league.settings.modes().into_iter().map(|it| it.name);
    let modes = modes.map(|mode| (mode.clone(), Board { mode, ..shown.clone() }));
    let seasons = league.settings.seasons(unix_ms()).into_iter();
    let seasons = seasons.map(|season| (season.clone(), Board { season, ..shown.clone() }));
    let rows = [
        ("mode", &shown.mode, Vec::from_iter(modes)),
        ("season", &shown.season, seasons.collect()),
    ];
    html! {
        @for (kind, its, all) in rows { @if all.iter().any(|it| it.0 != *its) {
            input type="hidden" form="find" name=(kind) value=(its);
            p.faint {
                "In " (kind) " " b { (its) }
                @for (name, board) in all.iter().filter(|it| it.0 != *its) {
                    " · " a href={ (path) (query(league, board, rest)) } { (name) }
                }
            }
        } }
    }
}
