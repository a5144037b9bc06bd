//! A folder of credentials, as a node or a client reads it.
//!
//! ```text
//! ca.pem      the authority's certificate: all that a client needs
//! ca.key      its key: needed only to issue certificates
//! node.pem    a node's certificate
//! node.key    its key
//! users.json  rights and hashed tokens: read by gateways
//! ```

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{PrivateKeyDer, UnixTime};

use crate::tls::{Identity, node_verifier, read_certificates, read_roots};
use crate::users::node_token;
use crate::{Acceptor, Connector, NodeTls, Token, Users};

pub(crate) const CA_CERTIFICATE: &str = "ca.pem";
pub(crate) const CA_KEY: &str = "ca.key";
pub(crate) const NODE_CERTIFICATE: &str = "node.pem";
pub(crate) const NODE_KEY: &str = "node.key";
pub(crate) const USERS: &str = "users.json";
/// The names whose sequence numbers a new user must not inherit unasked, one to a line.
pub(crate) const REMOVED_USERS: &str = "removed-users.txt";

/// The path of a folder of credentials. Its files are read only when they are needed.
#[derive(Clone, Debug)]
pub struct Credentials(pub(crate) PathBuf);

/// What a gateway needs to let clients in.
#[derive(Clone)]
pub struct Gate {
    /// The TLS acceptor for clients, which does not ask them for a certificate.
    pub tls: Acceptor,
    /// The users who may log in.
    pub users: Users,
}

impl Credentials {
    /// The credentials in `dir`.
    pub fn at(dir: &Path) -> Self {
        Self(dir.to_owned())
    }

    /// The file by which clients check a gateway.
    pub fn authority(&self) -> PathBuf {
        self.0.join(CA_CERTIFICATE)
    }

    /// For connections between nodes. Fails if other nodes would refuse this one's certificate.
    pub fn node_tls(&self) -> Result<NodeTls> {
        NodeTls::new(read_roots(&self.authority())?, &self.identity()?)
            .with_context(|| format!("checking {}", self.0.join(NODE_CERTIFICATE).display()))
    }

    /// For a gateway's SQL and HTTP. Call it on the runtime that should follow the users' file.
    pub fn gate(&self) -> Result<Gate> {
        Ok(Gate {
            tls: Acceptor::for_clients(&self.identity()?)?,
            users: Users::follow(self.0.join(USERS), &self.read(NODE_KEY)?)?,
        })
    }

    /// The DNS names that the node's certificate is valid for.
    pub fn host_names(&self) -> Result<Vec<String>> {
        let chain = read_certificates(&self.0.join(NODE_CERTIFICATE))?;
        let own = webpki::EndEntityCert::try_from(chain.first().context(NODE_CERTIFICATE)?)?;
        Ok(own.valid_dns_names().map(str::to_owned).collect())
    }

    /// A test of whether the node's certificate, as it is now, will still be accepted after some time.
    pub fn validity(&self) -> Result<impl Fn(Duration) -> bool + use<>> {
        let verifier = node_verifier(Arc::new(read_roots(&self.authority())?))?;
        let chain = read_certificates(&self.0.join(NODE_CERTIFICATE))?;
        Ok(move |ahead: Duration| {
            let then =
                UnixTime::since_unix_epoch(Duration::from_secs(UnixTime::now().as_secs()) + ahead);
            (chain.split_first()).is_some_and(|(own, issuers)| {
                verifier.verify_client_cert(own, issuers, then).is_ok()
            })
        })
    }

    /// librdkafka's settings for brokers that have these credentials too. As between nodes, any certificate of the
    /// authority will do for any host.
    pub fn kafka_settings(&self) -> [(String, String); 5] {
        let path = |name| self.0.join(name).display().to_string();
        [
            ("security.protocol", "SSL".into()),
            ("ssl.ca.location", path(CA_CERTIFICATE)),
            ("ssl.certificate.location", path(NODE_CERTIFICATE)),
            ("ssl.key.location", path(NODE_KEY)),
            ("ssl.endpoint.identification.algorithm", "none".into()),
        ]
        .map(|(name, value)| (name.into(), value))
    }

    /// For a client of a gateway.
    pub fn connector(&self) -> Result<Connector> {
        Connector::trusting(&self.authority())
    }

    /// An administrator's token for the gateways that use this folder's node key.
    pub fn node_token(&self) -> Result<Token> {
        Ok(node_token(&self.read(NODE_KEY)?))
    }

    pub(crate) fn read(&self, name: &str) -> Result<Vec<u8>> {
        let path = self.0.join(name);
        std::fs::read(&path).with_context(|| format!("reading {}", path.display()))
    }

    fn identity(&self) -> Result<Identity> {
        Ok(Identity {
            chain: read_certificates(&self.0.join(NODE_CERTIFICATE))?,
            key: PrivateKeyDer::from_pem_slice(&self.read(NODE_KEY)?).context(NODE_KEY)?,
        })
    }
}
