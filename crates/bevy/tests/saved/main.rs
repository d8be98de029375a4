//! A game that has not changed replays the races that it ran on earlier releases.

mod climbing;

use std::path::Path;

use skidline_bevy::RollbackGame;
use skidline_net::{DataFolder, RosterFile};
use skidline_sync::{Replay, Replayed};

#[test]
fn the_races_of_each_release_are_confirmed() {
    let mut app = climbing::app();
    for release in ["saved-by-054b4d11", "saved-by-5b4cea25", "saved-by-96d1da74"] {
        let folder = Path::new("../../fixtures").join(release).join("bevy");
        let roster = RosterFile::read(&folder.join("roster.json")).unwrap().roster;
        let data = DataFolder::new(folder.join("data"));
        let replay = Replay::parse(&std::fs::read(data.replay_path()).unwrap()).unwrap();
        let game = RollbackGame::<bool>::new(app.world_mut(), 8);
        let race =
            Replayed::check(&roster, &data.read_result().unwrap(), &[replay], |_| Some(game));
        assert_eq!(
            race.map(|it| it.statement.places),
            Ok(vec![1, 2, 3, 4, 5, 6, 7, 7]),
            "{release}"
        );
    }
}
