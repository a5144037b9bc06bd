//! Integers and decimals, moved between scales only where no digit is lost, and rounded only into floats.

/// The number `digits / 10^scale`.
#[derive(Clone, Copy)]
pub struct Exact {
    pub digits: i128,
    pub scale: i32,
}

impl Exact {
    /// Reads forms such as `-12`, `0.50` and `1.5e3`.
    pub fn parse(text: &str) -> Option<Self> {
        let (mantissa, exponent) = match text.split_once(['e', 'E']) {
            Some((mantissa, exponent)) => (mantissa, exponent.parse::<i16>().ok()?),
            None => (text, 0),
        };
        let unsigned = mantissa.strip_prefix(['-', '+']).unwrap_or(mantissa);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        if whole.is_empty() && fraction.is_empty() {
            return None;
        }
        let fraction = fraction.trim_end_matches('0');
        let digits = whole
            .chars()
            .chain(fraction.chars())
            .try_fold(0i128, |digits, next| {
                digits
                    .checked_mul(10)?
                    .checked_add(next.to_digit(10)?.into())
            })?;
        Some(Self {
            digits: if mantissa.starts_with('-') {
                -digits
            } else {
                digits
            },
            scale: i32::try_from(fraction.len())
                .ok()?
                .checked_sub(exponent.into())?,
        })
    }

    /// The digits that this number has at `scale`.
    fn rescale(self, scale: u8) -> Option<i128> {
        let shift = i32::from(scale).checked_sub(self.scale)?;
        if shift == 0 || self.digits == 0 {
            return Some(self.digits);
        }
        let factor = 10i128.checked_pow(shift.unsigned_abs())?;
        if shift > 0 {
            self.digits.checked_mul(factor)
        } else {
            (self.digits % factor == 0).then(|| self.digits / factor)
        }
    }

    pub fn to_integer<T: TryFrom<i128>>(self) -> Option<T> {
        self.rescale(0)?.try_into().ok()
    }

    pub fn to_decimal(self, precision: u8, scale: u8) -> Option<i128> {
        let limit = 10u128.checked_pow(precision.into())?;
        self.rescale(scale)
            .filter(|digits| digits.unsigned_abs() < limit)
    }

    /// A whole number only if a double holds it. One with a fraction is rounded, as its digits would be.
    pub fn to_double(self) -> Option<f64> {
        let Some(whole) = self.rescale(0) else {
            return self.rounded();
        };
        (whole != i128::MAX && whole as f64 as i128 == whole).then_some(whole as f64)
    }

    /// The same for a REAL.
    pub fn to_real(self) -> Option<f64> {
        match self.rescale(0) {
            Some(_) => self.to_double().filter(|it| f64::from(*it as f32) == *it),
            None => self.rounded::<f32>().map(f64::from),
        }
    }

    /// `None` if it has no fraction, or could round to zero.
    fn rounded<T: std::str::FromStr>(self) -> Option<T> {
        let has_fraction = (1..=38).contains(&self.scale);
        has_fraction.then(|| format!("{}e-{}", self.digits, self.scale).parse().ok())?
    }
}
