//! `TUMBLE(t, time, size)` and `HOP(t, time, slide, size)` in FROM, which give each row of `t` once
//! for every window that holds its time, with the columns `window_start` and `window_end`.
//!
//! A tumbling window is a `date_bin`. A row's hopping windows start with the slide that it lies in and
//! with those just before, so they are a UNION ALL with a branch for each. Neither stores anything.

use sqlparser::ast::{self, FunctionArg, FunctionArgExpr, TableAlias, TableFactor};

use crate::bind::Binder;

use crate::{SqlError, Type, Value, syntax};

/// Every record is handled once for each window that it is in.
const MAX_WINDOWS_OF_A_ROW: i128 = 64;

/// The subquery that `factor` stands for, if it is one of these functions or of those for [metrics](crate::metrics).
pub(crate) fn as_subquery(factor: &TableFactor) -> Result<Option<TableFactor>, SqlError> {
    let of_metrics = crate::metrics::as_subquery(factor)?.map(|(it, _)| it);
    Ok(of_metrics.or(as_subquery_of_dates(factor, |_, _| Ok(false))?))
}

/// The same for these functions alone, given a test of whether a column of some rows is a DATE. That then stands for midnight in UTC.
pub(crate) fn as_subquery_of_dates(
    factor: &TableFactor,
    is_date: impl FnOnce(&ast::Select, &ast::Expr) -> Result<bool, SqlError>,
) -> Result<Option<TableFactor>, SqlError> {
    let (name, args, alias) = match factor {
        TableFactor::Table {
            name,
            args: Some(args),
            alias,
            with_ordinality: false,
            ..
        } if syntax::is_plain_table(factor) => (name, &args.args, alias),
        TableFactor::TableFunction {
            expr: ast::Expr::Function(call),
            alias,
        } if let ast::FunctionArguments::List(list) = &call.args => (&call.name, &list.args, alias),
        _ => return Ok(None),
    };
    let function = syntax::relation_name(name).unwrap_or_default();
    let usage = match function.as_str() {
        "tumble" => "TUMBLE takes a relation, its time column, a size and perhaps an offset",
        "hop" => "HOP takes a relation, its time column, a slide, a size and perhaps an offset",
        "session" => return Err(SqlError::unsupported("a SESSION window")),
        _ => return Ok(None),
    };
    let misused = || SqlError::new("42883", usage);
    let args = Option::<Vec<_>>::from_iter(args.iter().map(argument)).ok_or_else(misused)?;
    let [table, time, lengths @ ..] = &args[..] else {
        return Err(misused());
    };
    let lengths: Vec<_> = lengths
        .iter()
        .map(|it| micros(it))
        .collect::<Result<_, _>>()?;
    let (slide, size, offset) = match (function.as_str(), &lengths[..]) {
        ("tumble", &[size]) => (size, size, 0),
        ("tumble", &[size, offset]) => (size, size, offset),
        ("hop", &[slide, size]) => (slide, size, 0),
        ("hop", &[slide, size, offset]) => (slide, size, offset),
        _ => return Err(misused()),
    };
    let relation = match table {
        ast::Expr::Identifier(name) => std::slice::from_ref(name),
        ast::Expr::CompoundIdentifier(parts) => parts,
        _ => &[],
    };
    let (own_name, time) = relation.last().zip(column(time)).ok_or_else(misused)?;
    let (rows, mut time) = (
        syntax::select_from(relation.to_vec().into())?,
        ast::Expr::Identifier(time.clone()),
    );
    if is_date(&rows, &time)? {
        let midnight = ast::DataType::Timestamp(None, ast::TimezoneInfo::None);
        time = ast::Expr::AtTimeZone {
            timestamp: Box::new(syntax::cast_as(time, midnight)),
            time_zone: Box::new(ast::Expr::value(ast::Value::SingleQuotedString(
                "UTC".into(),
            ))),
        };
    }
    let alias = alias.clone().unwrap_or_else(|| TableAlias {
        explicit: true,
        name: own_name.clone(),
        columns: Vec::new(),
        at: None,
    });
    Ok(Some(TableFactor::Derived {
        lateral: false,
        subquery: Box::new(windows(&rows, &time, slide, size, offset)?),
        alias: Some(alias),
        sample: None,
    }))
}

/// The query for windows of these lengths, in microseconds.
fn windows(
    rows: &ast::Select,
    time: &ast::Expr,
    slide: i128,
    size: i128,
    offset: i128,
) -> Result<ast::Query, SqlError> {
    if slide <= 0 || size <= 0 {
        return Err(SqlError::new(
            "22023",
            "a window's size and slide must be above zero",
        ));
    }
    let too_many = format!("a window that is more than {MAX_WINDOWS_OF_A_ROW} slides long");
    syntax::refuse([(size > slide * MAX_WINDOWS_OF_A_ROW, too_many.as_str())])?;
    let text = |text: String| ast::Expr::value(ast::Value::SingleQuotedString(text));
    let interval = |micros: i128| {
        let ty = ast::DataType::Interval {
            fields: None,
            precision: None,
        };
        syntax::cast_as(text(format!("{micros} microseconds")), ty)
    };
    let binary = |left: &ast::Expr, op, right| ast::Expr::BinaryOp {
        left: Box::new(left.clone()),
        op,
        right: Box::new(right),
    };
    // Every session has the same windows. A TIMESTAMP ignores the offset.
    let origin = text(format!("{}+00", Value::Timestamp((offset % slide) as i64)));
    let latest = syntax::call("date_bin", &[&interval(slide), time, &origin]);
    let moved = |micros| match micros {
        0 => latest.clone(),
        _ => binary(&latest, ast::BinaryOperator::Plus, interval(micros)),
    };
    let branch = |earlier: i128| {
        let (start, end, mut select) = (
            moved(-earlier * slide),
            moved(size - earlier * slide),
            rows.clone(),
        );
        select.selection = Some(match (earlier + 1) * slide <= size {
            true => ast::Expr::IsNotNull(Box::new(time.clone())),
            false => binary(time, ast::BinaryOperator::Lt, end.clone()),
        });
        for (expr, name) in [(start, "window_start"), (end, "window_end")] {
            select.projection.push(ast::SelectItem::ExprWithAlias {
                expr,
                alias: name.into(),
            });
        }
        ast::SetExpr::Select(Box::new(select))
    };
    syntax::union_all((0..(size + slide - 1) / slide).map(branch)).map(syntax::query_of)
}

fn argument(arg: &FunctionArg) -> Option<&ast::Expr> {
    match arg {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    }
}

/// A column's name, which may be written as `DESCRIPTOR(name)`.
fn column(written: &ast::Expr) -> Option<&ast::Ident> {
    match written {
        ast::Expr::Identifier(name) => Some(name),
        ast::Expr::Function(call)
            if syntax::relation_name(&call.name).is_ok_and(|name| name == "descriptor")
                && let ast::FunctionArguments::List(list) = &call.args
                && let [only] = &list.args[..] =>
        {
            column(argument(only)?)
        }
        _ => None,
    }
}

fn micros(length: &ast::Expr) -> Result<i128, SqlError> {
    match Binder::constant(length, Type::Interval, "a window's length")? {
        Value::Interval(interval) if interval.months == 0 => Ok(interval.span()),
        _ => Err(SqlError::unsupported(format_args!("a window of {length}"))),
    }
}
