//! Turns `column IN (...)` with many constants into a binary search.
//!
//! Cells test one row at a time, and would otherwise compare each with the whole list.

use skewproof_query::{Comparison, Expr, Operator, Type, Value};

/// A list of at most this many items is searched from one end to the other.
const SHORT_LIST_ITEMS: usize = 16;
/// Only a list of more than this many is worth rewriting.
const LONG_LIST_ITEMS: usize = 64;

/// Rewrites every long list in `expr`. No result changes, not even a NULL.
pub(super) fn bisect(expr: &mut Expr) {
    let Expr::Call(operator, args, _) = expr else {
        return;
    };
    if let (Operator::In, [sought @ Expr::Column(..), items @ ..]) = (*operator, &args[..])
        && items.len() > LONG_LIST_ITEMS
        && let Some(mut items) = Option::<Vec<_>>::from_iter(items.iter().map(with_value))
    {
        let null = items.iter().find(|it| it.0.is_null()).map(|it| it.1);
        items.retain(|it| !it.0.is_null());
        items.sort_by_key(|it| it.0);
        *expr = search(sought, &items, null);
    } else {
        args.iter_mut().for_each(bisect);
    }
}

fn with_value(item: &Expr) -> Option<(&Value, &Expr)> {
    match item {
        Expr::Literal(value, _) => Some((value, item)),
        _ => None,
    }
}

/// Whether `sought` is among some sorted `items`, and perhaps a `null`.
fn search(sought: &Expr, items: &[(&Value, &Expr)], null: Option<&Expr>) -> Expr {
    let test = |operator, args| Expr::Call(operator, args, Type::Boolean);
    if items.len() <= SHORT_LIST_ITEMS {
        let list = items.iter().map(|it| it.1).chain(null);
        return test(
            Operator::In,
            std::iter::once(sought).chain(list).cloned().collect(),
        );
    }
    let (lower, upper) = items.split_at(items.len() / 2);
    let is_lower = test(
        Operator::Compare(Comparison::Less),
        vec![sought.clone(), upper[0].1.clone()],
    );
    test(
        Operator::Case,
        vec![
            is_lower,
            search(sought, lower, null),
            search(sought, upper, null),
        ],
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_list_becomes_short_ones_that_give_the_same_results() {
        for null in [None, Some(Value::Null)] {
            let items = (0..500).map(|n| Value::Int(n * 7 % 300 * 2)).chain(null);
            let args = items.map(|it| Expr::Literal(it, Type::Int));
            let args = std::iter::once(Expr::Column(0, Type::Int)).chain(args);
            let plain = Expr::test(Operator::In, args.collect()).negated_if(true);
            let mut searched = plain.clone();
            bisect(&mut searched);
            assert!(
                searched
                    .nodes()
                    .all(|it| it.args().len() <= SHORT_LIST_ITEMS + 2)
            );
            for row in (-1..602)
                .map(Value::Int)
                .chain([Value::Null])
                .map(|it| [it])
            {
                assert_eq!(searched.eval(&row), plain.eval(&row));
            }
        }
    }
}
