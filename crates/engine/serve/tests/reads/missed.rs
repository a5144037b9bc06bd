//! Readers that miss many versions.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use skewproof_query::{Row, Value};
use skewproof_serve::{Publisher, SharedUpdate, Subscriber, Subscription};

type Rows = BTreeMap<Row, i64>;

fn apply(rows: &mut Rows, changes: &[(Row, i64)]) {
    for (row, copies) in changes {
        *rows.entry(row.clone()).or_default() += copies;
    }
    rows.retain(|_, copies| *copies != 0);
}

/// Replaces any number of rows, from none to hundreds.
fn any_changes(dice: &mut StdRng, rows: &Rows) -> Vec<(Row, i64)> {
    let count = 1 << dice.random_range(0..9) >> 1;
    let removed = rows.keys().take(count).map(|row| (row.clone(), -1));
    let added = (0..count).map(|_| (vec![Value::Int(dice.random_range(0..2000))], 1));
    removed.chain(added).collect()
}

fn subscribe(publisher: &mut Publisher) -> Subscription {
    let (subscriber, subscription) = Subscriber::new(None, 0);
    publisher.admit(subscriber);
    subscription
}

fn read(subscription: &mut Subscription) -> Arc<SharedUpdate> {
    let next = subscription.next_shared().now_or_never();
    next.expect("one waits").expect("it has not ended")
}

#[test]
fn readers_that_missed_the_same_versions_share_their_exact_sum() {
    let dice = &mut StdRng::seed_from_u64(0);
    let (mut publisher, mut rows) = (Publisher::default(), Rows::new());
    let mut readers = [(); 2].map(|()| subscribe(&mut publisher));
    let (mut version, mut seen) = (0, Rows::new());
    for missed in 1..60 {
        for _ in 0..missed {
            let changes = any_changes(dice, &rows);
            apply(&mut rows, &changes);
            version += 1;
            publisher.publish(version, changes);
        }
        let [first, second] = readers.each_mut().map(read);
        apply(&mut seen, first.changes());
        assert_eq!((first.version(), &seen), (version, &rows));
        assert!(std::ptr::eq(first.changes(), second.changes()), "{missed}");
    }
}
