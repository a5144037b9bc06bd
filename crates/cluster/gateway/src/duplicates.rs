//! Asks a router how many of a request's records it has discarded as repeats, or would.

use std::time::Duration;

use futures::future::try_join_all;
use skewproof_control::{ControlState, timing};
use skewproof_follower::home_of;
use skewproof_input::{Producer, Receipt, Refusal, Request, partition_of};
use skewproof_net::{Call, Reply};
use skewproof_query::SqlError;
use tokio::time::timeout;

use crate::{Client, halted, unavailable};

/// A router reads an entry at about the time when its gateway hears that it is saved.
const FIRST_PAUSE: Duration = Duration::from_millis(1);

impl Client {
    /// How many of the records of `receipt` had numbers that were already taken. It has no time limit,
    /// and fails if the cluster halts, or if the only router that knew has been lost.
    pub async fn duplicates(&self, receipt: Receipt) -> Result<u64, SqlError> {
        let offset = self.confirmed_offset(receipt).await?;
        let call = || Call::Duplicates {
            partition: receipt.partition,
            offset,
            request: receipt.request,
        };
        self.ask_router(receipt.partition, call).await
    }

    /// Whether the stream with this id, which has been renamed from `name`, has all the numbers of `request`. If not,
    /// no copy that was sent under that name will ever enter it. One that was dropped under that name has nothing.
    /// Nor has one that never had the name: the sender has its id from a cluster that this one was restored from.
    pub async fn has_saved(
        &self,
        (stream, name): (u64, &str),
        request: &Request,
    ) -> Result<bool, Refusal> {
        let asking = async {
            let has_fences =
                |it: &ControlState| it.commits.fences().iter().any(|it| it.stream == stream);
            let state = self.0.control.until(|it| !has_fences(it)).await;
            let (producer, count) = (request.producer(), state.input_partitions().unwrap_or(1));
            let homes = match state.catalog.streams().find(|it| it.id == stream) {
                Some(known)
                    if known.name == name || known.past.names.iter().any(|it| it == name) =>
                {
                    vec![home_of(&state, known, producer, count)]
                }
                // It may have been a table that keeps all its producers in one partition.
                None if state.fences.was_renamed(stream, name) => Vec::from(
                    [producer, &Producer::ALL]
                        .map(|it| partition_of(&state.catalog.seed(), stream, it, count)),
                ),
                _ => Vec::new(),
            };
            let ask = |partition: u32| {
                let read = state.newest_position(partition).offset;
                self.ask_router(partition, move || Call::Repeats {
                    partition,
                    read,
                    stream,
                    producer: producer.clone(),
                    numbers: request.numbers(),
                })
            };
            try_join_all(homes.into_iter().map(ask)).await
        };
        let counts = timeout(timing::LOG_DEADLINE, asking).await;
        let counts = counts.unwrap_or_else(|_| Err(unavailable("no router answers")));
        Ok(counts
            .map_err(|it| Refusal::Unknown(it.message))?
            .into_iter()
            .any(|it| it > 0))
    }

    /// Asks whichever router has the partition, until one answers.
    async fn ask_router(&self, partition: u32, call: impl Fn() -> Call) -> Result<u64, SqlError> {
        let router_in =
            |state: &ControlState| (state.layout.assignment.get(partition as usize))?.clone();
        let mut pause = FIRST_PAUSE;
        loop {
            let state = self.0.control.state();
            halted(&state)?;
            if let Some(router) = router_in(&state) {
                let is_replaced = |state: &ControlState| router_in(state).as_ref() != Some(&router);
                let reply = tokio::select! {
                    biased;
                    reply = self.0.endpoint.call(&router.address, call(), timing::READ_DEADLINE) => reply,
                    _ = self.0.control.until(is_replaced) => continue,
                };
                if let Reply::Duplicates(count) = reply {
                    return count.ok_or_else(|| unavailable("no router remembers the request"));
                }
            }
            tokio::time::sleep(pause).await;
            pause = timing::MAX_READ_RETRY_PAUSE.min(2 * pause);
        }
    }
}
