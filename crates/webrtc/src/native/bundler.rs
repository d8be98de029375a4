//! Puts SCTP's acknowledgements in the packet of the next datagram, just before DTLS seals it.
//!
//! `str0m` gives each a packet of its own, and a browser answers such a packet with one of its own. Between them those
//! were a quarter of a tab's upload: `journal/ice.md`.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use str0m::crypto::dtls::{
    DtlsCert, DtlsImplError, DtlsInstance, DtlsOutput, DtlsProvider, DtlsVersion, ProtocolVersion,
};
use str0m::crypto::{CryptoError, CryptoProvider, from_feature_flags};

/// The longest that a chunk is held. None is unless a datagram went within this time, so that another is likely.
const HOLD: Duration = Duration::from_millis(40);
/// A "forward TSN" says to wait no more for what was lost. `str0m` repeats it at each acknowledgement, and each is answered at once.
const REPEAT: Duration = Duration::from_millis(150);
/// Well within what `str0m` itself puts in a packet.
const LONGEST: usize = 1000;
/// Two ports, the tag and the checksum.
const HEADER: usize = 12;
static CHECKSUM: crc::Crc<u32> = crc::Crc::<u32>::new(&crc::CRC_32_ISCSI);
const DATA: u8 = 0;
const SACK: u8 = 3;
const FORWARD_TSN: u8 = 192;

thread_local! {
    /// How far the clock of the connection that is being called is ahead. `str0m` does not say the time when it sends.
    pub static LEAD: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

fn instant() -> Instant {
    super::clock::instant() + LEAD.get()
}

pub fn provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider { dtls_provider: &Provider, ..from_feature_flags() })
}

#[derive(Debug)]
struct Provider;

#[derive(Debug)]
struct Bundler {
    dtls: Box<dyn DtlsInstance>,
    /// The latest packet with only an acknowledgement, and with only a "forward TSN". Each makes those before it needless.
    held: [Option<Vec<u8>>; 2],
    hold_until: Instant,
    forwarded: (Vec<u8>, Instant),
}

impl DtlsProvider for Provider {
    fn generate_certificate(&self) -> Option<DtlsCert> {
        from_feature_flags().dtls_provider.generate_certificate()
    }

    fn new_dtls(
        &self,
        cert: &DtlsCert,
        now: Instant,
        version: DtlsVersion,
        mtu: Option<usize>,
    ) -> Result<Box<dyn DtlsInstance>, CryptoError> {
        let dtls = from_feature_flags().dtls_provider.new_dtls(cert, now, version, mtu)?;
        Ok(Box::new(Bundler {
            dtls,
            held: [None, None],
            hold_until: now,
            forwarded: (Vec::new(), now),
        }))
    }
}

impl Bundler {
    fn release(&mut self) {
        for packet in self.held.iter_mut().filter_map(Option::take) {
            let _lost = self.dtls.send_application_data(&packet);
        }
    }

    fn send_data(&mut self, packet: &[u8]) -> Result<usize, DtlsImplError> {
        self.hold_until = instant() + HOLD;
        let held = self.held.iter().flatten().map(Vec::len).sum::<usize>();
        if held == 0 || held + packet.len() > LONGEST {
            self.release();
            return self.dtls.send_application_data(packet);
        }
        let mut bundle = [&packet[..8], &[0; 4]].concat();
        self.held.iter_mut().filter_map(Option::take).for_each(|it| bundle.extend(&it[HEADER..]));
        bundle.extend(&packet[HEADER..]);
        let checksum = CHECKSUM.checksum(&bundle);
        bundle[8..HEADER].copy_from_slice(&checksum.to_le_bytes());
        self.dtls.send_application_data(&bundle).map(|taken| taken.min(packet.len()))
    }
}

impl DtlsInstance for Bundler {
    fn send_application_data(&mut self, packet: &[u8]) -> Result<usize, DtlsImplError> {
        let Some(&[kind, _, high, low]) = packet.get(HEADER..HEADER + 4) else {
            return self.dtls.send_application_data(packet);
        };
        let is_alone = packet.len() == HEADER + usize::from(u16::from_be_bytes([high, low]));
        let (now, (forwarded, at)) = (instant(), &self.forwarded);
        match kind {
            DATA => return self.send_data(packet),
            SACK if is_alone => self.held[0] = Some(packet.into()),
            FORWARD_TSN if packet == forwarded && now - *at < REPEAT => {}
            FORWARD_TSN if is_alone => {
                (self.held[1], self.forwarded) = (Some(packet.into()), (packet.into(), now))
            }
            _ => return self.dtls.send_application_data(packet),
        }
        if now >= self.hold_until {
            self.release();
        }
        Ok(packet.len())
    }

    fn poll_output<'a>(&mut self, buffer: &'a mut [u8]) -> DtlsOutput<'a> {
        match self.dtls.poll_output(buffer) {
            DtlsOutput::Timeout(at) if self.held != [None, None] => {
                DtlsOutput::Timeout(at.min(self.hold_until))
            }
            output => output,
        }
    }

    fn handle_timeout(&mut self, now: Instant) -> Result<(), DtlsImplError> {
        if now >= self.hold_until {
            self.release();
        }
        self.dtls.handle_timeout(now)
    }

    fn set_active(&mut self, active: bool) {
        self.dtls.set_active(active);
    }

    fn handle_packet(&mut self, packet: &[u8]) -> Result<(), DtlsImplError> {
        self.dtls.handle_packet(packet)
    }

    fn is_active(&self) -> bool {
        self.dtls.is_active()
    }

    fn protocol_version(&self) -> Option<ProtocolVersion> {
        self.dtls.protocol_version()
    }

    fn is_closing(&self) -> bool {
        self.dtls.is_closing()
    }

    fn is_closed(&self) -> bool {
        self.dtls.is_closed()
    }

    fn close(&mut self) -> Result<(), DtlsImplError> {
        self.dtls.close()
    }
}
