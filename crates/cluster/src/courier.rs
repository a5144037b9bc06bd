//! Delivers one source's share of history to the new and the amended cells of a build.
//!
//! Each cell has one numbered piece in flight, sent again until the cell has applied it. So memory
//! is bounded, a slow cell slows its sources, and every row is applied exactly once.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use skewproof_query::View;
use tokio::time::Instant;

use crate::Endpoint;
use crate::control::{Build, CellId, GridId, Layout};
use crate::message::{Call, Load, Outcome, Reply};
use crate::node::Address;
use crate::routing::Split;

/// A piece this large takes a cell about a millisecond to apply.
const PIECE_BYTES: usize = 192 << 10;
const BUFFER_BYTES: usize = 16 << 20;
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
const MOST_PATIENCE: Duration = Duration::from_secs(4);
/// A worker refuses a piece until it has heard of the cell, which takes about this long.
const RETRY_PAUSE: Duration = Duration::from_millis(20);

pub struct Courier {
    endpoint: Endpoint,
    source: usize,
    view: Arc<View>,
    /// The new cells get only the rows that are in range at this time.
    time_micros: i64,
    /// By cell index; `None` for a cell that needs no history.
    parcels: Vec<Option<Parcel>>,
    sent_bytes: u64,
}

/// What is waiting to go to one cell.
struct Parcel {
    cell: CellId,
    amendment: Option<GridId>,
    address: Address,
    next_number: u64,
    pieces: Vec<(usize, Bytes)>,
    bytes: usize,
}

impl Courier {
    pub fn new(
        endpoint: Endpoint,
        layout: &Layout,
        view: Arc<View>,
        build: &Build,
        source: usize,
    ) -> Self {
        let grid = &build.grid;
        let parcels = grid.cells.iter().map(|cell| {
            let is_amended = !build.is_new(cell) && grid.plan_id == grid.id;
            // A build is given up in the same change that evicts one of its workers.
            let member = layout
                .workers
                .get(&cell.worker)
                .filter(|_| build.is_new(cell) || is_amended)?;
            let address = member.node.address.clone();
            Some(Parcel {
                cell: cell.id,
                amendment: is_amended.then_some(grid.plan_id),
                address,
                next_number: 0,
                pieces: Vec::new(),
                bytes: 0,
            })
        });
        Self {
            parcels: parcels.collect(),
            endpoint,
            source,
            view,
            time_micros: build.grid.span.start,
            sent_bytes: 0,
        }
    }

    pub fn cells(&self) -> usize {
        self.parcels.len()
    }

    /// Takes the new cells' rows from `split`, and sends the parcels that are full.
    pub async fn carry(&mut self, split: Split<'_>) {
        let (split, mut buffered) = (split.in_range(&self.view, self.time_micros), 0);
        let cells = (0..self.parcels.len()).filter(|cell| self.parcels[*cell].is_some());
        let encoded = Vec::from_iter(split.encode_each(cells));
        for (parcel, rows) in self.parcels.iter_mut().flatten().zip(encoded) {
            if let Some(rows) = rows {
                parcel.bytes += rows.len();
                parcel.pieces.push((split.alias(), rows));
            }
            buffered += parcel.bytes;
        }
        self.send(if buffered > BUFFER_BYTES {
            1
        } else {
            PIECE_BYTES
        })
        .await;
    }

    pub async fn finish(mut self) -> Outcome {
        self.send(1).await;
        Outcome::Delivered {
            bytes: self.sent_bytes,
        }
    }

    async fn send(&mut self, least_bytes: usize) {
        let full = self
            .parcels
            .iter_mut()
            .flatten()
            .filter(|parcel| parcel.bytes >= least_bytes);
        let deliveries = full.map(|parcel| parcel.deliver(&self.endpoint, self.source));
        self.sent_bytes += join_all(deliveries).await.into_iter().sum::<u64>();
    }
}

impl Parcel {
    /// Returns the bytes that left this node.
    async fn deliver(&mut self, endpoint: &Endpoint, source: usize) -> u64 {
        let pieces = std::mem::take(&mut self.pieces);
        let load = Load {
            cell: self.cell,
            amendment: self.amendment,
            source,
            number: self.next_number,
            pieces,
        };
        let mut patience = FIRST_PATIENCE;
        loop {
            let sent = Instant::now();
            match endpoint
                .call(&self.address, Call::Load(load.clone()), patience)
                .await
            {
                Reply::Loaded => break,
                _ if sent.elapsed() < patience => tokio::time::sleep(RETRY_PAUSE).await,
                _ => patience = MOST_PATIENCE.min(patience * 2),
            }
        }
        self.next_number += 1;
        let bytes = std::mem::take(&mut self.bytes);
        if self.address == endpoint.node().address {
            0
        } else {
            bytes as u64
        }
    }
}
