//! `skewproof credentials`, which makes a folder of them, and the flags that put one to use.

use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::builder::BoolishValueParser;
use skewproof_security::{Credentials, Rights};

const FIRST_USER: &str = "skewproof";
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
    /// May read every view and system table.
    #[arg(long)]
    read: bool,
    /// May add records to these streams, or with '*' to all.
    #[arg(long, value_name = "STREAM,...", value_delimiter = ',')]
    produce: Vec<String>,
    /// May do anything.
    #[arg(long)]
    administer: bool,
}

pub fn run(command: Command) -> Result<()> {
    let token = match command {
        Command::Init { dir, hosts } => {
            let folder = Credentials::at(&dir);
            folder.create_authority()?;
            folder.issue_node(&folder, &hosts)?;
            folder.add_user(FIRST_USER, Rights::all())?
        }
        Command::Node { dir, out, hosts } => {
            return Credentials::at(&dir).issue_node(&Credentials::at(&out), &hosts);
        }
        Command::AddUser { dir, name, roles } => {
            let rights = Rights {
                read: roles.read,
                produce: roles.produce.into_iter().collect(),
                administer: roles.administer,
            };
            Credentials::at(&dir).add_user(&name, rights)?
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
    /// A folder from `skewproof credentials`. Every port then demands TLS and authentication.
    #[arg(long, env = "SKEWPROOF_CREDENTIALS", value_name = "DIR", value_parser = absolute)]
    pub credentials: Option<PathBuf>,
    /// Listen beyond loopback without credentials. Whoever can connect can then do anything.
    #[arg(long, env = "SKEWPROOF_ALLOW_UNAUTHENTICATED_NETWORK", value_parser = BoolishValueParser::new())]
    allow_unauthenticated_network: bool,
    /// A file of librdkafka's name=value settings for TLS and SASL to Kafka.
    #[arg(long, env = "SKEWPROOF_KAFKA_SETTINGS", value_name = "FILE", value_parser = absolute)]
    pub kafka_settings: Option<PathBuf>,
}

fn absolute(path: &str) -> std::io::Result<PathBuf> {
    std::path::absolute(path)
}

impl Security {
    pub fn folder(&self) -> Option<Credentials> {
        self.credentials.as_deref().map(Credentials::at)
    }

    /// Refuses to let strangers in by accident.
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
        pairs.flatten().chain(waiver).collect()
    }
}
