//! A team has a throwaway member equivocate.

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
async fn nobody_gains_when_one_of_a_losing_team_cheats() {
    let mut gains = Vec::new();
    for (teams, ranking) in [(&[0, 0, 1, 1][..], "2301"), (&[0, 0, 0, 0, 1, 1, 1, 1], "45670231")] {
        let field = Field::open(&format!("--seats {}", teams.len())).await;
        let fair = change(&field, teams, ranking, None).await;
        let void = change(&field, teams, ranking, Some(1)).await;
        gains.extend(void.iter().zip(&fair).map(|(void, fair)| void - fair));
    }
    assert!(gains.iter().all(|&it| it < 1e-9), "they gain {gains:.2?}");
}

#[tokio::test]
async fn a_cheater_shares_in_no_win() {
    let field = Field::open("--seats 4").await;
    let moved = change(&field, &[0, 0, 1, 1], "0123", Some(1)).await;
    assert!(moved[0] == 0.0 && moved[1] < 0.0, "{moved:.2?}");
}
