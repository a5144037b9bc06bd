//! The client that asks the brokers about topics, replaced whenever it has been failing for a while.
//!
//! When every broker stops at once, the last to answer may say that the cluster has no brokers. librdkafka then
//! forgets them all. Whether it goes back to those that it was started with depends on the order in which its
//! threads end, and if it does not, it never connects again. It reports nothing more than it would of an outage.
//! So each kind of client that lives long is replaced when it keeps failing.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use rdkafka::{
    ClientConfig,
    admin::AdminClient,
    client::{Client, DefaultClientContext},
    error::KafkaResult,
};
use skewproof_security::Pems;

use super::settings;
use crate::{Brokers, lock};

const REPLACED_AFTER_FAILING: Duration = Duration::from_secs(3);

pub struct Admin {
    config: ClientConfig,
    current: Mutex<Current>,
}

struct Current {
    client: Arc<AdminClient<DefaultClientContext>>,
    /// When the first call since the last successful one began.
    failing_since: Option<Instant>,
}

impl Current {
    fn new(config: &ClientConfig) -> KafkaResult<Self> {
        Ok(Self {
            client: Arc::new(config.create()?),
            failing_since: None,
        })
    }
}

impl Admin {
    pub fn new(brokers: &Brokers) -> KafkaResult<Self> {
        let config = settings::client(brokers);
        let current = Mutex::new(Current::new(&config)?);
        Ok(Self { config, current })
    }

    pub fn uses_tls(&self) -> bool {
        let protocol = self.config.get("security.protocol");
        protocol.is_some_and(|it| it.to_ascii_lowercase().contains("ssl"))
    }

    /// The client's certificate and key, if its settings give them in PEM.
    pub fn pems(&self) -> Option<Pems> {
        let read = |name| match self.config.get(&format!("ssl.{name}.pem")) {
            Some(text) => Some(text.into()),
            None => std::fs::read(self.config.get(&format!("ssl.{name}.location"))?).ok(),
        };
        Some([read("certificate")?, read("key")?])
    }

    /// The client, for one request.
    pub fn client(&self) -> Arc<AdminClient<DefaultClientContext>> {
        lock(&self.current).client.clone()
    }

    /// Makes a blocking call, and judges the client by its outcome.
    pub fn call<T>(&self, call: impl FnOnce(&Client) -> KafkaResult<T>) -> KafkaResult<T> {
        // Closing a client blocks. This handle outlives the lock, so that no other caller waits for it.
        let (client, started) = (self.client(), Instant::now());
        let outcome = call(client.inner());
        let mut current = lock(&self.current);
        if !Arc::ptr_eq(&client, &current.client) {
            return outcome;
        }
        if outcome.is_ok() {
            current.failing_since = None;
        } else if current.failing_since.get_or_insert(started).elapsed() > REPLACED_AFTER_FAILING {
            tracing::debug!("replacing a Kafka admin client");
            *current = Current::new(&self.config)?;
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{self, Read, Write},
        net::{TcpListener, TcpStream},
        sync::atomic::{AtomicBool, Ordering::SeqCst},
        thread,
    };

    use bytes::BufMut;

    use super::*;

    /// Whether the broker lists itself, which it does under many ids to make the race likely.
    static IS_LISTED: AtomicBool = AtomicBool::new(true);

    /// A broker that answers only ApiVersions (version 3) and Metadata (version 0).
    fn answer(mut connection: TcpStream) -> io::Result<()> {
        loop {
            let mut length = [0; 4];
            connection.read_exact(&mut length)?;
            let mut request = vec![0; u32::from_be_bytes(length) as usize];
            connection.read_exact(&mut request)?;
            let mut reply = request[4..8].to_vec();
            if request[1] == 18 {
                // No error, two kinds of request with their ranges of versions, and no throttling.
                reply.put_slice(&[0, 0, 3]);
                reply.put_slice(&[0, 3, 0, 0, 0, 0, 0]);
                reply.put_slice(&[0, 18, 0, 0, 0, 3, 0]);
                reply.put_slice(&[0; 5]);
            } else {
                let brokers = if IS_LISTED.load(SeqCst) { 20 } else { 0 };
                reply.put_u32(brokers);
                for id in 0..brokers {
                    reply.put_u32(id);
                    reply.put_slice(b"\0\x09127.0.0.1");
                    reply.put_u32(connection.local_addr()?.port().into());
                }
                // One topic, named `t`, with no error and no partitions.
                reply.put_slice(b"\0\0\0\x01\0\0\0\x01t\0\0\0\0");
                // The client sizes its buffers by the length of the reply, and fails on a very short one.
                reply.put_bytes(0, 256);
            }
            connection.write_all(&(reply.len() as u32).to_be_bytes())?;
            connection.write_all(&reply)?;
        }
    }

    #[test]
    fn a_client_that_was_told_of_no_brokers_finds_them_again() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        thread::spawn(move || {
            for connection in listener.incoming().flatten() {
                thread::spawn(move || answer(connection));
            }
        });
        let brokers = Brokers::new(address, None).unwrap();
        // Only some clients lose the race.
        let admins = [(); 10].map(|()| Admin::new(&brokers).unwrap());
        let ask = |admin: &Admin| {
            admin.call(|client| client.fetch_metadata(Some("t"), Duration::from_secs(1)))
        };
        for is_listed in [true, false, true, false, true, false, true] {
            IS_LISTED.store(is_listed, SeqCst);
            let deadline = Instant::now() + Duration::from_secs(60);
            thread::scope(|scope| {
                for admin in &admins {
                    scope.spawn(move || {
                        while ask(admin).is_err() {
                            assert!(Instant::now() < deadline, "a client never connects");
                        }
                    });
                }
            });
        }
    }
}
