//! Cells and the model, fed the same records.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::FutureExt;
use futures::executor::block_on;
use skewproof_hypercube::Plan;
use skewproof_query::{Catalog, Row, Selection, Value, View, to_array};
use skewproof_serve::{ReadError, Standing, Subscription, select};

use crate::model::{self, Tables};
use crate::support::{self, Grid};

const STREAMS: &str = "
    CREATE STREAM a (k INT, g INT, t INT, x INT, d DOUBLE PRECISION, p DECIMAL(8,2), s TEXT);
    CREATE STREAM b (t INT, h INT, y INT);
    CREATE STREAM c (cg INT, z INT);";

pub struct World {
    catalog: Catalog,
    pub view: Arc<View>,
    pub grid: Grid,
    pub tables: Tables,
    pub standing: Standing,
}

impl World {
    /// The view is called `v`.
    pub fn new(query: &str) -> Self {
        let mut catalog = Catalog::default();
        catalog
            .apply_all(&format!("{STREAMS} CREATE MATERIALIZED VIEW v AS {query}"))
            .expect(query);
        let view = catalog.view("v").expect("just made").clone();
        let (grid, standing) = (Grid::new(&view), Standing::new(view.clone()));
        Self {
            catalog,
            view,
            grid,
            tables: Tables::new(),
            standing,
        }
    }

    pub fn insert(&mut self, stream: &str, rows: Vec<Row>) {
        self.grid.insert(stream, &self.batch(stream, &rows));
        self.tables
            .entry(stream.to_owned())
            .or_default()
            .extend(rows);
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
        support::selection(&self.catalog, sql)
    }

    pub fn select(&self, sql: &str) -> Result<Vec<Row>, ReadError> {
        block_on(select(&self.selection(sql), &self.grid))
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
