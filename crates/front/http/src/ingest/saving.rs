//! Hands a channel's batches to the log as they come, and again if a change of names has turned them away.
//!
//! The invariant is that batches for a table where the last record wins enter it in order, unless one fails. So
//! such a batch waits for the answers to all before it, if those were read under other names.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use skewproof_gateway::{Epoch, Named, Names, Posted, Via};
use skewproof_input::{Producer, Refusal};
use skewproof_net::lock;
use skewproof_query::{Stream, Table};
use skewproof_serve::Claim;
use tokio::sync::{OwnedRwLockReadGuard, RwLock, SetOnce};
use tokio::time::Instant;

use super::binding::{Binding, Decoded};
use super::{Head, Ingest, names};
use crate::Rejection;

/// A batch as it came, which is kept until it is answered.
pub(super) struct Batch {
    pub head: Head,
    pub body: Bytes,
    /// Its body's share of the gateway's memory.
    pub _room: Claim,
    /// All its bytes had come by then.
    pub came_at: Instant,
}

/// A batch that is on its way to the log.
pub(super) struct Taken {
    pub batch: Batch,
    pub stream: Arc<Stream>,
    pub producer: Producer,
    /// `None` if nothing needed saving.
    named: Option<Named>,
    turn: Option<OwnedRwLockReadGuard<()>>,
}

/// The relations that a channel carries batches for.
#[derive(Default)]
pub(super) struct Relations {
    /// Present if its batches are numbered.
    names: Option<Names>,
    /// Set once one of those has passed on.
    pub ending: SetOnce<Rejection>,
    /// By the names of the tables whose batches keep their order, the id and the epoch of the last batch.
    last: Mutex<BTreeMap<String, (u64, Epoch)>>,
    /// Shared by those batches until they are answered.
    turns: Arc<RwLock<()>>,
}

impl Relations {
    pub fn new(names: Option<Names>) -> Self {
        Self {
            names,
            ..Self::default()
        }
    }

    async fn turn(&self, table: &Stream, epoch: Epoch) -> OwnedRwLockReadGuard<()> {
        let last = lock(&self.last).insert(table.name.clone(), (table.id, epoch));
        if last.is_some_and(|it| it != (table.id, epoch)) {
            drop(self.turns.write().await);
        }
        self.turns.clone().read_owned().await
    }
}

fn is_ordered(stream: &Stream) -> bool {
    stream.table.as_ref().is_some_and(Table::is_ordered)
}

impl Ingest {
    /// Hands a channel's next batch to the log.
    pub(super) async fn take(
        &self,
        batch: Batch,
        decoded: Decoded,
        relations: &Relations,
    ) -> Result<Taken, Rejection> {
        let ((stream, records), binding) = self.bind_batch(&batch, decoded, relations).await?;
        let turn = match binding {
            Binding::Under(epoch) if is_ordered(&stream) => {
                Some(relations.turn(&stream, epoch).await)
            }
            _ => None,
        };
        Ok(Taken {
            producer: records.request.producer().clone(),
            named: self.submit(records, binding).await?,
            batch,
            stream,
            turn,
        })
    }

    /// Waits until the numbered `batches` are saved. Returns those that are, and why the others have failed.
    pub(super) async fn settle(
        &self,
        batches: Vec<(u64, Taken)>,
        relations: &Relations,
    ) -> (Vec<Taken>, Vec<(u64, Rejection)>) {
        let (mut saved, mut failed, mut turns) = (Vec::new(), Vec::new(), Vec::new());
        let (mut unsettled, mut is_first_round) = (batches, true);
        while !unsettled.is_empty() {
            saved.extend(
                unsettled
                    .extract_if(.., |it| it.1.named.is_none())
                    .map(|it| it.1),
            );
            let named = unsettled.iter_mut().filter_map(|it| it.1.named.take());
            let outcomes = self.client.settle_named(named.collect()).await;
            for ((number, mut taken), outcome) in
                std::mem::take(&mut unsettled).into_iter().zip(outcomes)
            {
                turns.extend(taken.turn.take());
                match outcome {
                    Ok(Some(_)) => saved.push(taken),
                    // A later batch may have entered by now.
                    Ok(None) if is_ordered(&taken.stream) && !is_first_round => {
                        let why = Refusal::Overloaded("the table's names keep changing".into());
                        failed.push((number, why.into()));
                    }
                    Ok(None) => match Box::pin(self.submit_again(&mut taken, relations)).await {
                        Ok(()) => unsettled.push((number, taken)),
                        Err(rejection) => failed.push((number, rejection)),
                    },
                    Err(refusal) => failed.push((number, refusal.into())),
                }
            }
            is_first_round = false;
        }
        (saved, failed)
    }

    async fn bind_batch(
        &self,
        batch: &Batch,
        decoded: Decoded,
        relations: &Relations,
    ) -> Result<(Decoded, Binding), Rejection> {
        let (head, body) = (&batch.head, Ok(&batch.body));
        let ((stream, records), binding) = self.bind(head, body, decoded, batch.came_at).await?;
        if let (Some(earlier), None) = (&relations.names, head.relation()) {
            let checked = names::check(&self.client, earlier, &stream);
            checked.inspect_err(|it| _ = relations.ending.set(it.clone()))?;
        }
        Ok(((stream, records), binding))
    }

    async fn submit(&self, records: Posted, binding: Binding) -> Result<Option<Named>, Refusal> {
        let Binding::Under(epoch) = binding else {
            return Ok(None);
        };
        (self.client.submit_named(records, epoch, Via::Channel).await).map(Some)
    }

    async fn submit_again(
        &self,
        taken: &mut Taken,
        relations: &Relations,
    ) -> Result<(), Rejection> {
        let batch = &taken.batch;
        let decoded = self.resolve(&batch.head, Ok(&batch.body)).await?;
        let ((stream, records), binding) = self.bind_batch(batch, decoded, relations).await?;
        (taken.stream, taken.named) = (stream, self.submit(records, binding).await?);
        Ok(())
    }
}
