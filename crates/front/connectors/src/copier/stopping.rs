//! Runs the checks that compare a whole table with its topic, and stops the reads of what is proved wrong.

use std::sync::mpsc;
use std::thread::Scope;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rdkafka::consumer::Consumer;
use skewproof_gateway::Proof;
use skewproof_input::{Producer, TopicNote};
use tokio::sync::watch;

use super::{Copier, Stop, repeat};
use crate::audit::{Audit, LOST_DELETIONS};
use crate::changes::{Changes, TRUNCATED};
use crate::describe::{Description, describe};
use crate::feed::Fetched;
use crate::gathering::Gathering;
use crate::holes;
use crate::lag::{Ends, MEASURING_INTERVAL, Saved};
use crate::origins::Origin;
use crate::readers::Readers;
use crate::snapshots::{Cutoff, OMITS_ROWS, older_row};
use crate::stretch::{Finding, note_of, proof_id};
use crate::topics::{Access, BROKER_TIMEOUT};

/// How long an audit that has failed is put off.
const PAUSE_AFTER_AUDIT: Duration = Duration::from_secs(10);

impl Copier {
    /// Compares a table with a [snapshot or a truncation](crate::snapshots), once it has saved all before that.
    pub(super) fn check_for_older_rows(
        &self,
        (access, topic): (Access, &Description),
        gathering: &mut Gathering,
        ends: &Ends,
        stop: &Stop,
    ) -> Result<()> {
        let (saved, now) = (gathering.starts(), holes::now());
        let Some((ledger, shown)) = gathering.ledger.as_mut().zip(self.shown(topic)) else {
            return Ok(());
        };
        // Each copier that starts does this again. The id is that of any earlier proof by the same message.
        if let Some(it) = ledger.truncation().filter(|it| it.topic == topic.id as u64)
            && let Some(cutoff) = ledger.truncated()
            && gathering
                .truncation
                .is_due(it.revision as u64, now, ends, &saved)
            && older_row(cutoff, &shown)?.is_some()
        {
            let id = proof_id(
                topic.id,
                [it.partition as u64, it.place.number()],
                TRUNCATED,
            );
            self.distrust([(id, TRUNCATED.into())])?;
        }
        if self.topic.rereads > 0 && gathering.retries.is_due(0, now, ends, &saved) {
            let truncation = ledger.truncation().filter(|it| it.topic == topic.id as u64);
            let cutoffs = [
                (
                    truncation.and_then(|it| Cutoff::of_truncation(&it)),
                    TRUNCATED,
                ),
                (
                    ledger.checked_snapshot().map(Cutoff::of_snapshot),
                    OMITS_ROWS,
                ),
            ];
            for (cutoff, why) in cutoffs {
                if let Some(cutoff) = cutoff
                    && let Some(row) = older_row(cutoff.retried(), &shown)?
                {
                    let id = proof_id(
                        topic.id,
                        [u64::MAX - u64::from(row.retried_in), cutoff.made],
                        why,
                    );
                    self.distrust([(id, why.into())])?;
                }
            }
        }
        let is_due = |it: &u64| gathering.snapshot.is_due(*it, now, ends, &saved);
        let Some(began) = ledger.unchecked_snapshot().filter(is_due) else {
            return Ok(());
        };
        // An earlier release did not note the source tables that it met.
        if let Some(row) = older_row(Cutoff::of_snapshot(began), &shown)?
            && (self.source_of(access, &row)?).is_none_or(|it| ledger.only_source() == Some(it))
        {
            let id = proof_id(topic.id, [0, began], OMITS_ROWS);
            self.distrust([(id, OMITS_ROWS.into())])?;
        }
        for (note, value) in ledger.note_checked_snapshot(began) {
            self.save(&[note_of(&self.stream, &note, value)?], stop);
        }
        Ok(())
    }

    /// The source table of an origin's message, or of the next one that its partition still has.
    fn source_of(&self, access: Access, origin: &Origin) -> Result<Option<u32>> {
        let readers = Readers::connect(access, &[])?;
        let held = readers.held(origin.partition);
        let offset = origin.place.offset();
        if !held.is_ok_and(|it| it.contains(&offset)) {
            return Ok(None);
        }
        let mut reading = readers.start(&[(origin.partition, offset)].into())?;
        let Some((fingerprint, message)) = reading.next(Instant::now() + BROKER_TIMEOUT)? else {
            return Ok(None);
        };
        let mut fetched = Fetched::new(&message, fingerprint, 0);
        if let Some(transcoder) = &mut self.new_transcoder()? {
            fetched.transcode(transcoder, true)?;
        }
        let read = |it: Changes| it.read_after(fetched.raw(), &mut None).ok()??.source_table;
        Ok(Changes::new(&self.stream).and_then(read))
    }

    /// [Audits](crate::audit) a table whenever it has new `holes`, until the result is dropped.
    pub(super) fn keep_auditing<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        access: Access<'scope>,
        topic: &'scope Description,
        holes: &'scope watch::Sender<Saved>,
    ) -> Result<mpsc::Sender<()>> {
        let mut settled = Saved::new();
        repeat(scope, "audit", MEASURING_INTERVAL, move |stop| {
            let holes = holes.borrow().clone();
            if holes == settled {
                return;
            }
            match self.audit(access, topic, &holes, stop) {
                Ok(()) => settled = holes,
                Err(_) if stop.comes_within(PAUSE_AFTER_AUDIT) => {}
                Err(error) => tracing::warn!("{} is not audited: {error:#}", self.stream.name),
            }
        })
    }

    fn audit(&self, access: Access, topic: &Description, holes: &Saved, stop: &Stop) -> Result<()> {
        let mut audit = Audit {
            table: &self.stream,
            shown: self.shown(topic).context("it is no table")?,
            access,
            topic: (topic.id, topic.partitions),
            transcoder: self.new_transcoder()?,
            is_cancelled: &|| stop.comes_within(Duration::ZERO),
        };
        let is_wrong = audit.finds_a_deleted_row()?;
        let now = describe(
            access.connect(&[])?.client(),
            &self.topic.name,
            BROKER_TIMEOUT,
        )?;
        ensure!(now.id == topic.id, "its topic has been made again");
        if !is_wrong {
            let table = &self.stream.name;
            tracing::info!("{table} has no row whose deletion its topic is known to have dropped");
        }
        for (&partition, &hole) in holes {
            let id = proof_id(topic.id, [partition as u64, hole], LOST_DELETIONS);
            self.distrust(is_wrong.then(|| (id, LOST_DELETIONS.into())))?;
            let note = Producer::TopicNote(topic.id, partition, TopicNote::HoleSettled.into());
            self.save(&[note_of(&self.stream, &note, hole)?], stop);
        }
        Ok(())
    }

    pub(super) fn distrust(&self, proofs: impl IntoIterator<Item = Finding>) -> Result<()> {
        for (id, why) in proofs {
            let relation = self.stream.id;
            tracing::warn!("the reads of {} are stopped: {why}", self.stream.name);
            (self.runtime).block_on(self.client.distrust(Proof { relation, id, why }))?;
        }
        Ok(())
    }
}
