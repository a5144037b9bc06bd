//! Keeps a cluster's files from the machine's other accounts.
//!
//! New files are covered by the process's umask, so no writer has to remember a mode. Files that
//! exist already are covered by closing the folder that holds them.

use std::fs::{self, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustix::fs::Mode;

const GROUP_AND_OTHERS: u32 = 0o077;
const WRITABLE_BY_OTHERS: u32 = 0o022;
/// Marks a folder that many accounts share on purpose, such as `/tmp`.
const STICKY: u32 = 0o1000;

/// From now on, only the owner can use what this process and its children create.
pub fn restrict_new_files() {
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
}

/// Like [`create_dir`], for a folder in the temporary directory, where any account could have made
/// it first. It must be this account's own, and no link, and nobody else may have been able to fill it.
pub fn claim_dir(dir: &Path) -> Result<()> {
    let found = match fs::symlink_metadata(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            fs::create_dir_all(dir).and_then(|()| fs::symlink_metadata(dir))
        }
        found => found,
    };
    let found = found.with_context(|| format!("creating {}", dir.display()))?;
    ensure!(
        found.is_dir()
            && found.uid() == rustix::process::geteuid().as_raw()
            && found.mode() & WRITABLE_BY_OTHERS == 0,
        "{} is not private: it is a link, or another account owns it or can write to it",
        dir.display()
    );
    create_dir(dir)
}

/// Creates a folder if it is missing, and closes it to all but its owner.
///
/// A folder that is shared or is someone else's, as a container's volume may be, gets only a warning.
pub fn create_dir(dir: &Path) -> Result<()> {
    let metadata = fs::create_dir_all(dir).and_then(|()| fs::metadata(dir));
    let metadata = metadata.with_context(|| format!("creating {}", dir.display()))?;
    let mode = metadata.permissions().mode();
    let close = || fs::set_permissions(dir, Permissions::from_mode(mode & !GROUP_AND_OTHERS));
    if mode & GROUP_AND_OTHERS != 0 && (mode & STICKY != 0 || close().is_err()) {
        tracing::warn!("{} stays open to other accounts", dir.display());
    } else if metadata.uid() != rustix::process::geteuid().as_raw() {
        tracing::warn!("{} belongs to another account", dir.display());
    }
    Ok(())
}
