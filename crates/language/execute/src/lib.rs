//! Runs a [`Query`] over rows that have already been fetched.
//!
//! The executor has one *register* for each column id. An operator produces a row by writing its
//! columns' registers and calling its consumer, which evaluates expressions over the registers. So
//! rows are not copied between operators, and a correlated subquery or the right side of a join
//! finds the outer row simply by being run while that row is in the registers. This is sound
//! because only the operator that defines a column, or one that replays rows which it has held
//! back, writes that column's register, and a plan is a tree, so none is running twice at once.
//!
//! All values are computed by [`Expr::eval_in`] and all sums by the states that views use, so an
//! expression means the same here as anywhere else. Everything that is held back is charged to a
//! [`Budget`], and every loop calls the caller's `pause`, which may wait or end the query.
//!
//! Nothing here does I/O, spawns a task or reads a clock.

mod accumulator;
mod computed;
mod failed;
mod join;
mod memory;
mod operators;
mod series;
mod sort;
mod stretch;
mod variance;
mod window;

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;

use skewproof_query::plan::{ColumnId, Computed, Index, Query, Source};
use skewproof_query::{Columns, Expr, Row, SqlError, Value};

use computed::Memo;
use join::HashTable;
use memory::Reservation;
pub use memory::{Allowance, Budget, rows_bytes};
pub use sort::order_inputs;
pub use stretch::{CopiedRows, Prefix, window_rows};

/// How many rows or expressions are handled between calls of `pause`.
const STEPS_PER_PAUSE: u32 = 32;

/// A step within an expression that costs this much calls `pause` too.
const COST_PER_PAUSE: usize = 64 << 10;

/// The result of `query`. `inputs` has the rows of each of [`Query::sources`].
pub fn run(
    query: &Query,
    inputs: &[(Source, Vec<Row>)],
    budget: &Budget,
    pause: &dyn Fn() -> Result<(), SqlError>,
) -> Result<Vec<Row>, SqlError> {
    let computed = (0..query.width).map(|id| query.computed.get(&id));
    let executor = Executor::new(inputs, budget, pause, computed.collect());
    let (mut rows, mut memory) = (Vec::new(), budget.reserve());
    executor.run_whole(&query.plan, &mut || {
        rows.push(executor.eval_row(&query.outputs, &mut memory)?);
        Ok(())
    })?;
    Ok(rows)
}

struct Executor<'a> {
    inputs: &'a [(Source, Vec<Row>)],
    budget: &'a Budget,
    pause: &'a dyn Fn() -> Result<(), SqlError>,
    steps: Cell<u32>,
    /// The cost so far of the expressions that are being evaluated.
    spent: Cell<usize>,
    registers: RefCell<Vec<Value>>,
    /// By column id.
    computed: Vec<Option<&'a Computed>>,
    /// The table of each lookup that has run, by the address of its place in the plan.
    hash_tables: RefCell<HashMap<*const Index, Rc<HashTable<'a>>>>,
    memos: RefCell<HashMap<ColumnId, Memo<'a>>>,
}

/// Why an operator ends before its last row.
enum Stop {
    /// A consumer needs no more rows.
    Enough,
    Failed(SqlError),
}

impl From<SqlError> for Stop {
    fn from(error: SqlError) -> Self {
        Self::Failed(error)
    }
}

type Flow = Result<(), Stop>;

/// Is called for each row of an operator, while that row is in the registers.
type Consumer<'c> = &'c mut dyn FnMut() -> Flow;

impl Columns for Executor<'_> {
    fn column(&self, id: ColumnId) -> Result<Value, SqlError> {
        match self.computed[id] {
            Some(column) => self.compute(id, column),
            None => failed::read(&self.registers.borrow()[id]),
        }
    }

    fn spend(&self, cost: impl FnOnce() -> usize) -> Result<(), SqlError> {
        let cost = cost();
        skewproof_query::spend(&self.spent, cost)?;
        if cost >= COST_PER_PAUSE {
            (self.pause)()?;
        }
        Ok(())
    }
}

impl<'a> Executor<'a> {
    fn new(
        inputs: &'a [(Source, Vec<Row>)],
        budget: &'a Budget,
        pause: &'a dyn Fn() -> Result<(), SqlError>,
        computed: Vec<Option<&'a Computed>>,
    ) -> Self {
        Self {
            inputs,
            budget,
            pause,
            steps: Cell::new(0),
            spent: Cell::new(0),
            registers: RefCell::new(vec![Value::Null; computed.len()]),
            computed,
            hash_tables: RefCell::default(),
            memos: RefCell::default(),
        }
    }

    fn step(&self) -> Result<(), SqlError> {
        self.steps.set((self.steps.get() + 1) % STEPS_PER_PAUSE);
        if self.steps.get() == 0 {
            (self.pause)()?;
        }
        Ok(())
    }

    fn eval(&self, expr: &Expr) -> Result<Value, SqlError> {
        self.step()?;
        // A subquery's expressions add to the one around it, whose values are still held.
        let before = self.spent.get();
        let value = expr.eval_in(self);
        self.spent.set(before);
        value
    }

    fn all_hold(&self, conditions: &[Expr]) -> Result<bool, SqlError> {
        for condition in conditions {
            if !self.eval(condition)?.is_true() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The values of `exprs`, each charged to `memory` before the next is computed.
    fn eval_row<'e>(
        &self,
        exprs: impl IntoIterator<Item = &'e Expr>,
        memory: &mut Reservation,
    ) -> Result<Row, SqlError> {
        let exprs = exprs.into_iter();
        let mut row = Row::with_capacity(exprs.size_hint().0);
        memory.add_row(&[])?;
        for expr in exprs {
            let value = self.eval(expr)?;
            memory.add_value(&value)?;
            row.push(value);
        }
        Ok(row)
    }

    fn set(&self, id: ColumnId, value: Value) {
        self.registers.borrow_mut()[id] = value;
    }

    fn set_null(&self, columns: &[ColumnId]) {
        columns.iter().for_each(|&id| self.set(id, Value::Null));
    }

    /// A copy of some registers, charged to `memory`.
    fn save(&self, columns: &[ColumnId], memory: &mut Reservation) -> Result<Row, SqlError> {
        let registers = self.registers.borrow();
        let row: Row = columns.iter().map(|&id| registers[id].clone()).collect();
        memory.add_row(&row)?;
        Ok(row)
    }

    fn load(&self, columns: &[ColumnId], row: &[Value]) -> Result<(), SqlError> {
        debug_assert_eq!(columns.len(), row.len());
        self.step()?;
        let mut registers = self.registers.borrow_mut();
        for (&id, value) in columns.iter().zip(row) {
            registers[id].clone_from(value);
        }
        Ok(())
    }
}
