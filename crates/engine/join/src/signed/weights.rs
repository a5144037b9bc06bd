//! A signed alias's stored row: the sum of its weights, and the payload that follows from it.
//!
//! The row's key ends with the values of the alias's extremes, so all its records have the same
//! ones, and all or none of them have failed. Its weights are a signed count, signed counters and
//! sums. While some of them are still on their way these can be anything. The payload then need only
//! be well formed, since no version is read until all have arrived.

use skewproof_aggregate::ExactSum;

use crate::payload::{Form, PayloadLayout};
use crate::storage::{Row, RowMut, Width};
use crate::word::{NULL, Word};

/// Adds a row of input to the weights that follow a stored payload, and rewrites that payload.
#[inline(always)]
pub(super) fn add(
    layout: &PayloadLayout,
    form: Form,
    mut stored: RowMut<'_>,
    input: Row<'_>,
    key: Width,
) {
    let payload = Width {
        words: 1 + form.counters + form.extremes,
        sums: layout.sums.len(),
    };
    accumulate(form, stored.reborrow().after(payload), input.after(key));
    let values = &input.words[key.words - form.extremes..key.words];
    derive(layout, form, stored, values);
}

/// Adds weights to others.
#[inline(always)]
pub(crate) fn accumulate(form: Form, weights: RowMut<'_>, added: Row<'_>) {
    for at in 0..1 + form.counters {
        weights.words[at] = weights.words[at].wrapping_add(added.words[at]);
    }
    if form.counters > 0 {
        (weights.sums.iter_mut().zip(added.sums)).for_each(|(sum, added)| sum.add(added));
    }
}

/// Rewrites a stored payload from the weights that follow it, and the `values` that end its key.
#[inline(always)]
pub(crate) fn derive(layout: &PayloadLayout, form: Form, stored: RowMut<'_>, values: &[Word]) {
    let counts = 1 + form.counters;
    let (payload, weights) = stored.words.split_at_mut(counts + form.extremes);
    let is_present = weights[0].cast_signed() > 0;
    let has_failed = values.last().is_some_and(|&last| last != NULL) && layout.can_fail();
    let is_counted = is_present && !has_failed;
    for at in 0..counts {
        let count = weights[at].cast_signed().max(0).cast_unsigned();
        payload[at] = if is_counted { count } else { 0 };
    }
    for (extreme, &value) in payload[counts..].iter_mut().zip(values) {
        *extreme = if is_present { value } else { NULL };
    }
    if form.counters > 0 {
        let (sums, weighted) = stored.sums.split_at_mut(layout.sums.len());
        for (sum, weighted) in sums.iter_mut().zip(weighted) {
            *sum = match is_counted {
                true => weighted.clone(),
                false => ExactSum::default(),
            };
        }
    }
}
