//! Prometheus's metrics in SQL: a stream of samples, and `rate`, `increase` and `histogram_quantile` in FROM.
//!
//! Each is only a short way to write ordinary statements and subqueries. `docs/using/metrics.md` describes them.

mod released;

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use sqlparser::ast::{self, FunctionArg, FunctionArgExpr, TableAlias, TableFactor};

use crate::bind::Binder;
use crate::plan::{Environment, Plan, Relation, Source};
use crate::syntax::quoted;
use crate::{SqlError, Stream, Type, Value, View, syntax, tokens, walk};

/// Those of a stream of samples, and of its view.
pub(crate) const COLUMNS: [&str; 4] = ["ts", "name", "labels", "value"];
/// The view of samples drops old ones in this many steps for each window.
const STEPS: i64 = 12;
/// An interval ends this long before now, since later samples may be on their way. By default Prometheus keeps
/// one for up to 5 s, and its time is that at which its scrape began.
pub(crate) const DELAY_SECONDS: i64 = 9;
/// A user's own window may lack the delay. An interval of this length, which that hardly changes, may still take all of it.
const LONG_SECONDS: i64 = 60 * DELAY_SECONDS;
/// A bucket whose `le` is not such a number is ignored, as in Prometheus. None of these is too large for a double.
const BOUND: &str = "^[+-]?([Ii]nf(inity)?|([0-9]{1,40}([.][0-9]{0,40})?|[.][0-9]{1,40})([eE][+-]?[0-9]{1,2})?\
    |[0-9]{1,200}[0-9]{0,108}|0[.][0-9]{1,200}[0-9]{0,107}|[0-9]([.][0-9]{0,20})?[eE][+-]?([12][0-9][0-9]|30[0-7])|1([.]([0-6][0-9]*|7([0-8][0-9]*)?|7976931348623157))?[eE][+]?308)$";

/// The statements for a view of samples that keeps `micros`, and for the stream that it reads, which comes first.
/// They say IF NOT EXISTS so that a dump of every definition can be run again.
pub(crate) fn definitions(name: &str, micros: i64) -> [(String, String); 2] {
    let sent = format!("{name}_sent");
    let (view, stream) = (quoted(name), quoted(&sent));
    let create_stream = format!(
        "CREATE STREAM IF NOT EXISTS {stream} (ts TIMESTAMPTZ NOT NULL, name TEXT NOT NULL, labels TEXT NOT NULL, \
         value DOUBLE PRECISION) WITH (retention = '{} seconds')",
        micros / 500_000
    );
    let query = window_query(&sent, micros, DELAY_SECONDS);
    let create_view = format!("CREATE MATERIALIZED VIEW IF NOT EXISTS {view} AS {query}");
    [(sent, create_stream), (name.into(), create_view)]
}

/// The query of a view that keeps the samples of the stream `sent` for `micros`, and `more_seconds`.
pub(crate) fn window_query(sent: &str, micros: i64, more_seconds: i64) -> String {
    let (stream, step) = (quoted(sent), micros / STEPS);
    format!(
        "SELECT ts, name, labels::jsonb AS labels, max(value) AS value \
         FROM {stream} WHERE ts >= date_bin('{} seconds', now(), TIMESTAMP '2000-01-01') - INTERVAL '{} seconds' \
         GROUP BY ts, name, {stream}.labels",
        (step / 1_000_000).max(1),
        micros / 1_000_000 + more_seconds
    )
}

/// The microseconds of the first interval in `query`. In a [`window_query`] that is how far back it reaches.
pub(crate) fn first_interval(query: &ast::Query) -> Option<i64> {
    let search = walk::expressions(query, |expr| match expr {
        ast::Expr::Interval(_) => ControlFlow::Break(Binder::duration(expr, "a window")),
        _ => ControlFlow::Continue(()),
    });
    match search.break_value()? {
        Ok(Value::Int(micros @ 1..)) => Some(micros),
        _ => None,
    }
}

/// The window that `CREATE STREAM ... WITH (metrics = ...)` asks for, if it has that option.
pub(crate) fn window(
    options: &[ast::SqlOption],
    has_columns: bool,
) -> Result<Option<i64>, SqlError> {
    let value = options.iter().find_map(|option| match option {
        ast::SqlOption::KeyValue { key, value } if syntax::name(key) == "metrics" => Some(value),
        _ => None,
    });
    let invalid = |why| Err(SqlError::new("22023", why));
    match value
        .map(|it| Binder::duration(it, "metrics"))
        .transpose()?
    {
        None => Ok(None),
        _ if has_columns || options.len() > 1 => {
            invalid("a stream of metrics takes no columns and no other option")
        }
        Some(Value::Int(micros @ 10_000_000..)) => Ok(Some(micros)),
        Some(_) => invalid("metrics must be a window of at least 10 seconds"),
    }
}

/// The subquery that `factor` stands for, if it is one of these functions, and its interval in seconds.
pub(crate) fn as_subquery(factor: &TableFactor) -> Result<Option<(TableFactor, f64)>, SqlError> {
    let TableFactor::Table {
        name,
        args: Some(args),
        alias,
        with_ordinality: false,
        ..
    } = factor
    else {
        return released::renewed(factor);
    };
    let function = syntax::relation_name(name).unwrap_or_default();
    let more = match function.as_str() {
        _ if !syntax::is_plain_table(factor) => return Ok(None),
        "rate" | "increase" => "",
        "histogram_quantile" => ", a quantile from 0 to 1, and perhaps the labels to group by",
        _ => return Ok(None),
    };
    let misused = || {
        let usage =
            format!("{function} takes a relation of samples, a metric's name, an interval{more}");
        SqlError::new("42883", usage)
    };
    let args = args.args.iter().map(|arg| match arg {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Ok(expr),
        _ => Err(misused()),
    });
    let args: Vec<_> = args.collect::<Result<_, _>>()?;
    let [
        samples @ (ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_)),
        metric,
        range,
        rest @ ..,
    ] = &args[..]
    else {
        return Err(misused());
    };
    let text = |written| match Binder::constant(written, Type::Text, &function)? {
        Value::Text(text) => Ok(text),
        _ => Err(misused()),
    };
    let seconds = match Binder::constant(range, Type::Interval, &function)? {
        Value::Interval(it) if it.months == 0 && it.span() > 0 => it.span() as f64 / 1e6,
        _ => return Err(misused()),
    };
    let (samples, metric) = (samples.to_string(), literal(&text(metric)?));
    let growth = |divisor| growth(&samples, &metric, seconds, divisor);
    let sql = match (function.as_str(), rest) {
        ("rate", []) => growth(seconds),
        ("increase", []) => growth(1.0),
        ("histogram_quantile", [quantile, labels @ ..]) => {
            let Value::Double(quantile @ 0.0..=1.0) =
                Binder::constant(quantile, Type::Double, &function)?
            else {
                return Err(misused());
            };
            let labels: Vec<_> = labels.iter().map(|it| text(it)).collect::<Result<_, _>>()?;
            interpolation(
                &growth(1.0),
                quantile,
                &Vec::from_iter(labels.iter().map(|it| &**it)),
            )
        }
        _ => return Err(misused()),
    };
    let own = TableAlias {
        explicit: true,
        name: quoted(&function),
        columns: Vec::new(),
        at: None,
    };
    let subquery = TableFactor::Derived {
        lateral: false,
        subquery: Box::new(tokens::query(&sql)?),
        alias: Some(alias.clone().unwrap_or(own)),
        sample: None,
    };
    Ok(Some((subquery, seconds)))
}

/// Refuses an interval of `seconds` if the views that `plan` reads keep less, since the result would silently be too low.
pub(crate) fn check_window(
    plan: &Plan,
    seconds: f64,
    environment: &dyn Environment,
) -> Result<(), SqlError> {
    let views = plan.nodes().filter_map(|node| match node {
        Plan::Scan {
            source: Source::View(rows),
            ..
        } => Some(rows.view.clone()),
        _ => None,
    });
    let needed = match seconds < LONG_SECONDS as f64 {
        true => seconds + DELAY_SECONDS as f64,
        false => seconds,
    };
    let mut windows = Windows {
        environment,
        known: BTreeMap::new(),
    };
    match windows
        .longest(views.collect())
        .filter(|(_, window)| *window < needed)
    {
        Some((name, window)) => {
            let why = format!(
                "\"{name}\" keeps only {window} seconds, and the interval is {seconds}, ending {DELAY_SECONDS} seconds ago"
            );
            Err(SqlError::new("22023", why))
        }
        None => Ok(()),
    }
}

/// The name of a view that has a range, and how many seconds that keeps.
type Window = (String, f64);

/// Finds how far back views reach.
struct Windows<'a> {
    environment: &'a dyn Environment,
    /// By the views' ids.
    known: BTreeMap<u64, Option<Window>>,
}

impl Windows<'_> {
    /// That of those `views` which may have the samples' times. Others are only joined with them.
    fn longest(&mut self, mut views: Vec<Arc<View>>) -> Option<Window> {
        let likeness = |view: &Arc<View>| {
            let times = view.columns.iter().filter(|it| it.ty.is_timestamp());
            times.map(|it| it.name == "ts").max()
        };
        let best = views.iter().map(likeness).max()?;
        views.retain(|it| best.is_some() && likeness(it) == best);
        let windows: Option<Vec<_>> = views.iter().map(|it| self.of(it)).collect();
        windows?.into_iter().max_by(|a, b| a.1.total_cmp(&b.1))
    }

    fn of(&mut self, view: &View) -> Option<Window> {
        if let Some(known) = self.known.get(&view.id) {
            return known.clone();
        }
        let own = (view.ranges.iter().map(|it| -it.shift as f64 / 1e6)).reduce(f64::max);
        let source = |name| match self.environment.relation(Some("public"), name) {
            Ok(Some(Relation::View(view))) => Some(view),
            _ => None,
        };
        // A stream that has times of its own may be where the samples are.
        let has_times =
            |it: &Stream| it.table.is_none() && it.columns.iter().any(|it| it.name == "ts");
        let sources = view
            .streams()
            .filter(|_| !view.logged_streams().any(has_times));
        let sources = sources
            .filter(|it| it.view().is_some())
            .filter_map(|it| source(&it.name));
        let inherited = self.longest(sources.collect());
        let windows = own
            .map(|it| (view.name.clone(), it))
            .into_iter()
            .chain(inherited);
        let window = windows.min_by(|a, b| a.1.total_cmp(&b.1));
        self.known.insert(view.id, window.clone());
        window
    }
}

fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// Each counter's labels, and its growth in the `seconds` up to [`DELAY_SECONDS`] ago over `divisor`. The texts are SQL.
///
/// A fall is a reset to zero, unless it is two senders' scrapes that have overtaken one another. It is that if over
/// half is left within 0.9 s. If nine tenths are left within a scrape's default timeout, it is *doubtful*. Doubtful
/// falls are resets unless their steps are shorter than the series' mean, which one sender's restarts never are.
///
/// As in Prometheus, the growth between the first and the last sample is stretched over the whole range if they lie
/// near its ends, and otherwise by one interval, but never back to below zero. A view cannot compute with the clock,
/// so the two ends get equal shares.
///
/// The steps to later samples are taken out again, which is exact, as all sums are. That costs less than
/// an upper bound, which would keep every sample twice more.
fn growth(samples: &str, metric: &str, seconds: f64, divisor: f64) -> String {
    let start = seconds + DELAY_SECONDS as f64;
    let is_slow = "ts >= earlier_ts + INTERVAL '0.9 seconds'";
    let is_near = "value > earlier * 0.9::float8 AND ts < earlier_ts + INTERVAL '10 seconds'";
    format!(
        "WITH pairs AS (SELECT series, ts, CASE WHEN earlier_ts IS NULL THEN value END AS first, \
                 extract(epoch FROM ts - earlier_ts)::float8 AS sampled, \
                 CASE WHEN value < earlier AND (value <= earlier / 2 OR {is_slow} AND NOT ({is_near})) \
                     THEN value ELSE value - earlier END AS growth, \
                 CASE WHEN value < earlier AND {is_slow} AND {is_near} THEN earlier END AS doubtful \
             FROM (SELECT series, ts, value, lag(ts) OVER w AS earlier_ts, lag(value) OVER w AS earlier \
                 FROM (SELECT labels::text AS series, ts, value FROM {samples} \
                     WHERE name = {metric} AND abs(value) < 'Infinity' AND ts > now() - INTERVAL '{start} seconds') AS recent \
                 WINDOW w AS (PARTITION BY series ORDER BY ts)) AS lagged \
             WHERE earlier_ts IS NULL OR earlier_ts < ts) \
         SELECT series::jsonb AS labels, (growth + margin + CASE WHEN first >= 0 AND first < margin THEN first ELSE margin END) \
             / {divisor}::float8 AS value \
         FROM (SELECT series, first, growth, growth / 2 * CASE WHEN sampled * (1 + 2.2::float8 / steps) >= {seconds} \
                 THEN {seconds}::float8 / sampled - 1 ELSE 1::float8 / steps END AS margin \
             FROM (SELECT series, min(first) AS first, sum(steps) AS steps, sum(sampled) AS sampled, \
                     sum(growth) + CASE WHEN sum(CASE WHEN doubtful IS NOT NULL THEN sampled END) * sum(steps) \
                         >= 0.8::float8 * sum(sampled) * sum(CASE WHEN doubtful IS NOT NULL THEN steps END) \
                         THEN sum(doubtful) ELSE 0 END AS growth \
                 FROM (SELECT series, first, CASE WHEN first IS NULL THEN 1 END AS steps, sampled, growth, doubtful FROM pairs \
                     UNION ALL SELECT series, NULL, -1, -sampled, -growth, -doubtful FROM pairs WHERE first IS NULL AND ts > now() - INTERVAL '{DELAY_SECONDS} seconds') AS signed \
                 GROUP BY series HAVING sum(steps) > 0) AS counters) AS stretched"
    )
}

/// A column for each of `labels`, and the quantile of the buckets that have those labels, as Prometheus finds it.
/// A bucket that only some series have is raised to the count of those below it.
fn interpolation(buckets: &str, quantile: f64, labels: &[&str]) -> String {
    let list = |item: &dyn Fn(usize, &str) -> String| {
        String::from_iter(
            labels
                .iter()
                .enumerate()
                .map(|(at, it)| item(at, it) + ", "),
        )
    };
    let keys = list(&|at, _| format!("key{at}"));
    let (taken, named) = (
        list(&|at, it| format!("labels ->> {} AS key{at}", literal(it))),
        list(&|at, it| format!("key{at} AS {}", quoted(it))),
    );
    let by = |words| match keys.strip_suffix(", ") {
        Some(keys) => format!("{words} {keys}"),
        None => String::new(),
    };
    let (partition, group) = (by("PARTITION BY"), by("GROUP BY"));
    format!(
        "SELECT {named}min(CASE WHEN le = 'Infinity' THEN lower_le WHEN lower_le IS NULL AND le <= 0 THEN le \
             ELSE coalesce(lower_le, 0) + (le - coalesce(lower_le, 0)) * ({quantile}::float8 * total - lower_n) / nullif(n - lower_n, 0) END) AS value \
         FROM (SELECT {keys}le, n, lag(le) OVER w AS lower_le, coalesce(lag(n) OVER w, 0) AS lower_n, \
                 max(CASE WHEN le = 'Infinity' THEN n END) OVER ({partition}) AS total \
             FROM (SELECT {keys}le, max(n) OVER ({partition} ORDER BY le) AS n \
             FROM (SELECT {keys}le, sum(value) AS n FROM (SELECT {taken}CASE WHEN labels ->> 'le' ~ '{BOUND}' THEN (labels ->> 'le')::float8 END AS le, value FROM ({buckets}) AS series) AS labelled \
                 WHERE le IS NOT NULL GROUP BY {keys}le) AS summed) AS rising \
             WINDOW w AS ({partition} ORDER BY le)) AS bounded \
         WHERE total > 0 AND n >= {quantile}::float8 * total AND (lower_n < {quantile}::float8 * total OR lower_le IS NULL) \
         {group} HAVING count(*) > 0"
    )
}
