//! Opens Parquet files and Arrow streams, for gateways and for `skewproof load`.
//!
//! By default, their libraries wrap a time that is far from 1970, take JSON for any text, and pass over
//! whatever follows a stream's end. These readers do none of that.

mod pandas;

use std::io::Read;
use std::sync::Arc;

use arrow::array::{RecordBatchIterator, RecordBatchReader};
use arrow::datatypes::{DataType, Field, FieldRef, Schema, TimeUnit};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::basic::{ConvertedType, Type};
use parquet::errors::ParquetError;
use parquet::file::reader::ChunkReader;
use parquet::schema::types::ColumnDescPtr;

pub use self::pandas::{PANDAS_KEY, RangeIndex, with_index};

/// The metadata of a field whose texts are JSON.
const JSON_MARK: (&str, &str) = ("ARROW:extension:name", "arrow.json");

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
    let mut leaves = metadata.parquet_schema().columns().iter();
    if (leaves.clone())
        .any(|it| it.physical_type() == Type::INT96 || it.converted_type() == ConvertedType::JSON)
    {
        let fields = metadata.schema().fields().iter();
        let schema = Schema::new(Vec::from_iter(fields.map(|it| as_written(it, &mut leaves))));
        let schema = schema.with_metadata(metadata.schema().metadata().clone());
        let options = ArrowReaderOptions::new().with_schema(schema.into());
        metadata = ArrowReaderMetadata::try_new(metadata.metadata().clone(), options)?;
    }
    Ok(ParquetRecordBatchReaderBuilder::new_with_metadata(
        file, metadata,
    ))
}

/// Whether a field's texts are JSON.
pub fn is_json(field: &Field) -> bool {
    field.extension_type_name() == Some(JSON_MARK.1)
}

/// `field`, whose own are the next `leaves`, with each INT96 in microseconds, and JSON marked as such.
fn as_written(field: &Field, leaves: &mut std::slice::Iter<ColumnDescPtr>) -> FieldRef {
    let mut metadata = field.metadata().clone();
    let ty = match field.data_type() {
        DataType::Struct(all) => {
            DataType::Struct(all.iter().map(|it| as_written(it, leaves)).collect())
        }
        DataType::List(item) => DataType::List(as_written(item, leaves)),
        DataType::LargeList(item) => DataType::LargeList(as_written(item, leaves)),
        DataType::ListView(item) => DataType::ListView(as_written(item, leaves)),
        DataType::LargeListView(item) => DataType::LargeListView(as_written(item, leaves)),
        DataType::FixedSizeList(item, size) => {
            DataType::FixedSizeList(as_written(item, leaves), *size)
        }
        DataType::Map(entry, is_sorted) => DataType::Map(as_written(entry, leaves), *is_sorted),
        leaf => match (leaves.next(), leaf) {
            (Some(it), _) if it.converted_type() == ConvertedType::JSON => {
                metadata.insert(JSON_MARK.0.into(), JSON_MARK.1.into());
                leaf.clone()
            }
            (Some(it), DataType::Timestamp(_, zone)) if it.physical_type() == Type::INT96 => {
                DataType::Timestamp(TimeUnit::Microsecond, zone.clone())
            }
            _ => leaf.clone(),
        },
    };
    Arc::new(field.clone().with_data_type(ty).with_metadata(metadata))
}
