//! Runs rounds: sends the commands that the links have gathered, and collects the cells' reports.
//!
//! To save time, the first request of the next version may be sent *ahead*, right behind the last
//! request of this one. A cell must get its requests in the order of their digests, so once it has
//! been asked ahead it can be asked nothing more about the earlier version.

use std::hash::BuildHasher;

use skewproof_hypercube::CellIndex;
use skewproof_query::SqlError;

use super::Links;
use crate::protocol::search::Parts;
use crate::protocol::{
    BEHIND, DigestChain, PageLength, Refusal, Request, ScanPage, WatchCommand, WatchId, WatchReport,
};
use crate::{Cells, Responses, Set, Unavailable};

/// The most items that one round trip of a one-off read brings from all its cells together. It is
/// limited because subscriptions' answers wait while the gateway reads them.
const ONE_OFF_ITEMS: usize = 32 << 10;
/// The same for the scans of subscriptions, whose other selections wait while it reads them.
const STANDING_ITEMS: usize = 256 << 10;
/// The same for scans that no reader waits for. Reading so many takes about 10 ms.
const SPARE_ITEMS: usize = 64 << 10;
/// The most items that a scan adds to one cell's answer.
const MAX_ITEMS: usize = 8 << 10;
const MAX_STANDING_ITEMS: usize = 16 << 10;

/// Why a round did not bring every report.
#[derive(Debug)]
pub(crate) enum RoundError {
    /// Some cells' responses are missing, or they have lost their watches or this version. The others have been heard to the end of the round, so the
    /// links can [pass to](Links::pass_to) a later version.
    Interrupted(Unavailable),
    Unavailable(Unavailable),
    /// The view has failed, or the reader can take no more reports.
    Failed(SqlError),
}

/// Takes the reports of a round, and may end it with an error.
pub(crate) trait Receiver:
    FnMut(CellIndex, WatchId, WatchReport) -> Result<(), SqlError> + Send
{
}

impl<F: FnMut(CellIndex, WatchId, WatchReport) -> Result<(), SqlError> + Send> Receiver for F {}

/// Requests that are on their way.
struct InFlight {
    asked: Vec<CellIndex>,
    responses: Responses,
}

/// The first round trip of the next version, sent before this version is done with.
pub(super) struct Ahead {
    version: u64,
    trip: InFlight,
    /// The watches that have been opened again since it was sent. Its reports on them must be
    /// ignored.
    pub outdated: Set<WatchId>,
}

impl Links {
    /// Makes the next round ask every cell that may have news, unless they have been asked ahead.
    pub fn start_version(&mut self) {
        for (cell, link) in (self.links.iter_mut().enumerate()).filter(|_| self.ahead.is_none()) {
            let may_know_errors = self.asks_all
                || self.failed_records == Some(cell)
                || self.scoped_failures.contains_key(&cell);
            link.is_urgent = may_know_errors || link.watches > 0 || !link.commands.is_empty();
        }
    }

    /// Whether the next round may ask some cell something.
    pub fn has_requests(&self) -> bool {
        !self.following.is_empty() || self.links.iter().any(|link| link.is_urgent)
    }

    /// Makes the next round ask the cells whose scans are unfinished.
    pub fn continue_scans(&mut self) {
        for link in &mut self.links {
            link.is_urgent |= link.rest.is_some();
        }
    }

    /// Whether some cell has put off groups. More rounds at this version would bring them all.
    pub fn are_behind(&self) -> bool {
        self.links.iter().any(|link| link.rest == Some(BEHIND))
    }

    /// The version that the cells have been asked about ahead. The next round must be for it.
    pub fn ahead(&self) -> Option<u64> {
        self.ahead.as_ref().map(|ahead| ahead.version)
    }

    /// Asks the cells that have urgent commands. That takes one round trip, and for a one-off read
    /// more while any scan is unfinished. The reports that were asked for ahead are received first.
    pub async fn round(
        &mut self,
        cells: &impl Cells,
        mut receive: impl Receiver,
    ) -> Result<(), RoundError> {
        debug_assert!(self.ahead().is_none_or(|ahead| ahead == cells.version()));
        let mut trip = self.send_requests(cells, cells.version());
        self.hear_ahead(&mut receive).await?;
        while !trip.asked.is_empty() {
            for (cell, watch, report) in self.collect_reports(trip).await? {
                receive(cell, watch, report).map_err(RoundError::Failed)?;
            }
            trip = self.send_requests(cells, cells.version());
        }
        self.check_unbroken()
    }

    /// A round that opens no watch, and is the last that can be had at this version. The first
    /// round trip of the `later` one goes right behind it, so the two overlap.
    pub async fn last_round(
        &mut self,
        cells: &impl Cells,
        later: u64,
        mut receive: impl Receiver,
    ) -> Result<(), RoundError> {
        debug_assert!(self.ahead.is_none(), "the cells are past this version");
        let trip = self.send_requests(cells, cells.version());
        self.start_version();
        self.ahead = Some(Ahead {
            version: later,
            trip: self.send_requests(cells, later),
            outdated: Set::default(),
        });
        for (cell, watch, report) in self.collect_reports(trip).await? {
            receive(cell, watch, report).map_err(RoundError::Failed)?;
        }
        if self.check_unbroken().is_err() {
            self.hear_ahead(&mut receive).await?;
        }
        self.check_unbroken()
    }

    async fn hear_ahead(&mut self, mut receive: impl Receiver) -> Result<(), RoundError> {
        if let Some(Ahead { trip, outdated, .. }) = self.ahead.take() {
            let reports = self.collect_reports(trip).await?.into_iter();
            let mut current = reports.filter(|(_, watch, _)| !outdated.contains(watch));
            current
                .try_for_each(|(cell, watch, report)| receive(cell, watch, report))
                .map_err(RoundError::Failed)?;
        }
        Ok(())
    }

    fn check_unbroken(&self) -> Result<(), RoundError> {
        let broken = self.links.iter().filter(|link| link.broken.is_some());
        let gravest = broken.min_by_key(|link| link.is_out_of_step);
        match gravest.and_then(|link| link.broken.clone()) {
            Some(why) => Err(RoundError::Interrupted(Unavailable(why))),
            None => Ok(()),
        }
    }

    fn send_requests(&mut self, cells: &impl Cells, version: u64) -> InFlight {
        self.share_following();
        self.asked_through = self.asked_through.max(version);
        let asked: Vec<_> = (0..self.links.len())
            .filter(|&cell| self.links[cell].is_urgent && self.links[cell].broken.is_none())
            .collect();
        let scanning = asked.iter().filter(|&&cell| self.links[cell].may_scan());
        let standing_items = match self.page_length {
            PageLength::Full | PageLength::Short => STANDING_ITEMS,
            PageLength::Spare | PageLength::Nothing => SPARE_ITEMS,
        };
        let items = match self.is_standing {
            true => MAX_STANDING_ITEMS.min(standing_items / scanning.count().max(1)),
            false => MAX_ITEMS.min(ONE_OFF_ITEMS / asked.len().max(1)),
        };
        let requests = asked
            .iter()
            .map(|&cell| (cell, self.request(cell, version, items as u32)));
        let responses = match asked.is_empty() {
            true => Box::pin(std::future::ready(Ok(Vec::new()))),
            false => cells.ask(version, requests.collect()),
        };
        InFlight { asked, responses }
    }

    async fn collect_reports(
        &mut self,
        InFlight { asked, responses }: InFlight,
    ) -> Result<Vec<(CellIndex, WatchId, WatchReport)>, RoundError> {
        let responses = responses.await.map_err(RoundError::Unavailable)?;
        let unavailable = |why: &str| RoundError::Unavailable(Unavailable(why.to_owned()));
        if responses.len() != asked.len() {
            return Err(unavailable("some cells did not answer"));
        }
        let (mut reports, mut errors) = (Vec::new(), Vec::new());
        for (cell, response) in asked.into_iter().zip(responses) {
            match response.open() {
                _ if self.links[cell].broken.is_some() => {}
                Ok(answer) => {
                    match answer.scoped_failures.is_empty() {
                        true => self.scoped_failures.remove(&cell),
                        false => self.scoped_failures.insert(cell, answer.scoped_failures),
                    };
                    let (news, rest) = (answer.reports, answer.rest);
                    let link = &mut self.links[cell];
                    let is_stuck = rest.zip(link.rest).is_some_and(|(now, was)| now >= was);
                    if is_stuck && !self.is_standing {
                        return Err(unavailable("a cell's scan makes no progress"));
                    }
                    (link.rest, link.entries) = (rest, Some(answer.entries));
                    link.has_shared_factors = answer.has_shared_factors;
                    link.is_urgent |= rest.is_some() && !self.is_standing;
                    if rest.is_none() && !self.is_standing {
                        link.commands.clear();
                    }
                    reports.extend(news.into_iter().map(|(id, report)| (cell, id, report)));
                }
                Err(Refusal::ViewFailed(error)) => errors.push(error),
                Err(Refusal::Missing(why)) => self.lose(cell, why)?,
                Err(Refusal::VersionGone) => {
                    self.lose(cell, "a cell no longer has this version".to_owned())?;
                }
                Err(Refusal::OutOfSync) => {
                    self.lose(cell, "a cell has lost its watches".to_owned())?;
                    self.links[cell].is_out_of_step = true;
                }
                Err(Refusal::Unsuitable) => {
                    return Err(unavailable("a cell holds a different view"));
                }
            }
        }
        match errors.into_iter().min() {
            None => Ok(reports),
            // A cell that was not heard may have the error that is to be shown.
            Some(_) if self.check_unbroken().is_err() => {
                Err(unavailable("some cells did not answer"))
            }
            Some(error) => Err(RoundError::Failed(error)),
        }
    }

    /// Gives up one cell. Only a subscription can do without it until the end of the round.
    fn lose(&mut self, cell: CellIndex, why: String) -> Result<(), RoundError> {
        if !self.is_standing {
            return Err(RoundError::Unavailable(Unavailable(why)));
        }
        self.links[cell].broken = Some(why);
        Ok(())
    }

    fn request(&mut self, cell: CellIndex, version: u64, items: u32) -> Request {
        let link = &mut self.links[cell];
        let commands = match self.is_standing {
            true => std::mem::take(&mut link.commands),
            false => link.commands.clone(),
        };
        let following = std::mem::take(&mut link.following);
        link.is_urgent = false;
        let page = ScanPage {
            below: link.rest.filter(|_| !self.is_standing),
            items,
            length: self.page_length,
        };
        let chain = self.is_standing.then(|| {
            let history = (
                link.digest,
                link.peer,
                version,
                &commands,
                link.following_digest,
                page,
            );
            let after = self.seed.mixer().hash_one(history);
            DigestChain {
                before: link.digest.replace(after),
                after,
            }
        });
        let needs_plan = |(_, command): &(WatchId, WatchCommand)| match command {
            WatchCommand::Open { search, .. } if search.parts != Parts::Absent => {
                self.has_distinct || !search.sends_only_parts()
            }
            _ => false,
        };
        let lacks_plan = std::mem::take(&mut link.has_old_plan)
            || (!link.has_plan && commands.iter().any(needs_plan));
        let plan = lacks_plan.then(|| self.plan.clone());
        link.has_plan |= plan.is_some() && self.is_standing;
        Request {
            chain,
            plan,
            commands,
            following,
            page,
            on_error: self.on_error,
            ..Request::default()
        }
    }
}
