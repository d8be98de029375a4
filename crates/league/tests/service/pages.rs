//! What people read. `tools/league/cases.py` runs the check that a race's page suggests.

use skidline_league_client::http_client;
use skidline_sync::{Frame, Seats};

use crate::counting::all_leave_but;
use crate::field::*;

async fn read(field: &Field, path: &str) -> (u16, String) {
    let request = http_client(None).unwrap().get(format!("{}{path}", field.urls[0]));
    let answer = request.send().await.unwrap();
    (answer.status().as_u16(), answer.text().await.unwrap())
}

async fn page_of(field: &Field, race: &Race) -> String {
    read(field, &format!("/races/{}", race.id())).await.1
}

/// The row of the table that has the seat's player.
fn row<'a>(page: &'a str, race: &Race, seat: usize) -> &'a str {
    page.split("<tr>").find(|it| it.contains(&race.keys[seat].public().to_string())).unwrap()
}

#[tokio::test]
async fn a_duel_that_one_player_left_says_who_signed_it_and_who_left() {
    let field = Field::open("--seats 2 --seconds 3600").await;
    let race = field.race().await;
    assert!(page_of(&field, &race).await.contains("Under way"));
    field.sql("UPDATE races SET due = 0").await;
    assert!(page_of(&field, &race).await.contains("No result"));
    let mut notary = race.start();
    notary.rule(removal(seat(1), None));
    notary.signers = seats("0");
    field.result(&race, &notary.finish(order("01"))).await.unwrap();
    let page = page_of(&field, &race).await;
    assert!(page.contains("signed by 1 of 2") && !page.contains("majority"), "{page}");
    assert!(row(&page, &race, 1).contains("left") && !row(&page, &race, 0).contains("left"));
}

#[tokio::test]
async fn an_abandoned_race_blames_nobody_and_says_how_it_is_rated() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    for (stayers, ranking, words) in
        [(4, "0123", "as it last stood"), (4, "", "Nobody is rated"), (2, "", "Only the pairs")]
    {
        let race = field.race().await;
        let notary = all_leave_but(&race, stayers);
        let record = notary.abandon(seat(3), Seats::NONE, Frame(120), &order(ranking));
        field.record(&race, &record).await.unwrap();
        field.until_rated(&race).await;
        let page = page_of(&field, &race).await;
        assert!(page.contains(words) && !page.contains("likely dropped out"), "{page}");
        let [silent, heard] = [2, 3].map(|seat| row(&page, &race, seat));
        assert!(silent.contains("handed in nothing") && heard.contains("handed in its record"));
        assert_eq!(silent.contains("3*"), stayers == 2);
    }
}

#[tokio::test]
async fn a_player_is_found_by_the_start_of_its_name_or_key() {
    let field = Field::open("--seats 2").await;
    let race = field.race().await;
    field.result(&race, &race.start().finish(order("01"))).await.unwrap();
    let keys = Vec::from_iter(race.keys.iter().map(|it| it.public().to_string()));
    for (text, found) in [("%3CB%3Ean", 2), (&keys[0][..8], 1), ("Bob", 0), ("%00%25'", 0)] {
        let (status, page) = read(&field, &format!("/players?q={text}")).await;
        assert_eq!((status, keys.iter().filter(|&it| page.contains(it)).count()), (200, found));
    }
}

#[tokio::test]
async fn a_wrong_path_gives_a_person_a_page_and_a_program_a_problem() {
    let field = Field::open("").await;
    let (status, page) = read(&field, "/no/such").await;
    assert!(status == 404 && page.contains("href=\"./../\""), "{page}");
    assert_eq!(refusal(field.copies[0].get::<()>("/v1/no").await), (404, "unknown".into()));
}

/// As when a copy of protocol 4 has counted their first race.
#[tokio::test]
async fn a_player_whose_name_was_never_listed_is_found_in_any_case_and_alphabet() {
    let field = Field::open("--seats 2").await;
    let race = field.race().await;
    field.sql(r#"UPDATE races SET names = '["Émile","Иван"]'"#).await;
    field.result(&race, &race.start().finish(order("01"))).await.unwrap();
    for _ in 0..2 {
        // A newcomer may also have been listed with no name, just before its race was counted.
        let named = "SELECT COUNT(*) FROM names WHERE name <> ''";
        field.until_found(&format!("SELECT 1 AS found WHERE ({named}) = 2")).await;
        for (key, text) in race.keys.iter().zip(["éMI", "иВАН"]) {
            let page = read(&field, &format!("/players?q={text}")).await.1;
            assert!(page.contains(&key.public().to_string()), "{text} is not found");
        }
        field.sql("DELETE FROM names").await;
    }
}

#[tokio::test]
async fn a_full_last_page_has_no_next() {
    let field = Field::open("--seats 2").await;
    let race = field.race().await;
    field.result(&race, &race.start().finish(order("01"))).await.unwrap();
    assert!(read(&field, "/?limit=1").await.1.contains("Next page"));
    assert!(!read(&field, "/?limit=2").await.1.contains("Next page"));
}
