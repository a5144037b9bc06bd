//! A scenario in which each seed draws each feature by itself, so that every pair of them meets.
//!
//! The other scenarios each have a few features, chosen by their authors. Most bugs that testers have
//! found lay where two met that no scenario had together.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{FutureExt, LocalBoxFuture, join_all};
use skewproof_control::Role;
use skewproof_gateway::Client;
use tokio::time::{Instant, sleep};

use crate::clients::Clients;
use crate::nemesis::{Fault, Nemesis};
use crate::oracle::input::Input;
use crate::oracle::model::STREAMS;
use crate::random::Random;
use crate::setup::Setup;
use crate::verdict::Promise;
use crate::{isolation, polling, sharing};

/// What a run of [`Scenario::Mixed`](crate::Scenario::Mixed) may have or lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub enum Feature {
    Faults,
    Tables,
    Trimming,
    RetentionChanges,
    Ranges,
    Chains,
    Unions,
    Sharing,
    Polling,
    Replicas,
    Strides,
    FrozenRows,
    Sinks,
    Altering,
    WorkerThreads,
    Suspension,
    Replacement,
}

/// Each feature, the share of runs that draw it, and the event which shows that it has taken effect.
const FEATURES: [(Feature, f64, &str); 17] = [
    (Feature::Faults, 0.6, "recoveries"),
    (Feature::Tables, 0.4, "runs with tables"),
    (Feature::Trimming, 0.5, "runs with trimmed input"),
    (Feature::RetentionChanges, 0.4, "retentions changed"),
    (Feature::Ranges, 0.4, "runs with ranges"),
    (Feature::Chains, 0.4, "chains of three views"),
    (Feature::Unions, 0.2, "runs with unions"),
    (Feature::Sharing, 0.3, "views read from shared views"),
    (Feature::Polling, 0.2, "views kept"),
    (Feature::Replicas, 0.3, "second copies made"),
    (Feature::Strides, 0.3, "priorities changed"),
    (Feature::FrozenRows, 0.3, "runs with frozen rows"),
    (Feature::Sinks, 0.3, "versions of sinks checked"),
    (Feature::Altering, 0.3, "runs with altered columns"),
    (
        Feature::WorkerThreads,
        0.3,
        "processes with several workers",
    ),
    (Feature::Suspension, 0.3, "views suspended"),
    (Feature::Replacement, 0.3, "views replaced"),
];

/// In how many runs each pair of features has taken effect.
#[derive(Debug)]
pub struct Meetings(BTreeMap<[Feature; 2], u64>);

impl Default for Meetings {
    fn default() -> Self {
        let all = FEATURES.map(|(feature, ..)| feature);
        let pairs = all.iter().flat_map(|a| all.map(|b| ([*a, b], 0)));
        Self(pairs.filter(|([a, b], _)| a < b).collect())
    }
}

impl Meetings {
    /// Takes in one run's [`counts`](crate::Summary::counts).
    pub fn note(&mut self, counts: &BTreeMap<&str, u64>) {
        let seen = (FEATURES.iter()).filter(|(.., event)| counts.get(event) > Some(&0));
        let seen = BTreeSet::from_iter(seen.map(|(feature, ..)| *feature));
        for (pair, runs) in &mut self.0 {
            *runs += u64::from(pair.iter().all(|it| seen.contains(it)));
        }
    }

    /// Every pair with its count, the rarest first.
    pub fn rarest_first(&self) -> Vec<(u64, [Feature; 2])> {
        let mut pairs = Vec::from_iter(self.0.iter().map(|(pair, runs)| (*runs, *pair)));
        pairs.sort();
        pairs
    }
}

/// Draws a run's features, and sets up those that its cluster and its schema depend on.
pub fn prepare(setup: &mut Setup, random: &Random) {
    let drawn = FEATURES
        .iter()
        .filter(|(_, share, _)| random.chance(*share));
    setup.features = drawn.map(|(feature, ..)| *feature).collect();
    let has = |feature| setup.features.contains(&feature);
    let is_trimmed = has(Feature::Trimming) || has(Feature::RetentionChanges);
    setup.inputs = [(); 3].map(|()| match has(Feature::Tables) && random.chance(0.6) {
        true => random.pick(&[Input::LastWins, Input::Versioned, Input::Keyless]),
        false => Input::Stream(is_trimmed.then(|| random.millis(1..5000))),
    });
    setup.ranges = has(Feature::Ranges);
    setup.chains = has(Feature::Chains);
    setup.unions = has(Feature::Unions);
    setup.sinks = has(Feature::Sinks);
    setup.altering = has(Feature::Altering);
    setup.policy.stride = has(Feature::Strides).then(|| random.millis(30..700));
    setup.hot_bytes = has(Feature::FrozenRows).then(|| random.pick(&[1, 1, 8 << 10]));
    if has(Feature::WorkerThreads) {
        setup.worker_threads = &[1, 2, 3, 3];
    }
    for (role, count) in &mut setup.nodes {
        *count += usize::from(*role == Role::Worker && has(Feature::Replicas));
    }
}

/// Has the operators of all the run's features work at once.
pub async fn play(clients: &Clients, nemesis: &Nemesis<'_>, setup: &Setup, random: &Random) {
    let (duration, verdict) = (setup.duration, &clients.world.verdict);
    let end = Instant::now() + duration;
    let faults = match clients.expects_faults {
        true => Fault::ALL,
        false => Fault::PLANNED,
    };
    let operator = |feature: &Feature| -> Option<LocalBoxFuture<()>> {
        Some(match feature {
            Feature::RetentionChanges => change_retentions(clients, setup, random).boxed_local(),
            Feature::Sharing => sharing::keep_views(clients, end, random).boxed_local(),
            Feature::Polling => (polling::poll(clients, duration))
                .map(|kept| verdict.count("views kept", kept as u64))
                .boxed_local(),
            Feature::Replicas => clients.keep_altering_replicas(duration).boxed_local(),
            Feature::Suspension => isolation::suspend_one(clients, end, random).boxed_local(),
            Feature::Replacement => replace_views(clients, end, random).boxed_local(),
            _ => return None,
        })
    };
    let operators = setup.features.iter().filter_map(operator);
    join_all(operators.chain([nemesis.run(faults).boxed_local()])).await;

    sharing::count_shared(clients);
    let is_table = |input: &Input| !matches!(input, Input::Stream(_));
    let is_altered =
        (verdict.counts().keys()).any(|it| ["streams altered", "tables altered"].contains(it));
    verdict.count("runs with tables", setup.inputs.iter().any(is_table).into());
    verdict.count("runs with ranges", setup.ranges.into());
    verdict.count("runs with unions", setup.unions.into());
    verdict.count("runs with altered columns", is_altered.into());
}

/// Lengthens and shortens the streams' retentions. No view that exists may notice.
async fn change_retentions(clients: &Clients, setup: &Setup, random: &Random) {
    let end = Instant::now() + setup.duration;
    while pause_until(end, random.millis(300..3000)).await {
        let stream = random.within(0..3_u32) as usize;
        if !setup.inputs[stream].has_retention() {
            continue;
        }
        let (name, millis) = (STREAMS[stream], random.pick(&[1, 500, 3000, 3_600_000]));
        let sql = format!("ALTER STREAM {name} SET (retention = '{millis} milliseconds')");
        tracing::info!("{sql}");
        let alter = |client: Client| async move { client.define(&sql).await };
        match clients.world.ask(&clients.world.any_gateway(), alter).await {
            Some(Ok(_)) => clients.world.verdict.count("retentions changed", 1),
            Some(Err(error)) if !["08007", "55000", "57P03", "XX001"].contains(&&*error.code) => {
                let evidence = format!("changing the retention of {name}: {error}");
                clients.oracle.verdict.broken(Promise::Answers, evidence);
            }
            _ => {}
        }
    }
}

async fn replace_views(clients: &Clients, end: Instant, random: &Random) {
    while pause_until(end, random.millis(500..5000)).await {
        clients.replace_view(random.pick(&["v0", "v0", "v1"])).await;
    }
}

/// Sleeps, and returns true, unless that would last until `end`.
async fn pause_until(end: Instant, pause: Duration) -> bool {
    let is_in_time = Instant::now() + pause < end;
    if is_in_time {
        sleep(pause).await;
    }
    is_in_time
}
