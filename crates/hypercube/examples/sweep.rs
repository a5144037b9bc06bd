//! Counts changes of plan and the imbalance that results, to compare the planner's settings.

#[allow(dead_code)]
#[path = "../tests/model/mod.rs"]
mod model;

use model::{
    Cluster,
    feeds::{self, Skew, View},
};
use skewproof_hypercube::Partitioning;

fn main() {
    let run = |view, skew| {
        let mut cluster = Cluster::new(feeds::corvane(view, skew), 200, Partitioning::SkewAware, 1);
        let mut worst: f64 = 0.0;
        for shift in 1..12 {
            cluster.run_until(shift * 10_000 + 2500);
            worst = worst.max(cluster.figures().imbalance);
        }
        cluster.run_until(119_750);
        format!(
            "{} / {worst:.2} / {}",
            cluster.moves.len(),
            cluster.plan.hot_values()
        )
    };
    let cells = std::thread::scope(|scope| {
        let mut runs = Vec::new();
        for skew in [Skew::Corvane, Skew::Flapping] {
            runs.extend(
                [View::Peaks, View::TaskPeaks].map(|view| scope.spawn(move || run(view, skew))),
            );
        }
        runs.into_iter()
            .flat_map(|run| run.join())
            .collect::<Vec<_>>()
    });
    println!("| {} |", cells.join(" | "));
}
