//! Takes several steps of a commit at once: it stages their records, and one control entry then commits
//! those together with the definitions (see `commits.rs` in `control`).
//!
//! Records for a relation that the commit creates are staged under the id that it will get. If another
//! session takes that id first, they are staged again under one that is further ahead.

use std::sync::Arc;

use skewproof_control::{
    Checked, Command, Commit, ControlState, Cut, Definition as Logged, Definitions, OUTDATED,
    Reads, timing,
};
use skewproof_define::compile;
use skewproof_query::{Catalog, Defined, SqlError, Stream, TopicStart};
use tokio::time::timeout;

use super::draft::Definition;
use super::staging::{Part, Staged};
use super::unfinished::Answering;
use super::{Changes, Targets, check_targets, unsaved};
use crate::pins::Pinned;
use crate::submission::outcome_unknown;
use crate::{Client, OUTCOME_UNKNOWN, Submission, dropping, halted, unavailable};

/// The definitions that take effect together, and what is known of them before they are logged.
#[derive(Clone)]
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
        self,
        mut staged: Vec<Staged>,
        reads: Option<Reads>,
        mut answer: Answering<Option<Vec<Defined>>>,
    ) {
        staged
            .iter_mut()
            .for_each(|it| it.is_discarded_on_drop = false);
        let (client, stages) = (
            &self.changes.0.client,
            Vec::from_iter(staged.iter().map(|it| it.id)),
        );
        let deadline = staged.iter().map(|it| it.deadline_micros).min();
        let commit = deadline.map(|deadline_micros| Commit {
            stages: stages.clone(),
            deadline_micros,
            defined_after: self.cut.clone(),
            reads,
        });
        let is_over = |state: &ControlState| !stages.iter().any(|it| state.commits.has(it));
        let control = &client.0.control;
        match self.log(commit).await {
            Ok(Some(defined)) => {
                // The answer may have come before the state that gave it.
                let entering = async {
                    client.fresh_state().await?;
                    halted(&*control.until(|it| is_over(it) || it.halted.is_some()).await)
                };
                match entering.await {
                    Ok(()) => return answer.send(Ok(Some(defined))),
                    Err(error) => answer.send(Err(outcome_unknown(error))),
                }
            }
            Err(error) if error.code == OUTCOME_UNKNOWN => answer.send(Err(error)),
            refused => {
                staged
                    .iter_mut()
                    .for_each(|it| it.is_discarded_on_drop = true);
                return answer.send(refused);
            }
        }
        let is_late = |state: &ControlState| deadline.is_none_or(|it| it < state.clock_micros);
        control
            .until(|it| (is_late(it) && is_over(it)) || it.halted.is_some())
            .await;
    }

    async fn log(&self, commit: Option<Commit>) -> Result<Option<Vec<Defined>>, SqlError> {
        let client = &self.changes.0.client;
        if self.definitions.is_empty() {
            let command = Command::Define(Definitions {
                commits: Vec::from_iter(commit),
                ..Definitions::default()
            });
            return match client.command(command).await {
                Err(refusal) if refusal.code == OUTDATED => Ok(None),
                answer => answer.map(|()| Some(Vec::new())),
            };
        }
        let attempt = |state: &ControlState| {
            let is_late = !state.may_commit(commit.as_slice());
            Ok(match self.compile_all(state)?.filter(|_| !is_late) {
                Some((logged, defined)) => (logged, commit.clone(), Some(defined)),
                None => (Vec::new(), None, None),
            })
        };
        (client.log_together(
            self.changes.0.author.as_ref(),
            &Submission::default(),
            attempt,
        ))
        .await
    }
}

/// Lets a transaction's later definitions drop or alter what this one has made.
pub(super) fn note_created(created: &mut Targets, defined: &Defined) {
    created.extend(defined.new_ids.iter().map(|id| (*id, None)));
    created.extend(&defined.added);
}

impl Client {
    /// Waits for the records of the commits whose definitions a read of what `choose` finds already sees.
    pub(crate) async fn until_rows_match_catalog(
        &self,
        choose: &impl Fn(&ControlState) -> Pinned,
    ) -> Result<(), SqlError> {
        let state = self.0.control.state();
        let is_read = |stream: u64| match choose(&state) {
            Pinned::Input => false,
            Pinned::View(view) => (state.layout.views.get(&view))
                .is_some_and(|it| it.reads_views() || it.view.streams().any(|it| it.id == stream)),
            Pinned::Everything => true,
        };
        let awaited = Vec::from_iter(
            state
                .commits
                .behind_catalog()
                .filter(|it| is_read(it.stream)),
        );
        let has_entered = |now: &ControlState| {
            now.halted.is_some() || !awaited.iter().any(|it| now.commits.has(it))
        };
        let entered = timeout(timing::READ_DEADLINE, self.0.control.until(has_entered)).await;
        entered
            .map(drop)
            .map_err(|_| unavailable("a commit has yet to reach its tables"))
    }
}
