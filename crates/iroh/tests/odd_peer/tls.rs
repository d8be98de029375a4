//! TLS as iroh has it, with bare Ed25519 keys.

use std::sync::Arc;

use rustls::client::AlwaysResolvesClientRawPublicKeys;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::ring::sign::any_eddsa_type;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::quic::{ClientConnection, Connection, Keys, ServerConnection, Version};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig, Side,
    SignatureScheme,
};
use skidline_sync::SecretKey;

const PKCS8: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub fn start(side: Side, key: &SecretKey, parameters: Vec<u8>) -> Connection {
    let signer = any_eddsa_type(&[PKCS8, &key.expose_seed()].concat().into()).unwrap();
    let shown = vec![signer.public_key().unwrap().to_vec().into()];
    let key = Arc::new(CertifiedKey::new(shown, signer));
    // Deprecated only for lacking post-quantum ciphers.
    #[allow(deprecated)]
    let provider = rustls::crypto::ring::default_provider().into();
    let protocols = vec![b"skidline/lobby/1".to_vec()];
    if side == Side::Client {
        let mut config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Trusting))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key)));
        config.alpn_protocols = protocols;
        let name = "node.test".try_into().unwrap();
        ClientConnection::new(config.into(), Version::V1, name, parameters).unwrap().into()
    } else {
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_client_cert_verifier(Arc::new(Trusting))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        config.alpn_protocols = protocols;
        ServerConnection::new(config.into(), Version::V1, parameters).unwrap().into()
    }
}

/// Those of a connection's first packets, which follow from the id that the client wrote to.
pub fn public_keys(side: Side, id: &[u8]) -> Keys {
    let suite = rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
    suite.tls13().unwrap().quic_suite().unwrap().keys(id, side, Version::V1)
}

#[derive(Debug)]
struct Trusting;

/// What the two traits have in common.
macro_rules! any_signature {
    ($($verify:ident),*) => {
        $(fn $verify(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Ok(HandshakeSignatureValid::assertion())
        })*

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Trusting {
    any_signature!(verify_tls12_signature, verify_tls13_signature);

    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for Trusting {
    any_signature!(verify_tls12_signature, verify_tls13_signature);

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }
}
