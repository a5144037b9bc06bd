//! Packs a row into one text, which sorts as the row does and from which its values can be read.
//!
//! A view's state holds single values. Packed, "the row with the latest time" is just a minimum, and
//! "the first ten rows" are the ten least texts.
//!
//! # Format
//!
//! A packed row has a *field* for each value: a tag, a body, and [`END`], which is less than any other
//! character. The tag says whether the value is NULL, and in which direction its field sorts.
//!
//! - A number, a time or a boolean is an integer. Its body is a character for its sign and length, and
//!   then digits in base 64. Its bits are inverted if it sorts downward.
//! - A text that sorts upward is itself, with the three least characters escaped. One that sorts
//!   downward is two inverted letters for each byte, and then a character above them all.

use std::borrow::{Borrow, Cow};

use arrow::array::{Array, ArrayRef, AsArray};

use super::batch::Operand;
use super::batch_text::Texts;
use super::ill_typed;
use crate::value::canonical;
use crate::{SortKey, SqlError, Type, Value};

const END: char = '\u{1}';
const ESCAPE: char = '\u{2}';

const NULL_FIRST: char = '0';
const ASCENDING: char = '1';
const DESCENDING: char = '2';
const NULL_LAST: char = '3';

/// The first character of the body of zero. Longer numbers lie further from it.
const ZERO: u8 = b'P';
const DIGIT_BITS: u32 = 6;
const DIGIT_MASK: u8 = (1 << DIGIT_BITS) - 1;

/// The letter that tells [`pack`] how a field sorts. It is a capital if NULL comes first.
pub fn direction(key: &SortKey) -> char {
    match (key.descending, key.nulls_first) {
        (false, false) => 'a',
        (false, true) => 'A',
        (true, false) => 'd',
        (true, true) => 'D',
    }
}

/// `values` are the fields' [directions](direction), and then a stored value for each.
pub(super) fn pack(
    mut values: impl Iterator<Item = Result<impl Borrow<Value>, SqlError>>,
) -> Result<Value, SqlError> {
    let first = values.next().transpose()?;
    let Some(Value::Text(directions)) = first.as_ref().map(Borrow::borrow) else {
        return Err(ill_typed());
    };
    let mut packed = String::with_capacity(64 * directions.len());
    for (direction, value) in directions.bytes().zip(values) {
        write_field(direction, Field::of(value?.borrow())?, &mut packed);
    }
    Ok(packed.as_str().into())
}

/// The same for each row of some columns.
pub(super) fn pack_columns(operands: &[Operand], rows: usize) -> Option<ArrayRef> {
    let (directions, operands) = operands.split_first()?;
    let directions = directions.constant()?.to_string();
    let columns = operands.iter().map(|it| it.spread(rows));
    let columns = Option::<Vec<_>>::from_iter(columns)?;
    let texts = Vec::from_iter(columns.iter().map(|it| it.as_string_opt::<i32>()));
    let (mut built, mut packed) = (Texts::new(rows), String::new());
    for row in 0..rows {
        packed.clear();
        for ((direction, column), texts) in directions.bytes().zip(&columns).zip(&texts) {
            let value;
            let field = match texts {
                Some(texts) if texts.is_valid(row) => Field::Text(texts.value(row)),
                _ => {
                    value = Value::from_array(&**column, row);
                    Field::of(&value).ok()?
                }
            };
            write_field(direction, field, &mut packed);
        }
        built.push(Some(&packed))?;
    }
    Some(built.finish())
}

#[derive(Clone, Copy)]
enum Field<'a> {
    Null,
    Text(&'a str),
    Integer(i128),
}

impl<'a> Field<'a> {
    #[inline]
    fn of(value: &'a Value) -> Result<Self, SqlError> {
        Ok(match value {
            Value::Null => Self::Null,
            Value::Text(text) => Self::Text(text),
            _ => Self::Integer(integer_of(value)?),
        })
    }
}

fn write_field(direction: u8, field: Field<'_>, packed: &mut String) {
    let descending = direction.eq_ignore_ascii_case(&b'd');
    packed.push(match field {
        Field::Null if direction.is_ascii_uppercase() => NULL_FIRST,
        Field::Null => NULL_LAST,
        _ if descending => DESCENDING,
        _ => ASCENDING,
    });
    match field {
        Field::Null => {}
        Field::Text(text) if descending => write_inverted(text, packed),
        Field::Text(text) => write_escaped(text, packed),
        Field::Integer(integer) if descending => write_integer(!integer, packed),
        Field::Integer(integer) => write_integer(integer, packed),
    }
    packed.push(END);
}

/// The value of type `ty` in the field at `index`.
pub(super) fn unpack(packed: &str, index: usize, ty: Type) -> Option<Value> {
    let rest = &packed[leading_fields(packed, index).len()..];
    if rest.is_empty() {
        // A row that stored format 25 packed ends before the signs of its zeros.
        return (ty == Type::BigInt).then_some(Value::Int(0));
    }
    let field = memchr::memchr(END as u8, rest.as_bytes()).map_or(rest, |end| &rest[..end]);
    let mut body = field.chars();
    let descending = match body.next()? {
        NULL_FIRST | NULL_LAST => return Some(Value::Null),
        tag => tag == DESCENDING,
    };
    let body = body.as_str();
    let is_text = matches!(ty, Type::Text | Type::Char(_) | Type::Uuid | Type::Jsonb);
    match ty {
        _ if is_text && descending => Some(read_inverted(body)?.as_str().into()),
        _ if is_text => Some(Value::from(&*read_escaped(body)?)),
        _ if descending => value_of(!read_integer(body)?, ty),
        _ => value_of(read_integer(body)?, ty),
    }
}

/// The texts in the field at `index` of each row, given rows of `width` fields end to end.
pub(super) fn unpack_each(rows: &str, index: usize, width: usize) -> Option<Value> {
    let fields = rows.split_terminator(END).skip(index).step_by(width);
    fields
        .map(|field| unpack(field, 0, Type::Text))
        .collect::<Option<_>>()
        .map(Value::Array)
}

/// The start of a packed row, which has so many of its fields.
pub fn leading_fields(packed: &str, fields: usize) -> &str {
    let mut ends = memchr::memchr_iter(END as u8, packed.as_bytes());
    match fields.checked_sub(1) {
        Some(last) => ends.nth(last).map_or(packed, |end| &packed[..=end]),
        None => "",
    }
}

/// An integer that sorts as the value does among those of its type.
#[inline]
fn integer_of(value: &Value) -> Result<i128, SqlError> {
    Ok(match *value {
        Value::Boolean(flag) => flag.into(),
        Value::Int(int) | Value::Timestamp(int) | Value::TimestampTz(int) => int.into(),
        Value::Date(days) => days.into(),
        Value::Decimal { digits, .. } => digits,
        Value::Double(double) => mirror_negative(canonical(double).to_bits().cast_signed()).into(),
        _ => return Err(ill_typed()),
    })
}

fn value_of(integer: i128, ty: Type) -> Option<Value> {
    let int = i64::try_from(integer).ok();
    Some(match ty {
        Type::Boolean => Value::Boolean(integer != 0),
        Type::SmallInt | Type::Int | Type::BigInt => Value::Int(int?),
        Type::Timestamp | Type::TimestampTz => Value::instant(int?, ty),
        Type::Date => Value::Date(integer.try_into().ok()?),
        Type::Decimal { scale, .. } => Value::Decimal {
            digits: integer,
            scale,
        },
        Type::Double | Type::Real => {
            Value::Double(f64::from_bits(mirror_negative(int?).cast_unsigned()))
        }
        Type::Text | Type::Char(_) | Type::Uuid | Type::Jsonb => return None,
        Type::Numeric | Type::Interval | Type::Array(_) => return None,
    })
}

/// The bits of negative doubles rise as the doubles fall. This is its own inverse.
fn mirror_negative(bits: i64) -> i64 {
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

fn write_integer(integer: i128, packed: &mut String) {
    let magnitude = if integer < 0 { !integer } else { integer };
    let digits = (i128::BITS - magnitude.leading_zeros()).div_ceil(DIGIT_BITS);
    packed.push(char::from(match integer < 0 {
        true => ZERO - 1 - digits as u8,
        false => ZERO + digits as u8,
    }));
    for digit in (0..digits).rev() {
        let bits = (integer >> (digit * DIGIT_BITS)) as u8 & DIGIT_MASK;
        packed.push(char::from(b'0' + bits));
    }
}

fn read_integer(body: &str) -> Option<i128> {
    let (head, digits) = body.as_bytes().split_first()?;
    let append = |integer: i128, digit: &u8| {
        integer << DIGIT_BITS | i128::from(digit.wrapping_sub(b'0') & DIGIT_MASK)
    };
    Some(digits.iter().fold(-i128::from(*head < ZERO), append))
}

fn write_escaped(text: &str, packed: &mut String) {
    if memchr::memchr3(0, END as u8, ESCAPE as u8, text.as_bytes()).is_none() {
        return packed.push_str(text);
    }
    for character in text.chars() {
        match character {
            ..=ESCAPE => packed.extend([ESCAPE, char::from(b'0' + character as u8)]),
            _ => packed.push(character),
        }
    }
}

fn read_escaped(body: &str) -> Option<Cow<'_, str>> {
    if memchr::memchr(ESCAPE as u8, body.as_bytes()).is_none() {
        return Some(body.into());
    }
    let mut pieces = body.split(ESCAPE);
    let mut text = pieces.next()?.to_owned();
    for piece in pieces {
        let mut rest = piece.chars();
        text.push(char::from_u32(rest.next()?.to_digit(10)?)?);
        text.push_str(rest.as_str());
    }
    Some(text.into())
}

fn write_inverted(text: &str, packed: &mut String) {
    for byte in text.bytes() {
        packed.extend([!byte >> 4, !byte & 0xf].map(|half| char::from(b'a' + half)));
    }
    packed.push('~');
}

fn read_inverted(body: &str) -> Option<String> {
    let byte = |[high, low]: &[u8; 2]| !(high.wrapping_sub(b'a') << 4 | low.wrapping_sub(b'a'));
    String::from_utf8(body.as_bytes().as_chunks().0.iter().map(byte).collect()).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Expr;

    fn columns() -> Vec<(Type, Vec<Value>)> {
        let near = |power: u32| [-1, 0, 1].map(|step| (1_i128 << power) + step);
        let sizes = [0, 5, 6, 12, 62, 63, 125].into_iter().flat_map(near);
        let integers = Vec::from_iter(sizes.flat_map(|size| [size, -size]));
        let ints = integers.iter().filter_map(|&it| it.try_into().ok());
        let decimals = (integers.iter()).map(|&digits| Value::Decimal { digits, scale: 2 });
        let doubles = [0.0, 5e-324, 1.5, f64::MAX, f64::INFINITY, f64::NAN];
        let doubles = doubles.into_iter().flat_map(|it| [it, -it]);
        let texts = [
            "", "\0", "\u{1}", "\u{2}0", "\u{3}", "a", "a\u{1}", "ab", "~", "é",
        ];
        vec![
            (Type::BigInt, ints.map(Value::Int).collect()),
            (Type::decimal(36, 2), decimals.collect()),
            (Type::Double, doubles.map(Value::Double).collect()),
            (Type::Text, texts.map(Value::from).into()),
            (Type::Boolean, [false, true].map(Value::Boolean).into()),
            (Type::Date, [i32::MIN, 0, i32::MAX].map(Value::Date).into()),
        ]
    }

    #[test]
    fn packed_rows_sort_as_rows_do_and_give_their_values_back() {
        for (ty, mut values) in columns() {
            values.push(Value::Null);
            for way in 0..4 {
                let key = SortKey {
                    expr: Expr::Column(0, ty),
                    descending: way & 1 != 0,
                    nulls_first: way & 2 != 0,
                };
                let packed = |value: &Value, next: i64| {
                    let directions = format!("{}a", direction(&key));
                    let row = [directions.as_str().into(), value.clone(), Value::Int(next)];
                    pack(row.into_iter().map(Ok)).unwrap().to_string()
                };
                for left in &values {
                    assert_eq!(unpack(&packed(left, 7), 0, ty).as_ref(), Some(left));
                    assert_eq!(unpack(&packed(left, 7), 1, Type::Int), Some(Value::Int(7)));
                    for right in &values {
                        let expected = key.compare(left, right).then(7.cmp(&-7));
                        let order = packed(left, 7).cmp(&packed(right, -7));
                        assert_eq!(order, expected, "{left:?} and {right:?}");
                    }
                }
            }
        }
    }
}
