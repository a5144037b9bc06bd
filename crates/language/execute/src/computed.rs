//! Computes a subquery or a host function when an expression reads its column.
//!
//! A subquery's value depends only on its arguments and on the outer columns that it reads, so it
//! is remembered for each combination of them. An uncorrelated one therefore runs once.

use std::collections::{HashMap, HashSet};

use skewproof_query::plan::{ColumnId, Computation, Computed, Plan, Quantifier};
use skewproof_query::{Expr, Row, SqlError, Value};

use crate::memory::Reservation;
use crate::{Executor, Stop};

/// A subquery's remembered values are forgotten when they take more than this.
const MEMO_BYTES: usize = 4 << 20;

/// What is remembered about one subquery.
pub(crate) struct Memo<'a> {
    values: HashMap<Row, Value>,
    /// For [`Quantifier::In`], the distinct values of its rows, NULL included.
    members: HashSet<Value>,
    memory: Reservation<'a>,
}

impl<'a> Executor<'a> {
    pub(crate) fn compute(&self, id: ColumnId, column: &Computed) -> Result<Value, SqlError> {
        let mut memory = self.budget.reserve();
        let args = self.eval_row(column.args.iter().map(|(_, arg)| arg), &mut memory)?;
        let (plan, quantifier) = match &column.kind {
            Computation::Call(body) => return body.0(&args),
            Computation::Subquery(plan, quantifier) => (plan, quantifier),
        };
        for ((id, _), value) in column.args.iter().zip(&args) {
            self.set(*id, value.clone());
        }
        if let Quantifier::In { sought, member } = quantifier {
            return self.is_in(id, plan, sought, member);
        }
        let outer = self.save(&column.outer, &mut memory)?;
        let key: Row = args.into_iter().chain(outer).map(identity).collect();
        if let Some(value) = (self.memos.borrow().get(&id)).and_then(|memo| memo.values.get(&key)) {
            return Ok(value.clone());
        }
        let value = self.quantify(plan, quantifier)?;
        let mut memos = self.memos.borrow_mut();
        let memo = memos.entry(id).or_insert_with(|| self.new_memo());
        if memo.memory.bytes() > MEMO_BYTES {
            *memo = self.new_memo();
        }
        memo.memory.add_row(&key)?;
        memo.memory.add_value(&value)?;
        memo.values.insert(key, value.clone());
        Ok(value)
    }

    fn new_memo(&self) -> Memo<'a> {
        Memo {
            values: HashMap::new(),
            members: HashSet::new(),
            memory: self.budget.reserve(),
        }
    }

    fn quantify(&self, plan: &Plan, quantifier: &Quantifier) -> Result<Value, SqlError> {
        let (mut values, mut memory) = (Vec::new(), self.budget.reserve());
        let mut truth = Value::Boolean(false);
        self.run_whole(plan, &mut || {
            match quantifier {
                Quantifier::Scalar(_) if !values.is_empty() => {
                    return Err(SqlError::several_rows().into());
                }
                Quantifier::Scalar(output) | Quantifier::Array(output) => {
                    values.extend(self.eval_row([output], &mut memory)?);
                }
                Quantifier::Any(test) => match self.eval(test)? {
                    Value::Boolean(false) => {}
                    true_or_null => truth = true_or_null,
                },
                Quantifier::Exists | Quantifier::In { .. } => truth = Value::Boolean(true),
            }
            if truth.is_true() {
                return Err(Stop::Enough);
            }
            Ok(())
        })?;
        Ok(match quantifier {
            Quantifier::Scalar(_) => values.pop().unwrap_or_default(),
            Quantifier::Array(_) => Value::Array(values.into()),
            _ => truth,
        })
    }

    fn is_in(
        &self,
        id: ColumnId,
        plan: &Plan,
        sought: &Expr,
        member: &Expr,
    ) -> Result<Value, SqlError> {
        if !self.memos.borrow().contains_key(&id) {
            let mut memo = self.new_memo();
            self.run_whole(plan, &mut || {
                let value = self.eval(member)?;
                if !memo.members.contains(&value) {
                    memo.memory.add_row(std::slice::from_ref(&value))?;
                    memo.members.insert(value);
                }
                Ok(())
            })?;
            self.memos.borrow_mut().insert(id, memo);
        }
        let sought = self.eval(sought)?;
        let memos = self.memos.borrow();
        let members = &memos[&id].members;
        Ok(if members.is_empty() {
            Value::Boolean(false)
        } else if sought.is_null() {
            Value::Null
        } else if members.contains(&sought) {
            Value::Boolean(true)
        } else if members.contains(&Value::Null) {
            Value::Null
        } else {
            Value::Boolean(false)
        })
    }
}

/// A key that tells apart values which are equal but can give different results, such as 0 and
/// -0, or 1.0 and 1.00.
fn identity(value: Value) -> Value {
    match value {
        Value::Double(double) => Value::Int(double.to_bits().cast_signed()),
        Value::Decimal { .. } | Value::LongDecimal(_) | Value::Interval(_) | Value::Array(_) => {
            value.to_string().as_str().into()
        }
        other => other,
    }
}
