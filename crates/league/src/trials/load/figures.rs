//! What a load has seen in some span of time.

use std::time::Duration;

use hdrhistogram::Histogram;
use skidline_terminal::say;

#[derive(Default)]
pub struct Figures {
    pub rosters: u64,
    pub results: u64,
    pub retries: u64,
    /// From wanting a race to holding its roster.
    pub to_roster: Times,
    /// From when a result is due to be sent, to holding its receipt.
    pub to_receipt: Times,
    pub to_page: Times,
}

/// In milliseconds.
pub struct Times(Histogram<u64>);

impl Default for Times {
    fn default() -> Times {
        Times(Histogram::new(3).expect("three digits are allowed"))
    }
}

impl Times {
    pub fn add(&mut self, time: Duration) {
        self.0 += time.as_millis() as u64;
    }
}

impl Figures {
    pub fn add(&mut self, other: &Figures) {
        self.rosters += other.rosters;
        self.results += other.results;
        self.retries += other.retries;
        self.to_roster.0 += &other.to_roster.0;
        self.to_receipt.0 += &other.to_receipt.0;
        self.to_page.0 += &other.to_page.0;
    }

    pub fn print_heading() {
        say!(
            "         per second                  ms to a roster      ms to a receipt     ms to a page"
        );
        say!(
            "  time  rosters results retries pages   p50   p99   most   p50   p99   most   p50   p99   most"
        );
    }

    pub fn print(&self, label: &str, seconds: u64) {
        let [rosters, results, retries, pages] =
            [self.rosters, self.results, self.retries, self.to_page.0.len()].map(|it| it / seconds);
        let times = [&self.to_roster, &self.to_receipt, &self.to_page].map(|Times(it)| {
            let [p50, p99] = [0.5, 0.99].map(|share| it.value_at_quantile(share));
            format!("{p50:5} {p99:5} {:6}", it.max())
        });
        say!("{label:>6} {rosters:8} {results:7} {retries:7} {pages:5} {}", times.join(" "));
    }
}
