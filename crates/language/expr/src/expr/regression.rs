//! The statistics of pairs of doubles, from [exact sums](super::statistics).

use serde::{Deserialize, Serialize};

use super::ill_typed;
use super::statistics::{Sum, signed_quotient, spread};
use crate::{SqlError, Value};

/// An aggregate of `(y, x)`, named as in PostgreSQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names are PostgreSQL's")]
pub enum Regression {
    Sxx,
    Syy,
    Sxy,
    Slope,
    Intercept,
    R2,
    Corr,
    CovarPop,
    CovarSamp,
}

impl Regression {
    /// The sums that it needs after those of y and of x. Each is of the two parts of a product, whose
    /// factors are given by their places in `(y, x)`.
    pub const PRODUCTS: [[usize; 2]; 3] = [[0, 0], [1, 1], [0, 1]];

    /// The aggregate with this name, if there is one.
    pub fn named(name: &str) -> Option<Self> {
        Some(match name {
            "regr_sxx" => Self::Sxx,
            "regr_syy" => Self::Syy,
            "regr_sxy" => Self::Sxy,
            "regr_slope" => Self::Slope,
            "regr_intercept" => Self::Intercept,
            "regr_r2" => Self::R2,
            "corr" => Self::Corr,
            "covar_pop" => Self::CovarPop,
            "covar_samp" => Self::CovarSamp,
            _ => return None,
        })
    }

    pub(super) fn of(self, count: i64, sums: &[Option<Sum>]) -> Result<Value, SqlError> {
        let Some((singles @ [_, _], products @ [_, _, _, _, _, _])) = sums.split_at_checked(2)
        else {
            return Err(ill_typed());
        };
        let mut centred = [f64::NAN; 3];
        for ((centred, parts), [a, b]) in centred
            .iter_mut()
            .zip(products.chunks(2))
            .zip(Self::PRODUCTS)
        {
            let (Some(a), Some(b)) = (&singles[a], &singles[b]) else {
                continue;
            };
            let [Some(rounded), Some(rest)] = parts else {
                return Err(SqlError::new("22003", "value out of range: overflow"));
            };
            let (digits, exponent) = spread(count, [a, b], [rounded, rest]);
            *centred = signed_quotient(digits, count, exponent);
        }
        let mean = |sum: &Option<Sum>| {
            sum.clone().map_or(f64::NAN, |(digits, exponent)| {
                signed_quotient(digits, count, exponent.into())
            })
        };
        let ([syy, sxx, sxy], rows) = (centred, count as f64);
        Ok(Value::Double(match self {
            Self::Sxx => sxx,
            Self::Syy => syy,
            Self::Sxy => sxy,
            Self::CovarPop => sxy / rows,
            Self::CovarSamp if count > 1 => sxy / (rows - 1.0),
            Self::Slope if sxx != 0.0 => sxy / sxx,
            Self::Intercept if sxx != 0.0 => mean(&singles[0]) - mean(&singles[1]) * sxy / sxx,
            Self::R2 if sxx != 0.0 && syy == 0.0 => 1.0,
            Self::R2 if sxx != 0.0 => sxy * sxy / (sxx * syy),
            Self::Corr if sxx != 0.0 && syy != 0.0 => sxy / (sxx * syy).sqrt(),
            _ => return Ok(Value::Null),
        }))
    }
}
