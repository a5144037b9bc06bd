//! The duplicate filter of one input partition.
//!
//! For each producer it keeps the ranges of sequence numbers that it has seen. A high-water mark
//! would not be enough, because requests can be saved out of order, and the retry that fills a gap
//! may come at any time.
//!
//! Its contents for a stream depend only on the entries that it has been given, until it is told to
//! forget that stream. Every router that reads the same prefix therefore discards the same records,
//! and so does a replay that starts from a saved filter.
//!
//! Records without sequence numbers cannot be deduplicated when their sender retries. But an append
//! that reported failure may also land in the log twice, so the filter remembers the ids of the
//! latest entries that had such records.
//!
//! It also leaves out the guarded commits that [`Claims`] does not let in and the requests that are behind a
//! [fence](Guard::Fence), and holds [stages](crate::Stage) back.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::claims::{Arrival, Moment, SectionKeys};
use crate::entry::Entry;
use crate::recent::RecentIds;
use crate::{Claims, Fresh, Guard, Malformed, Producer, Stamp, Tally, Verdict};

/// The sequence numbers that a partition has held so far. Cloning it is O(1).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seen {
    streams: OrdMap<u64, StreamSeen>,
    /// The latest entries with unnumbered records, other than stages.
    unnumbered_entries: RecentIds,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct StreamSeen {
    producers: OrdMap<Producer, ProducerSeen>,
    tally: Tally,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct ProducerSeen {
    numbers: Numbers,
    duplicates: u64,
}

/// Which of one producer's records a stream holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The stream's id.
    pub stream: u64,
    /// Whose records they are.
    pub producer: Producer,
    /// Every number below this is held, and this one is not.
    pub next_sequence: u64,
    /// The numbers held beyond the first gap, ascending. No two ranges touch.
    pub beyond: Vec<Range<u64>>,
    /// How many of its records have been discarded as repeats.
    pub duplicates: u64,
}

impl Seen {
    /// The entry's records that have not been seen before. An error changes nothing.
    pub fn admit(&mut self, entry: Bytes) -> Result<Fresh, Malformed> {
        self.admit_under(entry, &mut Claims::default())
    }

    /// The same in a partition that may have guarded commits. `claims` must have been given the same entries.
    pub fn admit_under(&mut self, entry: Bytes, claims: &mut Claims) -> Result<Fresh, Malformed> {
        let (entry, bytes) = (Entry::open(entry.clone())?, entry);
        claims.age(entry.stamp.time_micros);
        let mut runs = entry.sections.iter().flat_map(|section| &section.runs);
        let recent = match entry.guard() {
            Some((_, Guard::Stage(_))) => Some(&mut claims.stage_entries),
            // Its repeat finds the stage gone.
            Some((_, Guard::EndStage { .. })) => None,
            _ => (runs.any(|run| run.producer.is_unnumbered()))
                .then_some(&mut self.unnumbered_entries),
        };
        let is_known = recent.map(|it| it.note(entry.stamp.id));
        let is_repeat = is_known.is_some_and(|it| it | claims.note_void(&entry));
        let mut verdicts = BTreeMap::new();
        match entry.guard() {
            Some((table, &Guard::Held(id, round))) => {
                let (blank, claim) = (StreamSeen::default(), Some((id, round)));
                let at = (self.streams.get(&table).unwrap_or(&blank)).moment(table, entry.stamp);
                let commit = Guard::Commit { since: 0, claim };
                match (!is_repeat).then(|| claims.judge(&commit, at)).flatten() {
                    Some(Verdict::Unchanged) => verdicts.insert((0, 0), Verdict::Unchanged),
                    verdict => return Fresh::of_verdict(table, entry.stamp, verdict),
                };
            }
            Some((table, head @ (Guard::Stage(stage) | Guard::EarlierStage(stage)))) => {
                let blank = StreamSeen::default();
                let at = (self.streams.get(&table).unwrap_or(&blank)).moment(table, entry.stamp);
                let ignores_repeats = matches!(head, Guard::Stage(_));
                let verdict = (!is_repeat).then(|| claims.stage(stage, bytes, ignores_repeats, at));
                return Fresh::of_verdict(table, entry.stamp, verdict);
            }
            Some((
                table,
                &(Guard::EndStage { id, enters } | Guard::EarlierEndStage(id, enters)),
            )) if !is_repeat => {
                return match claims.unstage(id).filter(|_| enters) {
                    Some((staged, earlier)) => self.enter(&staged, earlier, entry.stamp, claims),
                    None => Fresh::of_verdict(table, entry.stamp, Some(Verdict::InDoubt)),
                };
            }
            _ => {}
        }
        let note = |at: usize| {
            let stream = self.streams.entry(entry.sections[at].stream).or_default();
            let position = stream.tally.records.total();
            let rows = stream.note(
                SectionKeys::new(&entry, at),
                is_repeat,
                claims,
                &mut verdicts,
            );
            (rows, position)
        };
        let (rows, positions) = (0..entry.sections.len()).map(note).unzip();
        Ok(Fresh {
            entry,
            rows,
            positions,
            verdicts,
        })
    }

    /// Admits the records of a stage, which came after so many `earlier` ones, at the entry with this `stamp`.
    fn enter(
        &mut self,
        staged: &crate::Staged,
        earlier: usize,
        stamp: Stamp,
        claims: &mut Claims,
    ) -> Result<Fresh, Malformed> {
        let mut entry = Entry::open(staged.entry.clone())?;
        entry.stamp = stamp;
        let (mut rows, mut positions) = (Vec::new(), Vec::new());
        for (at, section) in entry.sections.iter().enumerate() {
            let stream = self.streams.entry(section.stream).or_default();
            positions.push(stream.tally.records.total());
            let mut keys = SectionKeys::new(&entry, at);
            let standing = staged.standing(&mut keys);
            let count = standing.iter().map(Range::len).sum::<usize>() as u64;
            if let Some(run) = section.runs.last().filter(|_| count > 0) {
                let seen = stream.producers.entry(run.producer.counted_as());
                seen.or_default().numbers.next += count;
                stream.tally.records.add(count, stamp.time_micros);
                let arrival = Arrival {
                    run: 0..section.rows(),
                    admitted: &standing,
                };
                claims.notice(&mut keys, &arrival, earlier);
            }
            rows.push(standing);
        }
        Ok(Fresh {
            entry,
            rows,
            positions,
            verdicts: BTreeMap::from([((0, 0), Verdict::Unchanged)]),
        })
    }

    /// The ids of the streams that it holds anything for.
    pub fn streams(&self) -> impl Iterator<Item = u64> {
        self.streams.keys().copied()
    }

    /// How many records of a stream it has admitted.
    pub fn records(&self, stream: u64) -> u64 {
        (self.streams.get(&stream)).map_or(0, |stream| stream.tally.records.total())
    }

    /// Whether it has seen all these `numbers` of a producer's for a stream.
    pub fn holds(&self, stream: u64, producer: &Producer, numbers: Range<u64>) -> bool {
        let seen = (self.streams.get(&stream)).and_then(|it| it.producers.get(producer));
        seen.is_some_and(|it| {
            let beyond = it.numbers.beyond.get_prev(&numbers.start);
            numbers.end <= beyond.map_or(it.numbers.next, |(_, end)| *end)
        })
    }

    /// What it holds for one stream.
    pub fn only(&self, stream: u64) -> Self {
        Self {
            streams: OrdMap::from_iter(self.streams.get(&stream).map(|it| (stream, it.clone()))),
            ..Self::default()
        }
    }

    /// Frees all that it holds for a stream that has been dropped.
    pub fn forget(&mut self, stream: u64) {
        self.streams.remove(&stream);
    }

    /// Each stream's id and counts.
    pub fn tallies(&self) -> Vec<(u64, Tally)> {
        let streams = self.streams.iter();
        Vec::from_iter(streams.map(|(id, stream)| (*id, stream.tally.clone())))
    }

    /// Every producer's progress, ordered by stream and producer.
    pub fn producers(&self) -> Vec<Progress> {
        self.producers_since(&Self::default())
    }

    /// The progress of those that have changed since this filter was `earlier`.
    pub fn producers_since(&self, earlier: &Self) -> Vec<Progress> {
        let mut changed = Vec::new();
        for (id, stream) in &self.streams {
            // A producer is removed only with its stream, so all the earlier producers are still
            // here, in the same order.
            let before = earlier.streams.get(id).into_iter();
            let mut before = before.flat_map(|stream| &stream.producers).peekable();
            for (producer, seen) in &stream.producers {
                let old = before.next_if(|(old, _)| *old == producer);
                if old.is_none_or(|(_, old)| old != seen) {
                    let beyond = seen.numbers.beyond.iter();
                    changed.push(Progress {
                        stream: *id,
                        producer: producer.clone(),
                        next_sequence: seen.numbers.next,
                        beyond: beyond.map(|(&start, &end)| start..end).collect(),
                        duplicates: seen.duplicates,
                    });
                }
            }
        }
        changed
    }
}

impl StreamSeen {
    fn moment(&self, table: u64, stamp: Stamp) -> Moment {
        Moment {
            table,
            records: self.tally.records.total(),
            guarded: (self.producers.get(&Producer::ALL)).map_or(0, |it| it.numbers.next),
            time_micros: stamp.time_micros,
        }
    }

    /// Whether this is a claim of a topic's span that has been claimed already, or any note about a span whose
    /// reading has been closed.
    fn is_span_taken(&self, producer: &Producer) -> bool {
        let reading = (producer.first_of_reading()).and_then(|it| self.producers.get(&it));
        if reading.is_some_and(|it| it.numbers.next == crate::SEQUENCE_LIMIT) {
            return true;
        }
        producer.least_rival().is_some_and(|least| {
            let next = self.producers.get_next(&least);
            next.is_some_and(|(other, _)| other.least_rival().as_ref() == Some(&least))
        })
    }

    /// Marks a section's numbers as seen, and returns the rows of those that were new. `is_repeat`
    /// says that the log has repeated the whole entry.
    fn note(
        &mut self,
        mut keys: SectionKeys,
        is_repeat: bool,
        claims: &mut Claims,
        verdicts: &mut BTreeMap<(usize, usize), Verdict>,
    ) -> Vec<Range<usize>> {
        let section = &keys.entry.sections[keys.section];
        let time_micros = keys.entry.stamp.time_micros;
        let mut fresh: Vec<Range<usize>> = Vec::new();
        let mut first_row = 0;
        let is_fenced = claims.is_fenced(section);
        for (index, run) in section.runs.iter().enumerate() {
            if is_fenced {
                let verdict = match is_repeat && run.producer.is_unnumbered() {
                    true => Verdict::InDoubt,
                    false => Verdict::Behind,
                };
                verdicts.insert((keys.section, index), verdict);
                continue;
            }
            let mut enters = run.rows > 0 || run.skipped > 0;
            if let (Producer::Guarded(guard), false) = (&run.producer, is_repeat) {
                let verdict = claims.judge(guard, self.moment(section.stream, keys.entry.stamp));
                verdicts.extend(verdict.map(|it| ((keys.section, index), it)));
                enters &= verdicts.values().next_back() == Some(&Verdict::Unchanged);
            }
            if !enters || self.is_span_taken(&run.producer) {
                first_row += run.rows as usize;
                continue;
            }
            let seen = self.producers.entry(run.producer.counted_as()).or_default();
            let rows = u64::from(run.rows);
            let numbers = match (run.producer.is_unnumbered(), is_repeat) {
                (true, true) => 0..0,
                (true, false) => seen.numbers.next..seen.numbers.next + rows,
                (false, _) => {
                    (seen.numbers).insert(run.sequence - run.skipped..run.sequence, drop);
                    run.sequence..run.sequence + rows
                }
            };
            let row = |number: u64| first_row + (number - numbers.start) as usize;
            let mut admitted = 0;
            seen.numbers.insert(numbers.clone(), |new| {
                admitted += new.end - new.start;
                match fresh.last_mut() {
                    Some(last) if last.end == row(new.start) => last.end = row(new.end),
                    _ => fresh.push(row(new.start)..row(new.end)),
                }
            });
            if admitted > 0 {
                let arrival = Arrival {
                    run: first_row..first_row + run.rows as usize,
                    admitted: &fresh,
                };
                claims.notice(&mut keys, &arrival, usize::MAX);
            }
            seen.duplicates += rows - admitted;
            self.tally.records.add(admitted, time_micros);
            self.tally.duplicates.add(rows - admitted, time_micros);
            first_row += run.rows as usize;
        }
        fresh
    }
}

/// A set of sequence numbers: all below `next`, and ranges above it that touch nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Numbers {
    next: u64,
    /// Each range's end, by its start.
    beyond: OrdMap<u64, u64>,
}

/// Use this in place of `==` and `diff`, which in imbl 6.1 can miss a difference between two maps
/// that share some of their nodes.
fn same_entries<K: Ord, V: PartialEq>(left: &OrdMap<K, V>, right: &OrdMap<K, V>) -> bool {
    left.ptr_eq(right) || left.iter().eq(right)
}

impl PartialEq for Seen {
    fn eq(&self, other: &Self) -> bool {
        same_entries(&self.streams, &other.streams)
            && self.unnumbered_entries == other.unnumbered_entries
    }
}

impl PartialEq for StreamSeen {
    fn eq(&self, other: &Self) -> bool {
        self.tally == other.tally && same_entries(&self.producers, &other.producers)
    }
}

impl PartialEq for Numbers {
    fn eq(&self, other: &Self) -> bool {
        self.next == other.next && same_entries(&self.beyond, &other.beyond)
    }
}

impl Numbers {
    /// Adds `range`, and reports in ascending order the parts of it that were missing.
    fn insert(&mut self, range: Range<u64>, mut report: impl FnMut(Range<u64>)) {
        let mut start = range.start.max(self.next);
        if start >= range.end {
            return;
        }
        // Numbers below `covered` are known to be held or have been reported.
        let mut covered = start;
        if let Some((&before, &end)) = self.beyond.get_prev(&start)
            && end >= start
        {
            self.beyond.remove(&before);
            (start, covered) = (before, end);
        }
        while let Some((&after, &end)) = self.beyond.get_next(&covered)
            && after <= range.end
        {
            self.beyond.remove(&after);
            report(covered..after);
            covered = end;
        }
        if covered < range.end {
            report(covered..range.end);
        }
        let end = covered.max(range.end);
        if start == self.next {
            self.next = end;
        } else {
            self.beyond.insert(start, end);
        }
    }
}
