//! The hostile end: a bare `str0m`, which nothing stops.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::panic::{AssertUnwindSafe, catch_unwind};

use arbitrary::{Result, Unstructured};
use skidline_webrtc::internals::instant;
use str0m::change::{SdpAnswer, SdpOffer, SdpPendingOffer};
use str0m::channel::{ChannelConfig, ChannelId, Reliability};
use str0m::crypto::dtls::DtlsVersion;
use str0m::net::{Protocol, Receive};
use str0m::{Candidate, Event, Input, Output, Rtc};

pub const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 9);
/// Its own lies can send it round in circles.
const MOST_OUTPUTS: usize = 1000;

#[derive(Default)]
pub struct Rival {
    rtc: Option<Rtc>,
    pending: Option<SdpPendingOffer>,
    channel: Option<ChannelId>,
    transmits: Vec<(SocketAddr, Vec<u8>)>,
}

impl Rival {
    /// Begins a new connection, and gives its answer to `offer`, or else an offer.
    pub fn begin(&mut self, offer: Option<&str>, has_dtls_13: bool) -> Option<String> {
        let config = Rtc::builder().clear_codecs().set_crypto_provider(super::sctp::provider());
        let mut rtc = config
            .set_dtls_version(if has_dtls_13 { DtlsVersion::Auto } else { DtlsVersion::Dtls12 })
            .build(instant());
        rtc.add_local_candidate(Candidate::host(ADDRESS, "udp").ok()?);
        let channel = ChannelConfig { negotiated: Some(0), ordered: false, ..Default::default() };
        let (sdp, pending) = match offer {
            Some(offer) => {
                let answer = rtc.sdp_api().accept_offer(SdpOffer::from_sdp_string(offer).ok()?);
                rtc.direct_api().create_data_channel(channel);
                (answer.ok()?.to_sdp_string(), None)
            }
            None => {
                let mut change = rtc.sdp_api();
                change.add_channel_with_config(channel);
                change.apply().map(|(offer, pending)| (offer.to_sdp_string(), Some(pending)))?
            }
        };
        *self = Rival { rtc: Some(rtc), pending, ..Rival::default() };
        Some(sdp)
    }

    pub fn handle_answer(&mut self, sdp: &str) {
        if let Some((pending, answer)) =
            self.pending.take().zip(SdpAnswer::from_sdp_string(sdp).ok())
        {
            self.change(|rtc| drop(rtc.sdp_api().accept_answer(pending, answer)));
        }
    }

    pub fn handle_datagram(&mut self, from: SocketAddr, datagram: &[u8]) {
        let Ok(received) = Receive::new(Protocol::Udp, from, ADDRESS, datagram) else { return };
        self.change(|rtc| drop(rtc.handle_input(Input::Receive(instant(), received))));
    }

    pub fn write(&mut self, length: usize) {
        let Some(id) = self.channel else { return };
        self.change(|rtc| drop(rtc.channel(id).map(|mut it| it.write(true, &vec![1; length]))));
    }

    /// Closes its channel, or opens another.
    pub fn misuse(&mut self, script: &mut Unstructured) -> Result<()> {
        let closed = self.channel.filter(|_| script.arbitrary().unwrap_or(false));
        let channel = ChannelConfig {
            label: "x".repeat(script.int_in_range(0..=1400)?),
            ordered: script.arbitrary()?,
            reliability: Reliability::MaxPacketLifetime { lifetime: script.arbitrary()? },
            negotiated: script.arbitrary()?,
            protocol: String::new(),
        };
        self.change(|rtc| match closed {
            Some(id) => rtc.direct_api().close_data_channel(id),
            None => _ = rtc.direct_api().create_data_channel(channel),
        });
        Ok(())
    }

    pub fn poll_transmits(&mut self) -> Vec<(SocketAddr, Vec<u8>)> {
        self.change(|rtc| drop(rtc.handle_input(Input::Timeout(instant()))));
        std::mem::take(&mut self.transmits)
    }

    /// A panic of its own is no find.
    fn change(&mut self, change: impl FnOnce(&mut Rtc)) {
        let Some(rtc) = &mut self.rtc else { return };
        let outcome = catch_unwind(AssertUnwindSafe(|| {
            change(rtc);
            for _ in 0..MOST_OUTPUTS {
                match rtc.poll_output() {
                    Ok(Output::Timeout(_)) | Err(_) => return,
                    Ok(Output::Transmit(it)) => {
                        self.transmits.push((it.destination, it.contents.into()))
                    }
                    Ok(Output::Event(Event::ChannelOpen(id, _))) => self.channel = Some(id),
                    Ok(Output::Event(_)) => {}
                }
            }
        }));
        self.rtc.take_if(|_| outcome.is_err());
    }
}
