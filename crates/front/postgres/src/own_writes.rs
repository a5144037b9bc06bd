//! Lets a query see what its transaction has changed and not yet committed.
//!
//! A table's rows are those that the workers hold, less the keys that the transaction has written,
//! plus the rows that it has put. With a version column, a key counts as written only if its version
//! beats the stored one.
//!
//! Only workers compute a materialized view, so a read of one that the
//! transaction would change is refused.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use skewproof_gateway::{Changes, Draft, OwnRows};
use skewproof_query::plan::{Plan, Query, Source};
use skewproof_query::{Expr, Operator, Row, Selection, SqlError, Table, Value};

use crate::system;

/// A session's changes, as its queries meet them.
#[derive(Clone)]
pub(crate) struct OwnWrites {
    pub changes: Changes,
    has_refused: Arc<AtomicBool>,
}

impl OwnWrites {
    pub fn new(changes: Changes) -> Self {
        Self {
            changes,
            has_refused: Arc::default(),
        }
    }

    /// The error of a statement that could run only after a commit.
    pub fn refusal(&self, what: impl Display, changed: impl Display) -> SqlError {
        self.has_refused.store(true, Relaxed);
        let message = format!(
            "{what} is not supported in a transaction that has changed {changed}: COMMIT first"
        );
        SqlError::new("0A000", message)
    }

    /// Whether a statement has had that error since the last call.
    pub fn take_refusal(&self) -> bool {
        self.has_refused.swap(false, Relaxed)
    }

    /// Refuses a source whose rows would lack some of the changes. A query that names a view has a draft.
    pub fn check(&self, draft: Option<&Draft>, source: &Source) -> Result<(), SqlError> {
        let view = match source {
            Source::View(selection) => &selection.view,
            Source::Aggregation(aggregation) => &aggregation.rows.view,
            Source::Table(name)
                if system::table(name).is_some_and(|it| it.would_show(&self.changes)) =>
            {
                return Err(self.refusal(format_args!("reading {name}"), "what that describes"));
            }
            Source::Table(_) => return Ok(()),
        };
        let draft = draft.filter(|it| view.table().is_none() || it.is_altered_table(view));
        match draft.and_then(|it| it.change_under(view)) {
            Some(changed) => Err(self.refusal(
                format_args!("reading materialized view \"{}\"", view.name),
                format_args!("\"{changed}\""),
            )),
            None => Ok(()),
        }
    }
}

/// One read of a table that the transaction has created or written to.
#[derive(Clone)]
pub(crate) struct TableRead {
    selection: Selection,
    table: Table,
    own: Arc<OwnRows>,
    writes: OwnWrites,
    /// Whether the workers are asked nothing that can fail, since they also hold the rows that the
    /// transaction has replaced. It costs more rows, so it is only for a read that has failed.
    pub is_cautious: bool,
}

impl TableRead {
    /// `None` if the workers alone can answer `selection`.
    pub async fn new(
        writes: &OwnWrites,
        draft: &Draft,
        selection: &Selection,
    ) -> Result<Option<Self>, SqlError> {
        let view = &selection.view;
        let (Some(table), Some(_)) = (view.table(), draft.change_under(view)) else {
            return Ok(None);
        };
        Ok(Some(Self {
            selection: selection.clone(),
            table: table.clone(),
            own: writes.changes.own_rows(draft, &view.name).await?,
            writes: writes.clone(),
            is_cautious: false,
        }))
    }

    /// What to ask the workers for: enough rows even if every written key is among them. A column that
    /// is not needed keeps its place, and is NULL.
    pub fn stored_rows(&self) -> Selection {
        let asked = &self.selection;
        let used = (asked.outputs.iter()).chain(asked.order.iter().map(|key| &key.expr));
        let used = used.chain(asked.filter.iter().filter(|_| self.is_cautious));
        let mut needed = BTreeSet::from_iter(used.flat_map(Expr::columns));
        needed.extend(OwnRows::key_columns(&self.table));
        let mut stored = Selection::all(asked.view.clone());
        for (column, output) in stored.outputs.iter_mut().enumerate() {
            if !needed.contains(&column) {
                *output = Expr::Literal(Value::Null, output.ty());
            }
        }
        if self.is_cautious {
            let conditions = asked.filter.iter().flat_map(Expr::conjuncts);
            let safe = conditions.filter(|it| !it.can_fail()).cloned();
            stored.filter = Expr::connect(Operator::And, safe.collect());
            return stored;
        }
        let spare = asked.offset.saturating_add(self.own.keys());
        Selection {
            filter: asked.filter.clone(),
            order: asked.order.clone(),
            limit: asked.limit.and_then(|limit| limit.checked_add(spare)),
            ..stored
        }
    }

    /// Whether a record of the transaction may lose to what the workers hold.
    pub fn has_versions(&self) -> bool {
        !self.table.is_ordered()
    }

    fn key(&self, row: &Row) -> Row {
        let columns = OwnRows::key_columns(&self.table).into_iter();
        columns.map(|at| row[at].clone()).collect()
    }

    fn passes(&self, row: &Row) -> Result<bool, SqlError> {
        let verdict = self.selection.filter.as_ref().map(|it| it.eval(row));
        Ok(verdict.transpose()?.is_none_or(|it| it.is_true()))
    }

    /// The rows that the transaction has put, and that pass the filter.
    pub async fn own_rows(&self) -> Result<Vec<Row>, SqlError> {
        let mut rows = Vec::new();
        for row in self.own.puts() {
            if self.passes(row)? {
                rows.push(row.clone());
            }
            tokio::task::consume_budget().await;
        }
        Ok(rows)
    }

    /// The reads for the stored versions, even of deletions, of those keys among `rows` that the
    /// transaction has written. There are none without a version column.
    pub fn rivals(&self, rows: [&[Row]; 2]) -> Result<Vec<Selection>, SqlError> {
        let Some(version) = self.table.version else {
            return Ok(Vec::new());
        };
        let keys = rows.into_iter().flatten().map(|row| self.key(row));
        let keys = BTreeSet::from_iter(keys.filter(|key| self.own.get(key).is_some()));
        if (keys.iter().filter_map(|key| self.own.get(key))).any(|it| !it.ties.is_empty()) {
            return Err(self.tie());
        }
        let (view, keys) = (self.selection.view.with_deletions(), Vec::from_iter(&keys));
        Ok(Selection::lookups(&view, &keys, &[version]).collect())
    }

    /// Chooses, for each key, between the `stored` rows and the transaction's `own`.
    pub async fn merge(
        &self,
        stored: Vec<Row>,
        own: Vec<Row>,
        rivals: Vec<Row>,
    ) -> Result<Vec<Row>, SqlError> {
        let mut lost = BTreeSet::new();
        for mut key in rivals {
            if let (Some(rival), Some(at)) = (key.pop(), self.table.version)
                && let Some(record) = self.own.get(&key)
            {
                match record.row[at].cmp(&rival) {
                    Ordering::Less => drop(lost.insert(key)),
                    Ordering::Equal if !record.is_deletion => return Err(self.tie()),
                    _ => {}
                }
            }
        }
        let wins = |key: Row| self.own.get(&key).is_some() && !lost.contains(&key);
        let mut rows = Vec::new();
        for row in stored {
            if !wins(self.key(&row)) && (!self.is_cautious || self.passes(&row)?) {
                rows.push(row);
            }
            tokio::task::consume_budget().await;
        }
        rows.extend(own.into_iter().filter(|row| wins(self.key(row))));
        Ok(rows)
    }

    fn tie(&self) -> SqlError {
        let what = format_args!("reading a row of \"{}\"", self.selection.view.name);
        self.writes
            .refusal(what, "it without raising its version column")
    }

    /// The query that turns the merged rows, as `source`, into those of the selection.
    pub fn finish(&self, source: Source) -> Query {
        let (asked, width) = (self.selection.clone(), self.selection.view.columns.len());
        let columns = Vec::from_iter(0..width);
        let mut plan = Plan::Scan {
            source,
            columns: columns.clone(),
        };
        if !asked.order.is_empty() {
            plan = Plan::Sort {
                input: Box::new(plan),
                order: asked.order,
                keep: asked.limit.and_then(|it| it.checked_add(asked.offset)),
                carried: columns,
            };
        }
        Query {
            plan: Plan::Limit {
                with_ties: false,
                input: Box::new(plan),
                limit: asked.limit,
                offset: asked.offset,
            },
            outputs: asked.outputs,
            columns: asked.columns,
            computed: Default::default(),
            tie_breakers: Default::default(),
            width,
        }
    }
}
