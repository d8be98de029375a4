//! One of the browser's peer connections, with its one data channel.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use js_sys::{Array, Reflect};
use skidline_sync::Time;
use wasm_bindgen::{JsCast, JsValue};
use wasm_bindgen_futures::{JsFuture, spawn_local};
use web_sys::{
    Event, RtcConfiguration, RtcDataChannel, RtcDataChannelInit, RtcDataChannelType,
    RtcIceCandidateInit, RtcIceServer, RtcIceTransportPolicy, RtcPeerConnection, RtcSdpType,
    RtcSessionDescriptionInit,
};

use super::events::Listener;
use super::{bytes_of, now};
use crate::IceServer;
use crate::switchboard::{Connection, LONGEST_ON_A_CHANNEL};

/// Bytes that are unsent. A datagram that had to wait behind more would be of no use.
const MOST_BUFFERED: u32 = 4 * 1024;

pub struct Rtc {
    connection: RtcPeerConnection,
    channel: RtcDataChannel,
    news: Rc<News>,
    _listeners: [Listener; 5],
}

/// What the browser has said of it.
#[derive(Default)]
struct News {
    sdp: RefCell<Option<String>>,
    is_open: Cell<bool>,
    verdicts: Verdicts,
    messages: RefCell<VecDeque<(Time, Option<Vec<u8>>)>>,
}

pub struct Context {
    /// Gives the switchboard a turn.
    pub turn: Rc<dyn Fn()>,
    pub is_hidden: bool,
    pub verdicts: Verdicts,
}

/// The relays that have lately given an address, or else an error, as the browser names them.
type Verdicts = Rc<RefCell<Vec<(String, Option<u16>)>>>;

impl Connection for Rtc {
    type Context = Context;

    /// One that it refuses would cost every link. It also refuses when it has too many connections, whatever the server.
    fn objection(server: &IceServer) -> Option<&'static str> {
        let takes = |servers| connect_by(servers, true).map(|it| it.close()).is_ok();
        (!takes(std::slice::from_ref(server)) && takes(&[])).then_some("this browser refuses it")
    }

    fn new(
        Context { turn, is_hidden, verdicts }: &Context,
        servers: &[IceServer],
        offer: Option<&str>,
    ) -> Option<Rtc> {
        let connection = connect_by(servers, *is_hidden).ok()?;
        // Both ends make it, so that it needs no handshake of its own.
        let options = RtcDataChannelInit::new();
        options.set_ordered(false);
        options.set_max_retransmits(0);
        options.set_negotiated(true);
        options.set_id(0);
        let channel = connection.create_data_channel_with_data_channel_dict("skidline", &options);
        channel.set_binary_type(RtcDataChannelType::Arraybuffer);

        let remote = offer.map(|sdp| describe_remote(&connection, RtcSdpType::Offer, sdp));
        let its = connection.clone();
        heed(async move {
            let own = if remote.is_some() { RtcSdpType::Answer } else { RtcSdpType::Offer };
            // Chromium refuses to answer an offer that it has yet to take in.
            if let Some(remote) = remote {
                remote.await?;
            }
            JsFuture::from(its.set_local_description(&RtcSessionDescriptionInit::new(own))).await
        });

        let news = Rc::new(News { verdicts: verdicts.clone(), ..News::default() });
        let listen = |target: &web_sys::EventTarget, name, handle: fn(&News, Event)| {
            let (news, turn) = (news.clone(), turn.clone());
            Listener::new(target, name, move |event| {
                handle(&news, event);
                turn();
            })
        };
        let _listeners = [
            listen(&connection, "icecandidate", |news, event| {
                let connection = event.target().map(JsCast::unchecked_into::<RtcPeerConnection>);
                news.sdp.replace(connection.and_then(|it| Some(it.local_description()?.sdp())));
                let candidate = field(&event, "candidate");
                let url = field(&candidate, "url")
                    .as_string()
                    .filter(|_| field(&candidate, "type") == "relay");
                news.verdicts.borrow_mut().extend(url.map(|it| (it, None)));
            }),
            listen(&connection, "icecandidateerror", |news, event| {
                // From 700 on they are the browser's own, for each network from which a server can't be reached.
                let code =
                    field(&event, "errorCode").as_f64().map(|it| it as u16).filter(|&it| it < 700);
                let url = field(&event, "url").as_string().filter(|_| code.is_some());
                news.verdicts.borrow_mut().extend(url.map(|it| (it, code)));
            }),
            listen(&channel, "open", |news, _| news.is_open.set(true)),
            listen(&channel, "close", |news, _| news.is_open.set(false)),
            listen(&channel, "message", |news, event| {
                news.messages
                    .borrow_mut()
                    .push_back((now(), bytes_of(&event, LONGEST_ON_A_CHANNEL)));
            }),
        ];
        Some(Rtc { connection, channel, news, _listeners })
    }

    fn handle_answer(&mut self, sdp: &str) {
        heed(describe_remote(&self.connection, RtcSdpType::Answer, sdp));
    }

    fn handle_candidate(&mut self, candidate: &str) {
        let candidate = RtcIceCandidateInit::new(candidate);
        candidate.set_sdp_m_line_index(Some(0));
        let added =
            self.connection.add_ice_candidate_with_opt_rtc_ice_candidate_init(Some(&candidate));
        heed(JsFuture::from(added));
    }

    fn sdp(&self) -> Option<String> {
        self.news.sdp.borrow().clone()
    }

    fn is_open(&self) -> bool {
        self.news.is_open.get()
    }

    fn send(&mut self, datagram: Option<&[u8]>) {
        if self.channel.buffered_amount() < MOST_BUFFERED {
            let _lost = match datagram {
                Some(bytes) => self.channel.send_with_u8_array(bytes),
                None => self.channel.send_with_str("."),
            };
        }
    }

    fn poll_message(&mut self) -> Option<(Time, Option<Vec<u8>>)> {
        self.news.messages.borrow_mut().pop_front()
    }
}

impl Drop for Rtc {
    fn drop(&mut self) {
        self.connection.close();
    }
}

pub fn connect_by(servers: &[IceServer], is_hidden: bool) -> Result<RtcPeerConnection, JsValue> {
    let configuration = RtcConfiguration::new();
    configuration.set_ice_servers(&servers.iter().map(in_js).collect::<Array>());
    if is_hidden {
        configuration.set_ice_transport_policy(RtcIceTransportPolicy::Relay);
    }
    RtcPeerConnection::new_with_configuration(&configuration)
}

pub fn field(object: &JsValue, name: &str) -> JsValue {
    Reflect::get(object, &name.into()).unwrap_or_default()
}

fn in_js(server: &IceServer) -> RtcIceServer {
    let its = RtcIceServer::new();
    its.set_urls(&server.url.as_str().into());
    its.set_username(&server.username);
    its.set_credential(&server.password);
    its
}

fn describe_remote(connection: &RtcPeerConnection, kind: RtcSdpType, sdp: &str) -> JsFuture {
    let description = RtcSessionDescriptionInit::new(kind);
    description.set_sdp(sdp);
    connection.set_remote_description(&description).into()
}

/// A connection that is refused something doesn't open, and so is tried again.
fn heed(outcome: impl Future<Output = Result<JsValue, JsValue>> + 'static) {
    spawn_local(async move {
        if let Err(error) = outcome.await {
            tracing::debug!(target: "skidline", ?error, "a WebRTC connection refused something");
        }
    });
}
