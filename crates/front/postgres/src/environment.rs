//! What the names in a session's query mean: views, system tables, and the functions that depend on
//! the session, the clock or the version.
//!
//! Binding cannot wait. When it asks for the catalog or the version before that has been fetched,
//! the context notes the need and fails, and the caller binds again with the need met.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use skewproof_gateway::Draft;
use skewproof_query::plan::{Environment, FunctionBody, HostFunction, Relation};
use skewproof_query::{Catalog, Element, SqlError, Type, Value, View};

use crate::activity;
use crate::pg_catalog::{self, PG_CATALOG};
use crate::settings::Settings;
use crate::system::{self, DATABASE, PUBLIC};

/// The version that a statement reads.
#[derive(Clone, Copy, Default)]
pub(crate) struct Moment {
    pub version: u64,
    pub time_micros: i64,
}

/// Something that binding asked for and did not have.
#[derive(Clone, Copy)]
pub(crate) enum Need {
    Catalog,
    Version,
}

/// The surroundings of one statement.
pub(crate) struct Context<'a> {
    pub settings: &'a Settings,
    pub catalog: Option<Arc<Catalog>>,
    /// Comes with the catalog, if the transaction has changed anything.
    pub draft: Option<Draft>,
    pub moment: Option<Moment>,
    is_only_described: bool,
    now_micros: i64,
    need: Cell<Option<Need>>,
    /// Whether binding has been given anything that is not in the catalog.
    pub is_personal: Cell<bool>,
}

impl<'a> Context<'a> {
    pub fn new(settings: &'a Settings, now: SystemTime) -> Self {
        Self {
            settings,
            catalog: None,
            draft: None,
            moment: None,
            is_only_described: false,
            now_micros: micros_since_epoch(now),
            need: Cell::new(None),
            is_personal: Cell::new(false),
        }
    }

    /// For a statement that is only described, so that any version will do.
    pub fn without_version(settings: &'a Settings, now: SystemTime) -> Self {
        Self {
            moment: Some(Moment::default()),
            is_only_described: true,
            ..Self::new(settings, now)
        }
    }

    /// Gives it the catalog: that of `draft` if there is one, and otherwise the `committed` one.
    pub fn set_catalog(&mut self, committed: Arc<Catalog>, draft: Option<Draft>) {
        self.catalog = Some(draft.as_ref().map_or(committed, |it| it.catalog().clone()));
        self.draft = draft;
    }

    pub fn take_need(&self) -> Option<Need> {
        self.need.take()
    }

    pub fn catalog(&self) -> Result<&Arc<Catalog>, SqlError> {
        self.catalog
            .as_ref()
            .ok_or_else(|| self.lacks(Need::Catalog))
    }

    fn moment(&self) -> Result<Moment, SqlError> {
        self.moment.ok_or_else(|| self.lacks(Need::Version))
    }

    fn lacks(&self, need: Need) -> SqlError {
        self.need.set(Some(need));
        SqlError::internal("a statement was bound too early")
    }

    /// The type and value of a function without arguments.
    fn constant(&self, name: &str) -> Result<Option<(Type, Value)>, SqlError> {
        let text = |text: &str| (Type::Text, text.into());
        let now = Value::TimestampTz(self.now_micros);
        Ok(Some(match name {
            "current_version" => (
                Type::BigInt,
                Value::Int(self.moment()?.version.cast_signed()),
            ),
            "current_version_time" => (
                Type::Timestamp,
                Value::Timestamp(self.moment()?.time_micros),
            ),
            "now" | "current_timestamp" | "transaction_timestamp" => (Type::TimestampTz, now),
            "localtimestamp" => (
                Type::Timestamp,
                self.settings.zone().cast(&now, Type::Timestamp)?,
            ),
            "current_date" => (Type::Date, self.settings.zone().cast(&now, Type::Date)?),
            "current_user" | "current_role" | "session_user" | "user" => {
                text(self.settings.get("session_authorization")?)
            }
            "current_catalog" | "current_database" => text(DATABASE),
            "current_schema" => {
                let first = self.settings.search_path().schemas().first().copied();
                (Type::Text, first.map_or(Value::Null, Value::from))
            }
            "pg_backend_pid" => (Type::Int, Value::Int(self.settings.process_id.into())),
            // Pools call it to reset a session. No lock can have been taken.
            "pg_advisory_unlock_all" => text(""),
            "version" => text(&format!(
                "PostgreSQL {}",
                self.settings.get("server_version")?
            )),
            _ => return Ok(None),
        }))
    }

    /// A query cannot change a setting, but it may repeat its value, as asyncpg does with `jit`.
    fn set_config(&self) -> Vec<HostFunction> {
        let settings = self.settings.clone();
        let body = move |args: &[Value]| match args {
            [Value::Text(name), value, _]
                if settings
                    .get(name)
                    .is_ok_and(|now| Value::from(now) == *value) =>
            {
                Ok(value.clone())
            }
            _ => Err(SqlError::unsupported("changing a setting with set_config")),
        };
        overloads(
            &[&[Type::Text, Type::Text, Type::Boolean]],
            Type::Text,
            body,
        )
    }

    fn current_schemas(&self) -> Vec<HostFunction> {
        let path = self.settings.search_path();
        let body = move |args: &[Value]| {
            let adds_catalog = args[0].is_true() && !path.schemas().contains(&PG_CATALOG);
            let implicit = adds_catalog.then_some(PG_CATALOG).into_iter();
            let schemas = implicit.chain(path.schemas().iter().copied());
            Ok(Value::Array(schemas.map(Value::from).collect()))
        };
        overloads(&[&[Type::Boolean]], Type::Array(Element::Text), body)
    }

    fn current_setting(&self) -> Vec<HostFunction> {
        let settings = self.settings.clone();
        let body = move |args: &[Value]| match args {
            [Value::Text(name), Value::Boolean(true)] => {
                Ok(settings.get(name).map_or(Value::Null, Value::from))
            }
            [Value::Text(name)] | [Value::Text(name), Value::Boolean(false)] => {
                settings.get(name).map(Value::from)
            }
            _ => Ok(Value::Null),
        };
        let signatures: [&[Type]; 2] = [&[Type::Text], &[Type::Text, Type::Boolean]];
        overloads(&signatures, Type::Text, body)
    }
}

impl Environment for Context<'_> {
    fn relation(&self, schema: Option<&str>, name: &str) -> Result<Option<Relation>, SqlError> {
        let Some(schema) = schema else {
            let path = self.settings.search_path();
            let mut found = path.searched().map(|it| self.relation(Some(it), name));
            return found.find_map(Result::transpose).transpose();
        };
        if schema == PUBLIC {
            let catalog = self.catalog()?;
            return match catalog.stream(name).filter(|it| it.table.is_none()) {
                Some(stream) => Ok(Some(Relation::View(View::of_records(stream).into()))),
                None => catalog.relation(None, name),
            };
        }
        let qualified = format!("{schema}.{name}");
        let columns = match pg_catalog::table(&qualified) {
            Some(table) => self.catalog().map(|_| Some(table.columns()))?,
            None => system::table(&qualified).map(|table| table.columns()),
        };
        self.is_personal.update(|it| it || columns.is_some());
        Ok(columns.map(|columns| Relation::Table(qualified, columns)))
    }

    fn id_type(&self, table: &str, column: usize) -> Option<&str> {
        pg_catalog::table(table)?.id_type(column)
    }

    fn has_uncommitted_rows(&self, view: &View) -> bool {
        (self.draft.as_ref()).is_some_and(|draft| draft.change_under(view).is_some())
    }

    fn lacks_parameters(&self) -> bool {
        self.is_only_described
    }

    fn functions(&self, name: &str) -> Result<Vec<HostFunction>, SqlError> {
        let functions = self.host_functions(name)?;
        self.is_personal.update(|it| it || !functions.is_empty());
        Ok(functions)
    }
}

impl Context<'_> {
    fn host_functions(&self, name: &str) -> Result<Vec<HostFunction>, SqlError> {
        if let Some((ty, value)) = self.constant(name)? {
            return Ok(overloads(&[&[]], ty, move |_| Ok(value.clone())));
        }
        match name {
            "current_setting" => Ok(self.current_setting()),
            "set_config" => Ok(self.set_config()),
            "current_schemas" => Ok(self.current_schemas()),
            _ if activity::signal_of(name).is_some() => Err(SqlError::unsupported(format_args!(
                "{name} anywhere but as a whole column of the result, with one argument,"
            ))),
            _ => pg_catalog::functions(name, self),
        }
    }
}

pub(crate) fn micros_since_epoch(time: SystemTime) -> i64 {
    let since_epoch = time.duration_since(UNIX_EPOCH).unwrap_or_default();
    i64::try_from(since_epoch.as_micros()).unwrap_or(i64::MAX)
}

/// One function under each of its signatures.
pub(crate) fn overloads(
    signatures: &[&[Type]],
    returns: Type,
    body: impl Fn(&[Value]) -> Result<Value, SqlError> + Send + Sync + 'static,
) -> Vec<HostFunction> {
    let body = FunctionBody(Arc::new(body));
    let overload = |takes: &&[Type]| HostFunction {
        takes: takes.to_vec(),
        returns,
        body: body.clone(),
    };
    signatures.iter().map(overload).collect()
}
