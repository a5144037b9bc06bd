//! A cell's sample of its rows, against its snapshot.

use std::collections::BTreeSet;

use skewproof_join::{Cell, routed_by};

fn rows(alias: usize, columns: &[Vec<u64>]) -> impl Iterator<Item = (usize, Vec<u64>)> {
    let row = move |at| (alias, columns.iter().map(|it| it[at]).collect());
    (0..columns.first().map_or(0, Vec::len)).map(row)
}

/// Every sampled row must be stored, and have the fingerprints by which a migration would route it.
pub fn check(cell: &mut Cell) {
    let (view, mut stored) = (cell.program().view().clone(), BTreeSet::new());
    for page in cell.snapshot() {
        let (alias, inputs) = (page.alias(), page.inputs());
        let columns = routed_by(&view, alias).map(|it| inputs.fingerprints(it, &view.seed));
        stored.extend(rows(alias, &Vec::from_iter(columns)));
    }
    for wanted in [3, usize::MAX] {
        for (alias, columns) in cell.sample(wanted).aliases.iter().enumerate() {
            assert!(rows(alias, columns).all(|row| stored.contains(&row)));
        }
    }
}
