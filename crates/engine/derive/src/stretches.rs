//! Finds the rows of a partition that can [see](Reach) a changed one, and computes their windows.
//!
//! Those rows form some *stretches*. Each is computed at both versions, among just the rows that it can
//! see. Distances count only rows that have not changed, so they are never greater than at either version.

use std::cell::OnceCell;
use std::ops::Range;

use skewproof_aggregate::Failure;
use skewproof_execute::{Prefix, window_rows};
use skewproof_query::expr::leading_fields;
use skewproof_query::{Ordering, Row, SqlError, Value};

use crate::Derivation;
use crate::derivation::Contribution;
use crate::reach::{Gap, Reach};
use crate::sorted_rows::Run;

/// So many copies of rows are computed at once, or two for each different row if that is more.
const COPIES_AT_ONCE: usize = if cfg!(test) { 1 } else { 128 << 10 };

/// What a partition's changes are computed with.
pub(crate) struct Context<'a> {
    derivation: &'a Derivation,
    ordering: &'a Ordering,
    key: &'a [Value],
    before: &'a Reach,
    after: &'a Reach,
}

/// The running totals and ranks of a partition, up to some group of peers.
pub(crate) struct Mark {
    /// What the packed rows of that group start with. The prefix has the rows that are less.
    pub peers: Box<str>,
    pub prefix: Prefix,
}

impl Mark {
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.peers.len() + self.prefix.bytes()
    }
}

/// Some rows of a run whose results may have changed.
pub(crate) struct Stretch<'m> {
    pub rows: Range<usize>,
    /// The rows that they can see, but for those of the mark.
    seen: Range<usize>,
    mark: Option<&'m Mark>,
}

/// The side on which a run lacks rows that may be needed.
#[derive(Clone, Copy)]
pub(crate) enum Short {
    Before,
    After,
}

/// A run, with the fields of those rows that have been unpacked.
pub(crate) struct Survey<'a> {
    pub context: &'a Context<'a>,
    pub run: &'a Run,
    fields: Vec<OnceCell<Row>>,
}

impl<'a> Context<'a> {
    /// `None` unless the source is ordered.
    pub fn new(derivation: &'a Derivation, key: &'a [Value]) -> Option<Self> {
        let [before, after] = derivation.reach.as_ref()?;
        Some(Self {
            derivation,
            ordering: derivation.source.ordering.as_deref()?,
            key,
            before,
            after,
        })
    }

    /// Whether marks would save reading earlier rows.
    pub fn wants_marks(&self) -> bool {
        self.before.is_cumulative && !self.before.is_unbounded && !self.after.is_unbounded
    }

    pub fn contribution(&self, row: Option<Result<Row, SqlError>>) -> Contribution {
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

    pub fn failure(&self, error: &SqlError) -> Failure {
        Failure::of_group(&self.derivation.source, self.key, error)
    }
}

impl<'a> Survey<'a> {
    pub fn new(context: &'a Context<'a>, run: &'a Run) -> Self {
        let fields = vec![OnceCell::new(); run.rows.len()];
        Self {
            context,
            run,
            fields,
        }
    }

    /// The whole partition.
    pub fn everything(&self) -> Result<Stretch<'static>, Short> {
        self.reach_end(Short::Before)?;
        self.reach_end(Short::After)?;
        let (rows, mark) = (0..self.run.rows.len(), None);
        let seen = rows.clone();
        Ok(Stretch { rows, seen, mark })
    }

    fn reach_end(&self, side: Short) -> Result<(), Short> {
        match self.run.has_more[side as usize] {
            true => Err(side),
            false => Ok(()),
        }
    }

    /// The stretches, in order. No row is in two.
    pub fn stretches<'m>(&self, marks: &'m [Mark]) -> Result<Vec<Stretch<'m>>, Short> {
        let Context { before, after, .. } = self.context;
        let stretch = |(first, last): (usize, usize)| {
            let mut start = self.walk(first, Short::Before, 0, before, true)?;
            let end = self.walk(last, Short::After, 0, after, true)? + 1;
            let mut mark = None;
            if before.is_cumulative {
                let text = self.run.text(start);
                mark = marks[..marks.partition_point(|it| *it.peers <= *text)].last();
                start = self.position(mark);
                if start == 0 {
                    self.reach_end(Short::Before)?;
                }
            }
            let (rows, seen) = (first..last + 1, start..end);
            Ok(Stretch { rows, seen, mark })
        };
        self.disturbed()?.into_iter().map(stretch).collect()
    }

    /// The first and the last row of each stretch.
    fn disturbed(&self) -> Result<Vec<(usize, usize)>, Short> {
        let (Context { before, after, .. }, rows) = (self.context, &self.run.rows);
        let mut stretches: Vec<(usize, usize)> = Vec::new();
        let is_changed = |row: &usize| rows[*row].copies[0] != rows[*row].copies[1];
        let mut changed = (0..rows.len()).filter(is_changed).peekable();
        while let Some(mut row) = changed.next() {
            let covered = stretches.last().map(|(_, last)| *last);
            if covered < Some(row) {
                let first = self.walk(row, Short::Before, covered.unwrap_or(0), after, false)?;
                stretches.extend((covered != Some(first)).then_some((first, row)));
            }
            // Of the changes that a stretch has already, only the last can make it longer.
            while let Some(later) = changed.next_if(|later| Some(*later) <= covered) {
                row = later;
            }
            let end = self.walk(row, Short::After, 0, before, false)?;
            if let Some((_, last)) = stretches.last_mut() {
                *last = end.max(*last);
            }
        }
        Ok(stretches)
    }

    /// How many of the run's rows a mark covers.
    pub fn position(&self, mark: Option<&Mark>) -> usize {
        let peers = mark.map_or("", |it| &it.peers);
        (self.run.rows).partition_point(|it| self.run.text_of(it) < peers)
    }

    pub fn peers(&self, row: usize) -> &'a str {
        leading_fields(self.run.text(row), self.context.ordering.peer_fields)
    }

    fn fields(&self, row: usize) -> &Row {
        self.fields[row].get_or_init(|| {
            let inputs = [self.context.key, &[self.run.text(row).into()]].concat();
            let fields = self.context.ordering.fields.iter();
            fields
                .map(|it| it.eval(&inputs).unwrap_or_default())
                .collect()
        })
    }

    /// Goes from `from` to one side, and never below `floor`. Returns the last row that it can see, or
    /// else the last that can see it. Changed rows are never where it stops, so that a run of them is
    /// computed together.
    fn walk(
        &self,
        from: usize,
        side: Short,
        floor: usize,
        reach: &Reach,
        is_seer: bool,
    ) -> Result<usize, Short> {
        let edge = [floor, self.run.rows.len() - 1][side as usize];
        let is_endless = reach.is_unbounded || (reach.is_cumulative && !is_seer);
        let fields = |row| {
            if reach.needs_fields() {
                &self.fields(row)[..]
            } else {
                &[]
            }
        };
        let peers = |row| {
            if reach.needs_groups() {
                self.peers(row)
            } else {
                ""
            }
        };
        let (mut last, mut group, mut gap) = (from, peers(from), Gap::default());
        while last != edge && !is_endless {
            let row = if edge < last { last - 1 } else { last + 1 };
            let [earlier, later] = self.run.rows[row].copies;
            if earlier == later {
                let (seer, seen) = if is_seer { (from, row) } else { (row, from) };
                gap.groups += u64::from(std::mem::replace(&mut group, peers(row)) != group);
                if !reach.covers(fields(seer), fields(seen), &gap) {
                    return Ok(last);
                }
                gap.rows += u64::from(later);
                gap.has_marked_row |= (reach.marker.as_ref())
                    .is_some_and(|it| it.eval(fields(row)).is_ok_and(|it| it.is_true()));
            }
            last = row;
        }
        if floor == 0 {
            self.reach_end(side)?;
        }
        Ok(edge)
    }

    /// The fields and the copies of those of some rows that one version has.
    fn copies(&self, rows: Range<usize>, version: usize) -> Vec<(&Row, usize)> {
        let copies = |row: usize| self.run.rows[row].copies[version] as usize;
        let rows = rows.inspect(|_| skewproof_slice::spend(1));
        let rows = rows.filter(|row| copies(*row) > 0);
        Vec::from_iter(rows.map(|row| (self.fields(row), copies(row))))
    }

    /// The fields and the calls' results of each copy of a stretch's rows, at one version.
    /// A few records can join into millions of copies, so they are computed only as they are taken.
    pub fn compute(
        &self,
        stretch: &Stretch,
        version: usize,
    ) -> impl Iterator<Item = Result<Row, SqlError>> {
        let before = |end: usize| {
            let rows = &self.run.rows[stretch.seen.start..end];
            rows.iter().map(|it| it.copies[version] as usize).sum()
        };
        let wanted: Range<usize> = before(stretch.rows.start)..before(stretch.rows.end);
        let most = COPIES_AT_ONCE.max(2 * stretch.seen.len());
        wanted.clone().step_by(most).flat_map(move |first| {
            let (rows, none) = (
                self.copies(stretch.seen.clone(), version),
                Prefix::default(),
            );
            let prefix = stretch.mark.map_or(&none, |it| &it.prefix);
            let some = first..wanted.end.min(first + most);
            window_rows(&self.context.ordering.window, prefix, &rows, some)
        })
    }

    /// The mark after these `rows`, which follow those of `before`, at the later version.
    pub fn mark(&self, before: &Prefix, rows: Range<usize>) -> Mark {
        Mark {
            peers: self.peers(rows.end).into(),
            prefix: before.after(&self.context.ordering.window, &self.copies(rows, 1)),
        }
    }
}
