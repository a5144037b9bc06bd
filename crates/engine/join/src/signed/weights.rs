//! A signed alias's stored row: the sum of its weights, and the payload that follows from it.
//!
//! The row's key ends with the values of the alias's extremes, so all its records have the same
//! ones, and all or none of them have failed. Its weights are a signed count, signed counters and
//! sums. While some of them are still on their way these can be anything. The payload then need only
//! be well formed, since no version is read until all have arrived.

use skewproof_aggregate::ExactSum;

use crate::payload::{Form, PayloadLayout, set_wide};
use crate::storage::{Row, RowMut, Width};
use crate::weight::{Weight, add_each};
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
        words: form.extremes_at() + form.extremes,
        sums: layout.sums.len(),
    };
    let weights = stored.reborrow().after(payload);
    accumulate(form.weights(), weights, input.after(key));
    let values = &input.words[key.words - form.extremes..key.words];
    derive(layout, form, stored, values);
}

/// Adds weights of this form to others.
#[inline(always)]
pub(crate) fn accumulate(form: Form, weights: RowMut<'_>, added: Row<'_>) {
    let end = form.extremes_at();
    add_each(
        &mut weights.words[..end],
        &added.words[..end],
        form.count_words,
    );
    if form.counters > 0 {
        (weights.sums.iter_mut().zip(added.sums)).for_each(|(sum, added)| sum.add(added));
    }
}

/// Rewrites a stored payload from the weights that follow it, and the `values` that end its key.
#[inline(always)]
pub(crate) fn derive(layout: &PayloadLayout, form: Form, stored: RowMut<'_>, values: &[Word]) {
    let counts = form.extremes_at();
    let (payload, weights) = stored.words.split_at_mut(counts + form.extremes);
    let copies = |at: usize| match form.count_words {
        1 => weights[at].cast_signed().max(0).cast_unsigned().into(),
        _ => Weight::from_words(weights.as_chunks().0[at]).copies(),
    };
    let is_present = copies(0) > 0;
    let has_failed = values.last().is_some_and(|&last| last != NULL) && layout.can_fail();
    let is_counted = is_present && !has_failed;
    for at in 0..1 + form.counters {
        let count = if is_counted { copies(at) } else { 0 };
        match form.count_words {
            1 => payload[at] = count as Word,
            _ => set_wide(payload, at, count),
        }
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
