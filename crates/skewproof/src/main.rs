//! The `skewproof` command, which runs every role of a cluster and the tools around it.
//!
//! This crate only parses flags and connects the other crates. Start with `node.rs`, which runs one
//! role, and then read `up/mod.rs`, which runs a whole cluster on one host.

mod allocator;
mod backup;
mod bench;
mod checkpoints;
mod credentials;
mod definitions;
mod demo;
mod deploy;
mod load;
mod node;
mod output;
mod private;
mod process;
mod stopped;
mod tuning;
mod up;
mod upgrade;
mod variables;

use std::io::IsTerminal;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use skewproof_load::generate;
use tracing_subscriber::EnvFilter;

/// Standing SQL joins, kept live and exact under skew.
#[derive(Parser)]
#[command(name = "skewproof", version)]
enum Command {
    /// Start a cluster sized to this machine, with example views and a feed for them.
    Demo(demo::Args),
    /// Start a whole cluster on this host, and stay in the foreground.
    Up(up::Args),
    /// Run one node of a cluster.
    Node(Box<node::Args>),
    /// Make the certificates and users that secure a cluster.
    #[command(subcommand)]
    Credentials(credentials::Command),
    /// Write the systemd units of a cluster on several machines.
    Deploy(deploy::Args),
    /// Convert what an earlier release stored. It can be killed and run again.
    Upgrade(upgrade::Args),
    /// Copy a running cluster, at one version, to a folder or a bucket.
    Backup(backup::BackupArgs),
    /// Make a new cluster from a backup. It can be killed and run again.
    Restore(backup::RestoreArgs),
    /// Load files into a stream or a table, each once. It can be killed and run again.
    Load(load::Args),
    /// Print the definitions of a cluster's streams, tables, views and sinks.
    Dump(definitions::Target),
    /// Create and replace what differs from the definitions in some files. It drops nothing.
    Apply(definitions::ApplyArgs),
    #[command(name = skewproof_http::DECODER_COMMAND, hide = true)]
    DecodeForParent,
    /// Send a seeded feed to a cluster, or write it to files.
    Generate(generate::Args),
    /// Compute a view with an independent engine, and compare it with the cluster's.
    Reference(bench::Args),
    /// Measure staleness and throughput, with every answer checked.
    Bench(bench::Args),
}

fn main() -> ExitCode {
    skewproof_log::keep_openssl_at_exit();
    let command = variables::parse();
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "warn,skewproof=info".into());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        // It would report a failed write with `eprintln!`, which panics when that write fails too.
        .log_internal_errors(false)
        .with_ansi(std::io::stderr().is_terminal())
        .init();
    process::abort_on_panic();
    process::raise_open_file_limit();
    skewproof_http::offer_decoders();
    match run(command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            output::note(format_args!("error: {error:#}"));
            ExitCode::FAILURE
        }
    }
}

fn run(command: Command) -> Result<()> {
    let cores = process::cores();
    match &command {
        Command::Node(args) if args.role == node::Role::Gateway => process::forgo_huge_pages(),
        Command::Generate(_) => process::forgo_huge_pages(),
        _ => {}
    }
    if let Command::Demo(_) | Command::Up(_) | Command::Node(_) | Command::Credentials(_) = command
    {
        private::restrict_new_files();
    }
    match command {
        Command::Demo(args) => process::block_on(Some(2), demo::run(args)),
        Command::Up(args) => process::block_on(None, up::run(args)),
        Command::Node(args) => process::block_on(args.threads(), node::run(*args)),
        Command::Credentials(command) => credentials::run(command),
        Command::Deploy(args) => deploy::run(args),
        Command::Upgrade(args) => process::block_on(None, upgrade::run(args)),
        Command::Backup(args) => process::block_on(Some(2), backup::backup(args)),
        Command::Restore(args) => process::block_on(Some(2), backup::restore(args)),
        Command::Load(args) => process::block_on(Some(2), load::run(args)),
        Command::Dump(target) => process::block_on(Some(2), definitions::dump(target)),
        Command::Apply(args) => process::block_on(Some(2), definitions::apply(args)),
        Command::DecodeForParent => Ok(skewproof_http::decode_for_parent()?),
        Command::Generate(args) => process::block_on(Some(cores), generate::run(args)),
        Command::Reference(_) | Command::Bench(_) => bench::run(),
    }
}
