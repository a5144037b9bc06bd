//! The rows of a large result, which are read from the workers as fast as the client takes them.

use std::time::Duration;

use skewproof_execute::rows_bytes;
use skewproof_gateway::Fetched;
use skewproof_query::{Row, SqlError, Value};
use skewproof_serve::RowPage;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use crate::engine::Task;
use crate::error::timed_out;

/// When a large result comes as a [`Flow`].
#[derive(Clone, Copy)]
pub(crate) enum Flows {
    Never,
    /// Unless that would slow down a small result.
    IfAsQuick,
    IfPossible,
}

pub(crate) struct Flow {
    pages: mpsc::Receiver<RowPage>,
    /// Sends them, until it has ended.
    read: Option<Task<Fetched>>,
    failure: Option<SqlError>,
    page: RowPage,
    /// The page's next row, and how many of its copies have been taken.
    next: (usize, u64),
    /// How much longer the statement may wait for the workers.
    patience: Duration,
}

impl Flow {
    /// The flow of a read that sends to `pages`, or else its result, if that was too small to be sent so.
    pub async fn begin(
        mut read: Task<Fetched>,
        mut pages: mpsc::Receiver<RowPage>,
        time_limit: Option<Duration>,
    ) -> Result<Result<Self, Fetched>, SqlError> {
        let started = Instant::now();
        let Some(page) = pages.recv().await else {
            return read.outcome().await.map(Err);
        };
        Ok(Ok(Self {
            pages,
            read: Some(read),
            failure: None,
            page,
            next: (0, 0),
            patience: (time_limit.unwrap_or(Duration::MAX)).saturating_sub(started.elapsed()),
        }))
    }

    /// The next row, if it has come.
    pub fn take_row(&mut self) -> Option<&[Value]> {
        let ((row, copies), (index, taken)) = (self.page.get(self.next.0)?, self.next);
        self.next = if taken + 1 < copies {
            (index, taken + 1)
        } else {
            (index + 1, 0)
        };
        Some(row)
    }

    /// The next rows, until they take `bytes` of memory. There are none once all have been taken.
    pub async fn take_part(&mut self, bytes: usize) -> Result<Vec<Row>, SqlError> {
        let (mut part, mut taken) = (Vec::new(), 0);
        while taken < bytes && self.has_row().await? {
            part.extend(self.take_row().map(Row::from));
            taken += rows_bytes(&part[part.len() - 1..]);
        }
        Ok(part)
    }

    /// Waits for the next row, and says whether there is one.
    pub async fn has_row(&mut self) -> Result<bool, SqlError> {
        while self.page.get(self.next.0).is_none() {
            let started = Instant::now();
            let page =
                (timeout(self.patience, self.pages.recv()).await).map_err(|_| timed_out())?;
            self.patience = self.patience.saturating_sub(started.elapsed());
            let Some(page) = page else {
                if let Some(read) = &mut self.read {
                    (self.failure, self.read) = (read.outcome().await.err(), None);
                }
                return self.failure.clone().map_or(Ok(false), Err);
            };
            (self.page, self.next) = (page, (0, 0));
        }
        Ok(true)
    }
}
