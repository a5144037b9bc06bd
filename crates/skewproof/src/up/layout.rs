//! Which nodes a cluster has, where each listens, and the command that starts it.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::Result;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use skewproof_security::Credentials;

use super::Args;
use crate::checkpoints::Checkpoints;
use crate::node::Role;

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'/')
    .remove(b'.')
    .remove(b'-')
    .remove(b'_');

pub struct LocalCluster {
    pub gateways: Vec<Gateway>,
    /// The folder that secures it, if one does.
    pub credentials: Option<PathBuf>,
    /// In the order in which they start.
    pub nodes: Vec<Node>,
    pub worker_threads: u16,
}

/// Where clients reach a gateway.
pub struct Gateway {
    pub sql: SocketAddr,
    pub http: SocketAddr,
}

#[derive(Serialize)]
pub struct Node {
    pub id: String,
    pub role: Role,
    /// Where other nodes reach it.
    pub address: SocketAddr,
    pub dir: PathBuf,
    /// The file that `up` sends its output to.
    pub output: PathBuf,
    #[serde(skip)]
    pub lock: PathBuf,
    pub command: Vec<String>,
}

/// Each router sends each worker process a frame for each version, so routers are few.
fn routers(args: &Args) -> u32 {
    args.routers.unwrap_or(match args.all_workers() {
        0..8 => 1,
        8..64 => 2,
        _ => 4,
    })
}

/// Each partition costs fsyncs, but the count is fixed for ever, so it leaves room for more routers.
fn default_input_partitions(args: &Args) -> u32 {
    let least: u32 = if args.all_workers() < 64 { 4 } else { 8 };
    least.next_multiple_of(routers(args))
}

/// The flags of a process with several workers. The processes divide the host's cores among them.
fn worker_threads(args: &Args) -> Option<[(&'static str, String); 2]> {
    let threads = (crate::process::x("X_CORES", crate::process::cores() as u64) as usize).div_ceil(args.workers as usize);
    (args.worker_threads > 1).then(|| {
        [
            ("--worker-threads", args.worker_threads.to_string()),
            ("--threads", threads.to_string()),
        ]
    })
}

impl LocalCluster {
    pub fn new(
        args: &Args,
        dir: &Path,
        kafka_prefix: Option<&str>,
        checkpoints: &Checkpoints,
        mut port: impl FnMut() -> Result<u16>,
    ) -> Result<Self> {
        let ip = if args.listen.is_unspecified() {
            IpAddr::V4(Ipv4Addr::LOCALHOST)
        } else {
            args.listen
        };
        // Clients' ports come first, so that they stay put when the number of workers changes.
        let gateway = |_| {
            Ok(Gateway {
                sql: (ip, port()?).into(),
                http: (ip, port()?).into(),
            })
        };
        let gateways = (0..args.gateways)
            .map(gateway)
            .collect::<Result<Vec<_>>>()?;
        let counts = [
            (Role::Log, u32::from(args.kafka.is_none())),
            (Role::Coordinator, args.coordinators),
            (Role::Router, routers(args)),
            (Role::Gateway, args.gateways),
            (Role::Worker, args.workers),
        ];
        let program = std::env::current_exe()?.display().to_string();
        let mut nodes = Vec::new();
        for (role, index) in counts
            .into_iter()
            .flat_map(|(role, count)| (0..count).map(move |index| (role, index)))
        {
            let id = format!("{}-{index}", role.name());
            nodes.push(Node {
                role,
                address: (ip, port()?).into(),
                dir: dir.join(&id),
                output: dir.join("output").join(format!("{id}.log")),
                lock: dir.join("locks").join(&id),
                command: vec![program.clone(), "node".into()],
                id,
            });
        }
        let mut layout = Self {
            gateways,
            credentials: args.security.credentials.clone(),
            nodes,
            worker_threads: args.worker_threads,
        };
        layout.add_flags(args, dir, kafka_prefix);
        for node in &mut layout.nodes {
            if matches!(node.role, Role::Coordinator | Role::Router | Role::Worker) {
                node.command.extend(checkpoints.words());
            }
        }
        Ok(layout)
    }

    /// A URL for libpq. It holds no password.
    pub fn sql_url(&self, gateway: &Gateway) -> String {
        let url = format!("postgresql://skewproof@{}/skewproof", gateway.sql);
        let Some(dir) = &self.credentials else {
            return url;
        };
        let authority = Credentials::at(dir).authority().display().to_string();
        let authority = utf8_percent_encode(&authority, ESCAPED);
        format!("{url}?sslmode=verify-full&sslrootcert={authority}")
    }

    pub fn http_url(&self, gateway: &Gateway) -> String {
        let scheme = if self.credentials.is_some() {
            "https"
        } else {
            "http"
        };
        format!("{scheme}://{}", gateway.http)
    }

    fn addresses(&self, role: Role) -> String {
        let nodes = self.nodes.iter().filter(|node| node.role == role);
        nodes
            .map(|node| node.address.to_string())
            .collect::<Vec<_>>()
            .join(",")
    }

    fn add_flags(&mut self, args: &Args, dir: &Path, kafka_prefix: Option<&str>) {
        let coordinators = self.addresses(Role::Coordinator);
        let log = match args.kafka.clone().zip(kafka_prefix) {
            Some((brokers, prefix)) => {
                vec![("--kafka", brokers), ("--kafka-prefix", prefix.to_owned())]
            }
            None => vec![("--log", self.addresses(Role::Log))],
        };
        let partitions = match args.input_partitions {
            Some(count) => ("--input-partitions", count.to_string()),
            None => (
                "--default-input-partitions",
                default_input_partitions(args).to_string(),
            ),
        };
        let urls = Vec::from_iter(self.gateways.iter().map(|it| self.http_url(it))).join(",");
        let mut gateways = self.gateways.iter();
        for node in &mut self.nodes {
            let mut flags = vec![
                ("--role", node.role.name().to_owned()),
                ("--name", node.id.clone()),
                ("--listen", node.address.to_string()),
                ("--dir", node.dir.display().to_string()),
                ("--lock-file", node.lock.display().to_string()),
                ("--coordinators", coordinators.clone()),
            ];
            match node.role {
                Role::Log => flags.extend([
                    ("--log-dir", dir.join("log").display().to_string()),
                    partitions.clone(),
                ]),
                Role::Coordinator => flags.extend(
                    log.iter()
                        .cloned()
                        .chain([partitions.clone()])
                        .chain(args.tuning.flags()),
                ),
                Role::Router => flags.extend(log.clone()),
                Role::Gateway => {
                    let listen = |address: SocketAddr| {
                        SocketAddr::new(args.listen, address.port()).to_string()
                    };
                    let public = gateways.next().map(|at| {
                        [
                            ("--sql-listen", listen(at.sql)),
                            ("--http-listen", listen(at.http)),
                            ("--gateway-urls", urls.clone()),
                        ]
                    });
                    flags.extend(log.iter().cloned().chain(public.into_iter().flatten()));
                }
                Role::Worker => flags.extend(
                    [
                        ("--memory-limit-mib", args.memory_limit_mib),
                        ("--frozen-limit-mib", args.frozen_limit_mib),
                    ]
                    .into_iter()
                    .filter_map(|(flag, mib)| Some((flag, mib?.to_string())))
                    .chain(worker_threads(args).into_iter().flatten()),
                ),
            }
            node.command.extend(
                flags
                    .into_iter()
                    .flat_map(|(flag, value)| [flag.to_owned(), value])
                    .chain(args.kafka_durable.then(|| "--kafka-durable".to_owned()))
                    .chain(args.security.words()),
            );
        }
    }
}
