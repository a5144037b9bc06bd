//! Tells a marker that the cluster wrote from one that was put back from a backup.
//!
//! A restore brings back the marker's text, and with it the name of the place, perhaps before the
//! objects that it vouches for. It cannot bring back what the storage itself notes about an object: when
//! a file was created, or when a bucket last took the object. So the marker ends in a *stamp* that
//! holds that. A reader takes off a stamp that is still true. Any other stays, and makes the marker
//! name another place.

use std::fs::{self, File, Metadata};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use object_store::{ObjectStore, ObjectStoreExt, path::Path as Key};

use crate::store::OBJECT_TIMEOUT;

const BEFORE_STAMP: &str = ", stamped ";

/// Whether a marker that has been read has a stamp that is no longer true.
pub(crate) fn is_restored(marker: &[u8]) -> bool {
    String::from_utf8_lossy(marker).contains(BEFORE_STAMP)
}

/// The stamp is in letters, so that the marker's only number is its version.
fn stamped(marker: &[u8], stamp: u64) -> Bytes {
    let letter = |at: u64| char::from(b'a' + (stamp >> (4 * at) & 15) as u8);
    let (text, letters) = (
        String::from_utf8_lossy(marker),
        String::from_iter((0..16).map(letter)),
    );
    format!("{}{BEFORE_STAMP}{letters}\n", text.trim_end()).into()
}

/// The marker without its stamp, if it has one that `is_true`.
fn unstamped(marker: &[u8], is_true: impl Fn(u64) -> bool) -> Option<Bytes> {
    let (text, letters) = str::from_utf8(marker).ok()?.split_once(BEFORE_STAMP)?;
    let digits = letters
        .trim()
        .bytes()
        .map(|it| u64::from(it.wrapping_sub(b'a')));
    let stamp = digits.rev().fold(0, |stamp, digit| stamp << 4 | digit);
    is_true(stamp).then(|| format!("{text}\n").into())
}

/// When a file was created, or its inode's number where the file system does not record that.
fn identity(file: &Metadata) -> u64 {
    let created = (file.created().ok()).and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    created.map_or(file.ino(), |it| it.as_nanos() as u64)
}

/// Replaces the marker at `path` with a stamped one. Returns whether the stamp has stayed true, which
/// it does not on a file system that renames a file by copying it.
pub(crate) fn write_file(path: &Path, marker: &[u8]) -> io::Result<bool> {
    fs::create_dir_all(path.parent().unwrap_or(path))?;
    let mut options = File::options();
    options.write(true).create_new(true).mode(0o600);
    // It is named as `object_store` names a file that it is filling.
    let mut number = 1_u64;
    let (mut file, part) = loop {
        let part = path.with_file_name(format!("{}#{number}", crate::marker::MARKER));
        match options.open(&part) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => number += 1,
            opened => break (opened?, part),
        }
    };
    let stamp = identity(&file.metadata()?);
    file.write_all(&stamped(marker, stamp))?;
    drop(file);
    fs::rename(part, path)?;
    Ok(identity(&fs::metadata(path)?) == stamp)
}

pub(crate) fn read_file(path: &Path) -> io::Result<Option<Bytes>> {
    let (mut file, mut marker) = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        opened => (opened?, Vec::new()),
    };
    file.read_to_end(&mut marker)?;
    let identity = identity(&file.metadata()?);
    let own = unstamped(&marker, |stamp| stamp == identity);
    Ok(Some(own.unwrap_or(marker.into())))
}

/// Writes a marker to a bucket, stamped with the bucket's time. It is never there without a stamp, since
/// a crash would leave it so. `skew` is how many seconds the bucket's clock was last ahead of ours.
pub(crate) async fn write_object(
    bucket: &dyn ObjectStore,
    (key, marker): (&Key, &[u8]),
    skew: &AtomicI64,
) -> io::Result<()> {
    let put = |seconds: i64| bucket.put(key, stamped(marker, seconds.cast_unsigned()).into());
    let own = (UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()).cast_signed();
    let guess = own + skew.load(Ordering::Relaxed);
    put(guess).await?;
    let seconds = bucket.head(key).await?.last_modified.timestamp();
    skew.store(seconds - own, Ordering::Relaxed);
    if guess.abs_diff(seconds) > OBJECT_TIMEOUT.as_secs() / 4 {
        put(seconds).await?;
    }
    Ok(())
}

/// What a reader gets of a marker that its bucket took at this time, in seconds since the Unix epoch.
pub(crate) fn read_object(marker: Bytes, seconds: i64) -> Bytes {
    let is_true = |stamp: u64| stamp.abs_diff(seconds.cast_unsigned()) <= OBJECT_TIMEOUT.as_secs();
    unstamped(&marker, is_true).unwrap_or(marker)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_buckets_stamp_is_true_however_wrong_the_first_guess() {
        let (bucket, key) = (object_store::memory::InMemory::new(), Key::from("cluster"));
        for skew in [0, 600, -600].map(AtomicI64::new) {
            write_object(&bucket, (&key, b"text\n"), &skew)
                .await
                .unwrap();
            let found = bucket.get(&key).await.unwrap();
            let seconds = found.meta.last_modified.timestamp();
            assert_eq!(read_object(found.bytes().await.unwrap(), seconds), "text\n");
        }
    }
}
