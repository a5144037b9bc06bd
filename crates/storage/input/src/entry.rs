//! The layout of an input entry.
//!
//! ```text
//! format version   one byte
//! stamp            the entry's id, and when it was written
//! manifest         a block: for each section, who sent which numbers, in the order of the rows;
//!                  then, if any section has one, each one's epoch
//! columns          for each section of the manifest, its columns
//! ```
//!
//! All parts are serialised with the `postcard` crate. The manifest comes before the columns so that
//! duplicates can be tracked without reading any record. An entry names its own columns, so reading
//! it needs no catalog.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;
use postcard::experimental::serialized_size;
use serde::{Deserialize, Serialize};

use crate::block::{Allowance, Block};
use crate::column::Column;
use crate::flat::Flat;
use crate::{Guard, Malformed, Producer, RawColumns, Records, SEQUENCE_LIMIT};

/// The number 4 is taken: it marks a piece of an entry.
const FORMAT_VERSION: u8 = 3;
/// The key under which a field names its place among an entry's columns, if that is not its index.
const SLOT: &str = "slot";
/// More than fit in an entry, and few enough that no size computed from it overflows.
const MAX_ROWS: usize = 1 << 28;
/// A section takes no further request once it has this many rows, so that it is packed and
/// unpacked within a core's own cache.
const FULL_SECTION_ROWS: usize = 12 << 10;
/// Nor once it has this many bytes, so that it stays within a reader's [`Allowance`].
const FULL_SECTION_BYTES: usize = 4 << 20;
/// A request with up to this many values is flattened at once, which takes some microseconds.
const FLATTENED_AT_ONCE: usize = 32 << 10;

/// What a gateway writes on each entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// Distinguishes the entry from others with the same records, so that an entry that the log
    /// repeats can be recognised.
    pub id: u64,
    /// The gateway's clock, in microseconds since the Unix epoch. Only statistics use it.
    pub time_micros: i64,
}

impl Stamp {
    /// The stamp on an entry.
    pub fn of(entry: &[u8]) -> Result<Self, Malformed> {
        let (_version, stamp): (u8, _) = postcard::from_bytes(entry).map_err(Malformed::new)?;
        Ok(stamp)
    }
}

/// Some of an entry's requests for one stream.
#[derive(Clone, Serialize, Deserialize)]
pub struct Section {
    pub stream: u64,
    pub runs: Vec<Run>,
    /// See [`Request::epoch`].
    #[serde(skip)]
    pub epoch: Option<u64>,
}

/// The rows that came from one request.
#[derive(Clone, Serialize, Deserialize)]
pub struct Run {
    pub producer: Producer,
    pub sequence: u64,
    /// See [`Records::skipped`].
    pub skipped: u64,
    pub rows: u32,
}

impl Section {
    pub fn rows(&self) -> usize {
        self.runs.iter().map(|run| run.rows as usize).sum()
    }

    fn check(&self) -> Result<(), Malformed> {
        if self.rows() > MAX_ROWS {
            return Err(Malformed::new("too many rows"));
        }
        if self
            .runs
            .iter()
            .any(|run| run.sequence > SEQUENCE_LIMIT - u64::from(run.rows))
        {
            return Err(Malformed::new("a sequence number is too large"));
        }
        if self.runs.iter().any(|run| run.skipped > run.sequence) {
            return Err(Malformed::new("numbers below zero are skipped"));
        }
        Ok(())
    }
}

/// [`Records`] that wait to be packed.
pub struct Request {
    /// The stream's id.
    pub stream: u64,
    /// See [`Records::bytes`].
    pub bytes: usize,
    /// If its stream and columns were found by name, the epoch of those names. A [fence](Guard::Fence) of a
    /// later one turns it away.
    pub epoch: Option<u64>,
    run: Run,
    schema: SchemaRef,
    values: Values,
}

enum Values {
    Flat(Flat),
    Arrays(RecordBatch),
}

impl From<Records> for Request {
    fn from(records: Records) -> Self {
        let (bytes, batch) = (records.bytes(), records.batch);
        // Booleans would reserve far more than the request is charged for.
        let is_small = batch.num_rows() * batch.num_columns() <= FLATTENED_AT_ONCE.min(bytes / 3);
        let flat = is_small.then(|| Flat::new(&batch).ok()).flatten();
        Self {
            stream: records.stream,
            bytes,
            epoch: None,
            run: Run {
                producer: records.producer,
                sequence: records.sequence,
                skipped: records.skipped,
                rows: batch.num_rows().try_into().unwrap_or(u32::MAX),
            },
            schema: batch.schema(),
            values: flat.map_or(Values::Arrays(batch), Values::Flat),
        }
    }
}

impl Request {
    /// The same as [`Records`] with these columns, and with no numbers skipped.
    pub fn of_raw(stream: u64, producer: Producer, sequence: u64, columns: RawColumns) -> Self {
        Self {
            stream,
            bytes: columns.bytes + producer.bytes(),
            epoch: None,
            run: Run {
                producer,
                sequence,
                skipped: 0,
                rows: columns.flat.rows.try_into().unwrap_or(u32::MAX),
            },
            schema: columns.schema,
            values: Values::Flat(columns.flat),
        }
    }

    /// Whose numbers its records use.
    pub fn producer(&self) -> &Producer {
        &self.run.producer
    }

    /// The numbers of its records.
    pub fn numbers(&self) -> Range<u64> {
        self.run.sequence..self.run.sequence.saturating_add(self.count())
    }

    /// How many records it has.
    pub fn count(&self) -> u64 {
        self.run.rows.into()
    }

    /// The schema of its records.
    pub fn schema(&self) -> &Schema {
        &self.schema
    }

    fn flat(&self) -> Result<Cow<'_, Flat>, Malformed> {
        match &self.values {
            Values::Flat(flat) => Ok(Cow::Borrowed(flat)),
            Values::Arrays(batch) => Flat::new(batch).map(Cow::Owned),
        }
    }
}

/// Like [`pack_stamped`], with a blank stamp. Only unnumbered records need a real one.
pub fn pack(requests: &[Records]) -> Result<Bytes, Malformed> {
    pack_stamped(requests, Stamp::default())
}

/// Packs requests into one compressed entry. Those for one stream keep their order.
pub fn pack_stamped(requests: &[Records], stamp: Stamp) -> Result<Bytes, Malformed> {
    let requests = Vec::from_iter(requests.iter().cloned().map(Request::from));
    pack_requests(&requests, stamp)
}

/// The same for records that have been made ready.
pub fn pack_requests(requests: &[Request], stamp: Stamp) -> Result<Bytes, Malformed> {
    let (mut manifest, mut columns) = (Vec::new(), Vec::new());
    for requests in sections(requests) {
        let runs = requests.iter().map(|request| request.run.clone());
        let section = Section {
            stream: requests[0].stream,
            runs: runs.collect(),
            epoch: requests[0].epoch,
        };
        section.check()?;
        manifest.push(section);
        columns.push(encode_columns(&requests)?);
    }
    let epochs = Vec::from_iter(manifest.iter().map(|it| it.epoch));
    let manifest = match epochs.iter().any(Option::is_some) {
        true => postcard::to_stdvec(&(manifest, epochs)),
        false => postcard::to_stdvec(&manifest),
    };
    let manifest = Block::new(&manifest.map_err(Malformed::new)?);
    let entry = (FORMAT_VERSION, stamp, manifest, columns);
    let bytes = Vec::with_capacity(serialized_size(&entry).map_err(Malformed::new)?);
    Ok(postcard::to_io(&entry, bytes)
        .map_err(Malformed::new)?
        .into())
}

/// The requests of each section. None is empty.
fn sections(requests: &[Request]) -> Vec<Vec<&Request>> {
    let mut sorted = Vec::from_iter(requests);
    sorted.sort_by_key(|request| request.stream);
    let (mut sections, mut rows, mut bytes) = (Vec::<Vec<&Request>>::new(), 0, 0);
    for request in sorted {
        let has_room = rows < FULL_SECTION_ROWS && bytes < FULL_SECTION_BYTES;
        match sections.last_mut() {
            Some(open)
                if open[0].stream == request.stream
                    && open[0].epoch == request.epoch
                    && open[0].schema == request.schema
                    && has_room =>
            {
                open.push(request)
            }
            _ => {
                sections.push(vec![request]);
                (rows, bytes) = (0, 0);
            }
        }
        rows += request.run.rows as usize;
        bytes += request.bytes;
    }
    sections
}

/// The requests that an entry was packed from, duplicates and all.
pub fn unpack(entry: &[u8]) -> Result<Vec<Records>, Malformed> {
    let entry = Entry::open(Bytes::copy_from_slice(entry))?;
    let mut requests = Vec::new();
    for (section, batch) in entry.sections.iter().zip(entry.batches(|_, _| true)?) {
        let (batch, mut first_row) = (batch?, 0);
        for run in &section.runs {
            requests.push(Records {
                stream: section.stream,
                producer: run.producer.clone(),
                sequence: run.sequence,
                skipped: run.skipped,
                batch: batch.slice(first_row, run.rows as usize),
            });
            first_row += run.rows as usize;
        }
    }
    Ok(requests)
}

fn encode_columns<'a>(requests: &[&'a Request]) -> Result<Vec<Column<'a, Bytes>>, Malformed> {
    let flats: Vec<_> = Result::from_iter(requests.iter().map(|it| it.flat()))?;
    let mut parts = Vec::from_iter(flats.iter().map(|flat| flat.reader()));
    let mut columns = Vec::new();
    for (index, field) in requests[0].schema.fields().iter().enumerate() {
        let slot = field.metadata().get(SLOT).map(|it| it.parse::<u16>());
        let slot = slot
            .transpose()
            .map_err(Malformed::new)?
            .map_or(index, usize::from);
        columns.resize_with(columns.len().max(slot + 1), Column::absent);
        columns[slot] = Column::encode(field, &mut parts)?;
    }
    Ok(columns)
}

/// An entry whose manifest has been read and checked.
#[derive(Clone)]
pub struct Entry {
    pub stamp: Stamp,
    pub sections: Vec<Section>,
    columns: Bytes,
}

impl Entry {
    pub fn open(entry: Bytes) -> Result<Self, Malformed> {
        let Some((&FORMAT_VERSION, bytes)) = entry.split_first() else {
            return Err(Malformed::new("unknown format version"));
        };
        let ((stamp, manifest), columns) =
            postcard::take_from_bytes::<(Stamp, Block<&[u8]>)>(bytes).map_err(Malformed::new)?;
        let manifest = manifest.expand(&mut Allowance::new())?;
        let (mut sections, epochs): (Vec<Section>, _) =
            postcard::take_from_bytes(&manifest).map_err(Malformed::new)?;
        if !epochs.is_empty() {
            let epochs: Vec<Option<u64>> = postcard::from_bytes(epochs).map_err(Malformed::new)?;
            (sections.iter_mut().zip(epochs)).for_each(|(section, epoch)| section.epoch = epoch);
        }
        sections.iter().try_for_each(Section::check)?;
        let columns = entry.slice_ref(columns);
        Ok(Self {
            stamp,
            sections,
            columns,
        })
    }

    /// The guard of its first request, if that has one, and that request's stream.
    pub fn guard(&self) -> Option<(u64, &Guard)> {
        let section = self.sections.first()?;
        match &section.runs.first()?.producer {
            Producer::Guarded(guard) => Some((section.stream, guard)),
            _ => None,
        }
    }

    pub fn bytes(&self) -> usize {
        self.columns.len()
    }

    /// The bytes that each section takes packed. Columns that cannot be parsed count for the first such.
    pub fn section_bytes(&self) -> impl Iterator<Item = usize> {
        let after_count = postcard::take_from_bytes::<usize>(&self.columns);
        let mut rest = after_count.map_or(&[][..], |(_, rest)| rest);
        self.sections.iter().map(move |_| {
            let parsed = postcard::take_from_bytes::<Vec<Column<&[u8]>>>(rest);
            let after = parsed.map_or(&[][..], |(_, after)| after);
            std::mem::replace(&mut rest, after).len() - after.len()
        })
    }

    /// About the memory that all its columns take once decoded, and never less than they take packed.
    /// Columns that cannot be parsed count as packed, since [`Self::batches`] refuses them.
    pub fn decoded_bytes(&self) -> usize {
        let columns: Vec<Vec<Column<&[u8]>>> =
            postcard::from_bytes(&self.columns).unwrap_or_default();
        let of_section = |(section, columns): (&Section, Vec<Column<&[u8]>>)| -> usize {
            let rows = section.rows();
            columns.iter().map(|it| it.decoded_bytes(rows)).sum()
        };
        let decoded = self.sections.iter().zip(columns).map(of_section);
        self.bytes().max(decoded.sum())
    }

    /// An entry for each of its sections.
    pub fn into_sections(self) -> Result<Vec<Self>, Malformed> {
        let (_count, mut rest): (usize, _) =
            postcard::take_from_bytes(&self.columns).map_err(Malformed::new)?;
        let mut entries = Vec::new();
        for section in self.sections {
            let (_, after): (Vec<Column<&[u8]>>, _) =
                postcard::take_from_bytes(rest).map_err(Malformed::new)?;
            entries.push(Self {
                stamp: self.stamp,
                sections: vec![section],
                // A list starts with its length.
                columns: [&[1], &rest[..rest.len() - after.len()]].concat().into(),
            });
            rest = after;
        }
        Ok(entries)
    }

    /// Each section's records, decoded when they are asked for. A column that `is_wanted` refuses,
    /// by stream and index, has no values.
    pub fn batches(
        &self,
        is_wanted: impl Fn(u64, usize) -> bool,
    ) -> Result<impl Iterator<Item = Result<RecordBatch, Malformed>>, Malformed> {
        let decode = move |(section, columns): (&Section, _)| {
            decode_section(section, columns, |slot| is_wanted(section.stream, slot))
        };
        Ok(self.sections.iter().zip(self.parse_columns()?).map(decode))
    }

    /// The records of the section with this index. Only the columns in `slots` have values.
    pub fn batch(&self, section: usize, slots: &[usize]) -> Result<RecordBatch, Malformed> {
        let columns = self.parse_columns()?.swap_remove(section);
        decode_section(&self.sections[section], columns, |slot| {
            slots.contains(&slot)
        })
    }

    fn parse_columns(&self) -> Result<Vec<Packed<'_>>, Malformed> {
        let columns: Vec<Packed> = postcard::from_bytes(&self.columns).map_err(Malformed::new)?;
        match columns.len() == self.sections.len() {
            true => Ok(columns),
            false => Err(Malformed::new("the manifest does not match the columns")),
        }
    }
}

/// The columns of one section, as they are in its entry.
type Packed<'a> = Vec<Column<'a, &'a [u8]>>;

fn decode_section(
    section: &Section,
    columns: Packed,
    is_wanted: impl Fn(usize) -> bool,
) -> Result<RecordBatch, Malformed> {
    let (rows, mut allowance) = (section.rows(), Allowance::new());
    let decoded = (columns.into_iter().enumerate()).map(|(slot, column)| match is_wanted(slot) {
        true => column.decode(rows, &mut allowance),
        false => Ok(column.pass_over(rows)),
    });
    let (fields, arrays): (Vec<_>, Vec<_>) = decoded.collect::<Result<_, _>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), arrays, &options)
        .map_err(Malformed::new)
}
