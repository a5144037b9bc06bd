//! Answers a `SELECT` from a stream, by having routers search the input that is still kept.
//!
//! A partition can only be read forwards, from a point at which its duplicate filter was saved. So the search goes
//! back from one such point to the one before, in all partitions at once, and ends with the archives. It stops as soon
//! as it has enough rows, or the routers can tell that nothing earlier is wanted.
//!
//! **Invariant:** each partition's stretches follow one another, so each record of the version is seen at most once,
//! and is missed only if it has been trimmed meanwhile.

use std::sync::Mutex;

use futures::future::try_join_all;
use skewproof_control::{Address, ControlState, Cut, Position, timing};
use skewproof_net::{Call, Endpoint, Notice, Reply, Scan, Stretch, lock};
use skewproof_query::{RecordSearch, Row, SqlError, View};
use skewproof_serve::{
    MAX_ROWS, Memory, ReadError, RecordBuckets, RecordGrouping, Unavailable, values_bytes,
};
use tokio::time::Instant;

use crate::backoff::Backoff;
use crate::{Client, Cost, Fetched, Marker, ReadMemory, Snapshot, halted, unavailable};

/// What has yet to be searched of one partition.
#[derive(Clone, Copy)]
struct Rest {
    partition: u32,
    prefix: Position,
    /// How many records of the stream that prefix has, once a router has said.
    records: Option<u64>,
}

/// What one scan has found. It is dropped whole if the scan fails.
#[derive(Default)]
struct Found {
    rows: Vec<Row>,
    buckets: Option<RecordBuckets>,
    bytes: usize,
}

struct Read<'a> {
    client: &'a Client,
    view: &'a View,
    search: RecordSearch,
    grouping: Option<RecordGrouping>,
    memory: ReadMemory,
    /// The number and the size of the rows that it holds.
    held: Mutex<(usize, usize)>,
}

/// A job that a router does for this gateway. Dropping it tells the router so.
pub(crate) struct Errand {
    pub endpoint: Endpoint,
    pub router: Address,
    pub number: u64,
}

impl Errand {
    /// One for the router of the input partition that `choice` comes to.
    pub fn new(client: &Client, choice: usize) -> Result<Self, Unavailable> {
        let (state, endpoint) = (client.0.control.state(), client.0.endpoint.clone());
        let routers = &state.layout.assignment;
        let router = routers
            .get(choice % routers.len().max(1))
            .and_then(Option::as_ref);
        let router = router.ok_or_else(|| Unavailable("no router is running".into()))?;
        Ok(Self {
            router: router.address.clone(),
            number: endpoint.unique(),
            endpoint,
        })
    }
}

impl Drop for Errand {
    fn drop(&mut self) {
        let notice = self.endpoint.encode_notice(Notice::EndErrand(self.number));
        self.endpoint.host().send(&self.router, notice);
    }
}

impl Snapshot {
    /// The records of this version that `asked` reads from a stream, or its aggregate of them.
    pub async fn records(&self, asked: crate::Read<'_>) -> Result<Fetched, SqlError> {
        self.check_not_in_doubt(&asked.rows().view)?;
        self.with_retries(|| async { self.check_no_half_commit(&asked.rows().view) })
            .await?;
        let cut = self.pin.state.cut_after(self.version().saturating_sub(1));
        self.client.records_at(asked, cut.map(|it| &**it)).await
    }
}

impl Marker {
    /// The same at the newest version, which no view has to keep meanwhile. `None` as for [`Marker::poll`].
    pub async fn records(&self, asked: crate::Read<'_>) -> Result<Option<Fetched>, SqlError> {
        let view = &asked.rows().view;
        self.first_version(view).await?;
        let state = self.client.0.control.state();
        if !self.holds_in(&state.catalog, view) {
            return Ok(None);
        }
        let cut = state.cuts.back().cloned();
        drop(state);
        (self.client.records_at(asked, cut.as_deref()).await).map(Some)
    }
}

impl Client {
    async fn records_at(
        &self,
        asked: crate::Read<'_>,
        cut: Option<&Cut>,
    ) -> Result<Fetched, SqlError> {
        let unknown = || SqlError::internal("there is no stream or no version to read");
        let selection = asked.rows();
        let (mut search, cut) = RecordSearch::of(selection).zip(cut).ok_or_else(unknown)?;
        let aggregation = match asked {
            crate::Read::Aggregate(aggregation) => Some(aggregation),
            _ => None,
        };
        search.outputs.retain(|_| aggregation.is_none());
        let grouping = aggregation.map(RecordGrouping::of);
        let mut buckets = grouping.as_ref().map(RecordBuckets::new);
        let mut read = Read {
            client: self,
            view: &selection.view,
            search: search.clone(),
            grouping,
            memory: ReadMemory::new(&self.0.pools.reads),
            held: Mutex::default(),
        };
        let rest = |(partition, &prefix)| Rest {
            partition,
            prefix,
            records: None,
        };
        let (mut rests, mut rows) = (
            Vec::from_iter((0..).zip(&cut.positions).map(rest)),
            Vec::new(),
        );
        while !rests.is_empty() && !search.is_met_by(rows.len()) {
            let searches = rests.drain(..).map(|it| read.search_last_stretch(it));
            for (found, rest) in try_join_all(searches).await? {
                rows.extend(found.rows);
                rests.extend(rest);
                if let Some((all, more)) = buckets.as_mut().zip(found.buckets) {
                    all.merge(&more.into_page())?;
                }
            }
            if let Some(buckets) = &buckets {
                read.held = Mutex::new((0, 2 * buckets.bytes()));
                read.memory.set(2 * buckets.bytes())?;
            }
            if search.most.is_some_and(|most| rows.len() >= most) {
                search.keep_first(&mut rows);
                read.held = Mutex::new((rows.len(), bytes_of(&rows)));
                read.search = rows.last().map_or(read.search, |last| search.up_to(last));
            }
        }
        search.keep_first(&mut rows);
        rows.drain(..selection.offset.min(rows.len()));
        (rows.iter_mut()).for_each(|row| drop(row.drain(..search.order.len().min(row.len()))));
        if let Some((buckets, aggregation)) = buckets.zip(aggregation) {
            rows = buckets.into_rows(aggregation.top.as_ref())?;
        }
        read.memory.finish()?;
        Ok(Fetched {
            rows,
            version: cut.version,
            cost: Cost::default(),
            memory: read.memory,
        })
    }
}

fn bytes_of(rows: &[Row]) -> usize {
    size_of_val(rows) + rows.iter().map(|it| values_bytes(it)).sum::<usize>()
}

impl Read<'_> {
    /// The last stretch of `rest`.
    fn last_stretch(&self, state: &ControlState, rest: Rest) -> Result<Stretch, SqlError> {
        let (index, end) = (rest.partition as usize, rest.prefix);
        let (birth, retention) = (
            state.before_streams(self.view, rest.partition),
            &state.retention,
        );
        let origin = retention.origin.as_ref();
        let origin = origin.map(|it| (it.positions[index], it.partitions[index]));
        let first = origin.map_or(0, |(position, _)| position.offset);
        let checkpoints = state.checkpoints.all().iter();
        let checkpoints = checkpoints.map(|it| (it.positions[index], it.partitions[index]));
        let trim_points = retention
            .all()
            .map(|it| (it.positions[index], it.partitions[index]));
        let starts = (checkpoints.chain(trim_points))
            .filter(|(it, _)| (first.max(birth.offset + 1)..end.offset).contains(&it.offset));
        Ok(match (starts.max_by_key(|(it, _)| it.offset), origin) {
            (Some((start, saved)), _) => Stretch::Log(start, Some(saved), end),
            (None, Some(_)) if first > end.offset && rest.records.is_none() => {
                let why = "the log has been trimmed since this transaction began";
                return Err(SqlError::new("40001", why));
            }
            (None, Some((_, saved))) if first > birth.offset => {
                let (archive, records) = (retention.archives.get(index).copied(), rest.records);
                Stretch::Archive(saved, archive, records.unwrap_or(u64::MAX))
            }
            (None, _) => Stretch::Log(birth, None, end),
        })
    }

    /// Its rows, and what is left of the partition. A scan that fails is begun again.
    async fn search_last_stretch(&self, rest: Rest) -> Result<(Found, Option<Rest>), SqlError> {
        let (mut failing_since, mut backoff) = (None, Backoff::default());
        loop {
            let (state, mut found) = (self.client.0.control.state(), Found::default());
            halted(&state)?;
            if state.catalog.streams().all(|it| it.id != self.view.id) {
                let why = format!("stream \"{}\" has been dropped", self.view.name);
                return Err(SqlError::new("42P01", why));
            }
            let stretch = self.last_stretch(&state, rest)?;
            match self.scan(rest.partition, stretch, &mut found).await {
                Ok((prefix, earlier)) => {
                    let rest = Rest {
                        prefix,
                        records: Some(earlier),
                        ..rest
                    };
                    return Ok((found, (earlier > 0).then_some(rest)));
                }
                Err(ReadError::Sql(error)) => return Err(error),
                Err(ReadError::Unavailable(why)) => {
                    if failing_since.get_or_insert_with(Instant::now).elapsed()
                        > timing::READ_DEADLINE
                    {
                        return Err(unavailable(why));
                    }
                    let mut held = lock(&self.held);
                    *held = (held.0 - found.rows.len(), held.1 - found.bytes);
                }
            }
            backoff.pause().await;
        }
    }

    /// Adds what a stretch has to `all`, and returns what its last page says of the input before it.
    async fn scan(
        &self,
        partition: u32,
        stretch: Stretch,
        all: &mut Found,
    ) -> Result<(Position, u64), ReadError> {
        let (errand, search) = (
            Errand::new(self.client, partition as usize)?,
            self.search.clone(),
        );
        let (mut scan, mut page) = (
            Some(Box::new(Scan {
                search,
                grouping: self.grouping.clone(),
                partition,
                stretch,
            })),
            0,
        );
        // Once there are enough rows none is given back, so no scan may fail after that.
        let has_enough = || self.search.is_met_by(lock(&self.held).0);
        while !has_enough() {
            let call = Call::Records(errand.number, page, scan.take());
            let found = match (errand
                .endpoint
                .call(&errand.router, call, timing::LOG_DEADLINE))
            .await
            {
                _ if has_enough() => break,
                Reply::Records(found) => found?,
                other => return Err(Unavailable(other.into_error()).into()),
            };
            let mut bytes = bytes_of(&found.rows);
            if let Some(grouping) = &self.grouping {
                let buckets = all
                    .buckets
                    .get_or_insert_with(|| RecordBuckets::new(grouping));
                (found.buckets.iter()).try_for_each(|page| buckets.merge(page))?;
                bytes = buckets.bytes() - all.bytes;
            }
            let mut held = lock(&self.held);
            *held = (held.0 + found.rows.len(), held.1 + bytes);
            all.rows.extend(found.rows);
            all.bytes += bytes;
            self.memory.set(held.1)?;
            if held.0 > MAX_ROWS {
                let why = format!(
                    "a read may fetch {MAX_ROWS} records; add a filter or a limit, or create a view"
                );
                return Err(SqlError::new("54000", why).into());
            } else if let Some(earlier) = found.earlier {
                return Ok(earlier);
            }
            page += 1;
        }
        Ok(Default::default())
    }
}
