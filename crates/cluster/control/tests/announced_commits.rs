//! A commit counts only while its announcement is open, its relations stand and its stages are alive.

use skewproof_control::{
    Announcement, Answer, Command, Commit, ControlState, Definitions, Entry, OUTDATED,
    STAGE_LIFETIME_MICROS, STORED, StageId, Target, VOID,
};

const STAGE: StageId = StageId {
    partition: 0,
    stream: 1,
    id: 7,
};

struct Log(ControlState, u64);

impl Log {
    fn with_a_table() -> Self {
        let mut log = Self(ControlState::default(), 0);
        log.define("CREATE TABLE t (k INT PRIMARY KEY)");
        log
    }

    /// Every entry meets a state that has been through a snapshot.
    fn run(&mut self, command: Command) -> Answer {
        self.0 = STORED.decode(&STORED.encode(&self.0)).expect("a snapshot");
        self.1 += 1;
        let id = self.1;
        let applied = self.0.apply(Entry::Command { id, command }, b"an entry");
        applied.expect("an answer").1
    }

    fn define(&mut self, sql: &str) {
        let compiled = skewproof_define::compile(&self.0, Default::default(), sql);
        self.run(compiled.expect(sql).0.into()).expect(sql);
    }

    /// The number of a new announcement, and the command that decides a commit under it.
    fn announce(&mut self) -> (u64, Command) {
        let announcing = self.run(Command::Announce(Announcement::default()));
        announcing.expect("it is never refused");
        let number = self.0.announced().last().expect("it is open").number;
        let commit = Commit {
            stages: vec![STAGE],
            deadline_micros: self.0.commits.deadline_micros(STAGE, STAGE_LIFETIME_MICROS),
            defined_after: None,
            reads: None,
            targets: vec![Target::of(self.0.catalog.stream("t").expect("the table"))],
            ends_alone: true,
        };
        let definitions = Definitions {
            commits: vec![commit],
            announcement: Some(number),
            ..Definitions::default()
        };
        (number, Command::Define(definitions))
    }
}

#[test]
fn of_a_decision_and_a_void_only_the_first_counts() {
    let mut log = Log::with_a_table();
    let (number, late) = log.announce();
    log.run(Command::Void(vec![number])).unwrap();
    let (number, timely) = log.announce();
    assert_eq!(log.run(late).unwrap_err().code, VOID);
    assert!(log.0.commits.is_empty());

    log.run(timely.clone()).unwrap();
    log.run(Command::Void(vec![number])).unwrap();
    assert_eq!(log.run(timely).unwrap_err().code, VOID);
    assert_eq!(log.0.commits.alone(), [STAGE]);
    assert!(log.0.announced().is_empty());
}

#[test]
fn only_a_change_of_its_own_relation_outdates_a_commit() {
    for (meanwhile, refusal) in [
        ("CREATE TABLE other (k INT)", None),
        ("ALTER TABLE t RENAME TO old", Some(OUTDATED)),
        ("DROP TABLE t", Some(OUTDATED)),
    ] {
        let mut log = Log::with_a_table();
        let (_, decision) = log.announce();
        log.define(meanwhile);
        let code = log.run(decision).err().map(|it| it.code);
        assert_eq!(code.as_deref(), refusal, "{meanwhile}");
        assert!(log.0.announced().is_empty());
    }
}

#[test]
fn a_stage_can_be_renewed_only_until_its_deadline() {
    let mut log = Log::with_a_table();
    for (step, is_alive) in [(0, true), (0, true), (0, true), (1, false), (0, false)] {
        log.0.clock_micros += STAGE_LIFETIME_MICROS + step;
        (log.run(Command::RenewStage(STAGE, STAGE_LIFETIME_MICROS))).unwrap();
        let (_, decision) = log.announce();
        assert_eq!(log.run(decision).is_ok(), is_alive);
    }
}
