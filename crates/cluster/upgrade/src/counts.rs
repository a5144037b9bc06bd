//! Gives the views of format 25 what new definitions know of counts, where no stored row changes.

use std::collections::BTreeSet;

use anyhow::Result;
use skewproof_query::{Aggregate, Argument, Expr, MAX_PRECISION, Operator, Shape, Type, View};

use crate::migration::edit_views;
use crate::tree::{self, Value};

/// What `COUNT(*)::numeric` used to be: a BIGINT that was then cast to this type.
const NARROW: Type = Type::Decimal {
    precision: 19,
    scale: 0,
};
const WIDE: Type = Type::Decimal {
    precision: MAX_PRECISION,
    scale: 0,
};

/// Widens each column that is a `COUNT(*)::numeric`, unless another view was compiled against its
/// type. Also marks the derived streams whose weights need only one word.
pub(crate) fn widen(state: &mut Value) -> Result<()> {
    let (mut sources, mut unrepeated) = (BTreeSet::new(), BTreeSet::new());
    edit_views(state, |view| {
        sources.extend(view.sources());
        unrepeated.extend(matches!(view.shape, Shape::Grouped | Shape::Total).then_some(view.id));
        false
    })?;
    edit_views(state, |view| {
        let may_name_precision = String::from_iter(view.sql.split_whitespace()).contains("(19");
        !may_name_precision && !sources.contains(&view.id) && widen_columns(view)
    })?;
    tree::visit(state, "**.stream", &mut |stream| {
        let is_unrepeated = stream["id"]
            .as_u64()
            .is_some_and(|id| unrepeated.contains(&id));
        if is_unrepeated && stream["is_signed"] == true.into() {
            tree::set(stream, "has_small_weights", true.into());
        }
    });
    Ok(())
}

/// Returns whether there were any. A `COUNT(*)` takes no room in a row, so one can be added.
fn widen_columns(view: &mut View) -> bool {
    let (before, keys) = (view.aggregates.len(), view.group_keys);
    for (output, column) in view.outputs.iter_mut().zip(&mut view.columns) {
        if let Expr::Call(Operator::Cast, operands, NARROW) = output
            && let [Expr::Column(input, _)] = operands[..]
            && let Some(count) = input
                .checked_sub(keys)
                .map(|at| view.aggregates[at].clone())
            && count.argument == Argument::Star
        {
            (view.aggregates).resize(before + 1, Aggregate { ty: WIDE, ..count });
            (*output, column.ty) = (Expr::Column(keys + before, WIDE), WIDE);
        }
    }
    view.aggregates.len() > before
}

#[cfg(test)]
mod tests {
    use skewproof_query::Catalog;
    use skewproof_sql::Define;

    use super::*;
    use crate::migration::{decode, parse};

    #[test]
    fn a_numeric_count_is_widened_unless_its_type_was_relied_on() -> Result<()> {
        let mut catalog = Catalog::default();
        catalog.apply_all(
            "CREATE STREAM s (k INT);
             CREATE MATERIALIZED VIEW alone AS SELECT count(*)::numeric FROM s GROUP BY k;
             CREATE MATERIALIZED VIEW named AS SELECT count(*)::numeric(19) FROM s GROUP BY k;
             CREATE MATERIALIZED VIEW source AS SELECT count(*)::numeric FROM s GROUP BY k;
             CREATE MATERIALIZED VIEW reader AS SELECT count FROM source",
        )?;
        let mut state = parse(&rmp_serde::to_vec_named(&catalog)?)?;
        // Format 25 compiled the first three alike.
        edit_views(&mut state, |view| {
            if let [count] = &mut view.aggregates[..] {
                let operand = vec![Expr::Column(1, Type::BigInt)];
                (count.ty, view.columns[0].ty) = (Type::BigInt, NARROW);
                view.outputs[0] = Expr::Call(Operator::Cast, operand, NARROW);
            }
            true
        })?;
        tree::visit(&mut state, "**.has_small_weights", &mut |it| {
            *it = false.into()
        });
        widen(&mut state)?;
        let catalog: Catalog = decode(&state)?;
        let view = |name| catalog.view(name).expect("it was defined");
        let types = ["alone", "named", "source"].map(|name| view(name).columns[0].ty);
        assert_eq!(types, [WIDE, NARROW, NARROW]);
        assert_eq!(view("alone").outputs, [Expr::Column(2, WIDE)]);
        assert_eq!(view("alone").aggregates[1].ty, WIDE);
        assert!(view("reader").aliases[0].stream.has_small_weights);
        Ok(())
    }
}
