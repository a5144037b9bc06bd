//! A sum of row hashes, which stands for a dashboard's rows at a version.
//!
//! A subscriber updates it with each change, so it can be noted at every version and compared with
//! the reference afterwards. The reference's side has only whole numbers and doubles. A team
//! view may have text too, and is compared with the digest of a read.

use std::hash::{BuildHasher, Hasher};

use anyhow::{Context, Result};
use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{Decimal128Type, Float64Type, Int64Type};
use foldhash::quality::FixedState;

const NULL: u64 = u64::MAX / 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digest(u64);

impl Digest {
    /// Adds `copies` of a row in COPY's text format.
    pub fn add_text(&mut self, row: &str, copies: i64) -> Result<()> {
        self.add_fields(row.split('\t'), copies)
    }

    /// The same, given its fields.
    pub fn add_fields<'a>(
        &mut self,
        row: impl Iterator<Item = &'a str>,
        copies: i64,
    ) -> Result<()> {
        let field = |text: &str| match text.parse() {
            Ok(integer) => Ok(integer_bits(integer)),
            Err(_) if text == "\\N" => Ok(NULL),
            Err(_) => Ok((text.parse().map(double_bits))
                .unwrap_or_else(|_| FixedState::default().hash_one(text))),
        };
        self.add(row.map(field), copies)
    }

    pub fn of(rows: &RecordBatch) -> Result<Self> {
        let mut digest = Self::default();
        for row in 0..rows.num_rows() {
            let fields = rows.columns().iter().map(|column| {
                if column.is_null(row) {
                    return Ok(NULL);
                }
                let integer = column
                    .as_primitive_opt::<Int64Type>()
                    .map(|c| c.value(row) as u64);
                let double = column
                    .as_primitive_opt::<Float64Type>()
                    .map(|c| double_bits(c.value(row)));
                let decimal = column
                    .as_primitive_opt::<Decimal128Type>()
                    .filter(|c| c.scale() == 0)
                    .map(|c| integer_bits(c.value(row)));
                (integer.or(decimal).or(double)).context("a column is not a number")
            });
            digest.add(fields, 1)?;
        }
        Ok(digest)
    }

    fn add(&mut self, fields: impl Iterator<Item = Result<u64>>, copies: i64) -> Result<()> {
        let mut hasher = FixedState::default().build_hasher();
        for field in fields {
            hasher.write_u64(field?);
        }
        self.0 = self
            .0
            .wrapping_add(hasher.finish().wrapping_mul(copies as u64));
        Ok(())
    }
}

fn integer_bits(integer: i128) -> u64 {
    let hashed = |_| FixedState::default().hash_one(integer);
    i64::try_from(integer).map_or_else(hashed, i64::cast_unsigned)
}

/// A whole double is written like an integer, so it must hash like one.
fn double_bits(double: f64) -> u64 {
    if double.fract() == 0.0 {
        double as i64 as u64
    } else {
        double.to_bits()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::reference::engine::Engine;

    #[tokio::test]
    async fn changes_add_up_to_the_digest_of_the_rows() -> Result<()> {
        let sql = "SELECT column1, column2::DOUBLE FROM (VALUES (-1, 0.5), (2, 3), (3, NULL))";
        let rows = Digest::of(&Engine::new().query(sql).await?)?;
        let mut digest = Digest::default();
        for row in ["2\t3", "-1\t0.25", "3\t\\N", "-1\t0.5"] {
            digest.add_text(row, 1)?;
            assert_ne!(digest, rows);
        }
        digest.add_text("-1\t0.25", -1)?;
        assert_eq!(digest, rows);
        Ok(())
    }

    #[tokio::test]
    async fn every_digit_of_a_long_count_matters() -> Result<()> {
        let sql = "SELECT '100000000000000000000000000001'::DECIMAL(38, 0)";
        let rows = Digest::of(&Engine::new().query(sql).await?)?;
        for last in [0, 1] {
            let mut digest = Digest::default();
            digest.add_text(&format!("10000000000000000000000000000{last}"), 1)?;
            assert_eq!(digest == rows, last == 1);
        }
        Ok(())
    }

    #[test]
    fn rows_that_differ_only_in_a_text_have_different_digests() -> Result<()> {
        let (mut search, mut billing) = (Digest::default(), Digest::default());
        search.add_text("search\t1", 1)?;
        billing.add_text("billing\t1", 1)?;
        assert_ne!(search, billing);
        Ok(())
    }
}
