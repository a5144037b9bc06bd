//! Replays a control log of stored format 25 with the code that wrote it, and prints the state.
//!
//! Input and output are MessagePack. The input is the offset of the first entry and a list of
//! entries. The output has every field by name, so its reader needs none of the old types.

use std::io::{BufWriter, Write};

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use serde::Serialize;
use skewproof_control::{ControlState, LostWorkers, STORED, SnapshotFinder};

/// Code that is not optimised needs much more stack for a deep expression.
const STACK_BYTES: usize = 512 << 20;

#[derive(Serialize)]
struct Export<'a> {
    #[serde(flatten)]
    state: &'a ControlState,
    /// The state's own encoding leaves this field out.
    lost_workers: &'a LostWorkers,
}

fn main() -> Result<()> {
    let thread = std::thread::Builder::new().stack_size(STACK_BYTES);
    (thread.spawn(export)?.join()).map_err(|_| anyhow!("the replay panicked"))?
}

fn export() -> Result<()> {
    let (start, entries): (u64, Vec<Bytes>) = rmp_serde::from_read(std::io::stdin().lock())?;
    let mut state = first_state(start, &entries)?;
    let rest = entries.iter().skip((state.mark.offset - start) as usize);
    // Every node of this format stopped at the first entry of a later one.
    for bytes in rest.take_while(|bytes| bytes.first() <= Some(&STORED.0)) {
        let offset = state.mark.offset;
        let entry = (STORED.decode(bytes)).with_context(|| format!("control entry {offset}"))?;
        state.apply(entry, bytes);
    }
    let export = Export {
        state: &state,
        lost_workers: &state.lost_workers,
    };
    let mut output = BufWriter::new(std::io::stdout().lock());
    rmp_serde::encode::write_named(&mut output, &export)?;
    Ok(output.flush()?)
}

/// The state from which a node would have started: the empty one, or the first usable snapshot.
fn first_state(start: u64, entries: &[Bytes]) -> Result<ControlState> {
    if start == 0 {
        return Ok(ControlState::default());
    }
    let mut snapshots = SnapshotFinder::default();
    let found = (start..).zip(entries).find_map(|(offset, bytes)| {
        let state = snapshots.take(STORED.decode(bytes).ok()?)?;
        let is_usable = (start..=offset).contains(&state.mark.offset)
            && state.is_sound(&ControlState::default());
        is_usable.then_some(state)
    });
    found.context("the control log is trimmed, and holds no snapshot")
}
