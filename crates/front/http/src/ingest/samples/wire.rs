//! Walks Protobuf messages in place.
//!
//! Generated types would copy every label of every series, and two bytes of a body could take a hundred in memory.

use prost::encoding::{WireType, decode_key, decode_varint};

use crate::Rejection;

/// One field's value.
#[derive(Clone, Copy)]
pub enum Field<'a> {
    Varint(u64),
    Fixed(u64),
    /// A text, a message or a packed list.
    Bytes(&'a [u8]),
}

pub fn malformed() -> Rejection {
    Rejection::invalid("expected a Protobuf message of this path's protocol")
}

/// Gives each of a message's fields to `take`, with its number.
pub fn walk<'a>(
    mut message: &'a [u8],
    mut take: impl FnMut(u32, Field<'a>) -> Result<(), Rejection>,
) -> Result<(), Rejection> {
    while !message.is_empty() {
        let (number, field) = next(&mut message).ok_or_else(malformed)?;
        take(number, field)?;
    }
    Ok(())
}

/// Gives `take` each text or message that has this `number`.
pub fn each<'a>(
    message: &'a [u8],
    number: u32,
    mut take: impl FnMut(&'a [u8]) -> Result<(), Rejection>,
) -> Result<(), Rejection> {
    walk(message, |own, field| match field {
        _ if own != number => Ok(()),
        Field::Bytes(bytes) => take(bytes),
        _ => Err(malformed()),
    })
}

/// The last text or message that has this `number`. It is empty if there is none.
pub fn last(message: &[u8], number: u32) -> Result<&[u8], Rejection> {
    let mut found = &[][..];
    each(message, number, |it| {
        found = it;
        Ok(())
    })?;
    Ok(found)
}

fn next<'a>(rest: &mut &'a [u8]) -> Option<(u32, Field<'a>)> {
    let (number, kind) = decode_key(rest).ok()?;
    let field = match kind {
        WireType::Varint => Field::Varint(decode_varint(rest).ok()?),
        WireType::SixtyFourBit => {
            Field::Fixed(u64::from_le_bytes(rest.split_off(..8)?.try_into().ok()?))
        }
        WireType::ThirtyTwoBit => {
            Field::Fixed(u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?).into())
        }
        WireType::LengthDelimited => {
            let length = usize::try_from(decode_varint(rest).ok()?).ok()?;
            Field::Bytes(rest.split_off(..length)?)
        }
        WireType::StartGroup | WireType::EndGroup => return None,
    };
    Some((number, field))
}

impl Field<'_> {
    /// Adds the items of a list of 64-bit numbers, which may be packed or not.
    pub fn add_to(self, list: &mut Vec<u64>) -> Result<(), Rejection> {
        match self {
            Self::Fixed(bits) => list.push(bits),
            Self::Bytes(packed) if let (items, []) = packed.as_chunks() => {
                list.extend(items.iter().map(|it| u64::from_le_bytes(*it)));
            }
            _ => return Err(malformed()),
        }
        Ok(())
    }
}
