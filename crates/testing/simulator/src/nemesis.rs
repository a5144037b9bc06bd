//! Injects faults into the simulated cluster, several at a time. Each fault ends by itself, at the
//! latest when the run's period of faults ends.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use skewproof_control::Role;
use skewproof_gateway::Client;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::clients::Clients;
use crate::random::Random;
use crate::world::bucket::BucketHealth;
use crate::world::network::NetworkHealth;
use crate::world::storage::LogHealth;
use crate::world::{Machine, World};

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Crash,
    CrashOfAll,
    Pause,
    Partition,
    BadNetwork,
    BadLog,
    FullLog,
    LogCutOff,
    DamagedLog,
    BadStore,
    BadDisks,
    RepairableCheckpointDamage,
    IrreparableCheckpointDamage,
    ClockSkew,
    Join,
    Drain,
}

impl Fault {
    /// Every kind of fault. One that is listed more than once is chosen more often.
    pub const ALL: &[Self] = &[
        Self::Crash,
        Self::Crash,
        Self::Crash,
        Self::CrashOfAll,
        Self::Pause,
        Self::Pause,
        Self::Partition,
        Self::Partition,
        Self::BadNetwork,
        Self::BadLog,
        Self::FullLog,
        Self::LogCutOff,
        Self::DamagedLog,
        Self::BadStore,
        Self::BadDisks,
        Self::RepairableCheckpointDamage,
        Self::IrreparableCheckpointDamage,
        Self::ClockSkew,
        Self::Join,
        Self::Drain,
    ];

    /// Changes that an operator makes on purpose.
    pub const PLANNED: &[Self] = &[Self::Join, Self::Drain, Self::ClockSkew];
}

pub struct Nemesis<'a> {
    clients: &'a Clients,
    world: &'a World,
    random: Random,
    duration_ms: u64,
    end: Instant,
}

impl<'a> Nemesis<'a> {
    pub fn new(clients: &'a Clients, random: Random, duration: Duration) -> Self {
        Self {
            clients,
            world: &clients.world,
            random,
            duration_ms: duration.as_millis() as u64,
            end: Instant::now() + duration,
        }
    }

    /// Injects some of `faults`. Returns when the period of faults is over and all of them have
    /// ended.
    pub async fn run(&self, faults: &[Fault]) {
        // A run that uses only a few kinds of fault explores each of them more deeply.
        let kinds: Vec<_> = (0..self.random.pick(&[2, 4, 16]))
            .map(|_| self.random.pick(faults))
            .collect();
        let injections = (0..self.random.within(1..10)).map(|_| async {
            sleep(self.random.millis(0..self.duration_ms)).await;
            if self.random.chance(0.3) {
                // If no migration starts in time, the fault is injected anyway.
                let deadline = self.end.min(Instant::now() + Duration::from_secs(2));
                let _ = timeout_at(deadline, self.until_migration()).await;
            }
            if self.clients.oracle.truth().audit.is_building() {
                self.world.verdict.count("faults during a build", 1);
            }
            self.inject(self.random.pick(&kinds)).await;
        });
        join_all(injections).await;
        sleep_until(self.end).await;
        self.world.start_all();
    }

    /// Waits until its time is up, and then fails one node for good.
    pub async fn lose_a_node(&self) {
        let Self { world, random, .. } = self;
        sleep_until(self.end).await;
        let role = random.pick(&[Role::Coordinator, Role::Router, Role::Worker]);
        let victim = random.pick(&world.machines_of(role));
        let others = world.machines().into_iter().map(|other| other.name.clone());
        let others = others.filter(|other| *other != victim.name);
        let outward: Vec<_> = others.map(|other| (victim.name.clone(), other)).collect();
        let inward: Vec<_> = outward.iter().cloned().map(|(a, b)| (b, a)).collect();
        let how = match random.within(0..4) {
            0 if role == Role::Router && random.chance(0.5) => {
                let workers = world.machines_of(Role::Worker).into_iter();
                let link = |worker: Arc<Machine>| (victim.name.clone(), worker.name.clone());
                world.network.cut(&workers.map(link).collect::<Vec<_>>());
                "routers that never reach a worker again"
            }
            0 => {
                world.network.cut(&outward);
                "nodes never heard again"
            }
            1 => {
                world.network.cut(&inward);
                "nodes that never hear again"
            }
            2 if role != Role::Worker => {
                world.storage.cut_off(std::slice::from_ref(&victim.name));
                "nodes that never reach the log again"
            }
            _ => {
                world.kill(&victim);
                "nodes that never restart"
            }
        };
        tracing::info!("{how}: {}", victim.name);
        world.verdict.count(how, 1);
    }

    /// Waits until its time is up, fails the checkpoint store for good, and restarts some nodes.
    pub async fn lose_the_store(&self) {
        let Self { world, random, .. } = self;
        sleep_until(self.end).await;
        let (slowness_ms, failure) = random.pick(&[(0, 1.0), (1 << 30, 0.0)]);
        world.bucket.set_health(BucketHealth {
            slowness_ms,
            failure,
            full: false,
        });
        let victim = |role| vec![random.pick(&world.machines_of(role))];
        let victims = random.pick(&[victim(Role::Worker), victim(Role::Router), world.machines()]);
        self.crash("crashes without a store", victims).await;
    }

    async fn until_migration(&self) {
        while !self.clients.oracle.truth().audit.is_building() {
            sleep(Duration::from_millis(10)).await;
        }
        sleep(self.random.millis(0..20)).await;
    }

    /// Announces a fault, and waits for as long as it lasts.
    async fn wait_out(&self, fault: &'static str, detail: impl std::fmt::Debug) {
        let longest_ms = self
            .random
            .pick(&[100, 1000, 3000, 3000, 8000, self.duration_ms]);
        let until = (Instant::now() + self.random.millis(1..longest_ms)).min(self.end);
        let lasting = until.saturating_duration_since(Instant::now());
        tracing::info!("{fault} for {lasting:?}: {detail:?}");
        self.world.verdict.count(fault, 1);
        sleep_until(until).await;
    }

    fn victim(&self) -> Arc<Machine> {
        use Role::{Coordinator, Gateway, Router, Worker};
        let role = self
            .random
            .pick(&[Coordinator, Gateway, Router, Worker, Worker]);
        self.random.pick(&self.world.machines_of(role))
    }

    /// One victim, and sometimes more.
    fn victims(&self) -> Vec<String> {
        let victims = (0..self.random.pick(&[1, 1, 2, 4])).map(|_| self.victim().name.clone());
        victims.collect()
    }

    async fn inject(&self, fault: Fault) {
        let Self { world, random, .. } = self;
        match fault {
            Fault::Crash => self.crash("crashes", vec![self.victim()]).await,
            Fault::CrashOfAll => self.crash("crashes of everything", world.machines()).await,
            Fault::Pause => self.pause().await,
            Fault::Partition => self.partition().await,
            Fault::BadNetwork => {
                let health = NetworkHealth {
                    jitter_ms: random.pick(&[0, 20, 200]),
                    loss: random.pick(&[0.0, 0.02, 0.3]),
                    repetition: random.pick(&[0.0, 0.1, 0.5]),
                    straggling: random.pick(&[0.0, 0.01, 0.1]),
                    mutation: 0.0,
                };
                world.network.set_health(health);
                self.wait_out("spells of bad network", health).await;
                world.network.set_health(NetworkHealth::default());
            }
            Fault::BadLog | Fault::FullLog => {
                let health = LogHealth {
                    slowness_ms: random.pick(&[0, 30, 700]),
                    failure: random.pick(&[0.05, 0.3, 1.0]),
                    missing_offset: random.pick(&[0.0, 0.5]),
                    staleness: random.pick(&[0.0, 0.01, 0.2]),
                    full: matches!(fault, Fault::FullLog),
                    mutation: 0.0,
                };
                world.storage.set_health(health);
                self.wait_out("spells of bad log", health).await;
                world.storage.set_health(LogHealth::default());
            }
            Fault::LogCutOff => {
                let all = world.machines().into_iter().map(|m| m.name.clone());
                let nodes = random.pick(&[self.victims(), self.victims(), all.collect()]);
                world.storage.cut_off(&nodes);
                self.wait_out("partitions from the log", &nodes).await;
                world.storage.reconnect(&nodes);
            }
            Fault::DamagedLog => self.damage_log().await,
            Fault::BadStore => self.degrade_store().await,
            Fault::BadDisks => self.degrade_disks().await,
            Fault::RepairableCheckpointDamage => {
                world.bucket.damage_repairably();
                let victims = random.pick(&[vec![self.victim()], world.machines()]);
                self.crash("checkpoints with one bad object to a blob", victims)
                    .await;
            }
            Fault::IrreparableCheckpointDamage => {
                world.bucket.damage_beyond_repair();
                self.crash("harmed checkpoints", vec![self.victim()]).await;
            }
            Fault::ClockSkew => {
                let coordinator = random.pick(&world.machines_of(Role::Coordinator));
                coordinator.skew_clock(random.within(-3_600_000_000..3_600_000_000));
                self.wait_out("clock jumps", &coordinator.name).await;
            }
            Fault::Join => {
                let machine = world.add_machine(Role::Worker);
                world.start(&machine);
                self.wait_out("workers joined", &machine.name).await;
            }
            Fault::Drain => {
                let worker = random.pick(&world.machines_of(Role::Worker)).name.clone();
                tracing::info!("draining {worker}");
                world.verdict.count("drains ordered", 1);
                let drain = |client: Client| async move {
                    client.drain(&worker, &Default::default()).await
                };
                // The last worker cannot be drained, and a gateway may be down.
                let _ = timeout_at(self.end, world.ask(&world.any_gateway(), drain)).await;
            }
        }
    }

    async fn degrade_store(&self) {
        let health = BucketHealth {
            slowness_ms: self.random.pick(&[0, 30, 700]),
            failure: self.random.pick(&[0.0, 0.05, 0.3, 1.0]),
            full: self.random.chance(0.3),
        };
        self.world.bucket.set_health(health);
        self.wait_out("spells of bad store", health).await;
        self.world.bucket.set_health(BucketHealth::default());
    }

    async fn degrade_disks(&self) {
        let health = BucketHealth {
            slowness_ms: self.random.pick(&[0, 700]),
            failure: self.random.pick(&[0.0, 0.3]),
            full: self.random.chance(0.3),
        };
        self.world.disks.damage();
        self.world.disks.set_health(health);
        self.wait_out("spells of bad workers' disks", health).await;
        self.world.disks.set_health(BucketHealth::default());
    }

    async fn pause(&self) {
        let victim = self.victim();
        let Some(process) = self.world.process(&victim) else {
            return;
        };
        process.pause();
        // Closing its connections makes the paused node look dead to the coordinators, although it
        // will come back.
        if self.random.chance(0.3) {
            self.world.hang_up(&victim);
        }
        self.wait_out("pauses", &victim.name).await;
        process.resume();
    }

    /// A node crashes too, so that somebody has to read old entries.
    async fn damage_log(&self) {
        let place = self.world.storage.damage();
        self.crash("crashes", vec![self.victim()]).await;
        self.wait_out("entries with no good copy", place).await;
        self.world.storage.heal(place);
    }

    async fn crash(&self, fault: &'static str, victims: Vec<Arc<Machine>>) {
        for victim in &victims {
            self.world.kill(victim);
            match self.random.within(0..3) {
                0 => victim.empty_disk(),
                1 => victim.age_disk(&self.random),
                _ => {}
            }
        }
        let names: Vec<_> = victims.iter().map(|victim| &victim.name).collect();
        self.wait_out(fault, names).await;
        let restarts = victims.iter().map(|victim| async {
            sleep_until(self.end.min(Instant::now() + self.random.millis(0..600))).await;
            self.world.start(victim);
        });
        join_all(restarts).await;
    }

    /// Cuts some nodes off from all or some of the rest, in one direction or both.
    async fn partition(&self) {
        let (inside, reach) = (self.victims(), self.random.pick(&[1.0, 0.4]));
        let mut outside: Vec<_> = (self.world.machines().iter().map(|m| m.name.clone())).collect();
        outside.retain(|name| !inside.contains(name) && self.random.chance(reach));
        let (out, back) = (self.random).pick(&[(true, true), (true, false), (false, true)]);
        let mut links = Vec::new();
        for (near, far) in inside
            .iter()
            .flat_map(|n| outside.iter().map(move |f| (n, f)))
        {
            links.extend(out.then(|| (near.clone(), far.clone())));
            links.extend(back.then(|| (far.clone(), near.clone())));
        }
        self.world.network.cut(&links);
        let fault = match out && back {
            true => "partitions",
            false => "one-way partitions",
        };
        self.wait_out(fault, (inside, if out { "to" } else { "from" }, outside))
            .await;
        self.world.network.heal(&links);
    }
}
