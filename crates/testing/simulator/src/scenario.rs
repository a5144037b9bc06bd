//! The course of a run: define, work under faults, heal, and see the cluster recover.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use skewproof_control::Role;
use skewproof_gateway::Client;
use skewproof_hypercube::{ByTraffic, Partitioning};
use skewproof_log::Partition;
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::clients::{Clients, producers};
use crate::mixed::{self, Feature};
use crate::nemesis::{Fault, Nemesis};
use crate::oracle::input::Input;
use crate::oracle::model::STREAMS;
use crate::oracle::truth::Truth;
use crate::oracle::{Oracle, Subject};
use crate::random::Random;
use crate::setup::Setup;
use crate::verdict::{Promise, Verdict};
use crate::world::World;
use crate::world::network::NetworkHealth;
use crate::world::storage::LogHealth;
use crate::{
    bad_links, elastic, failover, first_plan, frozen, full, isolation, lost_machine, overload,
    polling, redefinition, sharing, shortened_log, sick, slow_worker, succession, takeover,
    unheard, wrong_clocks,
};

/// From the end of the last fault, the cluster has this long to be fresh again, or to halt.
pub const RECOVERY_LIMIT: Duration = Duration::from_secs(15);
pub const STALENESS_LIMIT: Duration = Duration::from_secs(2);
pub const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What a run puts the cluster through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Plans change, and workers join and drain, but nothing fails. No read may fail either.
    Calm,
    /// A skewed feed starts at full speed. Its views' plans must fit it within a second.
    FirstPlan,
    /// Grows from 8 workers to 16 and drains back to 8, under load. No read may fail.
    Elastic,
    /// Any fault, several at a time.
    Faults,
    /// Any fault, while views keep recent ranges and the input may be trimmed.
    Expiry,
    /// Every clock jumps ahead and is put right again, among faults, while views keep recent ranges.
    WrongClocks,
    /// Views that differ in constants come and go, while plans change and nothing fails. No read may
    /// fail either.
    CalmSharing,
    /// The same under any fault.
    Sharing,
    /// Views read other views, while plans change and nothing fails. No read may fail either.
    CalmChains,
    /// Views read other views, under any fault. In some runs they keep ranges and the input is
    /// trimmed, and in some they gain and lose second copies.
    Chains,
    /// The same, with a UNION ALL of streams, of views or of both among the inputs of every view.
    Unions,
    /// Several of the others, with views that take many versions at once.
    Strides,
    /// [`Scenario::Sharing`], or the same without faults, over streams that have a short retention.
    TrimmedSharing,
    /// Several of the others, with a sink on every view. Each must deliver every version.
    Sinks,
    /// The same while streams and tables gain and lose columns, and streams' records are read.
    Altering,
    /// Views join tables, and streams that have different retentions, while plans change and nothing fails.
    CalmTables,
    /// The same under any fault.
    Tables,
    /// Any fault, while transactions write to several tables and are given up. Each must be whole or absent.
    Commits,
    /// Dashboards poll on every gateway, and their reads are kept, dropped and kept again, while plans
    /// change and nothing fails. No read may fail either.
    CalmPolling,
    /// The same under any fault.
    Polling,
    /// Workers freeze and thaw rows all the time, in one of several other scenarios.
    Frozen,
    /// The same in `expiry`, or in `chains` with ranges, where cells' shadows then take the ranges' steps ahead of time.
    FrozenRanges,
    /// Workers at their memory limits stop, crash and are lost. The same feed must be carried afterwards.
    Full,
    /// One coordinator, router or worker fails and never comes back. Its peers must do without it.
    Loss,
    /// One node loses some of its links, in either direction. The cluster must go on meanwhile.
    BadLinks,
    /// Several workers fail together. They must cost one quick build, and a slow worker no more.
    LostMachine,
    /// State is large and dashboards are subscribed. Workers are lost, readers leave their scans behind,
    /// and hosts run short of CPU time. None of it may set off more work than it must.
    Overload,
    /// Any fault, while views gain and lose second copies of their cells.
    Replicas,
    /// A worker dies, pauses or slows down under a view with two copies. No reader may wait for it.
    Failover,
    /// A router or the leader is sick, and then nodes are told to stop in turn. No dashboard may wait for them.
    Sick,
    /// A worker is slow, and then a channel overloads them all. Only the first may move cells.
    SlowWorker,
    /// The same beside a view of another stream, for whose sake the flooded one is left behind.
    FloodedView,
    /// A worker takes over a lost one's cell, and is then slow. It must lose both.
    SlowStandIn,
    /// Nodes are told to stop at any moment, in half the runs among any other faults.
    Handover,
    /// A recovery loses a worker that it is filling, or a router. It must keep what it has loaded.
    Takeover,
    /// Costly views lag, and are suspended, resumed, replaced and dropped, with faults or without. Every answer
    /// must be exact, and without faults the other views must stay fresh.
    Isolation,
    /// The checkpoint store fails for good, and then nodes crash. They must recover from the log.
    LostStore,
    /// The log loses something that a cut names, with the nodes running or all stopped. The cluster must halt,
    /// and carry on when the log is restored.
    ShortenedLog,
    /// A stream is dropped and created again, while a gateway that takes its records hears of neither.
    Redefinition,
    /// A stream is renamed aside, copied and dropped, while producers send to its name.
    Rotation,
    /// The cluster starts on the addresses of another, whose nodes end one by one.
    Succession,
    /// No coordinator hears a gateway, and its rounds are slow. Its subscriptions must go on.
    Unheard,
    /// One of several other scenarios, where each worker process runs up to three workers.
    WorkerThreads,
    /// Each seed draws each feature by itself, faults included, so that every pair of them meets.
    Mixed,
    /// Altered copies of real messages and control entries arrive. Nothing may panic.
    Fuzz,
}

/// The seeds of [`Scenario::WorkerThreads`] take these in turn.
const WITH_WORKER_THREADS: [Scenario; 10] = [
    Scenario::Faults,
    Scenario::Calm,
    Scenario::Replicas,
    Scenario::Chains,
    Scenario::BadLinks,
    Scenario::Expiry,
    Scenario::Failover,
    Scenario::Tables,
    Scenario::Loss,
    Scenario::Fuzz,
];

pub struct Run {
    scenario: Scenario,
    setup: Setup,
    random: Random,
    pub world: World,
    clients: Clients,
    receiver: Option<Arc<crate::sinks::Receiver>>,
}

pub type Outcome<T> = Result<T, (Promise, String)>;

impl Run {
    pub fn new(scenario: Scenario, seed: u64, verdict: &Verdict) -> Self {
        let random = Random::new(seed);
        let mut setup = Setup::draw(&random);
        let scenario = crate::sinks::prepare(scenario, seed, &mut setup);
        let scenario = if scenario == Scenario::WorkerThreads {
            setup.worker_threads = &[1, 2, 3, 3];
            WITH_WORKER_THREADS[seed as usize % WITH_WORKER_THREADS.len()]
        } else {
            crate::strides::prepare(scenario, seed, &mut setup, &random)
        };
        let scenario = frozen::draw(scenario, &mut setup, &random);
        setup.unions = scenario == Scenario::Unions;
        // Only its views differ.
        let scenario = if setup.unions {
            Scenario::Chains
        } else {
            scenario
        };
        count_nodes(scenario, &mut setup);
        if matches!(
            scenario,
            Scenario::LostMachine
                | Scenario::Overload
                | Scenario::Failover
                | Scenario::Takeover
                | Scenario::Sick
                | Scenario::SlowWorker
                | Scenario::FloodedView
                | Scenario::SlowStandIn
                | Scenario::Full
        ) {
            // A change of plan is given up only at an eviction.
            setup.policy.replanning = Arc::new(ByTraffic);
        }
        if scenario == Scenario::FirstPlan {
            setup.policy.partitioning = Partitioning::SkewAware;
            setup.policy.replanning = Arc::new(ByTraffic);
        }
        if scenario == Scenario::Full {
            full::prepare(&mut setup, &random);
        }
        if scenario == Scenario::Isolation {
            setup.policy.suspend_after = Duration::from_secs(random.pick(&[2, 5, 60]));
            setup.bulky = false;
        }
        draw_inputs(scenario, &mut setup, &random);
        if scenario == Scenario::Mixed {
            mixed::prepare(&mut setup, &random);
        }
        tracing::info!("{setup:?}");
        let fuzzing = scenario == Scenario::Fuzz;
        let expected_exit = match scenario {
            // Any reason will do.
            Scenario::Fuzz => Some(""),
            Scenario::Succession => Some("its coordinators now serve another"),
            _ => None,
        };
        let world = World::new(&setup, &random, verdict.clone(), expected_exit);
        // Altered messages may cause wrong answers, so in this scenario the clients' observations
        // are not checked.
        let judge = if fuzzing {
            Verdict::new()
        } else {
            verdict.clone()
        };
        let truth = Truth::new(world.storage.clone(), setup.partitions.input, judge.clone());
        let oracle = Oracle::new(producers::scripts(&setup, &random), truth, judge);
        let expects_faults = !matches!(
            scenario,
            Scenario::Calm
                | Scenario::CalmChains
                | Scenario::CalmPolling
                | Scenario::CalmSharing
                | Scenario::CalmTables
                | Scenario::Elastic
        ) && (scenario != Scenario::Mixed
            || setup.features.contains(&Feature::Faults));
        let clients = Clients::new(world.clone(), oracle, random.fork(), &setup, expects_faults);
        Self {
            receiver: crate::sinks::Receiver::start(&clients, &setup, &random),
            clients,
            scenario,
            setup,
            random,
            world,
        }
    }

    /// Plays the scenario, if it is one that starts none of the usual clients.
    async fn play_with_own_clients(&self) -> Option<Outcome<Duration>> {
        let (world, random) = (&self.world, &self.random);
        let outcome = match self.scenario {
            Scenario::Redefinition => {
                timeout(RECOVERY_LIMIT, redefinition::play(world, random)).await
            }
            Scenario::Rotation => {
                timeout(20 * RECOVERY_LIMIT, crate::rotation::play(world, random)).await
            }
            Scenario::Unheard => Ok(unheard::play(&self.clients, random).await),
            _ => return None,
        };
        Some(outcome.unwrap_or(Err((Promise::Answers, "a request never ended".into()))))
    }

    /// Returns how long the cluster took to recover.
    pub async fn play(&self) -> Outcome<Duration> {
        let (clients, random) = (&self.clients, &self.random);
        if self.scenario == Scenario::Succession {
            succession::replace_another_cluster(&self.world, &self.setup, random).await;
        }
        if let Some(outcome) = self.play_with_own_schema().await {
            return outcome;
        }
        timeout(RECOVERY_LIMIT, self.define())
            .await
            .map_err(|_| (Promise::Answers, "the schema was never defined".into()))?;
        if let Some(outcome) = self.play_with_own_clients().await {
            return outcome;
        }
        self.start_clients();
        let duration = self.setup.duration;
        let work = spawn_local(work(clients.clone(), random.within(0..3), duration));
        let nemesis = Nemesis::new(clients, random.fork(), duration);
        match self.scenario {
            Scenario::Calm | Scenario::CalmChains | Scenario::CalmTables | Scenario::Succession => {
                nemesis.run(Fault::PLANNED).await
            }
            Scenario::Elastic => elastic::grow_and_shrink(&self.world, &self.setup, random).await?,
            Scenario::Chains if random.chance(0.6) => nemesis.run(Fault::ALL).await,
            Scenario::Faults | Scenario::Expiry | Scenario::Tables => nemesis.run(Fault::ALL).await,
            Scenario::CalmSharing | Scenario::Sharing => {
                sharing::play(clients, &nemesis, duration, random).await
            }
            Scenario::CalmPolling | Scenario::Polling => {
                polling::play(clients, &nemesis, duration, random).await?
            }
            Scenario::Replicas | Scenario::Chains | Scenario::Unions => {
                let altering = clients.keep_altering_replicas(duration);
                join(altering, nemesis.run(Fault::ALL)).await;
            }
            Scenario::Handover => sick::hand_over(clients, &nemesis, duration, random).await,
            Scenario::Isolation => isolation::play(clients, &nemesis, duration, random).await?,
            Scenario::WrongClocks => {
                wrong_clocks::play(clients, &nemesis, duration, random).await?
            }
            Scenario::Commits => {
                crate::commits::start(clients, duration, random);
                nemesis.run(Fault::ALL).await
            }
            Scenario::Frozen | Scenario::FrozenRanges => unreachable!("it plays another"),
            Scenario::Mixed => mixed::play(clients, &nemesis, &self.setup, random).await,
            Scenario::LostStore => nemesis.lose_the_store().await,
            Scenario::Loss => nemesis.lose_a_node().await,
            Scenario::BadLinks => return self.cut_links(work).await,
            Scenario::LostMachine => lost_machine::play(clients, duration, random).await?,
            Scenario::ShortenedLog => {
                if !shortened_log::play(clients, &self.setup, random).await? {
                    return Ok(Duration::ZERO);
                }
            }
            Scenario::FirstPlan
            | Scenario::Overload
            | Scenario::Failover
            | Scenario::Sick
            | Scenario::SlowWorker
            | Scenario::FloodedView
            | Scenario::SlowStandIn
            | Scenario::Full
            | Scenario::Takeover
            | Scenario::Redefinition
            | Scenario::Rotation
            | Scenario::Unheard => unreachable!("they have returned"),
            Scenario::WorkerThreads | Scenario::Sinks | Scenario::Altering => {
                unreachable!("see `new`")
            }
            Scenario::Strides | Scenario::TrimmedSharing => unreachable!("so do they"),
            Scenario::Fuzz => {
                self.fuzz(&nemesis).await;
                return Ok(Duration::ZERO);
            }
        }
        self.recover(work).await
    }

    /// Plays the scenario, if it is one of those that define their own streams and views.
    async fn play_with_own_schema(&self) -> Option<Outcome<Duration>> {
        let (clients, random) = (&self.clients, &self.random);
        Some(match self.scenario {
            Scenario::FirstPlan => (timeout(RECOVERY_LIMIT, first_plan::play(clients, random))
                .await)
                .unwrap_or(Err((Promise::Converges, "a view is not whole".into()))),
            Scenario::Overload => overload::play(clients, random).await,
            Scenario::Failover => failover::play(clients, random).await,
            Scenario::Sick => sick::play(clients, random).await,
            Scenario::SlowWorker => slow_worker::play(clients, random).await,
            Scenario::FloodedView => slow_worker::play_beside_another(clients, random).await,
            Scenario::SlowStandIn => slow_worker::play_with_stand_in(clients, random).await,
            Scenario::Full => full::play(clients, random).await,
            Scenario::Takeover => takeover::play(clients, random).await,
            _ => return None,
        })
    }

    /// Starts those that go on whatever the scenario does.
    fn start_clients(&self) {
        let (clients, random) = (&self.clients, &self.random);
        spawn_local(clients.clone().keep_reading());
        spawn_local(clients.clone().keep_subscribed(Subject::Producers));
        spawn_local(clients.clone().forget_lost_views());
        frozen::watch(&self.setup, &self.world);
        crate::strides::meddle(clients, &self.setup, random);
        crate::altering::meddle(clients, &self.setup, random);
    }

    async fn cut_links(&self, work: JoinHandle<()>) -> Outcome<Duration> {
        sleep(self.setup.duration).await;
        bad_links::play(&self.clients, &self.random, self.recover(work)).await
    }

    /// Waits, after the last fault, for the clients' work to end and for the cluster to be fresh.
    async fn recover(&self, work: JoinHandle<()>) -> Outcome<Duration> {
        tracing::info!("no more faults");
        let (healed, mut trouble) = (Instant::now(), "clients are still waiting".to_string());
        let deadline = healed + RECOVERY_LIMIT;
        let converging = async {
            work.await.expect("the clients do not panic");
            self.converge(&mut trouble).await;
        };
        let fresh = match timeout_at(deadline, converging).await {
            Ok(()) => self.until_fresh(deadline).await,
            Err(_) => Err((Promise::Converges, trouble)),
        };
        if self.admits_loss() {
            self.world.verdict.count("halts for lost checkpoints", 1);
            return Ok(Duration::ZERO);
        }
        self.tally();
        let fresh = self.halted().map_or(fresh, Err)?;
        // A router that starts late may only now find that the checkpoints are beyond repair.
        if let Err(broken) = self.until_time_catches_up().await
            && !self.admits_loss()
        {
            return Err(broken);
        }
        if let Some(receiver) = &self.receiver {
            receiver.check(&self.clients).await?;
        }
        Ok(fresh - healed)
    }

    /// Whether the cluster has halted because a partition's duplicate filter is beyond repair.
    fn admits_loss(&self) -> bool {
        let says_so = |why: String| why.contains("no checkpoint of it can be read");
        self.clients.may_have_lost_data()
            && self
                .clients
                .oracle
                .truth()
                .audit
                .halted()
                .is_some_and(says_so)
    }

    /// Versions must go on without input, or no record would expire.
    async fn until_time_catches_up(&self) -> Outcome<()> {
        let (_, clock) = self.clients.oracle.truth().audit.times_micros();
        let catching_up = async {
            while self.clients.oracle.truth().audit.times_micros().0 < clock {
                sleep(POLL_INTERVAL).await;
            }
        };
        (timeout(STALENESS_LIMIT, catching_up).await)
            .map_err(|_| (Promise::Fresh, "the versions' time trails the clock".into()))
    }

    async fn define(&self) {
        let inputs = STREAMS.iter().zip(self.setup.inputs);
        join_all(inputs.map(|(name, input)| self.clients.define(input.sql(name)))).await;
        if self.setup.chains {
            for n in 0..self.random.within(2..5) {
                self.clients.create_view(format!("v{n}")).await;
            }
            return;
        }
        let views =
            (0..self.random.within(1..4)).map(|n| self.clients.create_view(format!("v{n}")));
        join_all(views).await;
    }

    /// A halt ends by itself once the log is found whole. So where the log lost nothing, even one
    /// that has ended breaks the promise.
    fn halted(&self) -> Option<(Promise, String)> {
        let truth = self.clients.oracle.truth();
        let why = match self.scenario {
            Scenario::ShortenedLog => truth.audit.halted(),
            _ => truth.first_halt.clone(),
        };
        Some((Promise::Halts, why?))
    }

    fn tally(&self) {
        let (truth, verdict) = (self.clients.oracle.truth(), &self.world.verdict);
        verdict.count("versions", truth.newest());
        verdict.count("checkpoints", truth.audit.checkpoints());
        for migration in truth.audit.migrations() {
            let kind = match &migration.reason {
                reason if reason.contains("given up") => "builds given up",
                reason if reason.contains("resyncing") => "resyncs",
                reason if reason.contains("recovering") => "recoveries",
                reason if reason.contains("making second copies") => "second copies made",
                _ => "migrations",
            };
            verdict.count(kind, 1);
            let attaches = kind == "recoveries" && migration.reason.contains("attached");
            verdict.count("recoveries that attach", attaches.into());
        }
        let trimmed = self.world.storage.bounds(Partition::CONTROL).start > 0;
        verdict.count("runs with a trimmed control log", trimmed.into());
        let trimmed = self.world.storage.bounds(Partition::input(0)).start > 0;
        verdict.count("runs with trimmed input", trimmed.into());
        verdict.count("runs with several pages to a cell", self.setup.bulky.into());
    }

    /// Waits until each gateway gives every view at a version that holds all that was acknowledged.
    async fn converge(&self, trouble: &mut String) {
        for gateway in self.world.machines_of(Role::Gateway) {
            *trouble = format!("{} does not answer", gateway.name);
            loop {
                let clients = self.clients.clone();
                let read = |client: Client| async move {
                    let everything = clients.everything();
                    clients.read_snapshot(&client, &everything, 1).await
                };
                match self.world.ask(&gateway, read).await {
                    Some(Ok(version)) if self.clients.oracle.is_complete(version) => break,
                    other => *trouble = format!("{} gives {other:?}", gateway.name),
                }
                sleep(4 * POLL_INTERVAL).await;
            }
        }
    }

    /// Sends one more record from every producer, until all subscribers see such a round in time.
    /// Returns when that round began. With no faults, it must be the first.
    async fn until_fresh(&self, deadline: Instant) -> Outcome<Instant> {
        let Self { clients, .. } = self;
        let mut trouble = None;
        for round in 0..producers::PROBES {
            let began = Instant::now();
            if began > deadline || (round > 0 && !clients.expects_faults) {
                break;
            }
            let probes = clients.oracle.scripts.iter().map(|script| {
                let sequence = script.records.len() as u64 - producers::PROBES + round;
                clients.save(script, sequence..sequence + 1)
            });
            let refused = join_all(probes).await.contains(&false);
            while began.elapsed() < STALENESS_LIMIT {
                trouble = refused
                    .then(|| "input is refused".into())
                    .or(clients.lagging_subscriber());
                if trouble.is_none() {
                    return Ok(began);
                }
                sleep(POLL_INTERVAL).await;
            }
        }
        Err((Promise::Fresh, trouble.unwrap_or_default()))
    }

    async fn fuzz(&self, nemesis: &Nemesis<'_>) {
        let Self { world, random, .. } = self;
        let mutating = async {
            sleep(self.setup.duration.mul_f64(random.within(0.0..0.6))).await;
            match random.chance(0.6) {
                true => world.network.set_health(NetworkHealth {
                    mutation: random.pick(&[0.01, 0.1, 0.5]),
                    ..NetworkHealth::default()
                }),
                false => world.storage.set_health(LogHealth {
                    mutation: random.pick(&[0.05, 0.3]),
                    ..LogHealth::default()
                }),
            }
        };
        join(mutating, nemesis.run(&[Fault::Crash, Fault::Join])).await;
        (world.verdict).count("altered messages", world.network.mutated());
        (world.verdict).count("altered control entries", world.storage.mutated());
    }
}

/// Gives the cluster as many nodes as `scenario` needs.
fn count_nodes(scenario: Scenario, setup: &mut Setup) {
    for (role, count) in &mut setup.nodes {
        match scenario {
            Scenario::FirstPlan if *role == Role::Worker => *count = first_plan::WORKERS,
            Scenario::Elastic if *role == Role::Worker => *count = 8,
            Scenario::LostMachine if *role == Role::Worker => *count = lost_machine::WORKERS,
            Scenario::Overload | Scenario::Failover | Scenario::Takeover
                if *role == Role::Worker =>
            {
                *count = overload::WORKERS
            }
            Scenario::SlowWorker | Scenario::FloodedView | Scenario::SlowStandIn
                if *role == Role::Worker =>
            {
                *count = slow_worker::WORKERS
            }
            Scenario::Full if *role == Role::Worker => *count = full::WORKERS,
            Scenario::Sick if *role == Role::Worker => *count = 4,
            Scenario::Sick | Scenario::Handover => *count = 2.max(*count),
            Scenario::Replicas if *role == Role::Worker => *count += 1,
            Scenario::BadLinks if *role == Role::Worker => *count = bad_links::WORKERS,
            Scenario::BadLinks => *count = 2.max(*count),
            Scenario::Loss | Scenario::Redefinition | Scenario::Rotation => *count = 2.max(*count),
            _ => {}
        }
    }
}

/// Chooses what the views of `scenario` read, and whether through ranges.
fn draw_inputs(scenario: Scenario, setup: &mut Setup, random: &Random) {
    setup.chains = matches!(scenario, Scenario::CalmChains | Scenario::Chains)
        || (scenario == Scenario::Handover && random.chance(0.4));
    let may_expire = matches!(
        scenario,
        Scenario::Chains | Scenario::Polling | Scenario::Handover
    );
    if scenario == Scenario::Commits && random.chance(0.6) {
        return draw_inputs(
            random.pick(&[Scenario::Expiry, Scenario::Tables]),
            setup,
            random,
        );
    }
    if scenario == Scenario::Expiry || setup.ranges || (may_expire && random.chance(0.3)) {
        setup.ranges = true;
        setup.inputs = [Input::Stream(random.chance(0.7).then(|| random.millis(1..3000))); 3];
    }
    if scenario == Scenario::WrongClocks {
        wrong_clocks::prepare(setup, random);
    }
    if matches!(scenario, Scenario::CalmTables | Scenario::Tables) {
        setup.inputs = [(); 3].map(|()| Input::draw(random));
        setup.ranges = random.chance(0.3);
    }
}

/// Sends every script, and creates and drops a few more views.
async fn work(clients: Clients, late_views: usize, duration: Duration) {
    let scripts = clients.oracle.scripts.iter();
    let producing = scripts.map(|script| clients.produce(script, duration.mul_f64(0.85)));
    let defining = (0..late_views).map(|n| clients.create_late_view(format!("late{n}"), duration));
    join(join_all(producing), join_all(defining)).await;
}
