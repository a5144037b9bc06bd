//! A stripe's parity shards, and the shards that they can stand in for. No I/O happens here.
//!
//! This is the Reed-Solomon code of RAID 6. Bytes are elements of GF(256), in which adding is XOR. The first
//! parity shard is the sum of the data shards. The second, if there is one, is their sum after the shard at
//! place `i` has been doubled `i` times. A stripe can lose as many shards as it has for parity.

/// What is left of x^8 in the field's polynomial.
const POLYNOMIAL: u8 = 0x1d;

/// The first or the second parity shard of `data`, which are all `length` long. An empty one counts as zeros.
pub(crate) fn shard(data: &[&[u8]], length: usize, is_second: bool) -> Vec<u8> {
    let mut sum = vec![0; length];
    for shard in data.iter().rev() {
        if is_second {
            sum.iter_mut().for_each(|byte| *byte = double(*byte));
        }
        add(&mut sum, shard);
    }
    sum
}

/// The shards that `stripe` lacks, with their places. It ends with `parity` shards, and lacks no more than that.
pub(crate) fn missing(stripe: &[Option<&[u8]>], parity: usize) -> Vec<(usize, Vec<u8>)> {
    let width = stripe.len() - parity;
    let length = stripe.iter().flatten().next().map_or(0, |it| it.len());
    let mut data = Vec::from_iter(stripe[..width].iter().map(|it| it.unwrap_or_default()));
    // What the missing data shards add to a parity shard.
    let rest = |which: usize| {
        let mut sum = shard(&data, length, which == 1);
        add(&mut sum, stripe[width + which].expect("enough are left"));
        sum
    };
    let weight = |place: usize| (0..place).fold(1, |weight, _| double(weight));
    let mut found = match Vec::from_iter((0..width).filter(|at| stripe[*at].is_none()))[..] {
        [] => Vec::new(),
        [only] if stripe[width].is_some() => vec![(only, rest(0))],
        [only] => vec![(only, scaled(&rest(1), inverse(weight(only))))],
        [first, second] => {
            let (mut sum, mut weighted) = (rest(0), rest(1));
            add(&mut weighted, &scaled(&sum, weight(second)));
            let shard = scaled(&weighted, inverse(weight(first) ^ weight(second)));
            add(&mut sum, &shard);
            vec![(first, shard), (second, sum)]
        }
        _ => unreachable!("no stripe has more than two parity shards"),
    };
    found.iter().for_each(|(place, shard)| data[*place] = shard);
    let lost = (width..stripe.len()).filter(|at| stripe[*at].is_none());
    let lost = Vec::from_iter(lost.map(|at| (at, shard(&data, length, at > width))));
    found.extend(lost);
    found
}

fn add(sum: &mut [u8], shard: &[u8]) {
    (sum.iter_mut().zip(shard)).for_each(|(sum, byte)| *sum ^= byte);
}

fn double(byte: u8) -> u8 {
    (byte << 1) ^ if byte < 0x80 { 0 } else { POLYNOMIAL }
}

fn product(a: u8, b: u8) -> u8 {
    ((0..8).rev()).fold(0, |sum, bit| double(sum) ^ (a * (b >> bit & 1)))
}

fn inverse(byte: u8) -> u8 {
    ((1..=u8::MAX).find(|it| product(*it, byte) == 1)).expect("only zero has no inverse")
}

fn scaled(shard: &[u8], factor: u8) -> Vec<u8> {
    let products: [u8; 256] = std::array::from_fn(|byte| product(byte as u8, factor));
    shard.iter().map(|it| products[usize::from(*it)]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_two_shards_of_a_stripe_of_any_width_follow_from_the_others() {
        for width in 1..=8_u32 {
            let byte = |at: u32| (crc32fast::hash(&(at * at).to_le_bytes()) >> 8) as u8;
            let data = Vec::from_iter((0..width).map(|it| (0..600).map(move |at| 600 * it + at)));
            let data = Vec::from_iter(data.into_iter().map(|it| Vec::from_iter(it.map(byte))));
            let data = Vec::from_iter(data.iter().map(Vec::as_slice));
            let sums = [false, true].map(|is_second| shard(&data, 600, is_second));
            let whole = [&data[..], &[&sums[0], &sums[1]]].concat();
            for second in 0..whole.len() {
                for first in 0..=second {
                    let mut stripe = Vec::from_iter(whole.iter().copied().map(Some));
                    (stripe[first], stripe[second]) = (None, None);
                    let mut lost = [first, second].map(|at| (at, whole[at].to_vec())).to_vec();
                    lost.dedup();
                    assert_eq!(missing(&stripe, 2), lost);
                }
            }
        }
    }
}
