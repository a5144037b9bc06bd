//! Stands in for the released checkpoint crate, of which the control state uses only this type.
//! The real crate would bring an S3 client into the build.

/// The address of a saved value.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct Blob {
    /// The version of the checkpoint that wrote it.
    pub version: u64,
    id: u64,
    length: u64,
    data_shards: u32,
    checksum: u32,
}
