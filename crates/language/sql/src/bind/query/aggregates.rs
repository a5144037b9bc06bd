//! Calls of aggregate functions in a query.

use sqlparser::ast::{self, FunctionArg, FunctionArgExpr, FunctionArgumentClause};

use super::expressions::positional;
use super::{Clause, Planner};
use crate::bind::aggregates::{function_named, plain_call};
use crate::bind::composed::{
    APPROX_COUNT_DISTINCT, APPROX_PERCENTILE, ExtremeRow, approx_percentile, checked_fraction,
    is_of_pairs, of_pairs, ordered_value,
};
use crate::bind::functions::missing;
use crate::bind::term::Term;
use crate::plan::{Measure, Reducer};
use crate::{Expr, SortKey, SqlError, Type, Value, Variance, syntax};

pub(super) fn array_of(element: Type) -> Result<Type, SqlError> {
    (element.array()).ok_or_else(|| SqlError::unsupported(format_args!("an array of {element}")))
}

/// The argument whose values the result is made of, with their type. As in PostgreSQL, `min` and
/// `max` of objects' ids give a plain number.
pub(super) fn passed_on(measure: &Measure) -> Option<&Expr> {
    let keeps_type = matches!(
        measure.reducer,
        Reducer::ArrayAgg | Reducer::PercentileDisc(_)
    );
    measure.args.first().filter(|_| keeps_type)
}

impl Planner<'_> {
    /// The call's result in each group. It has the type `ty`, if that is given.
    pub(super) fn aggregate_call(
        &mut self,
        name: &str,
        call: &ast::Function,
        ty: Option<Type>,
    ) -> Result<Expr, SqlError> {
        let clause = Clause::of_rows("an aggregate's argument");
        let (mut measure, row) = self.measure(name, call, clause)?;
        if let (Reducer::Exact(aggregate), Some(ty)) = (&mut measure.reducer, ty) {
            (aggregate.ty, measure.ty) = (ty, ty);
        }
        let result = |column| row.map_or(Expr::clone(column), |row| row.result(column));
        let expressions = measure.expressions().into_iter();
        let innermost = expressions
            .flat_map(|expr| self.reads(expr))
            .filter(|id| *id != crate::bind::NOW)
            .max();
        // SQL gives such an aggregate to the enclosing query, which it makes a grouped one.
        if innermost.is_some_and(|id| id < self.block.first_column) {
            let construct = format_args!("{name} of only an enclosing query's columns");
            return Err(SqlError::unsupported(construct));
        }
        let clause = self.block.clause;
        if !clause.aggregates {
            let message = format!("aggregate functions are not allowed in {}", clause.name);
            return Err(SqlError::new("42803", message));
        }
        self.charge(self.block.measures.len() / 16)?;
        let ty = measure.ty;
        let mut known = self.block.measures.iter();
        if let Some((id, _)) = known.find(|(_, known)| *known == measure) {
            return Ok(result(&Expr::Column(*id, ty)));
        }
        let id = self.new_column()?;
        self.inherit_kind(id, passed_on(&measure));
        self.block.measures.push((id, measure));
        Ok(result(&Expr::Column(id, ty)))
    }

    /// The aggregate that `call` names, with its arguments bound in `clause`. For `arg_min` and
    /// `arg_max` it gives a packed row, which is described too.
    pub(super) fn measure(
        &mut self,
        name: &str,
        call: &ast::Function,
        clause: Clause,
    ) -> Result<(Measure, Option<ExtremeRow>), SqlError> {
        let ast::FunctionArguments::List(list) = &call.args else {
            return Err(SqlError::unsupported(call));
        };
        let distinct = list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct)
            || name == APPROX_COUNT_DISTINCT;
        let order = match &list.clauses[..] {
            [] => &[][..],
            [FunctionArgumentClause::OrderBy(terms)] => terms,
            _ => return Err(SqlError::unsupported(call)),
        };
        let mut order = self.sort_keys(clause, order)?;
        let is_percentile = name.starts_with("percentile_");
        let mut extreme_row = None;
        let (reducer, args, ty) = match (&list.args[..], &call.within_group[..]) {
            ([FunctionArg::Unnamed(FunctionArgExpr::Wildcard)], [])
                if name == "count" && !distinct =>
            {
                reducer(name, vec![Value::Boolean(true).into()])?
            }
            (args, []) if ExtremeRow::is_named(name) && order.is_empty() => {
                let row = ExtremeRow::new(name, self.terms_in(clause, &positional(args)?)?)?;
                reducer("min", vec![extreme_row.insert(row).argument().into()])?
            }
            (args, ordered) if name == APPROX_PERCENTILE && !distinct && order.is_empty() => {
                let value = ordered_value(name, call);
                syntax::refuse([(value.is_none() != ordered.is_empty(), &call.to_string())])?;
                let args = Vec::from_iter(value.into_iter().chain(positional(args)?));
                let (value, fraction) = approx_percentile(self.terms_in(clause, &args)?)?;
                order = vec![SortKey::ascending(value.clone())];
                (Reducer::PercentileDisc(fraction), vec![value], Type::Double)
            }
            (args, []) if !is_percentile => {
                reducer(name, self.terms_in(clause, &positional(args)?)?)?
            }
            (args @ [_], [term]) if is_percentile && !distinct && order.is_empty() => {
                let fraction = self.fraction(positional(args)?[0])?;
                let value = self.term_in(clause, &term.expr)?;
                let (reducer, value) = match name {
                    "percentile_disc" => (Reducer::PercentileDisc(fraction), value.settle()?),
                    _ if value.ty() == Some(Type::Interval) => {
                        return Err(SqlError::unsupported("percentile_cont of intervals"));
                    }
                    _ if !value.fits(Type::Double) => return Err(missing(name, &[value])),
                    _ => (Reducer::PercentileCont(fraction), value.to(Type::Double)?),
                };
                let ty = value.ty();
                order = vec![syntax::sort_key(term, value.clone())?];
                (reducer, vec![value], ty)
            }
            _ => return Err(SqlError::unsupported(call)),
        };
        args.iter().try_for_each(Expr::check_constants)?;
        if distinct {
            check_distinct(name, &args, &mut order)?;
        }
        match reducer {
            Reducer::Exact(_) | Reducer::Total { .. } => order.clear(),
            // PostgreSQL finds distinct values by sorting, and users rely on that order.
            _ if distinct => order.extend(args.iter().cloned().map(SortKey::ascending)),
            _ => {}
        }
        let filter = call.filter.as_ref().map(|filter| {
            let name = "FILTER";
            self.condition(Clause { name, ..clause }, filter)
        });
        let measure = Measure {
            reducer,
            args,
            filter: filter.transpose()?,
            distinct,
            order,
            ty,
        };
        Ok((measure, extreme_row))
    }

    pub(super) fn sort_keys(
        &mut self,
        clause: Clause,
        terms: &[ast::OrderByExpr],
    ) -> Result<Vec<SortKey>, SqlError> {
        let keys = terms.iter();
        keys.map(|term| syntax::sort_key(term, self.scalar(clause, &term.expr)?))
            .collect()
    }

    fn fraction(&mut self, written: &ast::Expr) -> Result<Option<f64>, SqlError> {
        let ty = self.term_in(Clause::of_rows("percentile"), written)?.ty();
        syntax::refuse([(
            ty.and_then(Type::element).is_some(),
            "an array of percentiles",
        )])?;
        checked_fraction(self.constant(written, Type::Double, "percentile")?)
    }
}

/// Checks a call with DISTINCT, and gives its `order` the types of its arguments.
fn check_distinct(name: &str, args: &[Expr], order: &mut [SortKey]) -> Result<(), SqlError> {
    args.iter().try_for_each(|arg| arg.ty().require_order())?;
    // These are computed from one value of each pair, so they cannot tell the pairs apart.
    if is_of_pairs(name) && args.len() == 1 {
        return Err(SqlError::unsupported(format_args!("{name} with DISTINCT")));
    }
    for key in order {
        if name == "string_agg" && matches!(key.expr.ty(), Type::Char(_)) {
            key.expr = key.expr.clone().cast(Type::Text);
        }
        if !args.contains(&key.expr) {
            let message =
                "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list";
            return Err(SqlError::new("42P10", message));
        }
    }
    Ok(())
}

/// What computes the aggregate `name`, its typed arguments, and the type of its result.
fn reducer(name: &str, args: Vec<Term>) -> Result<(Reducer, Vec<Expr>, Type), SqlError> {
    let parts = |measure: Measure| (measure.reducer, measure.args, measure.ty);
    let counted = (name == APPROX_COUNT_DISTINCT).then_some(crate::Function::Count);
    if let Some(function) = function_named(name).or(counted) {
        return plain_call(function, name, args).map(parts);
    }
    if is_of_pairs(name) {
        return of_pairs(name, args).map(parts);
    }
    match (
        name,
        &args[..],
        Variance::named(name).map(Reducer::Variance),
    ) {
        ("string_agg", [value, delimiter], _)
            if value.fits(Type::Text) && delimiter.fits(Type::Text) =>
        {
            let args: Result<_, _> = args.into_iter().map(|arg| arg.to(Type::Text)).collect();
            Ok((Reducer::StringAgg, args?, Type::Text))
        }
        ("array_agg", [Term::Typed(value, _)], _) => {
            let ty = array_of(value.ty())?;
            Ok((Reducer::ArrayAgg, vec![value.clone()], ty))
        }
        (_, [Term::Typed(value, _)], Some(reducer)) if value.ty().is_float() => Ok((
            reducer,
            vec![value.clone().cast(Type::Double)],
            Type::Double,
        )),
        (_, [Term::Typed(value, _)], Some(reducer)) if value.ty().is_exact() => {
            let value = value.clone().cast(Type::Numeric);
            Ok((reducer, vec![value], Type::Numeric))
        }
        _ => Err(missing(name, &args)),
    }
}
