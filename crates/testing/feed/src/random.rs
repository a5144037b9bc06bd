//! Counter-based randomness: any record's draws can be made without making those before it.

/// A bijection that scatters its input (the SplitMix64 finaliser).
pub(crate) fn scatter(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// An independent source of ids and draws, derived from the seed.
#[derive(Clone, Copy)]
pub(crate) struct Salt(u64);

impl Salt {
    pub fn new(seed: u64, purpose: &str) -> Self {
        let absorb = |state, byte| scatter(state ^ u64::from(byte));
        Self(purpose.bytes().fold(scatter(seed), absorb))
    }

    /// Distinct numbers have distinct ids.
    pub fn id(self, number: u64) -> i64 {
        scatter(self.0.wrapping_add(number)) as i64
    }

    pub fn dice(self, number: u64) -> Dice {
        Dice(self.id(number) as u64)
    }
}

/// The draws of one record.
pub(crate) struct Dice(u64);

impl Dice {
    fn roll(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        scatter(self.0)
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.roll()) * u128::from(bound)) >> 64) as u64
    }

    pub fn percent(&mut self, chance: u64) -> bool {
        self.below(100) < chance
    }

    pub fn fraction(&mut self) -> f64 {
        (self.roll() >> 11) as i64 as f64 / (1u64 << 53) as f64
    }
}

/// Draws an index in proportion to its weight, in constant time (Walker's alias method).
pub(crate) struct Weighted(Vec<(f32, u32)>);

impl Weighted {
    pub fn new(weights: &[f64]) -> Self {
        let mean = weights.iter().sum::<f64>() / weights.len() as f64;
        let mut left: Vec<f64> = weights.iter().map(|weight| weight / mean).collect();
        let mut slots: Vec<_> = (0..left.len() as u32).map(|own| (1.0, own)).collect();
        let (mut light, mut heavy): (Vec<_>, Vec<_>) =
            (0..left.len()).partition(|&index| left[index] < 1.0);
        while let (Some(taker), Some(&giver)) = (light.pop(), heavy.last()) {
            slots[taker] = (left[taker] as f32, giver as u32);
            left[giver] -= 1.0 - left[taker];
            if left[giver] < 1.0 {
                light.extend(heavy.pop());
            }
        }
        Self(slots)
    }

    pub fn draw(&self, dice: &mut Dice) -> usize {
        let own = dice.below(self.0.len() as u64) as usize;
        let (keep, other) = self.0[own];
        std::hint::select_unpredictable((dice.fraction() as f32) < keep, own, other as usize)
    }
}
