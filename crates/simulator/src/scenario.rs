//! The course of a run: define, work under faults, heal, and see the cluster recover.

use std::time::Duration;

use futures::future::{join, join_all};
use skewproof_cluster::{Client, Role};
use skewproof_hypercube::Partitioning;
use skewproof_log::Partition;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::clients::{Clients, producers};
use crate::dice::Dice;
use crate::nemesis::{Fault, Nemesis};
use crate::oracle::model::{STREAMS, stream_sql};
use crate::oracle::truth::Truth;
use crate::oracle::{Oracle, Subject};
use crate::setup::Setup;
use crate::verdict::{Promise, Verdict};
use crate::world::World;
use crate::world::network::Weather;
use crate::world::storage::Health;
use crate::{debut, elastic, lost_machine, redefinition, shortened_log, succession, unheard};

/// From the end of the last fault, the cluster has this long to be fresh again, or to halt.
pub const RECOVERY_LIMIT: Duration = Duration::from_secs(15);
pub const STALENESS_LIMIT: Duration = Duration::from_secs(2);
pub const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What a run puts the cluster through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Plans change, and workers join and drain, but nothing fails. No read may fail either.
    Calm,
    /// A skewed feed starts at full speed. Its views' plans must fit it before a row is delivered.
    Debut,
    /// Grows from 8 workers to 16 and drains back to 8, under load. No read may fail.
    Elastic,
    /// Any fault, several at a time.
    Faults,
    /// Any fault, while views keep recent ranges and the input may be trimmed.
    Expiry,
    /// One coordinator, router or worker fails and never comes back. Its peers must do without it.
    Loss,
    /// Several workers fail together. They must cost one quick build, and a slow worker no more.
    LostMachine,
    /// The log loses something that a cut names, with the nodes running or all stopped. The cluster must halt.
    ShortenedLog,
    /// A stream is dropped and created again, while a gateway that takes its records hears of neither.
    Redefinition,
    /// The cluster starts on the addresses of another, whose nodes end one by one.
    Succession,
    /// No coordinator hears a gateway, and its rounds are slow. Its subscriptions must go on.
    Unheard,
    /// Altered copies of real messages and control entries arrive. Nothing may panic.
    Fuzz,
}

pub struct Run {
    scenario: Scenario,
    setup: Setup,
    dice: Dice,
    pub world: World,
    clients: Clients,
}

pub type Outcome<T> = Result<T, (Promise, String)>;

impl Run {
    pub fn new(scenario: Scenario, seed: u64, verdict: &Verdict) -> Self {
        let dice = Dice::new(seed);
        let mut setup = Setup::draw(&dice);
        for (role, count) in &mut setup.nodes {
            match scenario {
                Scenario::Debut if *role == Role::Worker => *count = debut::WORKERS,
                Scenario::Elastic if *role == Role::Worker => *count = 8,
                Scenario::LostMachine if *role == Role::Worker => *count = lost_machine::WORKERS,
                Scenario::Loss | Scenario::Redefinition => *count = 2.max(*count),
                _ => {}
            }
        }
        if scenario == Scenario::LostMachine {
            // A change of plan is given up only at an eviction.
            setup.policy.shuffle_plans = None;
        }
        if scenario == Scenario::Debut {
            (setup.policy.partitioning, setup.policy.shuffle_plans) =
                (Partitioning::SkewAware, None);
        }
        if scenario == Scenario::Expiry {
            setup.ranges = true;
            setup.retention = dice.chance(0.7).then(|| dice.millis(1..3000));
        }
        tracing::info!("{setup:?}");
        let fuzzing = scenario == Scenario::Fuzz;
        let excuse = match scenario {
            // Any reason will do.
            Scenario::Fuzz => Some(""),
            Scenario::Succession => Some("its coordinators now serve another"),
            _ => None,
        };
        let world = World::new(&setup, &dice, verdict.clone(), excuse);
        // Forged messages may give wrong answers, so what clients see then is not held against it.
        let judge = if fuzzing {
            Verdict::new()
        } else {
            verdict.clone()
        };
        let truth = Truth::new(world.storage.clone(), setup.partitions.input, judge.clone());
        let oracle = Oracle::new(producers::scripts(&setup, &dice), truth, judge);
        let expects_faults = !matches!(scenario, Scenario::Calm | Scenario::Elastic);
        Self {
            clients: Clients::new(world.clone(), oracle, dice.fork(), &setup, expects_faults),
            scenario,
            setup,
            dice,
            world,
        }
    }

    /// Returns how long the cluster took to recover.
    pub async fn play(&self) -> Outcome<Duration> {
        let Self { clients, dice, .. } = self;
        if self.scenario == Scenario::Succession {
            succession::replace_another_cluster(&self.world, &self.setup, dice).await;
        }
        if self.scenario == Scenario::Debut {
            return (timeout(RECOVERY_LIMIT, debut::play(clients, dice)).await)
                .unwrap_or(Err((Promise::Converges, "a view is not whole".into())));
        }
        timeout(RECOVERY_LIMIT, self.define())
            .await
            .map_err(|_| (Promise::Answers, "the schema was never defined".into()))?;
        if self.scenario == Scenario::Redefinition {
            return (timeout(RECOVERY_LIMIT, redefinition::play(&self.world, dice)).await)
                .unwrap_or(Err((Promise::Answers, "a request never ended".into())));
        }
        if self.scenario == Scenario::Unheard {
            return unheard::play(clients, dice).await;
        }
        spawn_local(clients.clone().keep_reading());
        spawn_local(clients.clone().keep_subscribed(Subject::Producers));
        spawn_local(clients.clone().forget_lost_views());
        let work = spawn_local(work(
            clients.clone(),
            dice.within(0..3),
            self.setup.duration,
        ));
        let nemesis = Nemesis::new(clients, dice.fork(), self.setup.duration);
        match self.scenario {
            Scenario::Calm | Scenario::Succession => nemesis.run(Fault::HARMLESS).await,
            Scenario::Elastic => elastic::grow_and_shrink(&self.world, &self.setup, dice).await?,
            Scenario::Faults | Scenario::Expiry => nemesis.run(Fault::ALL).await,
            Scenario::Loss => nemesis.lose_a_node().await,
            Scenario::LostMachine => lost_machine::play(clients, self.setup.duration, dice).await?,
            Scenario::ShortenedLog => return shortened_log::play(clients, &self.setup, dice).await,
            Scenario::Debut | Scenario::Redefinition | Scenario::Unheard => {
                unreachable!("they have returned")
            }
            Scenario::Fuzz => {
                self.fuzz(&nemesis).await;
                return Ok(Duration::ZERO);
            }
        }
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
        self.until_time_catches_up().await?;
        Ok(fresh - healed)
    }

    /// Whether the cluster has halted because a partition's duplicate filter is beyond repair.
    fn admits_loss(&self) -> bool {
        let says_so = |why: &str| why.contains("no checkpoint of it can be read");
        self.clients.may_have_lost_data()
            && self
                .clients
                .oracle
                .truth()
                .audit
                .halted()
                .is_some_and(says_so)
    }

    /// Versions may be held short of a step for a while, but not for good.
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
        join_all(STREAMS.map(|name| self.clients.define(stream_sql(name, self.setup.retention))))
            .await;
        let views = (0..self.dice.within(1..4)).map(|n| self.clients.create_view(format!("v{n}")));
        join_all(views).await;
    }

    fn halted(&self) -> Option<(Promise, String)> {
        let truth = self.clients.oracle.truth();
        Some((Promise::Halts, truth.audit.halted()?.into()))
    }

    fn tally(&self) {
        let (truth, verdict) = (self.clients.oracle.truth(), &self.world.verdict);
        verdict.count("versions", truth.newest());
        verdict.count("checkpoints", truth.audit.checkpoints());
        for migration in truth.audit.migrations() {
            let kind = match &migration.reason {
                reason if reason.contains("given up") => "builds given up",
                reason if reason.contains("recovering") => "recoveries",
                _ => "migrations",
            };
            verdict.count(kind, 1);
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
                    .or(clients.laggard());
                if trouble.is_none() {
                    return Ok(began);
                }
                sleep(POLL_INTERVAL).await;
            }
        }
        Err((Promise::Fresh, trouble.unwrap_or_default()))
    }

    async fn fuzz(&self, nemesis: &Nemesis<'_>) {
        let Self { world, dice, .. } = self;
        let mutating = async {
            sleep(self.setup.duration.mul_f64(dice.within(0.0..0.6))).await;
            match dice.chance(0.6) {
                true => world.network.set_weather(Weather {
                    mutation: dice.pick(&[0.01, 0.1, 0.5]),
                    ..Weather::default()
                }),
                false => world.storage.set_health(Health {
                    mutation: dice.pick(&[0.05, 0.3]),
                    ..Health::default()
                }),
            }
        };
        join(mutating, nemesis.run(&[Fault::Crash, Fault::Join])).await;
        (world.verdict).count("altered messages", world.network.mutated());
        (world.verdict).count("altered control entries", world.storage.mutated());
    }
}

/// Sends every script, and creates and drops a few more views.
async fn work(clients: Clients, late_views: usize, duration: Duration) {
    let scripts = clients.oracle.scripts.iter();
    let producing = scripts.map(|script| clients.produce(script, duration.mul_f64(0.85)));
    let defining = (0..late_views).map(|n| clients.create_late_view(format!("late{n}"), duration));
    join(join_all(producing), join_all(defining)).await;
}
