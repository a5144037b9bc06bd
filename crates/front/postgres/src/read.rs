//! Runs a query at one version. The shape of its plan decides where: the workers answer a plain read
//! of one view, and this gateway's engine runs any other plan over the rows that they return.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::SystemTime;

use futures::future::{FutureExt, OptionFuture};
use skewproof_gateway::{
    Asker, Client, Fetched, Marker, Outlet, Read, Reads, Snapshot, Unfinished,
};
use skewproof_query::plan::{Environment, Query, Source};
use skewproof_query::{Catalog, Column, Row, SqlError, Stream, Type, View};
use skewproof_serve::{has_threshold, is_export, is_light};
use skewproof_sql::ast;
use tokio::sync::OnceCell;

use crate::engine::{Engine, Held, Inputs, TIME_LIMIT};
use crate::environment::{Context, Moment, Need};
use crate::error::timed_out;
use crate::flow::{Flow, Flows};
use crate::own_writes::{OwnWrites, TableRead};
use crate::plans::{Planned, Setting, Shaped};
use crate::settings::Settings;
use crate::{ResultSet, pg_catalog, system};

/// The class of SQLSTATEs that an expression gives for a bad value.
const DATA_EXCEPTIONS: &str = "22";

type ViewsById = BTreeMap<u64, Arc<View>>;

/// The version that a statement, or a whole transaction, reads.
///
/// It is chosen when first needed. So `SELECT 1` and the tables that describe the cluster still
/// answer while no version can be read, which is when an operator wants them.
#[derive(Clone)]
pub(crate) struct Reading {
    pub client: Client,
    snapshot: Arc<OnceCell<Snapshot>>,
    /// Used for as long as no version has been chosen.
    marker: Arc<OnceCell<Marker>>,
    /// Whether later statements will read the same version.
    held: bool,
    /// If so, the views that it has read, by id.
    views_read: Option<Arc<Mutex<ViewsById>>>,
    /// When the statement or the transaction began, by this gateway's clock.
    started: SystemTime,
    /// Present if the transaction has changed anything.
    own_writes: Option<OwnWrites>,
    /// The session's interrupted commits. No version is chosen before they have ended.
    unfinished: Option<Unfinished>,
}

impl Reading {
    pub fn of_statement(client: &Client) -> Self {
        Self {
            client: client.clone(),
            snapshot: Arc::default(),
            marker: Arc::default(),
            held: false,
            views_read: None,
            started: SystemTime::now(),
            own_writes: None,
            unfinished: None,
        }
    }

    pub fn of_transaction(client: &Client) -> Self {
        Self {
            held: true,
            views_read: Some(Arc::default()),
            ..Self::of_statement(client)
        }
    }

    /// The same, but with the `now()` of an earlier reading.
    pub fn started_with(self, earlier: &Self) -> Self {
        Self {
            started: earlier.started,
            ..self
        }
    }

    /// The same, with what its transaction has changed so far.
    pub fn seeing(self, own_writes: &OwnWrites) -> Self {
        Self {
            own_writes: (!own_writes.changes.is_empty()).then(|| own_writes.clone()),
            unfinished: own_writes.changes.unfinished(),
            ..self
        }
    }

    pub async fn snapshot(&self) -> Result<&Snapshot, SqlError> {
        self.snapshot
            .get_or_try_init(|| async {
                self.until_commits_ended().await?;
                self.client.snapshot().await
            })
            .await
    }

    async fn marker(&self) -> Result<&Marker, SqlError> {
        self.marker
            .get_or_try_init(|| async {
                self.until_commits_ended().await?;
                self.client.marker().await
            })
            .await
    }

    async fn until_commits_ended(&self) -> Result<(), SqlError> {
        match &self.unfinished {
            Some(commits) => Box::pin(commits.until_ended(&self.client)).await,
            None => Ok(()),
        }
    }

    /// Whether `error` says only that a version is gone, or a relation that the statement was bound to, and
    /// it could have any later version. The commit that dropped the relation may have made another.
    pub fn may_move_on(&self, error: &SqlError) -> bool {
        let is_gone = (error.code == "40001" && self.version().is_some())
            || (error.code == "42P01" && error.message.ends_with("has been dropped"));
        is_gone && !self.held && self.own_writes.is_none()
    }

    /// [A number of a table's records](Snapshot::least_record_count) that every later read of this will hold.
    pub async fn least_record_count(&self, table: &Stream) -> Result<u64, SqlError> {
        Ok(self.no_later().await?.least_record_count(table).await)
    }

    /// The same for the records of its guarded commits.
    pub async fn guarded_record_count(&self, table: &Stream) -> Result<u64, SqlError> {
        self.no_later().await?.guarded_record_count(table).await
    }

    /// A version that is no later than any which this will read.
    async fn no_later(&self) -> Result<Snapshot, SqlError> {
        match self.is_fixed() {
            true => self.snapshot().await.cloned(),
            false => self.client.snapshot().await,
        }
    }

    /// Whether it is that of a whole transaction.
    pub fn is_held(&self) -> bool {
        self.held
    }

    /// What a whole transaction has read so far.
    pub fn reads(&self) -> Reads {
        match (self.snapshot.get(), self.views_read()) {
            (Some(snapshot), Some(views)) => snapshot.reads_of(views.values().map(Arc::as_ref)),
            _ => Reads::default(),
        }
    }

    fn views_read(&self) -> Option<MutexGuard<'_, ViewsById>> {
        let views = self.views_read.as_ref()?;
        Some(views.lock().unwrap_or_else(PoisonError::into_inner))
    }

    fn note_read(&self, view: &Arc<View>) {
        if let Some(mut views) = self.views_read() {
            views.entry(view.id).or_insert_with(|| view.clone());
        }
    }

    /// The version, if it has been chosen.
    pub fn version(&self) -> Option<u64> {
        self.snapshot.get().map(Snapshot::version)
    }

    pub async fn select(
        &self,
        query: &ast::Query,
        settings: &Settings,
        engine: &Engine,
    ) -> Result<ResultSet, SqlError> {
        (self.select_noting(query, settings, engine, Flows::Never, |_, _| Ok(()))).await
    }

    /// The same, but `note` is first shown the plan and its catalog, and many rows may come as a flow.
    pub async fn select_noting(
        &self,
        query: &ast::Query,
        settings: &Settings,
        engine: &Engine,
        flows: Flows,
        mut note: impl FnMut(&Query, Option<&Catalog>) -> Result<(), SqlError>,
    ) -> Result<ResultSet, SqlError> {
        loop {
            let mut context = Context::new(settings, self.started);
            let plan = (self.bind(&mut context, |context| {
                skewproof_sql::plan_read(context, query)
            }))
            .await??;
            note(&plan, context.catalog.as_deref())?;
            let answer = self.answer(planned(plan, &context), context, engine, flows);
            if let Some(result) = answer.await? {
                return Ok(result);
            }
        }
    }

    /// The same for a client that takes the rows as they come. The plan is remembered under `shaped`.
    pub async fn select_flowing(
        &self,
        query: &ast::Query,
        shaped: Option<&Shaped>,
        settings: &Settings,
        engine: &Engine,
    ) -> Result<ResultSet, SqlError> {
        let mut context = Context::new(settings, self.started);
        // Most statements never come again, and need no slots.
        let repeated = shaped.filter(|it| self.own_writes.is_none() && engine.plans().knows(it));
        let plan = self.bind(&mut context, |context| {
            match repeated.and_then(|it| it.plan(context, query)) {
                Some(generic) => Ok(generic),
                None => skewproof_sql::plan_read(context, query).map(|plan| (plan, Vec::new())),
            }
        });
        let (plan, free) = plan.await??;
        let planned = planned(plan, &context);
        let filled = match repeated.filter(|_| !free.is_empty()) {
            Some(shaped) => shaped.fill(&planned, &settings.zone()),
            None => Some(planned.clone()),
        };
        let filled =
            filled.ok_or_else(|| SqlError::internal("a plan does not suit its own constants"))?;
        if let (Some(shaped), Some(catalog), None) = (shaped, &context.catalog, &self.own_writes)
            && !context.is_personal.get()
            && Arc::ptr_eq(catalog, &self.client.catalog())
        {
            (engine.plans()).learn(shaped, &planned, free, &Setting::new(catalog, settings));
        }
        match self
            .answer(filled, context, engine, Flows::IfAsQuick)
            .await?
        {
            Some(result) => Ok(result),
            None => {
                let again =
                    self.select_noting(query, settings, engine, Flows::IfAsQuick, |_, _| Ok(()));
                Box::pin(again).await
            }
        }
    }

    /// The same for a query whose plan is remembered, if it is and still holds.
    pub async fn select_again(
        &self,
        shaped: &Shaped,
        settings: &Settings,
        engine: &Engine,
    ) -> Result<Option<ResultSet>, SqlError> {
        let catalog = match self.is_fixed() {
            _ if self.own_writes.is_some() => return Ok(None),
            true => Box::pin(self.snapshot()).await?.catalog(),
            false => self.marker().await?.catalog(),
        };
        let Some(planned) = engine
            .plans()
            .find(shaped, &Setting::new(&catalog, settings))
        else {
            return Ok(None);
        };
        let context = Context::new(settings, self.started);
        self.answer(planned, context, engine, Flows::IfAsQuick)
            .await
    }

    /// `None` if the names in `planned` have come to mean something else. A version has then been chosen, so
    /// the statement need be bound only once more.
    async fn answer(
        &self,
        planned: Planned,
        context: Context<'_>,
        engine: &Engine,
        flows: Flows,
    ) -> Result<Option<ResultSet>, SqlError> {
        match self.answer_as_bound(planned, context, engine, flows).await {
            Err(error) if error == misbound() => Box::pin(self.snapshot()).await.map(|_| None),
            result => result.map(Some),
        }
    }

    /// Chooses the version of a statement that has been bound, and needs to read more than once.
    async fn fix_version(&self) -> Result<(), SqlError> {
        let bound = self.marker.get().filter(|_| !self.is_fixed());
        let catalog = self.snapshot().await?.catalog();
        match bound.is_none_or(|it| Arc::ptr_eq(&it.catalog(), &catalog)) {
            true => Ok(()),
            false => Err(misbound()),
        }
    }

    async fn answer_as_bound(
        &self,
        planned: Planned,
        context: Context<'_>,
        engine: &Engine,
        flows: Flows,
    ) -> Result<ResultSet, SqlError> {
        let limit = context.settings.statement_timeout();
        let selection = match planned {
            Planned::Rows(selection) => selection,
            Planned::Query(plan) => {
                let mut result = ResultSet::uncounted(plan.columns.clone(), Vec::new());
                let rows = tokio::time::timeout(
                    limit.unwrap_or(TIME_LIMIT),
                    self.run(plan, context, engine).boxed(),
                );
                let (rows, memory) = rows.await.map_err(|_| timed_out())??;
                (result.rows, result._memory.0) = (rows, Some(memory));
                return Ok(result);
            }
        };
        let mut result = ResultSet::uncounted(selection.columns.clone(), Vec::new());
        let asker = context.settings.asker();
        let fetched = if is_light(&selection) {
            self.poll(Read::Rows(&selection), &asker).await?
        } else {
            let (reading, (outlet, pages)) = (self.clone(), Outlet::new());
            let read = engine.spawn(async move {
                let is_flow = match flows {
                    Flows::Never => false,
                    Flows::IfAsQuick => is_export(&selection) && !has_threshold(&selection),
                    Flows::IfPossible => is_export(&selection),
                };
                let read = match is_flow {
                    true => Read::Export(&selection, &outlet),
                    false => Read::Rows(&selection),
                };
                reading.poll(read, &asker).await
            });
            match Box::pin(Flow::begin(read, pages, limit)).await? {
                Ok(flow) => {
                    result.flow = Some(flow.into());
                    return Ok(result);
                }
                Err(whole) => whole,
            }
        };
        (result.rows, result._memory.1) = (fetched.rows, Some(fetched.memory));
        Ok(result)
    }

    /// The columns that [`select`](Self::select) would give.
    pub async fn describe(
        &self,
        query: &ast::Query,
        settings: &Settings,
    ) -> Result<Vec<Column>, SqlError> {
        let mut context = Context::without_version(settings, self.started);
        let plan = self.bind(&mut context, |context| {
            skewproof_sql::plan_read(context, query)
        });
        Ok(plan.await??.columns)
    }

    /// The parameters whose types follow from their places, by position.
    pub async fn infer(
        &self,
        query: &ast::Query,
        settings: &Settings,
    ) -> Result<Vec<(usize, Type)>, SqlError> {
        let mut context = Context::without_version(settings, self.started);
        (self.bind(&mut context, |context| {
            skewproof_sql::parameter_types(context, query)
        }))
        .await
    }

    /// Runs `bind`, and again whenever it has asked for something that had to be fetched. So a
    /// statement waits for the catalog, or for a version, only if it uses one.
    async fn bind<T>(
        &self,
        context: &mut Context<'_>,
        bind: impl Fn(&Context) -> T,
    ) -> Result<T, SqlError> {
        let changes = self.own_writes.as_ref().map(|it| &it.changes);
        loop {
            let bound = context.settings.zone().bind(|| bind(context));
            match context.take_need() {
                None => return Ok(bound),
                // Its caller would take it for a version that holds the changes.
                Some(Need::Version) if let Some(writes) = &self.own_writes => {
                    return Err(writes.refusal("asking for the current version", "anything"));
                }
                Some(Need::Catalog) if !self.is_fixed() => {
                    let marker = self.marker().await?;
                    let draft = OptionFuture::from(changes.map(|it| it.draft_after(marker)));
                    context.set_catalog(marker.catalog(), draft.await.transpose()?);
                }
                Some(Need::Catalog | Need::Version) => {
                    let snapshot = self.snapshot().await?;
                    let draft = OptionFuture::from(changes.map(|it| it.draft_at(snapshot)));
                    context.set_catalog(snapshot.catalog(), draft.await.transpose()?);
                    context.moment = changes.is_none().then(|| Moment {
                        version: snapshot.version(),
                        time_micros: snapshot.time_micros(),
                    });
                }
            }
        }
    }

    /// Fetches the sources of `plan`, all at one version, and runs it over them.
    async fn run(
        &self,
        plan: Arc<Query>,
        context: Context<'_>,
        engine: &Engine,
    ) -> Result<(Vec<Row>, Held), SqlError> {
        let sources = plan.sources();
        let uncommitted = self.own_writes.as_ref().zip(context.draft.as_ref());
        if let Some(writes) = &self.own_writes {
            (sources.iter()).try_for_each(|source| writes.check(context.draft.as_ref(), source))?;
        }
        if sources.len() > 1 && sources.iter().any(|each| !matches!(each, Source::Table(_))) {
            self.fix_version().await?;
        }
        let (mut inputs, mut memory, mut merged_memory) =
            (Inputs::new(&self.client), Vec::new(), Vec::new());
        for source in sources {
            if let (Source::View(selection), Some((writes, draft))) = (&source, uncommitted)
                && let Some(mut read) = TableRead::new(writes, draft, selection).await?
            {
                let is_stored = !draft.is_new(&selection.view);
                let mut asker = context.settings.asker();
                asker.keep_above = None;
                let merge = |read| Box::pin(self.merge(read, is_stored, asker.clone(), engine));
                let (rows, held) = match merge(read.clone()).await {
                    Err(error) if error.code.starts_with(DATA_EXCEPTIONS) => {
                        read.is_cautious = true;
                        merge(read).await?
                    }
                    merged => merged?,
                };
                merged_memory.push(held);
                inputs.add(source, rows)?;
                continue;
            }
            let rows = match &source {
                _ if read_of(&source).is_ok_and(|it| it.rows().view.records().is_some()) => {
                    let is_allowed = context.settings.reads_records;
                    let reading = self.clone().records(source.clone(), is_allowed);
                    let fetched = engine.apart(reading).await?;
                    memory.push(fetched.memory);
                    fetched.rows
                }
                Source::View(_) | Source::Aggregation(_) => {
                    let fetched =
                        (self.fetch(source.clone(), context.settings.asker(), engine)).await?;
                    memory.push(fetched.memory);
                    fetched.rows
                }
                Source::Table(name) => match (pg_catalog::table(name), system::table(name)) {
                    (Some(table), _) => table.rows(context.catalog.as_deref(), context.settings),
                    (_, Some(table)) => table.rows(self, &context.settings.oversight).await?,
                    _ => return Err(SqlError::internal(format_args!("no table {name}"))),
                },
            };
            inputs.add(source, rows)?;
        }
        engine.run(plan, inputs).await
    }

    /// Answers `read` from the transaction's own rows and, if the table `is_stored`, from the workers'.
    async fn merge(
        &self,
        read: TableRead,
        is_stored: bool,
        asker: Asker,
        engine: &Engine,
    ) -> Result<(Vec<Row>, Held), SqlError> {
        let source = Source::View(read.stored_rows().into());
        let (finish, mut inputs) = (read.finish(source.clone()), Inputs::new(&self.client));
        let (reading, threads, all) = (self.clone(), engine.clone(), source.clone());
        let merging = async move {
            let mut memory = Vec::new();
            let mut keep = |fetched: Option<Fetched>| {
                let (rows, held) = fetched.map(|it| (it.rows, it.memory)).unzip();
                memory.push(held);
                rows.unwrap_or_default()
            };
            let fetch = |source| {
                OptionFuture::from(
                    is_stored.then(|| reading.fetch(source, asker.clone(), &threads)),
                )
            };
            if read.has_versions() {
                reading.fix_version().await?;
            }
            let stored = keep(fetch(all).await.transpose()?);
            let (own, mut rivals) = (read.own_rows().await?, Vec::new());
            for lookup in read.rivals([&stored, &own])? {
                rivals.extend(keep(fetch(Source::View(lookup.into())).await.transpose()?));
            }
            Ok((read.merge(stored, own, rivals).await?, memory))
        };
        let (rows, _memory) = engine.apart(merging).await?;
        inputs.add(source, rows)?;
        engine.run(finish, inputs).await
    }

    /// Has the workers answer for a source that is not a table.
    async fn fetch(
        &self,
        source: Source,
        asker: Asker,
        engine: &Engine,
    ) -> Result<Fetched, SqlError> {
        let is_small = match &source {
            Source::View(selection) => is_light(selection),
            Source::Aggregation(it) => {
                !self.is_fixed() && asker.keep_above.is_some() && self.client.keeps(it)
            }
            _ => false,
        };
        let reading = self.clone();
        let rows = async move { reading.poll(read_of(&source)?, &asker).await };
        // Merging many rows takes seconds of CPU, which subscriptions must not wait behind.
        if is_small {
            rows.await
        } else {
            engine.apart(rows).await
        }
    }

    /// Has the routers answer for a stream, if the user `is_allowed` to see its records.
    async fn records(self, source: Source, is_allowed: bool) -> Result<Fetched, SqlError> {
        if !is_allowed {
            let why = "permission denied: reading a stream takes the right to create views";
            Err(SqlError::new("42501", why))
        } else if self.is_fixed() {
            self.note_read(&read_of(&source)?.rows().view);
            self.snapshot().await?.records(read_of(&source)?).await
        } else {
            let marker = self.marker().await?;
            (marker.records(read_of(&source)?).await?).ok_or_else(misbound)
        }
    }

    async fn poll(&self, read: Read<'_>, asker: &Asker) -> Result<Fetched, SqlError> {
        self.note_read(&read.rows().view);
        match self.is_fixed() {
            true => Box::pin(self.snapshot()).await?.poll(read, asker).await,
            false => (self.marker().await?.poll(read, asker).await?).ok_or_else(misbound),
        }
    }

    /// Whether a read must keep to this version. If not, it may retry at a newer one after a fault.
    fn is_fixed(&self) -> bool {
        self.held || self.snapshot.initialized()
    }
}

/// Ends a statement that must be bound again. No client sees it.
fn misbound() -> SqlError {
    SqlError::new("40001", "a name has changed since the statement was bound")
}

fn read_of(source: &Source) -> Result<Read<'_>, SqlError> {
    match source {
        Source::View(selection) => Ok(Read::Rows(selection)),
        Source::Aggregation(aggregation) => Ok(Read::Aggregate(aggregation)),
        Source::Table(_) => Err(SqlError::internal("a table has no workers")),
    }
}

fn planned(plan: Query, context: &Context) -> Planned {
    match plan.as_selection() {
        // Only the engine counts the memory of what it computes.
        Ok(selection)
            if !plan.builds_long_values()
                && selection.view.records().is_none()
                && !context.has_uncommitted_rows(&selection.view) =>
        {
            Planned::Rows(selection.into())
        }
        _ => Planned::Query(plan.into()),
    }
}
