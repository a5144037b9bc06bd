//! A gateway's side of the protocol: gathers orders by cell, and sends them in rounds.

mod rounds;
#[cfg(test)]
mod tests;

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::quality::FixedState;
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_query::{Expr, Value, View};

use self::rounds::Ahead;
pub(crate) use self::rounds::Broken;
use crate::digest::digest_of;
use crate::protocol::{Following, Order, WatchId};
use crate::{Cells, Map};

#[derive(Debug, Default)]
struct Link {
    /// The identity of the cell at the other end.
    peer: u64,
    orders: Vec<(WatchId, Order)>,
    following: Vec<Arc<Following>>,
    /// A digest of all that `following` has ever held.
    following_digest: u64,
    /// Whether the orders cannot wait for the next version.
    is_urgent: bool,
    /// Where the cell must go on with a scan.
    rest: Option<u32>,
    watches: usize,
    digest: Option<u64>,
    has_plan: bool,
    /// Whether the plan that the cell has is no longer in force.
    has_old_plan: bool,
}

impl Link {
    fn to(peer: u64) -> Self {
        Self {
            peer,
            ..Self::default()
        }
    }
}

/// How the cells have changed since the last version, when most of them have not.
pub(crate) struct Succession {
    pub old_plan: Arc<Plan>,
    /// For each place, whether a new cell has it.
    pub replaced: Vec<bool>,
}

/// The links to all the cells of one plan. After a failed or cancelled round they are useless.
pub(crate) struct Links {
    plan: Arc<Plan>,
    links: Vec<Link>,
    /// What has yet to be given to the links, by the cells that it is for. Most groups span the
    /// same cells, which then share one list.
    following: Map<Vec<CellIndex>, Following>,
    ahead: Option<Ahead>,
    /// Whether cells remember watches between rounds.
    is_standing: bool,
    /// Whether every cell must be asked, because any might know of an error that spoils the view.
    asks_all: bool,
}

impl Links {
    pub fn new(view: &View, cells: &impl Cells, is_standing: bool) -> Self {
        let bindings = view.aliases.iter().flat_map(|alias| &alias.bindings);
        let filters = view.aliases.iter().flat_map(|alias| &alias.filter);
        let mut deciding = bindings
            .map(|(_, expr)| expr)
            .chain(filters)
            .chain(&view.conditions)
            .chain(&view.keys);
        Self {
            plan: Arc::new(cells.plan().clone()),
            links: (0..cells.plan().cells())
                .map(|cell| Link::to(cells.identity(cell)))
                .collect(),
            following: Map::default(),
            ahead: None,
            is_standing,
            asks_all: deciding.any(Expr::can_fail),
        }
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// Whether these are the very cells and plan that the links lead to.
    pub fn lead_to(&self, cells: &impl Cells) -> bool {
        let mut links = self.links.iter().enumerate();
        *self.plan == *cells.plan() && links.all(|(cell, link)| link.peer == cells.identity(cell))
    }

    /// Keeps the links to the cells that carry on, and starts afresh with the rest. `None` if most
    /// have been replaced, when it is as cheap to open every search again.
    pub fn pass_to(&mut self, cells: &impl Cells) -> Option<Succession> {
        if !self.plan.has_shape_of(cells.plan()) {
            return None;
        }
        let is_new = |(cell, link): (usize, &Link)| link.peer != cells.identity(cell);
        let replaced: Vec<bool> = self.links.iter().enumerate().map(is_new).collect();
        if 4 * replaced.iter().filter(|is| **is).count() > 3 * replaced.len() {
            return None;
        }
        self.share_following();
        for (cell, link) in self.links.iter_mut().enumerate() {
            if replaced[cell] {
                *link = Link::to(cells.identity(cell));
            }
            link.has_old_plan = link.has_plan;
        }
        let old_plan = std::mem::replace(&mut self.plan, Arc::new(cells.plan().clone()));
        Some(Succession { old_plan, replaced })
    }

    /// Queues an order. Each `Open` must be matched by a `Close`, also before opening again.
    pub fn send(&mut self, cells: &[CellIndex], watch: WatchId, order: &Order) {
        let is_urgent = matches!(order, Order::Open { .. });
        if !is_urgent && !self.is_standing {
            return;
        }
        if let (Some(ahead), Order::Open { .. }) = (&mut self.ahead, order) {
            ahead.outdated.insert(watch);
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

    /// Asks for a spanning group's parts, now and whenever they change.
    pub fn follow(&mut self, cells: Vec<CellIndex>, watch: WatchId, key: &[Value]) {
        let following = self.following.entry(cells).or_default();
        following.begun.push(watch);
        following.keys.extend_from_slice(key);
    }

    /// Ends that. The cells hear of it with their next request.
    pub fn unfollow(&mut self, cells: Vec<CellIndex>, watch: WatchId, key: &[Value]) {
        if self.is_standing {
            let following = self.following.entry(cells).or_default();
            following.ended.push((watch, digest_of(key)));
        }
    }

    fn share_following(&mut self) {
        for (cells, following) in self.following.drain() {
            let digest = FixedState::default().hash_one(&following);
            let following = Arc::new(following);
            for cell in cells {
                let link = &mut self.links[cell];
                link.is_urgent |= !following.begun.is_empty();
                link.following.push(following.clone());
                link.following_digest =
                    FixedState::default().hash_one((link.following_digest, digest));
            }
        }
    }
}
