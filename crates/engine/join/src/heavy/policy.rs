//! Decides which keys are heavy. No decision here can change an answer.
//!
//! Deferring a key's changes saves a walk over its fact rows at each change, and costs something
//! whenever one of its root rows is read. Which is greater depends on the readers, so each key has a
//! *credit*, counted in such walks. A change earns one. Reads and passing versions use it up. A light
//! key becomes heavy when it has earned the price, and a heavy key becomes light when it is in debt.
//!
//! Keeping a key heavy has a cost in every version that does not depend on its fact rows. So a key
//! with few of them earns only a part of a walk by a change, and must change more often.

/// A key with no readers stays heavy if it changes once in this many versions.
const IDLE_VERSIONS: f64 = 64.0;

/// A key's credit is at most this many times the price, so that a change of load is soon noticed.
const MAX_CREDIT: f64 = 32.0;

/// A key that was made light must earn this many times the price before it is tried again.
const PENALTY: f64 = 256.0;

/// When a cell defers the changes to a key. Only tests and benchmarks need other than the default.
#[derive(Clone, Copy, Debug)]
pub struct HeavyPolicy {
    /// A key with fewer fact rows than this is never heavy.
    pub min_fan_out: u32,
    /// A walk over fewer fact rows than this counts as only a part of one.
    pub full_fan_out: u32,
    /// What making a key heavy is taken to cost, in walks over its fact rows.
    pub price: f64,
    /// What applying a pending change to one row on reading costs, in fact rows walked.
    pub read_cost: f64,
    /// A heavy key's counts and sums have this many bands for each doubling, as a power of two.
    /// With narrower bands, fewer rows seem close to a threshold, but all are looked at more often.
    pub band_bits: u8,
}

impl Default for HeavyPolicy {
    fn default() -> Self {
        Self {
            min_fan_out: 64,
            full_fan_out: 512,
            price: 4.0,
            read_cost: 1.0,
            band_bits: 5,
        }
    }
}

impl HeavyPolicy {
    /// The credit of a key that has just become heavy. It is generous because keys that share root
    /// rows become heavy one by one, and until the last has, its changes cause reads of the others.
    pub(super) fn allowance(&self) -> f64 {
        MAX_CREDIT * self.price
    }

    /// The credit after one more change to a key with `fan_out` fact rows.
    pub(super) fn earn(&self, credit: f64, fan_out: u32) -> f64 {
        (credit + self.walks(fan_out.into(), fan_out)).min(self.allowance())
    }

    /// A heavy key's credit after a version in which `reads` of its `fan_out` rows were read.
    pub(super) fn charge(&self, credit: f64, reads: u64, fan_out: u32) -> f64 {
        credit - IDLE_VERSIONS.recip() - self.read_cost * self.walks(reads, fan_out)
    }

    /// What visiting `rows` counts for, under a key with `fan_out` fact rows.
    fn walks(&self, rows: u64, fan_out: u32) -> f64 {
        rows as f64 / f64::from(fan_out.max(self.full_fan_out).max(1))
    }

    /// A light key's credit or debt after one more version. Both tend to zero.
    pub(super) fn fade(&self, credit: f64) -> f64 {
        let step = IDLE_VERSIONS.recip();
        credit - credit.clamp(-step, step)
    }

    /// The credit of a key that has just been made light.
    pub(super) fn penalty(&self) -> f64 {
        -PENALTY * self.price
    }

    /// The most by which a value can move within its band, as a share of that value.
    pub(crate) fn band_width(&self) -> f64 {
        0.5_f64.powi(self.band_bits.into())
    }

    /// Whether two values of a key's count or sum lie in one band. Each key has its edges elsewhere,
    /// or keys that grow in step would all leave their bands in the same version.
    pub(crate) fn share_a_band(&self, key_id: u64, before: f64, after: f64) -> bool {
        let shift = (f64::MANTISSA_DIGITS - 1).saturating_sub(self.band_bits.into());
        let phase = key_id.wrapping_mul(0x9e37_79b9_7f4a_7c15) % (1 << shift);
        let band = |value: f64| (value.to_bits() + phase) >> shift;
        before.to_bits() == after.to_bits()
            || (before.is_normal() && after.is_normal() && band(before) == band(after))
    }
}
