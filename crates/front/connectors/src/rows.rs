//! Reads the rows and the origins of a table, for a copier to compare its changes with.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use arrow::array::RecordBatch;
use futures::future::{join, try_join_all};
use skewproof_gateway::{Client, Hold, Outlet, Read};
use skewproof_input::{Producer, Progress};
use skewproof_query::{
    Comparison, Expr, Operator, Row, Selection, SortKey, Stream, Type, Value, View,
};
use tokio::runtime::Handle;

use crate::origins::{Effect, KeyHash, Origin};
use crate::settling::{Lookup, Shown};
use crate::snapshots::Cutoff;

/// How long the cluster may take to show what it has saved.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);

/// Some columns of each key that has a row.
pub type Rows = BTreeMap<Row, Row>;

/// What a copier reads of its stream.
pub struct Reads<'a> {
    pub client: &'a Client,
    pub runtime: &'a Handle,
    pub stream: &'a Stream,
    /// The partitions that it copies.
    pub producers: Vec<Producer>,
}

/// The same for a table.
pub struct TableReads<'a> {
    reads: Reads<'a>,
    pub origins: &'a Stream,
    /// Present once it has [held](Shown::hold) some keys.
    pub hold: Option<Hold>,
}

impl Reads<'_> {
    /// The stream's progress, with all that has been saved from our partitions so far. A span that
    /// was saved but not yet shown could be confused with another of the same epoch.
    pub fn progress(&self) -> Result<Vec<Progress>> {
        self.until_shown()?;
        let progress = async { self.client.snapshot().await?.progress().await };
        let mut progress = self.runtime.block_on(progress)?;
        progress.retain(|it| it.stream == self.stream.id);
        Ok(progress)
    }

    fn until_shown(&self) -> Result<()> {
        let shown = (self.client).until_all_visible(self.stream, self.producers.iter().cloned());
        let shown = async { tokio::time::timeout(PROGRESS_TIMEOUT, shown).await };
        let shown = self.runtime.block_on(shown);
        Ok(shown.context("the cluster does not say what it has copied")??)
    }

    /// The highest version among a table's rows, if it is an LSN, and otherwise 0.
    pub fn highest_lsn(&self) -> Result<u64> {
        let Some(at) = self.stream.lsn_version() else {
            return Ok(0);
        };
        let selection = highest_of(at, &view_of(self.client, self.stream)?);
        let rows = self.select(&selection)?;
        Ok(match rows.first().and_then(|row| row.first()) {
            Some(&Value::Int(highest)) => u64::try_from(highest).unwrap_or(0),
            _ => 0,
        })
    }

    /// Copying goes on while the table's reads are stopped.
    fn run<T>(&self, reading: impl Future<Output = T>) -> T {
        self.runtime.block_on(Client::even_if_wrong(reading))
    }

    fn select(&self, selection: &Selection) -> Result<Vec<Row>> {
        Ok(self.run(self.client.select(selection))?)
    }

    /// Gives each row to `take`, a page at a time.
    fn export(&self, selection: &Selection, mut take: impl FnMut(&[Value])) -> Result<()> {
        let (outlet, mut pages) = Outlet::new();
        let reading = async move {
            let read = Read::Export(selection, &outlet);
            self.client.snapshot().await?.read(read).await
        };
        let taking = async {
            while let Some(page) = pages.recv().await {
                page.rows().for_each(&mut take);
            }
        };
        let (fetched, ()) = self.run(join(reading, taking));
        fetched?.rows.iter().for_each(|row| take(row));
        Ok(())
    }

    fn look_up(&self, view: &Arc<View>, keys: &[&Row], columns: &[usize]) -> Result<Rows> {
        let selections = Vec::from_iter(Selection::lookups(view, keys, columns));
        let found = try_join_all(selections.iter().map(|it| self.client.select(it)));
        let split = |mut key: Row| {
            let values = key.split_off(key.len() - columns.len());
            (key, values)
        };
        let found = self.run(found)?;
        Ok(found.into_iter().flatten().map(split).collect())
    }

    /// The same with the tie breakers after `lookup`'s columns. Cells do not know of those, so the gateway must
    /// finish the rows. It does that only for whole rows, and only if it is to see deletions.
    fn look_up_whole(&self, view: &View, keys: &[&Row], lookup: Lookup) -> Result<Rows> {
        let mut wide = View::clone(&view.with_tie_breakers().with_deletions());
        let tie_breakers = view.columns.len()..wide.columns.len();
        let columns = Vec::from_iter(lookup.columns.iter().copied().chain(tie_breakers));
        let table = view.table().context("it is no table")?;
        let is_deleted = Expr::Column(view.group_keys + View::TABLE_DELETED, Type::Boolean);
        wide.outputs.push(is_deleted);
        (wide.columns).push(self.stream.columns[table.deleted_column()].clone());
        let wide = Arc::new(wide);
        let whole = |it: Selection| Selection {
            filter: it.filter,
            ..Selection::all(wide.clone())
        };
        let selections = Vec::from_iter(Selection::lookups(&wide, keys, &[]).map(whole));
        let found = try_join_all(selections.iter().map(|it| self.client.select(it)));
        let mut rows = Rows::new();
        for row in self.run(found)?.into_iter().flatten() {
            ensure!(
                row.len() == wide.columns.len(),
                "the table's columns have changed"
            );
            let part = |all: &[usize]| Row::from_iter(all.iter().map(|at| row[*at].clone()));
            if lookup.has_deletions || row.last() != Some(&Value::Boolean(true)) {
                rows.insert(part(&table.key), part(&columns));
            }
        }
        Ok(rows)
    }
}

impl<'a> TableReads<'a> {
    pub fn new(reads: Reads<'a>, origins: &'a Stream) -> Self {
        Self {
            reads,
            origins,
            hold: None,
        }
    }
}

impl Shown for TableReads<'_> {
    fn until_shown(&self) -> Result<()> {
        self.reads.until_shown()
    }

    fn progress(&self) -> Result<Vec<Progress>> {
        self.reads.progress()
    }

    fn rows(&self, keys: &[&Row], lookup: Lookup) -> Result<Rows> {
        let (reads, table) = (&self.reads, self.reads.stream);
        let view = view_of(reads.client, table)?;
        let has_version = table.table.as_ref().is_some_and(|it| !it.is_ordered());
        if lookup.has_tie_breakers && has_version && !table.past.dropped.is_empty() {
            reads.look_up_whole(&view, keys, lookup)
        } else if lookup.has_deletions {
            reads.look_up(&view.with_deletions(), keys, lookup.columns)
        } else {
            reads.look_up(&view, keys, lookup.columns)
        }
    }

    fn origins(&self, keys: &[KeyHash]) -> Result<Vec<Option<Origin>>> {
        let view = view_of(self.reads.client, self.origins)?.with_deletions();
        let keys = Vec::from_iter(keys.iter().map(|it| vec![it.to_value()]));
        let columns = Vec::from_iter(1..=Origin::WIDTH);
        let found = (self.reads).look_up(&view, &Vec::from_iter(&keys), &columns)?;
        let read = |row: &Row| Origin::from_row(row).context("an origin cannot be read");
        (keys.iter().map(|key| found.get(key).map(read).transpose())).collect()
    }

    fn some_keys(&self, most: usize) -> Result<Vec<Row>> {
        let view = view_of(self.reads.client, self.reads.stream)?;
        let key = &view.table().context("it is no table")?.key;
        self.reads.select(&Selection {
            limit: Some(most),
            ..columns_of(&view, key)
        })
    }

    fn each_key(&self, mut take: impl FnMut(KeyHash, Value)) -> Result<()> {
        let view = view_of(self.reads.client, self.reads.stream)?;
        let table = view.table().context("it is no table")?;
        let selection = columns_of(&view, &[&table.key, table.version.as_slice()].concat());
        self.reads.export(&selection, |row| {
            let (key, version) = row.split_at(table.key.len());
            take(
                KeyHash::of(key),
                version.first().cloned().unwrap_or_default(),
            );
        })
    }

    fn each_put_before(&self, cutoff: Cutoff, mut take: impl FnMut(KeyHash)) -> Result<()> {
        let view = view_of(self.reads.client, self.origins)?;
        let compare = |name: &str, how, number: u64| {
            let at = view.columns.iter().position(|it| it.name == name);
            let column = Expr::Column(at.context("the origins lack a column")?, Type::BigInt);
            let number = Expr::Literal(Value::Int(number.cast_signed()), Type::BigInt);
            anyhow::Ok(Expr::Call(
                Operator::Compare(how),
                vec![column, number],
                Type::Boolean,
            ))
        };
        let is_below = |name, number| compare(name, Comparison::Less, number);
        let has = |effect| compare("effect", Comparison::Equal, effect as u64);
        let call = |operator, parts| Expr::Call(operator, parts, Type::Boolean);
        let is_just_before = vec![
            compare("source_millis", Comparison::Equal, cutoff.made)?,
            is_below("last_lsn", cutoff.lsn.unwrap_or(0))?,
        ];
        let mut is_made_before = vec![
            is_below("source_millis", cutoff.made)?,
            is_below("snapshot_millis", cutoff.made)?,
            call(Operator::And, is_just_before),
        ];
        if cutoff.includes_spared {
            is_made_before.push(has(Effect::SparedPut)?);
        }
        let mut conditions = vec![
            call(
                Operator::Or,
                vec![has(Effect::Put)?, has(Effect::SparedPut)?],
            ),
            call(Operator::Or, is_made_before),
        ];
        conditions.extend(cutoff.sent.map(|it| is_below("millis", it)).transpose()?);
        if cutoff.is_retried {
            conditions.push(compare(
                "reading",
                Comparison::Greater,
                Origin::RETRIED - 1,
            )?);
        }
        let selection = Selection {
            filter: Some(call(Operator::And, conditions)),
            ..columns_of(&view, &[0])
        };
        self.reads.export(&selection, |row| {
            row.iter()
                .filter_map(KeyHash::from_value)
                .for_each(&mut take);
        })
    }

    fn hold(&mut self, records: &RecordBatch) -> Result<()> {
        let holding = self.reads.client.hold(self.reads.stream, records);
        self.hold = Some(self.reads.runtime.block_on(holding)?);
        Ok(())
    }
}

fn view_of(client: &Client, stream: &Stream) -> Result<Arc<View>> {
    let catalog = client.catalog();
    let is_own =
        |view: &&Arc<View>| view.streams().any(|it| it.id == stream.id) && view.table().is_some();
    let view = catalog.view(&stream.name).filter(is_own);
    let view = view.context("the table is gone")?;
    let [now, known] = [view.visible_columns(), stream.declared_columns()]
        .map(|columns| columns.iter().map(|it| it.ty));
    let own = view.streams().next().map_or(0, |it| it.slots_used());
    ensure!(
        now.eq(known) && own == stream.slots_used(),
        "the table's columns have changed"
    );
    Ok(view.clone())
}

/// Reads the highest value in one column of a table's view.
fn highest_of(at: usize, view: &Arc<View>) -> Selection {
    Selection {
        order: vec![SortKey {
            expr: Expr::Column(at, view.columns[at].ty),
            descending: true,
            nulls_first: false,
        }],
        limit: Some(1),
        ..columns_of(view, &[at])
    }
}

/// Reads these columns of every row.
fn columns_of(view: &Arc<View>, columns: &[usize]) -> Selection {
    let output = |at: &usize| Expr::Column(*at, view.columns[*at].ty);
    Selection {
        outputs: Vec::from_iter(columns.iter().map(output)),
        columns: Vec::from_iter(columns.iter().map(|at| view.columns[*at].clone())),
        ..Selection::all(view.clone())
    }
}
