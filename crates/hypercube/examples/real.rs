//! The planner on the benchmark's feeds, projected and combined as routers do.
use skewproof_feed::{Feed, Settings, Variant};
use skewproof_hypercube::*;
use skewproof_join::Program;
use skewproof_query::Catalog;

fn run(variant: Variant, name: &str, workers: usize, rate: u64, seed: u64) -> String {
    let feed = Feed::new(Settings {
        variant,
        shift_every: 10,
        seed,
        rate,
        ..Default::default()
    });
    let mut catalog = Catalog::default();
    catalog.apply_all(variant.schema()).expect("schema");
    let view = catalog.view(name).expect("view").clone();
    let graph = JoinGraph {
        variables: view.variables.iter().map(|v| v.name.clone()).collect(),
        aliases: view
            .aliases
            .iter()
            .map(|a| a.bindings.iter().map(|b| b.0).collect())
            .collect(),
        grouped: view
            .keys
            .iter()
            .take(view.group_keys)
            .filter_map(|k| k.as_column())
            .collect(),
    };
    let program = Program::new(view.clone());
    let mut planner = Planner::new(graph.clone(), Partitioning::SkewAware);
    let mut plan = planner.initial(workers);
    let (mut text, mut moves, mut times) = (String::new(), Vec::new(), Vec::new());
    let mut received = vec![0usize; workers];
    for tick in 0..120u64 {
        let routes = Routes::new(&graph, &plan);
        let mut traffic = vec![Traffic::new(&graph); 4];
        let mut out = vec![Vec::new(); workers];
        for part in 0..40 {
            let from = tick * 250_000 + part * 6250;
            for (a, alias) in view.aliases.iter().enumerate() {
                let stream = feed
                    .streams()
                    .iter()
                    .position(|s| s.name == alias.stream.name)
                    .expect("stream");
                let inputs = program.project(a, &[feed.between(stream, from..from + 6250)]);
                let prints: Vec<_> = graph.aliases[a]
                    .iter()
                    .map(|&v| inputs.fingerprints(v))
                    .collect();
                routes.route(a, inputs.len(), &prints, &mut out);
                traffic[part as usize % 4].observe(a, inputs.len(), &prints, &|r, v| {
                    inputs.value(r, v).to_string()
                });
            }
        }
        let now = tick * 250 + 250;
        if now % 10_000 > 2000 || now % 10_000 == 0 {
            received
                .iter_mut()
                .zip(&out)
                .for_each(|(n, rows)| *n += rows.len());
        }
        if now % 10_000 == 0 {
            let total = received.iter().sum::<usize>() as f64;
            let most = *received.iter().max().expect("some") as f64;
            text += &format!(
                " {:.2}, {:.2} |",
                most * workers as f64 / total,
                total / 8.0 / rate as f64
            );
            received.fill(0);
        }
        traffic.iter().for_each(|t| planner.observe(now, t));
        let load = CellLoad {
            busy_fraction: 0.0,
            state_bytes: rate / workers as u64 * now.min(2000) / 10,
        };
        let start = cpu();
        let proposal = planner.propose(
            now,
            &Situation {
                plan: &plan,
                workers,
                cells: &vec![load; plan.cells()],
            },
        );
        times.push(cpu() - start);
        if let Some(p) = proposal {
            plan = p.plan;
            moves.push(now as f64 / 1e3);
        }
    }
    times.sort_by(f64::total_cmp);
    format!(
        "| {variant:?} | {name} | {workers} |{text} {moves:?} | {:.2} / {:.1} | {:?} {:?}",
        times[60],
        times[119],
        &plan.explain(&graph)[1..],
        planner
            .heavy_hitters(&plan)
            .iter()
            .filter(|h| h.value.starts_with('#'))
            .count()
    )
}

fn main() {
    use Variant::*;
    let mut runs = vec![
        (ManyToMany, "crossings", 64, 1),
        (Triangles, "triangles", 64, 1),
    ];
    for view in ["peaks", "task_peaks"] {
        runs.extend(
            [
                (Corvane, 200),
                (Corvane, 1000),
                (Uniform, 200),
                (Flapping, 200),
                (Narrow, 64),
                (OneTask, 64),
                (Roaming, 64),
                (Many, 64),
            ]
            .map(|(v, w)| (v, view, w, 1)),
        );
        runs.extend([2, 3, 4].map(|seed| (Corvane, view, 200, seed)));
    }
    std::thread::scope(|s| {
        let all: Vec<_> = runs
            .iter()
            .map(|&(v, n, w, seed)| {
                s.spawn(move || {
                    run(
                        v,
                        n,
                        w,
                        if matches!(v, ManyToMany | Triangles) {
                            200_000
                        } else {
                            2_000_000
                        },
                        seed,
                    )
                })
            })
            .collect();
        all.into_iter()
            .for_each(|h| println!("{}", h.join().expect("ran")));
    });
}

#[allow(unsafe_code)]
fn cpu() -> f64 {
    unsafe extern "C" {
        fn clock_gettime(id: i32, at: *mut [i64; 2]) -> i32;
    }
    let mut at = [0; 2];
    unsafe { clock_gettime(3, &mut at) };
    at[0] as f64 * 1e3 + at[1] as f64 / 1e6
}
