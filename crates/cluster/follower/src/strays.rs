//! Finds what the input has of definitions that the control log has lost.
//!
//! **Invariant:** once a halt is lifted, no id or slot that the input uses is given to something else, and new records
//! are behind none of its fences. No table goes on with a reading of its topic that the input has closed.

use std::collections::BTreeMap;
use std::sync::Arc;

use skewproof_control::{Command, ControlState, Definition, Entry, Proof};
use skewproof_input::{
    Guard, Producer, Records, SEQUENCE_LIMIT, Span, TopicNote, Unfinished, unpack,
};
use skewproof_log::{Log, LogError, Partition};
use skewproof_query::Stream;

use crate::{Control, next_entry};

impl Control {
    /// Logs that those ids, slots and epochs are taken. `state` is the halted log's, and `input` has its offsets.
    pub async fn set_strays_aside(
        &self,
        state: &ControlState,
        input: &dyn Log,
    ) -> Result<(), LogError> {
        let Some((proofs, definition)) = setting_aside(state, input).await? else {
            return Ok(());
        };
        // The proofs go first, since a second attempt would find no need for them.
        for command in (proofs.into_iter().map(Command::Distrust)).chain([definition.into()]) {
            let id = self.endpoint.unique();
            self.append(&Entry::Command { id, command }).await?;
        }
        Ok(())
    }
}

/// The definition for that, if `state` needs one, and the tables that it finds to be wrong.
/// Lost definitions come after its
/// newest cut, and so do their records.
async fn setting_aside(
    state: &ControlState,
    log: &dyn Log,
) -> Result<Option<(Vec<Proof>, Definition)>, LogError> {
    let mut next = (*state.catalog).clone();
    let mut streams = BTreeMap::from_iter(next.streams().map(|it| (it.id, Stream::clone(it))));
    let mut stray_fences = BTreeMap::<u64, u64>::new();
    for index in 0..state.input_partitions().unwrap_or(0) {
        let (partition, mut pieces) = (Partition::input(index), Unfinished::default());
        let held = log.bounds(partition).await?;
        let first = held.start.max(state.newest_position(index).offset);
        if first >= held.end {
            continue;
        }
        let mut reader = log.read(partition, first).await?;
        for _ in first..held.end {
            let entry = next_entry(log, partition, &mut *reader, || held.end).await?;
            // Padding and the like have no records.
            let whole = pieces.assemble(entry.bytes).ok().flatten();
            for records in whole.and_then(|it| unpack(&it).ok()).unwrap_or_default() {
                next.last_id = next.last_id.max(records.stream);
                if let Producer::Guarded(Guard::Fence(epoch)) = records.producer {
                    let highest = stray_fences.entry(records.stream).or_default();
                    *highest = epoch.max(*highest);
                }
                if let Some(stream) = streams.get_mut(&records.stream) {
                    stream.note_lost_columns(records.batch.schema_ref().fields());
                    if let Some((topic, closed)) =
                        stream.topic.as_mut().zip(closed_reading(&records))
                    {
                        topic.rereads = topic.rereads.max(closed.saturating_add(1));
                    }
                }
            }
        }
    }
    let reading = |it: &Stream| it.topic.as_ref().map(|it| it.rereads);
    let mut proofs = Vec::new();
    for old in state.catalog.streams() {
        let new = reading(&streams[&old.id]).filter(|it| Some(*it) != reading(old));
        proofs.extend(new.map(|it| {
            Proof {
                relation: old.id,
                id: u32::MAX - u32::from(it),
                why: "it has copied its topic under an ALTER that the control log has lost. \
                  Repeat that ALTER, or make the table again"
                    .into(),
            }
        }));
    }
    for stream in streams.into_values() {
        next.streams.insert(stream.name.clone(), Arc::new(stream));
    }
    stray_fences.retain(|_, epoch| *epoch > state.fences.epoch());
    let has_strays = next != *state.catalog || !stray_fences.is_empty();
    let definition = has_strays.then(|| Definition {
        stray_fences,
        epoch: state.catalog_epoch,
        change: state.catalog.change_to(&next),
        ..Definition::default()
    });
    Ok(definition.map(|it| (proofs, it)))
}

/// The reading of a topic whose numbers these records take for good, if any.
fn closed_reading(records: &Records) -> Option<u16> {
    let generation = match &records.producer {
        _ if records.sequence < SEQUENCE_LIMIT => return None,
        Producer::Topic { .. } => 0,
        Producer::TopicNote(.., note) => match **note {
            TopicNote::Generation(generation) => generation,
            _ => return None,
        },
        _ => return None,
    };
    u16::try_from(generation / Span::GENERATIONS_OF_A_READING).ok()
}
