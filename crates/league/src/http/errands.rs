//! Does what rides on a request. One that fails is only left out of the answer, and its player then uses its own route.

use skidline_league_client::{
    About, Done, Errands, HandedIn, MOST_RECEIPTS, Report, Signed, unix_ms,
};
use skidline_sync::{PROTOCOL_VERSION, PublicKey};

use super::race_id;
use crate::League;
use crate::refusal::Refusal;
use crate::tables::Race;
use crate::telemetry::Vouched;

impl League {
    /// `main` begins once the result is counted, since a key may not queue before that.
    pub(super) async fn run_errands<T>(
        &self,
        key: &PublicKey,
        Errands { result, report, books, greets }: Errands,
        main: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<(T, Done), Refusal> {
        let in_turn = async {
            let (receipt, race) = self.receipt(key, result).await.unzip();
            let (vouched, answer) = tokio::join!(self.vouch(key, report, race), main);
            Ok((receipt, vouched, answer?))
        };
        let reached = async {
            let is_asked = (1..=MOST_RECEIPTS).contains(&books.len());
            Ok(if is_asked { self.counter.folios(books).await.ok() } else { None })
        };
        let ((receipt, vouched, answer), reached) = tokio::try_join!(in_turn, reached)?;
        // Only now, since the player sends it again after a refusal, and perhaps to another copy.
        vouched.into_iter().for_each(|it| self.count_report(key, it));
        Ok((answer, Done { receipt, reached, about: greets.then(|| self.about()) }))
    }

    pub(super) fn about(&self) -> About {
        About {
            key: self.public_key(),
            time: unix_ms(),
            protocol: Some(PROTOCOL_VERSION),
            relays: self.settings.relays.listed(),
            modes: self.settings.modes(),
            seasons: self.settings.seasons(unix_ms()),
        }
    }

    /// With the race, since a report is nearly always of the same.
    async fn receipt(&self, key: &PublicKey, result: Option<HandedIn>) -> Option<(Signed, Race)> {
        let HandedIn { race, file } = result?;
        let (race, result) = (race_id(race).ok()?, serde_json::from_str(&file).ok()?);
        let (receipt, race) = Box::pin(self.counter.take_result(&race, key, result)).await.ok()?;
        Some((self.seal(&receipt), race))
    }

    async fn vouch(
        &self,
        key: &PublicKey,
        report: Option<Report>,
        found: Option<Race>,
    ) -> Option<Vouched> {
        let report = report?;
        let race = match found.filter(|it| it.id == report.race) {
            Some(race) => race,
            None => self.race_of(key, report.race.clone()).await?,
        };
        Some(Vouched { report, build: race.build().ok()?, seats: race.names.len() })
    }

    /// None unless `key` has a seat in it.
    async fn race_of(&self, key: &PublicKey, name: String) -> Option<Race> {
        Some(self.counter.seat_in(&race_id(name).ok()?, key).await.ok()?.0)
    }
}
