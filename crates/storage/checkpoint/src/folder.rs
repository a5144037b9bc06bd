//! What a folder needs beyond `object_store`: fsyncs, privacy, and room for the log beside it.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use object_store::ObjectStore;
use object_store::local::LocalFileSystem;

use crate::marker;

/// A file that a writer was still filling this long ago was left by one that died.
const ABANDONED_AFTER: Duration = Duration::from_secs(600);

/// A folder leaves this much of its disk free, or a sixteenth if that is less. The embedded log may
/// share the disk. Nothing can be deleted until it has logged a decision, so it must have room.
const RESERVE_BYTES: u64 = 128 << 20;

/// The root of a store whose objects are files.
pub struct Folder {
    pub path: PathBuf,
    /// What markers call it, which is known once it is open.
    pub place: Arc<OnceLock<String>>,
    pub opened: OnceLock<Arc<dyn ObjectStore>>,
}

impl Folder {
    pub fn new(path: &Path) -> Self {
        Self {
            path: path.into(),
            place: Arc::default(),
            opened: OnceLock::new(),
        }
    }

    /// Creates the folder if need be. After an error it may be called again.
    pub fn open(&self) -> io::Result<Arc<dyn ObjectStore>> {
        let open = || {
            let objects = open_folder(&self.path)?;
            // Its age tells it from another disk at the same path, where the file system records that.
            let created = fs::metadata(&self.path)?.created().ok();
            let created = created.and_then(|it| it.duration_since(UNIX_EPOCH).ok());
            let nanos = created.unwrap_or_default().as_nanos();
            let words = format!("{} {nanos}", fs::canonicalize(&self.path)?.display());
            self.place.get_or_init(|| marker::place(words.as_bytes()));
            io::Result::Ok(self.opened.get_or_init(|| objects).clone())
        };
        let path = self.path.display();
        open().map_err(|error| {
            io::Error::other(format!("{path} cannot be used as a folder: {error}"))
        })
    }
}

/// Nobody but its owner can enter the folder, unless it is shared on purpose, and it survives a loss
/// of power.
fn open_folder(path: &Path) -> io::Result<Arc<dyn ObjectStore>> {
    let path = std::path::absolute(path)?;
    let created = path.ancestors().take_while(|it| !it.exists()).count();
    fs::create_dir_all(&path)?;
    let store = Arc::new(LocalFileSystem::new_with_prefix(&path)?);
    // A backup may be on a snapshot, or on a share that is protected from writing.
    if (rustix::fs::statvfs(&path)?.f_flag).contains(rustix::fs::StatVfsMountFlags::RDONLY) {
        return Ok(store);
    }
    let mode = fs::metadata(&path)?.permissions().mode();
    if rustix::fs::Mode::from_raw_mode(mode).contains(rustix::fs::Mode::SVTX) {
        tracing::warn!("{} stays open to other accounts", path.display());
    } else {
        fs::set_permissions(&path, Permissions::from_mode(0o700))?;
    }
    for folder in path.ancestors().take(created + 1) {
        fs::File::open(folder)?.sync_all()?;
    }
    Ok(store)
}

pub fn check_room(file: &Path, bytes: u64) -> io::Result<()> {
    let disk = rustix::fs::statvfs(file.ancestors().find(|it| it.exists()).unwrap_or(file))?;
    let reserve = RESERVE_BYTES.min(disk.f_blocks * disk.f_frsize / 16);
    let free = disk.f_bavail * disk.f_frsize;
    if disk.f_blocks > 0 && free < reserve + bytes {
        let why = format!("its disk is full: {} MiB are free", free >> 20);
        return Err(io::Error::new(io::ErrorKind::StorageFull, why));
    }
    Ok(())
}

/// `object_store` does not fsync. This syncs a file, its cluster's folder, which names it, and the
/// root, which names that folder. It also makes the file private.
pub fn make_durable(file: &Path) -> io::Result<()> {
    fs::set_permissions(file, Permissions::from_mode(0o600))?;
    (file.ancestors().take(3)).try_for_each(|path| fs::File::open(path)?.sync_all())
}

/// `object_store` fills a file named `KEY#N` and then renames it. It never lists such files.
pub fn remove_abandoned_files(folder: &Path) {
    let is_abandoned = |file: &fs::DirEntry| {
        let age = || file.metadata().ok()?.modified().ok()?.elapsed().ok();
        file.file_name().as_encoded_bytes().contains(&b'#') && age() > Some(ABANDONED_AFTER)
    };
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    for file in files.filter(is_abandoned) {
        if let Err(error) = fs::remove_file(file.path()) {
            tracing::debug!("{} stays for now: {error}", file.path().display());
        }
    }
}
