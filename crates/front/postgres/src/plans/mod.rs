//! Remembers the plans of reads, so that one which comes again is neither parsed nor bound.
//!
//! A plan is filed under the [shape] of its text and its constants, less those that have
//! [slots](plan_with_slots). It is used only under the catalog, the search path and the time zone that it was
//! made under, and is remembered only if its binding asked the session for nothing else.

mod shape;

use std::sync::{Arc, Mutex, Weak};

use skewproof_hash::Map;
use skewproof_net::lock;
use skewproof_query::plan::{Environment, Plan, Query, Source};
use skewproof_query::{Catalog, Expr, Selection, SessionZone};
use skewproof_serve::values_bytes;
use skewproof_sql::{Filling, ast, plan_with_slots};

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

/// All that a plan depends on, besides its statement.
pub(crate) struct Setting<'a> {
    catalog: &'a Arc<Catalog>,
    zone: SessionZone,
    /// The zone's name, the style of intervals, and the search path.
    chosen: [&'a str; 3],
}

impl<'a> Setting<'a> {
    pub fn new(catalog: &'a Arc<Catalog>, settings: &'a Settings) -> Self {
        let usual = [
            ("timezone", "UTC"),
            ("intervalstyle", "postgres"),
            ("search_path", "public"),
        ];
        Self {
            catalog,
            zone: settings.zone(),
            chosen: usual.map(|(name, usual)| settings.chosen(name).unwrap_or(usual)),
        }
    }

    /// What tells apart the plans of one shape, given which of its constants are free.
    fn variant(&self, shaped: &Shaped, free: &[bool]) -> String {
        let all = shaped.constants.iter().enumerate();
        let fixed = all.filter(|(at, _)| free.get(*at) != Some(&true));
        let texts = self
            .chosen
            .into_iter()
            .chain(fixed.map(|(_, it)| it.text.as_str()));
        let mut variant = String::with_capacity(64);
        variant.extend(texts.flat_map(|text| [text, "\0"]));
        variant
    }
}

impl Shaped {
    /// The plan of its `query` with slots, and which of its constants those leave free.
    pub fn plan(
        &self,
        environment: &dyn Environment,
        query: &ast::Query,
    ) -> Option<(Query, Vec<bool>)> {
        plan_with_slots(environment, (query, &self.sql), &self.constants)
    }

    /// A plan of this shape, with these constants in its slots.
    pub fn fill(&self, planned: &Planned, zone: &SessionZone) -> Option<Planned> {
        let filling = Filling {
            constants: &self.constants,
            zone,
        };
        Some(match planned {
            Planned::Rows(selection) => Planned::Rows(filling.selection(selection)?.into()),
            Planned::Query(query) => Planned::Query(filling.query(query)?.into()),
        })
    }
}

#[derive(Default)]
pub(crate) struct Plans(Mutex<Inner>);

#[derive(Default)]
struct Inner {
    catalog: Weak<Catalog>,
    by_shape: Map<String, OfShape>,
    bytes: usize,
}

#[derive(Default)]
struct OfShape {
    /// It is empty if the plans have no slots.
    free: Vec<bool>,
    plans: Map<String, Planned>,
}

impl Plans {
    /// Whether [`find`](Self::find) is worth trying.
    pub fn knows(&self, shaped: &Shaped) -> bool {
        lock(&self.0).by_shape.contains_key(&shaped.shape)
    }

    pub fn find(&self, shaped: &Shaped, setting: &Setting<'_>) -> Option<Planned> {
        let inner = lock(&self.0);
        let known = (inner.by_shape.get(&shaped.shape))
            .filter(|_| inner.catalog.as_ptr() == Arc::as_ptr(setting.catalog))?;
        let planned = known
            .plans
            .get(&setting.variant(shaped, &known.free))?
            .clone();
        if known.free.is_empty() {
            return Some(planned);
        }
        drop(inner);
        shaped.fill(&planned, &setting.zone)
    }

    /// Notes a plan of `shaped`. `free` is what [`Shaped::plan`] gave with it, or else is empty.
    pub fn learn(
        &self,
        shaped: &Shaped,
        planned: &Planned,
        free: Vec<bool>,
        setting: &Setting<'_>,
    ) {
        let variant = setting.variant(shaped, &free);
        let bytes = planned.bytes() + shaped.shape.len() + variant.len();
        if bytes > MAX_PLAN_BYTES {
            return;
        }
        let mut inner = lock(&self.0);
        if inner.bytes > MAX_BYTES || inner.catalog.as_ptr() != Arc::as_ptr(setting.catalog) {
            *inner = Inner {
                catalog: Arc::downgrade(setting.catalog),
                ..Inner::default()
            };
        }
        inner.bytes += bytes;
        let known = inner.by_shape.entry(shaped.shape.clone()).or_default();
        let generality = |free: &[bool]| (free.iter().filter(|it| **it).count(), free.len());
        if generality(&known.free) < generality(&free) {
            known.plans.clear();
            known.free.clone_from(&free);
        }
        if known.free == free {
            known.plans.insert(variant, planned.clone());
        }
    }
}
