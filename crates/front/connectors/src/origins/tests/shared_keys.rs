//! Rows that hold one deferrable key for a moment, in each form of message and each kind of table.

use super::*;

/// An event's transaction, op and `v`.
type Event = (u64, &'static str, i64);
/// One key's events, and the value that the source is left with.
type Story = (&'static [Event], Option<i64>);
const STORIES: [Story; 9] = [
    (&[(1, "c", 1), (2, "c", 2), (2, "d", 1)], Some(2)),
    (&[(1, "r", 1), (2, "c", 1), (2, "d", 1)], Some(1)),
    (&[(3, "r", 1), (2, "c", 2), (2, "d", 1)], Some(2)),
    (&[(1, "c", 1), (1, "c", 2), (1, "d", 1)], Some(2)),
    (
        &[
            (1, "c", 1),
            (2, "c", 1),
            (2, "c", 1),
            (2, "d", 1),
            (2, "d", 1),
        ],
        Some(1),
    ),
    (&[(1, "c", 1), (2, "c", 2), (2, "d", 1), (2, "d", 2)], None),
    (&[(1, "c", 1), (2, "c", 2), (2, "d", 1), (3, "d", 2)], None),
    (&[(1, "c", 1), (1, "d", 1), (1, "c", 2), (1, "d", 2)], None),
    // The source was truncated after the first.
    (&[(1, "c", 1), (2, "c", 2), (3, "d", 2)], None),
];
const FULL: &str = ", replica_identity = 'full'";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Form {
    Whole,
    /// Flattened, with `__op`, `__source_ts_ms` and `__lsn`.
    Placed,
    WithOp,
    Bare,
}

impl World {
    fn send(&mut self, form: Form, lsn: usize, (made, op, v): Event) {
        let row = format!(r#""id": 1, "v": {v}, "at": null"#);
        let flattened = format!(r#"{row}, "__deleted": "{}""#, op == "d");
        let part = if op == "d" { "before" } else { "after" };
        let fields = match form {
            Form::Whole => format!(
                r#""op": "{op}", "{part}": {{{row}}},
                "source": {{"connector": "postgresql", "ts_ms": {made}, "lsn": {lsn}}}"#
            ),
            Form::Placed => {
                format!(r#"{flattened}, "__op": "{op}", "__source_ts_ms": {made}, "__lsn": {lsn}"#)
            }
            Form::WithOp => format!(r#"{flattened}, "__op": "{op}""#),
            Form::Bare => flattened,
        };
        self.write(0, Some("1"), Some(&format!("{{{fields}}}")));
        if op == "d" {
            self.write(0, Some("1"), None);
        }
    }

    fn after(options: &str, form: Form, events: &[Event]) -> Self {
        let mut world = Self::new(options);
        for (lsn, event) in events.iter().enumerate() {
            world.send(form, lsn, *event);
        }
        world.copy();
        world
    }

    fn count_rejects(&self, words: &str) -> usize {
        self.rejects.iter().filter(|it| it.contains(words)).count()
    }

    /// As if an earlier release had copied all so far.
    fn lose_origins(&mut self) {
        let table = Arc::make_mut(&mut self.catalog.streams["t"]);
        table.topic.as_mut().unwrap().has_all_origins = false;
        (self.origins, self.ledger) = (BTreeMap::new(), None);
    }
}

fn check_wherever_debezium_repeats(options: &str, form: Form, (events, left): Story) {
    let first = usize::from(events[0].1 == "r");
    let repeats = (first..=events.len()).flat_map(|to| (first..=to).map(move |from| (from, to)));
    for ((from, to), restarts) in repeats.flat_map(|it| [(it, false), (it, true)]) {
        let mut world = World::new(options);
        for lsn in (0..to).chain(from..events.len()) {
            world.send(form, lsn, events[lsn]);
            if restarts {
                world.copy();
                world.ledger = None;
            }
        }
        for unit in ["ms", "us"] {
            world.copy();
            assert_eq!(
                world.values(),
                Vec::from_iter(left.map(|v| (1, v))),
                "{form:?}, {events:?}, {from}..{to}, {restarts}, {unit}"
            );
            assert_eq!(world.proofs, 0, "{form:?}, {events:?}, {from}..{to}");
            world.alter(&format!("epoch = '{unit}'"));
        }
    }
}

#[test]
fn a_deferrable_key_keeps_its_last_row_wherever_debezium_repeats_and_the_copier_restarts() {
    for story in STORIES {
        check_wherever_debezium_repeats("", Form::Whole, story);
        check_wherever_debezium_repeats("", Form::Placed, story);
    }
}

#[test]
fn a_deletion_after_two_insertions_is_reported_if_nothing_tells_their_rows_apart() {
    for (options, story) in [(FULL, STORIES[1]), ("", STORIES[0])] {
        let world = World::after(options, Form::WithOp, story.0);
        assert_eq!(world.count_rejects("inserted twice"), 1);
    }
    for form in [Form::WithOp, Form::Bare] {
        assert_eq!(
            World::after(FULL, form, &[(1, "c", 1), (2, "u", 2), (3, "d", 2)]).count_rejects(""),
            0
        );
    }
}

#[test]
fn a_deletion_that_cannot_be_counted_is_applied_and_reported_if_it_has_other_values() {
    for form in [Form::WithOp, Form::Bare] {
        // Debezium has repeated the insertion, and compaction has dropped an update to 3.
        let world = World::after(FULL, form, &[(1, "c", 1), (1, "c", 1), (4, "d", 3)]);
        assert_eq!(
            (
                world.values(),
                world.count_rejects("add.fields") + world.count_rejects("inserted twice")
            ),
            (vec![], 1)
        );
    }
}

#[test]
fn a_key_is_shared_with_a_row_that_an_earlier_release_copied() {
    let forms = STORIES
        .into_iter()
        .flat_map(|it| [(Form::Whole, it), (Form::Placed, it)]);
    for (form, (events, left)) in forms {
        for (is_recalled, is_fetched_singly) in [(false, false), (false, true), (true, true)] {
            let mut world = World::after(FULL, form, &events[..1]);
            world.lose_origins();
            world.messages[0].is_dropped = !is_recalled;
            for (lsn, event) in events.iter().enumerate().skip(1) {
                world.send(form, lsn, *event);
                if is_fetched_singly {
                    world.copy();
                }
            }
            world.copy();
            let expected = Vec::from_iter(left.map(|v| (1, v)));
            assert_eq!(world.values(), expected, "{form:?}, {events:?}");
        }
    }
}

#[test]
fn an_upgrade_between_the_newcomer_and_the_deletion_spares_the_row() {
    let events = STORIES[0].0;
    let mut world = World::after(FULL, Form::Whole, &events[..2]);
    world.lose_origins();
    world.messages[0].is_dropped = true;
    world.send(Form::Whole, 2, events[2]);
    world.copy();
    assert_eq!(world.values(), [(1, 2)]);
    world.send(Form::Whole, 3, (3, "d", 2));
    world.copy();
    assert_eq!(world.values(), []);
}

#[test]
fn an_insertion_that_does_not_outrank_its_key_is_reported_unless_it_is_a_known_repeat() {
    let options = format!("{FULL}, version_column = 'v'");
    for (events, notices) in [
        ([(1, "c", 2), (2, "c", 1), (2, "d", 2)], 1),
        ([(1, "c", 2), (2, "c", 2), (2, "d", 2)], 1),
        ([(1, "c", 2), (2, "d", 2), (3, "c", 1)], 1),
        ([(1, "c", 2), (2, "d", 2), (3, "c", 3)], 0),
        ([(1, "c", 2), (2, "c", 3), (2, "d", 2)], 0),
    ] {
        for (form, together) in [(Form::Whole, 3), (Form::Whole, 1), (Form::WithOp, 1)] {
            let mut world = World::after(&options, form, &events[..together]);
            let repeats = (0..3).filter(|_| form == Form::Whole);
            for lsn in (together..3).chain(repeats) {
                world.send(form, lsn, events[lsn]);
                world.copy();
            }
            assert_eq!(world.count_rejects("no higher"), notices, "{events:?}");
            assert_eq!(world.values(), [(1, 3)][notices..], "{events:?}");
        }
    }
}
