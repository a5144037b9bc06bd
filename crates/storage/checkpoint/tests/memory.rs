//! The store's memory follows what is in flight, and not how much has passed through it.
//!
//! This is a process of its own, with the allocator of the real program, since it measures the process.

#![cfg(target_os = "linux")]

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use skewproof_checkpoint::{Location, open};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const AT_ONCE: usize = 16;

fn resident_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("Linux has it");
    let line = status.lines().find_map(|it| it.strip_prefix("VmRSS:"));
    let kib = line.and_then(|it| it.split_whitespace().next()?.parse::<u64>().ok());
    kib.expect("a line that gives the resident size") >> 10
}

/// Bytes that do not compress.
fn noise(length: usize) -> Bytes {
    let mut state = 1u64;
    let next = |_| {
        state = state.wrapping_mul(0x5851_f42d_4c95_7f2d).wrapping_add(1);
        state.to_be_bytes()[0]
    };
    (0..length).map(next).collect()
}

#[tokio::test]
async fn saving_reading_and_scrubbing_blobs_of_many_sizes_takes_little_memory() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(&Location::Folder(folder.path().into()), None).unwrap();
    let (bytes, before) = (noise(512 << 10), resident_mib());
    let saves = stream::iter(1..=128).map(|id| store.put(1, id as u64, bytes.slice(..id << 12)));
    let blobs: Vec<_> = saves.buffered(AT_ONCE).try_collect().await.unwrap();
    for _ in 0..10 {
        let read = async |blob| {
            store.scrub(blob).await.unwrap();
            store.get::<Bytes>(blob).await.unwrap();
        };
        (stream::iter(blobs.clone()).for_each_concurrent(AT_ONCE, read)).await;
    }
    let grown = resident_mib().saturating_sub(before);
    assert!(grown < 600, "the process grew by {grown} MiB");
}
