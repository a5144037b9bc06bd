//! Starts subscriptions, for `COPY (SUBSCRIBE ...)` and for server-sent events.

use skewproof_gateway::Client;
use skewproof_query::{Column, SessionZone, SqlError};
use skewproof_serve::Subscription;
use skewproof_sql::{Statement, ast};

use crate::command::parse_query;
use crate::{system, tree_size};

/// Subscribes to `sql`: a SELECT, with or without SUBSCRIBE around it.
pub async fn subscribe(
    client: &Client,
    sql: &str,
    user: &str,
) -> Result<(Vec<Column>, Subscription), SqlError> {
    tree_size::within_limit(client, sql, user, to_text(client, sql, user)).await
}

async fn to_text(
    client: &Client,
    sql: &str,
    user: &str,
) -> Result<(Vec<Column>, Subscription), SqlError> {
    match skewproof_sql::parse(sql)?.as_slice() {
        [Statement::Subscribe(query)] => to_query(client, query, user, &SessionZone::UTC).await,
        _ => to_query(client, &*parse_query(sql)?, user, &SessionZone::UTC).await,
    }
}

pub(crate) async fn to_query(
    client: &Client,
    query: &ast::Query,
    user: &str,
    zone: &SessionZone,
) -> Result<(Vec<Column>, Subscription), SqlError> {
    if is_all_of_producers(query) {
        return Ok((
            system::PRODUCERS.columns(),
            client.subscribe_producers().await?,
        ));
    }
    let catalog = client.fresh_catalog().await?;
    let selection = zone.bind(|| skewproof_sql::plan_selection(&catalog, query));
    let selection = selection.map_err(|mut error| {
        if error.code == "0A000" {
            error.message += " in SUBSCRIBE";
        }
        error
    })?;
    let columns = selection.columns.clone();
    let subscription = client.subscribe(selection, user).await?;
    Ok((
        columns,
        client.tie_to(subscription, skewproof_sql::plain_views_in(&catalog, query)),
    ))
}

fn is_all_of_producers(query: &ast::Query) -> bool {
    query
        .to_string()
        .eq_ignore_ascii_case("SELECT * FROM skewproof.producers")
}
