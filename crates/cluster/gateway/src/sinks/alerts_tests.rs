//! Alerts as a journal gives them, which is read again from its stored records after each addition.

use super::super::feed::Step;
use super::super::journal::Journal;
use super::super::labels::cut;
use super::super::records::Record;
use super::super::rows::MAX_ROW_BYTES;
use super::*;

pub fn rule(for_ms: i64, keep_firing_for_ms: i64) -> Alerting {
    Alerting {
        urls: Vec::new(),
        label_columns: vec!["host".into()],
        fixed_labels: Vec::new(),
        for_ms,
        keep_firing_for_ms,
    }
}

fn row(value: i64) -> String {
    format!(r#"{{"host":"a","kind":"x","value":{value}}}"#)
}

/// Its versions are a millisecond apart, unless it is told otherwise.
#[derive(Default)]
struct Stored {
    journal: Journal,
    bodies: Vec<String>,
    now: Moment,
    time_of_day_ms: i64,
}

impl Stored {
    fn new(rule: &Alerting) -> Self {
        let mut stored = Self::default();
        stored.set(rule);
        stored
    }

    fn append(&mut self, records: Vec<Record>) {
        (self.bodies).extend(records.iter().map(|it| serde_json::to_string(it).unwrap()));
        self.read(None);
    }

    fn read(&mut self, presumed: Option<&Alerting>) {
        self.journal = Journal::starting_at(0, u64::MAX, 0);
        self.journal.presume(presumed);
        for body in &self.bodies {
            self.journal.push(serde_json::from_str(body).unwrap());
        }
    }

    fn set(&mut self, rule: &Alerting) {
        self.append(self.journal.records_for_rule(Some(rule), self.now, 0));
    }

    fn pass(&mut self, step_ms: i64) {
        let (version, ms) = (self.now.version + 1, self.now.ms + step_ms);
        self.now = Moment {
            version,
            ms,
            step_ms,
        };
    }

    fn save(&mut self, step: Step) {
        let (steps, now) = (vec![(self.now.version, step.into())], Some(self.now));
        let records = (self.journal).records_for(&steps, usize::MAX, self.time_of_day_ms, |_| now);
        self.append(records.unwrap());
    }

    fn show(&mut self, step: fn(Rows) -> Step, texts: &[&str]) {
        let mut rows = Rows::default();
        texts.iter().for_each(|it| rows.add(&(*it).into(), 1));
        self.save(step(rows));
    }

    fn alerts(&self, with_resolved: bool) -> Vec<Arc<str>> {
        let alerts = self.journal.alerts.as_ref().unwrap();
        (alerts.at(self.now, with_resolved).map(|it| it.0)).collect()
    }

    /// Whether the alert fires in each version, if its row is there in those of `present` that are `#`.
    /// The row's value always changes.
    fn play(&mut self, present: &str) -> String {
        let step = |sign| {
            self.pass(1);
            let row = row(self.now.ms);
            self.show(Step::Rows, &[&*row][..usize::from(sign == '#')]);
            ['.', '#'][self.alerts(false).len()]
        };
        present.chars().map(step).collect()
    }
}

#[test]
fn an_alert_waits_and_lingers_alike_wherever_its_journal_is_summed_up() {
    let present = "##.#####.#....###..";
    for at in 0..present.len() {
        for (rule, firing) in [
            (rule(0, 0), present),
            (rule(4, 0), ".......#..........."),
            (rule(4, 2), ".......#####......."),
        ] {
            let mut stored = Stored::new(&rule);
            let before = stored.play(&present[..at]);
            stored.set(&rule);
            assert_eq!(before + &stored.play(&present[at..]), firing);
        }
    }
}

#[test]
fn a_removal_counts_only_once_its_version_is_whole() {
    let mut stored = Stored::new(&rule(0, 0));
    assert_eq!(stored.play("##."), "##.");
    let alerts = stored.journal.alerts.as_ref().unwrap();
    assert_eq!(alerts.at(alerts.last_whole(), false).count(), 1);
}

#[test]
fn a_successor_resolves_what_has_fired_and_says_nothing_of_a_blip() {
    for (present, owed) in [("##.#", 0), ("####.#", 1)] {
        let mut stored = Stored::new(&rule(3, 0));
        stored.play(present);
        assert_eq!(
            (stored.alerts(false).len(), stored.alerts(true).len()),
            (0, owed)
        );
    }
}

#[test]
fn blips_leave_nothing_behind() {
    let mut alerts = Alerts::new(&rule(10, 1000), Moment::default());
    for ms in 1..10_000 {
        let (version, step_ms) = (ms as u64, 1);
        let row = format!(r#"{{"host":{}}}"#, (ms - 1) / 2).into();
        alerts.add(
            &row,
            ms % 2 * 2 - 1,
            Moment {
                version,
                ms,
                step_ms,
            },
        );
    }
    assert!(alerts.saved().count() < 100);
}

#[test]
fn the_time_of_day_counts_for_nothing() {
    let mut stored = Stored::new(&rule(2, 2));
    stored.time_of_day_ms = 86_400_000;
    stored.play("#.");
    stored.time_of_day_ms = 0;
    assert_eq!(stored.play("###...."), "..###..");
}

#[test]
fn a_row_lasts_only_up_to_the_last_version_that_had_it() {
    let mut stored = Stored::new(&rule(30, 120));
    stored.play("##");
    stored.pass(35);
    stored.show(Step::Rows, &[]);
    assert_eq!(stored.play(".."), "..");
}

#[test]
fn a_new_rule_does_not_judge_the_past() {
    for (old, past, new, present, firing) in [
        (rule(0, 1), "##...", rule(0, 100), "..#.", "..##"),
        (rule(1, 0), "###", rule(100, 0), "##.#", "##.."),
        (rule(100, 100), "###.", rule(1, 100), "..##", "...#"),
        (rule(100, 0), "###", rule(4, 0), "##", ".#"),
    ] {
        let mut stored = Stored::new(&old);
        stored.play(past);
        stored.set(&new);
        assert_eq!(stored.play(present), firing);
    }
}

#[test]
fn new_labels_keep_a_rows_timing_and_raise_nothing_for_one_that_has_gone() {
    let labelled = |columns: &[&str], fixed: &[(String, String)]| Alerting {
        label_columns: columns.iter().map(|it| (*it).into()).collect(),
        fixed_labels: fixed.into(),
        ..rule(2, 100)
    };
    let (both, fixed) = (
        labelled(&["host", "kind"], &[]),
        [("kind".into(), "x".into())],
    );
    for (past, new, firing) in [
        ("###", rule(2, 100), 1),
        ("###.", rule(2, 100), 0),
        ("###.", labelled(&["host"], &fixed), 1),
    ] {
        let mut stored = Stored::new(&both);
        stored.play(past);
        stored.set(&new);
        assert_eq!(stored.alerts(true), vec![r#"{"host":"a"}"#.into(); firing]);
    }
}

#[test]
fn a_hold_lets_nothing_fire_or_end_and_restarts_no_timer() {
    for (past, present, firing) in [
        ("####", "...####", "#######"),
        ("####", ".......", "#####.."),
        ("....", "#####..", "......."),
        ("...#", "....###", ".....##"),
        ("....", "#...####", ".......#"),
    ] {
        let mut stored = Stored::new(&rule(3, 0));
        stored.play(past);
        stored.append(vec![stored.journal.record_for_hold(stored.now, 10)]);
        assert_eq!(stored.play(present), firing);
    }
}

#[test]
fn a_gap_is_announced_once_and_shows_nothing_about_a_row() {
    for (past, after, firing) in [("#", "..", ".."), ("####", "##", "##"), ("#", "#", "#")] {
        let mut stored = Stored::new(&rule(3, 0));
        stored.play(past);
        for _ in 0..5 {
            stored.pass(1);
            stored.save(Step::Gap);
        }
        assert!(stored.journal.is_in_gap);
        assert_eq!(stored.play(after), firing);
        assert_eq!((stored.journal.is_in_gap, stored.journal.gaps), (false, 1));
    }
}

#[test]
fn a_version_of_which_only_the_removals_were_saved_before_its_gap_resolves_nothing() {
    let mut stored = Stored::new(&rule(0, 0));
    assert_eq!(stored.play("##"), "##");
    stored.pass(1);
    stored.show(Step::Rows, &[]);
    stored.save(Step::Gap);
    for _ in 0..3 {
        assert_eq!(stored.alerts(false).len(), 1);
        stored.pass(1);
    }
    assert_eq!(stored.play("#."), "#.");
}

#[test]
fn the_end_of_a_gap_is_recorded_even_if_nothing_has_changed() {
    let mut stored = Stored::default();
    stored.save(Step::Gap);
    stored.pass(1);
    stored.show(Step::Rows, &[]);
    assert_eq!((stored.bodies.len(), stored.journal.version), (2, 1));
    assert!(!stored.journal.is_in_gap);
}

#[test]
fn a_doubt_holds_what_fires_and_starts_nothing() {
    for is_failure in [true, false] {
        let mut stored = Stored::new(&rule(3, 2));
        stored.play("###");
        stored.pass(1);
        stored.show(Step::Rows, &[&row(0), r#"{"host":"young"}"#]);
        stored.pass(1);
        match is_failure {
            true => stored.show(Step::GoodRows, &[]),
            false => stored.show(Step::Rows, &[r#"{"machine":"a"}"#]),
        }
        stored.pass(50);
        stored.set(&rule(3, 2));
        assert_eq!(stored.alerts(false).len(), 1);
        assert_eq!(stored.play("...."), "##..");
    }
}

#[test]
fn the_timings_of_format_27_go_on_by_their_age() {
    let timing =
        |since_ms, gone| format!(r#"{{"since_ms":{since_ms},"gone":{gone},"has_fired":false}}"#);
    let alert =
        |host, timing| format!(r#"["{{\"host\":\"{host}\"}}",{timing},"{{\"host\":\"{host}\"}}"]"#);
    let alerts = [
        alert("lingering", timing(900, r#"{"version":5,"ms":995}"#)),
        alert("old", timing(900, "null")),
        alert("tomorrow", timing(86_400_000, "null")),
        alert("young", timing(995, "null")),
    ];
    let rows = ["old", "tomorrow", "young"].map(|it| format!(r#"["{{\"host\":\"{it}\"}}",1]"#));
    let summary = format!(
        r#"{{"cluster":0,"content":{{"Summary":{{"is_first":true,"is_last":true,"version":5,"next_sequence":9,
        "time_ms":86400000,"gaps":0,"rows":[{}],"alerts":[{}],"is_failing":false}}}}}}"#,
        rows.join(","),
        alerts.join(",")
    );
    let (mut stored, rule) = (Stored::default(), rule(10, 8));
    (stored.bodies, stored.now.version, stored.now.ms) = (vec![summary], 6, 100);
    stored.read(Some(&rule));
    stored.append(
        stored
            .journal
            .records_for_rule(Some(&rule), stored.now, -900),
    );
    let counts = [0, 3, 2, 5].map(|ms| {
        stored.pass(ms);
        stored.alerts(false).len()
    });
    assert_eq!(counts, [2, 1, 2, 3]);
}

#[test]
fn texts_stay_texts_and_numbers_keep_their_digits() {
    let row = r#"{"host":"a \"b\"\n","cpu %":1.50,"none":null,"more":{"a": 1}}"#;
    let (labels, annotations) = divide(row, &rule(0, 0)).expect("a host");
    assert_eq!(labels["host"], "a \"b\"\n");
    assert_eq!(
        Vec::from_iter(annotations.values()),
        ["1.50", r#"{"a": 1}"#]
    );
    assert!(annotations.contains_key("cpu__"));
}

#[test]
fn columns_that_are_spelled_alike_stay_apart() {
    let row = r#"{"host":"a","名前":"one","理由":"two","a b":3,"a_b":4}"#;
    let (_, annotations) = divide(row, &rule(0, 0)).expect("a host");
    let expected = r#"{"a_b":"4","a_b_2":"3","x__":"one","x___2":"two"}"#;
    assert_eq!(&*key_of(&annotations), expected);
}

#[test]
fn a_huge_row_keeps_its_labels() {
    let huge = format!(r#"{{"host":7,"text":"{}"}}"#, "é".repeat(MAX_ROW_BYTES));
    let (labels, annotations) = divide(&cut(&huge), &rule(0, 0)).expect("a host");
    assert_eq!(labels, divide(&huge, &rule(0, 0)).expect("a host").0);
    assert!(annotations["text"].ends_with("é…") && annotations["text"].len() < 100_000);
}

/// One alert, as a rule that is evaluated at every version has it.
#[derive(Default)]
struct Evaluated {
    since_ms: Option<i64>,
    gone_ms: Option<i64>,
    is_firing: bool,
}

impl Evaluated {
    fn judge(&mut self, is_present: bool, now_ms: i64, rule: &Alerting) {
        if is_present {
            self.gone_ms = None;
            self.is_firing |= now_ms - *self.since_ms.get_or_insert(now_ms) >= rule.for_ms;
        } else {
            self.is_firing &=
                now_ms - *self.gone_ms.get_or_insert(now_ms) < rule.keep_firing_for_ms;
            self.since_ms.take_if(|_| !self.is_firing);
        }
    }
}

#[test]
fn drawn_histories_fire_as_a_rule_that_is_evaluated_at_every_version() {
    for seed in 1..=60_u64 {
        let mut state = seed;
        let mut draw = |below: i64| {
            state = state
                .wrapping_mul(6_364_136_223_846_793_005)
                .wrapping_add(1);
            (state >> 33) as i64 % below
        };
        let mut current = rule(draw(6), draw(6));
        let mut stored = Stored::new(&current);
        let mut hosts: [(Option<i64>, Evaluated); 3] = Default::default();
        for _ in 0..120 {
            stored.pass([0, 1, 1, 2, 9][draw(5) as usize]);
            stored.time_of_day_ms = draw(86_400_000);
            let (now_ms, mut changes) = (stored.now.ms, Rows::default());
            for (host, (value, _)) in hosts.iter_mut().enumerate() {
                let text = |value| Arc::from(format!(r#"{{"host":{host},"value":{value}}}"#));
                if draw(4) == 0 {
                    value.iter().for_each(|it| changes.add(&text(*it), -1));
                    *value = (draw(2) == 0).then(|| draw(3));
                    value.iter().for_each(|it| changes.add(&text(*it), 1));
                }
            }
            stored.save(Step::Changes(changes));
            (hosts.iter_mut()).for_each(|(value, it)| it.judge(value.is_some(), now_ms, &current));
            if draw(10) == 0 {
                current = rule(draw(6), draw(6));
                stored.set(&current);
                (hosts.iter_mut())
                    .for_each(|(value, it)| it.judge(value.is_some(), now_ms, &current));
            }
            let firing = (0..hosts.len()).filter(|it| hosts[*it].1.is_firing);
            let expected =
                Vec::from_iter(firing.map(|it| Arc::from(format!(r#"{{"host":"{it}"}}"#))));
            assert_eq!(
                stored.alerts(false),
                expected,
                "seed {seed}, {:?}",
                stored.now
            );
        }
    }
}
