//! Lets a large result flow to its client while it is being read.
//!
//! The first few megabytes are held back. A result that ends within them is like any other: it can be
//! kept, and is read again at a later version after a fault. Once a row has gone out, no other version will do.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use skewproof_query::{Row, Selection, SqlError};
use skewproof_serve::{
    Cells, Export, Memory, ReadError, Recording, RowPage, Unavailable, has_threshold, select,
};
use tokio::sync::{Notify, mpsc};

use crate::ReadMemory;

/// Pages wait for the client in pieces, so that an export which is evicted leaves little behind.
const WAITING_PAGES: usize = 4;
const PIECE_BYTES: usize = 256 << 10;
/// A search by a threshold is given up for an export once it holds this much. See journal/bug-statement-in-parts.md.
const MAX_SEARCH_BYTES: usize = 16 << 20;

/// A read's memory, of which a search may take only [`MAX_SEARCH_BYTES`].
struct SearchMemory<'a, M> {
    of_read: &'a M,
    is_exceeded: AtomicBool,
}

impl<M: Memory> Memory for SearchMemory<'_, M> {
    fn set(&self, bytes: usize) -> Result<(), SqlError> {
        if bytes > MAX_SEARCH_BYTES {
            self.is_exceeded.store(true, Relaxed);
            return Err(SqlError::new("54000", "too many rows pass the threshold"));
        }
        self.of_read.set(bytes)
    }
}

/// Where the rows of an [export](crate::Read::Export) go, if they turn out to be many.
pub struct Outlet {
    pages: mpsc::Sender<RowPage>,
    is_open: AtomicBool,
    pub(super) opened: Notify,
}

impl Outlet {
    /// An outlet, and its other end.
    pub fn new() -> (Self, mpsc::Receiver<RowPage>) {
        let (pages, receiver) = mpsc::channel(WAITING_PAGES);
        let (is_open, opened) = Default::default();
        (
            Self {
                pages,
                is_open,
                opened,
            },
            receiver,
        )
    }

    /// Whether the rows go through it, and so are not in the read's result.
    pub(super) fn is_open(&self) -> bool {
        self.is_open.load(Relaxed)
    }

    /// Returns the rows if they are few, and otherwise sends them all.
    pub(crate) async fn export(
        &self,
        selection: &Selection,
        cells: &impl Cells,
        memory: &ReadMemory,
    ) -> Result<Vec<Row>, ReadError> {
        if has_threshold(selection) {
            let bounded = SearchMemory {
                of_read: memory,
                is_exceeded: AtomicBool::new(false),
            };
            let found = select(selection, cells, &bounded).await;
            if !bounded.is_exceeded.load(Relaxed) {
                return found;
            }
            memory.set(0)?;
        }
        let (mut export, mut held, mut bytes) = (Export::new(selection, cells), Vec::new(), 0_u64);
        let too_late = |error| match error {
            ReadError::Unavailable(Unavailable(why)) if self.is_open() => {
                let message = format!("version {} can no longer be read: {why}", cells.version());
                SqlError::new("40001", message).into()
            }
            other => other,
        };
        while let Some(page) = export.next_page().await.map_err(too_late)? {
            memory.set(export.bytes() + Recording::MAX_BYTES.min(bytes as usize))?;
            bytes = bytes.saturating_add(page.listed_bytes());
            held.extend((page.listed_bytes() > 0).then_some(page));
            if bytes > Recording::MAX_BYTES as u64 {
                self.is_open.store(true, Relaxed);
                self.opened.notify_one();
                for piece in held.drain(..).flat_map(|it| it.into_pieces(PIECE_BYTES)) {
                    let sent = tokio::select! {
                        biased;
                        sent = self.pages.send(piece) => sent,
                        error = memory.evicted() => return Err(error.into()),
                    };
                    sent.map_err(|_| SqlError::new("57014", "nobody waits for these rows"))?;
                }
            }
        }
        memory.set(if self.is_open() { 0 } else { bytes as usize })?;
        Ok(held.iter().flat_map(RowPage::rows).map(Row::from).collect())
    }
}
