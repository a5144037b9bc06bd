//! Expands an LZ4 frame with work in proportion to its own length and the length that it claims.
//!
//! A streaming decoder fills a whole block, of up to 4 MiB, however few bytes are asked of it. Here
//! each block is expanded straight into the result, so one that is too long fails at once.
//!
//! ```text
//! magic number, flags, block size, [content size], checksum of those after the magic number
//! for each block: its length, its bytes, [their checksum]
//! ```

use lz4_flex::block::decompress_into_with_dict;
use twox_hash::XxHash32;

const MAGIC_NUMBER: [u8; 4] = [0x04, 0x22, 0x4d, 0x18];
/// The flags that give the format's version or ask for a dictionary, and their only valid value.
const FIXED_FLAGS: (u8, u8) = (0b1100_0011, 0b0100_0000);
const HAS_BLOCK_CHECKSUMS: u8 = 1 << 4;
const HAS_CONTENT_SIZE: u8 = 1 << 3;
/// Set in the length of a block that is not compressed.
const IS_STORED: u32 = 1 << 31;

/// The first blocks of `frame`, if they hold exactly `bytes` bytes.
pub fn expand(frame: &[u8], bytes: usize) -> Option<Vec<u8>> {
    let mut rest = frame.strip_prefix(&MAGIC_NUMBER)?;
    let flags = *rest.first()?;
    let header = rest.split_off(..if flags & HAS_CONTENT_SIZE == 0 { 2 } else { 10 })?;
    let checksum = (XxHash32::oneshot(0, header) >> 8) as u8;
    if flags & FIXED_FLAGS.0 != FIXED_FLAGS.1 || *rest.split_off_first()? != checksum {
        return None;
    }
    let (mut expanded, mut filled) = (vec![0; bytes], 0);
    while filled < bytes {
        // A length of zero ends the frame.
        let length = take_word(&mut rest).filter(|length| *length != 0)?;
        let block = rest.split_off(..(length & !IS_STORED) as usize)?;
        if flags & HAS_BLOCK_CHECKSUMS != 0 && take_word(&mut rest)? != XxHash32::oneshot(0, block)
        {
            return None;
        }
        // A block may copy from the blocks before it.
        let (earlier, room) = expanded.split_at_mut(filled);
        if length & IS_STORED == 0 {
            filled += decompress_into_with_dict(block, room, earlier).ok()?;
        } else {
            room.get_mut(..block.len())?.copy_from_slice(block);
            filled += block.len();
        }
    }
    Some(expanded)
}

fn take_word(bytes: &mut &[u8]) -> Option<u32> {
    Some(u32::from_le_bytes(bytes.split_off(..4)?.try_into().ok()?))
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use lz4_flex::frame::{BlockMode, BlockSize, FrameEncoder, FrameInfo};

    use super::*;

    #[test]
    fn every_kind_of_frame_gives_its_bytes_and_no_other_length() {
        // Repeats that cross blocks, and then noise, whose blocks are stored as they are.
        let noise = |n: u32| XxHash32::oneshot(0, &n.to_le_bytes()) as u8;
        let repeats = (0..200_000).map(|n| noise(n % 5000));
        let bytes = Vec::from_iter(repeats.chain((10_000..210_000).map(noise)));
        for options in 0..16 {
            let has = |bit: usize| options >> bit & 1;
            let info = FrameInfo::new()
                .block_size([BlockSize::Max64KB, BlockSize::Max4MB][has(0)])
                .block_mode([BlockMode::Independent, BlockMode::Linked][has(1)])
                .content_size([None, Some(bytes.len() as u64)][has(2)])
                .block_checksums(has(3) == 1)
                .content_checksum(has(3) == 1);
            let mut encoder = FrameEncoder::with_frame_info(info, Vec::new());
            encoder.write_all(&bytes).unwrap();
            let frame = encoder.finish().unwrap();
            assert!(expand(&frame, bytes.len()).as_ref() == Some(&bytes));
            for wrong in [1, bytes.len() - 1, bytes.len() + 1] {
                assert!(expand(&frame, wrong).is_none());
            }
        }
    }
}
