//! Keeps this gateway's commits to a table where the last record wins in the order in which they came.
//!
//! A client's hang-up may never reach the gateway, as behind a pooler. Its commit must not then be staged
//! after the one that the client has sent since.

use std::sync::Mutex;
use std::time::Duration;

use skewproof_control::timing;
use skewproof_net::lock;
use skewproof_query::{SqlError, Stream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::unsaved;
use crate::{Client, unavailable};

/// A statement that has waited this long for an earlier commit fails.
const MAX_WAIT: Duration = Duration::from_secs(60);

/// For each commit whose records have yet to be appended, their stream, and a channel that then closes.
#[derive(Default)]
pub(crate) struct Line(Mutex<Vec<(u64, watch::Receiver<()>)>>);

/// A commit's place among this gateway's commits for one stream. It lasts until its records are appended.
pub(super) struct InLine {
    ahead: Vec<watch::Receiver<()>>,
    _is_appended: watch::Sender<()>,
}

impl Client {
    /// Puts a commit behind this gateway's others for `stream`.
    pub(super) fn line_up(&self, stream: u64) -> InLine {
        let ((is_appended, end), mut line) = (watch::channel(()), lock(&self.0.appending.0));
        line.retain(|it| it.1.has_changed().is_ok());
        let ahead = line
            .iter()
            .filter(|it| it.0 == stream)
            .map(|it| it.1.clone());
        let ahead = ahead.collect();
        line.push((stream, end));
        InLine {
            ahead,
            _is_appended: is_appended,
        }
    }

    /// Lines up, unless it has a `place`, and waits for the commits that must reach `stream` first.
    pub(super) async fn wait_in_line(
        &self,
        place: Option<InLine>,
        stream: &Stream,
    ) -> Result<InLine, SqlError> {
        let mut place = place.unwrap_or_else(|| self.line_up(stream.id));
        let ahead = std::mem::take(&mut place.ahead);
        if stream.table.as_ref().is_some_and(|it| it.is_ordered()) {
            let appended = async {
                for mut end in ahead {
                    // Nothing is ever sent.
                    let _ = end.changed().await;
                }
            };
            self.wait_for_earlier(appended).await.map_err(unsaved)?;
        }
        Ok(place)
    }

    /// Waits for the `end` of an earlier commit. While the log does not answer, it fails as soon as any statement.
    pub(super) async fn wait_for_earlier<T>(
        &self,
        end: impl Future<Output = T>,
    ) -> Result<T, SqlError> {
        let deadline = Instant::now() + MAX_WAIT;
        let failing = async {
            while Instant::now() < deadline {
                sleep(timing::MAX_READ_RETRY_PAUSE).await;
                Box::pin(self.fresh_state()).await?;
            }
            Err(unavailable("an earlier COMMIT may yet take effect"))
        };
        tokio::select! {
            biased;
            outcome = end => Ok(outcome),
            failure = failing => failure,
        }
    }
}
