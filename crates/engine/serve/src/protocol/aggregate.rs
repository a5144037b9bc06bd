//! An ad hoc aggregate over a view's rows, as cells and the gateway both compute it.
//!
//! The aggregate's own groups are called *buckets* here, to tell them from the view's groups. A cell
//! adds the rows of its whole groups to buckets, and the gateway merges the cells' buckets. A
//! spanning group has no row until its parts have been merged, so the gateway gathers those parts in
//! further passes, and adds such rows itself. Each row is thus added exactly once, and the states
//! merge exactly and in any order.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_aggregate::{Count, Failure, Group, GroupRow, State};
use skewproof_query::{Expr, GroupedCall, Metered, Row, SortKey, SqlError, Value, View};

use super::group_table::{GroupList, GroupTable};
use super::parts::PartList;
use super::row_page::RowPage;
use super::row_reader::RowReader;
use super::search::Search;

/// The memory that an item of a bucket takes, with its share of the tables' spare room.
pub(crate) const ITEM_BYTES: usize = 80;
/// A text this long costs about as much memory as one more state.
const BYTES_PER_ITEM: usize = 64;
/// A set's first node has room for this many values.
const FIRST_NODE_VALUES: usize = 11;

/// A compiled [`Aggregation`](skewproof_query::Aggregation).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Bucketing {
    /// The filter.
    pub search: Search,
    pub keys: Vec<Expr>,
    pub calls: Vec<GroupedCall>,
    /// An order on the buckets' rows, and how many of the first are wanted.
    pub top: Option<(Vec<SortKey>, usize)>,
    /// The view's columns that are read, if group keys alone give those, and every group has a row.
    pub key_columns: Option<Vec<usize>>,
    /// Whether adding the row that each part would make gives the same as adding its group's row.
    pub parts_compose: bool,
    /// Whether rows are listed for an [export](crate::Export), instead of being added to buckets.
    pub lists_rows: bool,
}

/// One pass of the cells over their entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AggregatePass {
    pub bucketing: Arc<Bucketing>,
    /// `None` asks for buckets. Otherwise it asks for the parts of the spanning groups whose hash
    /// leaves the first number when it is divided by the second.
    pub share: Option<(u64, u64)>,
}

/// What a cell has found in one page of a pass.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AggregatePage {
    pub buckets: GroupList<CallState>,
    pub rows: RowPage,
    pub parts: PartList,
    /// About how many parts it has left for later passes. It is zero only if there are none.
    pub parts_left: u64,
    pub error: Option<SqlError>,
    /// The entries with ids under this are for the next page.
    pub rest: Option<u32>,
}

/// What one call knows of one bucket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CallState {
    All(State),
    Distinct(BTreeSet<Value>),
}

impl Bucketing {
    /// Whether it names only keys and columns that exist.
    pub fn suits(&self, view: &View) -> bool {
        let within = |expr: &Expr, width| expr.columns().iter().all(|&column| column < width);
        let is_key_column = |column: &usize| {
            (view.outputs.get(*column)).is_some_and(|output| within(output, view.group_keys))
        };
        self.search.suits(view) && self.key_columns.iter().flatten().all(is_key_column)
    }
}

/// A complete bucket's keys, followed by the value of each call.
pub(crate) fn finish(
    calls: &[GroupedCall],
    key: &[Value],
    states: &[CallState],
) -> Result<Row, SqlError> {
    let mut row = Row::with_capacity(key.len() + states.len());
    row.extend_from_slice(key);
    for (call, state) in calls.iter().zip(states) {
        row.push(match state {
            CallState::All(state) => state.value(&call.aggregate)?,
            CallState::Distinct(values) => {
                let mut state = State::empty(&call.aggregate);
                values.iter().for_each(|value| state.add(value, 1));
                state.value(&call.aggregate)?
            }
        });
    }
    Ok(row)
}

/// Buckets, whatever their rows come from.
pub(crate) struct BucketTable {
    /// The numbers of keys and of calls.
    widths: (usize, usize),
    table: GroupTable<CallState>,
    /// One for each value or state that is held, and more for long texts.
    pub items: usize,
}

impl BucketTable {
    pub fn new(keys: usize, calls: &[GroupedCall]) -> Self {
        let empty = calls.iter().map(|call| match call.distinct {
            true => CallState::Distinct(BTreeSet::new()),
            false => CallState::All(State::empty(&call.aggregate)),
        });
        Self {
            widths: (keys, calls.len()),
            table: GroupTable::new(keys, empty.collect()),
            items: 0,
        }
    }

    /// The position of the bucket with this key, and whether it is new.
    #[inline]
    pub fn position(&mut self, key: &[Value]) -> (usize, bool) {
        let (position, is_new) = self.table.position(key);
        if is_new {
            self.items += items_in(key) + self.widths.1;
        }
        (position, is_new)
    }

    #[inline]
    pub fn state(&mut self, position: usize, call: usize) -> &mut CallState {
        &mut self.table.states_at(position)[call]
    }

    /// Gives one call of one bucket some copies of a value.
    #[inline]
    pub fn add(&mut self, position: usize, call: usize, value: &Value, copies: Count) {
        self.items += match self.state(position, call) {
            CallState::All(state) => growth(state, |it| it.add(value, copies)),
            CallState::Distinct(values) => insert(values, value),
        };
    }

    /// Takes in another's buckets. Returns whether they were of the right kind.
    pub fn merge(&mut self, other: &GroupList<CallState>) -> bool {
        if !other.has_widths(self.widths.0, self.widths.1) {
            return false;
        }
        for (key, more) in other.iter() {
            let (position, _) = self.position(key);
            for pair in self.table.states_at(position).iter_mut().zip(more) {
                match pair {
                    (CallState::All(state), CallState::All(more)) => {
                        self.items += growth(state, |it| it.merge(more))
                    }
                    (CallState::Distinct(values), CallState::Distinct(more)) => {
                        self.items += more.iter().map(|it| insert(values, it)).sum::<usize>();
                    }
                    _ => return false,
                }
            }
        }
        true
    }

    /// Every bucket. An aggregate without keys has one even if it has been given no row.
    pub fn into_list(mut self) -> GroupList<CallState> {
        if self.widths.0 == 0 {
            self.table.entry(&[]);
        }
        self.table.into_list()
    }
}

/// The buckets of a view's rows.
pub(crate) struct Buckets {
    bucketing: Arc<Bucketing>,
    pub table: BucketTable,
    // These only save allocations.
    key: Row,
    row: GroupRow,
}

impl Buckets {
    pub fn new(bucketing: Arc<Bucketing>) -> Self {
        Self {
            table: BucketTable::new(bucketing.keys.len(), &bucketing.calls),
            bucketing,
            key: Row::new(),
            row: GroupRow::default(),
        }
    }

    /// Adds the row of a complete group, if it has one that passes the filter. `group` is called
    /// only if the row's aggregates are needed. Returns the key of a bucket that is new.
    pub fn add_group<G: std::borrow::Borrow<Group>>(
        &mut self,
        view: &View,
        key: &[Value],
        group: impl FnOnce() -> G,
    ) -> Result<Option<&[Value]>, SqlError> {
        if let Some(columns) = &self.bucketing.key_columns {
            self.row.copies = 1;
            self.row.values.resize(view.outputs.len(), Value::Null);
            for &column in columns {
                self.row.values[column] = view.outputs[column].eval(key)?;
            }
        } else {
            let on_error = self.bucketing.search.on_error;
            let Some(row) = group().borrow().finish(view, key, on_error)? else {
                return Ok(None);
            };
            self.row = row;
        }
        Ok(self.add_row(view, key)?.then_some(&self.key))
    }

    /// After an error, the buckets are of no use.
    fn add_row(&mut self, view: &View, group_key: &[Value]) -> Result<bool, SqlError> {
        let (bucketing, row) = (&*self.bucketing, RowReader::new(&self.row));
        if !row.passes(&bucketing.search.filter)? {
            return Ok(false);
        }
        self.key.clear();
        for key in &bucketing.keys {
            self.key.push(row.value(key)?.unwrap_or_default());
        }
        let (position, is_new) = self.table.position(&self.key);
        for (index, call) in bucketing.calls.iter().enumerate() {
            if row.passes(call.filter.as_slice())? {
                let value = row.value(&call.argument)?.unwrap_or_default();
                self.table.add(position, index, &value, self.row.copies);
            }
        }
        match row.overflow() {
            Some(error) => Err(Failure::of_group(view, group_key, error).explain(view)),
            None => Ok(is_new),
        }
    }
}

/// Changes a state, and returns by how many items its value has grown.
#[inline]
fn growth(state: &mut State, change: impl FnOnce(&mut State)) -> usize {
    let items = |state: &State| match state {
        State::Min(value) | State::Max(value) | State::Latest(value) => items_in([value]),
        _ => 0,
    };
    let before = items(state);
    change(state);
    items(state).saturating_sub(before)
}

/// Returns how many items that added.
fn insert(values: &mut BTreeSet<Value>, value: &Value) -> usize {
    let is_new = !value.is_null() && values.insert(value.clone());
    let node = usize::from(values.len() == 1) * FIRST_NODE_VALUES * size_of::<Value>();
    usize::from(is_new) * (items_in([value]) + node.div_ceil(ITEM_BYTES))
}

fn items_in<'a>(values: impl IntoIterator<Item = &'a Value>) -> usize {
    let of = |value: &Value| match value {
        Value::Text(text) => 1 + text.len() / BYTES_PER_ITEM,
        Value::Array(values) => 1 + items_in(&**values),
        _ => 1,
    };
    values.into_iter().map(of).sum()
}

/// The row of each bucket. With a `top`, those that are not among the first may be missing.
pub(crate) fn rows_of(
    calls: &[GroupedCall],
    top: Option<&(Vec<SortKey>, usize)>,
    buckets: BucketTable,
) -> Result<Vec<Row>, SqlError> {
    let buckets = buckets.into_list();
    let rows = (buckets.iter()).map(|(key, states)| finish(calls, key, states));
    let Some(top) = top else {
        return rows.collect();
    };
    let mut leaders = Leaders::new(top.clone());
    for row in rows {
        leaders.offer(row?, 0)?;
    }
    Ok(leaders.take().map(|(row, _)| row).collect())
}

/// Finds the first few of some complete buckets. Ties are broken by their keys, as they will be when
/// the reader's query sorts the buckets that it is given.
pub(crate) struct Leaders {
    order: Vec<SortKey>,
    wanted: usize,
    /// Each candidate's terms, its row and its position among the buckets.
    candidates: Vec<(Row, Row, usize)>,
}

impl Leaders {
    pub fn new((order, wanted): (Vec<SortKey>, usize)) -> Self {
        Self {
            order,
            wanted,
            candidates: Vec::new(),
        }
    }

    /// The first buckets' rows and positions, in no particular order.
    pub fn take(&mut self) -> impl Iterator<Item = (Row, usize)> {
        self.keep_the_first();
        (self.candidates.drain(..)).map(|(_, row, position)| (row, position))
    }

    pub fn offer(&mut self, row: Row, position: usize) -> Result<(), SqlError> {
        let metered = Metered::new(&row);
        let terms = self.order.iter().map(|key| metered.eval_kept(&key.expr));
        let terms = terms.collect::<Result<_, _>>()?;
        self.candidates.push((terms, row, position));
        if self.candidates.len() / 2 > self.wanted {
            self.keep_the_first();
        }
        Ok(())
    }

    fn keep_the_first(&mut self) {
        if self.candidates.len() > self.wanted {
            self.candidates.select_nth_unstable_by(self.wanted, |a, b| {
                let terms = self.order.iter().zip(a.0.iter().zip(&b.0));
                let mut orders = terms.map(|(key, (a, b))| key.compare(a, b));
                (orders.find(|order| *order != Ordering::Equal)).unwrap_or_else(|| a.1.cmp(&b.1))
            });
            self.candidates.truncate(self.wanted);
        }
    }
}
