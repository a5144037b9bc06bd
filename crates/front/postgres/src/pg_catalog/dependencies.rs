//! The catalog tables that say what each view reads, by which a tool learns what CASCADE will drop.
//!
//! In PostgreSQL a view's query is a *rule*, which belongs to the view and depends on what it reads.
//! Here a rule has its view's object id.

use std::collections::{BTreeMap, BTreeSet};

use skewproof_query::Catalog;

use super::objects::{Objects, RelationInfo};
use super::{CatalogTable, Entry, PG_CATALOG, number, text};
use crate::system::PUBLIC;

pub(super) const TABLES: &[CatalogTable] = &[
    CatalogTable {
        name: "pg_catalog.pg_rewrite",
        columns: "oid:oid rulename:text=_RETURN ev_class:oid ev_type:text=1 ev_enabled:text=O
            is_instead:bool=t",
        entries: |objects| {
            let rule = |view: &RelationInfo| {
                vec![("oid", number(view.oid)), ("ev_class", number(view.oid))]
            };
            views(objects).map(rule).collect()
        },
    },
    CatalogTable {
        name: "pg_catalog.pg_depend",
        columns: "classid:oid objid:oid objsubid:int4=0 refclassid:oid refobjid:oid
            refobjsubid:int4=0 deptype",
        entries: dependencies,
    },
];

fn views<'a>(objects: &'a Objects) -> impl Iterator<Item = &'a RelationInfo> {
    objects
        .relations
        .iter()
        .filter(|it| it.definition.is_some())
}

fn dependencies(objects: &Objects) -> Vec<Entry> {
    let oids: BTreeMap<_, _> = (objects.relations.iter())
        .map(|it| ((it.schema, it.name.as_str()), it.oid))
        .collect();
    let oid = |schema, name| oids.get(&(schema, name)).copied();
    let class = |name| number(oid(PG_CATALOG, name).unwrap_or_default());
    let entry = |rule: i64, relation: i64, kind| {
        vec![
            ("classid", class("pg_rewrite")),
            ("objid", number(rule)),
            ("refclassid", class("pg_class")),
            ("refobjid", number(relation)),
            ("deptype", text(kind)),
        ]
    };
    let reads: BTreeSet<_> = (objects.catalog.into_iter().flat_map(Catalog::dependencies))
        .filter(|(view, _, read)| view != read)
        .filter_map(|(view, _, read)| oid(PUBLIC, view).zip(oid(PUBLIC, read)))
        .collect();
    let internal = views(objects).map(|view| entry(view.oid, view.oid, "i"));
    let normal = reads.into_iter().map(|(view, read)| entry(view, read, "n"));
    internal.chain(normal).collect()
}
