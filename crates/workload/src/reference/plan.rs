//! Plans a view for DataFusion, in the plainest way: filter each stream, join, filter, group.
//!
//! It starts from the view [as written](Written), so a mistake in how the cluster finds or runs a
//! join is not repeated here. Equalities only narrow the search: every condition is still tested.

use anyhow::{Context, Result};
use datafusion::common::{JoinType, TableReference};
use datafusion::logical_expr::{self as logical, ident};
use datafusion::prelude::{DataFrame, SessionContext};
use skewproof_query::{Comparison, Expr, Operator, Shape, View, Written};

use super::aggregates;
use super::scalar::{all, column, column_name, key, value};

/// One use of a stream, or several that have been joined.
struct Part {
    frame: DataFrame,
    /// Of the wide row.
    columns: Vec<usize>,
}

/// The rows of `view` over the streams in `context`.
pub async fn plan(context: &SessionContext, view: &View, now_micros: i64) -> Result<DataFrame> {
    let written = view.as_written(now_micros)?;
    let mut groups = group(combinations(context, &written).await?, &written)?;
    if let Some(having) = &written.having {
        groups = groups.filter(value(having))?;
    }
    let outputs = written.outputs.iter().zip(&view.columns);
    Ok(groups.select(outputs.map(|(expr, output)| value(expr).alias(&output.name)))?)
}

/// The wide rows that meet every condition.
async fn combinations(context: &SessionContext, written: &Written) -> Result<DataFrame> {
    let (mut parts, mut across, mut first) = (Vec::new(), written.conditions.clone(), 0);
    for stream in &written.streams {
        let table = context.table(TableReference::bare(&*stream.name)).await?;
        let names = stream.columns.iter().map(|column| ident(&column.name));
        let mut part = Part {
            frame: table.select(numbered(names, first))?,
            columns: (first..first + stream.columns.len()).collect(),
        };
        first += stream.columns.len();
        let own = across.extract_if(.., |test| part.holds(test)).collect();
        part.frame = filter(part.frame, own)?;
        parts.push(part);
    }
    let mut equalities: Vec<_> = across.iter().flat_map(equalities).collect();
    equalities.retain(|sides| sides.iter().all(|side| !side.columns().is_empty()));
    let mut joined = parts.drain(..1).next().context("a view has no stream")?;
    while !parts.is_empty() {
        let is_linked = |part: &Part| !joined.links(part, &equalities).is_empty();
        let next = parts.iter().position(is_linked).unwrap_or(0);
        joined = joined.join(parts.remove(next), &equalities)?;
    }
    filter(joined.frame, across)
}

impl Part {
    fn holds(&self, expr: &Expr) -> bool {
        expr.columns()
            .iter()
            .all(|index| self.columns.contains(index))
    }

    /// The equalities between one of its streams and `other`, each with its own side first.
    fn links<'a>(&self, other: &Self, equalities: &[Equality<'a>]) -> Vec<Equality<'a>> {
        let either_way = equalities.iter().flat_map(|&[a, b]| [[a, b], [b, a]]);
        either_way
            .filter(|[ours, theirs]| self.holds(ours) && other.holds(theirs))
            .collect()
    }

    fn join(self, other: Self, equalities: &[Equality]) -> Result<Self> {
        let links = self.links(&other, equalities);
        let (mut left, mut right, mut on) = (self.frame, other.frame, Vec::new());
        for [ours, theirs] in links {
            let name = |side| format!("{side} key {} after {}", on.len(), self.columns.len());
            left = left.with_column(&name("left"), key(ours))?;
            right = right.with_column(&name("right"), key(theirs))?;
            on.push(ident(name("left")).eq(ident(name("right"))));
        }
        Ok(Self {
            frame: left.join_on(right, JoinType::Inner, on)?,
            columns: [self.columns, other.columns].concat(),
        })
    }
}

type Equality<'a> = [&'a Expr; 2];

/// The equalities that hold wherever `condition` does.
fn equalities(condition: &Expr) -> Vec<Equality<'_>> {
    let Expr::Call(operator, args, _) = condition else {
        return Vec::new();
    };
    match (operator, &args[..]) {
        (Operator::Compare(Comparison::Equal), [a, b]) => vec![[a, b]],
        (Operator::And, _) => args.iter().flat_map(equalities).collect(),
        (Operator::Or, [first, others @ ..]) => {
            let mut common = equalities(first);
            // The rest of its branch may be what keeps it from failing.
            common.retain(|[a, b]| !a.can_fail() && !b.can_fail());
            for branch in others.iter().map(equalities) {
                common.retain(|&[a, b]| branch.contains(&[a, b]) || branch.contains(&[b, a]));
            }
            common
        }
        _ => Vec::new(),
    }
}

fn filter(frame: DataFrame, conditions: Vec<Expr>) -> Result<DataFrame> {
    if conditions.is_empty() {
        return Ok(frame);
    }
    Ok(frame.filter(all(conditions))?)
}

/// Rows of the keys followed by the aggregates.
fn group(combinations: DataFrame, written: &Written) -> Result<DataFrame> {
    let keys = written.keys.iter().map(key);
    if written.shape == Shape::Bag {
        return Ok(combinations.select(numbered(keys, 0))?);
    }
    let calls = written.aggregates.iter().zip(written.keys.len()..);
    let arguments = written.aggregates.iter().map(aggregates::argument);
    let partial = calls
        .clone()
        .map(|(call, index)| aggregates::gather(call, column(index)));
    let finished = calls.map(|(call, index)| aggregates::finish(call, column(index)));
    let by = (0..written.keys.len()).map(column);
    Ok(combinations
        .select(numbered(keys.chain(arguments), 0))?
        .aggregate(by.clone().collect(), numbered(partial, written.keys.len()))?
        .select(numbered(by.chain(finished), 0))?)
}

fn numbered(values: impl Iterator<Item = logical::Expr>, first: usize) -> Vec<logical::Expr> {
    let named = |(value, index): (logical::Expr, _)| value.alias(column_name(index));
    values.zip(first..).map(named).collect()
}
