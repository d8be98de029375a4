//! The contests as an SVG: for each figure a panel, with a pair of bars for each scenario.

use skidline_lab::figures::Figure;

use crate::contest::{Contest, Side};

const WIDTH: f64 = 900.0;
const TOP: f64 = 76.0;
const ROW: f64 = 44.0;
const LINE: f64 = 22.0;
const BAR: f64 = 15.0;
const LONGEST_BAR: f64 = 270.0;
/// Each one's name, and its solid and pale colours.
const LIBRARIES: [(&str, [&str; 2]); 2] =
    [("Skidline", ["#1769aa", "#aecbe1"]), ("GGRS 0.13 at its best", ["#d9730d", "#f2ceaa"])];

struct Panel {
    left: f64,
    title: &'static str,
    figure: Figure,
    decimals: usize,
}

const PANELS: [Panel; 2] = [
    Panel { left: 90.0, title: "Stall, % of refreshes", figure: Figure::StallPercent, decimals: 2 },
    Panel { left: 500.0, title: "Longest freeze, ms", figure: Figure::FreezeMs, decimals: 0 },
];

pub fn svg(contests: &[Contest]) -> String {
    let notes: Vec<String> = contests.iter().filter_map(footnote).collect();
    let notes_top = TOP + ROW * contests.len() as f64 + 4.0;
    let height = notes_top + LINE * notes.len() as f64;
    let mut svg = format!(
        "<svg xmlns=\"http://www.w3.org/2000/svg\" width=\"{WIDTH}\" height=\"{height}\" \
         viewBox=\"0 0 {WIDTH} {height}\" stroke=\"none\" font-family=\"sans-serif\">\n"
    );
    svg += &rect((0.0, 0.0), (WIDTH, height), "#ffffff");
    for ((name, [colour, _]), x) in LIBRARIES.into_iter().zip([90.0, 190.0]) {
        svg += &(rect((x, 14.0), (BAR, BAR), colour) + &text((x + 21.0, 26.0), 13, name));
    }
    svg += &text((500.0, 26.0), 13, "Solid: median race. Pale: 99th percentile. Less is better.");
    for (row, contest) in contests.iter().enumerate() {
        svg += &text((14.0, TOP + ROW * row as f64 + BAR + 5.0), 14, &contest.scenario);
    }
    for (line, note) in notes.iter().enumerate() {
        svg += &text((14.0, notes_top + LINE * line as f64 + 10.0), 13, note);
    }
    svg.extend(PANELS.iter().map(|panel| panel.draw(contests)));
    svg + "</svg>\n"
}

/// Bars alone would pass off a race that fell apart as a smooth one.
fn footnote(Contest { scenario, theirs, .. }: &Contest) -> Option<String> {
    let (failed, races) = (theirs.mishaps.values().sum::<usize>(), theirs.tally.races);
    let what = "GGRS crashed, lost or desynced a healthy player";
    (failed > 0).then(|| format!("{scenario}: {what} in {failed} of {races} races."))
}

impl Panel {
    fn draw(&self, contests: &[Contest]) -> String {
        let pairs = || contests.iter().map(|contest| [&contest.ours, &contest.theirs]);
        let most = pairs().flatten().map(|side| side.p99(self.figure)).fold(1.0, f64::max);
        let mut svg = text((self.left, TOP - 14.0), 15, self.title);
        svg += &rect(
            (self.left - 1.0, TOP - 4.0),
            (1.0, ROW * contests.len() as f64 - 4.0),
            "#888888",
        );
        for (row, pair) in pairs().enumerate() {
            for (index, side) in pair.into_iter().enumerate() {
                let y = TOP + ROW * row as f64 + (BAR + 1.0) * index as f64;
                svg += &self.bar(side, y, LONGEST_BAR / most, LIBRARIES[index].1);
            }
        }
        svg
    }

    fn bar(&self, side: &Side, y: f64, scale: f64, [solid, pale]: [&str; 2]) -> String {
        let (median, p99, decimals) =
            (side.median(self.figure), side.p99(self.figure), self.decimals);
        let label = format!("{median:.decimals$} / {p99:.decimals$}");
        rect((self.left, y), (p99 * scale, BAR), pale)
            + &rect((self.left, y), (median * scale, BAR), solid)
            + &text((self.left + p99 * scale + 6.0, y + BAR - 3.0), 12, &label)
    }
}

fn rect((x, y): (f64, f64), (width, height): (f64, f64), fill: &str) -> String {
    format!(
        "<rect x=\"{x:.1}\" y=\"{y:.1}\" width=\"{width:.1}\" height=\"{height:.1}\" \
         fill=\"{fill}\"/>\n"
    )
}

fn text((x, y): (f64, f64), size: u32, words: &str) -> String {
    let words = words.replace('&', "&amp;").replace('<', "&lt;");
    format!(
        "<text x=\"{x:.1}\" y=\"{y:.1}\" font-size=\"{size}\" fill=\"#222222\">{words}</text>\n"
    )
}
