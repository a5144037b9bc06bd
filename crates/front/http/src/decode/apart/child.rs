//! The process that reads Parquet and nested Arrow with their own libraries.

use std::io;

use arrow::array::{RecordBatch, RecordBatchReader};
use arrow::compute::concat_batches;
use arrow::error::ArrowError;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use parquet::arrow::ProjectionMask;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use skewproof_columnar::{RangeIndex, arrow_stream, parquet_file, with_index};
use skewproof_input::MAX_RECORDS_BYTES;
use skewproof_query::{Stream, contain};

use super::flatten::flatten;
use super::{receive, send};
use crate::Rejection;
use crate::decode::format::{Format, Unknown};
use crate::decode::names::Names;
use crate::decode::{Target, max_rows, too_many_records};

const MEMORY_BYTES: u64 = 512 << 20;
/// For each body.
const CPU_SECONDS: u64 = 10;
const BATCH_ROWS: usize = 8192;

/// Answers a gateway's questions on standard input, until that ends.
pub fn decode_for_parent() -> io::Result<()> {
    limit(Resource::Data, MEMORY_BYTES)?;
    limit(Resource::Core, 0)?;
    while let Ok([question, body]) = receive(&mut io::stdin()) {
        limit(Resource::Cpu, used_seconds()? + CPU_SECONDS)?;
        let (stream, format, unknown): (Stream, Format, Unknown) =
            serde_json::from_slice(&question)?;
        let target = Target {
            stream: &stream,
            names: &Names::declared(&stream),
            unknown,
        };
        let decoded = contain(|| Ok(decode(target, format, body.into())));
        let decoded = decoded.unwrap_or_else(|_| Err(malformed(format, "it is damaged")));
        let verdict = decoded.as_ref().err().map(|it| (it.status.as_u16(), it));
        let verdict = serde_json::to_vec(&verdict)?;
        send(&mut io::stdout(), [&verdict, &decoded.unwrap_or_default()])?;
    }
    Ok(())
}

fn limit(resource: Resource, most: u64) -> io::Result<()> {
    let maximum = getrlimit(resource).maximum;
    let current = Some(most.min(maximum.unwrap_or(most)));
    Ok(setrlimit(resource, Rlimit { current, maximum })?)
}

fn used_seconds() -> io::Result<u64> {
    // After the name come eleven other fields, and then the two times in hundredths of a second.
    let status = std::fs::read_to_string("/proc/self/stat")?;
    let fields = status.rsplit(") ").next().unwrap_or_default().split(' ');
    Ok(fields
        .skip(11)
        .take(2)
        .filter_map(|it| it.parse::<u64>().ok())
        .sum::<u64>()
        / 100)
}

fn malformed(format: Format, why: impl std::fmt::Display) -> Rejection {
    Rejection::invalid(format!(
        "expected {format:?} that can be read, but {:.200}",
        why.to_string()
    ))
}

fn decode(target: Target, format: Format, body: Bytes) -> Result<Vec<u8>, Rejection> {
    let malformed = |error: ArrowError| malformed(format, error);
    let reader = open(target, format, body).map_err(malformed)?;
    let (schema, mut batches, mut rows) = (reader.schema(), Vec::new(), 0);
    for batch in reader {
        let batch = batch.map_err(malformed)?;
        rows = batch.num_rows().saturating_add(rows);
        if rows > max_rows(target.stream) {
            return Err(too_many_records());
        }
        batches.push(batch);
    }
    let whole = concat_batches(&schema, &{ batches }).map_err(malformed)?;
    let records = encode(&flatten(target, &whole)?).map_err(malformed)?;
    match records.len() > 2 * MAX_RECORDS_BYTES {
        true => Err(too_many_records()),
        false => Ok(records),
    }
}

fn open(
    target: Target,
    format: Format,
    body: Bytes,
) -> Result<Box<dyn RecordBatchReader>, ArrowError> {
    let is_wanted =
        |name: &str| target.unknown == Unknown::Error || target.names.find(name, 0).is_some();
    if format == Format::Arrow {
        let reader = arrow_stream(io::Cursor::new(body))?;
        let index = RangeIndex::of(&reader.schema()).filter(|it| is_wanted(&it.name));
        return Ok(with_index(reader, index));
    }
    let file = parquet_file(body)?;
    let index = RangeIndex::of(file.schema()).filter(|it| is_wanted(&it.name));
    let wanted = (file.schema().fields().iter().enumerate()).filter(|it| is_wanted(it.1.name()));
    let wanted = ProjectionMask::roots(file.parquet_schema(), wanted.map(|it| it.0));
    let file = file.with_projection(wanted).with_batch_size(BATCH_ROWS);
    Ok(with_index(file.build()?, index))
}

fn encode(batch: &RecordBatch) -> Result<Vec<u8>, ArrowError> {
    let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema())?;
    writer.write(batch)?;
    writer.into_inner()
}
