//! Copies made-up partitions into a duplicate filter.

use std::collections::BTreeSet;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use skewproof_input::{Seen, TopicSummaries, pack};
use skewproof_query::Catalog;
use skewproof_sql::Define;

use super::*;
use crate::history::Found;
use crate::overlap::{Overlap, STEP};

mod bygone;
mod restored;

/// A partition. Each message holds a number that no other has, which is its timestamp too.
#[derive(Clone, Default)]
struct Partition {
    messages: Vec<Fingerprint>,
    held: Range<u64>,
    epoch: i32,
    /// Whether its missing offsets are transactions' markers.
    is_never_compacted: bool,
}

impl Partition {
    fn write(&mut self, epoch: i32, numbers: Range<u32>) {
        self.epoch = epoch;
        for number in numbers {
            self.messages.push(Fingerprint {
                epoch,
                offset: self.held.end,
                millis: number.into(),
                checksum: number,
            });
            self.held.end += 1;
        }
    }

    fn with(&self, epoch: i32, numbers: Range<u32>) -> Self {
        let mut longer = self.clone();
        longer.write(epoch, numbers);
        longer
    }
}

impl Source for &Partition {
    fn at(&mut self, offset: u64) -> Result<Found> {
        let next = self.messages.iter().find(|it| it.offset >= offset);
        Ok(match next {
            _ if offset < self.held.start => Found::Deleted,
            _ if offset >= self.held.end => Found::End,
            Some(message) => Found::Message(*message),
            None => Found::Nothing,
        })
    }

    fn may_be_compacted(&mut self) -> bool {
        !self.is_never_compacted
    }
}

/// A stream and its rejects, with the second column of each of their records.
struct Cluster {
    streams: [Arc<Stream>; 2],
    seen: Seen,
    saved: [Vec<i64>; 2],
    rereads: u16,
}

impl Cluster {
    fn new() -> Result<Self> {
        let mut catalog = Catalog::default();
        catalog.apply("CREATE STREAM s (pad TEXT, n BIGINT NOT NULL) WITH (kafka_topic = 't')")?;
        Ok(Self {
            streams: ["s", "s_rejects"].map(|name| catalog.stream(name).expect("made").clone()),
            seen: Seen::default(),
            saved: Default::default(),
            rereads: 0,
        })
    }

    fn resume(&self, first: u64) -> Result<Stretch> {
        let mut progress = self.seen.producers();
        progress.retain(|it| it.stream == self.streams[0].id);
        Stretch::resume((7, 0), self.rereads, &progress, first)
    }

    fn claim(&mut self, stretch: &mut Stretch) -> Result<bool> {
        let claims = stretch.take_claims(&self.streams[0])?;
        claims.iter().try_for_each(|it| self.admit(it.clone()))?;
        let saved = self.seen.producers();
        Ok(claims.iter().all(|it| is_granted(it, &saved)))
    }

    fn save(&mut self, stretch: &mut Stretch) -> Result<()> {
        if !self.claim(stretch)? {
            return Ok(());
        }
        let Sorted { bad, good, .. } = stretch.take(&self.streams[0], &self.streams[1])?;
        let mut requests = bad.into_iter().chain(good.into_iter().rev());
        requests.try_for_each(|request| self.admit(request))
    }

    fn admit(&mut self, request: Records) -> Result<()> {
        self.seen.admit(pack(&[request])?)?.decode(
            |_, _| true,
            |id, batch| {
                let numbers = batch.column(1).as_primitive::<Int64Type>();
                self.saved[usize::from(id == self.streams[1].id)].extend(numbers.iter().flatten());
            },
        )?;
        Ok(())
    }

    /// What a new copier would fetch, if it stopped after `most` messages.
    fn fetch(&self, mut partition: &Partition, most: usize) -> Result<Stretch> {
        let mut distance = STEP;
        loop {
            let mut stretch = self.resume(partition.held.start)?;
            let (start, mut overlap) = Overlap::start(stretch.start(), &partition.held, distance);
            let messages = partition.messages.iter().filter(|it| it.offset >= start);
            for message in messages.take(most) {
                let value = format!(r#"{{"n": {}}}"#, message.checksum);
                let read = |place| Some(Message::new(place, None, Some(value.as_bytes())));
                let verdict = stretch.push(*message, &mut partition, read)?;
                overlap.meet(!verdict.is_new());
            }
            assert!(stretch.history.is_continuous(&mut partition)?);
            overlap.reach(partition.held.end);
            if overlap == Overlap::Enough {
                return Ok(stretch);
            }
            distance *= STEP;
        }
    }

    /// Two copiers at once copy the partition, and the first stops early. A third finds nothing new.
    fn copy(&mut self, partition: &Partition) -> Result<()> {
        for mut stretch in [
            self.fetch(partition, 23)?,
            self.fetch(partition, usize::MAX)?,
        ] {
            self.save(&mut stretch)?;
        }
        assert!(self.fetch(partition, usize::MAX)?.pieces.is_empty());
        Ok(())
    }

    fn records(&self, stream: usize) -> Vec<i64> {
        let mut records = self.saved[stream].clone();
        records.sort_unstable();
        records
    }

    /// The next offsets that users are shown.
    fn shown(&self) -> Vec<u64> {
        let shown = TopicSummaries::default().update(self.seen.producers());
        Vec::from_iter(shown.iter().map(|it| it.producer.shown(it.next_sequence)))
    }
}

/// Copies each state of a partition in turn. Every message that was ever in it must count once.
fn copy_all(states: &[Partition]) -> Result<Cluster> {
    let (mut cluster, mut expected) = (Cluster::new()?, BTreeSet::new());
    for (step, partition) in states.iter().enumerate() {
        cluster.copy(partition)?;
        expected.extend(partition.messages.iter().map(|it| i64::from(it.checksum)));
        let expected = Vec::from_iter(expected.iter().copied());
        assert_eq!(cluster.records(0), expected, "at step {step}");
    }
    Ok(cluster)
}

#[test]
fn two_copiers_that_batch_differently_save_each_offset_once() -> Result<()> {
    // Each good record holds its own offset. Offsets 3 to 5 and 13 hold nothing.
    const TOPIC: [(u64, Option<&str>); 9] = [
        (1, Some(r#"{"pad": "x", "n": 1}"#)),
        (2, Some("{\n\"n\": 2, \"other\": [{}]\n}")),
        (6, Some(r#"{"pad": "half a row", "n": "six"}"#)),
        (7, Some(r#"{"n": 7}"#)),
        (8, None),
        (9, Some("{}")),
        (10, Some("{\"n\": 10}\n{\"n\": 10}")),
        (11, Some(r#"{"n": 11}"#)),
        (12, Some("\0")),
    ];
    // The leader changes twice on the way.
    let partition = Partition::default()
        .with(0, 0..5)
        .with(1, 5..10)
        .with(2, 10..14);
    for sizes in (1..=9).flat_map(|first| (1..=9).map(move |second| [first, second])) {
        let mut cluster = Cluster::new()?;
        let mut copiers = [cluster.resume(1)?, cluster.resume(1)?];
        for turn in 0..20 {
            let stretch = &mut copiers[turn % 2];
            let chunk = TOPIC.chunks(sizes[turn % 2]).nth(turn / 2);
            for (offset, value) in chunk.unwrap_or_default() {
                let read = |place| Some(Message::new(place, None, value.map(str::as_bytes)));
                stretch.push(partition.messages[*offset as usize], &mut &partition, read)?;
            }
            if chunk.is_none() {
                stretch.reach(14)?;
            }
            cluster.save(stretch)?;
        }
        assert_eq!(cluster.records(0), [1, 2, 7, 11]);
        assert_eq!(cluster.records(1), [6, 8, 9, 10, 12]);
        assert_eq!(cluster.shown(), [14, 13]);
    }
    Ok(())
}

#[test]
fn a_tail_counts_once_however_much_of_it_was_copied_before_it_was_lost() -> Result<()> {
    let kept = Partition::default().with(0, 0..100);
    for copied in [100, 101, 150, 400] {
        let (before, whole) = (kept.with(0, 100..copied), kept.with(0, 100..400));
        let cluster = copy_all(&[before, kept.with(1, 400..600), whole.with(2, 600..601)])?;
        assert_eq!(cluster.shown(), [401]);
    }
    Ok(())
}

#[test]
fn brokers_that_are_restored_may_use_an_epoch_again() -> Result<()> {
    let backup = Partition::default().with(0, 0..100);
    for (lost, new) in [(100, 101), (100, 900), (140, 110), (140, 900)] {
        let old = backup.with(0, 100..lost).with(1, 200..500);
        let restored = backup.with(1, 1100..1000 + new);
        let again = backup.with(1, 2000..2050);
        let states = [old.clone(), restored, again, old.with(1, 3000..3001)];
        assert!(copy_all(&states)?.records(1).is_empty());
    }
    Ok(())
}

#[test]
fn a_partition_that_is_rewritten_within_an_epoch_is_reported_and_copied() -> Result<()> {
    let backup = Partition::default().with(0, 0..100);
    for new in [1001, 1200, 1900] {
        let (old, restored) = (backup.with(0, 100..300), backup.with(0, 1000..new));
        let longer = [restored.with(0, 2000..2300), old.with(0, 3000..3001)];
        let cluster = copy_all(&[[old, restored], longer].concat())?;
        assert_eq!(cluster.records(1), [100]);
    }
    Ok(())
}

#[test]
fn a_restored_partition_is_known_by_its_times_once_compaction_has_taken_the_fingerprints()
-> Result<()> {
    let backup = Partition::default().with(0, 0..100);
    let mut restored = backup.with(1, 1000..1090);
    (restored.messages).retain(|it| ![100, 149].contains(&it.offset));
    let cluster = copy_all(&[backup.with(1, 100..150), restored])?;
    assert!(cluster.records(1).is_empty());
    Ok(())
}

#[test]
fn a_copier_that_reads_on_into_another_history_starts_again() -> Result<()> {
    let kept = Partition::default().with(0, 0..10);
    let mut stretch = Cluster::new()?.fetch(&kept.with(1, 10..15), usize::MAX)?;
    let returned = kept.with(0, 20..40);
    stretch.push(returned.messages[15], &mut &returned, |_| None)?;
    assert!(!stretch.history.is_continuous(&mut &returned)?);
    Ok(())
}

#[test]
fn a_deposed_leaders_answer_starts_no_generation() -> Result<()> {
    let deposed = Partition::default().with(0, 0..10);
    let partition = deposed.with(1, 10..50);
    let mut stretch = copy_all(std::slice::from_ref(&partition))?.resume(0)?;
    assert!(
        stretch
            .push(partition.messages[40], &mut &deposed, |_| None)
            .is_err()
    );
    Ok(())
}

#[test]
fn a_new_reading_copies_each_message_once_more_and_shuts_out_the_old() -> Result<()> {
    let partition = Partition::default().with(2, 0..50).with(5, 50..100);
    let mut cluster = copy_all(std::slice::from_ref(&partition))?;
    let partition = partition.with(6, 100..110);
    let mut outdated = cluster.fetch(&partition, usize::MAX)?;
    (cluster.rereads, cluster.saved) = (2, Default::default());
    let mut begun = cluster.fetch(&partition, 30)?;
    cluster.save(&mut begun)?;
    cluster.save(&mut outdated)?;
    assert_eq!(cluster.records(0), Vec::from_iter(0..30));
    assert_eq!(cluster.shown(), [30]);
    cluster.copy(&partition)?;
    assert_eq!(cluster.records(0), Vec::from_iter(0..110));
    assert_eq!(cluster.shown(), [110]);
    for earlier in [0, 1] {
        cluster.rereads = earlier;
        assert!(cluster.resume(0).is_err());
    }
    Ok(())
}

#[test]
fn the_records_of_a_message_that_has_several_count_once() -> Result<()> {
    let (mut cluster, partition) = (
        Cluster::new()?,
        Partition::default().with(1, 0..10).with(2, 10..30),
    );
    let (stream, reader) = (
        cluster.streams[0].clone(),
        crate::changes::Records::default(),
    );
    let mut copiers = [(cluster.resume(0)?, 7), (cluster.resume(0)?, 10)];
    for message in &partition.messages {
        let value = format!(
            "{{\"n\": {}}}\n{{\"n\": {}}}",
            2 * message.offset,
            2 * message.offset + 1
        );
        for (stretch, every) in &mut copiers {
            let read = |place| {
                Some(
                    Message::new(place, None, Some(value.as_bytes()))
                        .into_records(&stream, &reader, None),
                )
            };
            stretch.push(*message, &mut &partition, read)?;
            if (message.offset + 1) % *every == 0 {
                cluster.save(stretch)?;
            }
        }
    }
    assert_eq!(cluster.records(0), Vec::from_iter(0..60));
    assert_eq!(cluster.shown(), [30]);
    Ok(())
}

/// Draws histories in which leaders change, and either old states come back or messages are removed.
#[test]
fn every_message_of_a_drawn_history_counts_once() -> Result<()> {
    for seed in 1..600_u64 {
        let mut state = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut draw = |below: usize| {
            state = state
                .wrapping_mul(6_364_136_223_846_793_005)
                .wrapping_add(1);
            (state >> 33) as usize % below
        };
        let (mut states, mut past) = (Vec::new(), vec![Partition::default()]);
        let (mut now, mut number) = (Partition::default(), 1);
        for _ in 0..30 {
            match (draw(4), seed % 2 == 0) {
                (0, _) => now.epoch += 1,
                (1, true) => {
                    let epoch = now.epoch;
                    now = past[draw(past.len())].clone();
                    now.epoch = [now.epoch, epoch][draw(2)].max(now.epoch) + 1;
                }
                (1, false) => now.messages.retain(|_| draw(3) == 0),
                (2, false) => {
                    now.held.start = (now.held.start + draw(60) as u64).min(now.held.end);
                    now.messages.retain(|it| it.offset >= now.held.start);
                }
                _ => {}
            }
            let count = draw(40) as u32;
            now.write(now.epoch, number..number + count);
            number += count;
            past.push(now.clone());
            states.extend((draw(2) == 0).then(|| now.clone()));
        }
        copy_all(&states)?;
    }
    Ok(())
}
