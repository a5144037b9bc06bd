//! Bytes and encoding time per value, for each column of the feed under each candidate encoding.

use std::time::Instant;

use skewproof_feed::{Feed, Settings};
use zstd::bulk::Compressor;

type Zstd = Compressor<'static>;

fn squeeze(zstd: &mut Zstd, bytes: &[u8]) -> usize {
    3 + zstd
        .compress(bytes)
        .map_or(bytes.len(), |frame| frame.len().min(bytes.len()))
}

fn plain(zstd: &mut Zstd, words: &[u64], width: usize) -> usize {
    let bytes: Vec<u8> = words
        .iter()
        .flat_map(|word| word.to_le_bytes().into_iter().take(width))
        .collect();
    squeeze(zstd, &bytes)
}

fn planes(zstd: &mut Zstd, words: &[u64], width: usize) -> usize {
    let plane = |at: usize| {
        words
            .iter()
            .map(|word| (word >> (8 * at)) as u8)
            .collect::<Vec<_>>()
    };
    let size = |plane: Vec<u8>| {
        if plane.iter().all(|byte| *byte == plane[0]) {
            2
        } else {
            squeeze(zstd, &plane)
        }
    };
    (0..width).map(plane).map(size).sum()
}

fn delta(zstd: &mut Zstd, words: &[u64], _: usize) -> usize {
    let zigzag = |pair: &[u64]| {
        let step = pair[1].wrapping_sub(pair[0]) as i64;
        (step << 1 ^ step >> 63) as u64
    };
    8 + planes(zstd, &words.windows(2).map(zigzag).collect::<Vec<_>>(), 8)
}

fn dictionary(zstd: &mut Zstd, words: &[u64], width: usize) -> usize {
    let mut seen = foldhash::HashMap::with_capacity_and_hasher(words.len(), Default::default());
    let key = |word: &u64| {
        let next = seen.len() as u64 + 1;
        let key = *seen.entry(*word).or_insert(next);
        if key == next { 0 } else { key }
    };
    let keys: Vec<u64> = words.iter().map(key).collect();
    seen.len() * width + planes(zstd, &keys, 3)
}

fn packed(_: &mut Zstd, words: &[u64], _: usize) -> usize {
    let least = words.iter().copied().min().unwrap_or(0);
    let used = words.iter().fold(0, |used, word| used | (word - least));
    9 + words.len()
        * 64usize.saturating_sub((used.leading_zeros() + used.trailing_zeros()) as usize)
        / 8
}

fn main() -> anyhow::Result<()> {
    let feed = Feed::new(Settings::default());
    let mut zstd = Compressor::new(1)?;
    let candidates = [
        ("plain", plain as fn(&mut Zstd, &[u64], usize) -> usize),
        ("planes", planes),
        ("delta", delta),
        ("dictionary", dictionary),
        ("packed", packed),
    ];
    for (stream, run, rows) in [
        (3, 200, 1000),
        (2, 80, 400),
        (3, 1000, 10_000),
        (2, 400, 4000),
    ] {
        let index = |row: u64| 150_000_000 + row % run * 256 + row / run;
        let batch = feed.records(stream, (0..rows).map(index));
        println!("{}, {rows} rows", feed.streams()[stream].name);
        for (field, array) in batch.schema().fields().iter().zip(batch.columns()) {
            let width = field.data_type().primitive_width().unwrap_or(8);
            let data = array.to_data();
            let words = data.buffers()[0].chunks(width).map(|bytes| {
                bytes
                    .iter()
                    .rev()
                    .fold(0, |word, byte| word << 8 | u64::from(*byte))
            });
            let words: Vec<u64> = words.collect();
            print!("{:>15}", field.name());
            for (name, encode) in candidates {
                let start = Instant::now();
                let bytes: usize = (0..100).map(|_| encode(&mut zstd, &words, width)).sum();
                let values = 100.0 * rows as f64;
                print!(
                    " | {name} {:.2} B {:4.1} ns",
                    bytes as f64 / values,
                    start.elapsed().as_nanos() as f64 / values
                );
            }
            println!();
        }
    }
    Ok(())
}
