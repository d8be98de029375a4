//! How far a server is, for a page, which has no socket to ask it by.

use std::time::Duration;

use js_sys::Promise;
use wasm_bindgen::JsValue;
use wasm_bindgen_futures::JsFuture;
use web_sys::{Event, RtcPeerConnection, RtcSdpType, RtcSessionDescriptionInit};

use super::connection::{connect_by, field};
use super::events::Listener;
use super::now;
use crate::IceServer;

const UNAUTHORISED: u16 = 401;

struct Probe(RtcPeerConnection);

impl Drop for Probe {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// How long a STUN server takes to tell this browser its address, or a TURN server to refuse its login.
///
/// It includes some work of the browser's own. If no answer comes it waits for ever, so give it a time-out.
pub async fn time_to_answer(server: &IceServer) -> Option<Duration> {
    let Probe(connection) = &Probe(connect_by(std::slice::from_ref(server), false).ok()?);
    connection.create_data_channel("");
    // Its certificate is made by then, which would take longer than a near server does.
    JsFuture::from(connection.create_offer()).await.ok()?;
    let mut listeners = Vec::new();
    let answer = Promise::new(&mut |resolve, _| {
        let mut listen = |name, is_answer: fn(&Event) -> bool| {
            let resolve = resolve.clone();
            listeners.push(Listener::new(connection, name, move |event| {
                is_answer(&event).then(|| resolve.call0(&JsValue::NULL));
            }));
        };
        listen("icecandidate", |it| field(&field(it, "candidate"), "type") == "srflx");
        listen("icecandidateerror", |it| field(it, "errorCode") == UNAUTHORISED);
    });
    let (began, offer) = (now(), RtcSessionDescriptionInit::new(RtcSdpType::Offer));
    JsFuture::from(connection.set_local_description(&offer)).await.ok()?;
    JsFuture::from(answer).await.ok().map(|_| now() - began)
}
