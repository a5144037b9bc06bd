//! The functions that return sets, in FROM or in the select list, and scalar functions in FROM.

use sqlparser::ast::{self, BinaryOperator, TableFactor};

use super::expressions::positional;
use super::from::aliased;
use super::{Clause, Planner};
use crate::bind::functions::missing;
use crate::bind::term::{Term, unify};
use crate::bind::{Named, Scope, json, operators};
use crate::expr::KEYWORDS;
use crate::plan::{Plan, SetCall, SetFunction};
use crate::{Expr, Operator, SqlError, Type, Value, syntax};

const IN_FROM: &str = "functions in FROM";

pub(crate) fn returns_set(name: &str) -> bool {
    matches!(name, "generate_series" | "generate_subscripts" | "unnest")
        || json::opener(name).is_some()
}

impl Planner<'_> {
    pub(super) fn set_call_in_expression(
        &mut self,
        name: &str,
        args: &[&ast::Expr],
    ) -> Result<Expr, SqlError> {
        let clause = self.block.clause;
        if !clause.sets {
            let construct = format_args!("the set-returning function {name} in {}", clause.name);
            return Err(SqlError::unsupported(construct));
        }
        let inner = Clause {
            name: "the arguments of another",
            sets: false,
            ..clause
        };
        let args = self.terms_in(inner, args)?;
        let [(call, value)] = <[_; 1]>::try_from(self.set_calls(name, args)?).map_err(|_| {
            SqlError::unsupported(format_args!("{name} with several columns outside FROM"))
        })?;
        let mut calls = self.block.set_calls.iter();
        let same =
            calls.find(|known| (&known.function, &known.args) == (&call.function, &call.args));
        let column = same.map_or(call.column, |known| known.column);
        if column == call.column {
            self.count_relation()?;
            self.block.set_calls.push(call);
        }
        Ok(value.expr.substitute(&mut |_, ty| Expr::Column(column, ty)))
    }

    /// Refuses a set inside a conditional, which would produce its rows whatever the condition.
    pub(super) fn check_set_calls(&self, outputs: &[Named]) -> Result<(), SqlError> {
        let calls = &self.block.set_calls;
        let is_call = |id| calls.iter().any(|call| call.column == id);
        let hides_call = |node: &Expr| {
            matches!(node, Expr::Call(Operator::Case | Operator::Coalesce, ..))
                && node.nodes().filter_map(Expr::as_column).any(is_call)
        };
        let mut nodes = outputs.iter().flat_map(|output| output.expr.nodes());
        syntax::refuse([(
            !calls.is_empty() && nodes.any(hides_call),
            "a set-returning function in CASE or COALESCE",
        )])
    }

    pub(super) fn function_in_from(
        &mut self,
        factor: &TableFactor,
    ) -> Result<(Plan, Scope), SqlError> {
        let Written {
            name,
            args,
            alias,
            with_ordinality,
        } = Written::of(factor)?;
        if name == "pg_get_keywords" && args.is_empty() && !with_ordinality {
            let (plan, word) = self.keywords()?;
            return Ok((plan, aliased(name, alias.as_ref(), vec![word])?));
        }
        let (mut calls, mut scalars, mut columns) = (Vec::new(), Vec::new(), Vec::new());
        if returns_set(&name) {
            let args = self.terms_in(Clause::of_rows(IN_FROM), &args)?;
            (calls, columns) = self.set_calls(&name, args)?.into_iter().unzip();
        } else {
            let value = self.scalar(Clause::of_rows(IN_FROM), &syntax::call(&name, &args))?;
            let id = self.new_column()?;
            self.inherit_kind(id, [&value]);
            columns.push(Named::new(&name, Expr::Column(id, value.ty())));
            scalars.push((id, value));
        }
        // A function with one column gives it the name of its alias.
        let whole = match (alias, &mut columns[..]) {
            (Some(alias), [only]) if only.name == name => {
                only.name = syntax::name(&alias.name);
                None
            }
            (Some(alias), [only]) if alias.columns.is_empty() && !with_ordinality => {
                Some(Named::new(syntax::name(&alias.name), only.expr.clone()))
            }
            _ => None,
        };
        let ordinality = with_ordinality.then(|| self.new_column()).transpose()?;
        columns
            .extend(ordinality.map(|id| Named::new("ordinality", Expr::Column(id, Type::BigInt))));
        let plan = if calls.is_empty() {
            scalars.extend(ordinality.map(|id| (id, Expr::Literal(Value::Int(1), Type::BigInt))));
            Plan::default().map(scalars)
        } else {
            Plan::Expand {
                input: Box::default(),
                calls,
                ordinality,
            }
        };
        let mut scope = aliased(name, alias.as_ref(), columns)?;
        scope.synonyms.extend(whole);
        Ok((plan, scope))
    }

    /// The rows and the only column of `pg_get_keywords()`: the words that a name must not be
    /// without quotes, which is what JDBC asks it for.
    fn keywords(&mut self) -> Result<(Plan, Named), SqlError> {
        let id = self.new_column()?;
        let row = |word: &str| vec![Expr::Literal(word.into(), Type::Text)];
        let plan = Plan::Values {
            columns: vec![id],
            rows: KEYWORDS.split(' ').map(row).collect(),
        };
        Ok((plan, Named::new("word", Expr::Column(id, Type::Text))))
    }

    /// A call for each column of a function, with that column.
    fn set_calls(
        &mut self,
        name: &str,
        args: Vec<Term>,
    ) -> Result<Vec<(SetCall, Named)>, SqlError> {
        let mut calls = Vec::new();
        if let (Some(arrays), [document]) = (json::opener(name), &args[..])
            && document.fits(Type::Jsonb)
        {
            for &array in arrays {
                let parts = Expr::call(
                    Operator::Json(array),
                    vec![document.clone().to(Type::Jsonb)?],
                    json::TEXTS,
                );
                let (call, ty) = self.set_call("unnest", vec![parts.into()])?;
                let name = match (array, arrays) {
                    (crate::JsonFunction::Keys, [_]) => name,
                    (crate::JsonFunction::Keys, _) => "key",
                    _ => "value",
                };
                let column = Named::new(
                    name,
                    Expr::Column(call.column, ty).cast(json::part_type(array)),
                );
                calls.push((call, column));
            }
            return Ok(calls);
        }
        // `unnest(a, b)` takes its arrays side by side.
        let arguments = match name {
            "unnest" if args.len() > 1 => args.into_iter().map(|arg| vec![arg]).collect(),
            _ => vec![args],
        };
        for args in arguments {
            let declared = args.first().map(Term::passed_on).unwrap_or_default();
            let (call, ty) = self.set_call(name, args)?;
            let column = Named {
                declared,
                ..Named::new(name, Expr::Column(call.column, ty))
            };
            calls.push((call, column));
        }
        Ok(calls)
    }

    /// A call, and the type of its values.
    fn set_call(&mut self, name: &str, args: Vec<Term>) -> Result<(SetCall, Type), SqlError> {
        let missing = missing(name, &args);
        let resolved = match (name, &args[..]) {
            ("unnest", [Term::Typed(array, _)]) => (array.ty().element())
                .map(|element| (SetFunction::Unnest, vec![array.clone()], element)),
            ("generate_series", [_, _] | [_, _, _]) => series(args, &missing)?,
            ("generate_subscripts", [_, _]) => {
                let bound = |name| crate::bind::functions::call(name, args.clone());
                series(vec![bound("array_lower")?, bound("array_upper")?], &missing)?
            }
            _ => None,
        };
        let (function, args, ty) = resolved.ok_or(missing)?;
        args.iter().try_for_each(Expr::check_constants)?;
        let call = SetCall {
            column: self.new_column()?,
            function,
            args,
        };
        if call.function == SetFunction::Unnest {
            self.inherit_kind(call.column, &call.args);
        }
        Ok((call, ty))
    }
}

/// A function in FROM.
struct Written<'a> {
    name: String,
    args: Vec<&'a ast::Expr>,
    alias: &'a Option<ast::TableAlias>,
    with_ordinality: bool,
}

impl<'a> Written<'a> {
    fn of(factor: &'a TableFactor) -> Result<Self, SqlError> {
        let unnest = ast::ObjectName::from(vec![ast::Ident::new("unnest")]);
        let (function, args, alias, with_ordinality) = match factor {
            TableFactor::Table {
                name,
                alias,
                args: Some(args),
                with_ordinality,
                ..
            } if syntax::is_plain_table(factor) => {
                (name, positional(&args.args)?, alias, with_ordinality)
            }
            TableFactor::Function {
                name,
                args,
                alias,
                with_ordinality,
                lateral: _,
            } => (name, positional(args)?, alias, with_ordinality),
            TableFactor::UNNEST {
                alias,
                array_exprs,
                with_offset: false,
                with_offset_alias: None,
                with_ordinality,
            } => (
                &unnest,
                array_exprs.iter().collect(),
                alias,
                with_ordinality,
            ),
            other => return Err(SqlError::unsupported(format_args!("{other} in FROM"))),
        };
        let name = syntax::name_in("pg_catalog", function)?;
        Ok(Self {
            name,
            args,
            alias,
            with_ordinality: *with_ordinality,
        })
    }
}

/// `generate_series` of integers, decimals or times. `None` if it does not take such arguments.
fn series(
    mut args: Vec<Term>,
    missing: &SqlError,
) -> Result<Option<(SetFunction, Vec<Expr>, Type)>, SqlError> {
    let is_of_times = args.iter().any(|arg| arg.ty().is_some_and(Type::is_time))
        || args.get(2).and_then(Term::ty) == Some(Type::Interval);
    let (args, ty) = if is_of_times {
        let step = args.pop().filter(|step| step.fits(Type::Interval));
        let (Some(step), 2) = (step, args.len()) else {
            return Ok(None);
        };
        let ty = match unify(args.clone(), |_, _| missing.clone())?.1 {
            _ if args.iter().all(|end| end.ty().is_none()) => Type::TimestampTz,
            Type::Date => Type::TimestampTz,
            other => other,
        };
        let ends = args.into_iter().map(|end| end.to(ty));
        let args: Result<_, _> = ends.chain([step.to(Type::Interval)]).collect();
        (args?, ty)
    } else {
        args.resize(3, Value::Int(1).into());
        match unify(args, |_, _| missing.clone())? {
            (args, ty) if ty.is_exact() => (args, ty),
            _ => return Ok(None),
        }
    };
    let step = args[2].ty();
    let operands = [Expr::Column(0, ty), Expr::Column(1, step)].map(Term::from);
    let [value, step_value] = operands;
    let next = operators::binary(&BinaryOperator::Plus, value, step_value)?.to(ty)?;
    let zero = Value::parse("0", step)?;
    Ok(Some((SetFunction::Series { next, zero }, args, ty)))
}
