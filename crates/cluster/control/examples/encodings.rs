//! Compares the stored format with postcard, for cuts and for the catalog that fills a snapshot.

use std::hint::black_box;
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use skewproof_control::{Change, Cut, Decision, Entry, Format, Position, STORED};
use skewproof_query::Catalog;
use skewproof_sql::Define;

/// The least time that `work` takes in this many runs, in microseconds.
fn best<T>(runs: usize, work: impl Fn() -> T) -> f64 {
    let time = |_| {
        let started = Instant::now();
        black_box(work());
        started.elapsed().as_secs_f64() * 1e6
    };
    (0..runs).map(time).fold(f64::MAX, f64::min)
}

fn compare<T: Serialize + DeserializeOwned>(name: &str, runs: usize, value: &T) {
    let report = |format, encode: &dyn Fn() -> Bytes, decode: &dyn Fn(&[u8]) -> Option<T>| {
        let bytes = encode();
        assert!(decode(&bytes).is_some());
        let (size, writing, reading) = (
            bytes.len(),
            best(runs, encode),
            best(runs, || decode(&bytes)),
        );
        println!(
            "{name}, {format}: {size} bytes, {writing:.1} µs to encode, {reading:.1} µs to decode"
        );
    };
    report("postcard", &|| Format(0).encode(value), &|it| {
        Format(0).decode(it).ok()
    });
    report("stored", &|| STORED.encode(value), &|it| {
        STORED.decode(it).ok()
    });
}

fn main() -> Result<()> {
    let (version, time_micros, checksum) = (10_000_000, 1 << 50, u32::MAX);
    for partitions in [12, 256] {
        let cut = Cut {
            version,
            positions: vec![
                Position {
                    offset: version,
                    checksum
                };
                partitions
            ],
            frontier: version - 1,
            applied: version - 1,
            ..Cut::default()
        };
        let decision = Decision {
            term: version,
            follows: checksum,
            time_micros,
            changes: vec![Change::Cut(cut)],
        };
        compare(
            &format!("a cut of {partitions} partitions"),
            10_000,
            &Entry::Decision(decision),
        );
    }
    let mut catalog = Catalog::default();
    catalog.apply(
        "CREATE STREAM usage (job BIGINT, machine BIGINT, cpu DOUBLE PRECISION, at TIMESTAMP)",
    )?;
    catalog.apply("CREATE STREAM jobs (job BIGINT, owner TEXT, priority INT)")?;
    for n in 0..4000 {
        catalog.apply(&format!(
            "CREATE MATERIALIZED VIEW v{n} AS SELECT machine, count(*), max(cpu) \
             FROM usage JOIN jobs USING (job) WHERE owner = 'team {n}' GROUP BY machine"
        ))?;
    }
    compare("4,000 views", 10, &catalog);
    Ok(())
}
