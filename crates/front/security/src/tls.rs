//! TLS settings and handshakes: mutual between nodes, one-sided from a client to a gateway.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use anyhow::{Context, Result};
use rustls::client::Resumption;
use rustls::crypto::ring::kx_group::{SECP256R1, SECP384R1, X25519};
use rustls::crypto::{CryptoProvider, SupportedKxGroup, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

/// Every node's certificate has this name. Nodes trust each other equally, so they check for it
/// and not for a host's name, and one certificate can serve machines that come and go.
pub(crate) const NODE_NAME: &str = "skewproof-node.invalid";
/// A rustls server picks P-384 whenever it is offered, in whatever order. That takes a second round
/// trip and many times the work, and the certificates are P-256 anyway. So our own clients never offer it.
const NODE_GROUPS: &[&dyn SupportedKxGroup] = &[X25519];
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);

pub(crate) struct Identity {
    pub chain: Vec<CertificateDer<'static>>,
    pub key: PrivateKeyDer<'static>,
}

/// The listening side of TLS.
#[derive(Clone)]
pub struct Acceptor(TlsAcceptor);

/// The connecting side of TLS.
#[derive(Clone)]
pub struct Connector(TlsConnector);

/// Both sides, for connections on which each end proves that it is a node of this cluster.
#[derive(Clone)]
pub struct NodeTls {
    /// Refuses all but nodes.
    pub acceptor: Acceptor,
    pub(crate) connector: Connector,
}

/// Accepts the certificates that these authorities have given to nodes.
pub(crate) fn node_verifier(
    roots: Arc<RootCertStore>,
) -> Result<Arc<dyn rustls::server::danger::ClientCertVerifier>> {
    Ok(WebPkiClientVerifier::builder_with_provider(roots, provider(NODE_GROUPS)).build()?)
}

impl NodeTls {
    pub(crate) fn new(roots: RootCertStore, identity: &Identity) -> Result<Self> {
        let (roots, Identity { chain, key }) = (Arc::new(roots), identity);
        let verifier = node_verifier(roots.clone())?;
        let (own, issuers) = chain.split_first().context("there is no certificate")?;
        verifier.verify_client_cert(own, issuers, UnixTime::now())?;

        let mut server = ServerConfig::builder_with_provider(provider(NODE_GROUPS))
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())?;
        // Send no session tickets, because a sending node treats any unexpected byte from its peer
        // as the end of the connection.
        server.send_tls13_tickets = 0;
        let mut client = ClientConfig::builder_with_provider(provider(NODE_GROUPS))
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        client.resumption = Resumption::disabled();
        Ok(Self {
            acceptor: Acceptor(Arc::new(server).into()),
            connector: Connector(Arc::new(client).into()),
        })
    }
}

impl fmt::Debug for NodeTls {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("NodeTls")
    }
}

impl Acceptor {
    pub(crate) fn for_clients(Identity { chain, key }: &Identity) -> Result<Self> {
        let config = ServerConfig::builder_with_provider(provider(&[X25519, SECP256R1, SECP384R1]))
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain.clone(), key.clone_key())?;
        Ok(Self(Arc::new(config).into()))
    }

    /// Shakes hands, in bounded time.
    pub async fn accept<S>(&self, stream: S) -> io::Result<server::TlsStream<S>>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        timeout(HANDSHAKE_LIMIT, self.0.accept(stream)).await?
    }
}

impl Connector {
    /// Trusts the authorities in a PEM file.
    pub fn trusting(authorities: &Path) -> Result<Self> {
        let roots = read_roots(authorities)?;
        let config = ClientConfig::builder_with_provider(provider(&[X25519, SECP256R1]))
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots);
        Ok(Self(Arc::new(config.with_no_client_auth()).into()))
    }

    /// Shakes hands with a server that must prove to be `host`, in bounded time.
    pub async fn connect<S>(&self, host: &str, stream: S) -> io::Result<client::TlsStream<S>>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let host = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        timeout(HANDSHAKE_LIMIT, self.0.connect(host, stream)).await?
    }
}

pub(crate) fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .with_context(|| format!("reading {}", path.display()))
}

pub(crate) fn read_roots(path: &Path) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in read_certificates(path)? {
        roots
            .add(certificate)
            .with_context(|| format!("trusting {}", path.display()))?;
    }
    Ok(roots)
}

#[allow(
    deprecated,
    reason = "ring has no post-quantum key exchange, but it is small and quick to build"
)]
pub(crate) fn provider(groups: &[&'static dyn SupportedKxGroup]) -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        kx_groups: groups.to_vec(),
        ..ring::default_provider()
    })
}
