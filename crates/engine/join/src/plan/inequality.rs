//! Recognises a node whose only expression compares a value of one operand with a value of the other.
//! `delta::ordered` can then join a row to many others without visiting them.

use skewproof_query::{Comparison, Expr, Operator};

use super::{Expressions, JoinSource, Program};

/// One of the two sources of such a node.
pub(crate) struct Compared {
    /// Over the variables of the source's key. It cannot fail.
    pub value: Expr,
    /// What must hold of that value, and the other source's after it.
    pub comparison: Comparison,
    /// The columns of its key that the other source has too.
    pub shared: Vec<usize>,
    /// Whether the node sums away all the rest, so that its matches of one row make one term.
    pub is_summed: bool,
}

/// The sources in order, if the node is of that kind and only grows.
pub(super) fn plan(
    program: &Program,
    sources: &[JoinSource],
    own: Option<&Expressions>,
    output_slots: &[usize],
) -> Option<[Compared; 2]> {
    let own = own.filter(|own| own.keys.is_empty() && own.aggregates.is_empty())?;
    let ([first, second], [condition]) = (sources, &own.conditions[..]) else {
        return None;
    };
    let condition = &program.view.conditions[*condition];
    let Expr::Call(Operator::Compare(comparison), sides, _) = condition else {
        return None;
    };
    if *comparison == Comparison::Equal || condition.can_fail() {
        return None;
    }
    let compared = |source: &JoinSource, other: &JoinSource, value: &Expr, comparison| {
        let [relation] = source.relations[..] else {
            return None;
        };
        let relation = &program.relations[relation];
        let is_own = value.columns().iter().all(|it| relation.keys.contains(it));
        let is_shared = |column: &usize| other.slots.contains(&source.slots[*column]);
        let (shared, private): (Vec<_>, Vec<_>) = (0..source.slots.len()).partition(is_shared);
        (is_own && !relation.can_shrink).then(|| Compared {
            value: value.clone(),
            comparison,
            shared,
            is_summed: (private.iter()).all(|&it| !output_slots.contains(&source.slots[it])),
        })
    };
    let ways = [*comparison, reversed(*comparison)];
    [[0, 1], [1, 0]].into_iter().find_map(|[one, other]| {
        Some([
            compared(first, second, &sides[one], ways[one])?,
            compared(second, first, &sides[other], ways[other])?,
        ])
    })
}

/// The comparison that says the same with its operands exchanged.
fn reversed(comparison: Comparison) -> Comparison {
    match comparison {
        Comparison::Less => Comparison::Greater,
        Comparison::LessOrEqual => Comparison::GreaterOrEqual,
        Comparison::Greater => Comparison::Less,
        Comparison::GreaterOrEqual => Comparison::LessOrEqual,
        Comparison::Equal | Comparison::NotEqual => comparison,
    }
}
