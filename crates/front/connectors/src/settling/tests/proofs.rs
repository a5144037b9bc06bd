//! Which histories stop a table's reads, and which like them must not.

use super::*;
use crate::snapshots::{older_row, older_row_by};

/// An event's transaction, LSN, op, key and `n`. The op of a snapshot's row is what Debezium marks it with.
type Event = (u64, u64, &'static str, i64, i64);

fn omits_a_row(began: u64, cluster: &Cluster) -> Result<bool> {
    Ok(older_row(Cutoff::of_snapshot(began), cluster)?.is_some())
}

fn after(options: &str, events: &[Event], fetch: usize) -> Cluster {
    let mut cluster = Cluster::new(options);
    for &(made, lsn, op, id, n) in events {
        cluster.now += 1;
        let (op, mark) = if op.len() > 1 {
            ("r", op)
        } else {
            (op, "false")
        };
        let source = format!(
            r#"{{"connector": "postgresql", "ts_ms": {}, "lsn": {lsn}, "snapshot": "{mark}"}}"#,
            100 * HOUR + made
        );
        let row = match op {
            "t" => String::new(),
            "d" => format!(r#""before": {{"id": {id}, "n": {n}}}, "#),
            _ => format!(r#""after": {{"id": {id}, "n": {n}}}, "#),
        };
        cluster.now = cluster.now.max(100 * HOUR + made);
        cluster.write(0, format!(r#"{{"op": "{op}", {row}"source": {source}}}"#));
    }
    cluster.copy_by(fetch);
    cluster
}

#[test]
fn a_truncation_stops_a_table_only_if_that_keeps_an_older_row() {
    let (first, truncation, later) = ((1, 1, "c", 1, 1), (3, 3, "t", 0, 0), (3, 4, "c", 2, 1));
    let histories: [(&[Event], usize); 5] = [
        (&[first, truncation, later], 1),
        (&[(1, 1, "last", 1, 1), truncation], 1),
        (&[first, (2, 2, "d", 1, 1), truncation, later], 0),
        (&[truncation, later], 0),
        // Debezium has restarted, and repeats itself.
        (&[truncation, later, truncation, later], 0),
    ];
    for (events, proofs) in histories {
        for (kind, fetch) in [(ORDERED, 1), (ORDERED, 9), (BY_LSN, 1), (BY_LSN, 9)] {
            let mut cluster = after(kind, events, fetch);
            cluster.alter("ADD w INT");
            cluster.copy();
            assert_eq!(cluster.proofs.len(), proofs, "{events:?} {fetch}{kind}");
        }
    }
    assert_eq!(after(VERSIONED, &[first, truncation], 1).proofs.len(), 1);
}

#[test]
fn a_shared_key_stops_a_table_only_if_the_newcomer_leaves_and_had_other_values() {
    for (newcomer, leaver, proofs) in [(6, 6, 1), (6, 5, 0), (5, 5, 0)] {
        let events = [
            (1, 1, "c", 1, 5),
            (2, 2, "c", 1, newcomer),
            (2, 3, "d", 1, leaver),
        ];
        for fetch in [1, 2, 9] {
            let found = after(ORDERED, &events, fetch).proofs;
            assert_eq!(found.len(), proofs, "{events:?} {fetch}");
        }
    }
}

#[test]
fn a_snapshot_omits_a_row_only_if_it_has_been_followed_and_none_of_it_was_rejected() {
    let earlier = [
        (1, 1, "first", 1, 1),
        (1, 1, "true", 2, 1),
        (1, 1, "last", 3, 1),
    ];
    let (first, last) = ((50, 9, "first", 1, 1), (50, 9, "last", 3, 1));
    let (later, deletion) = ((60, 10, "c", 4, 1), (9, 2, "d", 2, 1));
    let snapshots: [(&[Event], Option<bool>); 10] = [
        (&[later], Some(false)),
        (&[first, last, later], Some(true)),
        (&[first, (50, 9, "true", 2, 1), last, later], Some(false)),
        (&[deletion, first, last, later], Some(false)),
        (&[first, (50, 9, "true", 2, 1 << 40), last, later], None),
        (&[first, later], None),
        (&[first, last, (60, 10, "u", 1, 1 << 40)], Some(true)),
        // After a blocking snapshot, Debezium goes on from before it, however late.
        (&[first, last], None),
        (&[first, last, (8, 1, "u", 1, 1)], None),
        (&[first, last, deletion, later], Some(false)),
    ];
    for (events, omits) in snapshots {
        let mut cluster = after(ORDERED, &[&earlier, events].concat(), 2);
        let began = cluster.start_copier().ledger.unchecked_snapshot();
        assert_eq!(
            began.map(|it| omits_a_row(it, &cluster).unwrap()),
            omits,
            "{events:?}"
        );
        if let Some(began) = began.filter(|_| omits == Some(true)) {
            cluster.edit(2, None);
            (10..9000).for_each(|id| cluster.run_statement(vec![Value::Int(id)]));
            assert!(!omits_a_row(began, &cluster).unwrap());
        }
    }
}

#[test]
fn an_omitted_row_is_found_among_any_number_that_statements_have_deleted() {
    let insertions = Vec::from_iter((0..9).map(|id| (1, id as u64, "c", id, 1)));
    for kept in 0..=9 {
        let mut cluster = after(ORDERED, &insertions, 9);
        for id in (0..9).filter(|it| *it != kept) {
            cluster.edit(id, None);
        }
        (10..16).for_each(|id| cluster.run_statement(vec![Value::Int(id)]));
        let found = older_row_by(2, Cutoff::of_snapshot(cluster.now), &cluster).unwrap();
        assert_eq!(found.is_some(), kept < 9);
    }
}

#[test]
fn a_key_that_moves_by_producers_clocks_stops_only_a_table_that_says_it_cannot() {
    for (options, is_event, proofs) in [("", false, 0), (FIXED, false, 1), (FIXED, true, 0)] {
        let mut cluster = Cluster::new(options);
        for partition in [0, 1] {
            match is_event {
                true => cluster.send(partition, "u", r#""id": 1, "n": 1"#),
                false => cluster.write(partition, r#"{"id": 1, "n": 1}"#.into()),
            }
        }
        cluster.copy();
        assert_eq!(cluster.proofs.len(), proofs, "{options} {is_event}");
    }
}

const FIXED: &str = ", key_partition = 'fixed'";

#[test]
fn the_snapshots_of_shards_that_share_a_topic_prove_nothing() {
    for (second_table, omits) in [("a", true), ("b", false)] {
        let mut cluster = Cluster::new(ORDERED);
        let events = [
            ("a", "c", "false"),
            (second_table, "r", "first"),
            (second_table, "r", "last"),
            (second_table, "c", "false"),
        ];
        for (id, (table, op, mark)) in events.into_iter().enumerate() {
            cluster.now += 1;
            let now = cluster.now;
            let source = format!(r#"{{"table": "{table}", "ts_ms": {now}, "snapshot": "{mark}"}}"#);
            let event = format!(r#"{{"op": "{op}", "after": {{"id": {id}}}, "source": {source}}}"#);
            cluster.write(0, event);
        }
        cluster.copy();
        let began = cluster.start_copier().ledger.unchecked_snapshot();
        let is_stopped = began.is_some_and(|it| omits_a_row(it, &cluster).unwrap());
        assert_eq!(is_stopped, omits);
    }
}

#[test]
fn an_update_of_a_row_that_no_snapshot_had_is_reported_and_stops_nothing() {
    let (first, last) = ((1, 1, "first", 1, 1), (1, 1, "last", 2, 1));
    let histories: [(&[Event], usize); 3] = [
        (&[first, last, (2, 2, "u", 3, 1)], 1),
        (&[first, last, (2, 2, "u", 2, 2)], 0),
        (&[last, (2, 2, "u", 3, 1)], 0),
    ];
    for (events, reports) in histories {
        let cluster = after(ORDERED, events, 1);
        assert_eq!(cluster.count_rejects("USING INDEX"), reports, "{events:?}");
        assert_eq!(cluster.proofs, [""; 0]);
    }
}

#[test]
fn no_row_goes_back_while_debezium_repeats_itself() {
    let (first, second) = ((1, 10, "c", 1, 1), (5, 50, "u", 1, 2));
    let histories: [(&[Event], Option<i64>); 5] = [
        (&[first, second, first], Some(2)),
        (&[first, (5, 50, "d", 1, 1), first], None),
        // A late commit, a clock that was set back, and a transaction that was open across a snapshot.
        (&[first, second, (5, 20, "u", 1, 3)], Some(3)),
        (&[first, second, (2, 60, "u", 1, 3)], Some(3)),
        (&[(5, 50, "last", 1, 2), (2, 20, "u", 1, 3)], Some(3)),
    ];
    for (events, n) in histories {
        for (kind, fetch) in [(ORDERED, 1), (ORDERED, 9), (BY_LSN, 1), (BY_LSN, 9)] {
            let mut cluster = after(kind, events, fetch);
            assert_eq!(cluster.value(1, "n"), n.map(Value::Int), "{events:?}{kind}");
            cluster.alter("SET (nulls = 'exact')");
            cluster.copy();
            assert_eq!(cluster.value(1, "n"), n.map(Value::Int), "{events:?}{kind}");
            assert_eq!(cluster.rejects, [""; 0]);
        }
    }
}

#[test]
fn no_row_goes_back_while_debezium_repeats_mysql_or_sql_server() {
    let binlog = |server: u64, at: u64| {
        let (file, pos) = (at / 10, 9 + at % 10);
        format!(
            r#""connector": "mysql", "server_id": {server}, "file": "b.{file:06}", "pos": {pos}"#
        )
    };
    let commit = |_, at: u64| {
        let (file, block) = (at / 10, 9 + at % 10);
        format!(r#""connector": "sqlserver", "commit_lsn": "{file:08x}:{block:08x}:0003""#)
    };
    // Each event has its time, its server, its place and its op, and its `n` is its time.
    let (first, second) = ((3, 1, 19, "c"), (5, 1, 21, "u"));
    let after = |place: &dyn Fn(u64, u64) -> String, events: &[(u64, u64, u64, &str)], fetch| {
        let mut cluster = Cluster::new(ORDERED);
        for &(made, server, at, op) in events {
            let part = if op == "d" { "before" } else { "after" };
            let source = format!(r#"{{"ts_ms": {made}, {}}}"#, place(server, at));
            let row = format!(r#"{{"id": 1, "n": {made}}}"#);
            cluster.write(
                0,
                format!(r#"{{"op": "{op}", "{part}": {row}, "source": {source}}}"#),
            );
            if fetch == 1 {
                cluster.copy_by(fetch);
            }
        }
        cluster.copy_by(fetch);
        let n = cluster.value(1, "n");
        cluster.alter("SET (nulls = 'exact')");
        cluster.copy();
        assert_eq!(
            (cluster.value(1, "n"), cluster.rejects),
            (n.clone(), vec![])
        );
        n
    };
    let histories: [(&[_], Option<i64>); 5] = [
        (&[first, second, first], Some(5)),
        (&[first, (5, 1, 21, "d"), first], None),
        // A statement that waited for a lock, a log that was reset, and a snapshot.
        (&[first, second, (4, 1, 22, "u")], Some(4)),
        (&[first, second, (6, 1, 1, "u")], Some(6)),
        (&[(5, 1, 21, "r"), (4, 1, 20, "u")], Some(4)),
    ];
    for fetch in [1, 9] {
        for (events, n) in histories {
            assert_eq!(
                after(&binlog, events, fetch),
                n.map(Value::Int),
                "{events:?}"
            );
            assert_eq!(
                after(&commit, events, fetch),
                n.map(Value::Int),
                "{events:?}"
            );
        }
        let failover = [first, second, (4, 2, 1, "u")];
        assert_eq!(after(&binlog, &failover, fetch), Some(Value::Int(4)));
    }
}

#[test]
fn a_nan_stops_a_table_only_while_its_source_may_have_it() {
    let (nan, mended) = (0, 1);
    for (sent, fetch, proofs) in [
        (&[nan][..], 9, 1),
        (&[nan, mended], 9, 0),
        (&[mended, nan], 1, 0),
    ] {
        let mut cluster = Cluster::new(", decimals = 'digits'");
        cluster.alter("ADD price NUMERIC");
        for &change in sent {
            let (price, at) = (["NAN", "1.5"][change], change + 1);
            let source = format!(r#"{{"connector": "postgresql", "ts_ms": {at}, "lsn": {at}}}"#);
            let row = format!(r#"{{"id": 1, "price": "{price}"}}"#);
            cluster.write(
                0,
                format!(r#"{{"op": "u", "after": {row}, "source": {source}}}"#),
            );
        }
        cluster.copy_by(fetch);
        assert_eq!(cluster.proofs.len(), proofs, "{sent:?}");
    }
}

#[test]
fn a_truncation_is_judged_by_the_sources_order_whichever_partition_comes_first() {
    // The truncation is in partition 0, and the other events are in 1. All are made in one millisecond.
    let (insertion, deletion, truncation, again) = (("c", 1), ("d", 2), ("t", 3), ("c", 4));
    let histories: [(&[_], bool, bool); 5] = [
        (&[insertion, truncation], true, true),
        (&[insertion, truncation, deletion], false, false),
        (&[truncation, insertion], false, false),
        (&[truncation, insertion, again], true, false),
        (&[insertion, truncation, again], true, false),
    ];
    for (events, has_row, is_wrong) in histories {
        for (kind, fetch) in [(ORDERED, 1), (ORDERED, 9), (BY_LSN, 1)] {
            let mut cluster = Cluster::new(kind);
            for &(op, lsn) in events {
                let source = format!(r#"{{"connector": "postgresql", "ts_ms": 5, "lsn": {lsn}}}"#);
                let row = match op {
                    "c" => r#""after": {"id": 1}, "#,
                    "d" => r#""before": {"id": 1}, "#,
                    _ => "",
                };
                let event = format!(r#"{{"op": "{op}", {row}"source": {source}}}"#);
                cluster.write(i32::from(op != "t"), event);
            }
            cluster.copy_by(fetch);
            cluster.alter("SET (nulls = 'exact')");
            cluster.copy();
            assert_eq!(cluster.proofs, [""; 0], "{events:?}");
            assert_eq!(cluster.value(1, "id").is_some(), has_row, "{events:?}");
            let mut copier = cluster.start_copier();
            cluster.fetch(&mut copier, 1);
            let cutoff = Cutoff::of_truncation(&copier.ledger.truncation().unwrap());
            let older = older_row(cutoff.unwrap(), &cluster).unwrap();
            assert_eq!(older.is_some(), is_wrong, "{events:?}");
        }
    }
}

#[test]
fn a_reload_shares_no_key_with_the_rows_from_before_it() {
    let (old, truncation) = ((1, 1, "c", 1, 1), (2, 2, "t", 0, 0));
    let (again, deletion) = ((2, 3, "c", 1, 2), (2, 4, "d", 1, 2));
    // In another partition, the truncation can come last.
    let histories = [
        ([old, truncation, again, deletion], false),
        ([old, again, deletion, truncation], true),
    ];
    for (events, is_wrong) in histories {
        for fetch in [1, 9] {
            let mut cluster = after(", primary_key = 'immediate'", &events, fetch);
            assert_eq!(cluster.value(1, "id").is_some(), is_wrong);
            let mut copier = cluster.start_copier();
            cluster.fetch(&mut copier, 1);
            let found = older_row(copier.ledger.truncated().unwrap(), &cluster).unwrap();
            assert_eq!(found.is_some(), is_wrong);
        }
    }
}

#[test]
fn the_later_of_one_transactions_truncations_counts() {
    let events = [
        (1, 1, "t", 0, 0),
        (1, 2, "c", 1, 1),
        (1, 3, "t", 0, 0),
        (1, 1, "t", 0, 0),
    ];
    for fetch in [1, 9] {
        let mut cluster = after(ORDERED, &events, fetch);
        let mut copier = cluster.start_copier();
        cluster.fetch(&mut copier, 1);
        let cutoff = Cutoff::of_truncation(&copier.ledger.truncation().unwrap());
        assert!(older_row(cutoff.unwrap(), &cluster).unwrap().is_some());
    }
}

/// Writes an event of one key, whose time needs `epoch` unless it is null.
fn send_time(cluster: &mut Cluster, (op, mark): (&str, &str), id: i64, at: &str) {
    cluster.now += 1;
    let source = format!(r#"{{"ts_ms": {}, "snapshot": "{mark}"}}"#, cluster.now);
    let row = format!(r#"{{"id": {id}, "at": {at}}}"#);
    cluster.write(
        0,
        format!(r#"{{"op": "{op}", "after": {row}, "source": {source}}}"#),
    );
}

#[test]
fn a_rejected_row_is_not_applied_after_a_truncation() {
    let mut cluster = Cluster::new(ORDERED);
    send_time(&mut cluster, ("r", "last"), 1, "1");
    let made = cluster.now;
    cluster.write(
        0,
        format!(r#"{{"op": "t", "source": {{"ts_ms": {made}}}}}"#),
    );
    send_time(&mut cluster, ("c", "false"), 2, "1");
    cluster.copy();
    cluster.alter("SET (epoch = 'at=ms')");
    cluster.copy();
    assert_eq!(
        [1, 2].map(|id| cluster.value(id, "id").is_some()),
        [false, true]
    );
}

#[test]
fn only_a_rejected_row_of_its_own_keeps_a_snapshot_from_being_checked() {
    for (rejected, is_checked) in [(("u", "false"), true), (("r", "true"), false)] {
        let mut cluster = Cluster::new(ORDERED);
        send_time(&mut cluster, ("r", "first"), 1, "null");
        send_time(&mut cluster, ("r", "last"), 2, "null");
        send_time(&mut cluster, rejected, 3, "1");
        send_time(&mut cluster, ("u", "false"), 1, "null");
        cluster.copy();
        let ledger = cluster.start_copier().ledger;
        assert_eq!(ledger.unchecked_snapshot().is_some(), is_checked);
        assert_eq!(ledger.checked_snapshot(), None);
    }
}

#[test]
fn a_row_counts_as_retried_only_if_its_change_had_been_rejected() {
    for (at, is_retried) in [("1", true), ("null", false)] {
        let mut cluster = Cluster::new(ORDERED);
        send_time(&mut cluster, ("c", "false"), 1, at);
        cluster.copy();
        for action in ["SET (epoch = 'at=ms')", "SET (nulls = 'exact')"] {
            cluster.alter(action);
            cluster.copy();
            let found = older_row(Cutoff::of_snapshot(cluster.now + 1).retried(), &cluster);
            assert_eq!(
                found.unwrap().map(|it| it.retried_in),
                is_retried.then_some(1)
            );
        }
    }
}

#[test]
fn a_nan_that_only_a_second_reading_meets_stops_a_table_unless_it_has_been_mended() {
    for (prices, proofs) in [(["1.5", "NAN"], 1), (["NAN", "1.5"], 0)] {
        let mut cluster = Cluster::new(", decimals = 'digits'");
        for price in prices {
            cluster.send(0, "u", &format!(r#""id": 1, "price": "{price}""#));
        }
        cluster.copy();
        cluster.alter("ADD price NUMERIC");
        cluster.copy_by(1);
        assert_eq!(cluster.proofs.len(), proofs, "{prices:?}");
    }
}
