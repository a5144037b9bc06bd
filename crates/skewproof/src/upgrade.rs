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
    let log = args.cluster.open_log(None).await?;
    let Some(state) = skewproof_upgrade::upgrade(&*log).await? else {
        output::say("This cluster needs no upgrade.");
        return Ok(());
    };
    output::say(format_args!(
        "Upgraded the cluster at version {}. Start it with this release.",
        state.head()
    ));
    let outdated = skewproof_upgrade::outdated_views(&state);
    if !outdated.is_empty() {
        output::say(format_args!(
            "These views are now compiled differently, so the cluster will replace them. Any that stays in \
             skewproof.outdated_views needs trimmed input, and keeps the earlier release's mistakes: {}",
            outdated.join(", ")
        ));
    }
    let holding = state.views_that_could_hold_input();
    if !holding.is_empty() {
        output::say(format_args!(
            "These views need records for longer than their retention. If one is suspended, its input is \
             now kept, and at --hold-input-gib its streams are refused. To let one be given up instead, run \
             ALTER MATERIALIZED VIEW ... SET (history = 'retained').\n  {}",
            holding.join("\n  ")
        ));
    }
    Ok(())
}
