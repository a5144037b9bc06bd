//! Remembers the plans of reads, so that one which comes again is neither parsed nor bound.
//!
//! A plan is filed under the [shape] of its text and its constants, less those that are
//! [holes]. It is used only under the catalog, the search path and the time zone that it was
//! made under, and is remembered only if its binding asked the session for nothing else.

mod holes;
mod shape;

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, Weak};

use skewproof_net::lock;
use skewproof_query::plan::{Plan, Query, Source};
use skewproof_query::{Catalog, Expr, Selection};
use skewproof_serve::values_bytes;
use skewproof_sql::ast;

pub(crate) use self::shape::Shaped;
use crate::settings::Settings;

/// All plans are forgotten when they pass this size.
const MAX_BYTES: usize = 32 << 20;
const MAX_PLAN_BYTES: usize = 64 << 10;

/// A read that is ready to run.
#[derive(Clone)]
pub(crate) enum Planned {
    /// The workers answer all of it.
    Rows(Arc<Selection>),
    Query(Arc<Query>),
}

impl Planned {
    /// About its memory. A short text can fold into large constants, or stand for large plain views.
    fn bytes(&self) -> usize {
        let of_expr = |expr: &Expr| -> usize {
            let constant = |node: &Expr| match node {
                Expr::Literal(value, _) => values_bytes(std::slice::from_ref(value)),
                _ => 0,
            };
            expr.nodes()
                .map(|node| size_of::<Expr>() + constant(node))
                .sum()
        };
        let of_rows = |it: &Selection| -> usize {
            let order = it.order.iter().map(|key| &key.expr);
            it.filter
                .iter()
                .chain(order)
                .chain(&it.outputs)
                .map(of_expr)
                .sum()
        };
        let of_node = |node: &Plan| -> usize {
            let own =
                size_of::<Plan>() + node.expressions().into_iter().map(of_expr).sum::<usize>();
            own + match node {
                Plan::Scan {
                    source: Source::View(rows),
                    ..
                } => of_rows(rows),
                Plan::Scan {
                    source: Source::Aggregation(it),
                    ..
                } => {
                    let calls = it
                        .calls
                        .iter()
                        .flat_map(|call| call.filter.iter().chain([&call.argument]));
                    of_rows(&it.rows) + it.keys.iter().chain(calls).map(of_expr).sum::<usize>()
                }
                _ => 0,
            }
        };
        match self {
            Self::Rows(selection) => of_rows(selection),
            Self::Query(query) if !query.computed.is_empty() => MAX_PLAN_BYTES,
            Self::Query(query) => (query.plan.nodes().map(of_node))
                .chain(query.outputs.iter().map(of_expr))
                .sum(),
        }
    }
}

#[derive(Default)]
pub(crate) struct Plans(Mutex<Inner>);

#[derive(Default)]
struct Inner {
    catalog: Weak<Catalog>,
    by_shape: HashMap<String, OfShape>,
    bytes: usize,
}

struct OfShape {
    holes: Range<usize>,
    plans: HashMap<String, Planned>,
}

impl Plans {
    /// Whether [`find`](Self::find) is worth trying.
    pub fn knows(&self, shaped: &Shaped) -> bool {
        lock(&self.0).by_shape.contains_key(&shaped.shape)
    }

    pub fn find(
        &self,
        shaped: &Shaped,
        catalog: &Arc<Catalog>,
        settings: &Settings,
    ) -> Option<Planned> {
        let inner = lock(&self.0);
        let known = (inner.by_shape.get(&shaped.shape))
            .filter(|_| inner.catalog.as_ptr() == Arc::as_ptr(catalog))?;
        let holes = known.holes.clone();
        let planned = known.plans.get(&variant(shaped, &holes, settings))?.clone();
        drop(inner);
        match planned {
            Planned::Rows(selection) if !holes.is_empty() => {
                let filled = holes::fill(&selection, &shaped.constants[holes], &settings.zone())?;
                Some(Planned::Rows(filled.into()))
            }
            whole => Some(whole),
        }
    }

    /// Notes the plan of `query`, whose text `shaped` was made from.
    pub fn learn(
        &self,
        (query, shaped): (&ast::Query, &Shaped),
        planned: &Planned,
        catalog: &Arc<Catalog>,
        settings: &Settings,
    ) {
        let holes = match planned {
            Planned::Rows(selection) => holes::find(query, shaped, selection, &settings.zone()),
            Planned::Query(_) => None,
        };
        let holes = holes.unwrap_or_default();
        let variant = variant(shaped, &holes, settings);
        let bytes = planned.bytes() + shaped.shape.len() + variant.len();
        if bytes > MAX_PLAN_BYTES {
            return;
        }
        let mut inner = lock(&self.0);
        if inner.bytes > MAX_BYTES || inner.catalog.as_ptr() != Arc::as_ptr(catalog) {
            *inner = Inner {
                catalog: Arc::downgrade(catalog),
                ..Inner::default()
            };
        }
        inner.bytes += bytes;
        let new = || OfShape {
            holes: holes.clone(),
            plans: HashMap::new(),
        };
        let known = inner
            .by_shape
            .entry(shaped.shape.clone())
            .or_insert_with(new);
        if known.holes.len() < holes.len() {
            *known = new();
        }
        if known.holes == holes {
            known.plans.insert(variant, planned.clone());
        }
    }
}

/// All that a plan depends on, besides its shape, its holes and the catalog.
fn variant(shaped: &Shaped, holes: &Range<usize>, settings: &Settings) -> String {
    let fixed = shaped.constants[..holes.start]
        .iter()
        .chain(&shaped.constants[holes.end..]);
    let chosen = [("timezone", "UTC"), ("search_path", "public")]
        .map(|(name, usual)| settings.chosen(name).unwrap_or(usual));
    let texts = chosen.into_iter().chain(fixed.map(|it| it.text.as_str()));
    texts.flat_map(|text| [text, "\0"]).collect()
}
