//! Up to a tenth of many workers fail for good, at once or within a moment, as those of one machine
//! do. Later a survivor stalls again and again.

use std::time::Duration;

use skewproof_control::Role;
use tokio::time::sleep;

use crate::clients::Clients;
use crate::random::Random;
use crate::scenario::Outcome;
use crate::verdict::Promise;

pub const WORKERS: usize = 50;
/// From the last failure until every cell is back. An eviction for silence takes longer than this.
const OUTAGE_LIMIT: Duration = Duration::from_millis(1000);
/// Longer than a grid waits for lost workers.
const SETTLING_TIME: Duration = Duration::from_secs(65);
const STALLS: usize = 8;

pub async fn play(clients: &Clients, duration: Duration, random: &Random) -> Outcome<()> {
    let world = &clients.world;
    let builds = |kind: &str| {
        let truth = clients.oracle.truth();
        let of_first_view = truth.audit.migrations().filter(|it| it.view == "v0");
        of_first_view.filter(|it| it.reason.contains(kind)).count()
    };
    sleep(duration * 4 / 5).await;
    let (mut workers, reshapes) = (world.machines_of(Role::Worker), builds("there are now"));
    let (is_silent, stagger_ms) = (random.chance(0.7), random.pick(&[0, 0, 100, 400]));
    let mut lost = Vec::new();
    for _ in 0..random.within(2..6) {
        if stagger_ms > 0 {
            sleep(random.millis(0..stagger_ms)).await;
        }
        let victim = workers.swap_remove(random.within(0..workers.len()));
        if let Some(process) = world.process(&victim) {
            process.pause();
        }
        if !is_silent {
            world.hang_up(&victim);
        }
        lost.push(victim.name.clone());
    }
    tracing::info!("lost for good: {lost:?}");
    sleep(OUTAGE_LIMIT).await;
    if !clients.oracle.truth().audit.serves_without(&lost) {
        return Err((Promise::Fresh, "the lost cells are not back".into()));
    }
    let recoveries = builds("recovering");
    if stagger_ms == 0 && recoveries > 1 {
        return Err((Promise::Fresh, format!("one loss took {recoveries} builds")));
    }

    sleep(SETTLING_TIME).await;
    if builds("there are now") > reshapes {
        return Err((Promise::Fresh, "a grid was reshaped for no gain".into()));
    }

    let (slow, stall) = (random.pick(&workers), random.millis(700..1100));
    for process in std::iter::repeat_n(world.process(&slow), STALLS).flatten() {
        process.pause();
        sleep(stall).await;
        process.resume();
        sleep(random.millis(1000..2500)).await;
    }
    match builds("recovering") - recoveries {
        0 | 1 => Ok(()),
        many => Err((
            Promise::Fresh,
            format!("a slow worker caused {many} builds"),
        )),
    }
}
