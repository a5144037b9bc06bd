//! The catalog as a transaction sees it: the cluster's, with the transaction's definitions applied.
//!
//! When the cluster's catalog changes, they are applied again to the new one. What they create then
//! gets other ids, so a transaction knows its own streams by name, and all others by id.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::BitOr;
use std::sync::Arc;

use skewproof_control::{ControlState, Owners};
use skewproof_define::try_as;
use skewproof_query::{Catalog, Defined, SqlError, Stream, View};

use super::{Changes, altered_meanwhile, unsaved};
use crate::{Marker, Snapshot};

/// About the memory of a compiled definition: so much, and so much more for each byte of its text.
const DEFINITION_BYTES: usize = 16 << 10;
const COMPILED_BYTES_PER_BYTE: usize = 16;

/// A relation's id, with a slot if only that column is meant.
type Target = (u64, Option<usize>);

/// What a held definition may do when it is compiled again.
#[derive(Clone, Default)]
pub struct Targets {
    /// What it may drop or alter.
    harmed: BTreeSet<Target>,
    /// Whether its transaction has read a table that it creates. IF NOT EXISTS may then not find another
    /// session's, whose rows that read has missed.
    must_create: bool,
}

impl Targets {
    pub fn new() -> Self {
        Self::default()
    }

    /// Whether it may drop and alter nothing.
    pub fn is_empty(&self) -> bool {
        self.harmed.is_empty()
    }
}

impl<T: Borrow<Target>> Extend<T> for Targets {
    fn extend<I: IntoIterator<Item = T>>(&mut self, more: I) {
        (self.harmed).extend(more.into_iter().map(|it| *it.borrow()));
    }
}

impl BitOr for &Targets {
    type Output = Targets;

    fn bitor(self, other: Self) -> Targets {
        Targets {
            harmed: &self.harmed | &other.harmed,
            must_create: self.must_create || other.must_create,
        }
    }
}

/// A CREATE, ALTER or DROP that has been checked, and not yet logged.
#[derive(Clone)]
pub(super) struct Definition {
    pub sql: String,
    /// What it dropped or altered in the cluster's catalog when its client sent it. It may never
    /// harm anything else, such as a table or a column that has taken the same name since.
    pub targets: Targets,
    /// The names of the streams, tables and views that it drops, alters or replaces, be they the
    /// transaction's own. A table that gains or loses a column is replaced.
    pub ended: BTreeSet<String>,
    /// Whether it makes or resumes a materialized view, which may take long and then fail.
    pub builds: bool,
    /// Whether it takes effect only once such a view has been built.
    pub replaces: bool,
    /// About the memory of this one and all those before it.
    pub total_bytes: usize,
}

/// The result of applying a transaction's first `definitions` to `base`.
#[derive(Clone)]
pub(super) struct Tried {
    pub definitions: usize,
    base: Arc<Catalog>,
    catalog: Arc<Catalog>,
    owners: Arc<Owners>,
    /// The ids of the views that they ask to have resumed.
    resumed: BTreeSet<u64>,
    /// By the id of each stream that they create, which of them does.
    creators: BTreeMap<u64, usize>,
}

/// What a statement needs to know about the earlier statements of its transaction.
pub struct Draft {
    tried: Tried,
    /// The names of the streams and tables that have unsaved records.
    written: BTreeSet<String>,
}

impl Draft {
    /// The streams and views, as they would be after a commit.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.tried.catalog
    }

    /// The cluster's catalog, without the transaction's definitions.
    pub(super) fn base(&self) -> &Arc<Catalog> {
        &self.tried.base
    }

    /// Whether the transaction has created or replaced `view`, so that no worker holds it.
    pub fn is_new(&self, view: &View) -> bool {
        (self.tried.base.view(&view.name)).is_none_or(|old| old.id != view.id)
    }

    /// Whether the transaction has created `stream`.
    pub fn is_new_stream(&self, stream: &Stream) -> bool {
        stream.id > self.tried.base.last_id
    }

    /// Whether `view` is that of an existing table, which the transaction has renamed or given other columns.
    pub fn is_altered_table(&self, view: &View) -> bool {
        let is_same = |old: &Arc<View>| old.id == view.id && old.columns == view.columns;
        view.table().is_some()
            && !view.streams().any(|it| self.is_new_stream(it))
            && !self.tried.base.view(&view.name).is_some_and(is_same)
    }

    /// The name of something that the transaction has defined or written to, and on which the rows of
    /// `view` depend. It may be that of `view` itself.
    pub fn change_under<'a>(&'a self, view: &'a View) -> Option<&'a str> {
        let Tried { base, catalog, .. } = &self.tried;
        let (mut pending, mut visited) = (vec![view], BTreeSet::new());
        while let Some(view) = pending.pop() {
            let is_altered = base.options(view.id) != catalog.options(view.id);
            let is_resumed = self.tried.resumed.contains(&view.id);
            if self.is_new(view) || is_resumed || is_altered {
                return Some(&view.name);
            }
            for stream in view.streams().filter(|it| visited.insert(it.id)) {
                if self.written.contains(&stream.name) {
                    return Some(&stream.name);
                }
                let source = stream.view().and(catalog.view(&stream.name));
                pending.extend(source.map(Arc::as_ref));
            }
        }
        None
    }
}

impl Changes {
    /// Checks one CREATE, ALTER or DROP, and holds it. Returns its tag.
    pub async fn define(&self, sql: String) -> Result<String, SqlError> {
        let state = self.0.client.fresh_state().await?;
        let mut tried = self.draft(&state).await?.tried;
        let before = tried.catalog.clone();
        let defined = self.try_next(&state, &mut tried, &sql).await?;
        let mut held = self.held()?;
        let mut targets = held
            .written
            .iter()
            .filter_map(|it| before.stream(&it.stream.name));
        let is_altered = |old: &&Arc<Stream>| {
            let now = tried.catalog.stream(&old.name);
            !defined.dropped.contains(&old.id) && now.is_none_or(|it| it.schema() != old.schema())
        };
        if let Some(stream) = targets.find(is_altered) {
            let (noun, name) = (stream.noun(), &stream.name);
            let what =
                format_args!("altering {noun} \"{name}\" in a transaction that has written to it");
            return Err(SqlError::unsupported(what));
        }
        for written in &mut held.written {
            let named = before.stream(&written.stream.name);
            written.extent.is_dropped |= named.is_some_and(|it| defined.dropped.contains(&it.id));
        }
        let earlier_bytes = held.definitions.last().map_or(0, |it| it.total_bytes);
        held.definitions.push(Arc::new(Definition {
            targets: Targets {
                harmed: targets_in(&tried.base, &defined),
                must_create: false,
            },
            ended: names_ended(&before, &tried.catalog, &defined),
            builds: [&defined.view, &defined.resumed, &defined.existing_view]
                .into_iter()
                .flatten()
                .any(|it| it.table().is_none()),
            replaces: defined.replacement.is_some(),
            total_bytes: earlier_bytes + DEFINITION_BYTES + COMPILED_BYTES_PER_BYTE * sql.len(),
            sql,
        }));
        held.tried = Some(tried);
        self.count(&mut held, 0).map(|()| defined.tag)
    }

    /// The draft for a statement that reads at `marker` or later.
    pub async fn draft_after(&self, marker: &Marker) -> Result<Draft, SqlError> {
        self.draft(&marker.state).await
    }

    /// The draft for a statement that reads `snapshot`.
    pub async fn draft_at(&self, snapshot: &Snapshot) -> Result<Draft, SqlError> {
        self.draft(&snapshot.pin.state).await
    }

    /// The draft for a statement that writes to `name`. Only the first such statement waits for a
    /// marker. The others must mean the same stream, and the commit confirms that it still exists.
    pub async fn draft_for_writing(&self, name: &str) -> Result<Draft, SqlError> {
        let (client, is_known) = (&self.0.client, self.held()?.written_to(name).is_some());
        let state = match is_known {
            true => client.0.control.state(),
            false => client.fresh_state().await?,
        };
        let draft = self.draft(&state).await?;
        if let Some(table) = draft.catalog().stream(name).filter(|it| it.follows_topic()) {
            Box::pin(client.until_read_again(table, &state.catalog)).await?;
        }
        Ok(draft)
    }

    /// Fails if the definitions no longer apply to the catalog of `state`, or if another session has renamed
    /// a relation that the transaction has written to or copied from.
    pub(super) async fn draft(&self, state: &ControlState) -> Result<Draft, SqlError> {
        let kept = self.held()?.tried.clone();
        let kept = kept.filter(|it| Arc::ptr_eq(&it.base, &state.catalog));
        let mut tried = kept.unwrap_or_else(|| Tried {
            definitions: 0,
            base: state.catalog.clone(),
            catalog: state.catalog.clone(),
            owners: state.owners.clone(),
            resumed: BTreeSet::new(),
            creators: BTreeMap::new(),
        });
        while let Some(next) = self.definition(tried.definitions)? {
            let defined = Box::pin(self.try_next(state, &mut tried, &next.sql)).await?;
            check_targets(&tried.base, &defined, &next.targets).map_err(unsaved)?;
            self.held()?.tried = Some(tried.clone());
            tokio::task::yield_now().await;
        }
        let held = self.held()?;
        let written = (held.written.iter()).filter(|it| it.has_records());
        let mut ids = written.clone().flat_map(|it| &it.ids);
        if let Some((name, _)) = ids.find(|(name, id)| is_renamed(&tried.base, name, **id)) {
            return Err(altered_meanwhile(name));
        }
        Ok(Draft {
            written: written.map(|it| it.stream.name.clone()).collect(),
            tried,
        })
    }

    /// Notes that a statement reads the table of this name in `draft`.
    pub(super) fn note_table_read(&self, draft: &Draft, name: &str) -> Result<(), SqlError> {
        let (table, mut held) = (draft.catalog().stream(name), self.held()?);
        let creator = table.and_then(|it| draft.tried.creators.get(&it.id));
        if let Some(definition) = creator.and_then(|at| held.definitions.get_mut(*at)) {
            Arc::make_mut(definition).targets.must_create = true;
        }
        Ok(())
    }

    fn definition(&self, index: usize) -> Result<Option<Arc<Definition>>, SqlError> {
        Ok(self.held()?.definitions.get(index).cloned())
    }

    /// Makes every check that precedes the logging of a definition, and applies it to `tried`.
    async fn try_next(
        &self,
        state: &ControlState,
        tried: &mut Tried,
        sql: &str,
    ) -> Result<Defined, SqlError> {
        let (client, author) = (&self.0.client, self.0.author.as_ref());
        let turn = client.turn_of(author).await?;
        let (mut catalog, definition, mut defined) = crate::batches::aside(|| {
            try_as(
                client.author(author),
                state,
                (&tried.catalog, &tried.owners),
                sql,
            )
        })?;
        drop(turn);
        // A view that has never been built is the only record of nothing.
        let built = dropped_from(&tried.base, &defined);
        defined.unforced.retain(|view| built.contains(&view.id));
        defined.cascaded.retain(|view| built.contains(&view.id));
        client.check_droppable(state, &defined).await?;
        client.check_topic(&defined).await?;
        Arc::make_mut(&mut tried.owners).edit(definition.owners);
        if let Some(replacement) = defined.replacement {
            catalog.complete_replacement(replacement);
        }
        tried.resumed.extend(catalog.resumed_by(&defined));
        let created = defined.stream.as_ref().map(|it| (it.id, tried.definitions));
        tried.creators.extend(created);
        tried.catalog = Arc::new(catalog);
        tried.definitions += 1;
        Ok(defined)
    }
}

/// Fails if a definition does anything to `base` that is not `allowed`.
pub(crate) fn check_targets(
    base: &Catalog,
    defined: &Defined,
    allowed: &Targets,
) -> Result<(), SqlError> {
    if allowed.must_create && defined.stream.is_none() {
        let why = "another session has created a table that this transaction has created and read";
        return Err(SqlError::new("40001", why));
    }
    let why = match defined.altered.is_empty() {
        true => "a DROP would now remove something that another session has created since",
        false => "an ALTER would now change something that another session has created since",
    };
    let (targets, allowed) = (targets_in(base, defined), &allowed.harmed);
    match (targets.difference(allowed)).all(|(id, _)| allowed.contains(&(*id, None))) {
        true => Ok(()),
        false => Err(SqlError::new("40001", why)),
    }
}

fn targets_in(base: &Catalog, defined: &Defined) -> BTreeSet<Target> {
    let dropped = dropped_from(base, defined).into_iter().map(|id| (id, None));
    let is_stored = |(id, slot): &&(u64, Option<usize>)| {
        (base.streams()).any(|it| it.id == *id && *slot < Some(it.slots_used()))
    };
    let altered = defined.altered.iter().filter(is_stored);
    dropped.chain(altered.copied()).collect()
}

/// The ids of what a definition drops, other than what its own transaction has created.
fn dropped_from(base: &Catalog, defined: &Defined) -> BTreeSet<u64> {
    let ids = (base.streams().map(|it| it.id))
        .chain(base.views().map(|it| it.id))
        .chain(base.plain_views().map(|it| it.id))
        .chain(base.sinks.values().map(|it| it.id));
    ids.filter(|id| defined.dropped.contains(id)).collect()
}

/// The id of the stream, table or materialized view of this name.
pub(super) fn id_of(catalog: &Catalog, name: &str) -> Option<u64> {
    (catalog.stream(name).map(|it| it.id)).or_else(|| catalog.view(name).map(|it| it.id))
}

fn is_renamed(catalog: &Catalog, name: &str, id: u64) -> bool {
    id_of(catalog, name) != Some(id)
        && (catalog.streams().any(|it| it.id == id) || catalog.views().any(|it| it.id == id))
}

/// The names that no longer stand for what they did `before`.
fn names_ended(before: &Catalog, after: &Catalog, defined: &Defined) -> BTreeSet<String> {
    let is_altered = |id| defined.altered.iter().any(|it| it.0 == id);
    let streams = (before.streams())
        .filter(|old| {
            is_altered(old.id) || after.stream(&old.name).is_none_or(|it| it.id != old.id)
        })
        .map(|it| &it.name);
    let views = (before.views())
        .filter(|old| after.view(&old.name).is_none_or(|it| it.id != old.id))
        .map(|it| &it.name);
    streams.chain(views).cloned().collect()
}
