//! Bytes and time per record for the entry format, beside Arrow IPC, on Corvane's mix of streams.
//!
//!     cargo run --release -p skewproof-input --example encodings

use std::time::{Duration, Instant};

use anyhow::Result;
use arrow::compute::concat_batches;
use arrow::ipc::CompressionType;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use skewproof_feed::{Feed, SECOND, Settings};
use skewproof_input::{Records, Seen, pack};

const ENTRIES: u32 = 200;

/// The requests of one entry: some producers' records from a span of time, a minute into the feed.
fn requests(feed: &Feed, entry: u32, producers: u32, micros: u64) -> Vec<Records> {
    let start = 70 * SECOND + u64::from(entry) * micros;
    let request = |(stream, producer): (usize, u32)| {
        let numbers = feed.due(stream, producer, start)..feed.due(stream, producer, start + micros);
        Records {
            stream: stream as u64,
            producer: format!("producer-{producer}").as_str().into(),
            sequence: numbers.start,
            skipped: 0,
            batch: feed.batch(stream, producer, numbers),
        }
    };
    let senders = (0..4).flat_map(|stream| (0..producers).map(move |producer| (stream, producer)));
    senders.map(request).collect()
}

/// One IPC stream for each of the feed's, leaving out who sent what.
fn write_ipc(requests: &[Records], codec: Option<CompressionType>) -> Result<Vec<Vec<u8>>> {
    let write = |requests: &[Records]| {
        let schema = requests[0].batch.schema();
        let options = IpcWriteOptions::try_new(8, false, arrow::ipc::MetadataVersion::V5)?
            .try_with_compression(codec)?;
        let mut writer = StreamWriter::try_new_with_options(Vec::new(), &schema, options)?;
        writer.write(&concat_batches(
            &schema,
            requests.iter().map(|request| &request.batch),
        )?)?;
        Ok(writer.into_inner()?)
    };
    requests
        .chunk_by(|a, b| a.stream == b.stream)
        .map(write)
        .collect()
}

fn measure(
    name: &str,
    entries: &[Vec<Records>],
    write: impl Fn(&[Records]) -> Result<Vec<Vec<u8>>>,
    read: impl Fn(&[u8]) -> Result<()>,
) -> Result<()> {
    let records = entries
        .iter()
        .flatten()
        .map(|request| request.batch.num_rows())
        .sum::<usize>() as f64;
    let (mut bytes, mut writing, mut reading) = (0, Duration::ZERO, Duration::ZERO);
    for entry in entries {
        let start = Instant::now();
        let parts = write(entry)?;
        let written = Instant::now();
        parts.iter().try_for_each(|part| read(part))?;
        (writing, reading) = (writing + (written - start), reading + written.elapsed());
        bytes += parts.iter().map(Vec::len).sum::<usize>();
    }
    let nanos = |time: Duration| time.as_nanos() as f64 / records;
    let (rows, bytes) = (records / entries.len() as f64, bytes as f64 / records);
    println!(
        "| {rows:.0} | {name} | {bytes:.1} | {:.0} | {:.0} |",
        nanos(writing),
        nanos(reading)
    );
    Ok(())
}

fn main() -> Result<()> {
    let feed = Feed::new(Settings::default());
    println!("| records an entry | encoding | bytes a record | ns to write | ns to read |");
    for (producers, micros) in [(6, 25_000), (16, 100_000)] {
        let entries: Vec<_> = (0..ENTRIES)
            .map(|entry| requests(&feed, entry, producers, micros))
            .collect();
        let codecs = [
            ("IPC", None),
            ("IPC, lz4", Some(CompressionType::LZ4_FRAME)),
            ("IPC, zstd", Some(CompressionType::ZSTD)),
        ];
        for (name, codec) in codecs {
            let read = |bytes: &[u8]| {
                Ok(StreamReader::try_new(bytes, None)?.try_for_each(|batch| batch.map(drop))?)
            };
            measure(name, &entries, |requests| write_ipc(requests, codec), read)?;
        }
        let read = |bytes: &[u8]| {
            let fresh = Seen::default().admit(bytes.to_vec().into())?;
            Ok(fresh.decode(|_, _| true, |_, _| {})?)
        };
        measure(
            "ours",
            &entries,
            |requests| Ok(vec![pack(requests)?.into()]),
            read,
        )?;
    }
    Ok(())
}
