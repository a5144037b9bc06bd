//! Evaluates a reader's expressions on a group's row, some of whose values may have overflowed.

use std::cell::Cell;

use skewproof_aggregate::GroupRow;
use skewproof_query::{Expr, Metered, SqlError, Value};

pub(crate) struct RowReader<'a> {
    row: &'a GroupRow,
    metered: Metered<'a>,
    overflow: Cell<Option<&'a SqlError>>,
}

impl<'a> RowReader<'a> {
    pub fn new(row: &'a GroupRow) -> Self {
        Self {
            row,
            metered: Metered::new(&row.values),
            overflow: Cell::new(None),
        }
    }

    /// The first overflow that any expression has met.
    pub fn overflow(&self) -> Option<&'a SqlError> {
        self.overflow.get()
    }

    /// The value of `expr`, unless it meets an overflow.
    #[inline]
    pub fn value(&self, expr: &Expr) -> Result<Option<Value>, SqlError> {
        (self.can_read(expr).then(|| self.metered.eval_kept(expr))).transpose()
    }

    /// Whether no condition rules the row out. One that meets an overflow does not. Its overflow is
    /// forgotten if another condition does.
    #[inline]
    pub fn passes(&self, conditions: &[Expr]) -> Result<bool, SqlError> {
        let before = self.overflow();
        for condition in conditions {
            if self.can_read(condition) && !self.metered.eval(condition)?.is_true() {
                self.overflow.set(before);
                return Ok(false);
            }
        }
        Ok(true)
    }

    #[inline]
    fn can_read(&self, expr: &Expr) -> bool {
        let met = self.row.check_reads(expr).err();
        self.overflow.update(|first| first.or(met));
        met.is_none()
    }
}
