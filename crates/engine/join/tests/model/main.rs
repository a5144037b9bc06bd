//! Random views, records and histories, checked against nested loops.

mod attached;
mod deletions;
mod draw;
mod edges;
mod frost;
mod frozen;
mod heavy;
mod inequalities;
mod naive;
mod numbers;
mod plans;
mod ranges;
mod ranked;
mod sample;
mod saved;
mod saved_segments;
mod search;
mod shadows;
mod signed;
mod signed_edges;

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use frost::Frost;
use naive::Answer;
use rand::prelude::*;
use ranges::Clock;
use search::Search;
use skewproof_aggregate::Partial;
use skewproof_join::{
    Cell, Entry, HeavyPolicy, Inputs, Kept, Layer, Page, PageSlots, Program, Projector, Reading,
    routed_by,
};
use skewproof_query::{Row, Value, View};
use skewproof_serve::ranking::{Ranked, Ranking};

type Visit<'a> = &'a mut dyn FnMut(Entry<'_>) -> ControlFlow<()>;

fn collect(read: impl FnOnce(Visit<'_>)) -> BTreeMap<Row, Partial> {
    let mut entries = BTreeMap::new();
    read(&mut |entry| {
        assert!(
            entries
                .insert(entry.key(), naive::comparable(entry))
                .is_none(),
            "an entry came twice"
        );
        ControlFlow::Continue(())
    });
    entries
}

fn read_all(reading: Reading<'_>) -> Answer {
    Answer {
        entries: collect(|visit| reading.scan(&[], visit)),
        failed: reading.failed_records().cloned().unwrap_or_default(),
    }
}

/// Sends inputs to a cell as routers do: in pieces, as bytes.
fn deliver(rng: &mut StdRng, inputs: &Inputs, cell: &mut Cell) {
    if rng.random_bool(0.3) {
        return cell.insert(inputs);
    }
    let mut rows: Vec<_> = (0..inputs.len() as u32).collect();
    rows.shuffle(rng);
    let (first, second) = rows.split_at(rng.random_range(0..=rows.len()));
    let (is_one_batch, mut parts) = (rng.random_bool(0.5), Vec::new());
    for piece in [first, second] {
        let mut bytes = Vec::new();
        inputs.encode(piece, &mut bytes);
        let decoded = cell
            .program()
            .decode(inputs.alias(), &bytes)
            .expect("its own bytes");
        let seed = &cell.program().view().seed;
        for variable in routed_by(cell.program().view(), inputs.alias()) {
            let sent = piece
                .iter()
                .map(|&row| inputs.value(row as usize, variable).fingerprint(seed));
            let (mut sent, mut received): (Vec<_>, _) =
                (sent.collect(), decoded.fingerprints(variable, seed));
            sent.sort_unstable();
            received.sort_unstable();
            assert_eq!(sent, received);
        }
        if is_one_batch {
            parts.push(bytes);
        } else {
            cell.insert(&decoded);
        }
    }
    let inserted = cell.insert_encoded(inputs.alias(), &parts);
    assert_eq!(inserted, Ok(if is_one_batch { inputs.len() } else { 0 }));
}

/// One cell's life, beside the answers that it should give.
struct Run {
    rng: StdRng,
    view: Arc<View>,
    cell: Cell,
    records: Vec<Vec<Row>>,
    /// The versions that must be readable.
    answers: BTreeMap<u64, Answer>,
    pinned: Vec<u64>,
    /// The latest of every page, replaced only when it says that it changed.
    checkpoint: Checkpoint,
    /// Its version, its time and its answer.
    checkpointed: Option<(u64, i64, Answer)>,
    has_results: bool,
    /// How often the cell has been replaced by an attached one, if it may be.
    attached: Option<attached::Count>,
    clock: Clock,
    searches: Vec<Search>,
    policy: HeavyPolicy,
    frost: Frost,
}

impl Run {
    fn new(rng: StdRng, view: Arc<View>) -> Self {
        Self::with_policy(rng, view, HeavyPolicy::default())
    }

    fn with_policy(mut rng: StdRng, view: Arc<View>, policy: HeavyPolicy) -> Self {
        let ranked = (0..view.aggregates.len())
            .map(Ranked::Aggregate)
            .chain((0..view.keys.len()).map(Ranked::Key));
        let rankings = ranked.flat_map(|by| [by; 2]).map(|by| Ranking {
            by,
            descending: rng.random_bool(0.7),
            nulls_first: rng.random(),
        });
        Self {
            searches: rankings
                .map(|ranking| Search::new(ranking, f64::NEG_INFINITY))
                .collect(),
            cell: Cell::with_policy(Program::new(Arc::clone(&view)), policy),
            policy,
            records: vec![Vec::new(); view.aliases.len()],
            answers: BTreeMap::new(),
            pinned: Vec::new(),
            checkpoint: BTreeMap::new(),
            checkpointed: None,
            has_results: false,
            attached: None,
            clock: Clock::default(),
            frost: Frost::new(rng.clone().random()),
            rng,
            view,
        }
    }

    fn insert(&mut self, max_records: usize, domain: i64) {
        let mut aliases: Vec<_> = (0..self.view.aliases.len()).collect();
        aliases.shuffle(&mut self.rng);
        for alias in aliases {
            let stream = &self.view.aliases[alias].stream;
            let count = self.rng.random_range(0..=max_records);
            let records: Vec<_> = (0..count)
                .map(|_| draw::record(&mut self.rng, stream, domain))
                .collect();
            let (first, second) = records.split_at(self.rng.random_range(0..=count));
            let batches = [draw::batch(stream, first), draw::batch(stream, second)];
            let (program, mut projected) = (self.cell.program().clone(), Vec::new());
            let batch_rows = self.rng.random_range(1..=2 * count + 1);
            let mut projector = Projector::new(&program, alias, count, batch_rows);
            for batch in &batches {
                projector.push(batch, |inputs| projected.push(inputs));
            }
            projected.push(projector.finish());
            for inputs in &projected {
                deliver(&mut self.rng, inputs, &mut self.cell);
                self.frost.visit(&mut self.cell);
            }
            self.records[alias].extend(records);
        }
    }

    /// What the newest version should be.
    fn answer(&self) -> Answer {
        naive::answer(&self.view, &self.clock.in_range(&self.records))
    }

    fn seal(&mut self, version: u64) {
        self.frost.visit(&mut self.cell);
        self.cell.seal(version);
        let answer = self.answer();
        if self.rng.random_bool(0.4) {
            let since = self
                .checkpointed
                .replace((version, self.clock.now, answer.clone()))
                .map_or(0, |(since, ..)| since);
            sample::check(&mut self.cell);
            let mut earlier = std::mem::take(&mut self.checkpoint);
            let results = self.cell.snapshot_results();
            // A checkpoint without results is no base for one with them.
            let since = since * u64::from(self.has_results == results.is_some());
            self.has_results = results.is_some();
            let pages = [self.cell.snapshot(), results.unwrap_or_default()].concat();
            let (written_since, written) = self.cell.take_writes(&pages, version);
            for (mut page, written) in pages.into_iter().zip(written) {
                assert!(page.changed_at() <= version);
                let name = (page.alias(), page.number());
                let mut layers = earlier.remove(&name).filter(|_| since > 0);
                if page.changed_at() > since || since == 0 {
                    let may_patch = layers.is_some() && written_since == Some(since);
                    let written = written.filter(|_| may_patch && !version.is_multiple_of(7));
                    match &written {
                        Some(written) => page.narrow(written),
                        None => layers = None,
                    }
                    if version.is_multiple_of(2) {
                        page.detach();
                    }
                    let layer = page.layer(written, None);
                    layers.get_or_insert_default().push((page, layer));
                }
                self.checkpoint.extend(layers.map(|it| (name, it)));
            }
            if self.has_results && self.attached.is_some() && self.rng.random() {
                self.go_on_attached(version);
            }
        }
        self.answers.insert(version, answer);
        self.pinned.retain(|_| self.rng.random_bool(0.9));
        self.pinned
            .extend(self.rng.random_bool(0.3).then_some(version));
        let from = (version + 1).saturating_sub(self.rng.random_range(0..6));
        self.cell.retain(from, &self.pinned);
        self.answers
            .retain(|version, _| *version >= from || self.pinned.contains(version));
    }

    fn check_versions(&mut self) {
        for (&version, answer) in &self.answers {
            let reading = self.cell.at(version).expect("a retained version");
            assert_eq!(read_all(reading), *answer, "at version {version}");
            let mut fixed = Vec::new();
            if let Some(key) = answer.entries.keys().choose(&mut self.rng) {
                fixed.extend(
                    key.iter()
                        .cloned()
                        .enumerate()
                        .filter(|_| self.rng.random_bool(0.6)),
                );
            }
            let mut slice = answer.entries.clone();
            slice.retain(|key, _| fixed.iter().all(|(index, value)| key[*index] == *value));
            assert_eq!(collect(|visit| reading.scan(&fixed, visit)), slice);
        }
    }

    fn check_rankings(&mut self) {
        let Some((&version, answer)) = self.answers.last_key_value() else {
            return;
        };
        let reading = self.cell.at(version).expect("a retained version");
        for search in &mut self.searches {
            search.advance(&mut self.rng, reading, answer);
        }
    }

    fn check_checkpoint(&mut self) {
        let Some((_, time, answer)) = &self.checkpointed else {
            return;
        };
        let mut pages = saved_pages(&self.checkpoint);
        pages.retain(|(page, _)| page.alias() < self.view.aliases.len());
        pages.shuffle(&mut self.rng);
        let mut restored = Cell::with_policy(Arc::clone(self.cell.program()), self.policy);
        for (page, mut kept) in pages {
            let named = page.frozen().map(|(file, reference)| {
                let again = self
                    .cell
                    .program()
                    .frozen_page(page.alias(), file, &reference);
                again.expect("its own reference")
            });
            deliver(
                &mut self.rng,
                &(named.as_ref().unwrap_or(page).inputs().keeping(&mut kept))
                    .expect("its own layer"),
                &mut restored,
            );
            self.frost.visit(&mut restored);
        }
        restored.expire(*time);
        restored.seal(1);
        assert_eq!(
            read_all(restored.at(1).expect("just sealed")),
            *answer,
            "restored"
        );
    }

    /// Says whether the view ended with any entries.
    fn play(&mut self, versions: usize, max_records: usize, domain: i64) -> bool {
        let mut version = 0;
        for _ in 0..versions {
            self.insert(max_records, domain);
            // What is not sealed yet must not show.
            self.check_versions();
            self.check_rankings();
            version += self.rng.random_range(1..3);
            self.seal(version);
        }
        self.check_versions();
        self.check_checkpoint();
        !naive::answer(&self.view, &self.records).entries.is_empty()
    }
}

/// The layers of each page, oldest first.
type Checkpoint = BTreeMap<(usize, u32), Vec<(Page, Option<Layer>)>>;

/// Every layer, with those of its rows that count.
fn saved_pages(checkpoint: &Checkpoint) -> Vec<(&Page, Kept)> {
    let mut pages = Vec::new();
    for layers in checkpoint.values() {
        let mut replaced = PageSlots::default();
        for (page, layer) in layers.iter().rev() {
            let kept = layer.as_ref().map(|it| it.kept(&mut replaced));
            pages.push((page, kept.unwrap_or_default()));
        }
    }
    pages
}

#[test]
fn random_views_agree_with_nested_loops() {
    let seeds = std::env::var("SEEDS").map_or(3000, |seeds| seeds.parse().expect("a number"));
    let mut with_entries = 0;
    for seed in 0..seeds {
        let mut rng = StdRng::seed_from_u64(seed);
        let select = draw::select(&mut rng, if seed % 4 == 0 { 8 } else { 4 });
        println!("seed {seed}: {select}");
        let view = draw::view(&select);
        let max_records = [12, 6, 3, 2]
            .get(view.aliases.len() - 1)
            .copied()
            .unwrap_or(1);
        let domain = if view.aliases.len() > 4 {
            2
        } else {
            rng.random_range(2..5)
        };
        with_entries += u64::from(Run::new(rng, view).play(9, max_records, domain));
    }
    assert!(
        with_entries * 4 > seeds * 3,
        "only {with_entries} views had entries"
    );
}

/// Every kind of expression fails often here, in stars, chains and cycles, and in several nodes at once.
const FAILING_SELECTS: [&str; 6] = [
    "SELECT a, COUNT(*), SUM(10 / (c - 1)), MAX(t), MIN(b + b) FROM s0 WHERE 6 / (a - 2) < 9 GROUP BY a",
    "SELECT x.a, MAX(x.t), SUM(y.d), MIN(10 / (z.c - 1)) FROM s0 x, s1 y, s2 z \
     WHERE x.a = y.a AND x.b = z.b GROUP BY 1",
    "SELECT x.a, x.t, MAX(x.d), SUM(10 / (y.c - 1)), COUNT(DISTINCT 4 / (x.c - 2)) FROM s0 x, s1 y \
     WHERE x.a = y.a GROUP BY 1, 2",
    "SELECT y.t, COUNT(*), MAX(x.n), SUM(z.c / (y.c - 2)), SUM(1 / (z.c - 2)) AS s FROM s0 x, s1 y, s2 z \
     WHERE x.a = y.a AND y.b = z.b AND x.c / (y.c - 1) < 2 GROUP BY 1",
    "SELECT x.a, x.t, SUM(y.c / (z.c - 1)), MIN(x.c / (w.c - 1)) FROM s0 x, s1 y, s2 z, s1 w \
     WHERE x.a = y.a AND y.b = z.b AND x.b = w.b GROUP BY 1, 2",
    "SELECT x.c / (y.c - 1), MAX(z.d), AVG(1 / (z.c - 1)) FROM s0 x, s0 y, s0 z \
     WHERE x.b = y.a AND y.b = z.a AND z.b / (z.c - 2) = x.a GROUP BY 1",
];

#[test]
fn failed_records_and_combinations_are_left_out_and_counted() {
    for (select, seed) in FAILING_SELECTS
        .iter()
        .flat_map(|select| (0..15).map(move |seed| (select, seed)))
    {
        println!("seed {seed}: {select}");
        Run::new(StdRng::seed_from_u64(seed), draw::view(select)).play(8, 3, 3);
    }
}

/// Large slices and counts, with few changes in each version: here bands and bounds do the work.
#[test]
fn searches_follow_small_changes_to_large_factors() {
    let select = "SELECT x.a, x.t, x.d, COUNT(*), SUM(x.c), MAX(x.n) FROM s0 x, s1 y, s2 z \
                  WHERE x.a = y.a AND x.t = z.t GROUP BY 1, 2, 3";
    for seed in 0..12 {
        let mut run = Run::new(StdRng::seed_from_u64(seed), draw::view(select));
        let stream = Arc::clone(&run.view.aliases[0].stream);
        for _ in 0..600 {
            let mut record = draw::record(&mut run.rng, &stream, 4);
            record[4] = Value::Double(run.rng.random_range(0..40).into());
            run.records[0].push(record);
        }
        let inputs = run
            .cell
            .program()
            .project(0, &[draw::batch(&stream, &run.records[0])]);
        run.cell.insert(&inputs);
        assert!(run.play(60, 2, 4));
    }
}

#[test]
fn tables_of_many_pages_agree_with_nested_loops() {
    let cases = [
        (
            "SELECT a, b, t, SUM(n), MAX(d) FROM s0 GROUP BY a, b, t",
            8000,
            3000,
        ),
        (
            "SELECT x.a, y.t, SUM(x.d), MIN(y.n) FROM s0 x, s1 y WHERE x.a = y.a AND x.b = y.b GROUP BY 1, 2",
            2200,
            90,
        ),
        (
            "SELECT x.a, x.b, COUNT(*), SUM(y.c) FROM s0 x, s1 y WHERE x.a = y.a GROUP BY 1, 2",
            1000,
            90,
        ),
        (
            "SELECT x.a, COUNT(*) FROM s0 x, s0 y, s0 z WHERE x.b = y.a AND y.b = z.a AND z.b = x.a GROUP BY 1",
            200,
            25,
        ),
        (
            "SELECT SUM(x.c) FROM s0 x, s1 y, s2 z WHERE x.b = y.a AND y.b = z.a AND z.b = x.a \
             AND x.d <> y.d AND y.t <> z.t AND z.n <> x.n",
            110,
            4,
        ),
    ];
    for (seed, (select, max_records, domain)) in (0..).zip(cases) {
        assert!(
            Run::new(StdRng::seed_from_u64(seed), draw::view(select)).play(5, max_records, domain)
        );
    }
}
