//! Guarded commits among drawn puts, late appends and restarts, against a model that knows each key's last write.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use proptest::prelude::*;
use skewproof_input::{
    Claim, Claims, Guard, Producer, Reach, Records, Seen, Stamp, key_hashes, pack_stamped,
};

const TABLE: u64 = 7;
const KEYS: usize = 3;

#[derive(Default)]
struct Partition {
    seen: Seen,
    claims: Claims,
    entries: u64,
}

impl Partition {
    /// Whether a record entered. The reader then restarts from a saved state.
    fn log(&mut self, request: Records) -> anyhow::Result<bool> {
        self.entries += 1;
        let stamp = Stamp {
            id: self.entries,
            time_micros: 0,
        };
        let fresh = (self.seen).admit_under(pack_stamped(&[request], stamp)?, &mut self.claims)?;
        (self.seen, self.claims) =
            postcard::from_bytes(&postcard::to_stdvec(&(&self.seen, &self.claims))?)?;
        Ok(fresh.records() > 0)
    }
}

fn put(key: usize, producer: Producer) -> anyhow::Result<Records> {
    let keys: ArrayRef = Arc::new(Int64Array::from(vec![-1, key as i64]).slice(1, 1));
    Ok(Records {
        batch: RecordBatch::try_from_iter([("k", keys)])?,
        ..Records::none(TABLE, producer)
    })
}

fn claim(id: usize, round: u32) -> anyhow::Result<Records> {
    let keys = Some(key_hashes(&put(id % KEYS, Producer::ALL)?.batch, &[0]));
    let claim = Claim {
        id: id as u64,
        since: 0,
        key_slots: vec![0],
        keys,
    };
    Ok(Records::none(
        TABLE,
        Producer::Guarded(Guard::Claim(Arc::new(claim), round, Reach::Keys)),
    ))
}

/// Each changes one key, which is its number modulo [`KEYS`].
#[derive(Clone, Copy, Default)]
struct Session {
    since: u64,
    round: u32,
    /// Whether its latest round is the last that was logged.
    has_claim: bool,
}

fn run(steps: Vec<(u8, usize)>, session_count: usize) -> anyhow::Result<()> {
    let (mut partition, mut written) = (Partition::default(), [0; KEYS]);
    let mut sessions = vec![Session::default(); session_count];
    for (action, id) in steps {
        let id = id % session_count;
        let (session, key) = (&mut sessions[id], id % KEYS);
        let entered = match action {
            0 => partition.log(put(key, Producer::ALL)?)?,
            1 => {
                *session = Session {
                    since: partition.seen.records(TABLE),
                    round: session.round + 1,
                    has_claim: true,
                };
                partition.log(claim(id, session.round)?)?
            }
            2 if session.round > 0 => {
                session.has_claim = false;
                partition.log(claim(id, session.round - 1)?)?
            }
            _ => {
                let guard = Guard::Commit {
                    since: session.since,
                    claim: Some((id as u64, session.round)),
                };
                let entered = partition.log(put(key, Producer::Guarded(guard))?)?;
                let is_unchanged = written[key] <= session.since;
                assert!(is_unchanged || !entered, "a write was lost");
                let has_no_rival = session_count == KEYS && session.has_claim;
                assert!(
                    entered || !is_unchanged || !has_no_rival,
                    "other keys kept it out"
                );
                entered
            }
        };
        if entered {
            written[key] = partition.seen.records(TABLE);
        }
    }
    Ok(())
}

proptest! {
    #[test]
    fn a_commit_enters_only_over_the_row_that_it_read(
        steps in prop::collection::vec((0..4_u8, 0..2 * KEYS), 0..80),
        sessions in prop::sample::select(vec![KEYS, 2 * KEYS]),
    ) {
        run(steps, sessions).unwrap();
    }
}

#[test]
fn equal_doubles_are_one_key() {
    let keys: ArrayRef = Arc::new(Float64Array::from(vec![0.0, -0.0, f64::NAN, -f64::NAN]));
    let hashes = key_hashes(&RecordBatch::try_from_iter([("k", keys)]).unwrap(), &[0]);
    assert_eq!((hashes[0], hashes[2]), (hashes[1], hashes[3]));
    assert_ne!(hashes[0], hashes[2]);
}

#[test]
fn a_void_entry_stays_out_however_late_it_lands() -> anyhow::Result<()> {
    let mut partition = Partition::default();
    partition.log(Records::none(TABLE, Producer::Guarded(Guard::Void)))?;
    for _ in 0..5000 {
        assert!(partition.log(put(0, Producer::ALL)?)?);
    }
    partition.entries = 0;
    assert!(!partition.log(put(1, Producer::ALL)?)?);
    Ok(())
}

#[test]
fn a_held_entry_enters_whole_and_only_if_nothing_has_since_its_claim() -> anyhow::Result<()> {
    for is_overtaken in [false, true] {
        let mut partition = Partition::default();
        partition.log(put(0, Producer::ALL)?)?;
        partition.log(claim(0, 1)?)?;
        if is_overtaken {
            partition.log(put(0, Producer::ALL)?)?;
        }
        let head = Records::none(TABLE, Producer::Guarded(Guard::Held(0, 1)));
        let beside = Records {
            stream: TABLE + 2,
            ..put(0, Producer::ALL)?
        };
        let stamp = Stamp {
            id: 100,
            time_micros: 0,
        };
        let entry = pack_stamped(&[head, put(0, Producer::ALL)?, beside], stamp)?;
        let Partition { seen, claims, .. } = &mut partition;
        let entered = seen.admit_under(entry.clone(), claims)?.records();
        assert_eq!(entered, if is_overtaken { 0 } else { 2 });
        assert_eq!(seen.admit_under(entry, claims)?.records(), 0);
    }
    Ok(())
}
