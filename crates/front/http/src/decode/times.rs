//! Times as programs log them. A spelling is read only if it has one meaning.

use skewproof_query::{EpochUnit, Type, Value};

const MICROS_PER_DAY: i64 = 86_400_000_000;

/// Microseconds since 1970. A time with an offset means that instant, whichever type its column has.
pub fn instant(text: &str, unit: Option<EpochUnit>) -> Option<i64> {
    if let Some((micros, _)) = unit
        .filter(|_| !text.contains(':'))
        .and_then(|it| it.micros(text))
    {
        return Value::Timestamp(micros).is_in_calendar().then_some(micros);
    }
    match parse(text, Type::TimestampTz)? {
        Value::TimestampTz(micros) => Some(micros),
        _ => None,
    }
}

/// As from Arrow, a time fills a DATE only if that instant starts a day in UTC. A cast would drop
/// the time and its offset.
pub fn date(text: &str) -> Option<i32> {
    if text.contains(':') {
        let micros = instant(text, None).filter(|it| it % MICROS_PER_DAY == 0)?;
        return (micros / MICROS_PER_DAY).try_into().ok();
    }
    match parse(text, Type::Date)? {
        Value::Date(days) => Some(days),
        _ => None,
    }
}

fn parse(text: &str, ty: Type) -> Option<Value> {
    (Value::parse(text, ty).or_else(|_| Value::parse(&as_iso(text), ty))).ok()
}

/// Rewrites Python's `06:00:00,123`, and Go's `2027/01/08` and `+0100 CET m=+0.5`.
fn as_iso(text: &str) -> String {
    let text = text.split_once(" m=").map_or(text, |it| it.0);
    let is_offset = |it: &str| it.len() == 5 && it.starts_with(['+', '-']);
    let is_zone = |name: &str, offset: &str| {
        offset.starts_with(name)
            || (name.len() > 2 && name.bytes().all(|it| it.is_ascii_alphabetic()))
    };
    let mut words = Vec::from_iter(text.split(' '));
    if matches!(words[..], [_, _, offset, name] if is_offset(offset) && is_zone(name, offset)) {
        words.pop();
    }
    // The year must come first, so the slashes of 01/02/2027 do not help it.
    words
        .join(" ")
        .replacen('/', "-", words[0].matches('/').count())
        .replacen(',', ".", 1)
}
