//! A control log that an earlier build wrote is refused, and is left as that build can read it.

mod support;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use skewproof_follower::Control;
use skewproof_log::{Log, MemoryLog, Partition, Partitions};

use crate::support::endpoint;

/// A marker with the id 1, in format 7.
const MARKER: &[u8] = &[7, 2, 1, 0];
const ENTRIES: u64 = 4;

#[tokio::test]
async fn it_is_refused_before_anything_is_appended_whether_or_not_it_is_trimmed() {
    for start in [0, 2] {
        let log = Arc::new(MemoryLog::new(Partitions { input: 1 }));
        for _ in 0..ENTRIES {
            let appended = log.append(Partition::CONTROL, Bytes::from_static(MARKER));
            appended.await.unwrap();
        }
        log.trim(Partition::CONTROL, start).await.unwrap();

        let (_control, follower) = Control::new(log.clone(), endpoint());
        let outcome = tokio::time::timeout(Duration::from_secs(60), follower.run()).await;
        let error = format!("{:#}", outcome.expect("it gives up").unwrap_err());
        assert!(error.contains("in format 7."), "{error}");
        assert!(error.contains("`skewproof upgrade`"), "{error}");
        let held = log.bounds(Partition::CONTROL).await.unwrap();
        assert_eq!(held, start..ENTRIES);
    }
}
