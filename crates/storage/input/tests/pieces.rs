//! An entry that is too large for the log enters whole, once, or not at all.

use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::{Int64Array, RecordBatch};
use bytes::Bytes;
use skewproof_hash::Seed;
use skewproof_input::{Appender, Producer, Records, Seen, Stamp, Unfinished, pack};
use skewproof_log::{Log, MemoryLog, Partition, Partitions};

const ROWS: usize = 4_500_000;
/// The most that the writer lets one piece's offset exceed that of the piece before it.
const MAX_GAP: usize = 4096;

/// What an appender writes for 36 MB that cannot be compressed.
async fn pieces() -> Result<Vec<Bytes>> {
    let log = Arc::new(MemoryLog::new(Partitions { input: 1 }));
    let (appender, work) = Appender::new(log.clone(), Stamp::default);
    tokio::spawn(work);
    let seed = Seed::default();
    let noise = (0..ROWS).map(|row| seed.hash(0, &row.to_le_bytes()) as i64);
    let column = Arc::new(Int64Array::from_iter_values(noise));
    let all = RecordBatch::try_from_iter([("n", column as _)])?;
    let half = |first| Records {
        stream: 1,
        producer: Producer::unnumbered("gateway"),
        sequence: 0,
        skipped: 0,
        batch: all.slice(first, ROWS / 2),
    };
    let receipt = appender.save_in(0, vec![half(0), half(ROWS / 2)]).await?;
    let (mut reader, mut pieces) = (log.read(Partition::input(0), 0).await?, Vec::new());
    for _ in 0..=receipt.offset.context("no offset")? {
        pieces.push(reader.next().await?.bytes);
    }
    Ok(pieces)
}

/// What a reader of a partition keeps.
type Reader = (Unfinished, Seen);

/// How many records these entries bring.
fn admit<'a>(
    (unfinished, seen): &mut Reader,
    entries: impl IntoIterator<Item = &'a Bytes>,
) -> Result<usize> {
    let mut rows = 0;
    for entry in entries {
        if let Some(whole) = unfinished.assemble(entry.clone())? {
            for part in seen.admit(whole)?.into_parts()? {
                part.decode(|_, _| true, |_, batch| rows += batch.num_rows())?;
            }
        }
    }
    Ok(rows)
}

#[tokio::test(start_paused = true)]
async fn records_enter_once_at_the_last_piece_across_repeats_and_a_checkpoint() -> Result<()> {
    let (pieces, mut reader) = (pieces().await?, Reader::default());
    let (last, earlier) = pieces.split_last().context("no pieces")?;
    assert!(!earlier.is_empty());
    assert_eq!(admit(&mut reader, earlier.iter().chain(earlier))?, 0);
    let mut reader: Reader = postcard::from_bytes(&postcard::to_stdvec(&reader)?)?;
    assert_eq!(admit(&mut reader, [last])?, ROWS);
    assert_eq!(admit(&mut reader, &pieces)?, 0);
    assert!(reader.0 == Unfinished::default());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn pieces_are_kept_for_exactly_the_gap_that_their_writer_allows() -> Result<()> {
    let (pieces, other, mut reader) = (pieces().await?, pack(&[])?, Reader::default());
    let (last, earlier) = pieces.split_last().context("no pieces")?;
    assert_eq!(admit(&mut reader, earlier)?, 0);
    assert_eq!(admit(&mut reader, [&other; MAX_GAP - 1])?, 0);
    assert_eq!(admit(&mut reader.clone(), [last])?, ROWS);
    admit(&mut reader, [&other])?;
    assert!(reader.0 == Unfinished::default());
    assert_eq!(admit(&mut reader, [last])?, 0);
    Ok(())
}
