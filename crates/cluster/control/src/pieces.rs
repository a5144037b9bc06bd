//! Carries a command or a decision that is too large for its log as several *pieces*.
//!
//! It takes effect at its last piece. Until then the earlier ones are part of the state, so a node that
//! starts from a snapshot between two of them agrees with one that has read them all.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Entry, STORED};

/// More than a piece adds to its part of the whole.
const HEADER_BYTES: usize = 256;
/// A whole is given up once this many entries have followed its latest piece. Its author, who has not
/// read it back, then logs it again.
const MAX_GAP: u64 = 1024;

/// A part of the encoding of an [`Entry`].
#[derive(Serialize, Deserialize)]
pub struct Piece {
    /// Tells the pieces of one attempt from all others.
    whole: u64,
    index: usize,
    count: usize,
    bytes: Bytes,
}

/// The encodings of the pieces of `whole`, none longer than `max_bytes`. Each must be in the log before
/// the next is appended, and `id` must be new.
pub fn pieces_of(whole: &Bytes, id: u64, max_bytes: usize) -> Vec<Bytes> {
    let parts = whole.chunks(max_bytes - HEADER_BYTES);
    let count = parts.len();
    Vec::from_iter(parts.enumerate().map(|(index, bytes)| {
        STORED.encode(&Entry::Piece(Piece {
            whole: id,
            index,
            count,
            bytes: whole.slice_ref(bytes),
        }))
    }))
}

/// The wholes whose first pieces have been read, by their ids.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Unfinished(BTreeMap<u64, Whole>);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Whole {
    pieces: Vec<Bytes>,
    latest_offset: u64,
}

impl Unfinished {
    /// Must be given every entry of the log, in order. Returns the entry that this one completes, or
    /// else this one. A piece that the log repeats is ignored.
    pub fn assemble(&mut self, entry: Entry, offset: u64) -> Entry {
        (self.0).retain(|_, whole| offset.saturating_sub(whole.latest_offset) <= MAX_GAP);
        match &entry {
            Entry::Piece(piece) => self.add(piece, offset).unwrap_or(entry),
            _ => entry,
        }
    }

    fn add(&mut self, piece: &Piece, offset: u64) -> Option<Entry> {
        let whole = self.0.entry(piece.whole).or_default();
        whole.latest_offset = offset;
        if piece.index == whole.pieces.len() {
            whole.pieces.push(piece.bytes.clone());
        }
        if whole.pieces.len() < piece.count {
            return None;
        }
        let joined = self.0.remove(&piece.whole)?.pieces.concat();
        STORED.decode(&joined).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Command, ControlState};

    fn command(id: u64, command: Command) -> Bytes {
        STORED.encode(&Entry::Command { id, command })
    }

    /// The id of the command that takes effect at each entry, read by a node that starts anew each time.
    fn answered(log: &[&Bytes]) -> Vec<Option<u64>> {
        let mut state = ControlState::default();
        Vec::from_iter(log.iter().map(|bytes| {
            state = STORED.decode(&STORED.encode(&state)).unwrap();
            Some(state.apply(Entry::decode(bytes).unwrap(), bytes)?.0)
        }))
    }

    #[test]
    fn a_command_takes_effect_once_and_at_its_last_piece_unless_that_is_late() {
        let whole = command(7, Command::Drain("x".repeat(2000)));
        let (pieces, marker) = (pieces_of(&whole, 1, 1024), command(8, Command::Marker));
        assert!(pieces.iter().all(|piece| piece.len() <= 1024));
        let [first, second, last] = &pieces[..] else {
            panic!("there are {} pieces", pieces.len());
        };
        let log = [first, &marker, second, first, second, last, last];
        assert_eq!(
            answered(&log),
            [None, Some(8), None, None, None, Some(7), None]
        );
        let late = [&[first, second][..], &[&marker; MAX_GAP as usize], &[last]].concat();
        assert!(!answered(&late).contains(&Some(7)));
    }
}
