//! Advances this gateway's subscriptions. For each lane of a view, it sends the cells one round of
//! requests for each version. Most subscriptions are in the view's shared lane (see `lanes.rs`).
//!
//! A round is sent as soon as its cut is logged, and workers answer as soon as they have applied
//! that version. If a round takes longer than the time between cuts, the next round uses the newest
//! version, so the versions in between are merged. If a round needs a second round trip, it chooses
//! the next version early and asks about that one at the same time.
//!
//! A round ends only when every worker has answered, failed or been evicted, so rounds never pile up
//! at a slow worker. After one that has lost cells, nothing is published or opened until they have been
//! rebuilt. Meanwhile the other cells are asked for their changes a few times a second.
//!
//! Views that are read from one shared view share its rounds. When a view's [`Provider`] changes, its
//! subscribers are moved, and their next update takes them from the old provider's rows to the new one's.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::{BoxFuture, FutureExt};
use futures::stream::FuturesUnordered;
use skewproof_control::{ControlState, timing};
use skewproof_query::{PlainView, Selection, SqlError, View};
use skewproof_serve::{Class, Lane, Leaver, Pace, Standing, Subscriber, Subscription, Unavailable};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep, sleep_until};

use crate::backoff::Backoff;
use crate::copies::Choices;
use crate::lanes::{self, Moved};
use crate::pins::{Pin, Pinned};
use crate::producers::Producers;
use crate::remote::{Provider, Reader};
use crate::staleness::Published;
use crate::{Client, Marker, halted, readable};

/// Subscribers on their way to a series of rounds. Each belongs to a client's connection or a kept read, so the limits
/// on those bound the queues of these.
pub enum Subscribe {
    ToProducers(Subscriber),
    /// One subscriber, for a selection from a provider, in the lane with this number.
    ToView(Provider, usize, Box<Selection>, Subscriber),
    /// A selection that is changing lanes, with all its subscribers.
    Moving(Provider, usize, Leaver),
}

impl Subscribe {
    /// The provider, its lane and its view, unless this is for `skewproof.producers`.
    fn destination(&self) -> Option<(Provider, usize, &Arc<View>)> {
        match self {
            Self::ToProducers(_) => None,
            Self::ToView(provider, lane, selection, _) => Some((*provider, *lane, &selection.view)),
            Self::Moving(provider, lane, it) => Some((*provider, *lane, &it.selection().view)),
        }
    }
}

/// What one series of rounds keeps up to date.
enum Target {
    View {
        view: Arc<View>,
        provider: Provider,
        lane: usize,
        standing: Box<Standing>,
        /// Only a shared lane has any.
        moved: Moved,
        reader: Reader,
        /// A state under which all the subscribers belong here.
        checked: Option<Arc<ControlState>>,
    },
    Producers(Producers),
}

impl Marker {
    /// Like [`Client::subscribe`], but at any pace. It ends with the `plain_views` that were written out in it.
    pub async fn subscribe(
        &self,
        selection: Selection,
        plain_views: Vec<Arc<PlainView>>,
        user: &str,
        pace: &Pace,
    ) -> Result<Subscription, SqlError> {
        let (shared, first) = (&self.client.0, self.first_version(&selection.view).await?);
        let condition = self.subscribers_condition(selection.view.clone(), plain_views);
        let (mut subscriber, subscription) =
            Subscriber::counted(Some(selection), first, &shared.slow_readers);
        subscriber.account = Some(shared.pools.subscriptions.account(user));
        subscriber.class = lanes::class_at(pace);
        self.client.place(subscriber);
        Ok(subscription.at_pace(pace).only_while(condition))
    }
}

impl Client {
    /// Passes a subscriber to the rounds that now serve what it asked for, or tells it why none will.
    pub(super) fn place(&self, mut subscriber: Subscriber) {
        let state = self.0.control.state();
        match subscriber
            .asked()
            .map(|asked| state.catalog.rebind_subscription(asked))
        {
            Some(Ok(Some(rebound))) => subscriber.ask_for(rebound),
            Some(Err(error)) => return subscriber.close(error),
            Some(Ok(None)) | None => {}
        }
        let usable = match subscriber.asked() {
            None => halted(&state),
            Some(asked) => readable(&state, &asked.view),
        };
        match (usable, subscriber.asked()) {
            (Err(error), _) => subscriber.close(error),
            (Ok(()), None) => self.send(Subscribe::ToProducers(subscriber)),
            (Ok(()), Some(asked)) => {
                let provider = Provider::of(&state, asked.view.id);
                let selection = Box::new(state.provided(asked));
                let lane = self.0.crowds.first_lane(subscriber.class, &selection);
                self.send(Subscribe::ToView(provider, lane, selection, subscriber));
            }
        }
    }

    fn send(&self, request: Subscribe) {
        let task = match request.destination() {
            Some((provider, lane, _)) => {
                let state = self.0.control.state();
                let view = state.layout.views.get(&provider.view);
                lanes::task(
                    provider.view,
                    view.is_some_and(|it| it.options.is_critical()),
                    lane,
                )
            }
            None => lanes::PRODUCERS_TASK,
        };
        // A subscriber that is dropped tells its reader so.
        let _ = self.0.subscribers[task].send(request);
    }
}

/// Starts a series of rounds for each lane that has subscribers, or for the producers' table, and
/// runs them all.
pub async fn run(client: Client, mut requests: UnboundedReceiver<Subscribe>) {
    let mut targets: BTreeMap<Option<(Provider, usize)>, UnboundedSender<Subscribe>> =
        BTreeMap::new();
    let mut running: FuturesUnordered<BoxFuture<'static, ()>> = FuturesUnordered::new();
    loop {
        let request = tokio::select! {
            biased;
            Some(request) = requests.recv() => request,
            Some(()) = running.next() => continue,
            else => return,
        };
        targets.retain(|_, waiting| !waiting.is_closed());
        let key = (request.destination()).map(|(provider, lane, _)| (provider, lane));
        let waiting = targets.entry(key).or_insert_with(|| {
            let target = match request.destination() {
                None => Target::Producers(Producers::default()),
                Some((provider, lane, view)) => Target::View {
                    view: view.clone(),
                    provider,
                    lane,
                    moved: Moved::default(),
                    standing: Box::new(Standing::for_class(view.clone(), lanes::class(lane))),
                    reader: Reader {
                        id: client.0.endpoint.unique(),
                        choices: Choices::default(),
                    },
                    checked: None,
                },
            };
            let (sender, receiver) = unbounded_channel();
            running.push(target.follow(client.clone(), receiver).boxed());
            sender
        });
        let _ = waiting.send(request);
    }
}

/// Whether every cell that answers for the newest version of `view` has a worker and all its rows.
fn is_whole(state: &ControlState, view: &View) -> bool {
    let deployment = state.layout.views.get(&view.id);
    let grid = deployment.and_then(|deployment| deployment.grid_at(state.head_for(view.id)));
    grid.is_some_and(|grid| state.layout.is_readable(grid))
}

fn has_moved(state: &ControlState, asked: &Selection, from: Provider) -> bool {
    Provider::of(state, asked.view.id) != from || state.catalog.successor(&asked.view).is_some()
}

impl Target {
    async fn follow(mut self, client: Client, mut requests: UnboundedReceiver<Subscribe>) {
        // The last version published. Cells keep it, so that they can say what has changed since.
        let mut published: Option<Pin> = None;
        // A newer version that the cells were asked about early, during the second round trip for
        // the published one. It must be the next to be published.
        let mut later: Option<Pin> = None;
        // The versions that the last round asked about, if it failed. The cells that answered go on
        // from there.
        let mut failed: Vec<Pin> = Vec::new();
        let mut backoff = Backoff::default();
        let view_name = self.view().map(|view| view.name.clone());
        let pinned = self.pinned();
        let lane = self.lane();
        let measured = self.measure(&client);
        loop {
            if !failed.is_empty() {
                // A view that has been replaced may never be whole again.
                self.move_subscribers(&client, &client.0.control.state());
            }
            let idle = self.is_idle();
            (published, later) = (published.filter(|_| !idle), later.filter(|_| !idle));
            failed.retain(|_| !idle);
            measured.set(published.as_ref().map(Pin::time_micros));
            if idle && let Self::Producers(producers) = &mut self {
                // Otherwise the rows of streams that are dropped meanwhile would stay for ever.
                *producers = Producers::default();
            }
            let (after, view) = (published.as_ref().map_or(0, Pin::version), self.view());
            let ending = |state: &ControlState| match &view {
                Some(view) => readable(state, view).err(),
                None => halted(state).err(),
            };
            let may_succeed = |state: &ControlState| {
                failed.is_empty() || view.as_ref().is_none_or(|view| is_whole(state, view))
            };
            // A read may be waiting for what has just been kept, and an idle cluster cuts few versions.
            let is_awaited = !idle && failed.is_empty() && self.has_new_polls();
            let due = |state: &ControlState| {
                ending(state).is_some()
                    || is_awaited
                    || (!idle && pinned.head(state) > after && may_succeed(state))
            };
            let state = tokio::select! {
                biased;
                Some(request) = requests.recv() => {
                    self.subscribe(&client, request);
                    continue;
                }
                state = client.0.control.until_for(view.as_ref().map(|it| it.id), due) => state,
                () = sleep(timing::SURVIVORS_ROUND_INTERVAL), if !failed.is_empty() => {
                    self.keep_up(&client, &mut failed).await;
                    continue;
                }
            };
            if let Some(error) = ending(&state) {
                return self.end(&client, requests, error);
            }
            let pin = later
                .take()
                .unwrap_or_else(|| client.0.pins.pin_newest(|_| pinned));
            // Subscribers that have come from another lane are already waiting for this one's first round.
            measured.set(Some(published.as_ref().unwrap_or(&pin).time_micros()));
            self.move_subscribers(&client, &pin.state);
            self.move_selections(&client);
            let (asked_ms, asked_at) = (pin.age_ms(), Instant::now());
            match self.advance(&client, &pin).await {
                (Ok(()), next) => {
                    let (version, published_ms) = (pin.version(), pin.age_ms());
                    tracing::debug!(version, ?view_name, lane, asked_ms, published_ms, "a round");
                    if let Self::View { reader, .. } = &self
                        && (published.is_none() || !failed.is_empty())
                    {
                        reader.choices.note_opening(asked_at.elapsed());
                    }
                    (published, later) = (Some(pin), next);
                    (failed, backoff) = Default::default();
                    if lanes::class(lane) == Class::Paced {
                        sleep_until(asked_at + lanes::PACED_ROUND_INTERVAL).await;
                    }
                }
                (Err(Unavailable(why)), next) => {
                    tracing::debug!("subscriptions pass over version {}: {why}", pin.version());
                    failed = Vec::from_iter(next.into_iter().chain([pin]));
                    backoff.pause().await;
                }
            }
        }
    }

    /// Has the gateway report this lane's staleness, unless it lags by design, as paced and polled ones do.
    fn measure(&self, client: &Client) -> Published {
        let view = self
            .view()
            .filter(|_| lanes::class(self.lane()) == Class::Prompt);
        view.map_or_else(Published::default, |it| client.0.staleness.add_lane(it.id))
    }

    fn end(mut self, client: &Client, mut requests: UnboundedReceiver<Subscribe>, error: SqlError) {
        requests.close();
        while let Ok(request) = requests.try_recv() {
            self.subscribe(client, request);
        }
        match self {
            // Each subscriber gets its own view's error, or that view's new provider.
            Self::View { mut standing, .. } => {
                (standing.release(|_| true).into_iter()).for_each(|it| client.place(it))
            }
            Self::Producers(mut producers) => producers.feed.close(error),
        }
    }

    /// Also returns the later version that the cells were asked about, if any.
    async fn advance(
        &mut self,
        client: &Client,
        pin: &Pin,
    ) -> (Result<(), Unavailable>, Option<Pin>) {
        let remote = client.remote(pin);
        match self {
            Self::View {
                provider,
                standing,
                reader,
                ..
            } => match remote.cells(*provider, Some(reader)) {
                Ok(cells) => (standing.advance(&cells).await, cells.into_later()),
                Err(unavailable) => (Err(unavailable), None),
            },
            Self::Producers(producers) => (producers.advance(remote).await, None),
        }
    }

    /// Hears the changes of the cells that have survived a loss. `asked` holds the versions from which
    /// they go on. A view that reads others is left alone, since its survivors may lack rows too.
    async fn keep_up(&mut self, client: &Client, asked: &mut Vec<Pin>) {
        let pin = client.0.pins.pin_newest(|_| self.pinned());
        if let Self::View {
            view,
            provider,
            standing,
            reader,
            ..
        } = self
            && !view.reads_views()
            && let Ok(cells) = client.remote(&pin).cells(*provider, Some(reader))
            && standing.keep_up(&cells).await
        {
            drop(cells);
            *asked = vec![pin];
        }
    }

    fn subscribe(&mut self, client: &Client, request: Subscribe) {
        let Self::View {
            standing,
            moved,
            checked,
            ..
        } = self
        else {
            if let (Self::Producers(producers), Subscribe::ToProducers(new)) = (self, request) {
                producers.feed.admit(new);
            }
            return;
        };
        checked.take_if(|state| match &request {
            Subscribe::ToView(provider, _, _, new) => new
                .asked()
                .is_none_or(|asked| has_moved(state, asked, *provider)),
            _ => true,
        });
        match request {
            Subscribe::ToView(provider, _, selection, new) => match moved.lane_of(&selection) {
                Some(lane) => client.send(Subscribe::ToView(provider, lane, selection, new)),
                None => standing.admit(*selection, new),
            },
            Subscribe::Moving(_, _, leaver) => {
                moved.forget(leaver.selection());
                standing.adopt(leaver);
            }
            Subscribe::ToProducers(_) => {}
        }
    }

    /// Sends costly selections from the shared lane to others, and cheap ones back.
    fn move_selections(&mut self, client: &Client) {
        if let Self::View {
            view,
            provider,
            lane,
            standing,
            moved,
            ..
        } = self
        {
            for leaver in standing.take_leavers(lanes::kind(*lane)) {
                let to = match lanes::kind(*lane) {
                    Lane::Shared => moved.choose_lane(*lane, &leaver),
                    Lane::Apart => lanes::shared(*lane),
                };
                tracing::info!(
                    "a subscription to {} moves from lane {lane} to lane {to}",
                    view.name
                );
                client.send(Subscribe::Moving(*provider, to, leaver));
            }
        }
    }

    /// Moves away the subscribers whose views have another provider under `state`, or have been dropped
    /// or replaced.
    fn move_subscribers(&mut self, client: &Client, state: &Arc<ControlState>) {
        if let Self::View {
            provider,
            standing,
            checked,
            ..
        } = self
            && checked
                .replace(state.clone())
                .is_none_or(|checked| !checked.has_same_views(state))
        {
            let moving = standing.release(|asked| has_moved(state, asked, *provider));
            moving.into_iter().for_each(|it| client.place(it));
        }
    }

    fn view(&self) -> Option<Arc<View>> {
        match self {
            Self::View { view, .. } => Some(view.clone()),
            Self::Producers(_) => None,
        }
    }

    fn pinned(&self) -> Pinned {
        self.view()
            .map_or(Pinned::Input, |view| Pinned::View(view.id))
    }

    fn lane(&self) -> usize {
        match self {
            Self::View { lane, .. } => *lane,
            Self::Producers(_) => lanes::SHARED,
        }
    }

    fn has_new_polls(&self) -> bool {
        lanes::class(self.lane()) == Class::Polled
            && matches!(self, Self::View { standing, .. } if standing.has_newcomers())
    }

    fn is_idle(&self) -> bool {
        match self {
            Self::View { standing, .. } => standing.is_idle(),
            Self::Producers(producers) => producers.feed.is_idle(),
        }
    }
}
