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
use skewproof_aggregate::{Failure, Group, GroupRow, State};
use skewproof_query::{Expr, GroupedCall, Metered, Row, SortKey, SqlError, Value, View};

use super::group_table::{GroupList, GroupTable};
use super::parts::PartList;
use super::row_page::RowPage;
use super::row_reader::RowReader;
use super::search::Search;

/// A text this long costs about as much memory as one more state.
const BYTES_PER_ITEM: usize = 64;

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

    /// A complete bucket's keys, followed by the value of each call.
    pub fn finish(&self, key: &[Value], states: &[CallState]) -> Result<Row, SqlError> {
        let mut row = Row::with_capacity(key.len() + states.len());
        row.extend_from_slice(key);
        for (call, state) in self.calls.iter().zip(states) {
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
}

/// Buckets, and about how much memory they take.
pub(crate) struct Buckets {
    bucketing: Arc<Bucketing>,
    table: GroupTable<CallState>,
    /// One for each value or state that is held, and more for long texts.
    pub items: usize,
    // These only save allocations.
    key: Row,
    row: GroupRow,
}

impl Buckets {
    pub fn new(bucketing: Arc<Bucketing>) -> Self {
        let empty = bucketing.calls.iter().map(|call| match call.distinct {
            true => CallState::Distinct(BTreeSet::new()),
            false => CallState::All(State::empty(&call.aggregate)),
        });
        Self {
            table: GroupTable::new(bucketing.keys.len(), empty.collect()),
            bucketing,
            items: 0,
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
        let (states, is_new) = self.table.entry(&self.key);
        if is_new {
            self.items += items_in(&self.key) + states.len();
        }
        for (call, state) in bucketing.calls.iter().zip(states) {
            if !row.passes(call.filter.as_slice())? {
                continue;
            }
            let value = row.value(&call.argument)?.unwrap_or_default();
            match state {
                CallState::All(state) => {
                    self.items += growth(state, |it| it.add(&value, self.row.copies));
                }
                CallState::Distinct(values) => self.items += insert(values, &value),
            }
        }
        match row.overflow() {
            Some(error) => Err(Failure::of_group(view, group_key, error).explain(view)),
            None => Ok(is_new),
        }
    }

    /// Takes in another's buckets. Returns whether they were of the right kind.
    pub fn merge(&mut self, other: &GroupList<CallState>) -> bool {
        if !other.has_widths(self.bucketing.keys.len(), self.bucketing.calls.len()) {
            return false;
        }
        for (key, more) in other.iter() {
            let (states, is_new) = self.table.entry(key);
            if is_new {
                self.items += items_in(key) + states.len();
            }
            for pair in states.iter_mut().zip(more) {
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
        if self.bucketing.keys.is_empty() {
            self.table.entry(&[]);
        }
        self.table.into_list()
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
    usize::from(is_new) * items_in([value])
}

fn items_in<'a>(values: impl IntoIterator<Item = &'a Value>) -> usize {
    let of = |value: &Value| match value {
        Value::Text(text) => 1 + text.len() / BYTES_PER_ITEM,
        Value::Array(values) => 1 + items_in(&**values),
        _ => 1,
    };
    values.into_iter().map(of).sum()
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
