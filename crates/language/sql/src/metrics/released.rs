//! Recognises a `rate` or an `increase` that 0.2.0 wrote out, as it did in a stored text when a source was altered.
//!
//! Those texts live on in catalogs and in dumps. Each still stands for its function, and so gains every fix to that.

use sqlparser::ast::{self, TableFactor};

use crate::{SqlError, syntax, tokens};

/// The arguments of [`super::growth`].
struct Call {
    samples: String,
    metric: String,
    seconds: f64,
    divisor: f64,
}

/// If `factor` is such a text, what its function now stands for, and its interval in seconds.
pub(super) fn renewed(factor: &TableFactor) -> Result<Option<(TableFactor, f64)>, SqlError> {
    let TableFactor::Derived {
        lateral,
        subquery,
        alias,
        sample: None,
    } = factor
    else {
        return Ok(None);
    };
    let Some(call) = call_behind(subquery) else {
        return Ok(None);
    };
    let sql = super::growth(&call.samples, &call.metric, call.seconds, call.divisor);
    let factor = TableFactor::Derived {
        lateral: *lateral,
        subquery: tokens::query(&sql)?.into(),
        alias: alias.clone(),
        sample: None,
    };
    Ok(Some((factor, call.seconds)))
}

/// The call for which that release wrote `query`, if it wrote just that.
fn call_behind(query: &ast::Query) -> Option<Call> {
    let [named] = &query.with.as_ref()?.cte_tables[..] else {
        return None;
    };
    let text = (syntax::name(&named.alias.name) == "pairs").then(|| named.query.to_string())?;
    let (_, rest) = text.split_once(" AS series, ts, value FROM ")?;
    let (samples, rest) = rest.split_once(" WHERE name = ")?;
    let (metric, rest) =
        rest.rsplit_once(" AND abs(value) < 'Infinity' AND ts > now() - INTERVAL '")?;
    let seconds = rest.split_once(' ')?.0.parse().ok()?;
    let calls = [seconds, 1.0].map(|divisor| Call {
        samples: samples.into(),
        metric: metric.into(),
        seconds,
        divisor,
    });
    (calls.into_iter()).find(|it| tokens::query(&written_out(it)).is_ok_and(|it| it == *query))
}

fn written_out(call: &Call) -> String {
    let Call {
        samples,
        metric,
        seconds,
        divisor,
    } = call;
    format!(
        "WITH pairs AS (SELECT series, ts, CASE WHEN earlier_ts IS NULL THEN value END AS first, \
                 extract(epoch FROM ts - earlier_ts)::float8 AS sampled, \
                 CASE WHEN value < earlier THEN value ELSE value - earlier END AS growth \
             FROM (SELECT series, ts, value, lag(ts) OVER w AS earlier_ts, lag(value) OVER w AS earlier \
                 FROM (SELECT labels::text AS series, ts, value FROM {samples} \
                     WHERE name = {metric} AND abs(value) < 'Infinity' AND ts > now() - INTERVAL '{seconds} seconds') AS recent \
                 WINDOW w AS (PARTITION BY series ORDER BY ts)) AS lagged \
             WHERE earlier_ts IS NULL OR earlier_ts < ts) \
         SELECT series::jsonb AS labels, (growth + margin + CASE WHEN first >= 0 AND first < margin THEN first ELSE margin END) \
             / {divisor}::float8 AS value \
         FROM (SELECT series, first, growth, growth / 2 * CASE WHEN sampled * (1 + 2.2::float8 / steps) >= {seconds} \
                 THEN {seconds}::float8 / sampled - 1 ELSE 1::float8 / steps END AS margin \
             FROM (SELECT series, min(first) AS first, sum(steps) AS steps, sum(sampled) AS sampled, sum(growth) AS growth \
                 FROM (SELECT series, first, CASE WHEN first IS NULL THEN 1 END AS steps, sampled, growth FROM pairs \
                     UNION ALL SELECT series, NULL, -1, -sampled, -growth FROM pairs WHERE first IS NULL AND ts > now()) AS signed \
                 GROUP BY series HAVING sum(steps) > 0) AS counters) AS stretched"
    )
}
