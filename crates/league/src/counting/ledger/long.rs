//! Keeps the transaction short, however long the papers are that players have signed.
//!
//! PostgreSQL ends a transaction that idles, all other work waits for SQLite's, and a batch that fails counts as an outage.
//! So a batch takes only so many bytes. A race with long papers is judged outside it, and that draft is filed if the race is still as it was.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use skidline_league_client::unix_ms;

use super::{Case, Filed, Filing, Motion, open, read_pasts};
use crate::database::{Database, json};
use crate::refusal::Refusal;

/// An ordinary paper is 3 kB.
const LONG_BYTES: usize = 256 << 10;
/// A batch that has this much takes no more. A megabyte can take 0.1 s to judge.
const BATCH_BYTES: usize = 4 << 20;

pub struct Draft {
    /// The race's row as it was read. Any filing changes its folio.
    row: String,
    case: Case,
    refusal: Option<Refusal>,
}

impl Draft {
    /// This may take seconds.
    pub fn of(mut case: Case, motion: &Motion, hearing_ms: i64) -> Draft {
        let (row, now) = (json(&case.race), unix_ms());
        let refusal = case.hear(motion, now, hearing_ms).err();
        case.conclude(now);
        Draft { row, case, refusal }
    }
}

/// Each of `races` with all that it has, under no lock.
pub async fn read(database: Database, races: Vec<String>) -> Result<Vec<Option<Case>>> {
    let mut connection = database.connect().await?;
    let mut cases =
        open(&mut connection, &Vec::from_iter(races.iter().map(|it| &it[..])), "").await?;
    read_pasts(&mut connection, &mut cases).await?;
    Ok(races.iter().map(|it| cases.remove(it)).collect())
}

/// Leaves in `cases` what the batch has room for, the lightest first, with each draft in its race's place.
/// It gives the answer to each filing that has one already.
pub(super) fn admit(
    filings: &mut [Filing],
    cases: &mut BTreeMap<String, Case>,
) -> Vec<Option<Filed>> {
    let mut answers = Vec::from_iter(filings.iter().map(|_| Some(Filed::Busy)));
    let weigh = |filing: &Filing| {
        let kept = cases.get(&filing.race).filter(|_| filing.draft.is_none());
        kept.map_or(0, |it| it.kept_bytes)
            + match &filing.motion {
                Motion::Take(paper, _) => paper.file.len(),
                Motion::Close(_) | Motion::Review => 0,
            }
    };
    let order = BTreeSet::from_iter(filings.iter().map(weigh).zip(0..));
    let (mut admitted, mut bytes) = (BTreeSet::new(), 0);
    for (weight, at) in order {
        let Filing { race, draft, .. }: &mut Filing = &mut filings[at];
        let Some(case) = cases.get_mut(race) else { continue };
        answers[at] = match draft.take() {
            None if case.kept_bytes > LONG_BYTES || case.is_concluded => {
                answers[at] = Some(Filed::Long);
                continue;
            }
            _ if bytes >= BATCH_BYTES => continue,
            None => None,
            Some(draft) => {
                let is_as_it_was = !admitted.contains(race) && draft.row == json(&case.race);
                if !is_as_it_was {
                    continue;
                }
                *case = draft.case;
                draft.refusal.map(Filed::Refused)
            }
        };
        admitted.insert(race.clone());
        bytes += weight;
    }
    cases.retain(|race, _| admitted.contains(race));
    answers
}
