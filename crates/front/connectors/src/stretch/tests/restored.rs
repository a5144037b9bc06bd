//! Restored partitions, beside saves that land late and transactions' markers.

use super::*;

#[test]
fn a_save_that_lands_after_a_restore_takes_no_new_messages_number() -> Result<()> {
    let backup = Partition::default().with(0, 0..10);
    for is_claimed_in_time in [false, true] {
        let mut cluster = copy_all(std::slice::from_ref(&backup))?;
        let mut late = cluster.fetch(&backup.with(1, 10..30), usize::MAX)?;
        assert!(!is_claimed_in_time || cluster.claim(&mut late)?);
        cluster.copy(&backup.with(1, 30..35))?;
        cluster.save(&mut late)?;
        cluster.copy(&backup.with(1, 30..60))?;
        let expected = (0..60).filter(|it| is_claimed_in_time || !(10..30).contains(it));
        assert_eq!(cluster.records(0), Vec::from_iter(expected));
    }
    Ok(())
}

#[test]
fn a_claim_whose_messages_were_never_saved_hides_none() -> Result<()> {
    let partition = Partition::default().with(0, 0..10).with(1, 10..20);
    let mut cluster = Cluster::new()?;
    let mut crashed = cluster.fetch(&partition, usize::MAX)?;
    assert!(cluster.claim(&mut crashed)?);
    cluster.copy(&partition)?;
    assert_eq!(cluster.records(0), Vec::from_iter(0..20));
    Ok(())
}

#[test]
fn markers_where_the_fingerprinted_messages_were_hide_no_restore() -> Result<()> {
    for (is_never_compacted, first_time) in [(true, 100), (true, 1000), (false, 1000)] {
        let mut backup = Partition::default().with(0, 0..10);
        backup.is_never_compacted = is_never_compacted;
        let mut old = backup.with(1, 500..540);
        old.messages.retain(|it| !(10..30).contains(&it.offset));
        let mut restored = backup.with(1, first_time..first_time + 45);
        (restored.messages).retain(|it| ![30, 49].contains(&it.offset));
        copy_all(&[old, restored])?;
    }
    Ok(())
}

#[test]
fn the_rejects_suspect_a_restore_whose_old_offsets_were_trimmed_if_its_epoch_is_earlier()
-> Result<()> {
    for (epoch, notices) in [(0, vec![10]), (1, vec![])] {
        let (mut cluster, empty) = (Cluster::new()?, Partition::default());
        let mut stretch = cluster.fetch(&empty.with(1, 0..10), usize::MAX)?;
        cluster.save(&mut stretch)?;
        let mut restored = empty.with(epoch, 100..112);
        restored.held.start = 10;
        let mut stretch = cluster.fetch(&restored, usize::MAX)?;
        cluster.save(&mut stretch)?;
        assert_eq!(cluster.saved[1], notices);
    }
    Ok(())
}

#[test]
fn compaction_that_was_never_seen_is_reported_and_has_nothing_count_twice() -> Result<()> {
    let mut whole = Partition::default().with(0, 0..10).with(1, 10..100);
    whole.is_never_compacted = true;
    for (gone, notices) in [(&[10, 99][..], 1), (&[10], 0), (&[99], 0)] {
        let mut cluster = copy_all(std::slice::from_ref(&whole))?;
        let mut thinned = whole.with(1, 100..110);
        thinned.messages.retain(|it| !gone.contains(&it.offset));
        let mut stretch = cluster.fetch(&thinned, usize::MAX)?;
        assert_eq!((stretch.notices.len(), stretch.proofs.len()), (notices, 0));
        cluster.save(&mut stretch)?;
        assert_eq!(cluster.records(0), Vec::from_iter(0..110));
    }
    Ok(())
}
