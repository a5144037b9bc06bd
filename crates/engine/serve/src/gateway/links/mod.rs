//! A gateway's side of the protocol: gathers commands by cell, and sends them in rounds.

mod rounds;
#[cfg(test)]
mod tests;

use std::hash::BuildHasher;
use std::sync::Arc;

use skewproof_hash::Seed;
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_query::{Alias, Expr, OnError, Scope, SqlError, Value, View};

use self::rounds::Ahead;
pub(crate) use self::rounds::{Receiver, RoundError};
use crate::protocol::key_hash::hash_key;
use crate::protocol::{Following, PageLength, WatchCommand, WatchId};
use crate::ranking::tally::Margin;
use crate::{Cells, Map, Set};

#[derive(Debug, Default)]
struct Link {
    /// The identity of the cell at the other end.
    peer: u64,
    commands: Vec<(WatchId, WatchCommand)>,
    following: Vec<Arc<Following>>,
    /// A digest of all that `following` has ever held.
    following_digest: u64,
    /// Whether the commands cannot wait for the next version.
    is_urgent: bool,
    /// Where the cell's scan has got to, if it is unfinished.
    rest: Option<u32>,
    /// How many entries the cell had at its last answer.
    entries: Option<u32>,
    /// Whether it said then that its groups may share factors.
    has_shared_factors: bool,
    watches: usize,
    digest: Option<u64>,
    has_plan: bool,
    /// Whether the plan that the cell has is no longer in force.
    has_old_plan: bool,
    /// Why a response of the cell went missing, if one did. What the cell remembers is then unknown,
    /// so it is asked nothing more, and counts as replaced at the next version.
    broken: Option<String>,
    /// Whether that was only because the cell had lost its watches, so that it can be asked afresh at once.
    is_out_of_step: bool,
}

impl Link {
    fn leads_to(&self, peer: u64) -> bool {
        self.peer == peer && self.broken.is_none()
    }

    fn may_scan(&self) -> bool {
        let scans = |it: &WatchCommand| it.needs_scan() || matches!(it, WatchCommand::Precision(_));
        self.rest.is_some() || self.commands.iter().any(|(_, it)| scans(it))
    }

    fn to(peer: u64) -> Self {
        Self {
            peer,
            ..Self::default()
        }
    }
}

/// How the cells have changed since the last version, when most of them have not.
pub(crate) struct Replacement {
    pub old_plan: Arc<Plan>,
    /// For each place, whether a new cell has it.
    pub replaced: Vec<bool>,
    /// Each group key and fingerprint whose split has changed. `None` if more than those has changed.
    moved: Option<Set<(usize, u64)>>,
    seed: Seed,
}

impl Replacement {
    fn new(view: &View, old_plan: Arc<Plan>, plan: &Plan, replaced: Vec<bool>) -> Self {
        let keys = Vec::from_iter(view.keys[..view.group_keys].iter().map(Expr::as_column));
        let grouped = Vec::from_iter(keys.iter().copied().flatten());
        let moves_only_keys = old_plan.is_decided_by(&grouped) == plan.is_decided_by(&grouped)
            && old_plan
                .moved_by(plan)
                .all(|(variable, _)| grouped.contains(&variable));
        let moved = old_plan.moved_by(plan).flat_map(|(variable, value)| {
            let showing = keys
                .iter()
                .enumerate()
                .filter(move |(_, it)| **it == Some(variable));
            showing.map(move |(key, _)| (key, value))
        });
        Self {
            moved: moves_only_keys.then(|| moved.collect()),
            seed: view.seed,
            replaced,
            old_plan,
        }
    }

    /// Whether the groups with these values for these keys may have other cells now, all taken together.
    pub fn may_move<'a>(&self, mut fixed: impl Iterator<Item = (usize, &'a Value)>) -> bool {
        (self.moved.as_ref()).is_none_or(|moved| {
            fixed.any(|(key, value)| moved.contains(&(key, value.fingerprint(&self.seed))))
        })
    }
}

/// The links to all the cells of one plan. After a round that is cancelled, or that fails in any way
/// but [`RoundError::Interrupted`], they are useless.
pub(crate) struct Links {
    seed: Seed,
    plan: Arc<Plan>,
    links: Vec<Link>,
    /// What has yet to be given to the links, by the cells that it is for. Most groups span the
    /// same cells, which then share one list.
    following: Map<Vec<CellIndex>, Following>,
    ahead: Option<Ahead>,
    /// The latest version that any cell has been asked about. A cell cannot go back from it.
    asked_through: u64,
    /// Whether cells remember watches between rounds.
    is_standing: bool,
    /// Whether the view has DISTINCT arguments, which cells need the plan to count.
    has_distinct: bool,
    /// Whether every cell must be asked, because any might know of an error that fails the view.
    asks_all: bool,
    /// The cell that has the view's failed records, if they would fail it. It must always be asked.
    failed_records: Option<CellIndex>,
    pub on_error: OnError,
    /// How much the next requests may ask of scans.
    pub page_length: PageLength,
    /// See [`Cells::max_listed_values`].
    pub max_listed_values: usize,
    /// By the latest answer of each cell that has any.
    scoped_failures: Map<CellIndex, Vec<(Scope, SqlError)>>,
}

impl Links {
    pub fn new(view: &View, cells: &impl Cells, on_error: OnError, is_standing: bool) -> Self {
        Self {
            seed: view.seed,
            plan: cells.shared_plan(),
            links: (0..cells.plan().cells())
                .map(|cell| Link::to(cells.identity(cell)))
                .collect(),
            following: Map::default(),
            ahead: None,
            asked_through: 0,
            is_standing,
            has_distinct: view.keys.len() > view.group_keys,
            asks_all: any_cell_can_fail(view, on_error),
            failed_records: cell_of_failed_records(view, cells.plan(), on_error),
            on_error,
            page_length: PageLength::Full,
            max_listed_values: cells.max_listed_values(),
            scoped_failures: Map::default(),
        }
    }

    /// Fails if a failed record concerns a reader who fixes these keys.
    pub fn check_scope(&self, fixed: &[(usize, Value)]) -> Result<(), SqlError> {
        let failures = self.scoped_failures.values().flatten();
        let errors = failures.filter_map(|(scope, error)| scope.concerns(fixed).then_some(error));
        errors.min().cloned().map_or(Ok(()), Err)
    }

    pub fn has_scoped_failures(&self) -> bool {
        !self.scoped_failures.is_empty()
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// The mean number of entries in a cell, by their last answers.
    pub fn mean_entries(&self) -> usize {
        let entries = self
            .links
            .iter()
            .map(|link| link.entries.unwrap_or(0) as usize);
        entries.sum::<usize>() / self.links.len()
    }

    /// Whether some cell has said that its groups may share factors. A one-off read is never told so.
    pub fn has_shared_factors(&self) -> bool {
        self.links.iter().any(|link| link.has_shared_factors)
    }

    /// About the most distinct values that cells may send for one search, by the cells that have
    /// answered. `None` if none has.
    pub fn most_listed_values(&self) -> Option<usize> {
        if !self.has_distinct {
            return Some(0);
        }
        let known = self.links.iter().filter_map(|link| link.entries);
        let count = known.clone().count();
        let sum: usize = known.map(|entries| entries as usize).sum();
        (sum * self.links.len()).checked_div(count)
    }

    /// Whether these are the very cells and plan that the links lead to.
    pub fn lead_to(&self, cells: &impl Cells) -> bool {
        let mut links = self.links.iter().enumerate();
        self.plan == cells.shared_plan()
            && links.all(|(cell, link)| link.leads_to(cells.identity(cell)))
    }

    /// Whether some links are broken, and all the others can be asked about these cells' version.
    pub fn lack_some_of(&self, cells: &impl Cells) -> bool {
        let mut links = self.links.iter().enumerate();
        (self.plan == cells.shared_plan() && self.on_error == cells.on_error())
            && cells.version() >= self.asked_through
            && self.links.iter().any(|link| link.broken.is_some())
            && links.all(|(cell, link)| link.broken.is_some() || link.peer == cells.identity(cell))
    }

    /// Whether every broken link is to a cell that could answer for this version, if it were asked afresh.
    pub fn are_only_out_of_step(&self) -> bool {
        (self.links.iter()).all(|link| link.broken.is_none() || link.is_out_of_step)
    }

    /// Keeps the links to the cells that carry on, and starts afresh with the rest. `None` if most
    /// have been replaced, when it is as cheap to open every search again.
    pub fn pass_to(&mut self, view: &View, cells: &impl Cells) -> Option<Replacement> {
        if !self.plan.has_shape_of(cells.plan()) || cells.version() < self.asked_through {
            return None;
        }
        let is_new = |(cell, link): (usize, &Link)| !link.leads_to(cells.identity(cell));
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
        self.failed_records = cell_of_failed_records(view, cells.plan(), self.on_error);
        let old_plan = std::mem::replace(&mut self.plan, cells.shared_plan());
        Some(Replacement::new(view, old_plan, &self.plan, replaced))
    }

    /// Queues a command. Each `Open` must be matched by a `Close`, also before opening again.
    pub fn send(&mut self, cells: &[CellIndex], watch: WatchId, command: &WatchCommand) {
        let is_urgent = command.needs_scan();
        if !is_urgent && !self.is_standing {
            return;
        }
        if let (Some(ahead), WatchCommand::Open { .. }) = (&mut self.ahead, command) {
            ahead.outdated.insert(watch);
        }
        for &cell in cells {
            let link = &mut self.links[cell];
            match command {
                WatchCommand::Open { .. } => link.watches += 1,
                WatchCommand::Close => link.watches -= 1,
                _ => {}
            }
            link.is_urgent |= is_urgent;
            link.commands.push((watch, command.clone()));
        }
    }

    /// Asks for a spanning group's parts, now and whenever they change, or gives it a margin.
    pub fn follow(
        &mut self,
        cells: Vec<CellIndex>,
        watch: WatchId,
        key: &[Value],
        margin: Option<Margin>,
    ) {
        let following = self.following.entry(cells).or_default();
        following.begun.push(watch);
        following.margins.push(margin);
        following.keys.extend_from_slice(key);
    }

    /// Ends that. The cells hear of it with their next request.
    pub fn unfollow(&mut self, cells: Vec<CellIndex>, watch: WatchId, key: &[Value]) {
        if self.is_standing {
            let following = self.following.entry(cells).or_default();
            following.ended.push((watch, hash_key(key, &self.seed)));
        }
    }

    /// Takes a group's margin away.
    pub fn end_margin(&mut self, cells: Vec<CellIndex>, watch: WatchId, key: &[Value]) {
        let following = self.following.entry(cells).or_default();
        following
            .margins_ended
            .push((watch, hash_key(key, &self.seed)));
    }

    /// Asks for a spanning group's formulas, or for its ceilings again.
    pub fn mirror(
        &mut self,
        cells: Vec<CellIndex>,
        watch: WatchId,
        key: &[Value],
        is_mirrored: bool,
    ) {
        let following = self.following.entry(cells).or_default();
        following.mirrored.push((watch, is_mirrored));
        following.mirrored_keys.extend_from_slice(key);
    }

    /// Hands the lists to the links, so that whatever is queued later takes effect after them.
    pub fn share_following(&mut self) {
        for (cells, following) in self.following.drain() {
            let digest = self.seed.mixer().hash_one(&following);
            let is_urgent =
                following.margins.contains(&None) || following.mirrored.iter().any(|it| it.1);
            let following = Arc::new(following);
            for cell in cells {
                let link = &mut self.links[cell];
                link.is_urgent |= is_urgent;
                link.following.push(following.clone());
                link.following_digest = self.seed.mixer().hash_one((link.following_digest, digest));
            }
        }
    }
}

/// Whether any cell might know of an error that fails the whole view. Only the expressions that
/// cells evaluate count, since a record that fails by itself goes to [one cell](cell_of_failed_records).
pub(crate) fn any_cell_can_fail(view: &View, on_error: OnError) -> bool {
    on_error == OnError::Fail && view.conditions.iter().chain(&view.keys).any(Expr::can_fail)
}

/// The cell that has every record that failed before the join, and every error of the views that
/// this one reads, if there can be any that would fail it.
pub(crate) fn cell_of_failed_records(
    view: &View,
    plan: &Plan,
    on_error: OnError,
) -> Option<CellIndex> {
    let mut deciding = view.aliases.iter().flat_map(Alias::deciding_expressions);
    let can_fail =
        on_error == OnError::Fail && (view.reads_views() || deciding.any(Expr::can_fail));
    can_fail.then(|| skewproof_join::cell_of_failures(view, plan))
}
