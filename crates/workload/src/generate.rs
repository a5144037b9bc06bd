//! The `generate` command.

/// Its arguments.
#[derive(Debug, clap::Args)]
pub struct Args {}

/// Runs it.
pub async fn run(_: Args) -> anyhow::Result<()> {
    anyhow::bail!("not written yet")
}
