//! Changes the rival's SCTP packets just before DTLS seals them, so that the victim has to read them.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Instant;

use arbitrary::Unstructured;
use str0m::crypto::dtls::{
    DtlsCert, DtlsImplError, DtlsInstance, DtlsOutput, DtlsProvider, DtlsVersion, ProtocolVersion,
};
use str0m::crypto::{CryptoError, CryptoProvider, from_feature_flags};

use crate::damage;

/// Two ports, the tag and the checksum.
const HEADER: usize = 12;
const CHECKSUM: crc::Crc<u32> = crc::Crc::<u32>::new(&crc::CRC_32_ISCSI);
const DATA: u8 = 0;
const SACK: u8 = 3;
const RECONFIG: u8 = 130;
/// All the kinds of chunk, and twice those that do most.
const KINDS: [u8; 21] = [
    DATA, DATA, 1, 2, SACK, SACK, 4, 5, 6, 7, 8, 9, 10, 11, 14, 64, RECONFIG, RECONFIG, 192, 192,
    194,
];

thread_local! {
    static SCRIPT: Cell<Option<Vec<u8>>> = const { Cell::new(None) };
}

pub fn tamper_with_next(script: Vec<u8>) {
    SCRIPT.set(Some(script));
}

pub fn stop_tampering() {
    SCRIPT.take();
}

pub fn provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider { dtls_provider: &Provider, ..from_feature_flags() })
}

#[derive(Debug)]
struct Provider;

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
        Ok(Box::new(Tamperer { dtls, sent: 0, acknowledged: 0 }))
    }
}

#[derive(Debug)]
struct Tamperer {
    dtls: Box<dyn DtlsInstance>,
    /// The last sequence number of each end. They begin anywhere, and one that is far off is not read.
    sent: u32,
    acknowledged: u32,
}

impl Tamperer {
    fn tamper(&self, script: &mut Unstructured, chunks: &mut Vec<u8>) -> arbitrary::Result<()> {
        if script.ratio(1, 4)? {
            return damage::binary(script, chunks);
        }
        let (kind, flags) = (*script.choose(&KINDS)?, script.int_in_range(0..=15)?);
        let near = if kind == SACK { self.acknowledged } else { self.sent };
        let mut body = Vec::from(near.wrapping_add(damage::number(script)?).to_be_bytes());
        for _ in 0..script.int_in_range(0..=6)? {
            let number = match script.ratio(1, 8)? {
                true => near.wrapping_add(damage::number(script)?),
                false => damage::number(script)?,
            };
            body.extend(number.to_be_bytes());
        }
        if kind == SACK && body.len() >= 12 {
            let gaps = (body.len() as u32 - 12) / 4;
            body[8..12].copy_from_slice(&(gaps << 16).to_be_bytes());
        } else if kind == RECONFIG {
            body = framed([0, script.int_in_range(13..=18)?], &body);
        }
        let at = if script.arbitrary()? { 0 } else { chunks.len() };
        chunks.splice(at..at, framed([kind, flags], &body));
        Ok(())
    }
}

fn framed(head: [u8; 2], body: &[u8]) -> Vec<u8> {
    [&head, &(body.len() as u16 + 4).to_be_bytes(), body].concat()
}

impl DtlsInstance for Tamperer {
    fn send_application_data(&mut self, packet: &[u8]) -> Result<usize, DtlsImplError> {
        let (header, chunks) = packet.split_at(HEADER);
        match *chunks {
            [DATA, _, _, _, a, b, c, d, ..] => self.sent = u32::from_be_bytes([a, b, c, d]),
            [SACK, _, _, _, a, b, c, d, ..] => self.acknowledged = u32::from_be_bytes([a, b, c, d]),
            _ => {}
        }
        let Some(script) = SCRIPT.take() else { return self.dtls.send_application_data(packet) };
        let mut chunks = chunks.to_vec();
        let _out_of_script = self.tamper(&mut Unstructured::new(&script), &mut chunks);
        let mut changed = [&header[..8], &[0; 4], &chunks].concat();
        let checksum = CHECKSUM.checksum(&changed);
        changed[8..HEADER].copy_from_slice(&checksum.to_le_bytes());
        self.dtls
            .send_application_data(&changed)
            .map(|taken| if taken > 0 { packet.len() } else { 0 })
    }

    fn set_active(&mut self, active: bool) {
        self.dtls.set_active(active);
    }

    fn handle_packet(&mut self, packet: &[u8]) -> Result<(), DtlsImplError> {
        self.dtls.handle_packet(packet)
    }

    fn poll_output<'a>(&mut self, buffer: &'a mut [u8]) -> DtlsOutput<'a> {
        self.dtls.poll_output(buffer)
    }

    fn handle_timeout(&mut self, now: Instant) -> Result<(), DtlsImplError> {
        self.dtls.handle_timeout(now)
    }

    fn is_active(&self) -> bool {
        self.dtls.is_active()
    }

    fn protocol_version(&self) -> Option<ProtocolVersion> {
        self.dtls.protocol_version()
    }

    fn close(&mut self) -> Result<(), DtlsImplError> {
        self.dtls.close()
    }
}
