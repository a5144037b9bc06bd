//! One partition of an [ordered](skewproof_query::Ordering) view: its packed rows, in order.
//!
//! While a version is being merged, each row has its number of copies at both versions. The rows that can
//! [see](Reach) a changed one form some *stretches*. Each stretch is computed at both versions, among just
//! the rows that it can see, and the difference is the view's change. Distances count only rows that have
//! not changed, so they are never greater than at either version.
//!
//! So with `lag`, a moving frame or `ASOF JOIN`, a change costs as much as it has neighbours, and the
//! logarithm of the partition's size. A running total or a rank sees all earlier rows, and reads them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use skewproof_aggregate::{Failure, Partial};
use skewproof_execute::window_rows;
use skewproof_hypercube::CellIndex;
use skewproof_query::expr::leading_fields;
use skewproof_query::{OnError, Ordering, Row, SqlError, Value};

use crate::derivation::Contribution;
use crate::reach::{Gap, Reach};
use crate::{Changes, Derivation};

/// Each copy of a row is a row of the window, so a row with more copies than this is an error.
const MAX_COPIES: u32 = 1 << 20;

/// About what a row takes besides its text: its share of the tree, and the text's header.
const ROW_BYTES: usize = 3 * size_of::<(Name, Copies)>() / 2 + 16;

/// A packed row, and the cell that holds these copies of it.
type Name = (Arc<str>, CellIndex);

/// At the earlier version, and at the later.
type Copies = [u32; 2];

#[derive(Default)]
pub(crate) struct OrderedGroup {
    rows: BTreeMap<Name, Copies>,
    changed: BTreeSet<Name>,
    /// The least failure of each part that has any, and the least of all at the earlier version.
    failures: BTreeMap<(CellIndex, Value), Failure>,
    earlier_failure: Option<Failure>,
    /// How many rows have too many copies, at each version. The group then has only an error.
    crowded: [usize; 2],
    text_bytes: usize,
}

/// What a group's changes are computed with.
struct Context<'a> {
    derivation: &'a Derivation,
    ordering: &'a Ordering,
    key: &'a [Value],
    before: &'a Reach,
    after: &'a Reach,
}

impl OrderedGroup {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.failures.is_empty()
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + (self.rows.len() + self.failures.len()) * ROW_BYTES + self.text_bytes
    }

    /// How many rows have changed.
    pub fn work(&self) -> usize {
        self.changed.len().max(1)
    }

    /// Replaces what a cell holds of a packed row, which is NULL for the rows that could not be computed.
    pub fn replace(&mut self, cell: CellIndex, row: Value, partial: Option<Partial>) {
        let failure = (partial.as_ref()).and_then(|it| it.failure.as_ref()?.least());
        match failure {
            Some(failure) => self.failures.insert((cell, row.clone()), failure.clone()),
            None => self.failures.remove(&(cell, row.clone())),
        };
        let Value::Text(text) = row else { return };
        let count = partial.map_or(0, |it| u32::try_from(it.count).unwrap_or(u32::MAX));
        let copies = self.rows.entry((text.clone(), cell)).or_insert_with(|| {
            self.text_bytes += text.len();
            Copies::default()
        });
        copies[1] = count;
        self.changed.insert((text, cell));
    }

    /// Moves on to the later version, and gives `changes` the difference if it is wanted.
    pub fn settle(&mut self, key: &[Value], on_error: OnError, changes: Option<&mut Changes>) {
        self.count_crowded();
        let failure = self
            .failures
            .values()
            .min()
            .filter(|_| on_error == OnError::Fail)
            .cloned();
        let earlier = std::mem::replace(&mut self.earlier_failure, failure.clone());
        if let Some(changes) = changes
            && let derivation = changes.derivation
            && let Some((ordering, [before, after])) = derivation
                .source
                .ordering
                .as_deref()
                .zip(derivation.reach.as_ref())
        {
            changes.replace_failure(earlier, failure);
            self.give_changes(
                &Context {
                    derivation,
                    ordering,
                    key,
                    before,
                    after,
                },
                changes,
            );
        }
        self.crowded[0] = self.crowded[1];
        for name in std::mem::take(&mut self.changed) {
            match self.rows.get_mut(&name) {
                Some([earlier, later]) if *later > 0 => *earlier = *later,
                _ => self.text_bytes -= self.rows.remove(&name).map_or(0, |_| name.0.len()),
            }
        }
    }

    /// A row's copies are added up over the cells, so that the verdict does not depend on the plan.
    fn count_crowded(&mut self) {
        let mut texts = Vec::from_iter(self.changed.iter().map(|name| &name.0));
        texts.dedup();
        for text in texts {
            let parts = self
                .rows
                .range((text.clone(), CellIndex::MIN)..=(text.clone(), CellIndex::MAX));
            let [was, is] = [0, 1].map(|version| {
                parts
                    .clone()
                    .map(|(_, it)| u64::from(it[version]))
                    .sum::<u64>()
                    > MAX_COPIES.into()
            });
            self.crowded[1] = self.crowded[1] + usize::from(is) - usize::from(was);
        }
    }

    fn give_changes(&self, context: &Context, changes: &mut Changes) {
        let [was, is] = self.crowded.map(|rows| {
            let what = format_args!("a window over more than {MAX_COPIES} equal rows");
            (rows > 0).then(|| context.failure(&SqlError::unsupported(what)))
        });
        let stretches = match (&was, &is) {
            (None, None) => self.stretches(context),
            (Some(_), Some(_)) => Vec::new(),
            _ => Vec::from_iter(self.rows.keys().next().zip(self.rows.keys().next_back())),
        };
        changes.replace_failure(was, is);
        for (first, last) in stretches {
            let start = context.walk(first, self.rows.range(..first).rev(), context.before, true);
            let end = context.walk(
                last,
                self.rows.range((Excluded(last), Unbounded)),
                context.after,
                true,
            );
            let [mut old, mut new] = [0, 1].map(|version| match self.crowded[version] {
                0 => context
                    .compute(self.rows.range(start..=end), first, last, version)
                    .into_iter(),
                _ => Vec::new().into_iter(),
            });
            for (_, copies) in self.rows.range(first..=last) {
                for copy in 0..copies[0].max(copies[1]).min(MAX_COPIES) {
                    let old = (copy < copies[0]).then(|| old.next()).flatten();
                    let new = (copy < copies[1]).then(|| new.next()).flatten();
                    changes.replace(context.contribution(old), context.contribution(new));
                }
            }
        }
    }

    /// The first and the last row of each stretch. No row is in two.
    fn stretches(&self, context: &Context) -> Vec<(&Name, &Name)> {
        let mut stretches: Vec<(&Name, &Name)> = Vec::new();
        let mut changed = self.changed.iter().peekable();
        while let Some(mut name) = changed.next() {
            let covered = stretches.last().map(|(_, last)| *last);
            if covered < Some(name) {
                let earlier = self
                    .rows
                    .range(..name)
                    .rev()
                    .take_while(|(it, _)| covered <= Some(it));
                let first = context.walk(name, earlier, context.after, false);
                stretches.extend((covered != Some(first)).then_some((first, name)));
            }
            // Of the changes that a stretch has already, only the last can make it longer.
            while let Some(later) = changed.next_if(|later| Some(*later) <= covered) {
                name = later;
            }
            let end = context.walk(
                name,
                self.rows.range((Excluded(name), Unbounded)),
                context.before,
                false,
            );
            if let Some((_, last)) = stretches.last_mut() {
                *last = end.max(last);
            }
        }
        stretches
    }
}

impl Context<'_> {
    fn fields(&self, name: &Name) -> Row {
        let mut row = Vec::with_capacity(self.key.len() + 1);
        row.extend_from_slice(self.key);
        row.push(Value::Text(name.0.clone()));
        (self.ordering.fields.iter())
            .map(|it| it.eval(&row).unwrap_or_default())
            .collect()
    }

    /// Goes from `from` over the `others`, and returns the last that it can see, or else the last that
    /// can see it. Changed rows are never where it stops, so that a run of them is computed together.
    fn walk<'r>(
        &self,
        from: &'r Name,
        others: impl Iterator<Item = (&'r Name, &'r Copies)>,
        reach: &Reach,
        is_seer: bool,
    ) -> &'r Name {
        let fields = |name| {
            if reach.needs_fields() {
                self.fields(name)
            } else {
                Row::new()
            }
        };
        let peers = |name: &'r Name| leading_fields(&name.0, self.ordering.peer_fields);
        let (own, mut last, mut group, mut gap) = (fields(from), from, peers(from), Gap::default());
        for (name, [earlier, later]) in others {
            if earlier == later && *later > 0 {
                let other = fields(name);
                gap.groups += u64::from(std::mem::replace(&mut group, peers(name)) != group);
                let (seer, seen) = if is_seer {
                    (&own, &other)
                } else {
                    (&other, &own)
                };
                if !reach.covers(seer, seen, &gap) {
                    break;
                }
                gap.rows += u64::from(*later);
                gap.has_marked_row |= reach
                    .marker
                    .as_ref()
                    .is_some_and(|it| it.eval(&other).is_ok_and(|it| it.is_true()));
            }
            last = name;
        }
        last
    }

    /// The fields and the calls' results of each copy from `first` to `last`, at one version.
    fn compute<'r>(
        &self,
        seen: impl Iterator<Item = (&'r Name, &'r Copies)>,
        first: &Name,
        last: &Name,
        version: usize,
    ) -> Vec<Result<Row, SqlError>> {
        let (mut rows, mut wanted) = (Vec::new(), 0..0);
        for (name, copies) in seen.filter(|(_, copies)| copies[version] > 0) {
            rows.extend(std::iter::repeat_n(
                self.fields(name),
                copies[version] as usize,
            ));
            if name < first {
                wanted.start = rows.len();
            }
            if name <= last {
                wanted.end = rows.len();
            }
        }
        window_rows(&self.ordering.window, rows, wanted)
    }

    fn contribution(&self, row: Option<Result<Row, SqlError>>) -> Contribution {
        let outputs = |row: Row| {
            self.ordering
                .outputs
                .iter()
                .map(|it| it.eval(&row))
                .collect()
        };
        match row.map(|row| row.and_then(outputs)) {
            Some(Ok(row)) => Contribution {
                rows: vec![(row, 1.into())],
                failure: None,
            },
            Some(Err(error)) => Contribution {
                rows: Vec::new(),
                failure: Some(self.failure(&error)),
            },
            None => Contribution::default(),
        }
    }

    fn failure(&self, error: &SqlError) -> Failure {
        Failure::of_group(&self.derivation.source, self.key, error)
    }
}
