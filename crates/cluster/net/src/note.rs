//! A witness's note about the control log, and the file that keeps it.
//!
//! A note can halt a cluster, so a node believes only one that its own account or its folder's
//! owner has written, and follows no link to one. The file is [`FORMAT`]'s number and the note,
//! padded with zeros, and then a little-endian CRC-32 of all that.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use skewproof_control::{ClusterId, ControlState, Format, Mark, timing};
use tokio::sync::watch;

const FILE: &str = "witness";
/// Raise it whenever [`Note`] changes. Notes that name no log have lower numbers.
const FORMAT: Format = Format(128);
/// The fixed size of an encoded note, which is more than any needs.
const NOTE_BYTES: usize = 28;
const WRITABLE_BY_OTHERS: u32 = 0o022;

/// What a node has seen of one control log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// Which log it is about.
    pub cluster: ClusterId,
    /// The longest prefix that the node may have acted on.
    pub prefix: Mark,
    /// Whether anything had been defined in it.
    pub is_in_use: bool,
}

impl Note {
    /// The note of a node that has seen `state`.
    pub fn of(state: &ControlState) -> Self {
        Self {
            cluster: state.cluster,
            prefix: state.binding,
            is_in_use: state.is_in_use(),
        }
    }
}

/// Reads the note in `dir`. A missing or damaged file gives `None`, because a node must be able to
/// start with an empty disk. A file that must be neither believed nor overwritten is an error.
pub fn read_note(dir: &Path) -> io::Result<Option<Note>> {
    let refuse = |why: String| {
        let path = dir.join(FILE);
        let advice = "Remove it, if this node's log is the right one";
        io::Error::other(format!("{} is refused: {why}. {advice}", path.display()))
    };
    let mut bytes = Vec::new();
    let read = |file: File| file.take(NOTE_BYTES as u64 + 4).read_to_end(&mut bytes);
    match open(dir, OFlags::RDONLY).and_then(read) {
        Ok(_) => {}
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            return Err(refuse(error.to_string()));
        }
        Err(_) => return Ok(None),
    }
    match bytes.split_last_chunk() {
        Some((body, checksum))
            if body.len() == NOTE_BYTES && crc32fast::hash(body).to_le_bytes() == *checksum =>
        {
            let of_other_build = |why| refuse(format!("another build wrote it: {why}"));
            FORMAT.decode(body).map(Some).map_err(of_other_build)
        }
        _ => Ok(None),
    }
}

/// Writes the newest note to `dir` a few times a second, off the node's own thread.
pub async fn keep_notes(dir: PathBuf, mut notes: watch::Receiver<Note>) {
    while notes.changed().await.is_ok() {
        let (dir, note) = (dir.clone(), *notes.borrow_and_update());
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || write(&dir, note)).await {
            tracing::debug!("cannot note the control log's length on disk: {error}");
        }
        tokio::time::sleep(timing::WITNESS_INTERVAL).await;
    }
}

/// Overwrites the file in place, within one sector, so that this works on a full disk too.
fn write(dir: &Path, note: Note) -> io::Result<()> {
    let mut bytes = FORMAT.encode(&note).to_vec();
    bytes.resize(NOTE_BYTES, 0);
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    fs::create_dir_all(dir)?;
    let mut file = open(dir, OFlags::WRONLY | OFlags::CREATE)?;
    file.write_all(&bytes)?;
    file.sync_data()
}

/// Opens the note's file. Permission is denied if somebody else may have put it there.
fn open(dir: &Path, access: OFlags) -> io::Result<File> {
    let denied = |why| Err(io::Error::new(ErrorKind::PermissionDenied, why));
    // Opening a named pipe would otherwise wait for its other end.
    let flags = access | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let file = match rustix::fs::open(dir.join(FILE), flags, Mode::RUSR | Mode::WUSR) {
        Err(Errno::LOOP) => return denied("it is a link"),
        opened => File::from(opened?),
    };
    let (found, folder) = (file.metadata()?, dir.metadata()?);
    let owners = [rustix::process::geteuid().as_raw(), folder.uid()];
    if !found.is_file() || (found.nlink() > 1 && folder.mode() & WRITABLE_BY_OTHERS != 0) {
        denied("it is a link, or no ordinary file")
    } else if !owners.contains(&found.uid()) {
        denied("it belongs to another account")
    } else {
        Ok(file)
    }
}
