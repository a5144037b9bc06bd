//! Keeps this gateway's subscriptions moving: for each view, one round of questions at each version.
//!
//! A round is sent as soon as its cut is logged, and workers answer the moment they have applied it.
//! If a round takes longer than a cut, the next starts from the newest, so versions merge by themselves.
//! A round that needs a second trip chooses that next version early, and asks about it meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::{BoxFuture, FutureExt};
use futures::stream::FuturesUnordered;
use skewproof_query::{Selection, SqlError, View};
use skewproof_serve::{Standing, Subscription, Unavailable};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use super::pins::Pin;
use super::producers::Producers;
use super::{Client, MOST_WAITING, RETRY_PAUSE, halted, readable};
use crate::Version;
use crate::control::{ControlState, ViewId};

/// A request to subscribe to a selection or, with none, to `skewproof.producers`.
pub struct Subscribe {
    pub selection: Option<Selection>,
    pub not_before: Version,
    pub reply: oneshot::Sender<Subscription>,
}

/// What one series of rounds keeps up to date.
enum Subject {
    View {
        view: Arc<View>,
        standing: Box<Standing>,
        reader: u64,
    },
    Producers(Producers),
}

/// Starts a series of rounds for each subject that is asked for, and runs them all.
pub async fn run(client: Client, mut requests: mpsc::Receiver<Subscribe>) {
    let mut subjects: BTreeMap<Option<ViewId>, mpsc::Sender<Subscribe>> = BTreeMap::new();
    let mut running: FuturesUnordered<BoxFuture<'static, ()>> = FuturesUnordered::new();
    loop {
        let request = tokio::select! {
            biased;
            Some(request) = requests.recv() => request,
            Some(()) = running.next() => continue,
            else => return,
        };
        subjects.retain(|_, waiting| !waiting.is_closed());
        let view = request
            .selection
            .as_ref()
            .map(|selection| selection.view.clone());
        let waiting = subjects
            .entry(view.as_ref().map(|view| view.id))
            .or_insert_with(|| {
                let subject = match view {
                    None => Subject::Producers(Producers::default()),
                    Some(view) => Subject::View {
                        standing: Box::new(Standing::new(view.clone())),
                        reader: client.0.endpoint.unique(),
                        view,
                    },
                };
                let (sender, receiver) = mpsc::channel(MOST_WAITING);
                running.push(subject.follow(client.clone(), receiver).boxed());
                sender
            });
        // Dropping the request tells its subscriber that it failed.
        let _ = waiting.try_send(request);
    }
}

impl Subject {
    async fn follow(mut self, client: Client, mut requests: mpsc::Receiver<Subscribe>) {
        // The last version published. Cells keep it, so that they can say what has changed since.
        let mut published: Option<Pin> = None;
        // The version that the cells were asked about while that one was being completed.
        let mut later: Option<Pin> = None;
        let view_name = self.view().map(|view| view.name.clone());
        loop {
            let idle = self.is_idle();
            (published, later) = (published.filter(|_| !idle), later.filter(|_| !idle));
            let (after, view) = (published.as_ref().map_or(0, Pin::version), self.view());
            let ending = |state: &ControlState| match &view {
                Some(view) => readable(state, view).err(),
                None => halted(state).err(),
            };
            let due =
                |state: &ControlState| ending(state).is_some() || (!idle && state.head() > after);
            let state = tokio::select! {
                biased;
                Some(request) = requests.recv() => {
                    self.subscribe(request);
                    continue;
                }
                state = client.0.control.until(due) => state,
            };
            if let Some(error) = ending(&state) {
                return self.close(error);
            }
            let pin = later.take().unwrap_or_else(|| client.0.pins.pin_newest());
            let asked_ms = pin.age_ms();
            match self.advance(&client, &pin).await {
                Ok(next) => {
                    let (version, published_ms) = (pin.version(), pin.age_ms());
                    tracing::debug!(version, ?view_name, asked_ms, published_ms, "a round");
                    (published, later) = (Some(pin), next);
                }
                Err(Unavailable(why)) => {
                    tracing::debug!("subscriptions pass over version {}: {why}", pin.version());
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    /// Returns the version that must come next, if one must.
    async fn advance(&mut self, client: &Client, pin: &Pin) -> Result<Option<Pin>, Unavailable> {
        let remote = client.remote(pin);
        match self {
            Self::View {
                view,
                standing,
                reader,
            } => {
                let cells = remote.cells(view.id, Some(*reader))?;
                standing.advance(&cells).await?;
                Ok(cells.into_later())
            }
            Self::Producers(producers) => producers.advance(remote).await.map(|()| None),
        }
    }

    fn subscribe(
        &mut self,
        Subscribe {
            selection,
            not_before,
            reply,
        }: Subscribe,
    ) {
        let subscription = match (self, selection) {
            (Self::View { standing, .. }, Some(selection)) => {
                standing.subscribe(selection, not_before)
            }
            (Self::Producers(producers), _) => producers.feed.subscribe(not_before),
            (Self::View { .. }, None) => return,
        };
        // A subscriber that has gone drops its subscription.
        let _ = reply.send(subscription);
    }

    fn view(&self) -> Option<Arc<View>> {
        match self {
            Self::View { view, .. } => Some(view.clone()),
            Self::Producers(_) => None,
        }
    }

    fn is_idle(&self) -> bool {
        match self {
            Self::View { standing, .. } => standing.is_idle(),
            Self::Producers(producers) => producers.feed.is_idle(),
        }
    }

    fn close(self, error: SqlError) {
        match self {
            Self::View { mut standing, .. } => standing.close(error),
            Self::Producers(mut producers) => producers.feed.close(error),
        }
    }
}
