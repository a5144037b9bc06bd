//! Works out what is [`Declared`] of each column of a catalog that was stored without it.

use std::sync::Arc;

use crate::bind::bind_query;
use crate::catalog::Names;
use crate::definition::Definition;
use crate::{Catalog, Column, Declared, contain, tokens};

/// The id of each stream and view, with what its statement declares of its first columns. A statement
/// that can no longer be bound, as after a plain view in it was renamed, declares nothing.
pub fn restore_declarations(mut catalog: Catalog) -> Vec<(u64, Vec<Declared>)> {
    let streams = catalog.streams().map(|it| (it.id, &it.name, &it.sql));
    let views = catalog.views().map(|it| {
        (
            it.id,
            &it.name,
            catalog.stream(&it.name).map_or(&it.sql, |table| &table.sql),
        )
    });
    let plain = catalog.plain_views().map(|it| (it.id, &it.name, &it.sql));
    let mut stored = Vec::from_iter(streams.chain(views));
    stored.sort_unstable();
    let all = stored.into_iter().chain(plain);
    let all = Vec::from_iter(all.map(|(id, name, sql)| (id, name.clone(), sql.clone())));
    let restore = |(id, name, sql): (u64, String, String)| {
        let declared = Vec::from_iter(
            columns(&catalog, &sql)
                .into_iter()
                .flatten()
                .map(|it| it.declared),
        );
        let columns = match (catalog.streams.get_mut(&name), catalog.views.get_mut(&name)) {
            (Some(stream), _) if stream.id == id => &mut Arc::make_mut(stream).columns[..],
            (_, Some(view)) => &mut Arc::make_mut(view).columns[..],
            _ => &mut [],
        };
        for (column, declared) in columns.iter_mut().zip(&declared) {
            column.declared = *declared;
        }
        (id, declared)
    };
    all.into_iter().map(restore).collect()
}

fn columns(catalog: &Catalog, sql: &str) -> Option<Vec<Column>> {
    match tokens::split(sql)
        .ok()?
        .pop()?
        .parse(Definition::parse)
        .ok()??
    {
        Definition::Stream { columns, .. } => Some(columns),
        Definition::View(view) | Definition::PlainView(view) => Some(
            contain(|| bind_query(&Names::new(catalog), &view.query))
                .ok()?
                .columns,
        ),
        _ => None,
    }
}
