//! Divides a view's input rows among the cells of a plan, and encodes each cell's share.

use bytes::Bytes;
use skewproof_hypercube::{CellIndex, JoinGraph, Plan, Routes, Transfer};
use skewproof_join::{Inputs, routed_by};
use skewproof_query::{Value, View};

/// The largest piece of encoded rows, unless a single row is larger, or its rows share long texts.
pub const MAX_PIECE_BYTES: usize = 1 << 20;
/// The largest piece whose rows share long texts.
const MAX_SHARING_BYTES: usize = 64 << 20;

/// A transfer that selects the rows that `cell` owns, which are those that no earlier cell of
/// `plan` holds. It has a single destination, with index 0.
pub fn owned_by(graph: &JoinGraph, plan: &Plan, cell: CellIndex) -> Transfer {
    Transfer::new(graph, plan, &Plan::default(), cell, &[None])
}

/// Inputs with the fingerprints by which they are routed.
pub struct Routable {
    /// The rows, which all belong to one alias.
    pub inputs: Inputs,
    /// One column for each variable of the alias in the join graph.
    pub fingerprints: Vec<Vec<u64>>,
}

impl Routable {
    /// Computes the fingerprints of `inputs`.
    pub fn new(view: &View, inputs: Inputs) -> Self {
        let fingerprints = routed_by(view, inputs.alias())
            .map(|variable| inputs.fingerprints(variable, &view.seed));
        Self {
            fingerprints: fingerprints.collect(),
            inputs,
        }
    }

    /// Divides the rows among the `cells` cells of a plan.
    pub fn split(&self, cells: usize, routes: &Routes) -> RoutedRows<'_> {
        self.divide(cells, |alias, rows, prints, out| {
            routes.route(alias, rows, prints, out)
        })
    }

    /// Divides one old cell's rows among the `cells` cells of a new plan. It includes only the rows
    /// that `transfer` makes this old cell responsible for.
    pub fn hand_over(&self, cells: usize, transfer: &Transfer) -> RoutedRows<'_> {
        self.divide(cells, |alias, rows, prints, out| {
            transfer.route(alias, rows, prints, out)
        })
    }

    fn divide(
        &self,
        cells: usize,
        route: impl FnOnce(usize, usize, &[Vec<u64>], &mut [Vec<u32>]),
    ) -> RoutedRows<'_> {
        let inputs = &self.inputs;
        // Reserve enough for a typical cell. With more cells than rows, nothing is allocated.
        let room = inputs.len() / cells.max(1) * 3 / 2;
        let mut rows = Vec::from_iter((0..cells).map(|_| Vec::with_capacity(room)));
        route(inputs.alias(), inputs.len(), &self.fingerprints, &mut rows);
        RoutedRows { inputs, rows }
    }
}

/// A batch of inputs, divided among cells. This is unrelated to a plan's hot-key splits.
#[derive(Clone)]
pub struct RoutedRows<'a> {
    inputs: &'a Inputs,
    rows: Vec<Vec<u32>>,
}

impl<'a> RoutedRows<'a> {
    /// Gives all of `inputs` to a single cell.
    pub fn all(inputs: &'a Inputs) -> Self {
        let rows = vec![(0..inputs.len() as u32).collect()];
        Self { inputs, rows }
    }

    /// The alias that the rows belong to.
    pub fn alias(&self) -> usize {
        self.inputs.alias()
    }

    /// Leaves out the rows that are not in `view`'s ranges at `time_micros`. Records whose time could
    /// not be computed stay, as failures.
    #[must_use]
    pub fn in_range(mut self, view: &View, time_micros: i64) -> Self {
        let inputs = self.inputs;
        for range in view.ranges_of(inputs.alias()) {
            let stays = |row: usize| match inputs.value(row, range.variable) {
                Value::Timestamp(rounded) => time_micros < range.expiry(rounded),
                _ => inputs.is_failure(row),
            };
            for rows in &mut self.rows {
                rows.retain(|row| stays(*row as usize));
            }
        }
        self
    }

    /// Removes from each cell the rows that it also has in `had`, which must divide the same
    /// inputs. What remains is what each cell gains in a repartition.
    #[must_use]
    pub fn without(mut self, had: &Self) -> Self {
        assert!(std::ptr::eq(self.inputs, had.inputs));
        for (rows, had) in self.rows.iter_mut().zip(&had.rows) {
            let mut had = had.iter().peekable();
            rows.retain(|row| {
                while had.next_if(|old| *old < row).is_some() {}
                had.peek() != Some(&row)
            });
        }
        self
    }

    /// Gives rows only to the cells that pass a test.
    #[must_use]
    pub fn only_for(mut self, test: impl Fn(CellIndex) -> bool) -> Self {
        let others = (0..).zip(&mut self.rows).filter(|(cell, _)| !test(*cell));
        others.for_each(|(_, rows)| rows.clear());
        self
    }

    /// The numbers of the rows that `cell` is given.
    pub fn numbers(&self, cell: CellIndex) -> &[u32] {
        &self.rows[cell]
    }

    /// The encoded rows of `cell`, if it has any.
    pub fn encode(&self, cell: CellIndex) -> Option<Bytes> {
        self.encode_each(std::iter::once(cell)).next()?
    }

    /// Like [`Self::encode`], but in pieces that each fit in a message, however large the rows'
    /// values are.
    pub fn encode_in_pieces(&self, cell: CellIndex) -> Vec<Bytes> {
        self.in_pieces(cell, Inputs::encode)
    }

    /// The same in the encoding of checkpoints. The rows stay in order.
    pub fn save_in_pieces(&self, cell: CellIndex) -> Vec<Bytes> {
        self.in_pieces(cell, Inputs::save)
    }

    fn in_pieces(&self, cell: CellIndex, encode: fn(&Inputs, &[u32], &mut Vec<u8>)) -> Vec<Bytes> {
        let mut waiting = Vec::from_iter(self.rows.get(cell).map(Vec::as_slice));
        let mut pieces = Vec::new();
        while let Some(rows) = waiting.pop().filter(|rows| !rows.is_empty()) {
            let mut bytes = Vec::new();
            encode(self.inputs, rows, &mut bytes);
            let count = 2 * bytes.len().div_ceil(MAX_PIECE_BYTES);
            let parts = rows.chunks(rows.len().div_ceil(count));
            // Each part would have its own copy of the long texts that the rows share.
            let is_swollen = |part: &[u32]| {
                let mut own = Vec::new();
                encode(self.inputs, part, &mut own);
                own.len() * rows.len() > 2 * bytes.len() * part.len()
            };
            if bytes.len() <= MAX_PIECE_BYTES
                || rows.len() == 1
                || (bytes.len() <= MAX_SHARING_BYTES && parts.clone().take(2).all(is_swollen))
            {
                pieces.push(bytes.into());
            } else {
                waiting.extend(parts.rev());
            }
        }
        pieces
    }

    /// [`Self::encode`] for each of `cells`, faster than one by one. The results share their memory.
    pub fn encode_each(
        &self,
        cells: impl Iterator<Item = CellIndex>,
    ) -> impl Iterator<Item = Option<Bytes>> {
        let rows = |cell| self.rows.get(cell).map_or(&[][..], Vec::as_slice);
        let all = Vec::from_iter(cells.map(rows));
        // Neighbours that are given the same rows, as copies of a small alias are, share one encoding.
        let runs = Vec::from_iter(all.chunk_by(|a, b| a == b).map(|run| (run[0], run.len())));
        let given = Vec::from_iter(runs.iter().map(|run| run.0).filter(|it| !it.is_empty()));
        let (mut bytes, mut ends) = (Vec::new(), Vec::with_capacity(given.len()));
        (self.inputs).encode_each(&given, &mut bytes, |end| ends.push(end));
        let (bytes, mut ends, mut start) = (Bytes::from(bytes), ends.into_iter(), 0);
        runs.into_iter().flat_map(move |(rows, cells)| {
            let end = rows.first().and_then(|_| ends.next());
            let encoded = end.map(|end| bytes.slice(std::mem::replace(&mut start, end)..end));
            std::iter::repeat_n(encoded, cells)
        })
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::RecordBatch;
    use skewproof_hash::Seed;
    use skewproof_hypercube::{Partitioning, Planner};
    use skewproof_join::{Program, join_graph};
    use skewproof_query::{Catalog, to_array};
    use skewproof_sql::Define;

    use super::*;

    const CELLS: usize = 16;

    type NthKey = fn(i64) -> Value;

    /// The keys that each cell gets, in a new cluster that counts by a column of this type.
    fn placed(ty: &str, keys: &[Value]) -> Vec<Vec<Value>> {
        let mut catalog = Catalog::default().seeded(Seed::draw()).unwrap();
        let stream = catalog.apply(&format!("CREATE STREAM s (k {ty})"));
        let stream = stream.unwrap().stream.unwrap();
        let view =
            catalog.apply("CREATE MATERIALIZED VIEW v AS SELECT k, count(*) FROM s GROUP BY k");
        let view = view.unwrap().view.unwrap();
        let column = to_array(stream.columns[0].ty, keys).unwrap();
        let batch = RecordBatch::try_new(stream.schema(), vec![column]).unwrap();
        let rows = Routable::new(&view, Program::new(view.clone()).project(0, &[batch]));
        let graph = join_graph(&view);
        let plan = Planner::new(graph.clone(), Partitioning::Static).guess(CELLS);
        let split = rows.split(CELLS, &Routes::new(&graph, &plan));
        let key = |row: &u32| rows.inputs.value(*row as usize, 0);
        (split.rows.iter().map(|rows| rows.iter().map(key).collect())).collect()
    }

    #[test]
    fn keys_that_share_a_cell_in_one_cluster_are_balanced_in_another() {
        skewproof_hash::repeat_from(0);
        let kinds: [(&str, NthKey); 5] = [
            ("bigint", Value::Int),
            ("bigint", |n| Value::Int(n << 44)),
            ("double precision", |n| Value::Double(n as f64)),
            ("text", |n| n.to_string().as_str().into()),
            ("decimal(38, 0)", |n| Value::Decimal {
                digits: i128::from(n) << 64,
                scale: 0,
            }),
        ];
        for (ty, key) in kinds {
            let chosen = placed(ty, &Vec::from_iter((0..256_000).map(key))).remove(0);
            let busiest = placed(ty, &chosen).iter().map(Vec::len).max().unwrap();
            let mean = chosen.len() / CELLS;
            assert!(busiest < mean * 115 / 100, "{ty}: {busiest} against {mean}");
        }
    }
}
