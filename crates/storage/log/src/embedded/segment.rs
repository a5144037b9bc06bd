//! One file of a partition, named after its first offset.
//!
//! Recovery must distinguish an incomplete write, which may be cut off, from damage to acknowledged
//! data, which must be reported. The segment's summary decides this. Its `end` is written after
//! each fsync and before the acknowledgement, and recovery examines only the bytes beyond it.
//! Anything wrong before `end` is damage. It is left in place, and readers that reach it fail.
//!
//! After a power loss, `end` may lag behind by the last group of appends. That group was fsynced
//! and is intact, so recovery keeps it.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use super::format::{Cursor, HEADER_BYTES, Header, SUMMARY_BYTES, Summary};
use crate::LogError;

const EXTENSION: &str = "segment";

pub fn path(dir: &Path, first_offset: u64) -> PathBuf {
    dir.join(format!("{first_offset:020}.{EXTENSION}"))
}

/// A partition's segments, oldest first.
pub fn list(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(dir)?.map(|entry| Ok(entry?.path()));
    let mut paths = entries.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|found| found == EXTENSION));
    paths.sort();
    Ok(paths)
}

/// Makes an empty segment that carries on from `offset` and `link`.
pub fn create(dir: &Path, offset: u64, link: u32) -> io::Result<(File, Summary)> {
    let first = Cursor::at_start(offset, link);
    let summary = Summary {
        first,
        end: first,
        sealed: false,
    };
    let file = create_atomically(&path(dir, offset), &summary.encode())?;
    Ok((file, summary))
}

/// After a crash the file is either whole or absent.
pub fn create_atomically(path: &Path, content: &[u8]) -> io::Result<File> {
    let draft = path.with_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(content)?;
    file.sync_all()?;
    fs::rename(&draft, path)?;
    sync_parent(path)?;
    Ok(file)
}

pub fn sync_parent(path: &Path) -> io::Result<()> {
    path.parent()
        .map_or(Ok(()), |dir| File::open(dir)?.sync_all())
}

/// Reads a segment's summary, and moves its end past any whole records that follow.
pub fn recover(path: &Path) -> Result<Summary, LogError> {
    let file = File::open(path)?;
    let mut bytes = [0; SUMMARY_BYTES];
    let summary = read_at(&file, &mut bytes, 0)?.then(|| Summary::decode(&bytes));
    let Some(mut summary) = summary.flatten() else {
        return Err(damaged(path, "its summary is unreadable"));
    };
    check_length(path, &file, summary.end)?;
    while let Some(header) = header_at(&file, summary.end)? {
        let mut entry = vec![0; header.length as usize];
        let position = summary.end.position + HEADER_BYTES as u64;
        if !read_at(&file, &mut entry, position)? || !header.covers(&entry) {
            break;
        }
        summary.end = summary.end.past(header);
    }
    Ok(summary)
}

pub fn check_length(path: &Path, file: &File, end: Cursor) -> Result<(), LogError> {
    if file.metadata()?.len() < end.position {
        return Err(damaged(path, "it is shorter than what was acknowledged"));
    }
    Ok(())
}

/// Finds an offset by walking the headers. Segments hold few enough records to need no index.
pub fn find(path: &Path, file: &File, summary: &Summary, offset: u64) -> Result<Cursor, LogError> {
    if offset == summary.end.offset {
        return Ok(summary.end);
    }
    let mut cursor = summary.first;
    while cursor.offset < offset {
        let Some(header) = header_at(file, cursor)? else {
            let what = format!("the header of entry {} is unreadable", cursor.offset);
            return Err(damaged(path, &what));
        };
        cursor = cursor.past(header);
    }
    Ok(cursor)
}

pub fn damaged(path: &Path, what: &str) -> LogError {
    LogError::Corrupt(format!("{}: {what}", path.display()))
}

fn header_at(file: &File, cursor: Cursor) -> io::Result<Option<Header>> {
    let mut bytes = [0; HEADER_BYTES];
    let whole = read_at(file, &mut bytes, cursor.position)?;
    Ok(Header::decode(cursor.link, &bytes).filter(|_| whole))
}

/// Fills the buffer, or returns false if the file ends first.
fn read_at(file: &File, buffer: &mut [u8], position: u64) -> io::Result<bool> {
    match file.read_exact_at(buffer, position) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        result => result.map(|()| true),
    }
}
