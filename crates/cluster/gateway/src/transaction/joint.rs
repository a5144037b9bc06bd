//! Has one control entry commit a group's staged records, together with its definitions (see `commits.rs`
//! in `control`).
//!
//! Records for a relation that the commit creates are staged under the id that it will get. If another
//! session takes that id first, they are staged again under one that is further ahead.

use std::sync::Arc;

use skewproof_control::{
    Checked, Commit, ControlState, Cut, Definition as Logged, OUTDATED, Reads, Target,
};
use skewproof_define::compile;
use skewproof_query::{Catalog, Defined, SqlError, Stream, TopicStart};

use super::draft::Definition;
use super::staging::{Part, Staged};
use super::{Changes, Targets, altered_meanwhile, check_targets, unsaved};
use crate::deciding::Records;
use crate::submission::outcome_unknown;
use crate::{Submission, dropping, halted};

/// The definitions that take effect together, and what is known of them before they are logged.
pub(super) struct Joint {
    changes: Changes,
    definitions: Vec<Arc<Definition>>,
    /// What the commit's earlier steps have created.
    created: Targets,
    /// If records are staged for what they create, the id after which they give out theirs.
    last_id: Option<u64>,
    /// For each, what routers have said of it, whether it creates a stream, and what Kafka has said of that.
    checks: Vec<(Checked, bool, Option<TopicStart>)>,
    /// For each part, how many of the definitions come before it, and its stream.
    targets: Vec<(usize, Arc<Stream>)>,
    /// The newest cut before anything was staged.
    cut: Option<Arc<Cut>>,
}

/// The definitions for the log, and what each does.
type Compiled = (Vec<Logged>, Vec<Defined>);

/// The definitions as far as they have been compiled.
struct Compiling {
    state: ControlState,
    created: Targets,
    logged: Vec<Logged>,
}

impl Compiling {
    fn add(&mut self, definition: Logged) -> Result<(), SqlError> {
        self.state.change_catalog(definition.clone())?;
        self.logged.push(definition);
        Ok(())
    }
}

impl Joint {
    /// Checks `definitions`, and finds the stream of each part, which comes after so many of them.
    pub async fn plan(
        changes: &Changes,
        (definitions, created): (&[Arc<Definition>], &Targets),
        parts: &[(usize, Part)],
        skipped_ids: u64,
    ) -> Result<Self, SqlError> {
        let client = &changes.0.client;
        let state = client.0.control.state();
        let fills_new = !definitions.is_empty() && parts.iter().any(|it| it.1.written.is_new);
        let mut joint = Self {
            changes: changes.clone(),
            definitions: definitions.to_vec(),
            created: created.clone(),
            last_id: fills_new.then_some(state.catalog.last_id + skipped_ids),
            checks: Vec::new(),
            targets: Vec::new(),
            cut: state
                .cuts
                .back()
                .filter(|_| !definitions.is_empty())
                .cloned(),
        };
        let mut catalogs = vec![state.catalog.clone()];
        if !definitions.is_empty() {
            let mut compiling = joint.begin(&state)?;
            for definition in definitions {
                let turn = client.turn_of(changes.0.author.as_ref()).await?;
                let (logged, defined) =
                    crate::batches::aside(|| joint.compile(&mut compiling, definition))?;
                drop(turn);
                let checked = client.check_droppable(&compiling.state, &defined).await?;
                joint.checks.push((
                    checked,
                    defined.stream.is_some(),
                    client.check_topic(&defined).await?,
                ));
                compiling.add(logged)?;
                catalogs.push(compiling.state.catalog.clone());
            }
        }
        for (after, part) in parts {
            joint
                .targets
                .push((*after, part.written.target(&catalogs[*after])?.clone()));
        }
        Ok(joint)
    }

    /// Streams with greater ids are created by its definitions.
    pub fn last_id(&self) -> u64 {
        self.last_id.unwrap_or(u64::MAX)
    }

    /// The stream of each part.
    pub fn streams(&self) -> impl Iterator<Item = &Arc<Stream>> {
        self.targets.iter().map(|it| &it.1)
    }

    fn begin(&self, state: &ControlState) -> Result<Compiling, SqlError> {
        let mut compiling = Compiling {
            state: state.clone(),
            created: self.created.clone(),
            logged: Vec::new(),
        };
        if let Some(last_id) = self.last_id.filter(|it| *it > state.catalog.last_id) {
            let mut next = Catalog::clone(&state.catalog);
            next.last_id = last_id;
            compiling.add(Logged {
                epoch: state.catalog_epoch,
                change: state.catalog.change_to(&next),
                ..Logged::default()
            })?;
        }
        Ok(compiling)
    }

    fn compile(
        &self,
        so_far: &mut Compiling,
        definition: &Definition,
    ) -> Result<(Logged, Defined), SqlError> {
        let author = self.changes.0.client.author(self.changes.0.author.as_ref());
        let (logged, defined) = compile(&so_far.state, author, &definition.sql)?;
        let allowed = &definition.targets | &so_far.created;
        check_targets(&so_far.state.catalog, &defined, &allowed).map_err(unsaved)?;
        if defined.replacement.is_some() {
            let why =
                "a definition would now replace a view that another session has created since";
            return Err(unsaved(SqlError::new("40001", why)));
        }
        note_created(&mut so_far.created, &defined);
        Ok((logged, defined))
    }

    /// The entry's definitions in `state`, or `None` if what was planned no longer holds there.
    fn compile_all(&self, state: &ControlState) -> Result<Option<Compiled>, SqlError> {
        let (mut compiling, mut all) = (self.begin(state)?, Vec::new());
        let has_targets = |catalog: &Catalog, after: usize| {
            let mut own = self.targets.iter().filter(|it| it.0 == after);
            own.all(|(_, own)| {
                catalog
                    .stream(&own.name)
                    .is_some_and(|it| it.id == own.id && it.schema() == own.schema())
            })
        };
        for (definition, (checked, was_new, start)) in self.definitions.iter().zip(&self.checks) {
            if !has_targets(&compiling.state.catalog, all.len()) {
                return Ok(None);
            }
            let (mut logged, defined) = self.compile(&mut compiling, definition)?;
            // IF NOT EXISTS may have found a stream at first, so that its topic was not checked.
            if *was_new != defined.stream.is_some() {
                return Ok(None);
            }
            if let Some((stream, start)) = defined.stream.as_ref().zip(start.clone()) {
                logged.change.set_start(&stream.name, start);
            }
            logged.premise = dropping::premise(&defined, checked);
            if compiling.add(logged).is_err() {
                return Ok(None);
            }
            all.push(defined);
        }
        Ok(has_targets(&compiling.state.catalog, all.len()).then_some((compiling.logged, all)))
    }

    /// Logs the commit, and answers once reads see all of it. The answer is `None` if it has had no effect,
    /// and can be planned and staged again.
    pub async fn decide(
        &self,
        parts: &[(usize, Part)],
        staged: Arc<[Staged]>,
        reads: Option<&Reads>,
        submission: &Submission,
    ) -> Result<Option<Vec<Defined>>, SqlError> {
        let client = &self.changes.0.client;
        let records = |state: &ControlState| {
            let commit = Commit {
                stages: staged.iter().map(|it| it.id).collect(),
                deadline_micros: staged.iter().map(|it| it.deadline_micros(state)).min()?,
                defined_after: self.cut.clone(),
                reads: reads.cloned(),
                targets: Vec::new(),
                ends_alone: self.definitions.is_empty() && staged.len() == 1 && reads.is_none(),
            };
            let staged = staged.clone();
            Some(Records { commit, staged })
        };
        let defined = match self.definitions.is_empty() {
            true => self.log_records(parts, records, submission).await?,
            false => self.log_definitions(records, submission).await?,
        };
        if defined.is_some() {
            let is_over = |state: &ControlState| !staged.iter().any(|it| state.commits.has(&it.id));
            // An answer to definitions may come before the state that gave it.
            if !self.definitions.is_empty() {
                client.fresh_state().await.map_err(outcome_unknown)?;
            }
            let state = (client.0.control).until(|it| is_over(it) || it.halted.is_some());
            halted(&*state.await).map_err(outcome_unknown)?;
        }
        Ok(defined)
    }

    async fn log_records(
        &self,
        parts: &[(usize, Part)],
        records: impl Fn(&ControlState) -> Option<Records>,
        submission: &Submission,
    ) -> Result<Option<Vec<Defined>>, SqlError> {
        let client = &self.changes.0.client;
        loop {
            submission.check_connected()?;
            let state = client.0.control.state();
            halted(&state)?;
            let mut records = records(&state).expect("a group is never empty");
            for ((_, part), stage) in parts.iter().zip(&records.commit.stages) {
                // The name may have passed to another during any wait.
                let stream = part.written.target(&state.catalog)?;
                if stream.id != stage.stream {
                    return Err(altered_meanwhile(&stream.name));
                }
                records.commit.targets.push(Target::of(stream));
            }
            if !state.may_commit(std::slice::from_ref(&records.commit)) {
                return Ok(None);
            }
            match client.commit_records(records, submission).await {
                Err(refusal) if refusal.code == OUTDATED => {}
                answer => return answer.map(|()| Some(Vec::new())),
            }
        }
    }

    async fn log_definitions(
        &self,
        records: impl Fn(&ControlState) -> Option<Records>,
        submission: &Submission,
    ) -> Result<Option<Vec<Defined>>, SqlError> {
        let attempt = |state: &ControlState| {
            let records = records(state);
            let is_late =
                (records.iter()).any(|it| !state.may_commit(std::slice::from_ref(&it.commit)));
            Ok(match self.compile_all(state)?.filter(|_| !is_late) {
                Some((logged, defined)) => (logged, records, Some(defined)),
                None => (Vec::new(), None, None),
            })
        };
        let (client, author) = (&self.changes.0.client, self.changes.0.author.as_ref());
        client.log_together(author, submission, attempt).await
    }
}

/// Lets a transaction's later definitions drop or alter what this one has made.
pub(super) fn note_created(created: &mut Targets, defined: &Defined) {
    created.extend(defined.new_ids.iter().map(|id| (*id, None)));
    created.extend(&defined.added);
}
