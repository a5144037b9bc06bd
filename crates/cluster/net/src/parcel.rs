//! One message for several workers of a process.
//!
//! A *parcel* is a zero byte, a [`Label`], one ordinary message that all the named threads read, and
//! then a part for each of them. An ordinary message starts with its format's number, which is never
//! zero, and is for the first thread. Every named thread gets the same bytes, so a parcel is not
//! copied on its way, and each thread decodes only its own part.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use skewproof_control::{Thread, Version, split_address};

const MARK: u8 = 0;

/// What a process must know of a parcel in order to hand it out.
#[derive(Serialize, Deserialize)]
pub(crate) struct Label {
    pub contents: Contents,
    /// The threads that get it, each with the length of its part.
    pub parts: Vec<(Thread, u32)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Contents {
    /// The rows that some of the input's partitions add to a version.
    Frames {
        version: Version,
        partitions: u32,
        of: u32,
    },
    /// Calls that wait for a version, and whose replies go back together. `id` is that of the first.
    Calls {
        version: Version,
        id: u64,
    },
    Other,
}

/// A parcel that is being filled.
#[derive(Default)]
pub(crate) struct Packing {
    lengths: Vec<(Thread, u32)>,
    parts: Vec<u8>,
}

impl Packing {
    pub fn with_capacity(bytes: usize) -> Self {
        Self {
            lengths: Vec::new(),
            parts: Vec::with_capacity(bytes),
        }
    }

    /// Adds a thread's part, and returns its length.
    pub fn add(&mut self, thread: Thread, part: &impl Serialize) -> usize {
        let before = self.parts.len();
        postcard::to_io(part, &mut self.parts).expect("a Vec takes every write");
        let length = self.parts.len() - before;
        self.lengths.push((thread, length as u32));
        length
    }

    pub fn finish(self, contents: Contents, message: &[u8]) -> Bytes {
        let parts = self.lengths;
        pack(&Label { contents, parts }, message, &self.parts)
    }
}

fn pack(label: &Label, message: &[u8], parts: &[u8]) -> Bytes {
    let mut bytes = Vec::with_capacity(32 + 8 * label.parts.len() + message.len() + parts.len());
    postcard::to_io(&(MARK, label), &mut bytes).expect("a Vec takes every write");
    bytes.extend_from_slice(message);
    bytes.extend_from_slice(parts);
    bytes.into()
}

/// A parcel's label and what follows it, or `None` for an ordinary message.
pub(crate) fn label(bytes: &[u8]) -> Option<(Label, &[u8])> {
    postcard::take_from_bytes(bytes.strip_prefix(&[MARK])?).ok()
}

/// What one thread reads of a parcel or of an ordinary message.
pub(crate) struct Opened<'a> {
    pub contents: Contents,
    pub message: &'a [u8],
    pub part: &'a [u8],
}

/// Returns `None` if `bytes` are not for `thread`.
pub(crate) fn open(bytes: &[u8], thread: Thread) -> Option<Opened<'_>> {
    let Some((Label { contents, parts }, rest)) = label(bytes) else {
        return (thread == 0).then_some(Opened {
            contents: Contents::Other,
            message: bytes,
            part: &[],
        });
    };
    let length = |parts: &[(Thread, u32)]| parts.iter().map(|it| it.1 as usize).sum::<usize>();
    let place = parts.iter().position(|(its, _)| *its == thread)?;
    let (message, all) = rest.split_at(rest.len().checked_sub(length(&parts))?);
    Some(Opened {
        contents,
        message,
        part: &all[length(&parts[..place])..length(&parts[..=place])],
    })
}

/// The process that has the node at `to`, and `message` in the form in which that process must get it.
pub fn for_process(to: &str, message: Bytes) -> (&str, Bytes) {
    let (process, thread) = split_address(to);
    if thread == 0 || message.first() == Some(&MARK) {
        return (process, message);
    }
    (process, for_threads([thread], &message))
}

/// A parcel that gives the same message to each of `threads`.
pub(crate) fn for_threads(threads: impl IntoIterator<Item = Thread>, message: &[u8]) -> Bytes {
    let label = Label {
        contents: Contents::Other,
        parts: threads.into_iter().map(|thread| (thread, 0)).collect(),
    };
    pack(&label, message, &[])
}

/// What `parcel` holds for the worker at `to`, as a parcel for that worker alone.
pub fn only_for(to: &str, parcel: &[u8]) -> Option<Bytes> {
    let thread = split_address(to).1;
    let Opened { message, part, .. } = open(parcel, thread)?;
    let label = Label {
        contents: Contents::Other,
        parts: vec![(thread, part.len() as u32)],
    };
    Some(pack(&label, message, part))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(bytes: &[u8], thread: Thread) -> Option<(&[u8], &[u8])> {
        open(bytes, thread).map(|it| (it.message, it.part))
    }

    #[test]
    fn each_thread_finds_the_message_and_only_its_own_part() {
        let mut packing = Packing::default();
        packing.add(3, &[1_u8, 2]);
        packing.add(0, &[7_u8]);
        let parcel = packing.finish(Contents::Other, b"all");
        assert_eq!(read(&parcel, 3), Some((&b"all"[..], &[1, 2][..])));
        assert_eq!(read(&parcel, 0), Some((&b"all"[..], &[7][..])));
        assert_eq!(read(&parcel, 1), None);
        let alone = only_for("host:1", &parcel).unwrap();
        assert_eq!((read(&alone, 0), read(&alone, 3)), (read(&parcel, 0), None));
    }

    #[test]
    fn an_ordinary_message_reaches_only_the_thread_that_it_is_addressed_to() {
        for (to, thread) in [("host:1", 0), ("host:1/2", 2)] {
            let (process, bytes) = for_process(to, Bytes::from_static(b"news"));
            let readers = (0..4).filter(|it| read(&bytes, *it).is_some_and(|it| it.0 == b"news"));
            assert_eq!((process, Vec::from_iter(readers)), ("host:1", vec![thread]));
        }
    }
}
