//! The versions of the messages that this build speaks, and how a cluster moves to the next.
//!
//! A node reads every version that it speaks, and advertises the newest. It writes its oldest until the
//! leader has *activated* a later one, which that does once every node has advertised it. Nodes that follow
//! the control log learn of it there, and workers from the version in which their frames come.
//!
//! To change a message, raise [`NEWEST`], and have [`encode`] and [`decode`] convert for the versions before.
//! Raise [`OLDEST`] one release later. Nothing stored depends on either.

use std::sync::LazyLock;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use skewproof_control::{Format, StoredFormat, Unreadable};

use crate::message::Envelope;

/// The oldest version that this build speaks.
pub const OLDEST: u8 = 25;
const NEWEST: u8 = 25;
/// Stands in for the next release's version in a rehearsal. Its bodies are MessagePack, which no other reads.
const TRIAL: u8 = NEWEST + 1;

/// The newest version that this process speaks.
pub fn newest() -> u8 {
    // This variable gains a rehearsal of a rolling upgrade with one binary. Off because the trial version's
    // messages are larger and slower. Set it only on a cluster for tests. See journal/rolling-upgrades.md.
    static IS_REHEARSAL: LazyLock<bool> =
        LazyLock::new(|| std::env::var_os("SKEWPROOF_TRIAL_MESSAGES").is_some());
    if *IS_REHEARSAL { TRIAL } else { NEWEST }
}

/// The version of a message, if this process speaks it.
pub(crate) fn of(message: &[u8]) -> Result<u8, Unreadable> {
    let version = message.first().copied();
    (version.filter(|it| (OLDEST..=newest()).contains(it)))
        .ok_or_else(|| Unreadable::Format(version, newest()))
}

/// The first fields of an [`Envelope`], which every version writes alike.
pub(crate) fn decode_head<T: DeserializeOwned>(message: &[u8]) -> Result<T, Unreadable> {
    Format(of(message)?).decode(message)
}

pub(crate) fn encode(version: u8, envelope: &Envelope) -> Bytes {
    if version == TRIAL {
        let body = StoredFormat(TRIAL).encode(&envelope.body);
        return Format(version).encode(&(envelope.cluster, &envelope.from, body));
    }
    Format(version).encode(envelope)
}

pub(crate) fn decode(message: &[u8]) -> Result<Envelope, Unreadable> {
    if of(message)? == TRIAL {
        let (cluster, from, body): (_, _, Bytes) = decode_head(message)?;
        let body = StoredFormat(TRIAL).decode(&body)?;
        return Ok(Envelope {
            cluster,
            from,
            body,
        });
    }
    decode_head(message)
}
