//! A real three-broker Kafka cluster, run by `scripts/kafka`.

use std::{
    io::Write,
    net::TcpStream,
    path::PathBuf,
    process::Command,
    sync::Arc,
    time::{Duration, Instant},
};

use skewproof_log::{Brokers, Durability, Location, Log, LogError};
use tempfile::TempDir;

use super::{LIMIT, PARTITIONS, eventually, run, until};

pub const PREFIX: &str = "test";
pub const METADATA: &str = "__cluster_metadata-0";
pub const QUORUM_STATE: &str = "__cluster_metadata-0/quorum-state";
pub const METADATA_SEGMENT: &str = "__cluster_metadata-0/00000000000000000000.log";
/// Options for `start` under which neither a pause nor a busy machine moves any leader.
pub const STEADY: &str = "--set controller.quorum.fetch.timeout.ms=600000 \
    --set broker.session.timeout.ms=600000 --set auto.leader.rebalance.enable=false";

pub struct Kafka {
    dir: TempDir,
    /// Set once a broker has been started without its guard.
    durability: std::sync::OnceLock<Durability>,
}

impl Kafka {
    /// Formats the disks, and starts nothing.
    pub fn create() -> Self {
        let dir = TempDir::with_prefix("kafka").unwrap();
        let kafka = Self {
            dir,
            durability: Default::default(),
        };
        kafka.script("create");
        kafka
    }

    pub fn start() -> Self {
        let kafka = Self::create();
        kafka.script("start");
        kafka
    }

    /// For setting up a fault on a leader. A node that is started again has the usual settings.
    pub fn start_steady() -> Self {
        let kafka = Self::create();
        kafka.script(&format!("start {STEADY}"));
        kafka.script("wait");
        kafka
    }

    /// Starts a node's controller without its broker or its guard.
    pub fn start_controller_alone(&self, id: usize) {
        let alone = "--unguarded --no-wait --set process.roles=controller";
        let address = self.node(id, "controller");
        self.script(&format!(
            "start {id} {alone} --set listeners=CONTROLLER://{address}"
        ));
    }

    /// Unlike `stop`, it does not kill a node that is slow to end.
    pub async fn stop_cleanly(&self, id: usize) {
        self.signal(id, "TERM");
        until("it has stopped", || self.node(id, "state") == "stopped").await;
    }

    /// Starts a node whose fsyncs are slow while the returned file exists.
    pub fn start_with_slowable_disk(&self, id: usize) -> PathBuf {
        let (library, flag) = (
            self.dir.path().join("slow.so"),
            self.dir.path().join("slow"),
        );
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/support/slow_fsync.c");
        run(Command::new("cc")
            .args(["-shared", "-fPIC", source, "-o"])
            .arg(&library));
        let mut start = self.command(&format!("start {id} --no-wait"));
        run(start
            .env("LD_PRELOAD", library)
            .env("SLOW_FSYNC_FLAG", &flag));
        flag
    }

    /// Runs a command of the script, given without its directory.
    pub fn script(&self, line: &str) -> String {
        tokio::task::block_in_place(|| run(&mut self.command(line)))
    }

    pub fn command(&self, line: &str) -> Command {
        if line.contains("--unguarded") {
            self.durability.get_or_init(|| Durability::Declared);
        }
        let mut words = line.split_whitespace();
        let mut command = Command::new(concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../../../scripts/kafka"
        ));
        command.args(words.next()).arg(self.dir.path()).args(words);
        command
    }

    pub fn status(&self) -> serde_json::Value {
        serde_json::from_str(&self.script("status --json")).unwrap()
    }

    /// A field of one node's status, or "" if it has no value.
    pub fn node(&self, id: usize, field: &str) -> String {
        match &self.status()["brokers"][id - 1][field] {
            serde_json::Value::String(text) => text.clone(),
            serde_json::Value::Null => String::new(),
            other => other.to_string(),
        }
    }

    /// The active controller, once every node serves and has caught up.
    pub fn controller(&self) -> usize {
        loop {
            self.script("wait");
            if let Some(id) = self.status()["controller"].as_u64() {
                return id as usize;
            }
        }
    }

    pub fn signal(&self, id: usize, signal: &str) {
        // `status` would wait a second for a paused node's guard, and so prolong the pause.
        let pid = std::fs::read_to_string(self.data(id).with_file_name("pid")).unwrap();
        let line = format!("kill -{signal} {pid}");
        run(Command::new("sh").args(["-c", &line]));
    }

    pub fn data(&self, id: usize) -> PathBuf {
        self.dir.path().join(format!("broker-{id}/data"))
    }

    /// The epoch that a controller's disk is in, and the leader that it knows of.
    pub fn election(&self, id: usize) -> (u64, Option<usize>) {
        let state = std::fs::read(self.data(id).join(QUORUM_STATE)).unwrap_or(b"{}".into());
        let state: serde_json::Value = serde_json::from_slice(&state).unwrap();
        let leader = state["leaderId"].as_u64().map(|id| id as usize);
        (state["leaderEpoch"].as_u64().unwrap_or(0), leader)
    }

    /// Fails unless every disk takes this controller for the leader.
    pub fn assert_led_by(&self, leader: usize) {
        let expected = (self.election(leader).0, Some(leader));
        assert_eq!([1, 2, 3].map(|id| self.election(id)), [expected; 3]);
    }

    /// The epoch of the last entry in a controller's log.
    pub fn logged_epoch(&self, id: usize) -> u64 {
        let path = self.data(id).join(METADATA).join("leader-epoch-checkpoint");
        let epochs = std::fs::read_to_string(path).unwrap_or_default();
        let last = epochs.lines().last().and_then(|row| row.split_once(' '));
        last.map_or(0, |(epoch, _)| epoch.parse().unwrap())
    }

    /// A snapshot of a running node's disk.
    pub fn copy_disk(&self, id: usize) -> TempDir {
        let copy = TempDir::new().unwrap();
        self.signal(id, "STOP");
        run(Command::new("cp")
            .arg("-a")
            .arg(self.data(id))
            .arg(copy.path()));
        self.signal(id, "CONT");
        copy
    }

    /// Gives a stopped node a snapshot, or else a newly formatted disk.
    pub fn replace_disk(&self, id: usize, copy: Option<&TempDir>) {
        std::fs::remove_dir_all(self.data(id)).unwrap();
        match copy {
            Some(copy) => std::fs::rename(copy.path().join("data"), self.data(id)).unwrap(),
            None => drop(self.script(&format!("format {id}"))),
        }
    }

    /// Waits until a node's guard is holding it back for this reason.
    pub async fn await_hold(&self, id: usize, reason: &str) {
        eventually(|| async {
            let found = self.node(id, "waiting_for");
            let held = found.contains(reason).then_some(());
            held.ok_or(LogError::Unavailable(found))
        })
        .await;
    }

    pub fn bootstrap(&self) -> String {
        self.status()["bootstrap"].as_str().unwrap().to_owned()
    }

    pub async fn try_open(&self, prefix: &str, create: bool) -> Result<Arc<dyn Log>, LogError> {
        let (brokers, prefix) = (Brokers::new(self.bootstrap(), None)?, prefix.to_owned());
        let durability = self.durability.get().map_or(Durability::Guarded, |it| *it);
        let location = Location::Kafka {
            brokers,
            prefix,
            durability,
        };
        skewproof_log::open(&location, PARTITIONS, create).await
    }

    /// Tries to open a log until it is refused for this reason. It must never open.
    pub async fn await_refusal(&self, prefix: &str, create: bool, reason: &str) {
        eventually(|| async {
            match self.try_open(prefix, create).await {
                Ok(_) => panic!("{prefix} was opened"),
                Err(refusal) if refusal.to_string().contains(reason) => Ok(()),
                Err(other) => Err(other),
            }
        })
        .await;
    }

    pub async fn create_log(&self) -> Arc<dyn Log> {
        eventually(|| self.try_open(PREFIX, true)).await
    }

    pub async fn open(&self) -> Arc<dyn Log> {
        eventually(|| self.try_open(PREFIX, false)).await
    }
}

/// Asks a guard again and again, until it says that its controller runs.
pub fn first_epoch_reported(guard: &str) -> u64 {
    let ask = || {
        let mut connection = TcpStream::connect(guard).ok()?;
        connection.write_all(b"GET /report HTTP/1.0\r\n\r\n").ok()?;
        let answer = std::io::read_to_string(connection).ok()?;
        let (_, body) = answer.split_once("\r\n\r\n")?;
        serde_json::from_str::<serde_json::Value>(body).ok()?["quorum"]["epoch"].as_u64()
    };
    let deadline = Instant::now() + LIMIT;
    loop {
        if let Some(epoch) = ask() {
            return epoch;
        }
        assert!(Instant::now() < deadline, "{guard} runs no controller");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[cfg(feature = "kafka")]
mod clients {
    use std::time::Duration;

    use rdkafka::{
        ClientConfig,
        admin::{AdminClient, AdminOptions, NewTopic},
        client::DefaultClientContext,
        error::RDKafkaErrorCode,
        metadata::Metadata,
    };

    use super::{Kafka, LogError, PREFIX, eventually};

    fn unavailable(reason: impl ToString) -> LogError {
        LogError::Unavailable(reason.to_string())
    }

    impl Kafka {
        pub fn client(&self) -> ClientConfig {
            let mut config = ClientConfig::new();
            config.set("bootstrap.servers", self.bootstrap());
            config
        }

        pub fn admin(&self) -> AdminClient<DefaultClientContext> {
            self.client().create().unwrap()
        }

        pub async fn create_topic(&self, topic: NewTopic<'_>) {
            let (admin, options) = (self.admin(), AdminOptions::new());
            eventually(|| async {
                let created = admin.create_topics([&topic], &options).await;
                match created.map_err(unavailable)?.remove(0) {
                    Ok(_) | Err((_, RDKafkaErrorCode::TopicAlreadyExists)) => Ok(()),
                    Err((_, refusal)) => Err(unavailable(refusal)),
                }
            })
            .await;
            self.await_topic(topic.name, true).await;
        }

        pub async fn delete_topic(&self, topic: &str) {
            let (admin, options) = (self.admin(), AdminOptions::new());
            self.await_topic(topic, true).await;
            eventually(|| async {
                let deleted = admin.delete_topics(&[topic], &options).await;
                match deleted.map_err(unavailable)?.remove(0) {
                    Ok(_) | Err((_, RDKafkaErrorCode::UnknownTopicOrPartition)) => Ok(()),
                    Err((_, refusal)) => Err(unavailable(refusal)),
                }
            })
            .await;
            self.await_topic(topic, false).await;
        }

        async fn await_topic(&self, name: &str, exists: bool) {
            let lists = |all: &Metadata| all.topics().iter().any(|topic| topic.name() == name);
            for broker in 1..=3 {
                self.await_metadata(broker, name, |all| lists(all) == exists)
                    .await;
            }
        }

        /// Waits until each broker says that all three are in service.
        pub async fn await_brokers(&self) {
            for broker in 1..=3 {
                self.await_metadata(broker, "three brokers", |all| all.brokers().len() == 3)
                    .await;
            }
        }

        /// Waits until this very broker gives such an answer.
        async fn await_metadata(
            &self,
            broker: usize,
            what: &str,
            wanted: impl Fn(&Metadata) -> bool,
        ) {
            let (mut config, address) = (self.client(), self.node(broker, "broker"));
            config.set("bootstrap.servers", &address);
            eventually(|| async {
                let admin: AdminClient<_> = config.create().unwrap();
                let all = admin.inner().fetch_metadata(None, Duration::from_secs(2));
                let all = all.map_err(unavailable)?;
                let done = all.orig_broker_name().contains(&address) && wanted(&all);
                let waiting = unavailable(format!("waiting for {what} on broker {broker}"));
                done.then_some(()).ok_or(waiting)
            })
            .await;
        }

        pub async fn leader(&self, topic: &str, partition: u32) -> usize {
            let admin = self.admin();
            eventually(|| async {
                let metadata = admin
                    .inner()
                    .fetch_metadata(Some(topic), Duration::from_secs(2));
                let metadata = metadata.map_err(|e| LogError::Unavailable(e.to_string()))?;
                let mut partitions = metadata.topics().iter().flat_map(|it| it.partitions());
                let found = partitions.find(|it| it.id() == partition as i32);
                let leader = found.and_then(|it| usize::try_from(it.leader()).ok());
                leader.ok_or(LogError::Unavailable("there is no leader".into()))
            })
            .await
        }

        /// Waits until one broker says that each of the log's partitions has such a leader and
        /// such in-sync replicas.
        pub async fn await_partitions(&self, broker: usize, wanted: impl Fn(i32, &[i32]) -> bool) {
            let mut config = self.client();
            config.set("bootstrap.servers", self.node(broker, "broker"));
            eventually(|| async {
                let admin: AdminClient<_> = config.create().unwrap();
                let metadata = admin.inner().fetch_metadata(None, Duration::from_secs(2));
                let metadata = metadata.map_err(|e| LogError::Unavailable(e.to_string()))?;
                let topics = metadata.topics().iter();
                let ours = topics.filter(|topic| topic.name().starts_with(PREFIX));
                let partitions = ours.flat_map(|topic| topic.partitions());
                let found: Vec<_> = partitions.map(|p| (p.leader(), p.isr())).collect();
                let done = !found.is_empty() && found.iter().all(|p| wanted(p.0, p.1));
                let waiting = LogError::Unavailable(format!("{found:?}"));
                done.then_some(()).ok_or(waiting)
            })
            .await;
        }
    }
}

impl Drop for Kafka {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("Kafka's logs and disks are kept in {:?}", self.dir.path());
        }
        let _ = self.command("kill").status();
    }
}
