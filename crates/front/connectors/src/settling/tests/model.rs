//! A source changes, statements write and the table is altered, while two copiers' saves land however late.
//! Whenever the table has caught up, each row must be what a plain model of the source says.

use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use super::*;
use crate::readings::is_read_again;

const KEYS: i64 = 4;
/// The source has had all these from its start.
const ADDED: [&str; 3] = ["w1", "w2", "w3"];

#[derive(Clone, Debug)]
enum Step {
    /// A time that is a number is rejected until the table says `epoch`.
    Put {
        id: i64,
        needs_epoch: bool,
    },
    Delete(i64),
    /// A statement updates a row, or else deletes it.
    Edit {
        id: i64,
        is_update: bool,
    },
    Set {
        has_epoch: bool,
    },
    AddColumn,
    DropColumn,
    RenameColumn,
    Fetch {
        copier: usize,
        most: usize,
    },
    Land(usize),
    /// Its gateway starts it again, and the save that it was waiting for is left to land.
    Restart(usize),
    LandLate(Index),
    /// The table catches up, and is checked. Then the topic may be compacted, and deletions forgotten.
    Check {
        compacts: bool,
        forgets: bool,
    },
}

fn step() -> impl Strategy<Value = Step> {
    let rarely = || prop::bool::weighted(0.25);
    prop_oneof![
        8 => (0..KEYS, rarely()).prop_map(|(id, needs_epoch)| Step::Put { id, needs_epoch }),
        3 => (0..KEYS).prop_map(Step::Delete),
        2 => (0..KEYS, any::<bool>()).prop_map(|(id, is_update)| Step::Edit { id, is_update }),
        2 => rarely().prop_map(|has_epoch| Step::Set { has_epoch }),
        1 => Just(Step::AddColumn),
        1 => Just(Step::DropColumn),
        1 => Just(Step::RenameColumn),
        12 => (0..2usize, 1..5usize).prop_map(|(copier, most)| Step::Fetch { copier, most }),
        10 => (0..2usize).prop_map(Step::Land),
        5 => (0..2usize).prop_map(Step::Restart),
        2 => any::<Index>().prop_map(Step::LandLate),
        2 => (rarely(), rarely()).prop_map(|(compacts, forgets)| Step::Check { compacts, forgets }),
    ]
}

/// One change of the source. Its place in the topic is its note, and gives its other values.
struct Change {
    id: i64,
    is_deletion: bool,
    needs_epoch: bool,
}

/// The last statement that has written a key.
struct Edit {
    /// `None` for a deletion.
    note: Option<Value>,
    /// How many changes there were when it ran, and how many when the table had last caught up.
    changes: usize,
    copied: usize,
    /// Whether a `SET` may have overwritten it.
    may_be_undone: bool,
}

struct Trial {
    cluster: Cluster,
    kind: &'static str,
    copiers: [(Copier, Option<Save>); 2],
    late: Vec<Save>,
    changes: Vec<Change>,
    /// The source's version of each key that has a row there.
    versions: BTreeMap<i64, i64>,
    /// The version of each deletion that the table may remember.
    deletions: BTreeMap<i64, i64>,
    edits: BTreeMap<i64, Edit>,
    copied: usize,
    has_epoch: bool,
    is_set_pending: bool,
    sets: usize,
    added: usize,
    dropped: usize,
    note: String,
}

impl Trial {
    fn new(kind: &'static str) -> Self {
        let cluster = Cluster::new(&format!("{kind}, replica_identity = 'full'"));
        Self {
            copiers: [(); 2].map(|()| (cluster.start_copier(), None)),
            cluster,
            kind,
            late: Vec::new(),
            changes: Vec::new(),
            versions: BTreeMap::new(),
            deletions: BTreeMap::new(),
            edits: BTreeMap::new(),
            copied: 0,
            has_epoch: false,
            is_set_pending: false,
            sets: 0,
            added: 0,
            dropped: 0,
            note: "note".into(),
        }
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Put { id, needs_epoch } => self.change(id, false, needs_epoch),
            Step::Delete(id) if self.versions.contains_key(&id) => self.change(id, true, false),
            Step::Edit { id, is_update } if self.cluster.value(id, "id").is_some() => {
                self.edit(id, is_update);
            }
            Step::Set { has_epoch } => {
                (self.has_epoch, self.sets) = (self.has_epoch || has_epoch, self.sets + 1);
                let epoch = if self.has_epoch {
                    ", epoch = 'at=ms'"
                } else {
                    ""
                };
                let form = ["base64", "digits"][self.sets % 2];
                (self.cluster).alter(&format!("SET (decimals = '{form}'{epoch})"));
                self.is_set_pending = true;
                (self.edits.values_mut()).for_each(|it| it.may_be_undone = true);
            }
            Step::AddColumn if self.added < ADDED.len() => {
                (self.cluster).alter(&format!("ADD {} INT", ADDED[self.added]));
                self.added += 1;
            }
            Step::DropColumn if self.dropped < self.added => {
                self.cluster.alter(&format!("DROP {}", ADDED[self.dropped]));
                self.dropped += 1;
            }
            Step::RenameColumn => {
                let action = format!("RENAME {0} TO {0}_", self.note);
                self.cluster.alter(&action);
                self.note.push('_');
            }
            Step::Fetch { copier, most } if self.copiers[copier].1.is_none() => {
                match self.cluster.fetch(&mut self.copiers[copier].0, most) {
                    None => self.take(Step::Restart(copier)),
                    save => self.copiers[copier].1 = save,
                }
            }
            Step::Land(copier) => {
                let save = self.copiers[copier].1.take();
                if save.is_some_and(|it| !self.cluster.land(it)) {
                    self.take(Step::Restart(copier));
                }
            }
            Step::Restart(copier) => {
                let new = (self.cluster.start_copier(), None);
                (self.late).extend(std::mem::replace(&mut self.copiers[copier], new).1);
            }
            Step::LandLate(at) if !self.late.is_empty() => {
                self.cluster
                    .land(self.late.remove(at.index(self.late.len())));
            }
            Step::Check { compacts, forgets } => self.check(compacts, forgets),
            _ => {}
        }
    }

    /// The source's versions leave room for those of statements, and start again once a deletion is forgotten.
    fn change(&mut self, id: i64, is_deletion: bool, needs_epoch: bool) {
        let had = self.versions.remove(&id);
        let n = had.or(self.deletions.remove(&id)).unwrap_or(0) + 1000;
        let (op, kept) = match (is_deletion, had) {
            (true, _) => ("d", &mut self.deletions),
            (false, had) => (had.map_or("c", |_| "u"), &mut self.versions),
        };
        kept.insert(id, n);
        let (place, at) = (self.changes.len(), if needs_epoch { "1" } else { "null" });
        let added = ADDED.map(|it| format!(r#""{it}": {place}"#)).join(", ");
        let fields = format!(r#""id": {id}, "n": {n}, "note": "{place}", "at": {at}, {added}"#);
        self.cluster.send(id as i32 % PARTITIONS, op, &fields);
        self.changes.push(Change {
            id,
            is_deletion,
            needs_epoch,
        });
    }

    fn edit(&mut self, id: i64, is_update: bool) {
        let note = is_update.then(|| format!("edited at {}", self.cluster.now));
        self.cluster.edit(id, note.as_deref());
        let edit = Edit {
            note: note.as_deref().map(Value::from),
            changes: self.changes.len(),
            copied: self.copied,
            may_be_undone: self.is_set_pending && !self.is_read_again(),
        };
        self.edits.insert(id, edit);
    }

    /// A gateway holds statements back until this is so.
    fn is_read_again(&self) -> bool {
        let reading = self.cluster.stream("t").topic.as_ref().unwrap().redeclared;
        self.kind == ORDERED && is_read_again(&self.cluster.progress().unwrap(), reading)
    }

    fn check(&mut self, compacts: bool, forgets: bool) {
        self.cluster.copy();
        (self.copied, self.is_set_pending) = (self.changes.len(), false);
        (0..KEYS).for_each(|id| self.check_row(id));
        assert!(self.kind != ORDERED || self.is_read_again());
        assert_eq!(self.cluster.proofs, [""; 0], "a healthy table is stopped");
        // A change that the table has yet to accept stays, as it must for any reader to get it.
        let is_readable = |it: &Change| self.has_epoch || !it.needs_epoch;
        for at in (0..self.changes.len()).filter(|_| compacts) {
            let id = self.changes[at].id;
            if (self.changes[at + 1..].iter()).any(|it| it.id == id && is_readable(it)) {
                self.cluster.topic[at].is_dropped = true;
            }
        }
        // No save is later than `remember_deletions`.
        if forgets {
            (0..2).for_each(|copier| self.take(Step::Restart(copier)));
            self.late.clear();
            self.cluster.forget_deletions();
            self.deletions.clear();
        }
    }

    fn check_row(&self, id: i64) {
        let is_readable = |it: &Change| it.id == id && (self.has_epoch || !it.needs_epoch);
        let last = self.changes.iter().rposition(is_readable);
        let put = last.filter(|at| !self.changes[*at].is_deletion);
        let sources = put.map(|at| Value::from(at.to_string().as_str()));
        let note = self.cluster.value(id, &self.note);
        let edit = (self.edits.get(&id)).filter(|it| last.is_none_or(|at| at < it.changes));
        let kind = self.kind;
        let Some(edit) = edit else {
            assert_eq!(note, sources, "key {id}{kind}");
            for column in &ADDED[self.dropped..self.added] {
                let value = put.map(|at| Value::Int(at as i64));
                assert_eq!(
                    self.cluster.value(id, column),
                    value,
                    "key {id}, {column}{kind}"
                );
            }
            return;
        };
        // Only a change that had yet to be applied can come after a statement, or the last again after a `SET`.
        let is_retried = last.is_some_and(|at| self.changes[at].needs_epoch);
        let is_repeated = kind == ORDERED && edit.note.is_some();
        let may_lose = last.is_some_and(|at| at >= edit.copied)
            || (edit.may_be_undone && (is_retried || is_repeated));
        assert!(
            note == edit.note || (may_lose && note == sources),
            "key {id}{kind}: {note:?}, and not {:?}",
            edit.note
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 600,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_table_equals_its_source_but_for_what_statements_wrote(
        kind in prop::sample::select(&[ORDERED, VERSIONED, BY_LSN][..]),
        steps in prop::collection::vec(step(), 1..200),
    ) {
        let mut trial = Trial::new(kind);
        steps.into_iter().for_each(|it| trial.take(it));
        trial.check(false, false);
        trial.take(Step::Set { has_epoch: true });
        trial.check(false, false);
        for save in std::mem::take(&mut trial.late) {
            trial.cluster.land(save);
        }
        trial.check(false, false);
    }
}
