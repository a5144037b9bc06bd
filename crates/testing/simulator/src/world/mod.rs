//! The simulated machines, network, log and checkpoint store, with the real nodes running on them.

pub mod bucket;
mod disk;
pub mod machine;
pub mod network;
mod process;
pub mod storage;
pub mod thread;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use skewproof_control::{Node, Role};
use skewproof_coordinator as coordinator;
use skewproof_coordinator::Policy;
use skewproof_gateway::Client;
use skewproof_net::{Endpoint, dispatch, heartbeats};
use skewproof_router as router;
use skewproof_worker as worker;
use tokio::sync::mpsc;
use tokio::task::spawn_local;
use tokio::time::sleep;

use self::bucket::Bucket;
use self::disk::Disks;
pub use self::machine::Machine;
use self::network::Network;
pub use self::process::Process;
use self::storage::Storage;
use self::thread::Thread;
use crate::random::Random;
use crate::setup::Setup;
use crate::verdict::{Promise, Verdict};

/// Clones share everything.
#[derive(Clone)]
pub struct World {
    pub network: Network,
    pub storage: Storage,
    pub bucket: Bucket,
    pub disks: Disks,
    pub verdict: Verdict,
    random: Random,
    policy: Policy,
    worker_threads: &'static [u16],
    limits: worker::Limits,
    /// A node that exits with an error containing this text is restarted, and its exit does not
    /// fail the run.
    expected_exit: Option<&'static str>,
    machines: Rc<RefCell<Vec<Arc<Machine>>>>,
    running: Rc<RefCell<BTreeMap<String, Running>>>,
}

#[derive(Clone)]
struct Running {
    process: Process,
    client: Option<Client>,
    endpoint: Endpoint,
}

impl World {
    /// Starts the cluster that `setup` describes.
    pub fn new(
        setup: &Setup,
        random: &Random,
        verdict: Verdict,
        expected_exit: Option<&'static str>,
    ) -> Self {
        let network = Network::new(random.fork());
        spawn_local(network.clone().run());
        Self::on(network, setup, random, verdict, expected_exit)
    }

    /// Starts a cluster with its own log and disks. Its nodes take their addresses from any others.
    pub fn on(
        network: Network,
        setup: &Setup,
        random: &Random,
        verdict: Verdict,
        expected_exit: Option<&'static str>,
    ) -> Self {
        let storage_random = random.fork();
        let world = Self {
            network,
            storage: Storage::new(setup.partitions, storage_random.clone()),
            bucket: Bucket::new(setup.shard_bytes, storage_random.fork()),
            disks: Disks::new(storage_random.fork()),
            verdict,
            random: random.fork(),
            policy: setup.policy.clone(),
            worker_threads: setup.worker_threads,
            limits: worker::Limits {
                memory: setup.memory_limit,
                hot: setup.hot_bytes,
                frozen: None,
            },
            expected_exit,
            machines: Rc::default(),
            running: Rc::default(),
        };
        for (role, count) in setup.nodes {
            (0..count).for_each(|_| drop(world.add_machine(role)));
        }
        world.start_all();
        world
    }

    pub fn add_machine(&self, role: Role) -> Arc<Machine> {
        let machine = Machine::new(role, self.machines_of(role).len(), self.network.clone());
        let machine = Arc::new(machine);
        self.machines.borrow_mut().push(machine.clone());
        machine
    }

    pub fn machines(&self) -> Vec<Arc<Machine>> {
        self.machines.borrow().clone()
    }

    pub fn machines_of(&self, role: Role) -> Vec<Arc<Machine>> {
        let mut machines = self.machines();
        machines.retain(|machine| machine.role == role);
        machines
    }

    pub fn process(&self, machine: &Machine) -> Option<Process> {
        Some(self.running.borrow().get(&machine.name)?.process.clone())
    }

    pub fn kill(&self, machine: &Machine) {
        if let Some(running) = self.running.borrow_mut().remove(&machine.name) {
            running.process.kill();
            // A machine that loses its power closes nothing.
            if self.random.chance(0.5) {
                self.hang_up(machine);
            }
        }
    }

    /// Tells the machine's node to stop, and ends it when it would end. Returns whether it was relieved.
    pub async fn stop(&self, machine: &Machine) -> bool {
        let Some(Running {
            process, endpoint, ..
        }) = self.running.borrow().get(&machine.name).cloned()
        else {
            return false;
        };
        let Ok(was_relieved) = process.spawn(async move { endpoint.leave().await }).await else {
            return false;
        };
        self.verdict.count("nodes relieved", was_relieved.into());
        self.kill(machine);
        self.hang_up(machine);
        was_relieved
    }

    /// Closes the machine's connections to the coordinators.
    pub fn hang_up(&self, machine: &Machine) {
        for coordinator in self.machines_of(Role::Coordinator) {
            machine.hang_up_on(&coordinator);
        }
    }

    pub fn start_all(&self) {
        for machine in self.machines() {
            self.start(&machine);
        }
    }

    /// Starts the machine's node, unless it is running.
    pub fn start(&self, machine: &Arc<Machine>) {
        let Machine { name, role, .. } = &**machine;
        if self.process(machine).is_some() {
            return;
        }
        let node = Node {
            name: name.as_str().into(),
            incarnation: self.random.any(),
            role: *role,
            address: name.as_str().into(),
        };
        let coordinators = self.machines_of(Role::Coordinator);
        let coordinators: Vec<_> = coordinators.iter().map(|c| c.name.clone()).collect();
        let (log, store) = (self.storage.connect(name), self.bucket.connect());
        let store = store.with_disk(Arc::new(self.disks.clone()));
        let (process, mut client) = (Process::new(name, self.verdict.clone()), None);
        let nodes = self.connect(machine, &process, node, &coordinators);
        let first = nodes[0].1.clone();
        for (thread, endpoint, inbox) in nodes {
            let (log, store) = (log.clone(), store.clone());
            let tasks = match role {
                Role::Coordinator => {
                    let policy = self.policy.clone();
                    vec![coordinator::run(endpoint, inbox, log, store, policy).boxed_local()]
                }
                Role::Router => vec![router::run(endpoint, inbox, log, store).boxed_local()],
                Role::Worker => {
                    vec![worker::run(endpoint, inbox, store, self.limits).boxed_local()]
                }
                Role::Gateway => {
                    let (handle, tasks) = Client::new(endpoint, inbox, log);
                    client = Some(handle);
                    Vec::from_iter(tasks.into_iter().map(|(_, task)| task.boxed_local()))
                }
            };
            for task in tasks {
                let (world, machine) = (self.clone(), machine.clone());
                let task = thread.clone().run(task);
                process.spawn(task.map(move |result| world.exited(machine, &result)));
            }
        }
        (self.running.borrow_mut()).insert(
            name.clone(),
            Running {
                process,
                client,
                endpoint: first,
            },
        );
    }

    /// Puts a new process on the network. Returns the thread, the endpoint and the inbox of each of its nodes.
    fn connect(
        &self,
        machine: &Arc<Machine>,
        process: &Process,
        node: Node,
        coordinators: &[String],
    ) -> Vec<(Arc<Thread>, Endpoint, mpsc::Receiver<Bytes>)> {
        let count = match (machine.role, self.worker_threads) {
            (Role::Worker, [count]) => *count,
            (Role::Worker, counts) => self.random.pick(counts),
            _ => 1,
        };
        let threads = Vec::from_iter((0..count).map(|_| Arc::new(Thread::new(machine.clone()))));
        let first = Endpoint::new(node, coordinators, threads[0].clone());
        let others = (1..count).map(|at| first.on_thread(at, threads[usize::from(at)].clone()));
        let endpoints = Vec::from_iter([first.clone()].into_iter().chain(others));
        process.spawn(heartbeats(endpoints.clone(), machine.clone()));
        let inbox = self.network.listen(&machine.name);
        let inboxes = if count == 1 {
            vec![inbox]
        } else {
            self.verdict.count("processes with several workers", 1);
            let (senders, inboxes) = (0..count)
                .map(|_| mpsc::channel(inbox.max_capacity()))
                .unzip();
            process.spawn(dispatch(first, inbox, senders));
            inboxes
        };
        let nodes = threads.into_iter().zip(endpoints).zip(inboxes);
        Vec::from_iter(nodes.map(|((thread, endpoint), inbox)| (thread, endpoint, inbox)))
    }

    fn exited(self, machine: Arc<Machine>, result: &anyhow::Result<()>) {
        let evidence = format!("{} stopped: {result:?}", machine.name);
        if !self
            .expected_exit
            .is_some_and(|expected_exit| evidence.contains(expected_exit))
        {
            return self.verdict.broken(Promise::Survives, evidence);
        }
        self.verdict.count("nodes that refused to go on", 1);
        self.kill(&machine);
        spawn_local(async move {
            sleep(Duration::from_millis(200)).await;
            self.start(&machine);
        });
    }

    /// Runs a request inside a gateway, so that it pauses and dies with it. `None` if it dies. Like a
    /// real request, it goes on when its caller stops waiting.
    pub async fn ask<T: 'static, F: Future<Output = T> + 'static>(
        &self,
        gateway: &Machine,
        request: impl FnOnce(Client) -> F,
    ) -> Option<T> {
        let running = self.running.borrow().get(&gateway.name)?.clone();
        running.process.spawn(request(running.client?)).await.ok()
    }

    pub fn any_gateway(&self) -> Arc<Machine> {
        self.random.pick(&self.machines_of(Role::Gateway))
    }

    /// Ends every node, which also frees the cycles between them and the world.
    pub fn kill_all(&self) {
        for machine in self.machines() {
            self.kill(&machine);
        }
    }
}
