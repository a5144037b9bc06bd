//! `bench` and `reference`, which the program `skewproof-bench` runs, so that the server need not
//! link their reference engine.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result};
use skewproof_load::SERVER_VARIABLE;

const PROGRAM: &str = "skewproof-bench";

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Args {
    /// Give `--help` to list them.
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

/// Replaces this process with that program, which lies beside this one or on the PATH. It gets the
/// command line as it was typed, since parsing drops a `--`.
pub fn run() -> Result<()> {
    let server = std::env::current_exe()?;
    let beside = Some(server.with_file_name(PROGRAM)).filter(|path| path.exists());
    let error = Command::new(beside.unwrap_or(PROGRAM.into()))
        .args(std::env::args_os().skip(1))
        .env(SERVER_VARIABLE, &server)
        .exec();
    Err(error).with_context(|| {
        format!(
            "this command needs {PROGRAM} beside {} or on the PATH. `cargo build --release` makes both",
            server.display()
        )
    })
}
