//! How far apart two players are, by what each has measured.

use std::collections::{BTreeMap, HashMap};

/// A number for each region's name, so that a pair is compared without any text.
#[derive(Default)]
pub struct Atlas<'a>(HashMap<&'a str, u32>);

/// One player's delays, in milliseconds.
pub struct Place {
    /// By region.
    delays: Vec<(u32, u32)>,
    /// The delay to the nearest, and which that is.
    pub home: Option<(u32, u32)>,
}

impl<'a> Atlas<'a> {
    pub fn place(&mut self, delays: &'a BTreeMap<String, u16>) -> Place {
        let mut delays = Vec::from_iter(delays.iter().map(|(name, &ms)| {
            let next = self.0.len() as u32;
            (*self.0.entry(name).or_insert(next), ms.into())
        }));
        delays.sort_unstable();
        Place { home: delays.iter().map(|&(region, ms)| (ms, region)).min(), delays }
    }
}

impl Place {
    /// One way, by the best region that both have measured. The straight way is seldom longer.
    pub fn delay_ms(&self, other: &Place) -> Option<u32> {
        self.in_common(other).map(|(a, b)| a + b).min()
    }

    /// And it is seldom shorter than the most by which one is further from a region than the other.
    pub fn least_ms(&self, other: &Place) -> Option<u32> {
        self.in_common(other).map(|(a, b)| a.abs_diff(b)).max()
    }

    fn in_common(&self, other: &Place) -> impl Iterator<Item = (u32, u32)> {
        let mut theirs = other.delays.iter().peekable();
        self.delays.iter().filter_map(move |&(region, ms)| {
            while theirs.next_if(|it| it.0 < region).is_some() {}
            Some((ms, theirs.next_if(|it| it.0 == region)?.1))
        })
    }
}
