//! Lets a large result flow to its client while it is being read.
//!
//! The first few megabytes are held back. A result that ends within them is like any other: it can be
//! kept, and is read again at a later version after a fault. Once a row has gone out, no other version will do.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use skewproof_query::{Row, Selection, SqlError};
use skewproof_serve::{Cells, Export, ReadError, Recording, RowPage, Unavailable};
use tokio::sync::{Notify, mpsc};

const WAITING_PAGES: usize = 4;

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
    ) -> Result<Vec<Row>, ReadError> {
        let (mut export, mut held, mut bytes) = (Export::new(selection, cells), Vec::new(), 0_u64);
        let too_late = |error| match error {
            ReadError::Unavailable(Unavailable(why)) if self.is_open() => {
                let message = format!("version {} can no longer be read: {why}", cells.version());
                SqlError::new("40001", message).into()
            }
            other => other,
        };
        while let Some(page) = export.next_page().await.map_err(too_late)? {
            bytes = bytes.saturating_add(page.listed_bytes());
            held.extend((page.listed_bytes() > 0).then_some(page));
            if bytes > Recording::MAX_BYTES as u64 {
                self.is_open.store(true, Relaxed);
                self.opened.notify_one();
                for page in held.drain(..) {
                    let sent = self.pages.send(page).await;
                    sent.map_err(|_| SqlError::new("57014", "nobody waits for these rows"))?;
                }
            }
        }
        Ok(held.iter().flat_map(RowPage::rows).map(Row::from).collect())
    }
}
