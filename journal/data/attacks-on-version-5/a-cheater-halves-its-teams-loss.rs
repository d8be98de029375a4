//! A team that is losing has a throwaway member equivocate.

use skidline_league::trials::Notary;
use skidline_sync::{Frame, Outcome};

use crate::field::*;

async fn change(field: &Field, teams: &[u8], ranking: &str, cheater: Option<usize>) -> Vec<f64> {
    let race = field.race().await;
    let notary =
        Notary::start_in_teams(&race.roster, race.keys.clone(), race.roster.seats(), teams.into());
    let result = match cheater.map(seat) {
        None => notary.finish(order(ranking)),
        Some(cheater) => {
            let tally = notary.certify(Frame(3480), &order(ranking)).body.tally();
            let proof = notary.fork(cheater);
            notary.end(Outcome::Void { cheater }, tally, Some(proof))
        }
    };
    field.result(&race, &result).await.unwrap();
    field.standings(&race).await.iter().map(|it| it.rating - 25.0).collect()
}

#[tokio::test]
async fn a_losing_team_gains_nothing_when_one_of_it_cheats() {
    let mut gains = Vec::new();
    for (teams, ranking) in [(&[0, 0, 1, 1][..], "2301"), (&[0, 0, 0, 0, 1, 1, 1, 1], "45670231")] {
        let field = Field::open(&format!("--seats {}", teams.len())).await;
        let fair = change(&field, teams, ranking, None).await;
        let void = change(&field, teams, ranking, Some(1)).await;
        println!("finished {fair:.2?}\nvoid     {void:.2?}");
        gains.push(void[0] - fair[0]);
    }
    assert!(gains.iter().all(|&it| it < 0.1), "the cheater's team mate gains {gains:.2?}");
}
