//! Random views, records and histories, checked against nested loops.

mod draw;
mod edges;
mod naive;
mod search;

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use naive::Answer;
use rand::prelude::*;
use search::Search;
use skewproof_aggregate::Partial;
use skewproof_join::{Cell, Entry, Inputs, Page, Program, Projector, Ranked, Ranking, Reading};
use skewproof_query::{Row, Value, View};

type Visit<'a> = &'a mut dyn FnMut(Entry<'_>) -> ControlFlow<()>;

fn collect(read: impl FnOnce(Visit<'_>)) -> BTreeMap<Row, Partial> {
    let mut entries = BTreeMap::new();
    read(&mut |entry| {
        assert!(
            entries.insert(entry.key(), entry.partial()).is_none(),
            "an entry came twice"
        );
        ControlFlow::Continue(())
    });
    entries
}

fn read_all(reading: Reading<'_>) -> Answer {
    Answer {
        entries: collect(|visit| reading.scan(&[], visit)),
        failure: reading.failure().cloned(),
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
        for (variable, _) in &cell.program().view().aliases[inputs.alias()].bindings {
            let sent = piece
                .iter()
                .map(|&row| inputs.value(row as usize, *variable).fingerprint());
            let (mut sent, mut received): (Vec<_>, _) =
                (sent.collect(), decoded.fingerprints(*variable));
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
    checkpoint: BTreeMap<(usize, u32), Page>,
    checkpointed: Option<(u64, Answer)>,
    searches: Vec<Search>,
}

impl Run {
    fn new(mut rng: StdRng, view: Arc<View>) -> Self {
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
            cell: Cell::new(Program::new(Arc::clone(&view))),
            records: vec![Vec::new(); view.aliases.len()],
            answers: BTreeMap::new(),
            pinned: Vec::new(),
            checkpoint: BTreeMap::new(),
            checkpointed: None,
            rng,
            view,
        }
    }

    fn insert(&mut self, most_records: usize, domain: i64) {
        let mut aliases: Vec<_> = (0..self.view.aliases.len()).collect();
        aliases.shuffle(&mut self.rng);
        for alias in aliases {
            let stream = &self.view.aliases[alias].stream;
            let count = self.rng.random_range(0..=most_records);
            let records: Vec<_> = (0..count)
                .map(|_| draw::record(&mut self.rng, stream, domain))
                .collect();
            let (first, second) = records.split_at(self.rng.random_range(0..=count));
            let batches = [draw::batch(stream, first), draw::batch(stream, second)];
            let (program, mut portions) = (self.cell.program().clone(), Vec::new());
            let portion_rows = self.rng.random_range(1..=2 * count + 1);
            let mut projector = Projector::new(&program, alias, count, portion_rows);
            for batch in &batches {
                projector.push(batch, |portion| portions.push(portion));
            }
            portions.push(projector.finish());
            for portion in &portions {
                deliver(&mut self.rng, portion, &mut self.cell);
            }
            self.records[alias].extend(records);
        }
    }

    fn seal(&mut self, version: u64) {
        self.cell.seal(version);
        let answer = naive::answer(&self.view, &self.records);
        if self.rng.random_bool(0.4) {
            let since = self
                .checkpointed
                .replace((version, answer.clone()))
                .map_or(0, |(since, _)| since);
            for page in self
                .cell
                .snapshot()
                .into_iter()
                .filter(|page| page.changed_at() > since)
            {
                assert!(page.changed_at() <= version);
                self.checkpoint.insert((page.alias(), page.number()), page);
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
        let Some((_, answer)) = &self.checkpointed else {
            return;
        };
        let mut pages: Vec<_> = self.checkpoint.values().collect();
        pages.shuffle(&mut self.rng);
        let mut restored = Cell::new(Arc::clone(self.cell.program()));
        for page in pages {
            deliver(&mut self.rng, &page.inputs(), &mut restored);
        }
        restored.seal(1);
        assert_eq!(
            read_all(restored.at(1).expect("just sealed")),
            *answer,
            "restored"
        );
    }

    /// Says whether the view ended with any entries.
    fn play(mut self, versions: usize, most_records: usize, domain: i64) -> bool {
        let mut version = 0;
        for _ in 0..versions {
            self.insert(most_records, domain);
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

#[test]
fn random_views_agree_with_nested_loops() {
    let seeds = std::env::var("SEEDS").map_or(3000, |seeds| seeds.parse().expect("a number"));
    let mut with_entries = 0;
    for seed in 0..seeds {
        let mut rng = StdRng::seed_from_u64(seed);
        let select = draw::select(&mut rng, if seed % 4 == 0 { 8 } else { 4 });
        println!("seed {seed}: {select}");
        let view = draw::view(&select);
        let most_records = [12, 6, 3, 2]
            .get(view.aliases.len() - 1)
            .copied()
            .unwrap_or(1);
        let domain = if view.aliases.len() > 4 {
            2
        } else {
            rng.random_range(2..5)
        };
        with_entries += u64::from(Run::new(rng, view).play(9, most_records, domain));
    }
    assert!(
        with_entries * 4 > seeds * 3,
        "only {with_entries} views had entries"
    );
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
    for (seed, (select, most_records, domain)) in (0..).zip(cases) {
        assert!(
            Run::new(StdRng::seed_from_u64(seed), draw::view(select)).play(5, most_records, domain)
        );
    }
}
