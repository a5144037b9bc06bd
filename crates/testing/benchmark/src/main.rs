//! The program that `skewproof bench` and `skewproof reference` run. It is apart from the server
//! because only these two need DataFusion.

use std::io::Write;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use skewproof_benchmark::{bench, reference};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Enough for DataFusion to plan the deepest view that the server accepts.
const STACK_BYTES: usize = 16 << 20;

#[derive(Parser)]
#[command(bin_name = "skewproof", version)]
enum Command {
    /// Compute a view with an independent engine, and compare it with the cluster's.
    Reference(reference::Args),
    /// Measure staleness and throughput, with every answer checked.
    Bench(Box<bench::Args>),
}

fn main() -> ExitCode {
    let command = Command::parse();
    // A run that has lost one of its tasks must not report figures.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
    match run(command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            let _ = writeln!(std::io::stderr(), "error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(command: Command) -> Result<()> {
    // A wait for a huge page would count as staleness. A cluster of our own would inherit this.
    #[cfg(target_os = "linux")]
    if matches!(&command, Command::Bench(args) if args.cluster.is_some()) {
        let _ = rustix::thread::disable_transparent_huge_pages(true);
    }
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .max_blocking_threads(64)
        .thread_stack_size(STACK_BYTES)
        .enable_all()
        .build()?;
    let outcome = match command {
        Command::Reference(args) => runtime.block_on(reference::run(args)),
        Command::Bench(args) => runtime.block_on(bench::run(*args)),
    };
    runtime.shutdown_background();
    outcome
}
