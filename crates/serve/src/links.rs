//! A gateway's side of the protocol: gathers orders by cell, and sends them in rounds.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::quality::FixedState;
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_query::{Expr, SqlError, View};

use crate::protocol::{Order, Refusal, Report, Request, Thread, WatchId};
use crate::search::Parts;
use crate::{Cells, Unavailable};

/// Why a round brought no reports.
#[derive(Debug)]
pub(crate) enum Broken {
    /// Some cell has forgotten its watches.
    LostThread,
    Unavailable(Unavailable),
    Spoiled(SqlError),
}

#[derive(Debug, Default)]
struct Link {
    orders: Vec<(WatchId, Order)>,
    /// Whether the orders cannot wait for the next version.
    is_urgent: bool,
    watches: usize,
    digest: Option<u64>,
    has_plan: bool,
}

/// The links to all the cells of one plan. After a failed or cancelled round they are useless.
#[derive(Debug)]
pub(crate) struct Links {
    plan: Arc<Plan>,
    links: Vec<Link>,
    /// Whether cells remember watches between rounds.
    is_standing: bool,
    /// Whether every cell must be asked, because any might know of an error that spoils the view.
    asks_all: bool,
}

impl Links {
    pub fn new(view: &View, plan: &Plan, is_standing: bool) -> Self {
        let bindings = view.aliases.iter().flat_map(|alias| &alias.bindings);
        let filters = view.aliases.iter().flat_map(|alias| &alias.filter);
        let mut deciding = bindings
            .map(|(_, expr)| expr)
            .chain(filters)
            .chain(&view.conditions)
            .chain(&view.keys);
        Self {
            plan: Arc::new(plan.clone()),
            links: (0..plan.cells()).map(|_| Link::default()).collect(),
            is_standing,
            asks_all: deciding.any(Expr::can_fail),
        }
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// Queues an order. Each `Open` must be matched by a `Close`, also before opening again.
    pub fn send(&mut self, cells: &[CellIndex], watch: WatchId, order: &Order) {
        let is_urgent = matches!(order, Order::Open { .. } | Order::Follow(_));
        if !is_urgent && !self.is_standing {
            return;
        }
        for &cell in cells {
            let link = &mut self.links[cell];
            match order {
                Order::Open { .. } => link.watches += 1,
                Order::Close => link.watches -= 1,
                _ => {}
            }
            link.is_urgent |= is_urgent;
            link.orders.push((watch, order.clone()));
        }
    }

    /// Makes the next round ask every cell that may have news.
    pub fn start_version(&mut self) {
        for link in &mut self.links {
            link.is_urgent = self.asks_all || link.watches > 0 || !link.orders.is_empty();
        }
    }

    /// One round trip to the cells that have urgent orders.
    pub async fn round(
        &mut self,
        cells: &impl Cells,
    ) -> Result<Vec<(CellIndex, WatchId, Report)>, Broken> {
        let asked: Vec<_> = (0..self.links.len())
            .filter(|&cell| self.links[cell].is_urgent)
            .collect();
        let moment = (cells.generation(), cells.version());
        let requests = asked
            .iter()
            .map(|&cell| (cell, self.request(cell, moment)))
            .collect();
        let responses = cells.ask(requests).await.map_err(Broken::Unavailable)?;
        let unavailable = |why: &str| Broken::Unavailable(Unavailable(why.to_owned()));
        if responses.len() != asked.len() {
            return Err(unavailable("some cells did not answer"));
        }
        let (mut reports, mut errors) = (Vec::new(), Vec::new());
        for (cell, response) in asked.into_iter().zip(responses) {
            match response.0 {
                Ok(news) => reports.extend(
                    news.into_iter()
                        .map(|(watch, report)| (cell, watch, report)),
                ),
                Err(Refusal::Spoiled(error)) => errors.push(error),
                Err(Refusal::LostThread) => return Err(Broken::LostThread),
                Err(Refusal::VersionGone) => {
                    return Err(unavailable("a cell no longer has this version"));
                }
                Err(Refusal::Unsuitable) => {
                    return Err(unavailable("a cell holds a different view"));
                }
            }
        }
        errors
            .into_iter()
            .min()
            .map_or(Ok(reports), |error| Err(Broken::Spoiled(error)))
    }

    fn request(&mut self, cell: CellIndex, moment: (u64, u64)) -> Request {
        let link = &mut self.links[cell];
        link.is_urgent = false;
        let orders = std::mem::take(&mut link.orders);
        let thread = self.is_standing.then(|| {
            let after = FixedState::default().hash_one((link.digest, moment, &orders));
            Thread {
                before: link.digest.replace(after),
                after,
            }
        });
        let needs_plan = |(_, order): &(WatchId, Order)| matches!(order, Order::Open { search, .. } if search.parts != Parts::Absent && !search.sends_only_parts());
        let plan = (!link.has_plan && orders.iter().any(needs_plan)).then(|| self.plan.clone());
        link.has_plan |= plan.is_some() && self.is_standing;
        Request {
            thread,
            plan,
            orders,
        }
    }
}
