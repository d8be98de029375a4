use serde_json::json;
use skidline_league_client::{Call, unix_ms};
use skidline_net::{fresh_key, fresh_life};
use skidline_sync::Roster;
use tokio::task::JoinSet;

use super::*;
use crate::trials::Notary;
use crate::{League, losses};

/// The first copy waits for a core. Meanwhile three seats each bring one more signature.
#[tokio::test]
async fn copies_that_come_late_are_filed_together_too() {
    let folder = tempfile::tempdir().unwrap();
    let flags = ["league", "--data", folder.path().to_str().unwrap()];
    let league = League::open(clap::Parser::parse_from(flags)).await.unwrap();
    let (keys, id) =
        ([(); 8].map(|()| fresh_key()), format!("{}{}", Race::id_at(unix_ms()), fresh_life()));
    let public = keys.each_ref().map(|it| it.public());
    let roster = Roster::new(id.clone(), &public, &[(); 8].map(|()| fresh_life())).unwrap();
    let call = json!({ "roster": roster, "seconds": 60, "entrants": vec![json!({ "name": "", "address": "" }); 8] });
    let call: Call = serde_json::from_value(call).unwrap();
    losses::put_back(&league.database, &[Race::called(&call, unix_ms())]).await.unwrap();
    let mut notary = Notary::start(&roster, keys.to_vec(), roster.seats());
    notary.signers = roster.seats();
    let (whole, counter) = (notary.finish(roster.seats().iter().collect()), &league.counter);
    let hand_in = |seat: usize| {
        let (counter, id, mut copy) = (counter.clone(), id.clone(), whole.clone());
        copy.signatures.retain(|it| it.0.index() < 5 || it.0.index() == seat);
        async move { counter.take_result(&id, &public[seat], copy).await.unwrap() }
    };
    let desk = counter.desk(&id);
    let until_the_bundles_have = async |copies: &[Option<usize>]| {
        let count = |it: &Arc<Bundle>| it.copies().as_ref().map(Vec::len);
        let wait = async {
            while Vec::from_iter(desk.bundles.lock().unwrap().iter().map(count)) != copies {
                sleep(Duration::from_millis(10)).await;
            }
        };
        // The limit only turns a hang into a failure.
        timeout(Duration::from_secs(60), wait).await.unwrap();
    };

    let cores = counter.verifiers.forget_permits(usize::MAX);
    let mut receipts = JoinSet::from_iter([hand_in(0)]);
    until_the_bundles_have(&[None]).await;
    receipts.extend((5..8).map(hand_in));
    until_the_bundles_have(&[None, Some(3)]).await;
    counter.verifiers.add_permits(cores);
    receipts.join_all().await;
    assert_eq!([league.metrics.verified.get(), league.metrics.filings.get()], [2, 2]);
    let kept = crate::board::result(&league.database, &id).await.unwrap().unwrap();
    let kept = RaceResult::from_json(&kept).unwrap();
    assert!(kept.verify(&roster).is_ok() && kept.signers().len() == 8);
}
