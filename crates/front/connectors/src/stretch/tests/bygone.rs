//! Messages that were removed from a partition before they were copied, and that come back.

use super::*;

fn deleted_before(partition: &Partition, start: u64) -> Partition {
    let mut trimmed = partition.clone();
    trimmed.held.start = start;
    trimmed.messages.retain(|it| it.offset >= start);
    trimmed
}

fn copy_in_turn(states: &[&Partition]) -> Result<Cluster> {
    let mut cluster = Cluster::new()?;
    states.iter().try_for_each(|it| cluster.copy(it))?;
    Ok(cluster)
}

#[test]
fn deleted_messages_that_come_back_before_a_copied_one_are_passed_over() -> Result<()> {
    let whole = Partition::default()
        .with(0, 0..40)
        .with(1, 40..45)
        .with(2, 45..50);
    for start in [3, 40, 42, 45, 49] {
        let cluster = copy_in_turn(&[&deleted_before(&whole, start), &whole.with(3, 50..52)])?;
        assert_eq!(cluster.records(0), Vec::from_iter(start.cast_signed()..52));
        assert_eq!((cluster.shown(), cluster.records(1)), (vec![52], vec![]));
    }
    Ok(())
}

#[test]
fn the_end_of_an_epoch_that_was_reported_as_deleted_stays_uncopied() -> Result<()> {
    let early = Partition::default().with(0, 0..5);
    let whole = early.with(0, 5..10).with(1, 10..15);
    let cluster = copy_in_turn(&[&early, &deleted_before(&whole, 10), &whole])?;
    assert_eq!(cluster.records(0), Vec::from_iter((0..5).chain(10..15)));
    assert_eq!(cluster.records(1), [9]);
    Ok(())
}

#[test]
fn either_end_of_a_compacted_span_shows_what_is_bygone() -> Result<()> {
    let whole = Partition::default().with(0, 0..10).with(1, 10..15);
    for removed in [10, 14] {
        let mut compacted = whole.with(1, 15..16);
        compacted.messages.retain(|it| it.offset != removed);
        let cluster = copy_in_turn(&[&deleted_before(&whole, 10), &compacted])?;
        assert_eq!(cluster.records(0), Vec::from_iter(10..16));
    }
    Ok(())
}

#[test]
fn the_middle_of_a_compacted_span_shows_what_is_bygone_unless_it_is_newer() -> Result<()> {
    let whole = Partition::default().with(0, 1..11).with(1, 11..16);
    let restored = Partition::default().with(0, 21..31).with(1, 31..36);
    for (history, earlier) in [(&whole, 0..0), (&restored, 21..31)] {
        let mut compacted = history.with(1, 40..41);
        (compacted.messages).retain(|it| ![10, 14].contains(&it.offset));
        let cluster = copy_in_turn(&[&deleted_before(&whole, 10), &compacted])?;
        let before = cluster.records(0).into_iter();
        let before = before.filter(|it| !(11..16).contains(it) && *it < 31);
        assert_eq!(Vec::from_iter(before), Vec::from_iter(earlier));
        assert_eq!(cluster.records(1), [0]);
    }
    Ok(())
}

#[test]
fn a_tail_that_comes_back_later_counts_without_what_was_passed_over() -> Result<()> {
    let kept = Partition::default().with(0, 0..10);
    let (whole, tail) = (kept.with(1, 10..15), kept.with(0, 15..30));
    let cluster = copy_in_turn(&[&deleted_before(&whole, 10), &whole, &tail])?;
    assert_eq!(cluster.records(0), Vec::from_iter(10..30));
    Ok(())
}

#[test]
fn restored_brokers_new_messages_count_at_offsets_that_had_been_deleted() -> Result<()> {
    let old = Partition::default().with(0, 0..10).with(2, 10..15);
    let restored = Partition::default().with(1, 15..25).with(2, 25..30);
    let cluster = copy_in_turn(&[&deleted_before(&old, 10), &restored])?;
    assert_eq!(cluster.records(0), Vec::from_iter(10..30));
    Ok(())
}

#[test]
fn a_deposed_leaders_answer_passes_over_no_returned_tail() -> Result<()> {
    let kept = Partition::default().with(0, 0..10);
    let (deposed, returned) = (kept.with(1, 10..20), kept.with(0, 20..40));
    for mut answering in [&deposed, &returned] {
        let mut stretch = copy_in_turn(&[&deposed])?.resume(0)?;
        stretch.push(returned.messages[13], &mut &deposed, |_| None)?;
        assert!(!stretch.history.is_continuous(&mut answering)?);
    }
    Ok(())
}
