//! Records in files: `DIR/STREAM/NAME.FORMAT`, in the formats that ingest accepts.

use std::fs::File;
use std::io::{BufReader, BufWriter, Seek};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use arrow::array::{RecordBatch, RecordBatchReader, RecordBatchWriter, new_null_array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{Field, Schema, SchemaRef};
use arrow::{csv, ipc, json};

/// A file's format, which is also its extension.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Format {
    /// An Arrow IPC stream.
    Arrow,
    /// With a header.
    Csv,
    /// A JSON object on each line.
    Ndjson,
}

/// Writes `dir/name.format`.
pub fn write(
    dir: &Path,
    name: &str,
    format: Format,
    schema: &Schema,
    batches: impl Iterator<Item = RecordBatch>,
) -> Result<()> {
    fn drain(
        mut to: impl RecordBatchWriter,
        mut from: impl Iterator<Item = RecordBatch>,
    ) -> Result<()> {
        from.try_for_each(|batch| to.write(&batch))?;
        Ok(to.close()?)
    }
    std::fs::create_dir_all(dir)?;
    let path = dir.join(format!("{name}.{format:?}").to_lowercase());
    let mut file = BufWriter::new(File::create(path)?);
    match format {
        Format::Arrow => drain(
            ipc::writer::StreamWriter::try_new(&mut file, schema)?,
            batches,
        ),
        Format::Csv => drain(csv::Writer::new(&mut file), batches),
        Format::Ndjson => drain(json::LineDelimitedWriter::new(&mut file), batches),
    }?;
    file.into_inner()?;
    Ok(())
}

/// Reads a file as batches of `schema`, matching columns by name.
pub fn read(
    path: &Path,
    schema: SchemaRef,
) -> Result<impl Iterator<Item = Result<RecordBatch>> + use<>> {
    let mut file = BufReader::new(File::open(path)?);
    let reader: Box<dyn RecordBatchReader + Send> = match path.extension().and_then(|e| e.to_str())
    {
        Some("arrow") => Box::new(ipc::reader::StreamReader::try_new(file, None)?),
        Some("ndjson") => Box::new(json::ReaderBuilder::new(schema.clone()).build(file)?),
        Some("csv") => {
            let format = csv::reader::Format::default().with_header(true);
            let (header, _) = format.infer_schema(&mut file, Some(0))?;
            file.rewind()?;
            let typed = header
                .fields()
                .iter()
                .map(|field| schema.field_with_name(field.name()).cloned());
            let typed = Schema::new(typed.collect::<Result<Vec<Field>, _>>()?);
            Box::new(
                csv::ReaderBuilder::new(Arc::new(typed))
                    .with_format(format)
                    .build(file)?,
            )
        }
        _ => bail!("{} does not end in .arrow, .csv or .ndjson", path.display()),
    };
    Ok(reader.map(move |batch| conform(&batch?, &schema)))
}

fn conform(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let strict = CastOptions {
        safe: false,
        ..CastOptions::default()
    };
    let columns = schema.fields().iter().map(|field| {
        let column = batch.column_by_name(field.name());
        // A table's records may leave out the columns that the engine adds to those declared.
        if column.is_none() && field.name().starts_with('_') && field.is_nullable() {
            return Ok(new_null_array(field.data_type(), batch.num_rows()));
        }
        let column = column.with_context(|| format!("a file lacks column {}", field.name()))?;
        Ok(cast_with_options(column, field.data_type(), &strict)?)
    });
    Ok(RecordBatch::try_new(
        schema.clone(),
        columns.collect::<Result<_>>()?,
    )?)
}
