//! An embedded log's server that can be stopped, and started again at the same address.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use skewproof_log::{Location, Log, LogError, Partition};
use skewproof_security::{Listener, NodeTls};
use tokio::task::JoinHandle;

use super::{PARTITIONS, eventually};

pub struct Server {
    pub dir: PathBuf,
    /// Kept between runs, so that nothing else takes the port.
    listener: std::net::TcpListener,
    tls: Option<NodeTls>,
    task: Option<JoinHandle<Result<(), LogError>>>,
}

impl Server {
    pub fn start(dir: &Path) -> Self {
        Self::start_with(dir, None)
    }

    pub fn start_with(dir: &Path, tls: Option<NodeTls>) -> Self {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let mut server = Self {
            dir: dir.join("log"),
            listener,
            tls,
            task: None,
        };
        server.resume();
        server
    }

    pub fn resume(&mut self) {
        let listener = tokio::net::TcpListener::from_std(self.listener.try_clone().unwrap());
        let listener = Listener::new(listener.unwrap(), self.tls.clone().map(|tls| tls.acceptor));
        let serving = skewproof_log::serve(self.dir.clone(), PARTITIONS, listener);
        self.task = Some(tokio::spawn(serving));
    }

    /// Returns once the directory is unlocked.
    pub async fn stop(&mut self) {
        let task = self.task.take().unwrap();
        task.abort();
        let _ = task.await;
        let Ok(lock) = std::fs::File::open(self.dir.join("lock")) else {
            return; // Its disk has lost power.
        };
        let unlocked =
            tokio::task::spawn_blocking(move || lock.lock().and_then(|()| lock.unlock()));
        unlocked.await.unwrap().unwrap();
    }

    /// Why the server would not start.
    pub async fn refusal(&mut self) -> LogError {
        let ended = tokio::time::timeout(super::LIMIT, self.task.take().unwrap());
        ended.await.unwrap().unwrap().unwrap_err()
    }

    pub fn address(&self) -> String {
        self.listener.local_addr().unwrap().to_string()
    }

    pub async fn open(&self) -> Arc<dyn Log> {
        let location = Location::Embedded {
            address: self.address(),
            tls: self.tls.clone(),
        };
        eventually(|| skewproof_log::open(&location, PARTITIONS, true)).await
    }

    /// A partition's files, oldest first.
    pub fn segments(&self, partition: Partition) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.dir.join(partition.to_string())).unwrap();
        let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        paths.sort();
        paths
    }
}
