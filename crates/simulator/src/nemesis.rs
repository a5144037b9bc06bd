//! Strikes the world with faults, several at a time. Each one ends by itself, at the latest when the
//! run's time for faults does.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use skewproof_cluster::{Client, Role};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::clients::Clients;
use crate::dice::Dice;
use crate::world::network::Weather;
use crate::world::storage::Health;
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
    HarmedCheckpoints,
    ClockSkew,
    Join,
    Drain,
}

impl Fault {
    /// Repeats make a fault likelier.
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
        Self::HarmedCheckpoints,
        Self::ClockSkew,
        Self::Join,
        Self::Drain,
    ];

    /// Changes that an operator makes on purpose.
    pub const HARMLESS: &[Self] = &[Self::Join, Self::Drain, Self::ClockSkew];
}

pub struct Nemesis<'a> {
    clients: &'a Clients,
    world: &'a World,
    dice: Dice,
    duration_ms: u64,
    end: Instant,
}

impl<'a> Nemesis<'a> {
    pub fn new(clients: &'a Clients, dice: Dice, duration: Duration) -> Self {
        Self {
            clients,
            world: &clients.world,
            dice,
            duration_ms: duration.as_millis() as u64,
            end: Instant::now() + duration,
        }
    }

    /// Strikes with some of `faults`. Returns when its time is up and all has healed.
    pub async fn run(&self, faults: &[Fault]) {
        // A run with only a few kinds of fault gets further into each.
        let kinds: Vec<_> = (0..self.dice.pick(&[2, 4, 16]))
            .map(|_| self.dice.pick(faults))
            .collect();
        let strikes = (0..self.dice.within(1..10)).map(|_| async {
            sleep(self.dice.millis(0..self.duration_ms)).await;
            if self.dice.chance(0.3) {
                // If no migration starts in time, it strikes anyway.
                let patience = self.end.min(Instant::now() + Duration::from_secs(2));
                let _ = timeout_at(patience, self.until_migration()).await;
            }
            if self.clients.oracle.truth().audit.is_building() {
                self.world.verdict.count("faults during a build", 1);
            }
            self.strike(self.dice.pick(&kinds)).await;
        });
        join_all(strikes).await;
        sleep_until(self.end).await;
        self.world.start_all();
    }

    /// Waits until its time is up, and then fails one node for good.
    pub async fn lose_a_node(&self) {
        let Self { world, dice, .. } = self;
        sleep_until(self.end).await;
        let role = dice.pick(&[Role::Coordinator, Role::Router, Role::Worker]);
        let victim = dice.pick(&world.machines_of(role));
        let others = world.machines().into_iter().map(|other| other.name.clone());
        let others = others.filter(|other| *other != victim.name);
        let outward: Vec<_> = others.map(|other| (victim.name.clone(), other)).collect();
        let inward: Vec<_> = outward.iter().cloned().map(|(a, b)| (b, a)).collect();
        let how = match dice.within(0..4) {
            0 if role == Role::Router && dice.chance(0.5) => {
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

    async fn until_migration(&self) {
        while !self.clients.oracle.truth().audit.is_building() {
            sleep(Duration::from_millis(10)).await;
        }
        sleep(self.dice.millis(0..20)).await;
    }

    /// Announces a fault, and waits for as long as it lasts.
    async fn endure(&self, fault: &'static str, detail: impl std::fmt::Debug) {
        let longest_ms = self
            .dice
            .pick(&[100, 1000, 3000, 3000, 8000, self.duration_ms]);
        let until = (Instant::now() + self.dice.millis(1..longest_ms)).min(self.end);
        let lasting = until.saturating_duration_since(Instant::now());
        tracing::info!("{fault} for {lasting:?}: {detail:?}");
        self.world.verdict.count(fault, 1);
        sleep_until(until).await;
    }

    fn victim(&self) -> Arc<Machine> {
        use Role::{Coordinator, Gateway, Router, Worker};
        let role = self
            .dice
            .pick(&[Coordinator, Gateway, Router, Worker, Worker]);
        self.dice.pick(&self.world.machines_of(role))
    }

    /// One victim, and sometimes more.
    fn victims(&self) -> Vec<String> {
        let victims = (0..self.dice.pick(&[1, 1, 2, 4])).map(|_| self.victim().name.clone());
        victims.collect()
    }

    async fn strike(&self, fault: Fault) {
        let Self { world, dice, .. } = self;
        match fault {
            Fault::Crash => self.crash("crashes", vec![self.victim()]).await,
            Fault::CrashOfAll => self.crash("crashes of everything", world.machines()).await,
            Fault::Pause => {
                let victim = self.victim();
                let Some(process) = world.process(&victim) else {
                    return;
                };
                process.pause();
                // It then looks for certain to have died, and still comes back.
                if dice.chance(0.3) {
                    world.hang_up(&victim);
                }
                self.endure("pauses", &victim.name).await;
                process.resume();
            }
            Fault::Partition => self.partition().await,
            Fault::BadNetwork => {
                let weather = Weather {
                    jitter_ms: dice.pick(&[0, 20, 200]),
                    loss: dice.pick(&[0.0, 0.02, 0.3]),
                    repetition: dice.pick(&[0.0, 0.1, 0.5]),
                    straggling: dice.pick(&[0.0, 0.01, 0.1]),
                    mutation: 0.0,
                };
                world.network.set_weather(weather);
                self.endure("spells of bad network", weather).await;
                world.network.set_weather(Weather::default());
            }
            Fault::BadLog | Fault::FullLog => {
                let health = Health {
                    slowness_ms: dice.pick(&[0, 30, 700]),
                    failure: dice.pick(&[0.05, 0.3, 1.0]),
                    vagueness: dice.pick(&[0.0, 0.5]),
                    staleness: dice.pick(&[0.0, 0.01, 0.2]),
                    full: matches!(fault, Fault::FullLog),
                    mutation: 0.0,
                };
                world.storage.set_health(health);
                self.endure("spells of bad log", health).await;
                world.storage.set_health(Health::default());
            }
            Fault::LogCutOff => {
                let all = world.machines().into_iter().map(|m| m.name.clone());
                let nodes = dice.pick(&[self.victims(), self.victims(), all.collect()]);
                world.storage.cut_off(&nodes);
                self.endure("partitions from the log", &nodes).await;
                world.storage.reconnect(&nodes);
            }
            Fault::HarmedCheckpoints => {
                world.storage.harm_checkpoints();
                self.crash("harmed checkpoints", vec![self.victim()]).await;
            }
            Fault::ClockSkew => {
                let coordinator = dice.pick(&world.machines_of(Role::Coordinator));
                coordinator.skew_clock(dice.within(-3_600_000_000..3_600_000_000));
                self.endure("clock jumps", &coordinator.name).await;
            }
            Fault::Join => {
                let machine = world.add_machine(Role::Worker);
                world.start(&machine);
                self.endure("workers joined", &machine.name).await;
            }
            Fault::Drain => {
                let worker = dice.pick(&world.machines_of(Role::Worker)).name.clone();
                tracing::info!("draining {worker}");
                world.verdict.count("drains ordered", 1);
                let drain = |client: Client| async move { client.drain(&worker).await };
                // The last worker cannot be drained, and a gateway may be down.
                let _ = timeout_at(self.end, world.ask(&world.any_gateway(), drain)).await;
            }
        }
    }

    async fn crash(&self, fault: &'static str, victims: Vec<Arc<Machine>>) {
        for victim in &victims {
            self.world.kill(victim);
            match self.dice.within(0..3) {
                0 => victim.empty_disk(),
                1 => victim.age_disk(&self.dice),
                _ => {}
            }
        }
        let names: Vec<_> = victims.iter().map(|victim| &victim.name).collect();
        self.endure(fault, names).await;
        let restarts = victims.iter().map(|victim| async {
            sleep_until(self.end.min(Instant::now() + self.dice.millis(0..600))).await;
            self.world.start(victim);
        });
        join_all(restarts).await;
    }

    /// Cuts some nodes off from all or some of the rest, in one direction or both.
    async fn partition(&self) {
        let (inside, reach) = (self.victims(), self.dice.pick(&[1.0, 0.4]));
        let mut outside: Vec<_> = (self.world.machines().iter().map(|m| m.name.clone())).collect();
        outside.retain(|name| !inside.contains(name) && self.dice.chance(reach));
        let (out, back) = (self.dice).pick(&[(true, true), (true, false), (false, true)]);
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
        self.endure(fault, (inside, if out { "to" } else { "from" }, outside))
            .await;
        self.world.network.mend(&links);
    }
}
