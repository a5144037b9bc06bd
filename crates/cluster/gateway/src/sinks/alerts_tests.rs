use super::*;

fn alerts(for_ms: i64, keep_firing_for_ms: i64) -> Alerts {
    Alerts::new(Alerting {
        urls: Vec::new(),
        label_columns: vec!["host".into()],
        fixed_labels: Vec::new(),
        for_ms,
        keep_firing_for_ms,
    })
}

fn at(ms: i64) -> Moment {
    let version = ms.cast_unsigned();
    Moment { version, ms }
}

fn row(value: i64) -> Arc<str> {
    format!(r#"{{"host":"a","value":{value}}}"#).into()
}

/// Whether the alert fires in each millisecond, if its row is there in those of `present` that are `#`. The
/// row's value always changes, and at `moved` another gateway goes on from a summary.
fn firing(mut alerts: Alerts, present: &str, moved: i64) -> String {
    let mut rows = Rows::default();
    let step = |(ms, sign)| {
        let old = rows.iter().next().map(|(row, _)| (row.clone(), -1));
        for (row, copies) in old.into_iter().chain((sign == '#').then(|| (row(ms), 1))) {
            rows.add(&row, copies);
            alerts.add(&row, copies, at(ms));
        }
        if ms == moved {
            let summary = serde_json::to_string(&Vec::from_iter(alerts.saved())).expect("JSON");
            alerts = Alerts::new(alerts.rule.clone());
            alerts.restore(
                serde_json::from_str(&summary).expect("JSON"),
                &rows,
                false,
                at(ms),
            );
        }
        ['.', '#'][alerts.firing(at(ms)).count()]
    };
    (0..).zip(present.chars()).map(step).collect()
}

#[test]
fn an_alert_waits_and_lingers_alike_wherever_its_sink_moves() {
    let present = "##.#####.#....###..";
    for moved in 0..20 {
        assert_eq!(firing(alerts(0, 0), present, moved), present);
        assert_eq!(firing(alerts(4, 0), present, moved), ".......#...........");
        assert_eq!(firing(alerts(4, 2), present, moved), ".......#####.......");
    }
}

#[test]
fn a_removal_counts_only_once_its_version_is_whole() {
    let mut alerts = alerts(0, 0);
    alerts.add(&row(1), 1, at(1));
    alerts.add(&row(1), -1, at(5));
    assert_eq!(alerts.firing(at(4)).count(), 1);
    assert_eq!(alerts.firing(at(5)).count(), 0);
}

#[test]
fn a_successor_resolves_what_has_fired_and_says_nothing_of_a_blip() {
    for (gone, owed) in [(2, 0), (20, 1)] {
        let mut alerts = alerts(10, 0);
        for (copies, ms) in [(1, 0), (-1, gone), (1, 30)] {
            alerts.add(&row(1), copies, at(ms));
        }
        assert_eq!(alerts.firing(at(31)).count(), 0);
        assert_eq!(alerts.perhaps_told(at(31)).count(), owed);
    }
}

#[test]
fn blips_leave_nothing_behind() {
    let mut alerts = alerts(10, 1000);
    for ms in (0..10_000).step_by(2) {
        let row = format!(r#"{{"host":{ms}}}"#).into();
        alerts.add(&row, 1, at(ms));
        alerts.add(&row, -1, at(ms + 1));
    }
    assert!(alerts.saved().count() < 100);
}

#[test]
fn texts_stay_texts_and_numbers_keep_their_digits() {
    let row = r#"{"host":"a \"b\"\n","cpu %":1.50,"none":null,"more":{"a": 1}}"#;
    let (labels, annotations) = divide(row, &alerts(0, 0).rule).expect("a host");
    assert_eq!(labels["host"], "a \"b\"\n");
    assert_eq!(
        Vec::from_iter(annotations.values()),
        ["1.50", r#"{"a": 1}"#]
    );
    assert!(annotations.contains_key("cpu__"));
}

#[test]
fn a_doubt_holds_what_fires_and_starts_nothing() {
    let (renamed, young) = (r#"{"machine":"a"}"#.into(), r#"{"host":"young"}"#.into());
    for is_failure in [true, false] {
        let mut alerts = alerts(5, 0);
        let mut rows = Rows::default();
        for (row, copies, ms) in [
            (&row(1), 1, 0),
            (&young, 1, 9),
            (&row(1), -1, 10),
            (&young, -1, 10),
        ] {
            alerts.add(row, copies, at(ms));
        }
        let doubt = |alerts: &mut Alerts, copies, ms| match is_failure {
            true => alerts.note_failing(copies > 0, at(ms)),
            false => alerts.add(&renamed, copies, at(ms)),
        };
        doubt(&mut alerts, 1, 10);
        rows.add(&renamed, (!is_failure).into());
        alerts.restore(alerts.saved().collect(), &rows, is_failure, at(50));
        assert_eq!(alerts.firing(at(99)).count(), 1);
        doubt(&mut alerts, -1, 100);
        assert_eq!(alerts.firing(at(100)).count(), 0);
    }
}
