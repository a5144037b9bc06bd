//! Plans a view for DataFusion, in the plainest way: filter each stream, join, filter, group.
//!
//! It starts from the view [as written](Written), so a mistake in how the cluster finds or runs a
//! join is not repeated here. Equalities only narrow the search: every condition is still tested.

use anyhow::{Context, Result, bail};
use arrow::array::{AsArray, UInt64Array};
use arrow::compute::take_record_batch;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{JoinType, TableReference};
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::functions_window::expr_fn::{dense_rank, rank, row_number};
use datafusion::logical_expr::{self as logical, ExprFunctionExt, cast, ident, lit};
use datafusion::prelude::{DataFrame, SessionContext};
use skewproof_query::{
    Comparison, Expr, Operator, RankFunction, Ranking, Shape, Stream, Type, View,
};
use skewproof_sql::{Rebind, Written};

use super::aggregates;
use super::scalar::{all, column, column_name, key, value};

/// One use of a stream, or several that have been joined.
struct Part {
    frame: DataFrame,
    /// Of the wide row.
    columns: Vec<usize>,
}

/// The rows of `view` over the streams in `context`.
pub async fn plan(
    context: &SessionContext,
    catalog: &skewproof_query::Catalog,
    view: &View,
    now_micros: i64,
) -> Result<DataFrame> {
    let written = view.as_written(catalog, now_micros)?;
    let unnests = view
        .inputs()
        .flat_map(|it| it.branch)
        .any(|it| !it.unnested.is_empty());
    anyhow::ensure!(
        view.ordering.is_none() && !unnests && written.aggregates.iter().all(aggregates::is_known),
        "the reference has no ordered windows, sets of values or lists, and no exact percentiles but those of doubles"
    );
    let mut groups = group(combinations(context, &written).await?, &written)?;
    if let Some(having) = &written.having {
        groups = groups.filter(value(having))?;
    }
    let outputs = written.outputs.iter().zip(&view.columns);
    Ok(groups.select(outputs.map(|(expr, output)| shown(expr).alias(&output.name)))?)
}

/// An output. One that Arrow has no type for is compared and printed as its text.
fn shown(expr: &Expr) -> logical::Expr {
    match expr.ty().is_stored() {
        true => value(expr),
        false => value(&Expr::Call(Operator::Cast, vec![expr.clone()], Type::Text)),
    }
}

/// The wide rows that meet every condition.
async fn combinations(context: &SessionContext, written: &Written) -> Result<DataFrame> {
    let (mut parts, mut across, mut first) = (Vec::new(), written.conditions.clone(), 0);
    for stream in &written.streams {
        let rows = match stream.is_union() {
            true => union(context, stream).await?,
            false => scan(context, stream).await?,
        };
        let mut part = Part {
            frame: rows.select(numbered((0..stream.columns.len()).map(column), first))?,
            columns: (first..first + stream.columns.len()).collect(),
        };
        first += stream.columns.len();
        let own = across.extract_if(.., |test| part.holds(test)).collect();
        part.frame = filter(part.frame, own)?;
        parts.push(part);
    }
    let mut equalities: Vec<_> = across.iter().flat_map(equalities).collect();
    // DataFusion would compare the bytes of a type that is not stored, and tell 1.0 from 1.00.
    let is_key = |side: &&Expr| !side.columns().is_empty() && side.ty().is_stored();
    equalities.retain(|sides| sides.iter().all(is_key));
    let mut joined = parts.drain(..1).next().context("a view has no stream")?;
    while !parts.is_empty() {
        let is_linked = |part: &Part| !joined.links(part, &equalities).is_empty();
        let next = parts.iter().position(is_linked).unwrap_or(0);
        joined = joined.join(parts.remove(next), &equalities)?;
    }
    filter(joined.frame, across)
}

/// A stream's records, with their columns numbered from 0.
async fn scan(context: &SessionContext, stream: &Stream) -> Result<DataFrame> {
    let table = context.table(TableReference::bare(&*stream.name)).await?;
    let names = stream.columns.iter().map(|column| ident(&column.name));
    Ok(table.select(numbered(names, 0))?)
}

/// The same for a union.
async fn union(context: &SessionContext, stream: &Stream) -> Result<DataFrame> {
    let mut all: Option<DataFrame> = None;
    for branch in &stream.branches {
        let rows = scan(context, &branch.stream).await?;
        let mut rows = filter(rows, branch.filter.iter().cloned().collect())?;
        if let Some(copies) = branch.copies {
            rows = repeated(context, rows, copies).await?;
        }
        let rows = rows.select(numbered(branch.outputs.iter().map(value), 0))?;
        all = Some(match all {
            Some(earlier) => earlier.union(rows)?,
            None => rows,
        });
    }
    all.context("a union has no branch")
}

/// Each of `rows` as often as its column `copies` says.
async fn repeated(context: &SessionContext, rows: DataFrame, copies: usize) -> Result<DataFrame> {
    let mut batches = rows.clone().collect().await?;
    for batch in &mut batches {
        let counts = batch.column(copies).as_primitive::<Int64Type>().iter();
        let picked = (0..)
            .zip(counts)
            .flat_map(|(row, count)| (0..count.unwrap_or(0)).map(move |_| row));
        *batch = take_record_batch(batch, &UInt64Array::from_iter_values(picked))?;
    }
    match batches.is_empty() {
        true => Ok(rows),
        false => Ok(context.read_batches(batches)?),
    }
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
    if let Shape::Ranked(ranking) = written.shape {
        return leaders(combinations, written, ranking);
    }
    let calls = written.aggregates.iter().zip(written.keys.len()..);
    let arguments = written.aggregates.iter().map(aggregates::argument);
    let partial = calls
        .clone()
        .map(|(call, index)| aggregates::gather(call, column(index)));
    let finished = calls.map(|(call, index)| aggregates::finish(call, column(index)));
    let by = (0..written.keys.len()).map(column);
    // DataFusion needs something to compute, even for a total without aggregates.
    let partial = partial.chain([count(lit(1))]);
    Ok(combinations
        .select(numbered(keys.chain(arguments), 0))?
        .aggregate(by.clone().collect(), numbered(partial, written.keys.len()))?
        .select(numbered(by.chain(finished), 0))?)
}

/// The rows that a ranked view keeps: the keys, then the packed row and its rank.
fn leaders(combinations: DataFrame, written: &Written, ranking: Ranking) -> Result<DataFrame> {
    let row = written
        .aggregates
        .first()
        .and_then(|it| it.argument.as_ref());
    let Some(row @ Expr::Call(pack, fields, ty)) = row else {
        bail!("a ranked view has no packed row");
    };
    let peers = Expr::Call(*pack, fields[..=ranking.peer_fields].to_vec(), *ty);
    let (keys, values) = (written.keys.len(), [value(row), value(&peers)]);
    let over = |function: logical::Expr, order: usize| {
        let partition = function.partition_by((0..keys).map(column).collect());
        let call = partition.order_by(vec![column(order).sort(true, false)]);
        anyhow::Ok(cast(call.build()?, DataType::Int64))
    };
    let position = over(row_number(), keys)?;
    let rank = match ranking.function {
        RankFunction::RowNumber => position.clone(),
        RankFunction::Rank => over(rank(), keys + 1)?,
        RankFunction::DenseRank => over(dense_rank(), keys + 1)?,
    };
    let is_kept =
        (column(keys + 1).lt_eq(lit(ranking.limit))).and(column(keys + 2).gt(lit(ranking.offset)));
    Ok(combinations
        .select(numbered(written.keys.iter().map(key).chain(values), 0))?
        .select(numbered((0..=keys).map(column).chain([rank, position]), 0))?
        .filter(is_kept)?)
}

fn numbered(values: impl Iterator<Item = logical::Expr>, first: usize) -> Vec<logical::Expr> {
    let named = |(value, index): (logical::Expr, _)| value.alias(column_name(index));
    values.zip(first..).map(named).collect()
}
