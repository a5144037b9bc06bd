//! `skewproof upgrade`: converts what an earlier release stored.

use anyhow::Result;
use skewproof_upgrade::Exporter;

use crate::output;
use crate::stopped::StoppedCluster;

#[derive(clap::Args)]
pub struct Args {
    /// Only build the program that reads the earlier format, and print where it is. Do this before
    /// you stop the cluster, so that it is down for seconds.
    #[arg(long)]
    prepare: bool,
    #[command(flatten)]
    cluster: StoppedCluster,
}

pub async fn run(args: Args) -> Result<()> {
    if args.prepare {
        output::say(Exporter::find_or_build()?.path.display());
        return Ok(());
    }
    crate::private::restrict_new_files();
    let _lock = args.cluster.lock()?;
    let log = args.cluster.open_log().await?;
    match skewproof_upgrade::upgrade(&*log).await? {
        None => output::say("This cluster needs no upgrade."),
        Some(state) => output::say(format_args!(
            "Upgraded the cluster at version {}. Start it with this release.",
            state.head()
        )),
    }
    Ok(())
}
