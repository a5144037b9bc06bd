//! Cells and the model, fed the same records.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::FutureExt;
use futures::executor::block_on;
use skewproof_hypercube::Plan;
use skewproof_query::plan::Source;
use skewproof_query::{Aggregation, Catalog, Row, Selection, Value, View, to_array};
use skewproof_serve::{Lane, ReadError, Standing, Subscription, Unavailable, select};
use skewproof_sql::Define;

use crate::model::{self, Tables};
use crate::support::{self, Grid};

const STREAMS: &str = "
    CREATE STREAM a (k INT, g INT, t INT, x INT, d DOUBLE PRECISION, p DECIMAL(8,2), s TEXT, ts INT);
    CREATE STREAM b (t INT, h INT, y INT, ts INT);
    CREATE STREAM c (cg INT, z INT, ts INT);";

pub const RANGE_SECONDS: i64 = 6;

pub struct World {
    catalog: Catalog,
    pub view: Arc<View>,
    pub grid: Grid,
    pub tables: Tables,
    /// The time in seconds, which new records get as their `ts`.
    now: i64,
    pub standing: Standing,
    /// The lane for costly selections, if the test moves them there.
    pub apart: Standing,
}

impl World {
    /// The view is called `v`.
    pub fn new(query: &str) -> Self {
        Self::with_signed(query, &[])
    }

    /// The same, but records can be removed from these streams.
    pub fn with_signed(query: &str, signed: &[&str]) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        // Another test may have been first.
        _ = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_test_writer()
            .try_init();
        let mut catalog = Catalog::default();
        catalog
            .apply_all(&format!("{STREAMS} CREATE MATERIALIZED VIEW v AS {query}"))
            .expect(query);
        let mut view = catalog.view("v").expect("just made").clone();
        for alias in &mut Arc::make_mut(&mut view).aliases {
            let stream = Arc::make_mut(&mut alias.stream);
            stream.is_signed = signed.contains(&&*stream.name);
        }
        let (grid, standing) = (Grid::new(&view), Standing::new(view.clone()));
        Self {
            catalog,
            apart: Standing::new(view.clone()),
            view,
            grid,
            tables: Tables::new(),
            now: 0,
            standing,
        }
    }

    pub fn insert(&mut self, stream: &str, mut rows: Vec<Row>) {
        let width = self.catalog.stream(stream).expect("declared").columns.len();
        (rows.iter_mut()).for_each(|row| row.resize(width, Value::Int(self.now)));
        self.grid.insert(stream, &self.batch(stream, &rows));
        self.tables
            .entry(stream.to_owned())
            .or_default()
            .extend(rows);
    }

    /// Removes the records that `leaves` chooses, given their positions from the oldest.
    pub fn remove(&mut self, stream: &str, mut leaves: impl FnMut(usize, &Row) -> bool) {
        let (rows, mut positions) = (self.tables.entry(stream.to_owned()).or_default(), 0..);
        let leaves = |row: &mut Row| leaves(positions.next().expect("endless"), row);
        let gone = Vec::from_iter(rows.extract_if(.., leaves));
        self.grid.remove(stream, &self.batch(stream, &gone));
    }

    /// Moves the time on. The view must have a range of [`RANGE_SECONDS`] on each of these streams.
    pub fn pass_time(&mut self, seconds: i64, ranged: &[&str]) {
        self.now += seconds;
        (self.grid.cells.iter_mut()).for_each(|cell| cell.expire(self.now * 1_000_000));
        let oldest = Value::Int(self.now - RANGE_SECONDS);
        for (_, rows) in (self.tables.iter_mut()).filter(|(name, _)| ranged.contains(&&name[..])) {
            rows.retain(|row| row.last() > Some(&oldest));
        }
    }

    fn batch(&self, stream: &str, rows: &[Row]) -> RecordBatch {
        let stream = self.catalog.stream(stream).expect("declared");
        let columns = stream.columns.iter().enumerate().map(|(index, column)| {
            to_array(column.ty, rows.iter().map(|row| &row[index])).expect("typed")
        });
        RecordBatch::try_new(stream.schema(), columns.collect()).expect("typed")
    }

    pub fn migrate(&mut self, plan: Plan) {
        let kept = self.grid.replace_cells(plan);
        for (stream, rows) in &self.tables {
            self.grid.restore(stream, &self.batch(stream, rows), &kept);
        }
    }

    /// Moves to a plan of at least eight cells, under which every group spans them all.
    pub fn scatter_groups(&mut self) {
        let graph = &self.grid.graph;
        let known: Vec<_> = graph
            .grouped
            .iter()
            .map(|&variable| (variable, 0))
            .collect();
        let mut plans = (0..10_000).map(|seed| Plan::arbitrary(graph, seed, 16, &[]));
        let scatters = |plan: &Plan| {
            plan.cells() >= 8 && plan.hot_values() == 0 && plan.span(&known) == plan.cells()
        };
        self.migrate(plans.find(scatters).expect("some plan scatters groups"));
    }

    pub fn selection(&self, sql: &str) -> Selection {
        Selection {
            view: self.view.clone(),
            ..support::selection(&self.catalog, sql)
        }
    }

    /// The part of a query that the workers compute.
    pub fn aggregation(&self, sql: &str) -> Option<Aggregation> {
        match support::query(&self.catalog, sql).sources().pop()? {
            Source::Aggregation(mut aggregation) => {
                aggregation.rows.view = self.view.clone();
                Some(*aggregation)
            }
            _ => None,
        }
    }

    pub fn select(&self, sql: &str) -> Result<Vec<Row>, ReadError> {
        block_on(select(&self.selection(sql), &self.grid, &()))
    }

    pub fn expected(&self, sql: &str) -> Vec<Row> {
        model::answer(
            &self.selection(sql),
            &model::groups(&self.view, &self.tables),
        )
        .expect(sql)
    }

    pub fn subscribe(&mut self, sql: &str) -> Reader {
        let subscription = self.standing.subscribe(self.selection(sql), 0);
        Reader {
            sql: sql.to_owned(),
            subscription,
            rows: BTreeMap::new(),
            version: 0,
        }
    }

    /// Moves each selection to the lane that it belongs in, and returns how many that was.
    pub fn change_lanes(&mut self) -> usize {
        let costly = self.standing.take_leavers(Lane::Shared);
        let cheap = self.apart.take_leavers(Lane::Apart);
        let moved = costly.len() + cheap.len();
        costly.into_iter().for_each(|it| self.apart.adopt(it));
        cheap.into_iter().for_each(|it| self.standing.adopt(it));
        moved
    }

    pub fn advance_apart(&mut self) -> Result<(), Unavailable> {
        self.grid.lane = 1;
        let outcome = self.grid.advance(&mut self.apart);
        self.grid.lane = 0;
        outcome
    }

    /// Ends a version and brings subscriptions to it.
    pub fn publish(&mut self) {
        self.grid.seal(1);
        self.grid
            .advance(&mut self.standing)
            .expect("nothing failed");
    }
}

/// A subscriber that keeps the rows it has been told of.
pub struct Reader {
    pub sql: String,
    pub subscription: Subscription,
    rows: BTreeMap<Row, i64>,
    pub version: u64,
}

impl Reader {
    /// Applies the waiting update, if any, and gives the sorted rows.
    pub fn read(&mut self) -> Vec<Row> {
        if let Some(update) = self.subscription.next().now_or_never() {
            let update = update.expect(&self.sql);
            assert!(update.version > self.version, "versions must rise");
            self.version = update.version;
            for (row, copies) in update.changes {
                let held = self.rows.entry(row).or_default();
                *held += copies;
                assert!(
                    copies != 0 && *held >= 0,
                    "{}: a change that makes no sense",
                    self.sql
                );
            }
        }
        self.rows
            .iter()
            .flat_map(|(row, &copies)| (0..copies).map(|_| row.clone()))
            .collect()
    }
}

/// A record of `a` that has only its integers.
pub fn record(k: i64, g: i64, t: i64, x: i64) -> Row {
    [k, g, t, x]
        .map(Value::Int)
        .into_iter()
        .chain([const { Value::Null }; 3])
        .collect()
}

pub fn sorted(mut rows: Vec<Row>) -> Vec<Row> {
    rows.sort();
    rows
}
