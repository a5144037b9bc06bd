//! Stages among drawn puts, ends and restarts, against a model in which each takes effect as of its stage.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use proptest::prelude::*;
use skewproof_input::{
    Claims, Guard, Producer, Records, Seen, Stage, Stamp, key_hashes, pack_stamped, stage_ending,
};

const TABLE: u64 = 7;

#[derive(Default)]
struct Partition {
    seen: Seen,
    claims: Claims,
    entries: Vec<Bytes>,
    rows: BTreeMap<i64, i64>,
    /// Whether the table has yet to be created.
    is_early: bool,
}

impl Partition {
    fn stamp(&self) -> Stamp {
        Stamp {
            id: self.entries.len() as u64,
            time_micros: 0,
        }
    }

    /// The reader then restarts from a saved state.
    fn log(&mut self, entry: Bytes) -> Result<()> {
        self.entries.push(entry.clone());
        let mut position = self.seen.records(TABLE);
        let fresh = self.seen.admit_under(entry, &mut self.claims)?;
        let take = |_, first, batch: RecordBatch| {
            assert_eq!(first, position);
            position += batch.num_rows() as u64;
            let column = |at| {
                batch
                    .column(at)
                    .as_primitive::<Int64Type>()
                    .values()
                    .to_vec()
            };
            self.rows.extend(column(0).into_iter().zip(column(1)));
            Ok(())
        };
        fresh.decode_with_positions(|_, _| true, take)?;
        assert_eq!(position, self.seen.records(TABLE));
        (self.seen, self.claims) =
            postcard::from_bytes(&postcard::to_stdvec(&(&self.seen, &self.claims))?)?;
        Ok(())
    }

    /// Each value is the offset of its entry.
    fn puts(&self, keys: &[i64]) -> Result<Records> {
        let values: ArrayRef = Arc::new(Int64Array::from_value(
            self.entries.len() as i64,
            keys.len(),
        ));
        let keys: ArrayRef = Arc::new(Int64Array::from(keys.to_vec()));
        Ok(Records {
            batch: RecordBatch::try_from_iter([("k", keys), ("v", values)])?,
            ..Records::none(TABLE, Producer::unnumbered("a"))
        })
    }

    /// Says whether it was taken. Its id is its offset.
    fn stage(&mut self, keys: &[i64], guard: Option<Guard>, is_joint: bool) -> Result<bool> {
        let (records, id) = (self.puts(keys)?, self.stamp().id);
        let mut hashes = key_hashes(&records.batch, &[0]);
        hashes.sort_unstable();
        let stage = Stage {
            id,
            deadline_micros: 0,
            guard,
            key_slots: vec![0],
            keys: Some(hashes),
            yields: true,
            is_joint,
            is_early: self.is_early,
        };
        let head = Records::none(TABLE, Producer::Guarded(Guard::Stage(Arc::new(stage))));
        self.log(pack_stamped(&[head, records], self.stamp())?)?;
        Ok(self.claims.staged().iter().any(|it| it.stage.id == id))
    }

    fn end(&mut self, id: u64, enters: bool) -> Result<()> {
        self.log(stage_ending(TABLE, id, enters, self.stamp())?)
    }
}

fn run(steps: Vec<(u8, Vec<i64>, usize)>) -> Result<()> {
    let (mut partition, mut expected) = (Partition::default(), BTreeMap::new());
    let mut open = BTreeMap::<u64, Vec<i64>>::new();
    for (action, keys, pick) in steps {
        let offset = partition.stamp().id;
        let earlier = pick as u64 % offset.max(1);
        let mut apply = |keys: Vec<i64>, offset: u64| {
            for key in keys {
                let value = expected.entry(key).or_insert(0);
                *value = (offset as i64).max(*value);
            }
        };
        match action {
            0 => {
                partition.log(pack_stamped(&[partition.puts(&keys)?], partition.stamp())?)?;
                apply(keys, offset);
            }
            1 | 2 => {
                let since = partition.seen.records(TABLE);
                let guard = (action == 2).then_some(Guard::Commit { since, claim: None });
                let is_held = open.values().flatten().any(|it| keys.contains(it));
                let is_taken = partition.stage(&keys, guard, false)?;
                assert_eq!(is_taken, action == 1 || !is_held);
                open.extend(is_taken.then_some((offset, keys)));
            }
            3 if offset > 0 => partition.log(partition.entries[earlier as usize].clone())?,
            4 if offset > 0 => {
                partition.end(earlier, false)?;
                open.remove(&earlier);
            }
            _ if offset > 0 => {
                let id = open.range(earlier..).next().map_or(earlier, |it| *it.0);
                partition.end(id, true)?;
                apply(open.remove(&id).unwrap_or_default(), id);
            }
            _ => {}
        }
        assert_eq!(partition.rows, expected);
    }
    Ok(())
}

proptest! {
    #[test]
    fn a_stage_that_enters_late_replaces_no_later_write(
        steps in prop::collection::vec((0..7_u8, prop::collection::vec(0..6_i64, 1..4), 0..99_usize), 0..60),
    ) {
        run(steps).unwrap();
    }
}

#[test]
fn joint_stages_of_one_key_take_turns() -> Result<()> {
    let mut partition = Partition::default();
    assert!(partition.stage(&[1], None, true)?);
    assert!(!partition.stage(&[1, 2], None, true)?);
    assert!(partition.stage(&[2], None, true)?);
    partition.end(0, true)?;
    assert!(partition.stage(&[1], None, true)?);
    Ok(())
}

#[test]
fn a_stage_from_before_its_table_holds_nothing_back() -> Result<()> {
    let mut partition = Partition {
        is_early: true,
        ..Partition::default()
    };
    assert!(partition.stage(&[1], None, true)?);
    partition.is_early = false;
    let (since, claim) = (0, None);
    assert!(partition.stage(&[1], Some(Guard::Commit { since, claim }), true)?);
    Ok(())
}

#[test]
fn claims_that_were_saved_before_there_were_stages_are_read() -> Result<()> {
    let (open, void) = (Vec::<()>::new(), vec![5_u64]);
    let saved = postcard::to_stdvec(&(open, void))?;
    let claims: Claims = postcard::from_bytes(&saved)?;
    assert_eq!(
        postcard::to_stdvec(&claims)?,
        [&saved[..], &[0; 5]].concat()
    );
    Ok(())
}
