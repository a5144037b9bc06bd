//! What a fence turns away: the requests for its stream that have an earlier epoch, and nothing else.

use std::sync::Arc;

use anyhow::Result;
use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use skewproof_input::{
    Claims, Discards, Guard, Producer, Records, Request, RequestId, Seen, Stamp, Verdict,
    pack_requests,
};

#[derive(Default)]
struct Partition {
    seen: Seen,
    claims: Claims,
}

impl Partition {
    /// How many records enter, and the verdict on the first request. The reader then restarts from a saved state.
    fn read(&mut self, id: u64, requests: &[Request]) -> Result<(usize, Option<Verdict>)> {
        let entry = pack_requests(requests, Stamp { id, time_micros: 0 })?;
        let (fresh, mut discards) = (
            self.seen.admit_under(entry, &mut self.claims)?,
            Discards::default(),
        );
        discards.note(&fresh);
        let first = RequestId {
            entry: id,
            stream: requests[0].stream,
            index: 0,
        };
        (self.seen, self.claims) =
            postcard::from_bytes(&postcard::to_stdvec(&(&self.seen, &self.claims))?)?;
        Ok((
            fresh.records(),
            discards.of(first).and_then(Verdict::from_discards),
        ))
    }
}

fn record(stream: u64, producer: Producer, epoch: Option<u64>) -> Result<Request> {
    let keys: ArrayRef = Arc::new(Int64Array::from(vec![1]));
    let mut request = Request::from(Records {
        batch: RecordBatch::try_from_iter([("k", keys)])?,
        ..Records::none(stream, producer)
    });
    request.epoch = epoch;
    Ok(request)
}

fn fence(epoch: u64) -> [Request; 1] {
    [Records::none(7, Producer::Guarded(Guard::Fence(epoch))).into()]
}

#[test]
fn a_fence_turns_away_only_earlier_epochs_of_its_stream() -> Result<()> {
    let mut partition = Partition::default();
    partition.read(1, &fence(5))?;
    // One that lands late does not lower it.
    partition.read(2, &fence(3))?;
    let requests = [
        (7, "a", Some(4)),
        (7, "b", Some(5)),
        (7, "c", None),
        (8, "d", Some(0)),
    ];
    let requests = requests.map(|(stream, name, epoch)| record(stream, name.into(), epoch));
    let requests = Result::<Vec<_>>::from_iter(requests)?;
    assert_eq!(partition.read(3, &requests)?, (3, Some(Verdict::Behind)));
    assert!(!partition.seen.holds(7, &"a".into(), 0..1));
    assert_eq!(
        partition.read(4, &[record(7, "a".into(), Some(5))?])?,
        (1, None)
    );
    assert!(
        partition.seen.holds(7, &"a".into(), 0..1) && !partition.seen.holds(7, &"a".into(), 0..2)
    );
    Ok(())
}

#[test]
fn an_entry_that_the_log_repeats_behind_a_fence_is_not_said_to_be_turned_away() -> Result<()> {
    let (mut partition, entry) = (Partition::default(), [record(7, Producer::ALL, Some(0))?]);
    assert_eq!(partition.read(1, &entry)?, (1, None));
    partition.read(2, &fence(1))?;
    assert_eq!(partition.read(1, &entry)?, (0, Some(Verdict::InDoubt)));
    Ok(())
}
