//! All of a gateway's subscriptions to one view, advanced together.
//!
//! Equal selections share one tracker, and all trackers share each round trip. A selection is
//! published as soon as it settles, so one that needs a second round delays no other.
//!
//! If a later version has been cut by the time of that second round, its first round is sent right
//! behind. A selection that then turns out to need a third passes over this version. The next
//! advance sends nothing ahead, so none passes over two in a row.

use std::collections::BTreeMap;
use std::sync::Arc;

use skewproof_hypercube::CellIndex;
use skewproof_query::{Selection, SqlError, View};

use crate::changes::{Bag, Changes};
use crate::links::{Broken, Links};
use crate::protocol::{Report, WatchId};
use crate::subscription::Audience;
use crate::tracker::{Progress, Tracker};
use crate::window::has_window;
use crate::{Cells, Map, Subscription, Unavailable};

/// Versions for which a top-N outlives its last reader. Opening one scans the view, and
/// dashboards that lose their connections all come back at once.
const LINGER_VERSIONS: u64 = 100;

/// A selection with news of more groups than this lets the others go first.
const MOST_PROMPT_NEWS: usize = 256;

/// One selection and its readers.
#[derive(Debug)]
struct Shared {
    tracker: Tracker,
    audience: Audience,
    /// The rows last published, if the selection has a window.
    window: Bag,
    is_open: bool,
    /// The version from which it may be closed for want of readers.
    kept_until: u64,
    /// Whether the tracker has anything to work on.
    has_news: bool,
    /// Reports that wait for its next step, if it can be put off.
    unheard: Vec<(CellIndex, Report)>,
}

impl Shared {
    fn is_deserted(&self, version: u64) -> bool {
        self.audience.is_empty() && version >= self.kept_until
    }

    /// Whether it has much to do, all of which it can do without asking the cells again.
    fn can_be_put_off(&self) -> bool {
        let news = self.unheard.iter().map(|(_, report)| report.len());
        news.sum::<usize>() > MOST_PROMPT_NEWS
    }

    fn step(&mut self, version: u64, links: &mut Links) -> Result<Progress, SqlError> {
        let mut changes = Changes::new();
        if self.has_news {
            for (cell, report) in self.unheard.drain(..) {
                self.tracker.hear(cell, report);
            }
            if self.tracker.step(version, links)? == Progress::Waiting {
                return Ok(Progress::Waiting);
            }
            self.has_news = false;
            changes = match has_window(&self.tracker.selection) {
                true => self.window.replace(&self.tracker.rows()?),
                // Every held row is in the result, so their changes are its changes.
                false => (self.tracker.held.changes.replace(changes)).unwrap_or_default(),
            };
        }
        let mut rows = None;
        if self.audience.awaits_rows(version) {
            let all = self.tracker.rows()?.into_iter();
            rows = Some(all.map(|(row, copies)| (row.clone(), copies)).collect());
        }
        self.audience.publish(version, changes, rows);
        Ok(Progress::Settled)
    }
}

/// The subscriptions to one view on one gateway.
pub struct Standing {
    view: Arc<View>,
    selections: BTreeMap<WatchId, Shared>,
    ids: Map<Selection, WatchId>,
    next_id: WatchId,
    /// The links of the last advance, if it succeeded.
    links: Option<Links>,
    version: Option<u64>,
    /// The latest version that any reader may have been sent.
    tried: u64,
}

impl Standing {
    /// No subscriptions yet.
    pub fn new(view: Arc<View>) -> Self {
        Self {
            view,
            selections: BTreeMap::new(),
            ids: Map::default(),
            next_id: 0,
            links: None,
            version: None,
            tried: 0,
        }
    }

    /// A subscription that starts with the next advance to `not_before` or later.
    pub fn subscribe(&mut self, selection: Selection, not_before: u64) -> Subscription {
        if self.is_idle() {
            // Whatever is left has not been advanced, so its cuts are out of date.
            self.clear();
        }
        let id = *self.ids.entry(selection.clone()).or_insert_with(|| {
            while self.selections.contains_key(&self.next_id) {
                self.next_id = self.next_id.wrapping_add(1);
            }
            let id = self.next_id;
            self.next_id = id.wrapping_add(1);
            id
        });
        let new = || Shared {
            tracker: Tracker::new(id, selection),
            audience: Audience::default(),
            window: Bag::default(),
            is_open: false,
            kept_until: 0,
            has_news: false,
            unheard: Vec::new(),
        };
        self.selections
            .entry(id)
            .or_insert_with(new)
            .audience
            .join(not_before)
    }

    /// Whether there is no need to advance: nobody is subscribed, or to a top-N just was.
    pub fn is_idle(&self) -> bool {
        self.selections
            .values()
            .all(|shared| shared.is_deserted(self.tried))
    }

    /// The version last advanced to. The next advance is cheaper if cells can still read it.
    pub fn version(&self) -> Option<u64> {
        self.version
    }

    /// Ends every subscription with `error`.
    pub fn close(&mut self, error: SqlError) {
        self.selections
            .values_mut()
            .for_each(|shared| shared.audience.close(&error));
        self.clear();
    }

    fn clear(&mut self) {
        self.selections.clear();
        self.ids.clear();
        self.links = None;
    }

    /// Brings subscriptions to the cells' version, unless a later one has been tried. One may pass
    /// over it only if this [holds a later version](Cells::hold_later).
    /// If this fails or is cancelled, the next advance opens every search again.
    pub async fn advance(&mut self, cells: &impl Cells) -> Result<(), Unavailable> {
        if cells.version() < self.tried {
            return Err(Unavailable(
                "subscriptions are past this version".to_owned(),
            ));
        }
        self.tried = cells.version();
        let mut kept = (self.links.take()).and_then(|links| self.carry_over(links, cells));
        loop {
            let is_resync = kept.is_none();
            let mut links = kept.take().unwrap_or_else(|| self.new_links(cells));
            match self.run(cells, &mut links).await {
                Ok(()) => self.links = Some(links),
                Err(Broken::Spoiled(error)) => self.close(error),
                Err(Broken::Unavailable(unavailable)) => return Err(unavailable),
                Err(Broken::LostThread) if is_resync => {
                    return Err(Unavailable("a cell keeps losing its watches".to_owned()));
                }
                Err(Broken::LostThread) => continue,
            }
            self.version = Some(cells.version());
            return Ok(());
        }
    }

    /// The last advance's links, with the searches reopened in whichever cells are new.
    fn carry_over(&mut self, mut links: Links, cells: &impl Cells) -> Option<Links> {
        if let Some(ahead) = links.ahead() {
            return (ahead == cells.version() && links.lead_to(cells)).then_some(links);
        } else if !links.lead_to(cells) {
            let succession = links.pass_to(cells)?;
            for shared in self.selections.values_mut().filter(|shared| shared.is_open) {
                shared.has_news |= shared.tracker.succeed(&succession, &mut links);
            }
        }
        Some(links)
    }

    fn new_links(&mut self, cells: &impl Cells) -> Links {
        self.selections
            .values_mut()
            .for_each(|shared| shared.is_open = false);
        Links::new(&self.view, cells, true)
    }

    async fn run(&mut self, cells: &impl Cells, links: &mut Links) -> Result<(), Broken> {
        let is_behind = |shared: &Shared| shared.is_open && shared.has_news;
        let may_overlap = !self.selections.values().any(is_behind);
        self.open_and_close(links);
        links.start_version();
        links.round(cells, self.hearing()).await?;
        let (put_off, mut waiting): (Vec<WatchId>, _) =
            (self.selections.keys()).partition(|id| self.selections[id].can_be_put_off());
        self.step(&mut waiting, cells.version(), links);
        while !waiting.is_empty() && links.ahead().is_none() {
            let is_steady = (waiting.iter()).all(|id| self.selections[id].tracker.has_settled);
            match (may_overlap && is_steady).then(|| cells.hold_later()) {
                Some(Some(later)) => links.last_round(cells, later, self.hearing()).await?,
                _ => links.round(cells, self.hearing()).await?,
            }
            self.step(&mut waiting, cells.version(), links);
        }
        self.step(&mut { put_off }, cells.version(), links);
        Ok(())
    }

    fn hearing(&mut self) -> impl FnMut(CellIndex, WatchId, Report) + Send {
        |cell, id, report| {
            if let Some(shared) = self.selections.get_mut(&id) {
                shared.has_news = true;
                match shared.tracker.hears_everything() {
                    true => shared.unheard.push((cell, report)),
                    false => shared.tracker.hear(cell, report),
                }
            }
        }
    }

    /// Publishes those of these selections that have settled, and leaves the rest.
    fn step(&mut self, waiting: &mut Vec<WatchId>, version: u64, links: &mut Links) {
        waiting.retain(|id| {
            let Some(shared) = self.selections.get_mut(id) else {
                return false;
            };
            let progress = shared.step(version, links);
            if let Err(error) = &progress {
                shared.audience.close(error);
                self.remove(*id, links);
            }
            progress == Ok(Progress::Waiting)
        });
    }

    fn open_and_close(&mut self, links: &mut Links) {
        let mut deserted = Vec::new();
        for (&id, shared) in &mut self.selections {
            if shared.tracker.selection.limit.is_some() && !shared.audience.is_empty() {
                shared.kept_until = self.tried.saturating_add(LINGER_VERSIONS);
            }
            if shared.is_deserted(self.tried) {
                deserted.push(id);
            } else if !shared.is_open {
                shared.unheard.clear();
                shared.tracker.open(links);
                (shared.is_open, shared.has_news) = (true, true);
            }
        }
        deserted.into_iter().for_each(|id| self.remove(id, links));
    }

    fn remove(&mut self, id: WatchId, links: &mut Links) {
        if let Some(shared) = self.selections.remove(&id) {
            self.ids.remove(&shared.tracker.selection);
            if shared.is_open {
                shared.tracker.close(links);
            }
        }
    }
}
