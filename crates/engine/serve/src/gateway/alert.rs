//! Recognises *alerts*: selections without a limit, one of whose conditions compares a value with a
//! constant by `<`, `<=`, `>` or `>=`.
//!
//! Alerts that differ only in that constant, their *bound*, make a [`Family`]. A tighter one's rows are
//! among those of a looser one, so it can *ride* on that one, and cells need not hear of it. For that,
//! an alert's tracker has the compared value as one more column, which no reader is sent.

use std::cmp::Reverse;

use skewproof_query::{Column, Comparison, Expr, Operator, Selection, Value};

use crate::gateway::limit::has_limit_or_offset;
use crate::ranking::rank::{Direction, Place};

#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct Family {
    /// With the further column, and with NULL for the bound.
    template: Selection,
    /// Which of its conditions has the bound, and on which side.
    position: (usize, usize),
    /// Under it, a tighter bound is a lesser place.
    direction: Direction,
    is_strict: bool,
}

impl Family {
    /// The family of `selection` and its bound, if it is an alert.
    pub fn of(selection: &Selection) -> Option<(Self, Place)> {
        use Comparison::{Equal, Greater, GreaterOrEqual, Less, NotEqual};
        let filter = (selection.filter.as_ref()).filter(|_| !has_limit_or_offset(selection))?;
        filter
            .conjuncts()
            .iter()
            .enumerate()
            .rev()
            .find_map(|(condition, expr)| {
                let Expr::Call(Operator::Compare(comparison), sides, _) = expr else {
                    return None;
                };
                let (side, compared, bound) = match &sides[..] {
                    [compared, Expr::Literal(bound, _)] => (1, compared, bound),
                    [Expr::Literal(bound, _), compared] => (0, compared, bound),
                    _ => return None,
                };
                if matches!(comparison, Equal | NotEqual)
                    || bound.is_null()
                    || !compared.is_cheap()
                    || compared.can_fail()
                {
                    return None;
                }
                let mut family = Self {
                    template: selection.clone(),
                    position: (condition, side),
                    direction: Direction {
                        descending: matches!(comparison, Greater | GreaterOrEqual) == (side == 1),
                        nulls_first: false,
                    },
                    is_strict: matches!(comparison, Greater | Less),
                };
                set_bound(&mut family.template, family.position, Value::Null);
                family.template.outputs.push(compared.clone());
                family.template.columns.push(Column {
                    name: String::new(),
                    ty: compared.ty(),
                    nullable: true,
                    declared: Default::default(),
                });
                let bound = family.direction.place(bound.clone());
                Some((family, bound))
            })
    }

    /// What the tracker of the alert with this bound follows.
    pub fn member(&self, bound: &Place) -> Selection {
        let mut selection = self.template.clone();
        if let Place::Ascending(value) | Place::Descending(Reverse(value)) = bound {
            set_bound(&mut selection, self.position, value.clone());
        }
        selection
    }

    /// Where a row with this value lies among the bounds.
    pub fn place(&self, compared: Value) -> Place {
        self.direction.place(compared)
    }

    /// Whether the alert with this bound has a row that lies there.
    pub fn passes(&self, row: &Place, bound: &Place) -> bool {
        row < bound || (row == bound && !self.is_strict)
    }
}

fn set_bound(selection: &mut Selection, (condition, side): (usize, usize), bound: Value) {
    let comparison = match selection.filter.as_mut() {
        Some(Expr::Call(Operator::And, conditions, _)) => conditions.get_mut(condition),
        only => only,
    };
    if let Some(Expr::Call(_, sides, _)) = comparison
        && let Some(Expr::Literal(value, _)) = sides.get_mut(side)
    {
        *value = bound;
    }
}
