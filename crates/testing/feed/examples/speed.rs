//! How fast one core makes the two main feeds, in batches of 25 ms.

use std::time::Instant;

use skewproof_feed::{Feed, SECOND, Settings, Variant};

fn main() {
    for variant in [Variant::Corvane, Variant::Lifecycle] {
        let feed = Feed::new(Settings {
            variant,
            ..Settings::default()
        });
        let started = Instant::now();
        let mut events = 0;
        for micros in (0..30 * SECOND).step_by(25_000) {
            for stream in 0..feed.streams().len() {
                events += feed.between(stream, micros..micros + 25_000).num_rows();
            }
        }
        let millions = events as f64 / 1e6 / started.elapsed().as_secs_f64();
        println!("{variant:?}: {millions:.1} million events a second");
    }
}
