//! Maintains the checkpoint store. It verifies checkpoints, repairs damaged objects, and deletes
//! garbage.
//!
//! The leader makes a pass after each checkpoint, and also periodically. A pass starts from a
//! control state that has been read back from the log, and looks at the store only after that.
//!
//! # Why deleting needs no fencing
//!
//! Call a blob *garbage* in a given state if the state does not need it (`needs.rs` in `control`), and it
//! was written for a version before the running attempt. If no attempt is running, that is any
//! version that has been cut.
//!
//! A later checkpoint can refer to only two kinds of blob: those written by its own attempt, and
//! those of its base, which was kept when the attempt began and has been kept ever since. Neither
//! kind is garbage. By induction, no later state refers to a blob that was garbage in an earlier
//! one. A deposed coordinator that deletes according to an old state therefore deletes nothing that
//! is needed.
//!
//! Archives are treated alike. Their blobs are needed while the control state names their index,
//! and a new index refers only to the segments of the current one and to those written under the
//! version of the running archiving. Only that one version is spared, so an archiving that waits holds
//! back no other garbage.
//!
//! A slow writer can only add garbage, which is found when the store is next listed (see
//! `inventory.rs`). If any manifest cannot be read, the set of needed blobs is unknown, and the pass deletes
//! nothing. Once its checkpoint is known to be misread (`unreadable.rs` in `control`), that is read no more, and every blob up to
//! its version is spared instead. So are those up to an archive's index that cannot be read. What a cluster on another copy of the log needs is spared too (see `reservations.rs`).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use futures::{StreamExt, stream};
use skewproof_checkpoint::{Error, Listing, Store, Unavailable};
use skewproof_control::{
    Blob, CheckpointChange, ControlState, Extent, Subject, Version, ViewCheckpoint, timing,
};
use skewproof_follower::Archive;
use skewproof_log::Log;
use skewproof_transfer::{Blobs, Manifest};
use tokio::time::Instant;

use crate::storage::inventory::Inventory;
use crate::storage::marker;
use crate::storage::reservations::Reservations;
use crate::storage::survivors::{Survivors, survivors};
use crate::storage::writers::Strangers;

/// How much one pass reads in order to find damage in blobs that nothing else is reading.
const SCRUB_BYTES: u64 = 8 << 20;
/// A small blob counts as this much, since each request has a cost.
const MIN_BYTES_COUNTED: u64 = 128 << 10;
const READS_AT_ONCE: usize = 16;

/// The version at which an archiving began, and the indexes that the routers have written for it.
pub type Archived = (Version, Vec<Blob>);

/// The outcome of one pass.
#[derive(Default)]
pub struct Findings {
    pub changes: Vec<CheckpointChange>,
    /// What has kept it from finding all that is needed.
    pub trouble: Option<String>,
    /// What has only kept it from deleting garbage.
    pub not_collected: Option<String>,
}

pub struct Janitor {
    blobs: Blobs,
    /// Whether checkpoints in this store may be the only copy of input.
    is_durable: bool,
    strangers: Strangers,
    reservations: Reservations,
    inventory: Inventory,
    /// The blobs that each kept manifest refers to.
    manifests: BTreeMap<Extent, BTreeSet<Blob>>,
    /// The segments of each archive that is in use, or is about to be, unless its index reads wrongly.
    archives: BTreeMap<Blob, Option<Vec<Blob>>>,
    /// The blobs that the current cycle of scrubbing has not yet read.
    to_scrub: VecDeque<Blob>,
    next_scrub: Instant,
    /// Whether it has seen a marker that goes with this log. A later one is then a successor's.
    has_seen_marker: bool,
}

/// Each blob that is needed, with the checkpoints that need it. Those of archives have none.
type Uses = BTreeMap<Blob, Vec<(Subject, Version)>>;

impl Janitor {
    pub fn new(
        blobs: Blobs,
        is_durable: bool,
        strangers: Strangers,
        reservations: Reservations,
    ) -> Self {
        Self {
            blobs,
            is_durable,
            strangers,
            reservations,
            inventory: Inventory::default(),
            manifests: BTreeMap::new(),
            archives: BTreeMap::new(),
            to_scrub: VecDeque::new(),
            next_scrub: Instant::now(),
            has_seen_marker: false,
        }
    }

    /// Makes a pass on the store's own thread, since a large store must not delay versions.
    pub async fn pass(
        mut self,
        log: Arc<dyn Log>,
        state: Arc<ControlState>,
        archived: Option<Archived>,
    ) -> (Self, Findings) {
        let (store, place) = (self.blobs.store(), log.place().await.ok());
        let pass = async move {
            let mut findings = Findings::default();
            self.strangers.begin_pass(state.head());
            if let Err(error) = self.tend(&state, place, archived, &mut findings).await {
                findings.trouble = Some(error.to_string());
            }
            self.blobs.report_repairs();
            (self, findings)
        };
        store.in_background(pass).await
    }

    /// Deletes nothing unless it knows the log's `place`.
    async fn tend(
        &mut self,
        state: &ControlState,
        place: Option<u64>,
        archived: Option<Archived>,
        found: &mut Findings,
    ) -> Result<(), Unavailable> {
        let store = self.blobs.store();
        // A restore that has set the log back may not have reached the store's objects yet.
        if !self.has_seen_marker {
            self.has_seen_marker = store.unmark_if_after(state.head()).await?;
        }
        let is_failing = !state.checkpoints.is_healthy();
        self.inventory.refresh(&store, is_failing).await?;
        self.inventory
            .look_up(&store, marker::evidence(state))
            .await?;
        let marked = renew_marker(&store, state, &self.inventory.listing, found).await;
        self.inventory.marked = marked;
        let mut faults = self.read_manifests(&store, state).await;
        faults.extend(self.read_archives(&store, state).await);
        let (uses, knows_all_uses) = (self.uses(state), faults.is_empty());
        let needed = Vec::from_iter(uses.keys().copied());
        self.inventory.look_up(&store, needed).await?;
        faults.extend(self.scrub(&store, &uses).await);

        let survivors = survivors(&store, state, (&self.manifests, &faults)).await?;
        let listing = &self.inventory.listing;
        let damage = (&faults, &survivors);
        let is_newest_whole = judge(state, (listing, marked), &uses, damage, found);
        // A marker makes a loss of whatever is missing. That may still be in the original of a copy,
        // or on a disk that is not mounted. Views can be saved again, but archives cannot.
        if marked.is_none()
            && is_newest_whole
            && (faults.is_empty() || !(marker::may_archive(state) || store.is_copy().await?))
        {
            store.mark(marker::newest_version(state)).await?;
        }
        let newest = state.checkpoints.newest_version(Subject::Partitions);
        if self.is_durable && is_newest_whole && found.changes.is_empty() && found.trouble.is_none()
        {
            let unverified = newest.filter(|newest| *newest > state.checkpoints.verified);
            found
                .changes
                .extend(unverified.map(CheckpointChange::Verify));
        }
        if let Some(archived) = archived.filter(|_| marked.is_some() && found.trouble.is_none()) {
            (found.changes)
                .push(check_archives(&store, &mut self.inventory, &uses, archived).await?);
        }
        if let Some(place) = place.filter(|_| knows_all_uses) {
            let collected = self.collect(&store, (state, place), &uses).await;
            found.not_collected = collected.err().map(|error| error.to_string());
        }
        Ok(())
    }

    /// Reads the blobs that lack an object, and a few others. Returns those that it could not repair.
    async fn scrub(&mut self, store: &Store, uses: &Uses) -> Vec<(Blob, Error)> {
        let mut suspects = BTreeSet::from_iter(self.next_to_scrub(uses));
        let (listing, repairs) = (&self.inventory.listing, store.repairs());
        suspects.extend(uses.keys().filter(|blob| !listing.has(**blob)));
        let scrub = |blob| async move { (blob, store.scrub(blob).await) };
        let scrubbed = stream::iter(suspects).map(scrub).buffered(READS_AT_ONCE);
        let scrubbed = scrubbed.collect::<Vec<_>>().await.into_iter();
        let faults = Vec::from_iter(scrubbed.filter_map(|(blob, end)| Some((blob, end.err()?))));
        // Where one object has vanished unnoticed, others may have.
        let is_surprised =
            store.repairs() > repairs || faults.iter().any(|(it, _)| listing.has(*it));
        if is_surprised && !self.inventory.is_fresh {
            self.inventory.doubt();
        }
        faults
    }

    /// Reserves the blobs of `uses`, which must be all that are needed, and deletes garbage.
    async fn collect(
        &mut self,
        store: &Store,
        (state, place): (&ControlState, u64),
        uses: &Uses,
    ) -> Result<(), Unavailable> {
        assert!(
            needed_manifests(state)
                .iter()
                .all(|blob| self.manifests.contains_key(blob))
        );
        let horizon =
            (state.checkpoint_attempt.as_ref()).map_or(state.head() + 1, |(cut, _)| cut.version);
        let archiving = (state.retention.archiving.as_ref()).filter(|it| it.written.is_none());
        let archiving = archiving.map(|task| task.version);
        let reserved_from = archiving.map_or(horizon, |version| horizon.min(version));
        let unread = self.archives.iter().filter(|(_, it)| it.is_none());
        let unknown_through = (unread.map(|(index, _)| index.version))
            .chain(state.checkpoints.misread_through())
            .max();
        let unknown = (self.inventory.listing.blobs()).filter(|it| Some(it.0) <= unknown_through);
        let needed = BTreeSet::from_iter(uses.keys().map(Blob::name).chain(unknown));
        let (inventory, reservations) = (&mut self.inventory, &mut self.reservations);
        let exchange = reservations.exchange(
            (store, inventory),
            (state, place),
            needed.clone(),
            reserved_from,
        );
        if !exchange.await? {
            inventory.doubt();
            return Ok(());
        }
        let is_a_strangers = self.strangers.spared(&inventory.listing);
        let is_garbage = |blob @ (version, _)| {
            version < horizon
                && Some(version) != archiving
                && !(needed.contains(&blob) || reservations.spares(blob) || is_a_strangers(blob))
        };
        store.collect(&mut inventory.listing, is_garbage).await
    }

    /// Reads the manifests that are new to it, and returns those that could not be read.
    async fn read_manifests(
        &mut self,
        store: &Store,
        state: &ControlState,
    ) -> BTreeMap<Blob, Error> {
        let mut wanted = needed_manifests(state);
        self.manifests.retain(|address, _| wanted.remove(address));
        let read = |address| async move { (address, Manifest::read(store, address).await) };
        let mut reads = stream::iter(wanted).map(read).buffered(READS_AT_ONCE);
        let mut faults = BTreeMap::new();
        while let Some((address, manifest)) = reads.next().await {
            match manifest.map(|it| it.extents().map(|extent| extent.blob).collect()) {
                Ok(packs) => drop(self.manifests.insert(address, packs)),
                Err(error) => drop(faults.insert(address.blob, error)),
            }
        }
        faults
    }

    /// The same for the indexes of archives. One that reads wrongly is read again in each pass.
    async fn read_archives(&mut self, store: &Store, state: &ControlState) -> Vec<(Blob, Error)> {
        let mut wanted = BTreeSet::from_iter(state.needed_archives().copied());
        (self.archives).retain(|blob, segments| segments.is_some() && wanted.remove(blob));
        let mut faults = Vec::new();
        for blob in wanted {
            match store.get::<Archive>(blob).await {
                Ok(archive) => drop(self.archives.insert(blob, Some(archive.blobs().collect()))),
                Err(Error::Damaged(_)) => drop(self.archives.insert(blob, None)),
                Err(error) => faults.push((blob, error)),
            }
        }
        faults
    }

    fn uses(&self, state: &ControlState) -> Uses {
        let segments = self.archives.values().flatten().flatten();
        let archived = self.archives.keys().chain(segments);
        let mut uses = Uses::from_iter(archived.map(|blob| (*blob, Vec::new())));
        let mut note = |blob: &Blob, subject, version| {
            uses.entry(*blob).or_default().push((subject, version));
        };
        let checkpoints = (state.needed_checkpoints())
            .filter(|it| {
                !state
                    .checkpoints
                    .is_misread(Subject::Partitions, it.version)
            })
            .map(|it| (it.version, &it.partitions));
        let trim_points = state
            .needed_trim_points()
            .map(|it| (it.version, &it.partitions));
        for (version, partitions) in trim_points.chain(checkpoints) {
            partitions
                .iter()
                .for_each(|blob| note(blob, Subject::Partitions, version));
        }
        for (subject, version, saved) in readable_views(state) {
            let pages = (saved.manifests.iter()).filter_map(|it| self.manifests.get(it));
            let own = saved.manifests.iter().map(|it| &it.blob);
            for blob in BTreeSet::from_iter(pages.flatten().chain(own)) {
                note(blob, subject, version);
            }
        }
        uses
    }

    /// The next few blobs to scrub. Each cycle goes through all needed blobs, oldest first.
    fn next_to_scrub(&mut self, uses: &Uses) -> Vec<Blob> {
        if Instant::now() < self.next_scrub {
            return Vec::new();
        }
        self.to_scrub.retain(|blob| uses.contains_key(blob));
        if self.to_scrub.is_empty() {
            self.to_scrub.extend(uses.keys());
        }
        let (mut chosen, mut bytes) = (Vec::new(), 0);
        while let Some(blob) = self.to_scrub.pop_front_if(|_| bytes < SCRUB_BYTES) {
            bytes += blob.bytes().max(MIN_BYTES_COUNTED);
            chosen.push(blob);
        }
        let sweeps = u32::try_from(bytes / SCRUB_BYTES).unwrap_or(1).max(1);
        self.next_scrub = Instant::now() + timing::STORE_SWEEP_INTERVAL * sweeps;
        chosen
    }
}

/// Has an archiving logged if the store has all that it added. A router may have written to a disk that
/// was not mounted, and the input is trimmed as soon as it is logged.
async fn check_archives(
    store: &Store,
    inventory: &mut Inventory,
    uses: &Uses,
    (version, indexes): Archived,
) -> Result<CheckpointChange, Unavailable> {
    for &index in &indexes {
        if uses.contains_key(&index) {
            continue;
        }
        inventory.look_up(store, vec![index]).await?;
        let mut added = match store.get::<Archive>(index).await {
            Err(Error::Unavailable(why)) if inventory.listing.has(index) => return Err(why),
            Err(_) => return Ok(CheckpointChange::ArchiveAgain(version)),
            Ok(archive) => Vec::from_iter(archive.blobs().chain([index])),
        };
        added.retain(|blob| !uses.contains_key(blob));
        inventory.look_up(store, added.clone()).await?;
        if !added.iter().all(|blob| inventory.listing.has(*blob)) {
            return Ok(CheckpointChange::ArchiveAgain(version));
        }
    }
    Ok(CheckpointChange::Archived(version, indexes))
}

/// Each view's part of each needed checkpoint, unless that is known to be unreadable.
fn readable_views(
    state: &ControlState,
) -> impl Iterator<Item = (Subject, Version, &ViewCheckpoint)> {
    let parts = state.needed_checkpoints().flat_map(|it| {
        (it.views.iter()).map(|(view, saved)| (Subject::View(*view), it.version, &**saved))
    });
    parts.filter(|(subject, version, _)| !state.checkpoints.is_misread(*subject, *version))
}

fn needed_manifests(state: &ControlState) -> BTreeSet<Extent> {
    let manifests = readable_views(state).flat_map(|(.., saved)| &saved.manifests);
    manifests.copied().collect()
}

/// Brings the store's marker up to date if it may be, and returns the version that it then has. If an
/// operator has accepted a loss in it, that is logged first.
async fn renew_marker(
    store: &Store,
    state: &ControlState,
    listing: &Listing,
    found: &mut Findings,
) -> Option<Version> {
    let marked = store.marked().await.ok()??;
    let retention = &state.retention;
    if marked == Version::MAX && retention.origin.is_some() && !retention.may_lose_archives {
        found.changes.push(CheckpointChange::AcceptLoss);
        return Some(marked);
    }
    // A store that is full must still be cleared, so a failure does not end the pass.
    match marker::next_version(state, listing, marked) {
        Some(next) if store.mark(next).await.is_ok() => Some(next),
        _ => Some(marked),
    }
}

/// Adds the consequences of `faults` to `found`. Returns whether every subject's newest checkpoint
/// is intact.
fn judge(
    state: &ControlState,
    (listing, marked): (&Listing, Option<Version>),
    uses: &Uses,
    (faults, survivors): (&BTreeMap<Blob, Error>, &Survivors),
    found: &mut Findings,
) -> bool {
    let checkpoints = &state.checkpoints;
    let (mut changes, mut is_newest_whole) = (BTreeMap::new(), true);
    for (blob, fault) in faults {
        if uses.get(blob).is_none_or(Vec::is_empty) {
            let why = format!("a part of the input's archive cannot be read: {fault}");
            tracing::warn!("{why}");
            if let Error::Unavailable(_) = fault {
                found.trouble = Some(why);
            }
        }
        for &(subject, version) in uses.get(blob).into_iter().flatten() {
            let is_newest = checkpoints.newest_version(subject) == Some(version);
            if let Subject::View(view) = subject
                && survivors.contains(&(*blob, view, version))
            {
                // Its extents there have lost their parity, so it is saved again in full.
                let can_save = state.layout.needs_checkpoints(view);
                if is_newest && can_save && checkpoints.trusted(subject).is_some() {
                    let distrust = CheckpointChange::Distrust(subject, version);
                    changes.entry((subject, version)).or_insert(distrust);
                }
                continue;
            }
            is_newest_whole &= !is_newest;
            let change = match fault {
                // Nothing can take the origin's place, and only a new view would miss it.
                Error::Damaged(_) if state.is_only_origin(subject, version) => None,
                Error::Damaged(_) if checkpoints.is_misread(subject, version) => None,
                Error::Damaged(why) => {
                    Some(CheckpointChange::Unreadable(subject, version, why.clone()))
                }
                Error::Unavailable(why) => {
                    found.trouble = Some(why.to_string());
                    // The store may have been emptied or set back, so the next checkpoint must not
                    // use this one as its base.
                    let is_absent = marked < Some(blob.version) && !listing.has(*blob);
                    (is_absent && is_newest && checkpoints.trusted(subject).is_some())
                        .then_some(CheckpointChange::Distrust(subject, version))
                }
            };
            changes.extend(change.map(|change| ((subject, version), change)));
        }
    }
    found.changes.extend(changes.into_values());
    (found.changes).extend(damage_to_archives(state, uses, faults));
    is_newest_whole
}

/// The news that views can no longer count on being built again from the archives, if it is news.
fn damage_to_archives(
    state: &ControlState,
    uses: &Uses,
    faults: &BTreeMap<Blob, Error>,
) -> Option<CheckpointChange> {
    let origin = (state.retention.origin.as_ref()).filter(|_| marker::may_archive(state));
    let is_of_archive = |blob| {
        uses.get(blob).is_none_or(Vec::is_empty)
            || origin.is_some_and(|it| it.partitions.contains(blob))
    };
    let mut damaged = faults.iter().filter(|it| matches!(it.1, Error::Damaged(_)));
    let mut streams = state.catalog.streams();
    (damaged.any(|(blob, _)| is_of_archive(blob))
        && streams.any(|it| it.id > state.retention.damaged_through))
    .then_some(CheckpointChange::ArchiveDamaged)
}
