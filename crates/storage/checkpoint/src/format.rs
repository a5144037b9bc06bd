//! How a value becomes objects, and objects become a value again. No I/O happens here.
//!
//! A value is encoded with postcard and compressed as an LZ4 frame. Those bytes, or the extents of a pack,
//! are cut into *data shards* of equal length, the last padded with zeros. Each run of up to [`STRIPE_WIDTH`] data
//! shards is followed by one or two *parity shards* (see `parity.rs`), and together they are a *stripe*.
//! A small blob has one data shard, so its parity is
//! simply a second copy; a large blob pays an eighth.
//!
//! Parity never spans blobs. Successive checkpoints share blobs, and each can be deleted alone.
//!
//! Every shard is one object, named `VERSION-ID.STRIPE.PLACE`:
//!
//! ```text
//! format    1 byte
//! payload   the shard
//! checksum  4 bytes, little-endian: the CRC-32 of the object's name, format and payload
//! ```
//!
//! The checksum covers the name, so an object that holds another's bytes counts as damaged. It
//! covers the format, so damage to that byte is not mistaken for the work of another release.

use std::io::{Error, Read};
use std::ops::Range;

use bytes::Bytes;
use lz4_flex::frame::{BlockSize, FrameDecoder, FrameEncoder, FrameInfo};
use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{BlobName, parity};

/// Raised whenever the meaning of stored bytes changes, including the encoding of any value that
/// is saved. It has nothing to do with the format of messages or of the log.
pub(crate) const FORMAT: u8 = 1;
/// The most data shards in a stripe.
const STRIPE_WIDTH: u32 = 8;

/// How many data shards a blob has. The highest bit says that each stripe has two parity shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Shards(u32);

impl Shards {
    pub fn new(data: u64, parity: u32) -> Self {
        let data = i32::try_from(data).expect("no value in memory is that large");
        Self(data.cast_unsigned() | (parity - 1) << 31)
    }

    fn data(self) -> u32 {
        self.0 << 1 >> 1
    }

    /// How many shards a stripe can lose.
    pub fn parity(self) -> usize {
        1 + (self.0 >> 31) as usize
    }
}

/// The address of a saved value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Blob {
    /// The version of the checkpoint that wrote it. Later checkpoints may refer to it too.
    pub version: u64,
    /// Tells it from all other blobs of that version.
    pub(crate) id: u64,
    pub(crate) length: u64,
    #[serde(rename = "data_shards")]
    pub(crate) shards: Shards,
    /// The CRC-32 of all its compressed bytes.
    pub(crate) checksum: u32,
}

/// What an object turned out to hold.
pub(crate) enum Shard {
    Intact(Bytes),
    Damaged,
    /// An intact shard that another release wrote.
    OtherFormat(u8),
}

impl Blob {
    /// Its compressed size, without parity.
    pub fn bytes(&self) -> u64 {
        self.length
    }

    /// Its version and id.
    pub fn name(&self) -> BlobName {
        (self.version, self.id)
    }

    /// The names of each stripe's objects. A stripe ends with its parity.
    pub(crate) fn stripes(self) -> impl Iterator<Item = Vec<String>> + Send {
        let name = move |place| shard_name(self.name(), place);
        (self.stripe_numbers()).map(move |stripe| self.shards_in(stripe).map(name).collect())
    }

    /// All its shards, in order.
    pub(crate) fn shards(self) -> impl Iterator<Item = ShardPlace> {
        (self.stripe_numbers()).flat_map(move |stripe| self.shards_in(stripe))
    }

    fn stripe_numbers(self) -> std::ops::Range<u32> {
        0..self.shards.data().div_ceil(STRIPE_WIDTH)
    }

    fn shards_in(self, stripe: u32) -> impl Iterator<Item = ShardPlace> {
        let width = STRIPE_WIDTH.min(self.shards.data() - stripe * STRIPE_WIDTH);
        (0..width + self.shards.parity() as u32).map(move |place| (stripe, place))
    }

    /// The objects that hold these of its bytes, and where each has them.
    pub(crate) fn objects_in(
        self,
        bytes: Range<u64>,
    ) -> impl Iterator<Item = (String, Range<u64>)> {
        let (length, end) = (self.shard_length().max(1), bytes.end.min(self.length));
        (bytes.start / length..end.div_ceil(length)).map(move |shard| {
            let place = (shard as u32 / STRIPE_WIDTH, shard as u32 % STRIPE_WIDTH);
            let within = |at: u64| 1 + at.saturating_sub(shard * length).min(length);
            let name = shard_name(self.name(), place);
            (name, within(bytes.start)..within(end.max(bytes.start)))
        })
    }

    pub(crate) fn shard_length(&self) -> u64 {
        self.length.div_ceil(self.shards.data().max(1).into())
    }
}

/// A shard's stripe, and its place there.
pub(crate) type ShardPlace = (u32, u32);

pub(crate) fn shard_name((version, id): BlobName, (stripe, place): ShardPlace) -> String {
    format!("{version}-{id:016x}.{stripe}.{place}")
}

/// The blob that an object belongs to, and where, if its name is a shard's.
pub(crate) fn shard_of(name: &str) -> Option<(BlobName, ShardPlace)> {
    let (blob, shard) = name.split_once('.')?;
    let ((version, id), (stripe, place)) = (blob.split_once('-')?, shard.split_once('.')?);
    let blob = (version.parse().ok()?, u64::from_str_radix(id, 16).ok()?);
    Some((blob, (stripe.parse().ok()?, place.parse().ok()?)))
}

/// A value's address, and the name and content of each of its objects.
pub(crate) fn encode(
    (version, id): (u64, u64),
    value: &impl Serialize,
    most_shard_bytes: usize,
) -> (Blob, Vec<(String, Bytes)>) {
    let bytes = pack(value);
    let data_shards = bytes.len().div_ceil(most_shard_bytes);
    let blob = Blob {
        version,
        id,
        length: bytes.len() as u64,
        shards: Shards::new(data_shards as u64, 1),
        checksum: crc32fast::hash(&bytes),
    };
    (blob, objects(blob, vec![bytes.into()]))
}

/// The name and content of each object of a blob whose bytes are these extents, end to end.
pub(crate) fn objects(blob: Blob, extents: Vec<Bytes>) -> Vec<(String, Bytes)> {
    let full = 1 + blob.shard_length() as usize;
    let (mut extents, mut extent) = (extents.into_iter(), Bytes::new());
    let mut next_body = || {
        let mut body = Vec::with_capacity(full + 4);
        body.push(FORMAT);
        while body.len() < full {
            body.extend_from_slice(&extent.split_to(extent.len().min(full - body.len())));
            if extent.is_empty() {
                extent = (extents.next()).unwrap_or_else(|| vec![0; full - body.len()].into());
            }
        }
        body
    };
    let mut objects = Vec::new();
    for names in blob.stripes() {
        let data = Vec::from_iter(names[blob.shards.parity()..].iter().map(|_| next_body()));
        let slices = Vec::from_iter(data.iter().map(Vec::as_slice));
        let sum = |which| parity::shard(&slices, full, which == 1);
        let sums = Vec::from_iter((0..blob.shards.parity()).map(sum));
        for (name, mut body) in names.into_iter().zip(data.into_iter().chain(sums)) {
            body[0] = FORMAT;
            body.reserve_exact(4);
            body.extend(checksum(&name, &body).to_le_bytes());
            objects.push((name, body.into()));
        }
    }
    objects
}

/// A value, encoded and compressed.
pub(crate) fn pack(value: &impl Serialize) -> Vec<u8> {
    compress(value).expect("the value has known lengths, and a Vec takes any write")
}

fn compress(value: &impl Serialize) -> std::io::Result<Vec<u8>> {
    // Every worker does this at each checkpoint, and fresh memory is dear. So the value is encoded
    // straight into small blocks, and the output does not grow by doubling.
    let length = postcard::serialize_with_flavor(value, Size::default()).map_err(Error::other)?;
    let output = Vec::with_capacity(length + length / 64 + 64);
    let blocks = FrameInfo::new().block_size(BlockSize::Max64KB);
    let frame = postcard::to_io(value, FrameEncoder::with_frame_info(blocks, output));
    Ok(frame.map_err(Error::other)?.finish()?)
}

/// The value whose data shards these are, in order.
pub(crate) fn decode<T: DeserializeOwned>(blob: Blob, shards: &[Bytes]) -> Result<T, String> {
    let mut bytes = shards.concat();
    bytes.truncate(usize::try_from(blob.length).unwrap_or(usize::MAX));
    if crc32fast::hash(&bytes) != blob.checksum {
        return Err("its objects do not add up to its checksum".into());
    }
    unpack(&bytes)
}

/// The value that [`pack`] made these bytes from.
pub(crate) fn unpack<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    let mut encoded = Vec::new();
    let mut frame = FrameDecoder::new(bytes);
    (frame.read_to_end(&mut encoded)).map_err(|error| error.to_string())?;
    postcard::from_bytes(&encoded).map_err(|error| error.to_string())
}

/// The object that holds a shard.
pub(crate) fn seal(name: &str, shard: &[u8]) -> Bytes {
    let mut object = Vec::with_capacity(1 + shard.len() + 4);
    object.push(FORMAT);
    object.extend_from_slice(shard);
    object.extend(checksum(name, &object).to_le_bytes());
    object.into()
}

/// Checks the object that was found under `name`.
pub(crate) fn unseal(name: &str, object: &Bytes) -> Shard {
    match object.split_last_chunk() {
        Some((body @ [format, ..], sum)) if checksum(name, body) == u32::from_le_bytes(*sum) => {
            match *format {
                FORMAT => Shard::Intact(object.slice(1..body.len())),
                other => Shard::OtherFormat(other),
            }
        }
        _ => Shard::Damaged,
    }
}

fn checksum(name: &str, body: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(name.as_bytes());
    hasher.update(body);
    hasher.finalize()
}
