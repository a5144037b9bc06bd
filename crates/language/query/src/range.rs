//! Recent ranges: conditions that keep a stream's records only until `now()` has moved on.
//!
//! A range's lower bound moves in steps, and a plain `now()` is a step of one microsecond. Each
//! record carries the start of its own step as one more variable, from which follows the time at
//! which it [expires](RecentRange::expiry).

use serde::{Deserialize, Serialize};

use crate::{Expr, Input, Marks, Type, Value, Variable, View};

/// Keeps the records whose time is at least `date_bin(step, now(), origin) + shift`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecentRange {
    /// An index into [`View::aliases`].
    pub alias: usize,
    /// A record's time, rounded down to a value that the bound takes. Nothing else reads it.
    pub variable: Variable,
    /// In microseconds, like the next two. Positive.
    pub step: i64,
    /// A time at which a step starts.
    pub origin: i64,
    /// From the start of the current step to the bound; negative for a range that reaches back.
    pub shift: i64,
}

impl RecentRange {
    /// The first time at which a record is out of range, given the value of its variable.
    pub fn expiry(&self, rounded: i64) -> i64 {
        rounded.saturating_add(self.step - self.shift)
    }

    /// The inverse of [`Self::expiry`].
    pub fn rounded_time(&self, expiry: i64) -> i64 {
        expiry.saturating_sub(self.step - self.shift)
    }

    /// Whether the bound follows `now()` without steps, so that each record leaves by itself.
    pub fn is_continuous(&self) -> bool {
        self.step == 1
    }
}

impl View {
    /// The ranges of one alias, in the order of their variables.
    pub fn ranges_of(&self, alias: usize) -> impl Iterator<Item = &RecentRange> + Clone {
        self.ranges.iter().filter(move |range| range.alias == alias)
    }

    /// Whether `input` surely keeps, from `now` on, no record whose slots are at most `greatest`.
    /// A NULL there stands for a column of which nothing is known.
    pub fn has_outlived(&self, input: Input<'_>, greatest: &[Value], now: i64) -> bool {
        let slots = (0..input.stream.columns.len()).map(|at| input.stream.slot(at));
        let row = Vec::from_iter(slots.map(|at| greatest.get(at).cloned().unwrap_or_default()));
        let is_newer = |at: usize| (1..=input.stream.slot(at)).contains(&greatest.len());
        self.ignores(input)
            || self.rising_ranges(input).any(|(range, step)| {
                match step.eval(&row) {
                    Ok(Value::Timestamp(at)) => range.expiry(at) <= now,
                    // A column that was added after those records is NULL in all of them.
                    Ok(Value::Null) => step.columns().into_iter().all(is_newer),
                    _ => false,
                }
            })
    }

    /// Whether `input` keeps records for longer than its stream does, or cannot be shown not to.
    pub fn outlasts_retention(&self, input: Input<'_>) -> bool {
        (input.stream.retention_micros).is_some_and(|retention| self.outlasts(input, retention))
    }

    /// Whether `input` keeps records for longer than `micros`, or cannot be shown not to.
    pub fn outlasts(&self, input: Input<'_>, micros: i64) -> bool {
        let mut ranges = self.rising_ranges(input);
        !ranges.any(|(range, _)| range.step.saturating_sub(range.shift) <= micros)
    }

    /// Whether `input` takes no record at all. Constant rows are made from such an input.
    fn ignores(&self, input: Input<'_>) -> bool {
        let own = input.branch.and_then(|it| it.filter.as_ref());
        let mut filters = self.aliases[input.alias].filter.iter().chain(own);
        filters.any(|it| matches!(it, Expr::Literal(value, _) if !value.is_true()))
    }

    /// The inputs that may take some record.
    pub fn effective_inputs(&self) -> impl Iterator<Item = Input<'_>> {
        self.inputs().filter(|input| !self.ignores(*input))
    }

    /// Whether a range may need a record beyond its retention, although no timestamp or date in it is in
    /// the future. Only records with such a column are kept for longer.
    pub fn could_miss_records_dated_ahead(&self) -> bool {
        let ranged = self
            .inputs()
            .filter(|it| self.ranges_of(it.alias).next().is_some());
        let mut expiring = ranged.filter_map(|it| Some((it, it.stream.retention_micros?)));
        expiring.any(|(input, retention)| {
            let stream = input.stream;
            let at_epoch = |slot| match stream.column_in(slot).map(|at| stream.columns[at].ty) {
                Some(Type::Timestamp) => Value::Timestamp(0),
                Some(Type::TimestampTz) => Value::TimestampTz(0),
                Some(Type::Date) => Value::Date(0),
                _ => Value::Null,
            };
            let record = Vec::from_iter((0..stream.slots_used()).map(at_epoch));
            retention < i64::MAX && !self.has_outlived(input, &record, retention)
        })
    }

    /// Whether it could not always be built from what its streams retain, so that input must be kept for
    /// it while it is suspended. A table is never suspended.
    pub fn could_hold_input(&self) -> bool {
        self.table().is_none()
            && self
                .effective_inputs()
                .any(|input| self.outlasts_retention(input))
    }

    /// The ranges of `input` whose time rises with one of its stream's columns, each with that time.
    /// There are none if the greatest values of those columns are not known.
    fn rising_ranges(&self, input: Input<'_>) -> impl Iterator<Item = (&RecentRange, Expr)> {
        let bindings = &self.aliases[input.alias].bindings;
        self.ranges_of(input.alias).filter_map(move |range| {
            let (_, step) = bindings
                .iter()
                .find(|(bound, _)| *bound == range.variable)?;
            let step = match input.branch {
                Some(branch) => step.substitute(&mut |at, _| branch.outputs[at].clone()),
                None => step.clone(),
            };
            let is_known = input.stream.past.marks != Marks::Incomplete;
            (is_known && step.never_falls()).then_some((range, step))
        })
    }
}
