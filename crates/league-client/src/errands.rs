//! What rides on a request for a race, so that it takes no request of its own.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use skidline_sync::{Bytes, Summary};
use utoipa::ToSchema;

use crate::{About, Reached, Signed};

/// The most bytes in a request that is not a paper alone.
pub const LONGEST_MESSAGE: usize = 8 << 10;

/// A request or an answer, with one more field.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WithErrands<T, E: Default> {
    #[serde(flatten)]
    pub main: T,
    #[serde(default, deserialize_with = "or_none", bound(deserialize = "E: DeserializeOwned"))]
    pub errands: E,
}

/// JSON of the wrong form is taken as left out.
fn or_none<'de, T: DeserializeOwned + Default, D: Deserializer<'de>>(
    from: D,
) -> Result<T, D::Error> {
    Ok(serde_json::from_str(<Box<RawValue>>::deserialize(from)?.get()).unwrap_or_default())
}

/// None of them can fail the request that it rides on.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Errands {
    #[serde(deserialize_with = "or_none")]
    pub result: Option<HandedIn>,
    #[serde(deserialize_with = "or_none")]
    pub report: Option<Report>,
    /// As for `/v1/books`.
    #[schema(value_type = Vec<String>)]
    #[serde(deserialize_with = "or_none")]
    pub books: Vec<Bytes<8>>,
    /// Asks for what `/v1/league` gives.
    #[serde(deserialize_with = "or_none")]
    pub greets: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HandedIn {
    pub race: String,
    /// The text of `result.json`.
    pub file: String,
}

/// How a race went for one of its players. It goes into the league's metrics, and nowhere else.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Report {
    pub race: String,
    /// The player's nearest relay or region.
    #[serde(default)]
    pub region: Option<String>,
    #[schema(value_type = Object)]
    pub summary: Summary,
}

/// What has come of some errands. For one that is missing, its own route says why.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Done {
    pub receipt: Option<Signed>,
    pub reached: Option<Reached>,
    pub about: Option<About>,
}
