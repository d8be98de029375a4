//! The contests as a Markdown page.

use skidline_lab::figures::Figure;
use skidline_lab::frontier::Model;

use crate::contest::{Contest, Side, TRIAL_SECONDS};
use crate::rival::SETUPS;

const INTRODUCTION: &str = "\
The published `ggrs` 0.13.0 and this library race the same seeds through the same network model, game,
bots, 60 Hz displays and figures, both in virtual time and with a rollback of 2. Our input delay is 6, and
GGRS may have up to 8, or 9 where our lag is more. A race's figure is that of its worst
steady seat ([formats.md](formats.md) defines them). Lag is the mean of the steady seats' medians. Pace and
upload are medians over the races; with under 100 races, p99 is the worst. The bystander figures, as median / p99, are those of
the worst steady seat whose line has no trouble of its own. GGRS signs nothing and is charged no CPU time.

*Skidline* is the default. *Eager* is `Finality::Eager`, which shows frames as they are decided. With it a player who is cut off and
put out can have more than 2 shown frames replaced, so a league refuses it. [With no input delay and a rollback of 8](responsive.md#beside-ggrs) is a table of its own.";

const MODELS: &str = "\
**The server and the oracle are models, and no real product.** They meet the spikes, outages, queues and displays of the same races.
The server is in the best region, has no last mile and never fails. The oracle pays only for the others' inputs to come through a player's own line,
so it is about the least that any design could give. Both have a rollback of 2, but where a column says otherwise. [formats.md](formats.md#the-models) defines them,
and [figures.md](figures.md#beside-a-server) has them for a population of players. Each cell is the lag in frames, the stall as median / p99, and the median freeze.";

const CHOICE: &str = "\
For each scenario GGRS gets the set-up with the least median stall in trials on other seeds, whatever its
lag; `late` may be chosen only where our own median lag is over 8.1 frames. Each cell is the median stall,
then the worst seat's median lag. [The journal](../journal/ggrs.md) has the reasoning.";

pub fn page(contests: &[Contest], command: &str) -> String {
    let count = |side: &Side| side.tally.races;
    let (races, trials) = (count(&contests[0].ours), count(&contests[0].trials[0]));
    let setups = SETUPS.map(|setup| format!("- `{}`: {}.\n", setup.name, setup.about)).concat();
    format!(
        "# Side by side with GGRS and a server\n\n{INTRODUCTION}\n\n\
         This page and its plot, with {races} races of each scenario and {trials} of {TRIAL_SECONDS} s for each trial (or to 5 s past its first fault), are written by:\n\n\
         ```sh\n{command}\n```\n\n\
         ![Stall and freeze of both libraries](images/versus.svg)\n\n{}\n{}\n\
         ## A server and an oracle\n\n{MODELS}\n\n{}\n{}\n\n\
         ## GGRS's set-ups\n\n{CHOICE}\n\n{}\n{setups}",
        results(contests),
        contests.iter().map(notes).collect::<String>(),
        models(contests),
        who_wins(contests),
        trial_results(contests),
    )
}

/// The results alone, without the page's words about the default settings.
pub fn summary(contests: &[Contest]) -> String {
    format!("{}\n{}", results(contests), contests.iter().map(notes).collect::<String>())
}

fn results(contests: &[Contest]) -> String {
    let head = "scenario,library,median stall,p99 stall,median freeze,p99 freeze,\
                bystander stall,bystander freeze,lag in frames,frames/s,upload kbit/s";
    let rows = contests.iter().flat_map(|contest| {
        let ggrs = format!("GGRS `{}`", contest.chosen.name);
        [
            row(&contest.scenario, "Skidline", &contest.ours),
            row("", "Skidline, eager", &contest.eager),
            row("", &ggrs, &contest.theirs),
        ]
    });
    table(head.split(',').map(String::from).collect(), rows)
}

fn row(scenario: &str, library: &str, side: &Side) -> Vec<String> {
    vec![
        scenario.into(),
        library.into(),
        format!("{:.2}%", side.median(Figure::StallPercent)),
        format!("{:.2}%", side.p99(Figure::StallPercent)),
        format!("{:.0} ms", side.median(Figure::FreezeMs)),
        format!("{:.0} ms", side.p99(Figure::FreezeMs)),
        bystanders(side, Figure::BystanderStallPercent, 2, "%"),
        bystanders(side, Figure::BystanderFreezeMs, 0, " ms"),
        format!("{:.2}", side.tally.mean_lag_frames.get()),
        format!("{:.1}", side.median(Figure::Pace)),
        format!("{:.0}", side.median(Figure::UploadKbit)),
    ]
}

/// The median and the 99th percentile, where the scenario has a bystander.
fn bystanders(side: &Side, figure: Figure, digits: usize, unit: &str) -> String {
    match (side.median(figure), side.p99(figure)) {
        (median, _) if median.is_nan() => "-".into(),
        (median, p99) => format!("{median:.digits$} / {p99:.digits$}{unit}"),
    }
}

/// What the table doesn't show: what went wrong, and what a stall figure cost.
fn notes(Contest { scenario, ours, eager, theirs, chosen, .. }: &Contest) -> String {
    let mut notes = Vec::new();
    for (library, side) in [("Skidline", ours), ("Eager Skidline", eager), ("GGRS", theirs)] {
        let races = side.tally.races;
        let had = |(what, count)| format!("{library} had {what} in {count} of {races} races.");
        notes.extend(side.mishaps.iter().map(had));
    }
    if theirs.deepest_rollback > chosen.max_rollback {
        notes.push(format!("GGRS rolled back up to {} frames.", theirs.deepest_rollback));
    }
    let dropped = ours.tally.mean_dropped_percent.get();
    if dropped > 0.0 {
        notes.push(format!("Skidline dropped {dropped:.3}% of the steady seats' inputs."));
    }
    let (back, failed) = (ours.tally.rejoins, ours.tally.failed_rejoins);
    if back + failed > 0 {
        let p99 = ours.p99(Figure::RejoinMs);
        notes.push(format!(
            "With Skidline {back} of {} rejoins worked (p99 {p99:.0} ms); GGRS has no rejoin.",
            back + failed
        ));
    }
    if notes.is_empty() {
        String::new()
    } else {
        format!("- **{scenario}**: {}\n", notes.join(" "))
    }
}

fn models(contests: &[Contest]) -> String {
    let models = Model::ALL.map(|it| format!("model {}", it.label()));
    let head = ["scenario", "Skidline", "GGRS"].map(String::from).into_iter().chain(models);
    let cell = |side: &Side| {
        let (lag, freeze) = (side.tally.mean_lag_frames.get(), side.median(Figure::FreezeMs));
        let (stall, p99) = (side.median(Figure::StallPercent), side.p99(Figure::StallPercent));
        format!("{lag:.1}; {stall:.2} / {p99:.2}%; {freeze:.0} ms")
    };
    let rows = contests.iter().map(|it| {
        let sides = [&it.ours, &it.theirs].into_iter().chain(&it.models);
        [it.scenario.clone()].into_iter().chain(sides.map(cell)).collect()
    });
    table(head.collect(), rows)
}

fn who_wins(contests: &[Contest]) -> String {
    // One refresh in a minute is 0.03%.
    const CLEARLY: f64 = 0.04;
    let on = |holds: &dyn Fn(&Contest) -> bool| {
        let names = Vec::from_iter(
            contests.iter().filter(|it| holds(it)).map(|it| format!("`{}`", it.scenario)),
        );
        if names.is_empty() { "none".into() } else { names.join(", ") }
    };
    let stall = |side: &Side| side.median(Figure::StallPercent);
    let saved = |it: &Contest| stall(&it.ours) - stall(&it.models[Model::Server as usize]);
    let lag = |side: &Side| side.tally.mean_lag_frames.get();
    format!(
        "A server can have over a frame less lag than we do on {}. At our lag it stalls less on {}, and more on {}.",
        on(&|it| lag(&it.ours) > lag(&it.models[Model::QuickServer as usize]) + 1.0),
        on(&|it| saved(it) > CLEARLY),
        on(&|it| saved(it) < -CLEARLY),
    )
}

fn trial_results(contests: &[Contest]) -> String {
    let head = ["set-up".into()].into_iter().chain(contests.iter().map(|it| it.scenario.clone()));
    let rows = SETUPS.iter().enumerate().map(|(index, setup)| {
        let cell = |contest: &Contest| {
            let side = &contest.trials[index];
            let bold = if contest.chosen.name == setup.name { "**" } else { "" };
            let (stall, lag) = (Figure::StallPercent, Figure::LagMedianFrames);
            format!("{bold}{:.2}%{bold}, {:.1}", side.median(stall), side.median(lag))
        };
        [format!("`{}`", setup.name)].into_iter().chain(contests.iter().map(cell)).collect()
    });
    table(head.collect(), rows)
}

fn table(head: Vec<String>, rows: impl Iterator<Item = Vec<String>>) -> String {
    let rule = vec!["---".into(); head.len()];
    [head, rule].into_iter().chain(rows).map(|row| format!("| {} |\n", row.join(" | "))).collect()
}
