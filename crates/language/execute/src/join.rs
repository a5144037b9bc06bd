//! Joins, and the hash tables that they and correlated subqueries look rows up in.

use std::collections::HashMap;
use std::rc::Rc;

use skewproof_query::plan::{ColumnId, Index, JoinKind, Plan};
use skewproof_query::{Expr, Row, SqlError, Value};

use crate::memory::Reservation;
use crate::{Consumer, Executor, Flow};

/// The rows of an [`Index`]. Its hasher has a random seed, so chosen keys cannot slow it.
pub(crate) struct HashTable<'a> {
    /// The carried columns of every row, in the input's order.
    rows: Vec<Row>,
    /// Positions in `rows`. A key with a NULL is not here, since it equals nothing.
    positions: HashMap<Row, Vec<usize>>,
    memory: Reservation<'a>,
}

impl<'a> Executor<'a> {
    /// Produces the matches of the left row that is in the registers.
    pub(crate) fn join(
        &self,
        kind: JoinKind,
        right: &Plan,
        padded: &[ColumnId],
        consume: Consumer,
    ) -> Flow {
        let mut is_matched = false;
        self.run(right, &mut || {
            is_matched = true;
            consume()
        })?;
        if kind == JoinKind::Left && !is_matched {
            self.set_null(padded);
            consume()?;
        }
        Ok(())
    }

    pub(crate) fn look_up(&self, index: &Index, consume: Consumer) -> Flow {
        let place = std::ptr::from_ref(index);
        let known = self.hash_tables.borrow().get(&place).cloned();
        let table = match known {
            Some(table) => table,
            None => {
                let table = Rc::new(self.hash(index)?);
                self.hash_tables.borrow_mut().insert(place, table.clone());
                table
            }
        };
        for &position in self.matches(index, &table)? {
            self.load(&index.carried, &table.rows[position])?;
            consume()?;
        }
        Ok(())
    }

    pub(crate) fn full_join(
        &self,
        left: &Plan,
        right: &Index,
        conditions: &[Expr],
        padded: &[ColumnId],
        consume: Consumer,
    ) -> Flow {
        let table = self.hash(right)?;
        let mut matched = vec![false; table.rows.len()];
        self.run(left, &mut || {
            let mut is_matched = false;
            for &position in self.matches(right, &table)? {
                self.load(&right.carried, &table.rows[position])?;
                if self.all_hold(conditions)? {
                    (is_matched, matched[position]) = (true, true);
                    consume()?;
                }
            }
            if !is_matched {
                self.set_null(&right.carried);
                consume()?;
            }
            Ok(())
        })?;
        self.set_null(padded);
        for (row, _) in table.rows.iter().zip(matched).filter(|(_, done)| !done) {
            self.load(&right.carried, row)?;
            consume()?;
        }
        Ok(())
    }

    fn hash(&self, index: &Index) -> Result<HashTable<'a>, SqlError> {
        let mut table = HashTable {
            rows: Vec::new(),
            positions: HashMap::new(),
            memory: self.budget.reserve(),
        };
        self.run_whole(&index.input, &mut || {
            let key = self.eval_row(&index.keys, &mut table.memory)?;
            if !key.iter().any(Value::is_null) {
                let positions = table.positions.entry(key).or_default();
                positions.push(table.rows.len());
            }
            table
                .rows
                .push(self.save(&index.carried, &mut table.memory)?);
            Ok(())
        })?;
        Ok(table)
    }

    fn matches<'t>(&self, index: &Index, table: &'t HashTable) -> Result<&'t [usize], SqlError> {
        // With nothing to match, the probes are not evaluated, and so cannot fail.
        if table.positions.is_empty() {
            return Ok(&[]);
        }
        let key = self.eval_row(&index.probes, &mut self.budget.reserve())?;
        Ok(table.positions.get(&key).map_or(&[], Vec::as_slice))
    }
}
