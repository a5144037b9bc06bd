//! An exact sum does not depend on the order of its terms, and rounds only once.

use proptest::prelude::*;
use skewproof_aggregate::ExactSum;

fn sum(terms: impl IntoIterator<Item = f64>) -> ExactSum {
    let mut sum = ExactSum::default();
    terms.into_iter().for_each(|term| sum.add_double(term));
    sum
}

fn finite() -> impl Strategy<Value = f64> {
    use proptest::num::f64::{NEGATIVE, NORMAL, POSITIVE, SUBNORMAL, ZERO};
    prop_oneof![
        POSITIVE | NEGATIVE | NORMAL | SUBNORMAL | ZERO,
        -1e3..1e3,
        -1e30..1e30
    ]
}

proptest! {
    #[test]
    fn two_terms_round_as_the_hardware_does(a in finite(), b in finite()) {
        prop_assert_eq!(sum([a, b]).to_double(), a + b);
    }

    #[test]
    fn copies_round_as_a_product_does(term in finite(), copies in 0_u64..1 << 53, shift in 0..70) {
        let copies = u128::from(copies) << shift;
        prop_assert_eq!(sum([term]).times(copies).to_double(), term * copies as f64);
    }

    #[test]
    fn order_and_grouping_do_not_show(terms in prop::collection::vec(finite(), 1..20)) {
        let (front, back) = terms.split_at(terms.len() / 2);
        let mut regrouped = sum(back.iter().rev().copied());
        regrouped.add(&sum(front.iter().copied()));
        prop_assert_eq!(regrouped, sum(terms));
    }

    #[test]
    fn cancelled_terms_leave_no_trace(terms in prop::collection::vec(finite(), 0..9), kept in finite()) {
        let all = terms.iter().copied().chain([kept]).chain(terms.iter().map(|term| -term));
        prop_assert_eq!(sum(all).to_double(), kept);
    }
}

#[test]
fn integers_pass_through_overflow() {
    let mut total = ExactSum::default();
    for term in [i128::MAX, i128::MAX, 7, -i128::MAX, -i128::MAX] {
        total.add_int(term);
    }
    assert_eq!(total.to_double(), 7.0);
}

#[test]
fn infinities_follow_ieee() {
    assert_eq!(
        sum([1.0, f64::INFINITY]).times(3).to_double(),
        f64::INFINITY
    );
    assert!(
        sum([f64::NEG_INFINITY, 1.0, f64::INFINITY])
            .to_double()
            .is_nan()
    );
}

#[test]
fn every_term_can_be_subtracted_in_any_order() {
    let sum_of = |terms: &[f64]| {
        let mut sum = ExactSum::default();
        terms.iter().for_each(|&term| sum.add_double(term));
        sum
    };
    let terms = [
        0.1,
        f64::NAN,
        f64::INFINITY,
        1e-300,
        f64::NEG_INFINITY,
        1e300,
    ];
    for leaving in 0..1 << terms.len() {
        let (mut sum, mut staying) = (ExactSum::default(), Vec::new());
        for (at, &term) in terms.iter().enumerate() {
            match leaving >> at & 1 {
                1 => sum.subtract(&sum_of(&[term]).times(3)),
                _ => staying.extend([term; 3]),
            }
        }
        sum.add(&sum_of(&terms).weighted(3));
        assert_eq!(sum, sum_of(&staying), "{staying:?}");
        assert_eq!(sum.is_zero(), staying.is_empty());
    }
}
