//! `skewproof credentials`, which makes a folder of them, and the flags that put one to use.

use std::net::{IpAddr, ToSocketAddrs};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::builder::BoolishValueParser;
use skewproof_http::{HostPattern, Hosts};
use skewproof_log::Brokers;
use skewproof_security::{ConnectionLimits, Credentials, Rights, ViewQuota};

use crate::{private, process};

const FIRST_USER: &str = "skewproof";
const DEFAULT_MAX_CONNECTIONS: u32 = 30_000;
/// Open files that clients cannot take: enough for links to and from 1,000 workers, and to the log.
const FILES_FOR_THE_CLUSTER: usize = 2_500;
const DAY: std::time::Duration = std::time::Duration::from_secs(86_400);
const EXPIRY_WARNING_DAYS: u32 = 60;
const WAIVER: &str = "--allow-unauthenticated-network";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make an authority, a node's certificate and the administrator `skewproof`, whose token is printed.
    Init {
        /// The folder to make.
        dir: PathBuf,
        /// Names and addresses by which clients reach gateways, besides loopback.
        #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
        hosts: Vec<String>,
    },
    /// Make a folder for other machines, with a new certificate and without the authority's key.
    Node {
        /// The folder that `init` made.
        dir: PathBuf,
        /// The folder to make. Naming DIR again renews its own certificate.
        #[arg(long)]
        out: PathBuf,
        /// Names and addresses by which clients reach gateways, besides loopback.
        #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
        hosts: Vec<String>,
    },
    /// Add or replace a user, and print the token that is also its password.
    AddUser {
        /// The folder that holds users.json.
        dir: PathBuf,
        /// The user's name.
        name: String,
        #[command(flatten)]
        roles: Roles,
        /// The most connections to one gateway [default: a quarter of the gateway's limit].
        #[arg(long, value_name = "N")]
        max_connections: Option<u32>,
        /// With --create-views, how many views the user may have.
        #[arg(long, value_name = "N", default_value_t = 20)]
        max_views: u32,
        /// With --create-views, how much memory those may hold together, over the whole cluster.
        #[arg(long, value_name = "MIB", default_value_t = 4096)]
        max_view_memory_mib: u32,
        // Gains the name of a removed user for one that may produce. Off because a newcomer that uses one of that
        // user's producers' names would lose records. See journal/bug-removed-users-numbers.md.
        /// This is the user of that name who was removed, and its producers go on from their sequence numbers.
        #[arg(long)]
        returning: bool,
    },
    /// Remove a user. Gateways that read this folder close its sessions.
    RemoveUser {
        /// The folder that holds users.json.
        dir: PathBuf,
        /// The user's name.
        name: String,
    },
}

#[derive(clap::Args)]
#[group(required = true)]
pub struct Roles {
    // Each of these gains a user the right that it names, which is nothing to measure. All are off
    // so that a right is never given by oversight. Turn on the least that the user's job needs. See
    // journal/security.md.
    /// May read every view and system table.
    #[arg(long)]
    read: bool,
    /// May add records to these streams, or with '*' to all.
    #[arg(long, value_name = "STREAM,...", value_delimiter = ',')]
    produce: Vec<String>,
    /// May read, create views, and change and drop its own.
    #[arg(long)]
    create_views: bool,
    /// May also create sinks to this URL or Kafka topic, which may end with '*'. It can be repeated.
    #[arg(long, value_name = "ADDRESS", requires = "create_views")]
    sink_to: Vec<String>,
    /// May do anything.
    #[arg(long)]
    administer: bool,
}

pub fn run(command: Command) -> Result<()> {
    let token = match command {
        Command::Init { dir, hosts } => {
            private::create_dir(&dir)?;
            let folder = Credentials::at(&dir);
            folder.create_authority()?;
            folder.issue_node(&folder, &hosts)?;
            folder.add_user(FIRST_USER, Rights::all(), false)?
        }
        Command::Node { dir, out, hosts } => {
            private::create_dir(&out)?;
            return Credentials::at(&dir).issue_node(&Credentials::at(&out), &hosts);
        }
        Command::AddUser {
            dir,
            name,
            roles,
            max_connections,
            max_views,
            max_view_memory_mib: max_memory_mib,
            returning,
        } => {
            let rights = Rights {
                read: roles.read,
                produce: roles.produce.into_iter().collect(),
                sink_to: roles.sink_to.into_iter().collect(),
                create_views: roles.create_views.then_some(ViewQuota {
                    max_views,
                    max_memory_mib,
                }),
                administer: roles.administer,
                max_connections,
            };
            Credentials::at(&dir).add_user(&name, rights, returning)?
        }
        Command::RemoveUser { dir, name } => return Credentials::at(&dir).remove_user(&name),
    };
    let user = token.user();
    eprintln!("The HTTP token and SQL password of {user}, which cannot be shown again:");
    println!("{}", token.reveal());
    Ok(())
}

/// What `node` takes, and `up` passes on.
#[derive(Default, clap::Args)]
#[command(next_help_heading = "Security")]
pub struct Security {
    // Gains TLS and a login on every port. Off because a first cluster listens only on loopback and
    // should need no keys, and because it costs 13 to 14% of CPU efficiency. Turn it on before any
    // node listens beyond loopback, or if the machine has other users. See journal/security.md.
    /// A folder from `skewproof credentials`. Every port then demands TLS and authentication.
    #[arg(long, env = "SKEWPROOF_CREDENTIALS", value_name = "DIR", value_parser = absolute)]
    pub credentials: Option<PathBuf>,
    // Gains a cluster on several machines without keys, and so without the 13 to 14% of CPU
    // efficiency that they cost. Off because any stranger could then read, write and drop
    // everything. Turn it on only in a closed network, as for a benchmark. See journal/security.md.
    /// Listen beyond loopback without credentials, and use brokers there that ask for none. Whoever can connect can then do anything.
    #[arg(long, env = "SKEWPROOF_ALLOW_UNAUTHENTICATED_NETWORK", value_parser = BoolishValueParser::new())]
    allow_unauthenticated_network: bool,
    /// A file of librdkafka's name=value settings for TLS and SASL to Kafka.
    #[arg(long, env = "SKEWPROOF_KAFKA_SETTINGS", value_name = "FILE", value_parser = absolute)]
    pub kafka_settings: Option<PathBuf>,
    /// The most SQL and HTTP connections that a gateway admits [default: 30000, or as many as its
    /// limit on open files allows].
    #[arg(long, env = "SKEWPROOF_MAX_CONNECTIONS", value_name = "N")]
    max_connections: Option<u32>,
    #[command(flatten)]
    pub names: AllowedHosts,
}

/// The one security setting that `demo` takes too.
#[derive(Default, clap::Args)]
pub struct AllowedHosts {
    /// More names by which HTTP clients reach gateways, such as a proxy's or *.example.com. IP
    /// addresses, localhost and a gateway's own names are always allowed.
    #[arg(
        long,
        env = "SKEWPROOF_ALLOWED_HOSTS",
        value_name = "NAME,...",
        value_delimiter = ','
    )]
    allowed_hosts: Vec<HostPattern>,
}

fn absolute(path: &str) -> std::io::Result<PathBuf> {
    std::path::absolute(path)
}

impl Security {
    pub fn folder(&self) -> Option<Credentials> {
        self.credentials.as_deref().map(Credentials::at)
    }

    /// Refuses to listen beyond loopback without credentials, unless that was explicitly allowed.
    pub fn check_listening_on(&self, ip: IpAddr) -> Result<()> {
        if self.credentials.is_none() && !ip.to_canonical().is_loopback() {
            ensure!(
                self.allow_unauthenticated_network,
                "refusing to listen on {ip} without authentication: give --credentials DIR \
                 (see `skewproof credentials --help`), or {WAIVER}"
            );
            tracing::warn!("anyone who can reach {ip} can read, change and drop everything");
        }
        Ok(())
    }

    /// How to reach the log's brokers. Beyond loopback that takes TLS, from the credentials unless the settings for
    /// Kafka name a protocol, or else the waiver.
    pub fn brokers(&self, addresses: String) -> Result<Brokers> {
        let mut brokers = Brokers::new(addresses, self.kafka_settings.as_deref())?;
        let protocol = brokers
            .settings
            .iter()
            .rfind(|it| it.0 == "security.protocol");
        let is_secured = protocol.is_some_and(|it| !it.1.eq_ignore_ascii_case("plaintext"));
        let is_loopback = |address: &str| {
            let found = address
                .trim()
                .to_socket_addrs()
                .or_else(|_| (address.trim(), 0).to_socket_addrs());
            found.is_ok_and(|mut all| all.all(|it| it.ip().to_canonical().is_loopback()))
        };
        if is_secured
            || self.allow_unauthenticated_network
            || brokers.addresses.split(',').all(is_loopback)
        {
            return Ok(brokers);
        }
        let Some(folder) = self.folder().filter(|_| protocol.is_none()) else {
            anyhow::bail!(
                "refusing to use Kafka at {} without authentication: give --credentials DIR, as `scripts/kafka` was \
                 given, or --kafka-settings with a security.protocol, or {WAIVER}",
                brokers.addresses
            );
        };
        brokers.settings.splice(..0, folder.kafka_settings());
        Ok(brokers)
    }

    /// Refuses what [`Self::brokers`] would, as far as that needs no file, since those are on a node's own machine.
    pub fn check_brokers(&self, addresses: &str) -> Result<()> {
        if self.credentials.is_none() && self.kafka_settings.is_none() {
            self.brokers(addresses.into())?;
        }
        Ok(())
    }

    /// Warns each day once the node's certificate is about to expire.
    pub fn watch_expiry(&self) -> Result<()> {
        let Some(folder) = self.folder() else {
            return Ok(());
        };
        let is_valid_in = folder.validity()?;
        tokio::spawn(async move {
            loop {
                if let Some(days) = (1..=EXPIRY_WARNING_DAYS).find(|days| !is_valid_in(DAY * *days))
                {
                    tracing::warn!(
                        "this node's certificate expires within {days} days, and other nodes will then refuse it: \
                         renew it with `skewproof credentials node`, and restart the node"
                    );
                }
                tokio::time::sleep(DAY).await;
            }
        });
        Ok(())
    }

    /// The names that a gateway answers to: the one in its `advertised` address, its machine's, its
    /// certificate's, and those that were allowed.
    pub fn hosts(&self, advertised: &str) -> Result<Hosts> {
        let certified = self.folder().map(|folder| folder.host_names());
        let mut own = certified.transpose()?.unwrap_or_default();
        own.extend(advertised.rsplit_once(':').map(|(host, _)| host.to_owned()));
        own.extend(std::fs::read_to_string("/proc/sys/kernel/hostname"));
        Ok(Hosts {
            own: own.iter().flat_map(|name| name.trim().parse()).collect(),
            allowed: self.names.allowed_hosts.clone(),
            siblings: Default::default(),
        })
    }

    /// A gateway's limits, which leave enough open files for its links to other nodes.
    pub fn connection_limits(&self) -> ConnectionLimits {
        let wanted = self.max_connections.unwrap_or(DEFAULT_MAX_CONNECTIONS);
        let files = process::open_file_limit();
        let for_clients = files - FILES_FOR_THE_CLUSTER.min(files / 2);
        let limits = ConnectionLimits::new(wanted as usize).within(for_clients);
        if limits.max_admitted() < wanted as usize {
            let most = limits.max_admitted();
            tracing::info!("the limit of {files} open files allows only {most} connections");
        }
        limits
    }

    /// The flags that were given, as words of a command.
    pub fn words(&self) -> Vec<String> {
        let paths = [
            ("--credentials", &self.credentials),
            ("--kafka-settings", &self.kafka_settings),
        ];
        let pairs = paths
            .into_iter()
            .filter_map(|(flag, path)| Some([flag.into(), path.as_ref()?.display().to_string()]));
        let waiver = self.allow_unauthenticated_network.then(|| WAIVER.into());
        let hosts = self.names.allowed_hosts.iter();
        let hosts = hosts.map(|host| format!("--allowed-hosts={}", host.as_str()));
        let limit = (self.max_connections).map(|limit| format!("--max-connections={limit}"));
        (pairs.flatten().chain(waiver).chain(hosts).chain(limit)).collect()
    }
}
