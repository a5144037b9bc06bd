//! The text of the *marker*, which says that a store is the cluster's, and how recently it was.
//!
//! A blob that cannot be read is lost only if the store once had it. An old snapshot of the store
//! never did, and a store that answers with the wrong bytes may still have it. Neither can show a
//! marker for the blob's version. A copy of the store can, although it may have been cut short. So a
//! marker also names the place where it was written, and vouches for no other. Nor does one that
//! has been restored to that place (see `stamp.rs`).

pub(crate) const MARKER: &str = "cluster";
const FIRST_LINE: &str = "This folder holds the checkpoints of one Skewproof cluster.\n";
const SECOND_LINE: &str = "It has been given all of them up to version ";
const BEFORE_PLACE: &str = " in the place called ";

/// Whether `key` is that of a marker, or of one server's copy of it.
pub(crate) fn is_key(key: &str) -> bool {
    (key.rsplit('/').next()).is_some_and(|name| name.starts_with(MARKER))
}

/// A short name for the place that these words describe.
pub(crate) fn place(words: &[u8]) -> String {
    let sum = crc32fast::hash(words);
    let letter = |at: u32| char::from(b'a' + (sum >> (4 * at) & 15) as u8);
    (0..8).map(letter).collect()
}

pub(crate) fn text(version: u64, place: Option<&str>) -> String {
    let place = place.map_or(String::new(), |place| format!("{BEFORE_PLACE}{place}"));
    format!("{FIRST_LINE}{SECOND_LINE}{version:020}{place}\n")
}

/// Whether `bytes` are a marker that names another place. Those of earlier builds name none.
pub(crate) fn is_copied(bytes: &[u8], place: Option<&str>) -> bool {
    let text = String::from_utf8_lossy(bytes);
    let named = text.split_once(BEFORE_PLACE).map(|(_, it)| it.trim());
    version(bytes).is_some() && named.is_some() && named != place
}

/// Whether a marker for `version` was written after the version `head`.
pub(crate) fn is_after(version: u64, head: u64) -> bool {
    version > head && version != u64::MAX
}

/// The version up to which `bytes` vouch for a store, if they are a marker. The first line alone
/// vouches for all. An earlier build wrote that, and an operator does so to accept a loss.
pub(crate) fn version(bytes: &[u8]) -> Option<u64> {
    let text = str::from_utf8(bytes).ok()?;
    match text.strip_prefix(FIRST_LINE.trim_end())?.trim() {
        "" => Some(u64::MAX),
        rest => rest
            .strip_prefix(SECOND_LINE)?
            .split(BEFORE_PLACE)
            .next()?
            .parse()
            .ok(),
    }
}
