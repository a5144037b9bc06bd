//! Splits a file into bodies that a gateway takes. The same file and size always give the same pieces.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, bail};
use arrow::array::{RecordBatch, RecordBatchReader};
use arrow::datatypes::DataType;
use arrow::ipc::reader::FileReader;
use arrow::ipc::writer::StreamWriter;
use indicatif::ProgressBar;
use skewproof_columnar::{RangeIndex, arrow_stream, parquet_file, with_index};

use crate::text::{self, Syntax};

const BATCH_ROWS: usize = 1 << 15;

/// Takes each piece in turn.
pub type Give<'a> = &'a mut dyn FnMut(Vec<u8>) -> Result<()>;

/// A file's format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// With a header.
    Csv,
    /// The same with tabs.
    Tsv,
    /// An array of objects, or objects one after another.
    Json,
    /// An object on each line.
    Ndjson,
    /// Parquet.
    Parquet,
    /// Arrow's stream, or its file, which is also called Feather.
    Arrow,
}

impl FromStr for Kind {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        Ok(match name.to_ascii_lowercase().as_str() {
            "csv" => Self::Csv,
            "tsv" | "tab" => Self::Tsv,
            "json" => Self::Json,
            "ndjson" | "jsonl" => Self::Ndjson,
            "parquet" | "pq" => Self::Parquet,
            "arrow" | "arrows" | "feather" => Self::Arrow,
            _ => bail!("expected csv, tsv, json, ndjson, parquet or arrow"),
        })
    }
}

impl Kind {
    pub(crate) fn of(path: &Path) -> Result<Self> {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let kind = name.rsplit('.').take(2).find_map(|it| it.parse().ok());
        kind.context("its name does not say what it is, so give --format")
    }

    /// That of its pieces.
    pub(crate) fn media_type(self) -> &'static str {
        match self {
            Self::Csv => "text/csv",
            Self::Tsv => "text/tab-separated-values",
            Self::Json => "application/json",
            Self::Ndjson => "application/x-ndjson",
            Self::Parquet | Self::Arrow => "application/vnd.apache.arrow.stream",
        }
    }
}

#[derive(Clone)]
pub struct Source {
    pub path: PathBuf,
    pub kind: Kind,
    pub delimiter: Option<u8>,
    /// About how large a piece is.
    pub piece_bytes: usize,
}

impl Source {
    pub fn delimiter(&self) -> Option<u8> {
        match self.kind {
            Kind::Csv => self.delimiter.or(Some(b',')),
            Kind::Tsv => self.delimiter.or(Some(b'\t')),
            _ => None,
        }
    }

    /// Gives at least one piece, so that even an empty file is checked against its stream.
    pub fn split(&self, bar: &ProgressBar, give: Give) -> Result<()> {
        let file = File::open(&self.path)?;
        if self.kind == Kind::Parquet {
            let (bytes, file) = (file.metadata()?.len(), parquet_file(file)?);
            let batches =
                (file.metadata().file_metadata().num_rows() as u64).div_ceil(BATCH_ROWS as u64);
            let index = RangeIndex::of(file.schema());
            let reader = with_index(file.with_batch_size(BATCH_ROWS).build()?, index);
            return self.split_batches(reader, || bar.inc(bytes / batches.max(1)), give);
        }
        let mut file = BufReader::with_capacity(1 << 20, bar.wrap_read(file));
        let syntax = match (self.kind, self.delimiter()) {
            (_, Some(delimiter)) => Syntax::Csv(delimiter),
            (Kind::Json, _) => Syntax::Json,
            (Kind::Ndjson, _) => Syntax::Lines,
            _ if file.fill_buf()?.starts_with(b"ARROW1") => {
                return self.split_batches(FileReader::try_new(file, None)?, || (), give);
            }
            _ => return self.split_batches(arrow_stream(file)?, || (), give),
        };
        let expanded: Box<dyn Read> = match file.fill_buf()? {
            [0x1f, 0x8b, ..] => Box::new(flate2::bufread::MultiGzDecoder::new(file)),
            [0x28, 0xb5, 0x2f, 0xfd, ..] => Box::new(zstd::Decoder::with_buffer(file)?),
            _ => Box::new(file),
        };
        text::split(expanded, syntax, self.piece_bytes, give)
    }

    fn split_batches(
        &self,
        reader: impl RecordBatchReader,
        advance: impl Fn(),
        give: Give,
    ) -> Result<()> {
        let index = RangeIndex::of(&reader.schema());
        let reader = with_index(reader, index);
        self.split_batch(&RecordBatch::new_empty(reader.schema()), give)?;
        for batch in reader {
            Some(batch?)
                .filter(|it| it.num_rows() > 0)
                .map_or(Ok(()), |it| self.split_batch(&it, give))?;
            advance();
        }
        Ok(())
    }

    fn split_batch(&self, batch: &RecordBatch, give: Give) -> Result<()> {
        let (whole, rows) = (encode(batch)?, batch.num_rows());
        let step = rows.div_ceil(whole.len().div_ceil(2 * self.piece_bytes));
        if step >= rows {
            return give(whole);
        }
        (0..rows)
            .step_by(step)
            .try_for_each(|at| give(encode(&batch.slice(at, step.min(rows - at)))?))
    }
}

fn encode(batch: &RecordBatch) -> Result<Vec<u8>> {
    // A slice of views or of a dictionary would be written with all the texts of the whole.
    let plain = batch
        .schema_ref()
        .fields()
        .iter()
        .zip(batch.columns())
        .map(|(field, array)| {
            let ty = match array.data_type() {
                DataType::Utf8View => &DataType::LargeUtf8,
                DataType::Dictionary(_, values) => values,
                other => other,
            };
            anyhow::Ok((field.name(), arrow::compute::cast(array, ty)?, true))
        });
    let batch = RecordBatch::try_from_iter_with_nullable(Result::<Vec<_>>::from_iter(plain)?)?;
    let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema())?;
    writer.write(&batch)?;
    Ok(writer.into_inner()?)
}
