//! The cluster and the size of the work that a seed stands for.

use std::time::Duration;

use skewproof_cluster::{Policy, Role};
use skewproof_hypercube::Partitioning;
use skewproof_log::Partitions;

use crate::dice::Dice;

#[derive(Clone, Debug)]
pub struct Setup {
    pub nodes: [(Role, usize); 4],
    pub partitions: Partitions,
    pub policy: Policy,
    /// How long clients work and faults strike.
    pub duration: Duration,
    /// Whether one stream has enough keys to fill several pages of a cell.
    pub bulky: bool,
    /// Whether views keep recent ranges.
    pub ranges: bool,
    /// How long the streams' input is kept.
    pub retention: Option<Duration>,
}

impl Setup {
    pub fn draw(dice: &Dice) -> Self {
        Self {
            nodes: [
                (Role::Coordinator, dice.pick(&[1, 2, 2, 3])),
                (Role::Router, dice.pick(&[1, 2, 2, 3])),
                (Role::Worker, dice.pick(&[1, 2, 3, 3, 4, 6])),
                (Role::Gateway, dice.pick(&[1, 2, 2])),
            ],
            partitions: Partitions {
                input: dice.within(1..5),
                checkpoints: dice.within(1..4),
            },
            policy: Policy {
                partitioning: match dice.within(0..6) {
                    0 => Partitioning::Hash(None),
                    1 => Partitioning::Static,
                    _ => Partitioning::SkewAware,
                },
                cut_interval: dice.chance(0.7).then(|| dice.millis(10..150)),
                checkpoint_interval: Duration::from_millis(dice.pick(&[100, 400, 1500, 10_000])),
                shuffle_plans: dice.chance(0.7).then(|| dice.millis(100..1500)),
                entries_between_snapshots: dice.pick(&[8, 32, 128, 2048]),
                longest_amendment: Duration::from_micros(dice.pick(&[1, 400_000, 400_000])),
                ..Policy::default()
            },
            // A few runs outlast the cluster's longest timeouts.
            duration: dice.millis(6000..14_000) * if dice.chance(0.05) { 8 } else { 1 },
            bulky: dice.chance(0.02),
            ranges: false,
            retention: None,
        }
    }
}
