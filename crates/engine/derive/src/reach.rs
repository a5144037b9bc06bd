//! How far a window's calls can see from a row, in each direction.
//!
//! **Invariant:** a row's results depend only on the rows that its reach covers. It may cover more.

use skewproof_execute::Prefix;
use skewproof_query::plan::{FrameBound, Window, WindowFunction};
use skewproof_query::{Expr, SortKey, Value};

/// The rows on one side of a row that it can see.
#[derive(Default)]
pub(crate) struct Reach {
    is_backwards: bool,
    pub is_unbounded: bool,
    /// Whether it sees all those rows, but needs only their [`Prefix`]. [`Self::covers`] ignores that.
    pub is_cumulative: bool,
    rows: u64,
    /// Its peers, and those of this many more groups.
    groups: Option<u64>,
    /// Each is the sort key of the other row, and the limit that the row itself sets for that.
    limits: Vec<(SortKey, Expr)>,
    /// All rows up to the nearest of which this is true.
    pub marker: Option<Expr>,
}

/// What certainly lies between two rows.
#[derive(Default)]
pub(crate) struct Gap {
    pub rows: u64,
    /// How often one group of peers ends and another starts, from one row to the other.
    pub groups: u64,
    pub has_marked_row: bool,
}

impl Reach {
    /// The reach before a row, and the one after it.
    pub fn of(window: &Window) -> [Self; 2] {
        [true, false].map(|is_backwards| {
            let mut reach = Self {
                is_backwards,
                ..Self::default()
            };
            for (_, call) in &window.calls {
                match &call.function {
                    WindowFunction::RowNumber
                    | WindowFunction::Rank
                    | WindowFunction::DenseRank => reach.is_cumulative |= is_backwards,
                    WindowFunction::Shift {
                        offset: Expr::Literal(Value::Int(offset), _),
                        backwards,
                        ..
                    } => {
                        reach.add(
                            &FrameBound::Rows(if *backwards { -offset } else { *offset }),
                            window,
                        );
                    }
                    WindowFunction::LastMarked { marker, .. } => {
                        reach.marker = is_backwards.then(|| marker.clone())
                    }
                    WindowFunction::NthValue(..)
                    | WindowFunction::LastValue(_)
                    | WindowFunction::Aggregate(_) => {
                        let (start, end) = (&call.frame.start, &call.frame.end);
                        if is_backwards && Prefix::serves(call) {
                            reach.is_cumulative = true;
                        } else if *if is_backwards { start } else { end } == FrameBound::Unbounded {
                            reach.is_unbounded = true;
                        }
                        reach.add(start, window);
                        reach.add(end, window);
                    }
                    _ => reach.is_unbounded = true,
                }
            }
            reach
        })
    }

    fn add(&mut self, bound: &FrameBound, window: &Window) {
        let on_this_side = |distance: i64| {
            if (distance < 0) == self.is_backwards {
                distance.unsigned_abs()
            } else {
                0
            }
        };
        match bound {
            FrameBound::Unbounded => {}
            FrameBound::Rows(distance) => self.rows = self.rows.max(on_this_side(*distance)),
            FrameBound::Groups(distance) => {
                self.groups = self.groups.max(Some(on_this_side(*distance)))
            }
            FrameBound::Range { key, limit } => {
                let order = window.order.iter().map(|order| {
                    (
                        SortKey {
                            expr: key.clone(),
                            ..*order
                        },
                        limit.clone(),
                    )
                });
                self.limits.extend(order);
            }
        }
    }

    /// Whether [`Self::covers`] or the marker needs the fields of rows.
    pub fn needs_fields(&self) -> bool {
        !self.is_unbounded && (self.marker.is_some() || !self.limits.is_empty())
    }

    /// Whether [`Self::covers`] needs a gap's groups.
    pub fn needs_groups(&self) -> bool {
        self.groups.is_some()
    }

    /// Whether the row with the fields `own` may see the one with the fields `other`.
    pub fn covers(&self, own: &[Value], other: &[Value], gap: &Gap) -> bool {
        let is_within =
            |(key, limit): &(SortKey, Expr)| match (key.expr.eval(other), limit.eval(own)) {
                (Ok(value), Ok(limit)) => {
                    let order = key.compare(&value, &limit);
                    order.is_eq() || order.is_gt() == self.is_backwards
                }
                _ => true,
            };
        self.is_unbounded
            || gap.rows < self.rows
            || self.groups.is_some_and(|groups| gap.groups <= groups)
            || (self.marker.is_some() && !gap.has_marked_row)
            || self.limits.iter().any(is_within)
    }
}
