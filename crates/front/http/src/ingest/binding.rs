//! Decides which relation some records are for, and under which names they go to the log.
//!
//! Numbers count within one relation, so the copies of a batch must not enter two. A batch that names a `relation`
//! enters no other. If its name has passed on, a fence has made that relation's numbers final. The batch is then
//! either saved there already, or its sender is told to name the new one. `names.rs` does what can be done for
//! batches that name none.

use std::sync::Arc;

use axum::http::StatusCode;
use bytes::Bytes;
use skewproof_gateway::{Epoch, Posted};
use skewproof_input::Refusal;
use skewproof_query::Stream;
use tokio::time::Instant;

use super::{Head, Ingest};
use crate::Rejection;

/// What a request amounts to under some catalog.
pub(super) type Decoded = (Arc<Stream>, Posted);

/// In a `relation`, this many bits hold the stream's id.
const ID_BITS: u32 = 36;

/// The number by which batches name `stream`. It changes with each rename, so that no copy which has been told
/// that its name has passed on can enter when the stream gets that name back.
pub(super) fn relation_of(stream: &Stream) -> u64 {
    stream.id | (u64::from(stream.past.renames) << ID_BITS)
}

/// What is to be done with some records.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Binding {
    /// There are none, or they are only to be checked.
    Needless,
    /// The relation that had their name holds them.
    Saved,
    /// They are to be appended.
    Under(Epoch),
}

impl Ingest {
    /// Reads a request again until its names are current. All its bytes had come by `came_at`.
    pub(super) async fn bind(
        &self,
        head: &Head,
        body: Result<&Bytes, &Rejection>,
        (mut stream, mut records): Decoded,
        came_at: Instant,
    ) -> Result<(Decoded, Binding), Rejection> {
        loop {
            let count = records.request.count();
            if count == 0 || head.parameters.as_ref().is_ok_and(|it| it.dry_run) {
                return Ok(((stream, records), Binding::Needless));
            }
            let refused = |it: &Refusal| self.client.count_records(count, Some(it));
            let binding = match head.relation().filter(|it| *it != relation_of(&stream)) {
                None => (self
                    .client
                    .epoch_for(&stream, came_at)
                    .await
                    .inspect_err(refused)?)
                .map(Binding::Under),
                Some(meant) => {
                    let meant = meant % (1 << ID_BITS);
                    // It may be this gateway that is behind.
                    let names = self
                        .client
                        .names_since(came_at)
                        .await
                        .inspect_err(refused)?;
                    if names.stream(&stream.name) != Some(&stream) {
                        None
                    } else if Box::pin(
                        self.client
                            .has_saved((meant, &stream.name), &records.request),
                    )
                    .await
                    .inspect_err(refused)?
                    {
                        Some(Binding::Saved)
                    } else {
                        return Err(passed_on(&stream));
                    }
                }
            };
            if let Some(binding) = binding {
                return Ok(((stream, records), binding));
            }
            (stream, records) = Box::pin(self.resolve(head, body)).await?;
        }
    }
}

fn passed_on(stream: &Stream) -> Rejection {
    let (name, id) = (&stream.name, relation_of(stream));
    let why = format!(
        "\"{name}\" is now the name of relation {id}, and these records are not saved: send them to that"
    );
    Rejection {
        relation: Some(id),
        ..Rejection::new(StatusCode::CONFLICT, why)
    }
}
