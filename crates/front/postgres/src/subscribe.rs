//! Starts subscriptions, for `COPY (SUBSCRIBE ...)` and for server-sent events.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use skewproof_gateway::{Client, Marker};
use skewproof_query::{Column, Expr, Selection, SessionZone, SqlError, Value};
use skewproof_serve::{Claim, Pace, Subscription, values_bytes};
use skewproof_sql::{Statement, ast};

use crate::plans::{Planned, Plans, Setting, Shaped};
use crate::settings::Settings;
use crate::{system, tree_size};

/// A subscription keeps its compiled selection, which is this many times smaller than its tree.
pub(crate) const TREE_PER_SELECTION: usize = 8;
/// The gateway and the cells hold about this many copies of a constant, in searches and in messages.
const COPIES_OF_CONSTANTS: usize = 8;

/// A crowd that reconnects sends a few shapes of text a hundred thousand times. A subscription knows
/// fewer names than a session's read does, so their plans are kept apart.
static PLANS: LazyLock<Plans> = LazyLock::new(Plans::default);

/// Starts subscriptions of one user that keep to one pace.
pub struct Subscribing<'a> {
    client: &'a Client,
    user: &'a str,
    pace: Pace,
    marker: Marker,
}

impl<'a> Subscribing<'a> {
    /// They will start at the newest version or a later one.
    pub async fn begin(
        client: &'a Client,
        user: &'a str,
        every: Duration,
    ) -> Result<Self, SqlError> {
        Ok(Self {
            client,
            user,
            pace: Pace::new(every)?,
            marker: client.marker().await?,
        })
    }

    /// About the memory that a subscription to `sql` takes, besides its rows.
    pub fn bytes_for(sql: &str) -> usize {
        tree_size::of(sql) / TREE_PER_SELECTION
    }

    /// Subscribes to `sql`: a SELECT, with or without SUBSCRIBE around it. Its constants are
    /// first added to `memory`.
    pub async fn to_text(
        &self,
        sql: &str,
        memory: &mut Claim,
    ) -> Result<(Vec<Column>, Subscription), SqlError> {
        let (shaped, catalog, settings) = (
            Shaped::of(sql, &[]),
            self.marker.catalog(),
            Settings::default(),
        );
        let setting = Setting::new(&catalog, &settings);
        if let Some(Planned::Rows(selection)) =
            shaped.as_ref().and_then(|it| PLANS.find(it, &setting))
        {
            charge_constants(&selection, memory)?;
            let (columns, selection) = (selection.columns.clone(), Arc::unwrap_or_clone(selection));
            let subscribing = (self.marker).subscribe(selection, Vec::new(), self.user, &self.pace);
            return Ok((columns, subscribing.await?));
        }
        let subscribing = async {
            let (query, pace) = match <[_; 1]>::try_from(skewproof_sql::parse(sql)?) {
                Ok([Statement::Subscribe(query, Duration::ZERO)]) => (query, self.pace.clone()),
                Ok([Statement::Subscribe(query, every)]) => (query, Pace::new(every)?),
                Ok([Statement::Other(other)]) => match *other {
                    ast::Statement::Query(query) => (query, self.pace.clone()),
                    _ => return Err(not_a_query()),
                },
                _ => return Err(not_a_query()),
            };
            let started = self
                .start(&query, &SessionZone::UTC, &pace, Some(memory))
                .await?;
            // A subscription to a plain view has to end with that view.
            if let Some(shaped) = &shaped
                && let Some((plan, free)) = SessionZone::UTC.bind(|| shaped.plan(&*catalog, &query))
                && let Ok(selection) = plan.as_selection()
                && skewproof_sql::plain_views_in(&catalog, &query).is_empty()
            {
                PLANS.learn(shaped, &Planned::Rows(selection.into()), free, &setting);
            }
            Ok(started)
        };
        tree_size::within_limit(self.client, sql, self.user, Box::pin(subscribing)).await
    }

    pub(crate) async fn to_query(
        &self,
        query: &ast::Query,
        zone: &SessionZone,
    ) -> Result<(Vec<Column>, Subscription), SqlError> {
        self.start(query, zone, &self.pace, None).await
    }

    async fn start(
        &self,
        query: &ast::Query,
        zone: &SessionZone,
        pace: &Pace,
        memory: Option<&mut Claim>,
    ) -> Result<(Vec<Column>, Subscription), SqlError> {
        if is_all_of_producers(query) {
            let subscription = self.client.subscribe_producers().await?;
            return Ok((system::PRODUCERS.columns(), subscription.at_pace(pace)));
        }
        let catalog = self.marker.catalog();
        let selection = zone.bind(|| skewproof_sql::plan_selection(&catalog, query));
        let selection = selection.map_err(|mut error| {
            if error.code == "0A000" {
                error.message += " in SUBSCRIBE";
            }
            error
        })?;
        memory.map_or(Ok(()), |memory| charge_constants(&selection, memory))?;
        let columns = selection.columns.clone();
        let plain_views = skewproof_sql::plain_views_in(&catalog, query);
        let subscribing = (self.marker).subscribe(selection, plain_views, self.user, pace);
        Ok((columns, subscribing.await?))
    }
}

/// A short text can fold into a long constant, as `repeat('a', 1000000)` does.
fn charge_constants(selection: &Selection, memory: &mut Claim) -> Result<(), SqlError> {
    let order = selection.order.iter().map(|key| &key.expr);
    let exprs = (selection.filter.iter().chain(order)).chain(&selection.outputs);
    let bytes = |node: &Expr| match node {
        Expr::Literal(value, _) => {
            values_bytes(std::slice::from_ref(value)).saturating_sub(size_of::<Value>())
        }
        _ => 0,
    };
    let bytes: usize = exprs.flat_map(Expr::nodes).map(bytes).sum();
    memory.set(memory.bytes() + bytes * COPIES_OF_CONSTANTS)
}

fn not_a_query() -> SqlError {
    SqlError::new("42601", "expected one SELECT")
}

fn is_all_of_producers(query: &ast::Query) -> bool {
    query
        .to_string()
        .eq_ignore_ascii_case("SELECT * FROM skewproof.producers")
}
