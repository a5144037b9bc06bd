//! Opens Parquet files and Arrow streams, for gateways and for `skewproof load`.
//!
//! By default, their libraries wrap a time that is far from 1970, and pass over whatever follows a
//! stream's end. These readers do neither.

use std::io::Read;
use std::sync::Arc;

use arrow::array::{RecordBatchIterator, RecordBatchReader};
use arrow::datatypes::{DataType, Field, FieldRef, Schema, TimeUnit};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::basic::Type;
use parquet::errors::ParquetError;
use parquet::file::reader::ChunkReader;

/// Reads one stream, and fails if anything follows it, such as a second.
pub fn arrow_stream(bytes: impl Read) -> Result<impl RecordBatchReader, ArrowError> {
    let mut reader = StreamReader::try_new(bytes, None)?;
    let schema = reader.schema();
    let batches = std::iter::from_fn(move || {
        reader
            .next()
            .or_else(|| match reader.get_mut().read(&mut [0]) {
                Ok(0) => None,
                Ok(_) => Some(Err(ArrowError::IpcError("bytes follow its end".into()))),
                Err(error) => Some(Err(error.into())),
            })
    });
    Ok(RecordBatchIterator::new(batches, schema))
}

/// Reads the INT96 times of Spark and Hive as microseconds. Nanoseconds reach only from 1677 to 2262.
pub fn parquet_file<T: ChunkReader + 'static>(
    file: T,
) -> Result<ParquetRecordBatchReaderBuilder<T>, ParquetError> {
    let mut metadata = ArrowReaderMetadata::load(&file, ArrowReaderOptions::new())?;
    let mut leaves = (metadata.parquet_schema().columns().iter()).map(|it| it.physical_type());
    if leaves.clone().any(|it| it == Type::INT96) {
        let fields = metadata.schema().fields().iter();
        let schema = Schema::new(Vec::from_iter(fields.map(|it| in_micros(it, &mut leaves))));
        let options = ArrowReaderOptions::new().with_schema(schema.into());
        metadata = ArrowReaderMetadata::try_new(metadata.metadata().clone(), options)?;
    }
    Ok(ParquetRecordBatchReaderBuilder::new_with_metadata(
        file, metadata,
    ))
}

/// `field`, whose own are the next `leaves`, with each INT96 in microseconds.
fn in_micros(field: &Field, leaves: &mut impl Iterator<Item = Type>) -> FieldRef {
    let ty = match field.data_type() {
        DataType::Struct(all) => {
            DataType::Struct(all.iter().map(|it| in_micros(it, leaves)).collect())
        }
        DataType::List(item) => DataType::List(in_micros(item, leaves)),
        DataType::LargeList(item) => DataType::LargeList(in_micros(item, leaves)),
        DataType::ListView(item) => DataType::ListView(in_micros(item, leaves)),
        DataType::LargeListView(item) => DataType::LargeListView(in_micros(item, leaves)),
        DataType::FixedSizeList(item, size) => {
            DataType::FixedSizeList(in_micros(item, leaves), *size)
        }
        DataType::Map(entry, is_sorted) => DataType::Map(in_micros(entry, leaves), *is_sorted),
        leaf => match (leaves.next(), leaf) {
            (Some(Type::INT96), DataType::Timestamp(_, zone)) => {
                DataType::Timestamp(TimeUnit::Microsecond, zone.clone())
            }
            _ => leaf.clone(),
        },
    };
    Arc::new(field.clone().with_data_type(ty))
}
