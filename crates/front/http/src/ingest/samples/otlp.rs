//! OpenTelemetry's metrics, as the series that Prometheus would have. The numbers are those of `metrics.proto`.

use std::borrow::Cow;

use super::batches::{Batches, Label, MAX_LABELS};
use super::wire::{Field, each, last, walk};
use crate::Rejection;

const DELTA: u64 = 1;
const NO_RECORDED_VALUE: u64 = 1;
/// How deep an attribute's lists and maps may nest.
const MAX_DEPTH: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Number,
    Histogram,
    Exponential,
    Summary,
}

/// The fields of any kind of data point.
#[derive(Default)]
struct Point {
    micros: i64,
    is_stale: bool,
    /// For a histogram or a summary, its sum.
    value: Option<f64>,
    count: u64,
    counts: Vec<u64>,
    bounds: Vec<u64>,
}

pub fn decode(request: &[u8], into: &mut Batches) -> Result<(), Rejection> {
    each(request, 1, |of_resource| {
        let mut resource = Vec::new();
        add_attributes(last(of_resource, 1)?, 1, &mut resource)?;
        each(of_resource, 2, |of_scope| {
            let (scope, mut shared) = (last(of_scope, 1)?, resource.clone());
            into.spend(shared.iter().map(|it| 1 + it.0.len() + it.1.len()).sum())?;
            add_attributes(scope, 3, &mut shared)?;
            for (name, number) in [("otel_scope_name", 1), ("otel_scope_version", 2)] {
                add_label(
                    &mut shared,
                    (name.as_bytes().into(), last(scope, number)?.into()),
                );
            }
            each(of_scope, 2, |metric| add_metric(metric, &shared, into))
        })
    })
}

/// A label that has the same name and another value stays, with `outer_` before its name.
fn add_label<'a>(labels: &mut Vec<Label<'a>>, label: Label<'a>) {
    match labels.iter_mut().find(|it| it.0 == label.0) {
        _ if label.1.is_empty() => return,
        Some(known) if *known == label => return,
        Some(known) => known.0 = [b"outer_", &*known.0].concat().into(),
        None => {}
    }
    labels.extend((labels.len() <= MAX_LABELS).then_some(label));
}

fn add_attributes<'a>(
    message: &'a [u8],
    number: u32,
    labels: &mut Vec<Label<'a>>,
) -> Result<(), Rejection> {
    each(message, number, |pair| {
        if labels.len() <= MAX_LABELS {
            add_label(labels, (last(pair, 1)?.into(), text_of(last(pair, 2)?)?));
        }
        Ok(())
    })
}

/// An `AnyValue` as a label. What is not a text is written as JSON.
fn text_of(any: &[u8]) -> Result<Cow<'_, [u8]>, Rejection> {
    if let text @ [_, ..] = last(any, 1)? {
        return Ok(text.into());
    }
    let mut json = String::new();
    write_json(any, MAX_DEPTH, &mut json)?;
    Ok(match &*json {
        "null" | "\"\"" => Cow::default(),
        _ => json.into_bytes().into(),
    })
}

fn write_json(any: &[u8], depth: usize, json: &mut String) -> Result<(), Rejection> {
    let too_deep = || {
        Rejection::invalid(format!(
            "expected attributes that nest at most {MAX_DEPTH} deep"
        ))
    };
    let (depth, start) = (depth.checked_sub(1).ok_or_else(too_deep)?, json.len());
    let quoted = |text| serde_json::json!(String::from_utf8_lossy(text)).to_string();
    walk(any, |number, field| {
        json.truncate(start);
        match (number, field) {
            (1, Field::Bytes(text)) => *json += &quoted(text),
            (2, Field::Varint(truth)) => *json += &(truth != 0).to_string(),
            (3, Field::Varint(number)) => *json += &number.cast_signed().to_string(),
            (4, Field::Fixed(bits)) => *json += &format!("{:?}", f64::from_bits(bits)),
            (7, Field::Bytes(bytes)) => *json += &format!("{bytes:?}"),
            (5 | 6, Field::Bytes(items)) => {
                json.push(if number == 5 { '[' } else { '{' });
                each(items, 1, |mut item| {
                    json.extend((json.len() > start + 1).then_some(','));
                    if number == 6 {
                        json.extend([&quoted(last(item, 1)?), ":"]);
                        item = last(item, 2)?;
                    }
                    write_json(item, depth, json)
                })?;
                json.push(if number == 5 { ']' } else { '}' });
            }
            _ => {}
        }
        Ok(())
    })?;
    json.extend((json.len() == start).then_some("null"));
    Ok(())
}

fn add_metric<'a>(
    metric: &'a [u8],
    shared: &[Label<'a>],
    into: &mut Batches,
) -> Result<(), Rejection> {
    let name = last(metric, 1)?;
    walk(metric, |number, field| {
        let (kind, attributes, data) = match (number, field) {
            (5 | 7, Field::Bytes(data)) => (Kind::Number, 7, data),
            (9, Field::Bytes(data)) => (Kind::Histogram, 9, data),
            (10, Field::Bytes(data)) => (Kind::Exponential, 1, data),
            (11, Field::Bytes(data)) => (Kind::Summary, 7, data),
            _ => return Ok(()),
        };
        let mut is_delta = false;
        walk(data, |number, field| {
            is_delta |= matches!((number, field), (2, Field::Varint(DELTA)));
            Ok(())
        })?;
        each(data, 1, |point| {
            let mut labels = shared.to_vec();
            add_attributes(point, attributes, &mut labels)?;
            into.begin(name, "", &mut labels)?;
            match kind {
                Kind::Exponential => into.refuse(
                    "is an exponential histogram, which cannot be stored: give it explicit buckets",
                ),
                _ if is_delta => {
                    into.refuse("has delta temporality, which cannot be stored: make it cumulative")
                }
                _ => into.add_point(|into| Point::read(point, kind)?.add(kind, name, labels, into)),
            }
        })
    })
}

impl Point {
    fn read(message: &[u8], kind: Kind) -> Result<Self, Rejection> {
        let mut point = Self::default();
        let flags = if kind == Kind::Histogram { 10 } else { 8 };
        walk(message, |number, field| {
            match (kind, number, field) {
                (_, 3, Field::Fixed(nanos)) => point.micros = (nanos / 1000).cast_signed(),
                (_, _, Field::Varint(bits)) if number == flags => {
                    point.is_stale = bits & NO_RECORDED_VALUE != 0
                }
                (Kind::Number, 6, Field::Fixed(whole)) => {
                    point.value = Some(whole.cast_signed() as f64)
                }
                (Kind::Number, 4, Field::Fixed(bits))
                | (Kind::Histogram | Kind::Summary, 5, Field::Fixed(bits)) => {
                    point.value = Some(f64::from_bits(bits));
                }
                (_, 4, Field::Fixed(count)) => point.count = count,
                (Kind::Histogram, 6, _) => field.add_to(&mut point.counts)?,
                (Kind::Histogram, 7, _) => field.add_to(&mut point.bounds)?,
                (Kind::Summary, 6, Field::Bytes(quantile)) => point.add_quantile(quantile)?,
                _ => {}
            }
            Ok(())
        })?;
        Ok(point)
    }

    /// A summary keeps its quantiles in `bounds`, and the bits of their values in `counts`.
    fn add_quantile(&mut self, message: &[u8]) -> Result<(), Rejection> {
        let mut pair = [0; 2];
        walk(message, |number, field| {
            if let (1 | 2, Field::Fixed(bits)) = (number, field) {
                pair[number as usize - 1] = bits;
            }
            Ok(())
        })?;
        self.bounds.push(pair[0]);
        self.counts.push(pair[1]);
        Ok(())
    }

    /// Adds its samples. The series without an ending has been begun.
    fn add(
        &self,
        kind: Kind,
        name: &[u8],
        labels: Vec<Label>,
        into: &mut Batches,
    ) -> Result<(), Rejection> {
        let live = |value: f64| (!self.is_stale).then_some(value);
        let has_buckets = !self.counts.is_empty() && kind == Kind::Histogram;
        match kind {
            Kind::Number if self.value.is_none() && !self.is_stale => {
                return into.refuse("has no value");
            }
            Kind::Number => return into.add(self.micros, self.value.and_then(live)),
            _ if has_buckets && self.counts.len() != self.bounds.len() + 1 => {
                return into.refuse("has not one bucket more than it has bounds");
            }
            _ => {}
        }
        let mut add = |ending, label: Option<(&'static str, f64)>, value| {
            let mut labels = labels.clone();
            if let Some((key, bound)) = label {
                let text = if bound == f64::INFINITY {
                    "+Inf".into()
                } else {
                    bound.to_string()
                };
                add_label(
                    &mut labels,
                    (key.as_bytes().into(), text.into_bytes().into()),
                );
            }
            into.begin(name, ending, &mut labels)?;
            into.add(self.micros, live(value))
        };
        add("_count", None, self.count as f64)?;
        if self.value.is_some() || self.is_stale || kind == Kind::Summary {
            add("_sum", None, self.value.unwrap_or(0.0))?;
        }
        let bounds = self.bounds.iter().map(|it| f64::from_bits(*it));
        if kind == Kind::Summary {
            let mut quantiles = bounds.zip(&self.counts);
            return quantiles
                .try_for_each(|(at, bits)| add("", Some(("quantile", at)), f64::from_bits(*bits)));
        }
        let mut below = 0.0;
        for (at, bound) in bounds.enumerate().filter(|_| has_buckets || self.is_stale) {
            below += self.counts.get(at).map_or(0.0, |it| *it as f64);
            add("_bucket", Some(("le", bound)), below)?;
        }
        add("_bucket", Some(("le", f64::INFINITY)), self.count as f64)
    }
}
