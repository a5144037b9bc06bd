//! Histories in which records leave, and in which a deletion may overtake its insertion.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::prelude::*;
use skewproof_join::{Cell, HeavyPolicy, Inputs, Program, Reading};
use skewproof_query::{Row, View};

use crate::shadows::Shadows;
use crate::{Run, deliver, draw, heavy, naive, read_all};

/// The same view, with the chosen aliases signed.
pub fn signed(select: &str, mut is_signed: impl FnMut(usize) -> bool) -> Arc<View> {
    let mut view = View::clone(&draw::view(select));
    for (index, alias) in view.aliases.iter_mut().enumerate() {
        Arc::make_mut(&mut alias.stream).is_signed = is_signed(index);
    }
    Arc::new(view)
}

/// At least one alias is signed, and often not all.
pub fn mixed(rng: &mut StdRng, select: &str) -> Arc<View> {
    let sure = rng.random_range(0..draw::view(select).aliases.len());
    let mut view = signed(select, |alias| alias == sure || rng.random_bool(0.6));
    // Weights have two widths.
    let aliases = Arc::make_mut(&mut view).aliases.iter_mut();
    for alias in aliases.skip(select.len() % 2).step_by(2) {
        Arc::make_mut(&mut alias.stream).has_small_weights = alias.stream.is_signed;
    }
    view
}

pub fn project(program: &Program, alias: usize, changes: &[(Row, i64)]) -> Inputs {
    let stream = &program.view().aliases[alias].stream;
    let (records, weights): (Vec<_>, Vec<_>) = changes.iter().cloned().unzip();
    let batch = draw::batch(stream, &records);
    match stream.is_signed {
        true => program.project_signed(alias, &batch, &weights),
        false => program.project(alias, &[batch]),
    }
}

/// A run, with everything that its cell has been sent.
pub struct Churn {
    pub run: Run,
    pub history: Vec<Inputs>,
    /// Present if the cell may have any.
    pub shadows: Option<Shadows>,
}

impl Churn {
    pub fn new(rng: StdRng, view: Arc<View>, policy: HeavyPolicy) -> Self {
        let (run, history) = (Run::with_policy(rng, view, policy), Vec::new());
        Self {
            run,
            history,
            shadows: None,
        }
    }

    /// Draws one alias's changes, and applies them to the reference's records.
    fn draw(&mut self, alias: usize, max_records: usize, domain: i64) -> Vec<(Row, i64)> {
        let (rng, view) = (&mut self.run.rng, &self.run.view);
        let (stream, held) = (&view.aliases[alias].stream, &mut self.run.records[alias]);
        let mut changes = Vec::new();
        for _ in 0..rng.random_range(0..=max_records) {
            let mut record = draw::record(rng, stream, domain);
            self.run.clock.stamp(rng, &mut record);
            let copies = 1 + usize::from(stream.is_signed && rng.random_bool(0.1));
            held.extend(vec![record.clone(); copies]);
            changes.push((record, copies as i64));
        }
        let share = [0.0, 0.05, 0.1, 0.1, 0.2, 0.2, 0.5, 1.0][rng.random_range(0..8)];
        let is_leaving = |_: &mut Row| stream.is_signed && rng.random_bool(share);
        for mut record in Vec::from_iter(held.extract_if(.., is_leaving)) {
            changes.push((record.clone(), -1));
            if rng.random_bool(0.4) {
                let column = rng.random_range(0..record.len());
                record[column] = draw::record(rng, stream, domain).swap_remove(column);
                held.push(record.clone());
                changes.push((record, 1));
            }
        }
        changes
    }

    /// Adds one version's changes to the history, in any order.
    pub fn draw_version(&mut self, max_records: usize, domain: i64) {
        let (program, mut pieces) = (Arc::clone(self.run.cell.program()), Vec::new());
        for alias in 0..self.run.view.aliases.len() {
            let mut changes = self.draw(alias, max_records, domain);
            changes.shuffle(&mut self.run.rng);
            let (first, second) = changes.split_at(self.run.rng.random_range(0..=changes.len()));
            pieces.extend([first, second].map(|changes| project(&program, alias, changes)));
        }
        pieces.shuffle(&mut self.run.rng);
        self.history.extend(pieces);
    }

    fn change(&mut self, max_records: usize, domain: i64) {
        let first = self.history.len();
        self.draw_version(max_records, domain);
        for inputs in &self.history[first..] {
            deliver(&mut self.run.rng, inputs, &mut self.run.cell);
            self.run.frost.visit(&mut self.run.cell);
        }
    }

    /// A reader that looks only at what is listed as changed must miss no difference.
    fn check_changes(&mut self) {
        let (rng, answers) = (&mut self.run.rng, &self.run.answers);
        let mut versions = answers.keys().copied().choose_multiple(rng, 2);
        versions.sort_unstable();
        let [old, new] = versions[..] else { return };
        let [before, after] = [old, new].map(|version| &answers[&version].entries);
        let [old, new] = [old, new].map(|version| self.run.cell.at(version).expect("retained"));
        if self.shadows.is_some() && new.earlier(old.version()).is_none() {
            return;
        }
        let mut ids = new.changed_ids(old);
        for side in 1..new.factors() {
            let rows = Vec::from_iter(new.changed_rows(side, old));
            new.ids_under(side, &rows, |_, id| ids.push(id));
            new.frozen_ids_under(side, &rows, |_, _| true, |_, id| ids.push(id));
        }
        for key in new.heavy_keys() {
            if key.at(old).is_none_or(|then| key.has_changed_since(then)) {
                ids.extend(key.ids());
            }
        }
        let mut listed = BTreeSet::new();
        for id in ids {
            let keys = [old, new].map(|reading| key_of(reading, id));
            assert!(
                keys.contains(&None) || keys[0] == keys[1],
                "an id has two keys"
            );
            listed.extend(keys.into_iter().flatten());
        }
        for key in before.keys().chain(after.keys()) {
            assert!(before.get(key) == after.get(key) || listed.contains(key));
        }
    }

    /// Builds a cell from the whole history in another order, with seals while counts are negative.
    /// Halfway, the build is itself copied to a new cell.
    fn check_build(&mut self) {
        let (rng, cell) = (&mut self.run.rng, &self.run.cell);
        let new = || Cell::with_policy(Arc::clone(cell.program()), self.run.policy);
        let (mut built, end) = (new(), self.history.len() as u64);
        self.history.shuffle(rng);
        for (version, inputs) in (1..).zip(&self.history) {
            built.insert(inputs);
            self.run.frost.visit(&mut built);
            built.expire(self.run.clock.now - (end - version) as i64 * 300_000);
            built.seal(version);
            built.retain(version, &[]);
            if version == end / 2 {
                for page in std::mem::replace(&mut built, new()).snapshot() {
                    deliver(rng, &page.inputs(), &mut built);
                }
            }
        }
        let answer = self.run.answer();
        assert_eq!(read_all(built.at(end).expect("sealed")), answer, "built");
    }

    /// Takes out every record that can leave. If all can, the cell must store nothing.
    fn check_emptying(&mut self, version: u64) {
        let (cell, view) = (&mut self.run.cell, &self.run.view);
        for (alias, held) in self.run.records.iter_mut().enumerate() {
            if view.aliases[alias].stream.is_signed {
                let changes = Vec::from_iter(held.drain(..).map(|record| (record, -1)));
                cell.insert(&project(&Arc::clone(cell.program()), alias, &changes));
            }
        }
        for version in version..version + 4 {
            cell.seal(version);
            cell.retain(version, &[]);
        }
        let answer = naive::answer(view, &self.run.clock.in_range(&self.run.records));
        assert_eq!(read_all(cell.at(version + 3).expect("sealed")), answer);
        if view.aliases.iter().all(|alias| alias.stream.is_signed) {
            assert_eq!(cell.stored_rows(), 0);
        }
    }

    pub fn play(&mut self, versions: u64, max_records: usize, domain: i64) -> Coverage {
        let mut coverage = Coverage::default();
        for version in 1..=versions {
            let now = self.run.clock.advance(&mut self.run.rng);
            let has_new_cell = self.work_on_shadow(version);
            self.run.cell.expire(now);
            self.change(max_records, domain);
            self.run.check_versions();
            self.run.check_rankings();
            self.run.seal(version);
            if has_new_cell {
                self.run.searches.iter_mut().for_each(|it| it.restart());
            }
            self.check_changes();
            if let Some(reading) = self.run.cell.at(version) {
                coverage.entries |= !self.run.answers[&version].entries.is_empty();
                coverage.heavy_keys |= reading.heavy_keys().next().is_some();
            }
        }
        self.run.check_versions();
        self.run.check_checkpoint();
        self.check_build();
        self.check_emptying(versions + 1);
        coverage
    }
}

/// What some version of a run had.
#[derive(Default)]
pub struct Coverage {
    pub entries: bool,
    heavy_keys: bool,
}

fn key_of(reading: Reading<'_>, id: u32) -> Option<Row> {
    let mut key = None;
    reading.entries(&[id], |entry| key = Some(entry.key()));
    key
}

#[test]
fn random_views_with_deletions_agree_with_nested_loops() {
    let seeds = std::env::var("SEEDS").map_or(2500, |seeds| seeds.parse().expect("a number"));
    let (mut with_entries, mut with_heavy_keys) = (0, 0);
    for seed in 0..seeds {
        let mut rng = StdRng::seed_from_u64(seed);
        let select = draw::select(&mut rng, if seed % 8 == 0 { 6 } else { 4 });
        println!("seed {seed}: {select}");
        let view = mixed(&mut rng, &select);
        let max_records = [12, 7, 4, 3, 2, 2][view.aliases.len() - 1];
        let domain = if view.aliases.len() > 3 { 2 } else { 3 };
        let policy = heavy::policy(&mut rng);
        let coverage = Churn::new(rng, view, policy).play(10, max_records, domain);
        with_entries += u64::from(coverage.entries);
        with_heavy_keys += u64::from(coverage.heavy_keys);
    }
    assert!(with_entries * 5 > seeds * 4, "{with_entries}");
    assert!(with_heavy_keys * 20 > seeds, "{with_heavy_keys}");
}

#[test]
fn heavy_keys_gain_and_lose_rows_of_every_operand() {
    for select in heavy::SELECTS {
        let mut with_heavy_keys = 0;
        for seed in 0..30 {
            println!("seed {seed}: {select}");
            let mut rng = StdRng::seed_from_u64(seed);
            let (view, policy) = (mixed(&mut rng, select), heavy::policy(&mut rng));
            with_heavy_keys += u64::from(Churn::new(rng, view, policy).play(24, 5, 3).heavy_keys);
        }
        assert!(with_heavy_keys > 0, "{select}");
    }
}

#[test]
fn failures_leave_with_their_records() {
    for (select, seed) in crate::FAILING_SELECTS
        .iter()
        .flat_map(|it| [it; 15])
        .zip(0..)
    {
        println!("seed {seed}: {select}");
        let mut rng = StdRng::seed_from_u64(seed);
        let view = mixed(&mut rng, select);
        Churn::new(rng, view, HeavyPolicy::default()).play(10, 4, 3);
    }
}

/// Groups of hundreds of terms, tables of several pages, and cached intersections.
#[test]
fn large_tables_with_deletions_agree_with_nested_loops() {
    let cases = [
        (
            "SELECT c / 1000, MAX(a) o, MIN(t), MAX(n), SUM(d) FROM s0 GROUP BY 1",
            4000,
            3000,
        ),
        (
            "SELECT a, b, t, SUM(n), MAX(d) FROM s0 GROUP BY a, b, t",
            4000,
            3000,
        ),
        (
            "SELECT x.t, MAX(x.d), MIN(y.n) o, MIN(y.t) FROM s0 x, s1 y WHERE x.a = y.a GROUP BY 1",
            300,
            90,
        ),
        (
            "SELECT x.a, MAX(y.c + z.c) FROM s0 x, s0 y, s0 z \
             WHERE x.b = y.a AND y.b = z.a AND z.b = x.a GROUP BY 1",
            60,
            8,
        ),
    ];
    for (seed, (select, max_records, domain)) in (0..).zip(cases) {
        let (rng, view) = (StdRng::seed_from_u64(seed), signed(select, |_| true));
        let mut churn = Churn::new(rng, view, HeavyPolicy::default());
        assert!(churn.play(8, max_records, domain).entries);
    }
}
