//! Decides whether an aggregate is answered from what is kept, and when a hidden view is made for it.
//!
//! Aggregates that differ in a constant can share one hidden view. Until that is live they take turns,
//! and each looks for it again after its wait. If they all ran at once, they would starve its build.

use skewproof_control::{Keep, timing};
use skewproof_net::lock;
use skewproof_query::{Aggregation, SqlError};
use skewproof_serve::is_light;
use skewproof_sql::{KeptAggregate, LeadingRows};
use tokio::time::{Instant, timeout};

use super::history::Topic;
use super::{ASKINGS_TO_KEEP, Poll};
use crate::{Cost, Fetched, Read};

/// How many of a view's first rows are searched for its first groups, in each further attempt.
pub(super) const DEPTHS: [usize; 3] = [512, 2048, 8192];
/// A hidden view costs the cluster more than a subscription, so its read must cost this many times more.
const HIDDEN_VIEW_FACTOR: u64 = 5;
/// A view whose groups all span cells is copied into the routers for a kept view, if it has no more
/// entries than this.
const MAX_SPREAD_ENTRIES: u64 = 1 << 20;
/// A plain read of a hidden view that holds no more than this is as good as kept.
const SMALL_READ_BYTES: usize = 64 << 10;

impl Poll<'_> {
    pub(super) async fn aggregate(self, aggregation: &Aggregation) -> Result<Fetched, SqlError> {
        let answer = async { Box::pin(self.work_out(aggregation)).await };
        match self.snapshot.is_none() && self.asker.keep_above.is_some() {
            true => (self.polls().coalescing.aggregate(self, aggregation, answer)).await,
            false => answer.await,
        }
    }

    async fn work_out(self, aggregation: &Aggregation) -> Result<Fetched, SqlError> {
        if let Some(fetched) = self.among_leading_rows(aggregation).await? {
            return Ok(fetched);
        }
        let (read, history) = (Read::Aggregate(aggregation), &self.polls().history);
        let Some(kept) = (self.asker.keep_above).and_then(|_| KeptAggregate::of(aggregation))
        else {
            return self.plain(read).await;
        };
        let request = Keep {
            source: aggregation.rows.view.id,
            query: kept.query.clone(),
            user: self.asker.user.clone(),
        };
        let topic = Topic::of(self.asker, &(request.source, &request.query));
        let in_kept_view = || {
            let patience = || lock(history).patience(&topic);
            Box::pin(self.unless_late(patience, self.in_kept_view(&kept, &request)))
        };
        if let Some(fetched) = in_kept_view().await {
            return Ok(fetched);
        }
        let turns = lock(history).turns(topic.clone());
        let mut started = Instant::now();
        let in_turn = async {
            let mut _turn = None;
            if self.snapshot.is_none() && !turns.is_closed() {
                let has_to_wait = turns.available_permits() == 0;
                _turn = Some(timeout(timing::KEPT_RENEWED_AFTER, turns.acquire()).await);
                if has_to_wait && let Some(fetched) = in_kept_view().await {
                    return Ok(fetched);
                }
            }
            started = Instant::now();
            self.ask_cells(read).await
        };
        let outcome = self.coalesced(read, in_turn).await;
        let cost = outcome.as_ref().map_or(Cost::default(), |it| it.cost);
        let askings =
            match (self.asker.keep_above).is_some_and(|it| cost.rows >= it) && outcome.is_ok() {
                true => lock(history).note_costly(topic.clone(), started.elapsed()),
                false => 0,
            };
        let state = self.client.0.control.state();
        let is_spread = (state.provider(request.source)).is_some_and(|it| it.spreads_every_group());
        let is_worth_a_view = askings > 0
            && self.asker.keep_above <= Some(cost.rows / HIDDEN_VIEW_FACTOR)
            && (!is_spread || cost.entries <= MAX_SPREAD_ENTRIES)
            && skewproof_define::may_keep(&state, &request);
        match is_worth_a_view
            .then(|| kept.compile(&state.catalog))
            .flatten()
        {
            None => turns.close(),
            Some(_) if askings <= ASKINGS_TO_KEEP => {}
            Some(_) if lock(history).is_newly_shallow(&Topic::of(self.asker, aggregation)) => {}
            view => drop(self.polls().requests.try_send((request.clone(), view))),
        }
        outcome
    }

    /// The answer, if the view is not small and its first rows decide the answer.
    async fn among_leading_rows(
        self,
        aggregation: &Aggregation,
    ) -> Result<Option<Fetched>, SqlError> {
        let leading = LeadingRows::of(aggregation).filter(|_| !self.is_small(&aggregation.rows));
        let Some(leading) = leading.filter(|it| is_light(&it.selection(DEPTHS[0]))) else {
            return Ok(None);
        };
        let topic = Topic::of(self.asker, aggregation);
        let least = (lock(&self.polls().history).depth(&topic)).max(leading.wanted());
        for depth in DEPTHS.into_iter().filter(|depth| *depth > least) {
            let fetched = self.select(Read::Rows(&leading.selection(depth))).await?;
            if let Some(rows) = leading.groups(&fetched.rows, depth) {
                return Ok(Some(Fetched { rows, ..fetched }));
            }
            lock(&self.polls().history).note_too_shallow(topic.clone(), depth);
        }
        Ok(None)
    }

    /// The answer from the aggregate's kept view, if there is one that can give it.
    async fn in_kept_view(self, kept: &KeptAggregate<'_>, request: &Keep) -> Option<Fetched> {
        let state = (self.snapshot)
            .map_or_else(|| self.client.0.control.state(), |it| it.pin.state.clone());
        let view = state.readable_kept(state.find_kept(request.source, &request.query)?)?;
        let selection = (kept.selection(view)).filter(|_| kept.is_kept_in(view, &state.catalog))?;
        let mut fetched = self.select(Read::Rows(&selection)).await.ok()?;
        kept.complete(&mut fetched.rows);
        if fetched.cost.peak_bytes <= SMALL_READ_BYTES {
            fetched.cost = Cost::default();
        }
        let _ = self.polls().requests.try_send((request.clone(), None));
        Some(fetched)
    }
}
