//! A scenario in which dashboards poll, so that their reads are kept. What is kept is dropped when its
//! view is replaced, dropped or shared, and in all calm runs and some others because nobody asks for it, and is then kept
//! again. The oracle computes each answer from the view's definition, and knows nothing of that.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join, join_all, join3};
use skewproof_control::timing;
use tokio::time::{Instant, sleep};

use crate::clients::Clients;
use crate::nemesis::{Fault, Nemesis};
use crate::random::Random;
use crate::scenario::{Outcome, POLL_INTERVAL, RECOVERY_LIMIT, STALENESS_LIMIT};
use crate::sharing;
use crate::verdict::Promise;

const DASHBOARDS: usize = 4;

pub async fn play(
    clients: &Clients,
    nemesis: &Nemesis<'_>,
    duration: Duration,
    random: &Random,
) -> Outcome<()> {
    let meddling = async {
        let faults = match clients.expects_faults {
            true => Fault::ALL,
            false => Fault::PLANNED,
        };
        let replacing = async {
            sleep(duration.mul_f64(random.within(0.2..0.7))).await;
            clients.replace_view("v0").await;
        };
        match random.within(0..3) {
            0 => sharing::play(clients, nemesis, duration, random).await,
            1 => {
                let altering = clients.keep_altering_replicas(duration);
                join3(altering, replacing, nemesis.run(faults)).await;
            }
            _ => join(replacing, nemesis.run(faults)).await.1,
        }
    };
    let (kept, ()) = join(poll(clients, duration), meddling).await;
    clients.world.verdict.count("views kept", kept as u64);
    if !clients.expects_faults || random.chance(0.1) {
        let truth = || clients.oracle.truth();
        sleep(RECOVERY_LIMIT).await;
        let (lull_began, _) = truth().audit.times_micros();
        sleep(timing::KEPT_FOR + STALENESS_LIMIT).await;
        // After a clock has jumped ahead, the cluster's time stands still until the others get there.
        let lull_micros = truth().audit.times_micros().0 - lull_began;
        let is_overdue = lull_micros > timing::KEPT_FOR.as_micros() as i64;
        if is_overdue && !truth().audit.kept_views().is_empty() {
            return Err((Promise::Converges, "an unused view is still kept".into()));
        }
        let kept = poll(clients, duration / 2).await;
        (clients.world.verdict).count("views kept after a lull", kept as u64);
    }
    Ok(())
}

/// Returns how many kept views could be read at some time.
pub async fn poll(clients: &Clients, duration: Duration) -> usize {
    let (end, mut kept) = (Instant::now() + duration, BTreeSet::new());
    let watching = async {
        while Instant::now() < end {
            kept.extend(clients.oracle.truth().audit.kept_views());
            sleep(4 * POLL_INTERVAL).await;
        }
    };
    let dashboards = (0..DASHBOARDS).map(|_| clients.keep_polling(end));
    join(watching, join_all(dashboards)).await;
    kept.len()
}
