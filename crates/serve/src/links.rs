//! A gateway's side of the protocol: gathers orders by cell, and sends them in rounds.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::quality::FixedState;
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_query::{Expr, SqlError, Value, View};

use crate::digest::digest_of;
use crate::protocol::{Answer, Following, Order, Page, Refusal, Report, Request, Thread, WatchId};
use crate::search::Parts;
use crate::{Cells, Map, Responses, Set, Unavailable};

/// The items that one round trip of a one-off read brings from all its cells. The gateway reads
/// them on the same path as subscriptions' answers, which wait meanwhile.
const ONE_OFF_ITEMS: usize = 32 << 10;
/// The items in one cell's answer, which its worker makes between two versions.
const MOST_ITEMS: usize = 8 << 10;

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

/// Requests that are on their way.
struct Trip {
    asked: Vec<CellIndex>,
    responses: Responses,
}

/// The first round trip of the next version, sent before this version is done with.
struct Ahead {
    version: u64,
    trip: Trip,
    /// The watches that have been opened again since, to which its reports mean nothing.
    outdated: Set<WatchId>,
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

    /// Makes the next round ask every cell that may have news, unless they have been asked ahead.
    pub fn start_version(&mut self) {
        for link in self.links.iter_mut().filter(|_| self.ahead.is_none()) {
            link.is_urgent = self.asks_all || link.watches > 0 || !link.orders.is_empty();
        }
    }

    /// The version that the cells have been asked about ahead. The next round must be for it.
    pub fn ahead(&self) -> Option<u64> {
        self.ahead.as_ref().map(|ahead| ahead.version)
    }

    /// Asks the cells that have urgent orders: one round trip, and more while any scan goes on.
    /// What they were asked ahead is heard first.
    pub async fn round(
        &mut self,
        cells: &impl Cells,
        mut hear: impl FnMut(CellIndex, WatchId, Report) + Send,
    ) -> Result<(), Broken> {
        let mut trip = self.set_out(cells, cells.version());
        if let Some(Ahead { trip, outdated, .. }) = self.ahead.take() {
            let reports = self.bring_back(trip).await?.into_iter();
            let current = reports.filter(|(_, watch, _)| !outdated.contains(watch));
            current.for_each(|(cell, watch, report)| hear(cell, watch, report));
        }
        while !trip.asked.is_empty() {
            for (cell, watch, report) in self.bring_back(trip).await? {
                hear(cell, watch, report);
            }
            trip = self.set_out(cells, cells.version());
        }
        Ok(())
    }

    /// A round that opens no watch, and is the last that can be had at this version. The first
    /// round trip of the `later` one goes right behind it, so the two overlap.
    pub async fn last_round(
        &mut self,
        cells: &impl Cells,
        later: u64,
        mut hear: impl FnMut(CellIndex, WatchId, Report) + Send,
    ) -> Result<(), Broken> {
        let trip = self.set_out(cells, cells.version());
        self.start_version();
        self.ahead = Some(Ahead {
            version: later,
            trip: self.set_out(cells, later),
            outdated: Set::default(),
        });
        for (cell, watch, report) in self.bring_back(trip).await? {
            hear(cell, watch, report);
        }
        Ok(())
    }

    fn set_out(&mut self, cells: &impl Cells, version: u64) -> Trip {
        self.share_following();
        let asked: Vec<_> = (0..self.links.len())
            .filter(|&cell| self.links[cell].is_urgent)
            .collect();
        let items = match self.is_standing {
            true => MOST_ITEMS,
            false => MOST_ITEMS.min(ONE_OFF_ITEMS / asked.len().max(1)),
        };
        let requests = asked
            .iter()
            .map(|&cell| (cell, self.request(cell, version, items as u32)));
        let responses = match asked.is_empty() {
            true => Box::pin(std::future::ready(Ok(Vec::new()))),
            false => cells.ask(version, requests.collect()),
        };
        Trip { asked, responses }
    }

    async fn bring_back(
        &mut self,
        Trip { asked, responses }: Trip,
    ) -> Result<Vec<(CellIndex, WatchId, Report)>, Broken> {
        let responses = responses.await.map_err(Broken::Unavailable)?;
        let unavailable = |why: &str| Broken::Unavailable(Unavailable(why.to_owned()));
        if responses.len() != asked.len() {
            return Err(unavailable("some cells did not answer"));
        }
        let (mut reports, mut errors) = (Vec::new(), Vec::new());
        for (cell, response) in asked.into_iter().zip(responses) {
            match response.0 {
                Ok(Answer {
                    reports: news,
                    rest,
                }) => {
                    let link = &mut self.links[cell];
                    if rest
                        .zip(link.rest)
                        .is_some_and(|(now, before)| now >= before)
                    {
                        return Err(unavailable("a cell's scan makes no progress"));
                    }
                    link.rest = rest;
                    link.is_urgent |= rest.is_some();
                    if rest.is_none() && !self.is_standing {
                        link.orders.clear();
                    }
                    reports.extend(news.into_iter().map(|(id, report)| (cell, id, report)));
                }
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

    fn request(&mut self, cell: CellIndex, version: u64, items: u32) -> Request {
        let link = &mut self.links[cell];
        let orders = match self.is_standing {
            true => std::mem::take(&mut link.orders),
            false => link.orders.clone(),
        };
        let following = std::mem::take(&mut link.following);
        link.is_urgent = false;
        let page = Page {
            below: link.rest,
            items,
        };
        let thread = self.is_standing.then(|| {
            let history = (
                link.digest,
                link.peer,
                version,
                &orders,
                link.following_digest,
                page,
            );
            let after = FixedState::default().hash_one(history);
            Thread {
                before: link.digest.replace(after),
                after,
            }
        });
        let needs_plan = |(_, order): &(WatchId, Order)| matches!(order, Order::Open { search, .. } if search.parts != Parts::Absent && !search.sends_only_parts());
        let lacks_plan = std::mem::take(&mut link.has_old_plan)
            || (!link.has_plan && orders.iter().any(needs_plan));
        let plan = lacks_plan.then(|| self.plan.clone());
        link.has_plan |= plan.is_some() && self.is_standing;
        Request {
            thread,
            plan,
            orders,
            following,
            page,
        }
    }
}
