//! Pins the stored encoding of control entries, so that it cannot change by accident.
//!
//! The encoding does not describe itself. After a field or a variant has been added, removed or
//! moved, an old log would decode to something else. The format's number must therefore change too.
//! Only a new variant at the end of its enum is harmless.

use std::collections::BTreeMap;
use std::sync::Arc;

use skewproof_control::*;
use skewproof_hash::Seed;
use skewproof_hypercube::{Partitioning, Planner};
use skewproof_join::join_graph;

/// The format's number, and the checksums of the entries below and of a snapshot taken after them.
const PINNED: (u8, u32, u32) = (25, 4187953184, 2832225056);

const POSITION: Position = Position {
    offset: 3,
    checksum: 7,
};

#[derive(Default)]
struct Log(ControlState);

impl Log {
    fn append(&mut self, entry: &Entry) {
        let bytes = STORED.encode(entry);
        self.0
            .apply(STORED.decode(&bytes).expect("it decodes"), &bytes);
    }

    fn command(&mut self, command: Command) {
        let id = self.0.mark.offset;
        self.append(&Entry::Command { id, command });
    }

    fn decide(&mut self, changes: Vec<Change>) {
        let (follows, term) = (self.0.chain, self.0.leader.as_ref().expect("a leader").1);
        self.append(&Entry::Decision(Decision {
            term,
            follows,
            time_micros: 1_000_000,
            changes,
        }));
        assert_ne!(self.0.chain, follows, "the decision was ignored");
    }
}

fn node(role: Role) -> Node {
    Node {
        name: role.name().into(),
        incarnation: 1,
        role,
        address: "host:1".into(),
    }
}

/// A log with a stream, a view and a leader.
fn started_log() -> Log {
    let mut log = Log::default();
    log.command(Command::Seed(Seed::default()));
    log.command(Command::Marker);
    for sql in [
        "CREATE STREAM jobs (job BIGINT, name TEXT) WITH (retention = '1 day')",
        "CREATE MATERIALIZED VIEW v AS SELECT a.name, COUNT(*) AS n, SUM(b.job + 1) AS total \
         FROM jobs a JOIN jobs b USING (job) WHERE a.job > 0 GROUP BY a.name",
    ] {
        log.command(Command::Define(sql.into(), None));
    }
    log.append(&Entry::Claim {
        node: node(Role::Coordinator),
        follows: 0,
    });
    log
}

/// Adds a member, a cut, a checkpoint, a running build and a halt.
fn representative_log() -> Log {
    let mut log = started_log();
    let view = log.0.catalog.view("v").expect("it was defined").clone();
    let plan = Arc::new(Planner::new(join_graph(&view), Partitioning::SkewAware).guess(1));
    let blob: Blob = postcard::from_bytes(&[1, 2, 3, 4, 5]).expect("five numbers");
    let hold = Hold {
        too_old: 1,
        views: Default::default(),
        from: 1,
        pinned: vec![0],
        eras: [(2, 3)].into(),
    };
    log.decide(vec![
        Change::Admit(node(Role::Worker)),
        Change::AssignRouters(vec![Some(node(Role::Router))]),
        Change::Witnesses(["router".into()].into()),
        Change::Backpressure([(view.id, "full".into())].into()),
        Change::Cut(Cut {
            version: 1,
            positions: vec![POSITION],
            hold: hold.clone(),
            checkpoint_attempt: Some(CheckpointAttempt {
                bases: Arc::new([(view.id, None)].into()),
                spread_ms: 9,
            }),
            ..Cut::default()
        }),
    ]);
    let saved = ViewCheckpoint {
        plan: plan.clone(),
        manifests: vec![blob],
        bytes: 3,
    };
    let checkpoint = Checkpoint {
        version: 1,
        time_micros: 2,
        positions: vec![POSITION],
        partitions: vec![blob],
        records: [(1, 2)].into(),
        views: [(view.id, Arc::new(saved))].into(),
    };
    let sources = vec![
        HistorySource::Checkpoint {
            worker: 1,
            version: 1,
            manifests: vec![(blob, vec![0])],
        },
        HistorySource::Replay {
            router: node(Role::Router),
            partition: 0,
            from: ReplayStart::Origin(blob, Some(blob)),
            to: POSITION,
        },
    ];
    log.decide(vec![
        Change::Checkpoints(CheckpointChange::Complete {
            checkpoint,
            failures: BTreeMap::new(),
        }),
        Change::Checkpoints(CheckpointChange::Distrust(Subject::View(view.id), 1)),
        Change::StartBuild {
            view: view.id,
            plan: Some(plan),
            workers: vec![Some(1)],
            twins: [(0, Some(1))].into(),
            sources,
            purpose: Purpose::Backfill,
            reason: "a new view".into(),
        },
    ]);
    assert_eq!(log.0.layout.builds().count(), 1);
    log.command(Command::Hold("gateway".into(), hold));
    log.command(Command::Halt(Loss {
        lacking: Lacking::Control(POSITION),
        why: "lost".into(),
    }));
    log
}

#[test]
fn the_stored_encoding_changes_only_with_its_number() {
    let Log(state) = representative_log();
    let entries = state.mark.checksum;
    let snapshot = crc32fast::hash(&STORED.encode(&Entry::Snapshot(Box::new(state))));
    let found = (STORED.0, entries, snapshot);
    assert_eq!(
        found, PINNED,
        "control entries are now stored differently: raise STORED in src/format.rs, \
         and only then copy the new values into PINNED"
    );
}
