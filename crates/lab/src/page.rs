//! The report as one HTML page, with no script and nothing to fetch.
//!
//! Every list on it has a ceiling, so its size doesn't depend on the run's. `maud` escapes all text.

mod freeze;
mod race;
mod run;
mod story;
#[cfg(test)]
mod tests;
mod timeline;
mod words;

use std::path::{Path, PathBuf};

use maud::{DOCTYPE, Markup, PreEscaped, html};

use crate::record::{BadFile, Record, SCENARIO_FILE, race_index};
use crate::report::Summary;
use words::clip;

/// The page for the races in `folders`, which come to `summary`. Only the worst are read again.
pub fn render(title: &str, summary: &Summary, folders: &[PathBuf]) -> Result<String, BadFile> {
    let body = match folders {
        [only] => read_race(only, None)?,
        _ => {
            let worst = run::worst_races(summary);
            let folder = |race| folders.iter().find(|folder| race_index(folder) == Some(race));
            html! {
                (run::overview(summary, &worst))
                @for (race, why) in &worst {
                    @if let Some(folder) = folder(*race) { (read_race(folder, Some(why))?) }
                }
            }
        }
    };
    Ok(document(title, body))
}

fn read_race(folder: &Path, chosen_for: Option<&str>) -> Result<Markup, BadFile> {
    race::section(race_index(folder), chosen_for, &Record::read(folder)?)
        .map_err(|error| BadFile::new(&folder.join(SCENARIO_FILE), error))
}

fn document(title: &str, body: Markup) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta http-equiv="Content-Security-Policy"
                    content="default-src 'none'; style-src 'unsafe-inline'; img-src data:";
                meta name="viewport" content="width=device-width, initial-scale=1";
                link rel="icon" href="data:,";
                title { "Skidline report: " (clip(title)) }
                style { (PreEscaped(include_str!("page/page.css"))) }
            }
            body {
                header { h1 { "Skidline report " small { (clip(title)) } } }
                main { (body) }
            }
        }
    };
    page.into_string()
}

/// A word on green or on red.
fn badge(good: bool, text: &str) -> Markup {
    html! { span.badge.good[good].bad[!good] { (text) } }
}
