//! What a discarded repeat does to stages and claims: nothing, unless they have format 27.

use std::sync::Arc;

use anyhow::Result;
use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use bytes::Bytes;
use skewproof_input::{
    Claim, Claims, Guard, Producer, Reach, Records, Seen, Stage, Stamp, key_hashes, pack_stamped,
    stage_ending,
};

const TABLE: u64 = 7;

#[derive(Default)]
struct Partition {
    seen: Seen,
    claims: Claims,
    entries: u64,
}

impl Partition {
    fn stamp(&mut self) -> Stamp {
        self.entries += 1;
        Stamp {
            id: self.entries,
            time_micros: 0,
        }
    }

    /// How many records entered.
    fn read(&mut self, entry: Bytes) -> Result<usize> {
        Ok(self.seen.admit_under(entry, &mut self.claims)?.records())
    }

    /// The same, and the reader then restarts from a saved state.
    fn log(&mut self, requests: &[Records]) -> Result<usize> {
        let entry = pack_stamped(requests, self.stamp())?;
        let entered = self.read(entry)?;
        (self.seen, self.claims) =
            postcard::from_bytes(&postcard::to_stdvec(&(&self.seen, &self.claims))?)?;
        Ok(entered)
    }
}

fn puts(keys: &[i64], producer: Producer) -> Result<Records> {
    let keys: ArrayRef = Arc::new(Int64Array::from(keys.to_vec()));
    Ok(Records {
        batch: RecordBatch::try_from_iter([("k", keys)])?,
        ..Records::none(TABLE, producer)
    })
}

fn guard(guard: Guard) -> Records {
    Records::none(TABLE, Producer::Guarded(guard))
}

fn stage(id: u64) -> Arc<Stage> {
    Arc::new(Stage {
        id,
        deadline_micros: 0,
        guard: None,
        key_slots: vec![0],
        keys: None,
        yields: true,
        is_joint: false,
        is_early: false,
    })
}

fn claim(keys: &[i64]) -> Result<Arc<Claim>> {
    Ok(Arc::new(Claim {
        id: 1,
        since: 0,
        key_slots: vec![0],
        keys: Some(key_hashes(&puts(keys, Producer::ALL)?.batch, &[0])),
    }))
}

fn commit(key: i64, since: u64, claim: Option<(u64, u32)>) -> Result<Records> {
    puts(&[key], Producer::Guarded(Guard::Commit { since, claim }))
}

#[test]
fn only_a_record_that_enters_overtakes_a_stage() -> Result<()> {
    for (head, standing) in [
        (Guard::Stage(stage(1)), 1),
        (Guard::EarlierStage(stage(1)), 0),
    ] {
        let mut partition = Partition::default();
        partition.log(&[puts(&[1], "p".into())?])?;
        partition.log(&[guard(head), puts(&[1, 2], Producer::ALL)?])?;
        let again = [puts(&[3], "q".into())?, puts(&[1, 2], "p".into())?];
        assert_eq!(partition.log(&again)?, 2);
        let ending = Guard::EarlierEndStage(1, true);
        assert_eq!(partition.log(&[guard(ending)])?, standing);
    }
    Ok(())
}

#[test]
fn only_a_record_that_enters_breaks_a_claim() -> Result<()> {
    let (new, earlier) = (
        Guard::Claim(claim(&[1])?, 1, Reach::Keys),
        Guard::EarlierClaim(claim(&[1])?, 1),
    );
    for (head, entered) in [(new, 1), (earlier, 0)] {
        let mut partition = Partition::default();
        partition.log(&[puts(&[1], "p".into())?])?;
        partition.log(&[guard(head)])?;
        assert_eq!(partition.log(&[puts(&[1, 2], "p".into())?])?, 1);
        assert_eq!(partition.log(&[commit(1, 1, Some((1, 1)))?])?, entered);
    }
    Ok(())
}

#[test]
fn a_claim_on_a_table_holds_every_commit_back_and_is_broken_only_by_its_keys() -> Result<()> {
    for (put, entered) in [(2, 1), (1, 0)] {
        let mut partition = Partition::default();
        partition.log(&[guard(Guard::Claim(claim(&[1])?, 1, Reach::Table))])?;
        assert_eq!(partition.log(&[commit(3, 0, None)?])?, 0);
        partition.log(&[puts(&[put], "p".into())?])?;
        assert_eq!(partition.log(&[commit(1, 0, Some((1, 1)))?])?, entered);
    }
    Ok(())
}

#[test]
fn many_commits_do_not_let_a_repeated_request_in() -> Result<()> {
    let mut partition = Partition::default();
    let request = pack_stamped(&[puts(&[1], Producer::unnumbered("a"))?], partition.stamp())?;
    assert_eq!(partition.read(request.clone())?, 1);
    for id in 0..4100 {
        let records = [guard(Guard::Stage(stage(id))), puts(&[2], Producer::ALL)?];
        let staging = pack_stamped(&records, partition.stamp())?;
        let ending = stage_ending(TABLE, id, true, partition.stamp())?;
        for entered in [1, 0] {
            assert_eq!(partition.read(staging.clone())?, 0);
            assert_eq!(partition.read(ending.clone())?, entered);
        }
    }
    assert_eq!(partition.read(request)?, 0);
    Ok(())
}

#[test]
fn the_guards_of_format_27_keep_their_codes() -> Result<()> {
    let code = |guard: &Guard| postcard::to_stdvec(guard).map(|it| it[0]);
    assert_eq!(code(&Guard::EarlierClaim(claim(&[1])?, 1))?, 2);
    assert_eq!(code(&Guard::EarlierStage(stage(1)))?, 6);
    assert_eq!(
        postcard::to_stdvec(&Guard::EarlierEndStage(5, true))?,
        [7, 5, 1]
    );
    Ok(())
}
