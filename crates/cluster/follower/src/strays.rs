//! Finds what the input has of definitions that the control log has lost.
//!
//! **Invariant:** once a halt is lifted, no id or slot that the input uses is given to something else, and new records
//! are behind none of its fences. No table goes on with a reading of its topic that the input has closed.

use std::collections::BTreeMap;
use std::sync::Arc;

use skewproof_control::{ControlState, Definition, Entry};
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
        let Some(definition) = setting_aside(state, input).await? else {
            return Ok(());
        };
        let (id, command) = (self.endpoint.unique(), definition.into());
        self.append(&Entry::Command { id, command }).await
    }
}

/// The definition for that, if `state` needs one. Lost definitions come after its
/// newest cut, and so do their records.
async fn setting_aside(
    state: &ControlState,
    log: &dyn Log,
) -> Result<Option<Definition>, LogError> {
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
    for stream in streams.into_values() {
        next.streams.insert(stream.name.clone(), Arc::new(stream));
    }
    stray_fences.retain(|_, epoch| *epoch > state.fences.epoch());
    let has_strays = next != *state.catalog || !stray_fences.is_empty();
    Ok(has_strays.then(|| Definition {
        stray_fences,
        epoch: state.catalog_epoch,
        change: state.catalog.change_to(&next),
        ..Definition::default()
    }))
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
