//! How many records the duplicate filter has discarded from each recent request.
//!
//! The filter's own counts are by producer, and cannot tell overlapping requests apart. These are kept
//! only in a reader's memory, for the gateways that ask straight after they have saved a request.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::Fresh;

/// How many entries, and requests with duplicates, are remembered together.
const MOST_KEPT: usize = 1 << 16;

/// One request among those of a partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestId {
    /// The id in its entry's stamp.
    pub entry: u64,
    /// Its stream's id.
    pub stream: u64,
    /// How many of that entry's requests for that stream come before it.
    pub index: u32,
}

/// See the [module's documentation](self).
#[derive(Default)]
pub struct Discards {
    /// By the ids of entries, the requests that had duplicates, and how many.
    entries: BTreeMap<u64, Vec<(RequestId, u64)>>,
    oldest_first: VecDeque<u64>,
    requests: usize,
}

impl Discards {
    /// Notes the partition's next entry. Of one that the log repeats, the first copy counts.
    pub fn note(&mut self, fresh: &Fresh) {
        let entry = fresh.entry.stamp.id;
        if self.entries.contains_key(&entry) {
            return;
        }
        let requests = requests_with_duplicates(fresh);
        self.requests += requests.len();
        while self.requests + self.entries.len() >= MOST_KEPT
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.requests -= self.entries.remove(&oldest).map_or(0, |it| it.len());
        }
        self.entries.insert(entry, requests);
        self.oldest_first.push_back(entry);
    }

    /// How many of a request's records were discarded, unless its entry is not among those kept.
    /// For a commit or a claim, the number [stands for its verdict](crate::Verdict::from_discards).
    pub fn of(&self, request: RequestId) -> Option<u64> {
        let mut requests = self.entries.get(&request.entry)?.iter();
        Some(requests.find(|it| it.0 == request).map_or(0, |it| it.1))
    }
}

fn requests_with_duplicates(fresh: &Fresh) -> Vec<(RequestId, u64)> {
    let (mut found, mut counts) = (Vec::new(), BTreeMap::<u64, u32>::new());
    for (at, (section, kept)) in fresh.entry.sections.iter().zip(&fresh.rows).enumerate() {
        let (index, mut start) = (counts.entry(section.stream).or_default(), 0);
        for (run_at, run) in section.runs.iter().enumerate() {
            let end = start + run.rows as usize;
            let later = &kept[kept.partition_point(|rows| rows.end <= start)..];
            let within = later.iter().take_while(|rows| rows.start < end);
            let lengths = within.map(|rows| rows.end.min(end) - rows.start.max(start));
            let duplicates = run.rows as usize - lengths.sum::<usize>();
            let verdict = fresh.verdicts.get(&(at, run_at));
            let duplicates = verdict.map_or(duplicates as u64, |it| it.code());
            if duplicates > 0 {
                let request = RequestId {
                    entry: fresh.entry.stamp.id,
                    stream: section.stream,
                    index: *index,
                };
                found.push((request, duplicates));
            }
            (*index, start) = (*index + 1, end);
        }
    }
    found
}
