//! Keys are free, so a studio may have its own accounts say who gets in.

use std::time::Duration;

use anyhow::Result;
use reqwest::header::CONTENT_TYPE;
use reqwest::{StatusCode, Url};
use serde::Deserialize;
use serde_json::json;
use skidline_league_client::{Entry, http_client};
use skidline_sync::PublicKey;

use crate::refusal::Refusal;

const PATIENCE: Duration = Duration::from_secs(3);

pub struct Accounts(Option<(reqwest::Client, Url)>);

#[derive(Default, Deserialize)]
struct Answer {
    name: Option<String>,
    reason: Option<String>,
}

impl Accounts {
    /// With no `url`, every key gets in.
    pub fn new(url: Option<Url>) -> Result<Accounts> {
        Ok(Accounts(url.map(|url| http_client(None).map(|http| (http, url))).transpose()?))
    }

    /// The name under which the player may queue. While the accounts don't answer, nobody may.
    pub async fn admit(&self, key: &PublicKey, entry: &Entry) -> Result<String, Refusal> {
        let Some((http, url)) = &self.0 else { return Ok(entry.name.clone()) };
        let body = json!({ "key": key, "name": entry.name, "token": entry.token }).to_string();
        let request = http.post(url.clone()).header(CONTENT_TYPE, "application/json").body(body);
        let response = request.timeout(PATIENCE).send().await.or(Err(Refusal::Unavailable))?;
        let status = response.status();
        let body = response.bytes().await.or(Err(Refusal::Unavailable))?;
        let Answer { name, reason } = serde_json::from_slice(&body).unwrap_or_default();
        match status {
            StatusCode::FORBIDDEN => {
                Err(Refusal::NotAdmitted(reason.unwrap_or("your account is refused".into())))
            }
            _ if status.is_success() => Ok(name.unwrap_or_else(|| entry.name.clone())),
            _ => Err(Refusal::Unavailable),
        }
    }
}
