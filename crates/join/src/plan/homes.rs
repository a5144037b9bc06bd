//! Gives each relation its home: a place in the rows of a node's table, or a factor of its own.

use std::collections::BTreeSet;
use std::sync::Arc;

use skewproof_query::Variable;

use super::{FactorPlan, Home, Program, Source, Step, Variables, slot};
use crate::storage::{TableShape, Width};

/// Gives the next node's operands their tables.
pub(super) fn store_operands(
    program: &mut Program,
    members: &[usize],
    bound: &Variables,
) -> Vec<Source> {
    let Program {
        relations,
        tables,
        nodes,
        ..
    } = program;
    let mut sources: Vec<Source> = Vec::new();
    for &member in members {
        let relation = Arc::make_mut(&mut relations[member]);
        let slots: Vec<_> = relation
            .keys
            .iter()
            .map(|&variable| slot(bound, variable))
            .collect();
        let source = sources
            .iter()
            .position(|source| source.slots == slots)
            .unwrap_or_else(|| {
                let (table, keys) = (tables.len(), slots.len());
                tables.push(TableShape {
                    keys,
                    width: Width::of_words(keys),
                    lookups: Vec::new(),
                });
                sources.push(Source {
                    table,
                    relations: Vec::new(),
                    slots,
                    entry: Step::default(),
                    counts: Vec::new(),
                });
                sources.len() - 1
            });
        let shape = &mut tables[sources[source].table];
        relation.home = Home::Operand {
            node: nodes.len(),
            source,
        };
        relation.place = shape.width;
        shape.width = shape.width + relation.layout.width();
        sources[source].relations.push(member);
        let count = relation.place.words;
        sources[source]
            .counts
            .push([count, count + relation.layout.count_words() - 1]);
    }
    sources
}

/// Makes factors of the relations that no node joins. `keys` are the variables of the view's keys.
pub(super) fn store_factors(
    program: &mut Program,
    spine: usize,
    sides: &[usize],
    keys: &[Variable],
) {
    let columns: Variables = program.relations[spine].keys.iter().copied().collect();
    program.key_columns = keys
        .iter()
        .map(|&variable| slot(&columns, variable))
        .collect();
    for (index, number) in std::iter::once(spine)
        .chain(sides.iter().copied())
        .enumerate()
    {
        let relation = Arc::make_mut(&mut program.relations[number]);
        relation.home = Home::Factor(index);
        let columns: Vec<_> = relation
            .keys
            .iter()
            .map(|&variable| slot(&columns, variable))
            .collect();
        let lookup = program
            .factors
            .first_mut()
            .map_or(0, |spine| spine.shape.lookup(columns.clone()));
        program.factors.push(FactorPlan {
            relation: number,
            shape: relation.delta_shape(),
            columns,
            lookup,
        });
    }
    // COUNT(DISTINCT) makes the spine's keys finer than groups, which readers must gather.
    let group: BTreeSet<_> = program.key_columns[..program.view.group_keys]
        .iter()
        .copied()
        .collect();
    if !group.is_empty() && group.len() < columns.len() {
        program.factors[0].shape.lookup(group.into_iter().collect());
    }
}
