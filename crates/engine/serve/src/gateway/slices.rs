//! Turns `=`, `IN`, `OR` and `AND` on a view's keys into a list of slices to look up.

use skewproof_query::{Expr, Operator, Value, View};

use crate::gateway::compile::key_can_fail;
use crate::protocol::key_set::Fixed;

/// The most slices in one search. Each costs an entry in every cell that the search is sent to, so a
/// condition that would make more is left to be tested on each row.
const MAX_SLICES: usize = 4096;

/// Slices that hold every group for which some condition is true.
pub(crate) struct Slices {
    pub all: Vec<Fixed>,
    /// Whether the condition is true of every group in them, so that it need not be tested.
    pub is_exact: bool,
}

impl Slices {
    pub fn everything() -> Self {
        Self {
            all: vec![Fixed::new()],
            is_exact: true,
        }
    }

    /// The slices of a condition over the view's group keys and aggregates, if it narrows them.
    pub fn of(view: &View, condition: &Expr) -> Option<Self> {
        let slices = match condition {
            Expr::Call(Operator::In, args, _) => {
                let (sought, items) = args.split_first()?;
                let is_null = |item: &&Expr| matches!(item, Expr::Literal(Value::Null, _));
                let items = items.iter().filter(|item| !is_null(item));
                let all = items.map(|item| match item {
                    Expr::Literal(value, ty) if *ty == sought.ty() => {
                        fix(view, sought.as_column()?, value)
                    }
                    _ => None,
                });
                Self::exactly(all.collect::<Option<_>>()?)
            }
            // The groups whose key failed, which every lookup by that key also visits.
            Expr::Call(Operator::IsNull, args, _) => {
                let key = args.first()?.as_column()?;
                let fixed = fix(view, key, &Value::Null).filter(|_| key_can_fail(view, key))?;
                Self::exactly(vec![fixed])
            }
            Expr::Call(Operator::Or, args, _) => {
                let mut union = Self::exactly(Vec::new());
                for arg in args {
                    let more = Self::of(view, arg).filter(|_| union.all.len() <= MAX_SLICES)?;
                    union.all.extend(more.all);
                    union.is_exact &= more.is_exact;
                }
                union
            }
            Expr::Call(Operator::And, args, _) => {
                let mut common = Self::everything();
                for arg in args {
                    common.is_exact &= common.narrow(view, arg);
                }
                common
            }
            _ => {
                let (key, value) = condition.as_equality()?;
                Self::exactly(vec![fix(view, key, value)?])
            }
        };
        let is_useful = slices.all.len() <= MAX_SLICES && !slices.all.contains(&Fixed::new());
        is_useful.then_some(slices)
    }

    fn exactly(all: Vec<Fixed>) -> Self {
        Self {
            all,
            is_exact: true,
        }
    }

    /// Leaves out what it can of the groups for which `condition` is not true. Returns whether that
    /// was all of them.
    pub fn narrow(&mut self, view: &View, condition: &Expr) -> bool {
        let fits = |other: &Self| self.all.len() * other.all.len() <= MAX_SLICES;
        let Some(other) = Self::of(view, condition).filter(fits) else {
            return false;
        };
        let pairs = (self.all.iter()).flat_map(|a| other.all.iter().map(move |b| (a, b)));
        self.all = pairs.filter_map(|(a, b)| intersect(a, b)).collect();
        other.is_exact
    }
}

/// A decimal of another scale may be equal, but its fingerprint would name the wrong cells.
fn fix(view: &View, input: usize, value: &Value) -> Option<Fixed> {
    let key = view.key_equal_to(input)?;
    let can_fix =
        !matches!(value, Value::Decimal { scale, .. } if *scale != view.keys[key].ty().scale());
    can_fix.then(|| vec![(key, value.clone())])
}

/// `None` if they give different values to one key.
fn intersect(a: &Fixed, b: &Fixed) -> Option<Fixed> {
    let mut both = [&a[..], b].concat();
    both.sort();
    both.dedup();
    (both.windows(2).all(|pair| pair[0].0 != pair[1].0)).then_some(both)
}

#[cfg(test)]
mod tests {
    use skewproof_query::{Catalog, Selection, Value};
    use skewproof_sql::Define;

    use super::Slices;
    use crate::gateway::compile::unfold;

    #[test]
    fn a_floating_point_key_of_a_table_is_looked_up() {
        let mut catalog = Catalog::default();
        let table = "CREATE TABLE t (v FLOAT8, f FLOAT8, k INT, PRIMARY KEY (k, f))";
        catalog.apply(table).unwrap();
        let view = catalog.view("t").unwrap();
        let key = [Value::Int(1), Value::Double(0.5)];
        let read = Selection::lookups(view, &[&key.clone().into()], &[]).next();
        let filter = unfold(view, &read.unwrap().filter.unwrap());
        let mut slices = Slices::everything();
        assert!(slices.narrow(view, &filter));
        assert_eq!(slices.all, [Vec::from_iter(key.into_iter().enumerate())]);
    }
}
