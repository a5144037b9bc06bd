//! Keeps two restores from writing to one log, where the log itself cannot.
//!
//! Kafka has no conditional append, so a restore that was only paused could add old entries to a cluster that
//! another has since finished. A restore therefore carries on only where it can see that the last one has ended:
//! on the same machine, by taking over its lock. The lock's file is named after the log's first entry, and
//! must outlast a reboot.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};

/// Where this machine's restores keep their locks: among the user's state, if it has a place for that.
pub fn folder_for_locks() -> PathBuf {
    let state = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from);
    (state.filter(|it| it.is_absolute()))
        .or_else(|| Some(std::env::home_dir()?.join(".local/state")))
        .map(|it| it.join("skewproof"))
        .filter(|it| std::fs::create_dir_all(it).is_ok())
        .unwrap_or_else(std::env::temp_dir)
}

/// The right to write to the log whose first entry has some salt. It ends with the process.
pub struct Turn {
    path: PathBuf,
    _locked: File,
}

impl Turn {
    /// For a log that is about to be begun.
    pub fn first(folder: &Path, salt: u64) -> Result<Self> {
        let path = path(folder, salt);
        let file = File::create_new(&path).with_context(|| format!("creating {}", path.display()));
        Self::lock(file?, path)
    }

    /// For a log that another restore has begun.
    pub fn next(folder: &Path, salt: u64) -> Result<Self> {
        let path = path(folder, salt);
        let file = File::open(&path).with_context(|| {
            format!(
                "the restore that began this log may still be running, since its lock {} is not on this \
                 machine. Run it again where it began, as the same user, or give a new --kafka-prefix",
                path.display()
            )
        });
        Self::lock(file?, path)
    }

    fn lock(file: File, path: PathBuf) -> Result<Self> {
        match file.try_lock() {
            Ok(()) => Ok(Self {
                path,
                _locked: file,
            }),
            Err(TryLockError::WouldBlock) => {
                bail!("another restore into this log is still running. End it first")
            }
            Err(TryLockError::Error(error)) => {
                Err(error).with_context(|| format!("locking {}", path.display()))
            }
        }
    }

    /// Says that no restore will need to carry on from this one.
    pub fn end(self) {
        let _left_behind = std::fs::remove_file(&self.path);
    }
}

fn path(folder: &Path, salt: u64) -> PathBuf {
    folder.join(format!("skewproof-restore-{salt:016x}.lock"))
}
