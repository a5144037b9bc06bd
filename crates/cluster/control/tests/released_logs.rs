//! A control log that 22415ca5 wrote must have the same effect now, entry by entry.
//!
//! Each file in `released_logs/` is the log of one simulated run of that commit. An entry is stored as its length,
//! its bytes, and the [`outline`] of the state that 22415ca5 had after it. If this fails, put the new behaviour
//! under [`Rules`](skewproof_control::Rules). The files must never be written again.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use bytes::{Buf, Bytes};
use flate2::read::GzDecoder;
use skewproof_control::{ControlState, Deployment, Entry, Subject};

/// What later entries rely on, as a checksum.
fn outline(state: &ControlState) -> u32 {
    let grids = |it: &Deployment| Vec::from_iter(it.all_grids().map(|grid| grid.id));
    let views = (state.layout.views.values())
        .map(|it| (it.view.id, it.is_stopped(), it.has_let_go, grids(it)));
    let saved = (state.checkpoints.of(Subject::Partitions))
        .map(|it| (it.version, Vec::from_iter(it.views.keys())));
    let outline = (
        state.chain,
        state.catalog_epoch,
        state.layout.epoch,
        state.retention.origin_version(),
        Vec::from_iter(views),
        Vec::from_iter(saved),
    );
    crc32fast::hash(format!("{outline:?}").as_bytes())
}

/// Fails at the first entry that has another effect than it had.
fn replay(path: &Path) -> anyhow::Result<()> {
    let mut log = Vec::new();
    GzDecoder::new(File::open(path)?).read_to_end(&mut log)?;
    let (mut log, mut state) = (Bytes::from(log), ControlState::default());
    while log.has_remaining() {
        let (offset, length) = (state.mark.offset, log.get_u32());
        let bytes = log.split_to(length as usize);
        state.apply(Entry::decode(&bytes)?, &bytes);
        anyhow::ensure!(outline(&state) == log.get_u32(), "entry {offset} differs");
    }
    Ok(())
}

#[test]
fn every_entry_of_22415ca5_has_the_effect_that_it_had() {
    let files = fs::read_dir("tests/released_logs").unwrap();
    let paths = Vec::from_iter(files.map(|it| it.unwrap().path()));
    assert!(!paths.is_empty());
    let failed = paths.iter().filter_map(|it| Some((it, replay(it).err()?)));
    let failed = Vec::from_iter(failed.map(|(path, why)| format!("{}: {why}", path.display())));
    assert!(failed.is_empty(), "{failed:#?}");
}
