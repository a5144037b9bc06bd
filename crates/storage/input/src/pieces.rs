//! Carries an entry that is too large for the log as several *pieces*.
//!
//! A piece holds no records. They all enter at the piece that completes the whole, so no cut can
//! fall among them, and a whole that is never completed has no effect. Other entries may come between
//! the pieces, and wait for nothing.
//!
//! Readers drop a whole once [`MAX_GAP`] entries have followed its latest piece. That depends only on
//! the log, so every reader agrees, and the writer can tell from its offsets that it has not happened.
//! In a quiet partition, a router supplies those entries (see its `padding.rs`).

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use skewproof_log::{Log, Partition};

use crate::{Malformed, Stamp};

/// Stands where an entry has its format version.
const PIECE_FORMAT: u8 = 4;
pub const PIECE_BYTES: usize = 4 << 20;
/// More than a piece adds to its part of the whole.
const HEADER_BYTES: usize = 64;
/// A piece is in time if its offset is at most this far beyond that of the piece before it.
const MAX_GAP: u64 = 4096;
/// How often a piece is appended before the whole is given up. A repeated piece does no harm.
const MAX_ATTEMPTS: usize = 4;

#[derive(Serialize, Deserialize)]
struct Piece<'a> {
    format: u8,
    /// The stamp of the whole.
    stamp: Stamp,
    index: usize,
    count: usize,
    bytes: &'a [u8],
}

impl<'a> Piece<'a> {
    /// The piece that this entry of the log is, if it is one.
    fn open(entry: &'a [u8]) -> Result<Option<Self>, Malformed> {
        if entry.first() != Some(&PIECE_FORMAT) {
            return Ok(None);
        }
        let piece: Self = postcard::from_bytes(entry).map_err(Malformed::new)?;
        match piece.index < piece.count {
            true => Ok(Some(piece)),
            false => Err(Malformed::new("a piece is beyond the end of its entry")),
        }
    }
}

/// The pieces of `whole`, as entries of the log.
fn split(
    whole: &[u8],
    stamp: Stamp,
    piece_bytes: usize,
) -> impl Iterator<Item = Result<Bytes, Malformed>> {
    let count = whole.len().div_ceil(piece_bytes);
    let pack = move |(index, bytes): (usize, &[u8])| {
        // The length and then the bytes are what `postcard` makes of a slice, but in one copy.
        let header = (PIECE_FORMAT, stamp, index, count, bytes.len());
        let header = postcard::to_stdvec(&header).map_err(Malformed::new)?;
        Ok([&header[..], bytes].concat().into())
    };
    whole.chunks(piece_bytes).enumerate().map(pack)
}

/// Appends `whole` in pieces, and returns an offset by which its records have entered.
pub async fn append(
    log: &dyn Log,
    partition: Partition,
    whole: &[u8],
    stamp: Stamp,
) -> Result<Option<u64>, String> {
    let mut latest = None;
    let piece_bytes = PIECE_BYTES.min(log.max_entry_bytes() - HEADER_BYTES);
    for piece in split(whole, stamp, piece_bytes) {
        let piece = piece.map_err(|error| error.to_string())?;
        let offset = append_piece(log, partition, piece).await?;
        if latest.is_some_and(|latest| offset > latest + MAX_GAP) {
            return Err("the log took too long over the pieces of a large write".into());
        }
        latest = Some(offset);
    }
    Ok(latest)
}

async fn append_piece(log: &dyn Log, partition: Partition, piece: Bytes) -> Result<u64, String> {
    let mut failure = "the log did not say where it put a piece of a large write".to_owned();
    for _ in 0..MAX_ATTEMPTS {
        match log.append(partition, piece.clone()).await {
            Ok(Some(offset)) => return Ok(offset),
            Ok(None) => {}
            Err(error) => failure = error.to_string(),
        }
    }
    Err(failure)
}

/// The wholes that a reader has some pieces of, by their ids. Clones share the pieces' bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unfinished(BTreeMap<u64, Whole>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Whole {
    pieces: BTreeMap<usize, Bytes>,
    /// How many entries have been read since its latest piece, counting that piece.
    gap: u64,
}

impl Unfinished {
    /// How many entries have been read since the latest piece of the whole that has waited longest.
    pub fn longest_gap(&self) -> Option<u64> {
        self.0.values().map(|whole| whole.gap).max()
    }

    /// Must be given every entry of a partition, in order. Returns the entry itself if it is no piece,
    /// and otherwise the whole that it completes, if any. The duplicate filter catches a whole that is
    /// completed twice, as it does any entry that the log repeats.
    pub fn assemble(&mut self, entry: Bytes) -> Result<Option<Bytes>, Malformed> {
        let whole = match Piece::open(&entry)? {
            None => Some(entry),
            Some(piece) => self.add(&piece),
        };
        self.pass();
        Ok(whole)
    }

    /// Whether it holds no piece.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Keeps a piece, or returns the whole if this was the last that it lacked.
    fn add(&mut self, piece: &Piece) -> Option<Bytes> {
        let whole = self.0.entry(piece.stamp.id).or_default();
        whole.gap = 0;
        (whole.pieces).insert(piece.index, Bytes::copy_from_slice(piece.bytes));
        if whole.pieces.len() < piece.count {
            return None;
        }
        let pieces = self.0.remove(&piece.stamp.id)?.pieces;
        Some(Vec::from_iter(pieces.into_values()).concat().into())
    }

    /// Call this after each entry of the log.
    fn pass(&mut self) {
        self.0.retain(|_, whole| {
            whole.gap += 1;
            whole.gap <= MAX_GAP
        });
    }
}
