//! Reads of one version, tried again through faults for as long as that can help.

use std::sync::Arc;

use futures::TryFutureExt;
use skewproof_query::{Catalog, Row, Selection, SqlError};
use skewproof_serve::{ReadError, Unavailable};
use tokio::time::{Instant, sleep};

use super::pins::Pin;
use super::{Client, READ_DEADLINE, RETRY_PAUSE, readable};
use crate::Version;
use crate::endpoint::INQUIRY_INTERVAL;

/// A failure that comes this many times without any waiting is not going to pass.
const REFUSALS_BELIEVED: u32 = 4;

/// One version of every view. It stays readable while this or a clone lives, unless a fault ends it.
#[derive(Clone)]
pub struct Snapshot {
    pub(super) client: Client,
    pub(super) pin: Arc<Pin>,
}

impl Snapshot {
    /// The version's number.
    pub fn version(&self) -> Version {
        self.pin.version()
    }

    /// The version's logged time, in microseconds since the Unix epoch. It never falls.
    pub fn time_micros(&self) -> i64 {
        self.pin.time_micros()
    }

    /// The streams and views as they were when the snapshot was taken.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.pin.state.catalog.clone()
    }

    /// The rows of `selection` at this version.
    pub async fn select(&self, selection: &Selection) -> Result<Vec<Row>, SqlError> {
        self.persist(|| self.try_select(selection)).await
    }

    /// The rows of `skewproof.producers` at this version.
    pub async fn producers(&self) -> Result<Vec<Row>, SqlError> {
        let remote = self.client.remote(&self.pin);
        self.persist(|| remote.producers().map_err(ReadError::Unavailable))
            .await
    }

    pub(super) async fn try_select(&self, selection: &Selection) -> Result<Vec<Row>, ReadError> {
        let Self { client, pin } = self;
        readable(&client.0.control.state(), &selection.view).map_err(ReadError::Sql)?;
        let cells = client.remote(pin).cells(selection.view.id, None);
        skewproof_serve::select(selection, &cells.map_err(ReadError::Unavailable)?).await
    }

    async fn persist<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, SqlError>
    where
        F: Future<Output = Result<T, ReadError>>,
    {
        let (mut refusals, deadline) = (0, Instant::now() + READ_DEADLINE);
        loop {
            let started = Instant::now();
            let why = match attempt().await {
                Ok(answer) => return Ok(answer),
                Err(ReadError::Sql(error)) => return Err(error),
                Err(ReadError::Unavailable(Unavailable(why))) => why,
            };
            refusals += u32::from(started.elapsed() < INQUIRY_INTERVAL);
            if refusals == REFUSALS_BELIEVED || Instant::now() > deadline {
                let message = format!("version {} cannot be read: {why}", self.version());
                return Err(SqlError::new("40001", message));
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}
