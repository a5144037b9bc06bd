//! `skewproof deploy`: from one file that describes a cluster, the systemd units of each machine.
//!
//! It only writes files. A node's name and ports depend on nothing but its machine, its role and
//! its number there, so a change to one machine leaves the units of the others as they were, unless
//! it adds or removes a coordinator or, for the gateways' units, a gateway.

use std::collections::BTreeMap;
use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::{CommandFactory, FromArgMatches};
use serde::Deserialize;
use skewproof_checkpoint::Location;

use crate::Command;
use crate::node::{HTTP_PORT, Role, SQL_PORT};

const SERVICE: &str = include_str!("../../../deploy/systemd/node.service");
const TARGET: &str = include_str!("../../../deploy/systemd/skewproof.target");
const FIRST_ROUTER_PORT: u16 = 6880;
const FIRST_WORKER_PORT: u16 = 6900;
const MAX_WORKERS: u16 = 1000;
/// A node's health checks are on the port that is this far above its own.
const HEALTH_PORT_OFFSET: u16 = 2000;

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's description, like deploy/cluster.toml.
    file: PathBuf,
    /// A new folder, which gets a folder of units for each machine.
    #[arg(long)]
    out: PathBuf,
    /// How many workers each worker process runs, where the file's settings do not say [default: 1].
    #[arg(long, value_parser = crate::node::worker_threads())]
    worker_threads: Option<u16>,
}

/// Flags of `skewproof node`, without their dashes.
type Settings = BTreeMap<String, toml::Value>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Description {
    program: String,
    #[serde(default)]
    health_checks: bool,
    settings: Settings,
    machines: Vec<Machines>,
}

/// Machines that each run the same nodes.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Machines {
    hosts: Vec<String>,
    coordinator: bool,
    gateway: bool,
    routers: u16,
    workers: u16,
    settings: Settings,
}

struct Node<'a> {
    host: &'a str,
    role: Role,
    /// Such as `worker-3`: unique on its machine.
    unit: String,
    port: u16,
    settings: &'a Settings,
}

pub fn run(
    Args {
        file,
        out,
        worker_threads,
    }: Args,
) -> Result<()> {
    let reading = || format!("reading {}", file.display());
    let text = fs::read_to_string(&file).with_context(reading)?;
    let mut description: Description = toml::from_str(&text).with_context(reading)?;
    if let Some(threads) = worker_threads {
        let setting = description.settings.entry("worker-threads".into());
        setting.or_insert(toml::Value::Integer(threads.into()));
    }
    let files = units(&description).with_context(reading)?;
    // Units left from an earlier description would start nodes that have been removed.
    ensure!(!out.exists(), "{} already exists", out.display());
    for (path, text) in files {
        let path = out.join(path);
        fs::create_dir_all(path.parent().unwrap_or(&out))
            .and_then(|()| fs::write(&path, text))
            .with_context(|| format!("writing {}", path.display()))?;
        println!("{}", path.display());
    }
    Ok(())
}

/// Each file's text, by its path.
fn units(description: &Description) -> Result<BTreeMap<PathBuf, String>> {
    let nodes = nodes(description)?;
    let coordinators = nodes.iter().filter(|node| node.role == Role::Coordinator);
    let coordinators = Vec::from_iter(coordinators.map(Node::address)).join(",");
    let (mut files, mut wants) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    for node in &nodes {
        let place = || format!("{} on {}", node.unit, node.host);
        let command = node
            .command(description, &coordinators)
            .with_context(place)?;
        let name = format!("skewproof-{}.service", node.unit);
        let text = SERVICE.replace("{unit}", &node.unit);
        let mut text = text.replace("{command}", &command);
        if let Some(folder) = node.checkpoint_folder(description).with_context(place)? {
            let mounts = format!("[Unit]\nRequiresMountsFor={}\n", folder.display());
            text = text.replacen("[Unit]\n", &mounts, 1);
            // The unit makes every other folder read-only.
            text += &format!("ReadWritePaths={}\n", folder.display());
        }
        let earlier = files.insert(Path::new(node.host).join(&name), text);
        ensure!(earlier.is_none(), "{} has {} twice", node.host, node.unit);
        wants.entry(node.host).or_default().push(name);
    }
    for (host, services) in wants {
        let text = TARGET.replace("{services}", &services.join(" "));
        files.insert(Path::new(host).join("skewproof.target"), text);
    }
    Ok(files)
}

fn nodes(description: &Description) -> Result<Vec<Node<'_>>> {
    ensure!(
        description.settings.contains_key("kafka"),
        "[settings] must name the brokers, as kafka = \"HOST:PORT,...\""
    );
    ensure!(
        description.settings.contains_key("checkpoints"),
        "[settings] must say where checkpoints go, as checkpoints = \"s3://BUCKET/PREFIX\""
    );
    let mut nodes = Vec::new();
    for machines in &description.machines {
        let most_routers = FIRST_WORKER_PORT - FIRST_ROUTER_PORT;
        ensure!(
            machines.routers <= most_routers && machines.workers <= MAX_WORKERS,
            "a machine has ports for {most_routers} routers and {MAX_WORKERS} workers"
        );
        let single = |role: Role, wanted: bool| (role, wanted.into(), role.default_port());
        let counts = [
            single(Role::Coordinator, machines.coordinator),
            single(Role::Gateway, machines.gateway),
            (Role::Router, machines.routers, FIRST_ROUTER_PORT),
            (Role::Worker, machines.workers, FIRST_WORKER_PORT),
        ];
        for host in &machines.hosts {
            let is_name = host.starts_with(char::is_alphanumeric) && !host.contains([':', '/']);
            ensure!(
                is_name || host.parse::<IpAddr>().is_ok(),
                "{host:?} is neither a host's name nor an IP address"
            );
            for (role, count, first_port) in counts {
                nodes.extend((0..count).map(|number| Node {
                    host,
                    role,
                    unit: format!("{}-{number}", role.name()),
                    port: first_port + number,
                    settings: &machines.settings,
                }));
            }
        }
    }
    for role in [Role::Coordinator, Role::Gateway, Role::Router, Role::Worker] {
        let is_present = nodes.iter().any(|node| node.role == role);
        ensure!(is_present, "no machine has a {}", role.name());
    }
    Ok(nodes)
}

fn gateway_urls(description: &Description, scheme: &str) -> String {
    let hosts = description
        .machines
        .iter()
        .filter(|it| it.gateway)
        .flat_map(|it| &it.hosts);
    let url = |host: &String| match host.parse() {
        Ok(ip) => format!("{scheme}://{}", SocketAddr::new(ip, HTTP_PORT)),
        Err(_) => format!("{scheme}://{host}:{HTTP_PORT}"),
    };
    Vec::from_iter(hosts.map(url)).join(",")
}

impl Node<'_> {
    /// A machine given by its address listens only there, and one given by name on all IPv4's.
    fn listen(&self, port: u16) -> String {
        let ip = self.host.parse().unwrap_or(Ipv4Addr::UNSPECIFIED.into());
        SocketAddr::new(ip, port).to_string()
    }

    fn address(&self) -> String {
        match self.host.parse::<IpAddr>() {
            Ok(_) => self.listen(self.port),
            Err(_) => format!("{}:{}", self.host, self.port),
        }
    }

    /// The folder that it keeps checkpoints in, unless they go to S3.
    fn checkpoint_folder(&self, description: &Description) -> Result<Option<PathBuf>> {
        let setting = |name: &str| self.settings.get(name).or(description.settings.get(name));
        let store = setting("checkpoints").and_then(toml::Value::as_str);
        let Some(Ok(Location::Folder(folder))) = store.map(str::parse) else {
            return Ok(None);
        };
        ensure!(
            folder.is_absolute(),
            "a folder for checkpoints needs an absolute path"
        );
        ensure!(
            setting("checkpoints-settings").is_none(),
            "a folder has no settings"
        );
        Ok(Some(folder))
    }

    /// The unit's command line, which `skewproof node` has been seen to accept.
    fn command(&self, description: &Description, coordinators: &str) -> Result<String> {
        let mut flags = vec![
            format!("--role={}", self.role.name()),
            format!("--name={}@{}", self.unit, self.host),
            format!("--listen={}", self.listen(self.port)),
            format!("--advertise={}", self.address()),
            format!("--coordinators={coordinators}"),
        ];
        if self.role == Role::Gateway {
            flags.push(format!("--sql-listen={}", self.listen(SQL_PORT)));
            flags.push(format!("--http-listen={}", self.listen(HTTP_PORT)));
            let has =
                |name| self.settings.contains_key(name) || description.settings.contains_key(name);
            if !has("gateway-urls") {
                let scheme = if has("credentials") { "https" } else { "http" };
                flags.push(format!(
                    "--gateway-urls={}",
                    gateway_urls(description, scheme)
                ));
            }
        }
        if description.health_checks {
            let address = self.listen(self.port + HEALTH_PORT_OFFSET);
            flags.push(format!("--health-listen={address}"));
        }
        let settings = BTreeMap::from_iter(description.settings.iter().chain(self.settings));
        for (name, value) in settings {
            flags.extend(match value {
                toml::Value::Boolean(on) => on.then(|| format!("--{name}")),
                toml::Value::Integer(number) => Some(format!("--{name}={number}")),
                toml::Value::String(text) => Some(format!("--{name}={text}")),
                _ => bail!("{name} must be a text, a whole number, true or false"),
            });
        }
        let start = [description.program.clone(), "node".into()];
        let words = Vec::from_iter(start.iter().chain(&flags));
        // With only these, nothing needs quoting from systemd.
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.,:/@=+[]*".contains(c);
        if let Some(word) = words.iter().find(|word| !word.chars().all(is_plain)) {
            bail!("{word:?} has a space or an unusual character");
        }
        // The unit will not have this shell's variables.
        let without_variables = |node: clap::Command| node.mut_args(|flag| flag.env(None));
        let command = Command::command().mut_subcommand("node", without_variables);
        let matches = command.try_get_matches_from(words);
        let parsed = matches.and_then(|it| Command::from_arg_matches(&it));
        let parsed = parsed.map_err(|error| {
            let text = error.to_string();
            let reason = text.split("\n\n").next().unwrap_or_default();
            anyhow!("{}", reason.trim_start_matches("error: "))
        });
        if let Command::Node(args) = parsed? {
            args.check_addresses()?;
            args.check_brokers()?;
        }
        Ok(format!("{} {}", start.join(" "), flags.join(" \\\n    ")))
    }
}
