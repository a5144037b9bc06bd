//! The cluster goes on beside a node that has lost some of its links.

mod support;

use std::collections::BTreeSet;

use skewproof_simulator::Scenario;

#[test]
fn the_cluster_goes_on_within_ten_seconds_beside_drawn_bad_links() {
    let mut events = BTreeSet::new();
    for (seed, result) in support::results(Scenario::BadLinks, 0..60) {
        let summary = result.unwrap_or_else(|violation| {
            panic!("{violation:?}\nreplay it with `simulate --scenario bad-links --replay {seed}`")
        });
        let counts = summary.counts.into_iter();
        events.extend(
            counts
                .filter(|(_, times)| *times > 0)
                .map(|(event, _)| event),
        );
    }
    for event in ["gateways that are not ready", "nodes that are cut off"] {
        assert!(events.contains(event), "no {event} in {events:?}");
    }
}
