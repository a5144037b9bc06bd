//! `GET /metrics/{view}`: a view's rows in Prometheus's text format. `docs/using/prometheus.md` describes it.
//!
//! It is an ordinary read, so it waits for the newest version. It fails if that takes too long, or if no new
//! versions come, since Prometheus would take old values for present ones.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::IntoResponse;
use serde::Deserialize;
use skewproof_gateway::Client;
use skewproof_postgres::{Answer, Queries};
use skewproof_query::{Catalog, Column, Expr, Row, Shape, SqlError, Type, Value, View, label_name};

use super::{answer, metrics};
use crate::Rejection;
use crate::guard::Caller;
use crate::rejection::shorten;

const MAX_ROWS: usize = 100_000;
const MAX_LABEL_BYTES: usize = 32 << 20;
/// Prometheus says here how long it will wait.
const TIMEOUT_HEADER: &str = "x-prometheus-scrape-timeout-seconds";
const USUAL_TIMEOUT: Duration = Duration::from_secs(10);
/// Prometheus keeps these endings for counters and histograms, so such a metric is given no type.
const RESERVED_ENDINGS: [&str; 4] = ["_total", "_count", "_sum", "_bucket"];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Parameters {
    labels: Option<String>,
}

/// The names in Prometheus of some columns, with their places.
type Named = Vec<(String, usize)>;

pub async fn get(
    State((client, queries)): State<(Client, Arc<Queries>)>,
    Path(name): Path<String>,
    Caller(user): Caller,
    uri: Uri,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Rejection> {
    let Query(Parameters { labels }) = Query::try_from_uri(&uri)
        .map_err(|_| Rejection::invalid("expected ?labels=COLUMN,COLUMN or no parameter"))?;
    client.health().map_err(|why| {
        Rejection::new(
            StatusCode::SERVICE_UNAVAILABLE,
            format!("\"{name}\" may be stale: {why}"),
        )
    })?;
    let read = async {
        let catalog = client.fresh_catalog().await?;
        let view = (catalog.view(&name)).or_else(|| catalog.view(&name.to_lowercase()));
        let view = view.ok_or_else(|| SqlError::no_relation(&name))?.clone();
        let sql = format!(
            "SELECT * FROM public.\"{}\"",
            view.name.replace('"', "\"\"")
        );
        let answer = queries.run(&sql, MAX_ROWS + 1, &user, false).await?;
        let mut keys = keys(&catalog, &view);
        // A view that ranks or filters its groups is compiled to several. An earlier release's text may no longer bind.
        if view.table().is_none() {
            let written = queries.grouping_columns(catalog, view.clone()).await;
            keys.extend(written.unwrap_or_default());
        }
        Ok::<_, SqlError>((answer, keys, view))
    };
    let patience = patience(&headers);
    let (answer, keys, view) = tokio::time::timeout(patience, read).await.map_err(|_| {
        let why = format!("\"{name}\" is stale: it could not be read within {patience:.1?}");
        Rejection::new(StatusCode::SERVICE_UNAVAILABLE, why)
    })??;
    let text = tokio::task::spawn_blocking(move || {
        let (labels, gauges) = divide(&view.name, answer.columns(), &keys, labels.as_deref())?;
        render(answer, &labels, gauges)
    });
    let text = (text.await).map_err(|it| Rejection::new(StatusCode::SERVICE_UNAVAILABLE, it))??;
    Ok(([(header::CONTENT_TYPE, metrics::MEDIA_TYPE)], text))
}

/// A little less than the scraper's, so that it hears the reason.
fn patience(headers: &HeaderMap) -> Duration {
    let seconds = (headers.get(TIMEOUT_HEADER)).and_then(|it| it.to_str().ok()?.parse().ok());
    let timeout = seconds.and_then(|it| Duration::try_from_secs_f64(it).ok());
    timeout.unwrap_or(USUAL_TIMEOUT).mul_f64(0.9)
}

/// The places of a table's primary key, or of the columns by which a compiled view groups.
fn keys(catalog: &Catalog, view: &View) -> Vec<usize> {
    if let Some(table) = catalog.stream(&view.name).and_then(|it| it.table.as_ref()) {
        return table.key.clone();
    }
    let is_key = |at: &usize| {
        view.shape == Shape::Grouped
            && matches!(view.outputs[*at], Expr::Column(key, _) if key < view.group_keys)
    };
    (0..view.outputs.len()).filter(is_key).collect()
}

fn render(answer: Answer, labels: &Named, gauges: Named) -> Result<Body, Rejection> {
    let series = series(&answer, labels)?;
    let lines = series.len() + 1;
    let count = lines * gauges.len();
    let line = move |at: usize| {
        let (name, column) = &gauges[at / lines];
        let Some(row) = (at % lines).checked_sub(1) else {
            let is_reserved = RESERVED_ENDINGS.iter().any(|it| name.ends_with(it));
            let kind = if is_reserved { "untyped" } else { "gauge" };
            return Some(format!(
                "# HELP {name} A column of a view in Skewproof.\n# TYPE {name} {kind}\n"
            ));
        };
        let value = number(&answer.rows()[row][*column], answer.columns()[*column].ty)?;
        Some(format!("{name}{} {value}\n", series[row]))
    };
    let chunks = answer::in_chunks((0..count).filter_map(line));
    let chunks = chunks.map(Ok::<_, Infallible>);
    Ok(Body::from_stream(futures::stream::iter(chunks)))
}

fn is_measure(ty: Type) -> bool {
    ty.is_number() || ty.is_timestamp() || ty == Type::Boolean
}

/// The labels and the gauges among `columns`.
fn divide(
    view: &str,
    columns: &[Column],
    keys: &[usize],
    chosen: Option<&str>,
) -> Result<(Named, Named), Rejection> {
    let chosen = chosen.map(|it| Vec::from_iter(it.split(',').map(str::trim)));
    let is_unknown = |name: &&&str| !name.is_empty() && columns.iter().all(|it| it.name != **name);
    if let Some(name) = chosen.iter().flatten().find(is_unknown) {
        let error = Rejection::invalid(format!("expected a column of {view}"));
        return Err(error.in_column(name));
    }
    let (mut labels, mut gauges) = (Named::new(), Named::new());
    for (at, Column { name, ty, .. }) in columns.iter().enumerate() {
        let is_label = match &chosen {
            Some(names) => names.contains(&name.as_str()),
            None => !is_measure(*ty) || keys.contains(&at),
        };
        let (list, own) = match is_label {
            true => (&mut labels, label_name(name)),
            false if is_measure(*ty) => (&mut gauges, label_name(&format!("{view}_{name}"))),
            false => continue,
        };
        if list.iter().any(|(other, _)| *other == own) {
            let error = format!("another column is also called {own} in Prometheus");
            return Err(Rejection::invalid(error).in_column(name));
        }
        list.push((own, at));
    }
    if gauges.is_empty() {
        let error = "expected a column with a number, a truth value or a time that is not a label";
        return Err(Rejection::invalid(error).with_remedy("choose the labels with ?labels="));
    }
    Ok((labels, gauges))
}

/// Each row's labels, which must tell it from the others.
fn series(answer: &Answer, labels: &Named) -> Result<Vec<String>, Rejection> {
    let of = |row: &Row| {
        let known = labels.iter().filter(|(_, at)| !row[*at].is_null());
        let text = |at: usize| row[at].printed_as(answer.columns()[at].ty).to_string();
        let texts = Vec::from_iter(known.map(|(name, at)| (name, text(*at))));
        // To Prometheus, an empty label is the same as none.
        let pairs = texts.iter().filter(|(_, text)| !text.is_empty());
        metrics::labels(&Vec::from_iter(
            pairs.map(|(a, b)| (a.as_str(), b.as_str())),
        ))
    };
    let mut bytes = 0;
    let all = answer.rows().iter().map(of).take_while(|it| {
        bytes += it.len();
        bytes <= MAX_LABEL_BYTES
    });
    let all = Vec::from_iter(all);
    if all.len() > MAX_ROWS || bytes > MAX_LABEL_BYTES {
        return Err(Rejection::invalid(format!(
            "expected at most {MAX_ROWS} rows and {} MiB of labels: scrape a smaller view",
            MAX_LABEL_BYTES >> 20
        )));
    }
    let mut seen = BTreeSet::new();
    if let Some(twin) = all.iter().find(|it| !seen.insert(*it)) {
        let error = Rejection::invalid(format!("two rows have the labels {}", shorten(twin)));
        return Err(error.with_remedy("name columns that tell all rows apart, with ?labels="));
    }
    Ok(all)
}

/// A value as Prometheus reads it. A time is in seconds since 1970.
fn number(value: &Value, ty: Type) -> Option<String> {
    Some(match value {
        Value::Null => return None,
        Value::Boolean(truth) => u8::from(*truth).to_string(),
        Value::Timestamp(micros) | Value::TimestampTz(micros) => (*micros as f64 / 1e6).to_string(),
        Value::Double(f64::INFINITY) => "+Inf".into(),
        Value::Double(f64::NEG_INFINITY) => "-Inf".into(),
        _ => value.printed_as(ty).to_string(),
    })
}
