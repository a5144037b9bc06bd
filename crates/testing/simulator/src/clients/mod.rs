//! The cluster's users. Everything that they are told goes to the oracle.

mod pollers;
pub mod producers;
mod readers;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use skewproof_control::Version;
use skewproof_gateway::Client;
use skewproof_query::{Catalog, Row, Selection, SqlError};
use skewproof_sql::{Statement, parse};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, sleep_until};

use crate::isolation::COSTLY;
use crate::oracle::model::{Model, Query, STREAMS};
use crate::oracle::{Oracle, Subject};
use crate::random::Random;
use crate::setup::Setup;
use crate::verdict::Promise;
use crate::world::World;

/// What a subscriber follows, and the last version that it has had.
type Subscriber = (Subject, Rc<Cell<Version>>);

/// Clones share everything.
#[derive(Clone)]
pub struct Clients {
    pub world: World,
    pub oracle: Rc<Oracle>,
    random: Random,
    pub expects_faults: bool,
    setup: Rc<Setup>,
    /// The views whose CREATE has returned, and whose DROP has not begun.
    views: Rc<RefCell<Vec<Rc<Model>>>>,
    subscribers: Rc<RefCell<Vec<Subscriber>>>,
    /// The views that were built from a trimmed log while the clocks may have been ahead. At the true
    /// time they might have been refused.
    built_ahead: Rc<RefCell<Vec<String>>>,
}

impl Clients {
    pub fn new(
        world: World,
        oracle: Oracle,
        random: Random,
        setup: &Setup,
        expects_faults: bool,
    ) -> Self {
        Self {
            world,
            oracle: Rc::new(oracle),
            random,
            expects_faults,
            setup: Rc::new(setup.clone()),
            views: Rc::default(),
            subscribers: Rc::default(),
            built_ahead: Rc::default(),
        }
    }

    /// Runs a statement that may safely run twice, until a gateway says that it has. Returns false if
    /// it is refused because input has been trimmed.
    pub async fn define(&self, sql: String) -> bool {
        tracing::info!("{sql}");
        let is_costly_suspended =
            |error: &SqlError| error.message.contains("is suspended") && sql.contains(COSTLY);
        loop {
            let (gateway, statement) = (self.world.any_gateway(), sql.clone());
            let define = |client: Client| async move { client.define(&statement).await };
            match self.world.ask(&gateway, define).await {
                Some(Ok(_)) => return true,
                // Only a costly view has cause to be suspended. A CREATE has then left nothing.
                Some(Err(error)) if is_costly_suspended(&error) && sql.starts_with("CREATE") => {}
                Some(Err(error)) if is_costly_suspended(&error) => return true,
                Some(Err(error)) if error.code == "55000" && self.has_trimmed_input() => {
                    self.world.verdict.count("views refused", 1);
                    return false;
                }
                Some(Err(error)) if !["08007", "57P03", "XX001"].contains(&error.code.as_str()) => {
                    self.oracle
                        .verdict
                        .broken(Promise::Answers, format!("{sql}: {error}"));
                }
                _ => {}
            }
            sleep(Duration::from_millis(200)).await;
        }
    }

    /// Whether any input may be gone by now.
    pub fn has_trimmed_input(&self) -> bool {
        self.oracle.truth().audit.has_given_up_input()
    }

    /// Once input is trimmed, checkpoints are its only copy. If they are then harmed, all that the
    /// cluster can do is say so.
    pub fn may_have_lost_data(&self) -> bool {
        self.has_trimmed_input()
            && self
                .world
                .verdict
                .counts()
                .contains_key("harmed checkpoints")
    }

    /// Stops expecting answers from each view that is lost with cause. The others must go on.
    pub async fn forget_lost_views(self) {
        loop {
            sleep(Duration::from_millis(50)).await;
            let is_lost = |view: &mut Rc<Model>| {
                let is_given_up = self.oracle.truth().audit.has_lost(&view.name);
                let is_short = || self.oracle.truth().audit.lacks_records(&view.name);
                (is_given_up && self.may_have_lost_data())
                    || (self.built_ahead.borrow().contains(&view.name) && is_short())
            };
            let lost = self.views.borrow_mut().extract_if(.., is_lost).count();
            self.world
                .verdict
                .count("views lost with their checkpoints", lost as u64);
        }
    }

    /// Creates a random view, and subscribes to it.
    pub async fn create_view(&self, name: String) -> Option<Rc<Model>> {
        let mut view = Model::draw(name, &self.random);
        if self.setup.chains {
            // Any other view may be dropped or suspended, so none reads it.
            let mut lasting = self.views.borrow().clone();
            lasting.retain(|view| view.name.starts_with('v'));
            view.read_views(&lasting, &self.random);
            (self.world.verdict).count("chains of three views", (view.depth() >= 3).into());
        }
        if self.setup.unions {
            let is_mixed = view.read_unions(&self.random);
            (self.world.verdict).count("unions of a view and a stream", is_mixed.into());
        }
        if self.setup.ranges {
            view.limit(&self.random);
        }
        if view.name.starts_with(COSTLY) {
            view.burden(&self.random);
        }
        self.create(view).await
    }

    /// Creates this view, and subscribes to it.
    pub async fn create(&self, view: Model) -> Option<Rc<Model>> {
        let (view, is_after_trimming) = (Rc::new(view), self.has_trimmed_input());
        if !self.define(view.sql()).await {
            let may_be_gone = |stream: usize| self.setup.inputs[stream].has_retention();
            if !view.streams().any(may_be_gone) && !self.may_have_lost_data() {
                let evidence = format!("refused, though its input is kept: {}", view.sql());
                self.oracle.verdict.broken(Promise::Answers, evidence);
            }
            return None;
        }
        (self.world.verdict).count("views built from a trimmed log", is_after_trimming.into());
        if self.has_trimmed_input() && self.oracle.truth().may_time_fall {
            self.built_ahead.borrow_mut().push(view.name.clone());
        }
        // A sink has a gap where its view was suspended, which the receiver here cannot judge.
        if self.setup.sinks && !view.name.starts_with(COSTLY) {
            let name = &view.name;
            let options = "WITH (webhook = 'http://receiver.invalid')";
            (self.define(format!(
                "CREATE SINK IF NOT EXISTS {name} FROM {name} {options}"
            )))
            .await;
        }
        self.views.borrow_mut().push(view.clone());
        for _ in 0..self.random.within(1..3) {
            let subject = Subject::View(view.clone(), Query::draw(&self.random));
            spawn_local(self.clone().keep_subscribed(subject));
        }
        Some(view)
    }

    /// Creates a view at some time within `duration`, and perhaps drops it before that is over.
    pub async fn create_late_view(&self, name: String, duration: Duration) {
        let end = Instant::now() + duration;
        let quarter = duration.as_millis() as u64 / 4;
        sleep(self.random.millis(0..3 * quarter)).await;
        let Some(view) = self.create_view(name).await else {
            return;
        };
        self.world.verdict.count("views created late", 1);
        if self.random.chance(0.4) {
            sleep_until(end.min(Instant::now() + self.random.millis(0..quarter))).await;
            self.drop_view(&view.name).await;
        }
    }

    /// Gives every view two copies of its cells, and for `duration` changes that now and then.
    pub async fn keep_altering_replicas(&self, duration: Duration) {
        let (end, mut altered) = (Instant::now() + duration, Vec::new());
        while Instant::now() < end {
            let names = self.oracle.truth().audit.view_names();
            let is_view = |it: &String| it != skewproof_query::OUTBOX && !STREAMS.contains(&&**it);
            for name in names.into_iter().filter(is_view) {
                let is_new = !altered.contains(&name);
                if is_new || self.random.chance(0.1) {
                    let replicas = 1 + u8::from(is_new || self.random.chance(0.6));
                    let sql = format!(
                        "ALTER MATERIALIZED VIEW IF EXISTS \"{name}\" SET (replicas = {replicas})"
                    );
                    let clients = self.clone();
                    spawn_local(async move { clients.define(sql).await });
                    altered.push(name);
                }
            }
            sleep(Duration::from_millis(300)).await;
        }
    }

    /// Replaces a view by one that has the same rows and is not costly, or by itself.
    pub async fn replace_view(&self, name: &str) {
        let Some(view) = self
            .views
            .borrow()
            .iter()
            .find(|it| it.name == name)
            .cloned()
        else {
            return;
        };
        let sql = view.sql_with_burden(self.random.chance(0.5));
        let sql = sql.replacen(
            "MATERIALIZED VIEW IF NOT EXISTS",
            "OR REPLACE MATERIALIZED VIEW",
            1,
        );
        let replace = |client: Client| async move { client.define(&sql).await };
        match self.world.ask(&self.world.any_gateway(), replace).await {
            Some(Ok(_)) => self.world.verdict.count("views replaced", 1),
            Some(Err(error))
                if !["08007", "53000", "55000", "57P03", "XX001"]
                    .contains(&error.code.as_str()) =>
            {
                (self.oracle.verdict)
                    .broken(Promise::Answers, format!("replacing {name}: {error}"));
            }
            _ => {}
        }
    }

    pub async fn drop_view(&self, name: &str) {
        (self.views.borrow_mut()).retain(|other| other.name != name);
        if self.setup.sinks {
            self.define(format!("DROP SINK IF EXISTS {name}")).await;
        }
        (self.define(format!("DROP MATERIALIZED VIEW IF EXISTS {name} FORCE"))).await;
        self.world.verdict.count("views dropped", 1);
    }

    fn is_defined(&self, subject: &Subject) -> bool {
        match subject {
            Subject::View(view, _) => self.views.borrow().iter().any(|v| v.name == view.name),
            Subject::Producers => true,
        }
    }

    /// All the rows of each view, and the producers' table.
    pub fn everything(&self) -> Vec<Subject> {
        let views = self.views.borrow();
        let views = views
            .iter()
            .map(|view| Subject::View(view.clone(), Query::All));
        views.chain([Subject::Producers]).collect()
    }

    fn any_subject(&self) -> Subject {
        match self.random.pick(&self.everything()) {
            Subject::View(view, _) => Subject::View(view, Query::draw(&self.random)),
            Subject::Producers => Subject::Producers,
        }
    }

    /// A subscriber that has not yet seen every acknowledged record, and its version.
    pub fn lagging_subscriber(&self) -> Option<String> {
        self.subscriber_that(|reached| !self.oracle.is_complete(reached))
    }

    /// A subscriber that has not yet passed `version`, and its own.
    pub fn behind(&self, version: Version) -> Option<String> {
        self.subscriber_that(|reached| reached <= version)
    }

    /// The same, among the subscribers of views that are not costly and that have had a version.
    pub fn ordinary_behind(&self, version: Version) -> Option<String> {
        let subscribers = self.subscribers.borrow();
        let (subject, reached) = subscribers.iter().find(|(subject, reached)| {
            let is_costly = matches!(subject, Subject::View(it, _) if it.name.starts_with(COSTLY));
            !is_costly && self.is_defined(subject) && (1..version).contains(&reached.get())
        })?;
        Some(format!("{} is at version {}", subject.sql(), reached.get()))
    }

    fn subscriber_that(&self, lags: impl Fn(Version) -> bool) -> Option<String> {
        let subscribers = self.subscribers.borrow();
        let (subject, reached) = (subscribers.iter())
            .find(|(subject, reached)| self.is_defined(subject) && lags(reached.get()))?;
        Some(format!("{} is at version {}", subject.sql(), reached.get()))
    }
}

/// Binds a query of a view of which the oracle knows nothing.
pub fn bind_unchecked(catalog: &Catalog, query: &str) -> Result<Selection, SqlError> {
    let Some(Statement::Subscribe(query, _)) = parse(&format!("SUBSCRIBE ({query})"))?.pop() else {
        unreachable!("the statement is a SUBSCRIBE");
    };
    skewproof_sql::plan_selection(catalog, &query)
}

/// Reads such a view.
pub async fn select(client: Client, query: String) -> Result<Vec<Row>, SqlError> {
    let selection = bind_unchecked(&client.catalog(), &query)?;
    client.select(&selection).await
}
