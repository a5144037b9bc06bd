//! Delivers one source's share of history to the new and the repartitioned cells of a build.
//!
//! # Why each row arrives exactly once
//!
//! The sender numbers its loads for each cell, and has at most one in flight to a cell. It sends
//! that load again until the cell confirms it, so no row is lost. The cell applies only the number
//! that it expects next, so no row is applied twice. Neither side needs to survive a crash. A cell
//! that is lost leaves the build, and is sent nothing more. If the sender is lost, the build is
//! aborted, or another node delivers the whole source again (see `loader.rs`).
//!
//! Waiting for each confirmation also bounds memory, and lets a slow cell slow down its sources.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use skewproof_control::{
    Address, Build, CellId, DerivedRows, GridId, HistorySource, Layout, Placement, timing,
};
use skewproof_net::{Call, Endpoint, Host, Load, Outcome, Reply, SourceAttempt};
use skewproof_query::View;
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;

use crate::RoutedRows;
use crate::routing::MAX_PIECE_BYTES;

/// A piece this large takes a cell about a millisecond to apply.
const PIECE_BYTES: usize = 192 << 10;
/// A load takes no further piece once it has reached this size.
const MAX_LOAD_BYTES: usize = 4 << 20;
const BUFFER_BYTES: usize = 16 << 20;

/// The cells of all running builds, as one node knows them. Its senders stop waiting for a cell as
/// soon as that cell is no longer among these.
///
/// It is not a `watch` channel, which wakes its waiters in a random order, so that a simulated run
/// could not be replayed.
#[derive(Clone, Default)]
pub struct Destinations(Rc<(RefCell<BTreeSet<CellId>>, Notify)>);

impl Destinations {
    /// Follows a new layout. This must be called before any sender is made from that layout.
    pub fn adopt(&self, layout: &Layout) {
        let copies = layout.builds().flat_map(|(_, build)| build.grid.copies());
        let (cells, replaced) = &*self.0;
        cells.replace(copies.map(|(_, cell)| cell.id).collect());
        replaced.notify_waiters();
    }

    /// Waits until `cell` is no longer among them.
    async fn until_gone(&self, cell: CellId) {
        let (cells, replaced) = &*self.0;
        while cells.borrow().contains(&cell) {
            replaced.notified().await;
        }
    }
}

/// The sending end of one history source. It has a buffer for each cell that needs history.
pub struct StateSender {
    endpoint: Endpoint,
    source: usize,
    view: Arc<View>,
    /// The new cells get only the rows that are in range at this time.
    time_micros: i64,
    /// For each cell index, the buffers of the copies there that need history.
    outboxes: Vec<Vec<Outbox>>,
    /// An outbox is sent once it holds this many bytes.
    load_bytes: usize,
    sent_bytes: u64,
    /// Takes every piece, if the rows are for a single cell that is in no layout.
    own_cell: Option<mpsc::Sender<(usize, Bytes)>>,
}

/// What is waiting to go to one cell.
struct Outbox {
    cell: CellId,
    repartition: Option<GridId>,
    address: Address,
    destinations: Destinations,
    /// How many nodes had the source before, if the cell must allow for another takeover.
    takeovers: Option<u32>,
    /// Whether the cell has said that it can never be completed.
    has_failed: bool,
    next_number: u64,
    pieces: Vec<(usize, Bytes)>,
    bytes: usize,
}

impl StateSender {
    /// Creates the sender for the source with index `source` in `build`.
    pub fn new(
        endpoint: Endpoint,
        (layout, destinations): (&Layout, &Destinations),
        view: Arc<View>,
        build: &Build,
        source: usize,
    ) -> Self {
        let grid = &build.grid;
        // A cell that is kept is sent rows only if it gains some under a new plan, or if they
        // replace its derived rows. It sets them aside under the grid's id.
        let is_resync = grid.derived == DerivedRows::Resynced
            && matches!(build.sources[source], HistorySource::Views { .. });
        let outbox = |cell: Placement| {
            let is_set_aside = !build.is_new(&cell) && (grid.plan_id == grid.id || is_resync);
            // The worker is always found, because the change that evicts a worker also takes its
            // cells out of builds.
            let member = layout
                .workers
                .get(&cell.worker)
                .filter(|_| build.is_new(&cell) || is_set_aside)?;
            // A cell on the source's first node does not outlive it, so it need not set rows aside.
            let may_outlive = |takeovers: &u32| *takeovers > 0 || member.node != *endpoint.node();
            Some(Outbox {
                cell: cell.id,
                repartition: is_set_aside.then_some(grid.id),
                address: member.node.address.clone(),
                destinations: destinations.clone(),
                takeovers: build.takeovers_of(source).filter(may_outlive),
                has_failed: false,
                next_number: 0,
                pieces: Vec::new(),
                bytes: 0,
            })
        };
        let at_index = |index| grid.copies_at(index).filter_map(outbox).collect();
        Self {
            outboxes: (0..grid.cells.len()).map(at_index).collect(),
            endpoint,
            source,
            view,
            time_micros: build.time_micros,
            // A cell confirms nothing until it has been attached, and its sources should not wait for that.
            load_bytes: (build.attached().next()).map_or(PIECE_BYTES, |_| MAX_LOAD_BYTES),
            sent_bytes: 0,
            own_cell: None,
        }
    }

    /// A sender for a plan of one cell, which the caller has. It also returns the encoded pieces as they
    /// come, each with its alias.
    pub fn to_own_cell(
        endpoint: Endpoint,
        view: Arc<View>,
        time_micros: i64,
    ) -> (Self, mpsc::Receiver<(usize, Bytes)>) {
        let (own_cell, pieces) = mpsc::channel(1);
        let sender = Self {
            outboxes: vec![Vec::new()],
            endpoint,
            source: 0,
            view,
            time_micros,
            load_bytes: PIECE_BYTES,
            sent_bytes: 0,
            own_cell: Some(own_cell),
        };
        (sender, pieces)
    }

    /// Makes the sender use fewer, larger loads. A busy worker applies a version between any two
    /// messages, so round trips are slow. A source that supplies most of a cell's history would
    /// otherwise spend most of its time waiting.
    #[must_use]
    pub fn in_bulk(mut self) -> Self {
        self.load_bytes = MAX_LOAD_BYTES;
        self
    }

    /// The machine that it sends from.
    pub fn host(&self) -> &dyn Host {
        self.endpoint.host()
    }

    /// The number of cells in the new plan.
    pub fn cells(&self) -> usize {
        self.outboxes.len()
    }

    /// Takes the new cells' rows from `split`, and sends the outboxes that are full.
    pub async fn carry(&mut self, split: RoutedRows<'_>) {
        let (split, mut buffered) = (split.in_range(&self.view, self.time_micros), 0);
        if let Some(own_cell) = &self.own_cell {
            for rows in split.encode_in_pieces(0) {
                // A cell that has gone needs no more.
                let _ = own_cell.send((split.alias(), rows)).await;
            }
        }
        let cells = (0..self.outboxes.len()).filter(|cell| !self.outboxes[*cell].is_empty());
        let encoded = Vec::from_iter(split.encode_each(cells));
        let outboxes = (self.outboxes.iter_mut().enumerate()).filter(|(_, it)| !it.is_empty());
        for ((cell, copies), rows) in outboxes.zip(encoded) {
            let pieces = match rows {
                Some(rows) if rows.len() > MAX_PIECE_BYTES => split.encode_in_pieces(cell),
                // A piece may wait for long, and must not keep all the others in memory.
                rows => Vec::from_iter(rows.map(|rows| Bytes::copy_from_slice(&rows))),
            };
            for outbox in copies {
                for rows in &pieces {
                    outbox.bytes += rows.len();
                    outbox.pieces.push((split.alias(), rows.clone()));
                }
                buffered += outbox.bytes;
            }
        }
        let least_bytes = match buffered > BUFFER_BYTES {
            true => 1,
            false => self.load_bytes,
        };
        self.send(|outbox| outbox.bytes >= least_bytes, false).await;
    }

    /// Sends an empty load to the new cell at `index`, and returns once that has been confirmed.
    pub(crate) async fn wait_for(&mut self, index: usize) {
        for outbox in &mut self.outboxes[index] {
            outbox
                .load(&self.endpoint, self.source, Vec::new(), false)
                .await;
        }
    }

    /// Sends all that is buffered, if that is more than `bytes`.
    pub async fn keep_at_most(&mut self, bytes: usize) {
        if self
            .outboxes
            .iter()
            .flatten()
            .map(|it| it.bytes)
            .sum::<usize>()
            > bytes
        {
            self.send(|outbox| outbox.bytes > 0, false).await;
        }
    }

    /// Sends what is still buffered, and returns once the cells have confirmed everything.
    pub async fn finish(mut self) -> Outcome {
        self.send(|outbox| outbox.bytes > 0 || outbox.awaits_last_load(), true)
            .await;
        if self.outboxes.iter().flatten().any(|it| it.has_failed) {
            return Outcome::Failed("a lost node had delivered too much to be replaced".into());
        }
        Outcome::Delivered {
            bytes: self.sent_bytes,
        }
    }

    async fn send(&mut self, is_due: impl Fn(&Outbox) -> bool, is_last: bool) {
        let due = self.outboxes.iter_mut().flatten().filter(|it| is_due(it));
        let deliveries = due.map(|outbox| outbox.deliver(&self.endpoint, self.source, is_last));
        self.sent_bytes += join_all(deliveries).await.into_iter().sum::<u64>();
    }
}

impl Outbox {
    /// Whether the cell may have rows of this source, from this node or an earlier one, and has to
    /// be told that no more will come.
    fn awaits_last_load(&self) -> bool {
        (self.takeovers).is_some_and(|takeovers| takeovers > 0 || self.next_number > 0)
    }

    /// Sends the buffered pieces and waits until they are confirmed. Returns the bytes that were
    /// sent to another node.
    async fn deliver(&mut self, endpoint: &Endpoint, source: usize, is_last: bool) -> u64 {
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        for piece in std::mem::take(&mut self.pieces) {
            if bytes >= MAX_LOAD_BYTES {
                self.load(endpoint, source, std::mem::take(&mut pieces), false)
                    .await;
                bytes = 0;
            }
            bytes += piece.1.len();
            pieces.push(piece);
        }
        self.load(endpoint, source, pieces, is_last).await;
        let bytes = std::mem::take(&mut self.bytes);
        if self.address == endpoint.node().address {
            0
        } else {
            bytes as u64
        }
    }

    /// Sends one load until the cell confirms it, or is no longer part of the build.
    async fn load(
        &mut self,
        endpoint: &Endpoint,
        source: usize,
        pieces: Vec<(usize, Bytes)>,
        is_last: bool,
    ) {
        let load = Load {
            cell: self.cell,
            repartition: self.repartition,
            source,
            number: self.next_number,
            attempt: (self.takeovers).map(|takeovers| SourceAttempt { takeovers, is_last }),
            pieces,
        };
        let mut time_limit = timing::FIRST_LOAD_TIMEOUT;
        while !self.has_failed {
            let sent = Instant::now();
            let reply = tokio::select! {
                biased;
                () = self.destinations.until_gone(load.cell) => break,
                reply = endpoint.call(&self.address, Call::Load(load.clone()), time_limit) => reply,
            };
            match reply {
                Reply::Loaded => break,
                Reply::PartlyLoaded => self.has_failed = true,
                _ if sent.elapsed() < time_limit => {
                    tokio::time::sleep(timing::LOAD_RETRY_PAUSE).await
                }
                _ => time_limit = timing::MAX_LOAD_TIMEOUT.min(time_limit * 2),
            }
        }
        self.next_number += 1;
    }
}
