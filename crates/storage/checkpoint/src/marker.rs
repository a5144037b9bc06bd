//! The text of the *marker*, which says that a store is the cluster's, and how recently it was.
//!
//! A blob that cannot be read is lost only if the store once had it. An old snapshot of the store
//! never did, and a store that answers with the wrong bytes may still have it. Neither can show a
//! marker for the blob's version.

pub(crate) const MARKER: &str = "cluster";
const FIRST_LINE: &str = "This folder holds the checkpoints of one Skewproof cluster.\n";
const SECOND_LINE: &str = "It has been given all of them up to version ";

pub(crate) fn text(version: u64) -> String {
    format!("{FIRST_LINE}{SECOND_LINE}{version:020}\n")
}

/// The version up to which `bytes` vouch for a store, if they are a marker. The first line alone
/// vouches for all. An earlier build wrote that, and an operator does so to accept a loss.
pub(crate) fn version(bytes: &[u8]) -> Option<u64> {
    let text = str::from_utf8(bytes).ok()?;
    match text.strip_prefix(FIRST_LINE.trim_end())?.trim() {
        "" => Some(u64::MAX),
        rest => rest.strip_prefix(SECOND_LINE)?.parse().ok(),
    }
}
