//! Round trips: sends the orders that links have gathered, and brings back the cells' reports.
//!
//! A cell takes its requests in the order sent, or else loses the thread. So once it has been asked
//! ahead, it can be asked nothing more about the version before.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use skewproof_hypercube::CellIndex;
use skewproof_query::SqlError;

use super::Links;
use crate::protocol::{Answer, Order, Page, Refusal, Report, Request, Thread, WatchId};
use crate::search::Parts;
use crate::{Cells, Responses, Set, Unavailable};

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

/// Requests that are on their way.
struct Trip {
    asked: Vec<CellIndex>,
    responses: Responses,
}

/// The first round trip of the next version, sent before this version is done with.
pub(super) struct Ahead {
    version: u64,
    trip: Trip,
    /// The watches that have been opened again since, to which its reports mean nothing.
    pub outdated: Set<WatchId>,
}

impl Links {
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
