//! The cluster and the size of the work that a seed stands for.

use std::sync::Arc;
use std::time::Duration;

use skewproof_control::Role;
use skewproof_coordinator::Policy;
use skewproof_hypercube::{ByTraffic, Partitioning, Shuffle};
use skewproof_log::Partitions;

use crate::mixed::Feature;
use crate::oracle::input::Input;
use crate::random::Random;

#[derive(Clone, Debug)]
pub struct Setup {
    pub nodes: [(Role, usize); 4],
    /// How many workers each worker process runs. It draws one of these whenever it starts.
    pub worker_threads: &'static [u16],
    pub partitions: Partitions,
    /// The largest object of a checkpoint. Small ones give small blobs several stripes.
    pub shard_bytes: usize,
    pub policy: Policy,
    /// How long clients work and faults strike.
    pub duration: Duration,
    /// Whether one stream has enough keys to fill several pages of a cell.
    pub bulky: bool,
    /// The memory past which a worker freezes rows.
    pub hot_bytes: Option<u64>,
    /// The memory at which it suspends a view, or has input refused.
    pub memory_limit: Option<u64>,
    /// Whether views keep recent ranges.
    pub ranges: bool,
    /// Whether views read other views.
    pub chains: bool,
    /// Whether some of the inputs of views are unions.
    pub unions: bool,
    /// Whether every view has a sink.
    pub sinks: bool,
    /// Whether columns come and go.
    pub altering: bool,
    /// What each of the three names that producers send to stands for.
    pub inputs: [Input; 3],
    /// What a mixed run has drawn.
    pub features: Vec<Feature>,
}

impl Setup {
    pub fn draw(random: &Random) -> Self {
        Self {
            nodes: [
                (Role::Coordinator, random.pick(&[1, 2, 2, 3])),
                (Role::Router, random.pick(&[1, 2, 2, 3])),
                (Role::Worker, random.pick(&[1, 2, 3, 3, 4, 6])),
                (Role::Gateway, random.pick(&[1, 2, 2])),
            ],
            worker_threads: &[1],
            partitions: Partitions {
                input: random.within(1..5),
            },
            shard_bytes: [96, 1024, 512 << 10][random.within(0..3_u32) as usize],
            policy: Policy {
                partitioning: match random.within(0..6) {
                    0 => Partitioning::Hash(None),
                    1 => Partitioning::Static,
                    _ => Partitioning::SkewAware,
                },
                cut_interval: random.chance(0.7).then(|| random.millis(10..150)),
                checkpoint_interval: Duration::from_millis(random.pick(&[100, 400, 1500, 10_000])),
                replanning: match random.chance(0.7) {
                    true => Arc::new(Shuffle(random.millis(100..1500))),
                    false => Arc::new(ByTraffic),
                },
                entries_between_snapshots: random.pick(&[8, 32, 128, 2048]),
                longest_repartition: Duration::from_micros(random.pick(&[1, 400_000, 400_000])),
                sheds_from_rows: 0,
                ..Policy::default()
            },
            // A few runs outlast the cluster's longest timeouts.
            duration: random.millis(6000..14_000) * if random.chance(0.05) { 8 } else { 1 },
            bulky: random.chance(0.02),
            hot_bytes: None,
            memory_limit: None,
            ranges: false,
            chains: false,
            unions: false,
            sinks: false,
            altering: false,
            inputs: [Input::Stream(None); 3],
            features: Vec::new(),
        }
    }
}
