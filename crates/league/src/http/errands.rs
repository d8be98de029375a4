//! Does what rides on a request. One that fails is only left out of the answer, and its player then uses its own route.

use std::pin::pin;
use std::time::Duration;

use skidline_league_client::{
    About, Done, Errands, HandedIn, MOST_RECEIPTS, Report, Signed, unix_ms,
};
use skidline_sync::{PROTOCOL_VERSION, PublicKey};

use super::race_id;
use crate::League;
use crate::refusal::Refusal;
use crate::telemetry::Vouched;

/// How long an entry's answer waits for those of the errands that need the database.
const PATIENCE: Duration = Duration::from_millis(200);

impl League {
    /// `main` begins once the result is counted, since a key may not queue before that.
    pub(super) async fn run_errands<T>(
        &self,
        key: &PublicKey,
        Errands { result, report, books, greets }: Errands,
        main: impl Future<Output = Result<T, Refusal>>,
        is_urgent: impl Fn(&T) -> bool,
    ) -> Result<(T, Done), Refusal> {
        let mut in_turn = pin!(async {
            let receipt = self.receipt(key, result).await;
            Ok::<_, Refusal>((receipt, main.await?))
        });
        let reached = async {
            let is_asked = (1..=MOST_RECEIPTS).contains(&books.len());
            if is_asked { self.counter.folios(books).await.ok() } else { None }
        };
        let mut beside = pin!(async { tokio::join!(self.vouch(key, report), reached) });
        let ((receipt, answer), (vouched, reached)) = tokio::select! {
            done = &mut beside => (in_turn.await?, done),
            answer = &mut in_turn => match answer? {
                it if is_urgent(&it.1) => (it, tokio::time::timeout(PATIENCE, beside).await.unwrap_or_default()),
                it => (it, beside.await),
            },
        };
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

    async fn receipt(&self, key: &PublicKey, result: Option<HandedIn>) -> Option<Signed> {
        let HandedIn { race, file } = result?;
        let (race, result) = (race_id(race).ok()?, serde_json::from_str(&file).ok()?);
        Some(self.seal(&Box::pin(self.counter.take_result(&race, key, result)).await.ok()?))
    }

    /// None unless `key` has a seat in its race.
    async fn vouch(&self, key: &PublicKey, report: Option<Report>) -> Option<Vouched> {
        let report = report?;
        let race =
            self.counter.roster_of(&race_id(report.race.clone()).ok()?, key).await.ok()?.race;
        Some(Vouched { report, build: race.build().ok()?, seats: race.names.len() })
    }
}
