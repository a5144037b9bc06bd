//! Conditions on `now()` mean what they would with the time written in, and others are refused.

use std::sync::Arc;

use skewproof_query::{Catalog, SqlError, Value, View};
use skewproof_sql::Define;

const SECOND: i64 = 1_000_000;
const BIN: &str = "date_bin('5 seconds', now(), TIMESTAMP '2000-01-01 00:00:01')";

fn view(query: &str) -> Result<Arc<View>, SqlError> {
    let mut catalog = Catalog::default();
    catalog.apply("CREATE STREAM s (ts BIGINT, at TIMESTAMP)")?;
    let defined = catalog.apply(&format!("CREATE MATERIALIZED VIEW v AS {query}"))?;
    Ok(defined.view.expect("it is new"))
}

fn counting(condition: &str) -> Arc<View> {
    view(&format!("SELECT count(*) FROM s WHERE {condition}")).expect(condition)
}

fn record(micros: i64) -> [Value; 2] {
    [Value::Int(micros), Value::Timestamp(micros)]
}

fn has_outlived(view: &View, greatest: &[Value], now: i64) -> bool {
    (view.inputs()).all(|input| view.has_outlived(input, greatest, now))
}

#[test]
fn a_range_keeps_the_records_that_its_condition_would() {
    let conditions = [
        format!("at >= {BIN} - INTERVAL '7 seconds'"),
        format!("at > {BIN}"),
        format!("TIMESTAMP '1970-01-01' + ts * INTERVAL '1 microsecond' >= {BIN}"),
        format!("{BIN} - INTERVAL '9 s' + INTERVAL '1 s' < at"),
        format!("to_timestamp(ts / 1e6) >= {BIN} - INTERVAL '10 seconds'"),
        "date_trunc('second', now()) - INTERVAL '1500 ms' <= at".into(),
        "at >= date_bin('3 s', now() - INTERVAL '4 s', TIMESTAMP '1960-01-01')".into(),
        "at >= date_trunc('millisecond', now())".into(),
        "at > now() - INTERVAL '7 seconds'".into(),
        "now() <= at + INTERVAL '2 seconds'".into(),
        "to_timestamp(ts / 1e6) >= now() - INTERVAL '1 s' - INTERVAL '500 ms'".into(),
    ];
    let times = |seconds: std::ops::Range<i64>| {
        let halves = (2 * seconds.start..2 * seconds.end).map(|half| half * SECOND / 2);
        halves.flat_map(|at| [-1, 0, 1].map(|off| 1_800_000_000 * SECOND + at + off))
    };
    for condition in conditions {
        let ranged = counting(&condition);
        let (range, (_, step)) = (ranged.ranges[0], &ranged.aliases[0].bindings[0]);
        for now in times(0..6) {
            let written = format!("TIMESTAMP '{}'", Value::Timestamp(now));
            let literal = counting(&condition.replace("now()", &written));
            let filter = literal.aliases[0].filter.as_ref().expect("it has one");
            for record in times(-16..8).map(record) {
                let Ok(Value::Timestamp(rounded)) = step.eval(&record) else {
                    panic!("{condition}");
                };
                let kept = now < range.expiry(rounded);
                assert_eq!(range.rounded_time(range.expiry(rounded)), rounded);
                assert_eq!(
                    Ok(Value::Boolean(kept)),
                    filter.eval(&record),
                    "{condition}"
                );
                assert_eq!(has_outlived(&ranged, &record, now), !kept, "{condition}");
            }
        }
    }
}

#[test]
fn nothing_is_known_to_be_outlived_unless_time_rises_with_the_column() {
    let now = 1_800_000_000 * SECOND;
    for time in [
        "to_timestamp(ts * -1)",
        "to_timestamp(ts % 7)",
        "at + ts * INTERVAL '1 s'",
    ] {
        assert!(!has_outlived(
            &counting(&format!("{time} >= {BIN}")),
            &record(5),
            now
        ));
    }
    let unknown = [Value::Null, Value::Null];
    assert!(!has_outlived(
        &counting(&format!("at >= {BIN}")),
        &unknown,
        now
    ));
    assert!(!has_outlived(&counting("ts > 9"), &record(5), now));
}

#[test]
fn other_comparisons_with_now_are_looked_up_in_inner_views() {
    for query in [
        "SELECT 1 FROM s WHERE at <= now()".into(),
        format!("SELECT 1 FROM s WHERE at < {BIN}"),
        format!("SELECT 1 FROM s WHERE at >= {BIN} OR ts = 1"),
        format!("SELECT 1 FROM s a, s b WHERE greatest(a.at, b.at) >= {BIN}"),
        format!("SELECT count(*) FILTER (WHERE at >= {BIN}) FROM s"),
    ] {
        assert!(view(&query).expect(&query).ranges.is_empty(), "{query}");
    }
}

#[test]
fn other_uses_of_now_are_refused() {
    for query in [
        "SELECT 1 FROM s WHERE at >= now() - INTERVAL '1 month'".into(),
        "SELECT 1 FROM s WHERE at >= date_trunc('month', now())".into(),
        format!("SELECT 1 FROM s WHERE at >= {BIN} - INTERVAL '1 month'"),
        format!("SELECT 1 FROM s WHERE at >= {BIN} - ts * INTERVAL '1 s'"),
        format!("SELECT 1 FROM s WHERE greatest(at, now()) >= {BIN}"),
        format!("SELECT {BIN} FROM s"),
    ] {
        let error = view(&query).expect_err(&query);
        assert_eq!(
            (&*error.code, error.message.contains("now")),
            ("0A000", true),
            "{query}"
        );
    }
}

#[test]
fn a_stream_may_declare_its_retention() {
    let retention = |options: &str| {
        let defined = Catalog::default().apply(&format!("CREATE STREAM s (n INT) {options}"));
        defined
            .map(|defined| defined.stream.unwrap().retention_micros)
            .map_err(|error| error.code)
    };
    assert_eq!(retention(""), Ok(None));
    assert_eq!(
        retention("WITH (retention = '2 hours')"),
        Ok(Some(7200 * SECOND))
    );
    assert_eq!(
        retention("WITH (RETENTION = INTERVAL '1' SECOND)"),
        Ok(Some(SECOND))
    );
    assert_eq!(retention("WITH (retention = '0 s')"), Err("22023".into()));
    assert_eq!(retention("WITH (retention = 'long')"), Err("22007".into()));
    assert_eq!(retention("WITH (colour = 'red')"), Err("0A000".into()));
}

#[test]
fn a_topics_bad_records_are_kept_as_long_as_its_good_ones() {
    let mut catalog = Catalog::default();
    let sql = "CREATE STREAM s (n INT) WITH (retention = '1 day', kafka_topic = 't')";
    catalog.apply(sql).expect("it is valid");
    let retentions = catalog.streams().map(|stream| stream.retention_micros);
    assert_eq!(Vec::from_iter(retentions), [Some(86_400 * SECOND); 2]);
    assert!(catalog.is_sound(&Catalog::default()));
}
