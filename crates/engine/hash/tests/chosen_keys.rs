//! Families of keys that collide under common hashes whatever their seed spread like random keys.

use std::collections::BTreeSet;
use std::hash::BuildHasher;

use skewproof_hash::{Mixer, Seed, repeat_from};

const KEY_BITS: usize = 12;

/// Asserts that the 4,096 hashes are distinct, and spread evenly by both their ends.
fn assert_spread(what: &str, hashes: impl Iterator<Item = u64>) {
    let hashes: BTreeSet<u64> = hashes.collect();
    assert_eq!(hashes.len(), 1 << KEY_BITS, "{what}");
    for shift in [0, 56] {
        let mut counts = [0; 256];
        for hash in &hashes {
            counts[usize::from((hash >> shift) as u8)] += 1;
        }
        // The mean is 16, and random keys pass 64 less than once in 10^16 tries.
        let most = counts.iter().max();
        assert!(most <= Some(&64), "{what}: {most:?} keys in one bucket");
    }
}

#[test]
fn a_difference_in_one_word_cannot_be_undone_in_the_next() {
    let differences = [1, 1 << 31, 1 << 63, 1 << 63 | 1 << 31, u64::MAX];
    for number in 0..10 {
        repeat_from(number);
        let mixer = Mixer::default();
        for first in differences {
            for second in differences {
                let key = |bits: u64| -> Vec<u64> {
                    let pair = |bit| [first, second].map(|word| word * (bits >> bit & 1));
                    (0..KEY_BITS).flat_map(pair).collect()
                };
                let hashes = (0..1 << KEY_BITS).map(|bits| mixer.hash_words(&key(bits)));
                assert_spread(&format!("{first:x} then {second:x}"), hashes);
            }
        }
    }
}

#[test]
fn evenly_spaced_integers_spread_under_every_key() {
    for number in 0..100 {
        repeat_from(number);
        let mixer = Mixer::default();
        for shift in (0..=64 - KEY_BITS).step_by(4) {
            let hashes = (0..1 << KEY_BITS).map(|n: u64| mixer.hash_words(&[n << shift]));
            assert_spread(&format!("key {number}, steps of 2^{shift}"), hashes);
        }
    }
}

#[test]
fn padding_and_boundaries_between_texts_are_not_taken_for_data() {
    repeat_from(0);
    let mixer = Mixer::default();
    let texts = |n: usize| ("\0".repeat(n % 64), "\0".repeat(n / 64));
    assert_spread(
        "zeros",
        (0..1 << KEY_BITS).map(|n| mixer.hash_one(texts(n))),
    );
}

#[test]
fn secrets_differ_unless_they_are_repeated_and_are_never_printed() {
    let on_new_thread = || std::thread::spawn(Seed::draw).join().unwrap();
    assert_ne!(on_new_thread(), on_new_thread());
    let repeated = |number| {
        repeat_from(number);
        (Seed::draw(), Mixer::default())
    };
    assert_eq!(repeated(1), repeated(1));
    assert_ne!(repeated(1), repeated(2));
    assert_eq!(format!("{:?}", repeated(1)), "(Seed { .. }, Mixer { .. })");
}
