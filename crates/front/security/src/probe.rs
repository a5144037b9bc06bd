//! Finds out whether anything answers behind a listener that expects TLS.
//!
//! The listener's certificate is not checked, since its authority may be unknown here. So the
//! connection never leaves this module, the request must hold no secret, and the answer is not read.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use rustls::client::ResolvesClientCert;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group::{SECP256R1, SECP384R1, X25519};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, DigitallySignedStruct, Error, SignatureScheme};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::tls::provider;

/// A client's certificate chain and its private key, in PEM.
pub type Pems = [Vec<u8>; 2];

/// Whether `host`, at the other end of `stream`, shakes hands and then answers `request`, each within
/// `time_limit`. One that refuses the handshake with a reason counts as answering. So does one that wants a
/// certificate, unless `pems` can be read as one and its key.
pub async fn answers_over_tls<S>(
    host: &str,
    stream: S,
    request: &[u8],
    time_limit: Duration,
    pems: Option<&Pems>,
) -> bool
where
    S: AsyncRead + AsyncWrite + Unpin,
{
    let provider = provider(&[X25519, SECP256R1, SECP384R1]);
    let stranger = Arc::new(Stranger {
        schemes: provider
            .signature_verification_algorithms
            .supported_schemes(),
        certificate: pems.and_then(|it| certified(it, &provider)),
        lacked_certificate: AtomicBool::new(false),
    });
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    // A host that cannot be asked is not to blame.
    let (Ok(builder), Ok(host)) = (builder, ServerName::try_from(host.to_owned())) else {
        return true;
    };
    let config = (builder.dangerous())
        .with_custom_certificate_verifier(stranger.clone())
        .with_client_cert_resolver(stranger.clone());
    let connector = TlsConnector::from(Arc::new(config));
    let asking = async {
        let mut stream = timeout(time_limit, connector.connect(host, stream)).await??;
        stream.write_all(request).await?;
        stream.flush().await?;
        timeout(time_limit, stream.read_u8()).await?
    };
    let is_refusal = |error: io::Error| error.get_ref().is_some_and(|it| it.is::<Error>());
    asking.await.err().is_none_or(is_refusal) || stranger.lacked_certificate.load(Relaxed)
}

fn certified([chain, key]: &Pems, provider: &CryptoProvider) -> Option<Arc<CertifiedKey>> {
    let chain = CertificateDer::pem_slice_iter(chain).collect::<Result<_, _>>();
    let key = PrivateKeyDer::from_pem_slice(key).ok()?;
    Some(
        CertifiedKey::from_der(chain.ok()?, key, provider)
            .ok()?
            .into(),
    )
}

/// A client that accepts any certificate.
#[derive(Debug)]
struct Stranger {
    schemes: Vec<SignatureScheme>,
    certificate: Option<Arc<CertifiedKey>>,
    /// Whether it was asked for a certificate, and had none.
    lacked_certificate: AtomicBool,
}

impl ResolvesClientCert for Stranger {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        (self.lacked_certificate).store(self.certificate.is_none(), Relaxed);
        self.certificate.clone()
    }

    fn has_certs(&self) -> bool {
        self.certificate.is_some()
    }
}

impl ServerCertVerifier for Stranger {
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

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.schemes.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Acceptor, Credentials};

    /// Whether a listener passes that shakes hands, if it has an acceptor, and then sends `reply` and hangs up.
    async fn passes(acceptor: Option<&Acceptor>, reply: &[u8]) -> bool {
        passes_with(None, acceptor, reply).await
    }

    async fn passes_with(pems: Option<&Pems>, acceptor: Option<&Acceptor>, reply: &[u8]) -> bool {
        let (near, mut far) = tokio::io::duplex(1 << 16);
        let serving = async move {
            let Some(acceptor) = acceptor else {
                far.read_u8().await?;
                return far.write_all(reply).await;
            };
            let mut stream = acceptor.accept(far).await?;
            stream.read_u8().await?;
            stream.write_all(reply).await?;
            stream.shutdown().await
        };
        tokio::join!(
            answers_over_tls("broker", near, b"?", Duration::from_secs(60), pems),
            serving
        )
        .0
    }

    #[tokio::test]
    async fn only_a_listener_that_hangs_up_without_a_reason_fails() -> anyhow::Result<()> {
        const HANDSHAKE_FAILURE: [u8; 7] = [21, 3, 3, 0, 2, 2, 40];
        let dir = tempfile::tempdir()?;
        let keys = Credentials::at(dir.path());
        keys.create_authority()?;
        keys.issue_node(&keys, &[])?;
        let (open, mutual) = (keys.gate()?.tls, keys.node_tls()?.acceptor);
        assert!(passes(Some(&open), b"!").await);
        assert!(passes(Some(&mutual), b"").await);
        assert!(passes(None, &HANDSHAKE_FAILURE).await);
        assert!(!passes(Some(&open), b"").await);
        assert!(!passes(None, b"").await);
        Ok(())
    }

    #[tokio::test]
    async fn a_proxy_that_wants_a_certificate_and_has_no_broker_fails() {
        let dir = tempfile::tempdir().unwrap();
        let keys = Credentials::at(dir.path());
        keys.create_authority().unwrap();
        keys.issue_node(&keys, &[]).unwrap();
        let mutual = keys.node_tls().unwrap().acceptor;
        let pems = ["node.pem", "node.key"].map(|it| std::fs::read(dir.path().join(it)).unwrap());
        assert!(passes_with(Some(&pems), Some(&mutual), b"!").await);
        assert!(!passes_with(Some(&pems), Some(&mutual), b"").await);
    }
}
