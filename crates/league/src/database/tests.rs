use tempfile::TempDir;

use super::*;

pub async fn database() -> (Database, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let url = format!("sqlite://{}?mode=rwc", folder.path().join("league.sqlite").display());
    (Database::open(&url, skidline_net::fresh_key().public(), true).await.unwrap(), folder)
}

#[tokio::test]
async fn an_upgrade_is_an_outage_whose_hearings_are_reviewed() {
    let saved =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures/saved-by-054b4d11/sqlite/league");
    let (folder, (new, _folder)) = (tempfile::tempdir().unwrap(), database().await);
    let copy = |name| {
        let (file, path) =
            (std::fs::read(format!("{saved}/{name}")).unwrap(), folder.path().join(name));
        std::fs::write(&path, file).map(|()| path).unwrap()
    };
    let key = skidline_net::read_key(&copy("league.key")).unwrap().public();
    let url = format!("sqlite://{}", copy("league.sqlite").display());
    let open = async || Database::open(&url, key, false).await.unwrap();
    let (upgraded, again) = (open().await, open().await);
    assert!(upgraded.servers.to_review().is_some());
    assert_eq!([new.servers.to_review(), again.servers.to_review()], [None, None]);
    let mut connection = again.connect().await.unwrap();
    let noted = connection
        .select::<Value>("SELECT id FROM league WHERE down_until = up_at AND up_at > 0", []);
    assert_eq!(noted.await.unwrap().len(), 1);
}
