//! Keeps a cluster's files from the machine's other accounts.
//!
//! New files are covered by the process's umask, so no writer has to remember a mode. Files that
//! exist already are covered by closing the folder that holds them.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::fs::Mode;

const GROUP_AND_OTHERS: u32 = 0o077;
/// Marks a folder that many accounts share on purpose, such as `/tmp`.
const STICKY: u32 = 0o1000;

/// From now on, only the owner can use what this process and its children create.
pub fn restrict_new_files() {
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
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
    }
    Ok(())
}
