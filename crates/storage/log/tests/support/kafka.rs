//! A real three-broker Kafka cluster, run by `scripts/kafka`.

use std::{
    io::Write,
    net::TcpStream,
    path::PathBuf,
    process::Command,
    sync::Arc,
    time::{Duration, Instant},
};

use skewproof_log::{Brokers, Location, Log, LogError};
use tempfile::TempDir;

use super::{LIMIT, PARTITIONS, eventually, run};

pub const PREFIX: &str = "test";

pub struct Kafka {
    dir: TempDir,
}

impl Kafka {
    /// Formats the disks, and starts nothing.
    pub fn create() -> Self {
        let dir = TempDir::with_prefix("kafka").unwrap();
        let kafka = Self { dir };
        kafka.script("create");
        kafka
    }

    pub fn start() -> Self {
        let kafka = Self::create();
        kafka.script("start");
        kafka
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
        let line = format!("kill -{signal} {}", self.node(id, "pid"));
        run(Command::new("sh").args(["-c", &line]));
    }

    pub fn data(&self, id: usize) -> PathBuf {
        self.dir.path().join(format!("broker-{id}/data"))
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
        skewproof_log::open(&Location::Kafka { brokers, prefix }, PARTITIONS, create).await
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
    };

    use super::{Kafka, LogError, PREFIX, eventually};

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
            let created = admin.create_topics([&topic], &options).await;
            created.unwrap().remove(0).unwrap();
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
