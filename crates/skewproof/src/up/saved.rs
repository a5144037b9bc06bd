//! What one `up` leaves for the next in the same directory.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};

const NAME: &str = "up.json";

#[derive(Serialize, Deserialize)]
pub struct Saved {
    /// `None` on the embedded log.
    pub kafka_prefix: Option<String>,
    /// Where the search for ports starts, so that clients find the cluster where it was.
    pub first_port: Option<u16>,
}

impl Saved {
    pub fn exists(dir: &Path) -> bool {
        dir.join(NAME).exists()
    }

    /// Refuses to move to another log, where the cluster would seem to have lost everything.
    pub fn load(dir: &Path, on_kafka: bool, prefix: &Option<String>) -> Result<Self> {
        let path = dir.join(NAME);
        let reading = || format!("reading {}", path.display());
        let saved: Self = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let made_up = || format!("skewproof-{:012x}", rand::random::<u64>() >> 16);
                let kafka_prefix = on_kafka.then(|| prefix.clone().unwrap_or_else(made_up));
                return Ok(Self {
                    kafka_prefix,
                    first_port: None,
                });
            }
            bytes => serde_json::from_slice(&bytes.with_context(reading)?).with_context(reading)?,
        };
        let dir = dir.display();
        match (&saved.kafka_prefix, on_kafka, prefix) {
            (None, true, _) => {
                bail!("{dir} holds a cluster on the embedded log: leave out --kafka")
            }
            (Some(_), false, _) => bail!("{dir} holds a cluster on Kafka: give --kafka"),
            (Some(old), _, Some(new)) if old != new => {
                bail!("{dir} holds a cluster whose Kafka prefix is {old}")
            }
            _ => Ok(saved),
        }
    }

    pub fn store(&self, dir: &Path) -> Result<()> {
        let (draft, path) = (dir.join("up.json.new"), dir.join(NAME));
        let write = || {
            let mut file = File::create(&draft)?;
            file.write_all(&serde_json::to_vec_pretty(self)?)?;
            file.sync_all()?;
            fs::rename(&draft, &path)?;
            File::open(dir)?.sync_all()
        };
        write().with_context(|| format!("writing {}", path.display()))
    }
}
