//! The words of a race, for a page to set beside a picture that is too narrow for them.

use super::{hud, livery, ordinal};
use crate::{Scene, Stage};

/// What is otherwise drawn round the edge of the picture, and across it in a wait.
pub struct Board {
    /// Of the followed kart, as in "3rd".
    pub place: String,
    /// With the time.
    pub lap: String,
    /// The leader first.
    pub standings: Vec<Standing>,
    /// Why the player has to wait, or else the latest news.
    pub message: String,
}

/// One kart on a [`Board`].
pub struct Standing {
    /// Its player's.
    pub name: String,
    /// Its paint.
    pub rgb: [u8; 3],
    /// That it has finished, or is in trouble.
    pub note: String,
    /// Whether the camera follows it.
    pub is_own: bool,
}

impl Board {
    pub(super) fn of(scene: &Scene) -> Board {
        let standing = |seat| Standing {
            name: scene.names[seat].clone(),
            rgb: livery(seat).rgb.map(|it| it as u8),
            note: hud::note(scene, seat).map(|it| it.0).unwrap_or_default(),
            is_own: seat == scene.seat,
        };
        Board {
            place: ordinal(scene.race.place(scene.seat).unwrap_or(1)),
            lap: hud::lap(scene, scene.seat).0,
            standings: scene.race.standings().into_iter().map(standing).collect(),
            message: match &scene.stage {
                Stage::Waiting(reason) => format!("{reason}…"),
                _ => hud::fresh_news(scene).next().unwrap_or_default().into(),
            },
        }
    }
}
