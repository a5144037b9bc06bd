//! Decides where each relation is stored: in some columns of a node's table, or in a factor of its
//! own.

use std::collections::BTreeSet;
use std::sync::Arc;

use skewproof_query::{Shape, Type, Variable};

use super::{FactorPlan, Home, JoinSource, JoinStep, Ledger, Program, Relation, Variables, slot};
use crate::storage::{TableShape, Width};

/// Gives the next node's operands their tables.
pub(super) fn store_operands(
    program: &mut Program,
    members: &[usize],
    bound: &Variables,
) -> Vec<JoinSource> {
    let Program {
        relations,
        tables,
        nodes,
        ..
    } = program;
    let mut sources: Vec<JoinSource> = Vec::new();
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
                    ..TableShape::default()
                });
                sources.push(JoinSource {
                    table,
                    relations: Vec::new(),
                    slots,
                    entry: JoinStep::default(),
                    counts: Vec::new(),
                    failures: Vec::new(),
                });
                sources.len() - 1
            });
        let shape = &mut tables[sources[source].table];
        relation.home = Home::Operand {
            node: nodes.len(),
            source,
        };
        relation.place = shape.width;
        shape.width = shape.width + relation.stored_width();
        shape.is_removable |= relation.can_shrink;
        sources[source].relations.push(member);
        let count = relation.place.words;
        sources[source]
            .counts
            .push([count, count + relation.layout.count_words() - 1]);
        let extremes = (count + relation.layout.extremes_at()..).zip(&relation.layout.extremes);
        let failures = extremes.filter(|(_, extreme)| extreme.aggregate.is_none());
        (sources[source].failures).push(failures.map(|(at, _)| at).collect());
    }
    for source in &mut sources {
        if source.failures.iter().all(Vec::is_empty) {
            source.failures.clear();
        }
    }
    sources
}

/// Makes factors of the relations that no node joins. `keys` are the variables of the view's keys.
pub(super) fn store_factors(
    program: &mut Program,
    root: usize,
    sides: &[usize],
    keys: &[Variable],
) {
    let columns: Variables = program.relations[root].keys.iter().copied().collect();
    program.key_columns = keys
        .iter()
        .map(|&variable| slot(&columns, variable))
        .collect();
    for (index, number) in std::iter::once(root)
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
            .map_or(0, |root| root.shape.lookup(columns.clone()));
        program.factors.push(FactorPlan {
            relation: number,
            shape: TableShape {
                width: relation.place + relation.stored_width(),
                is_removable: relation.can_shrink,
                ..relation.delta_shape()
            },
            columns,
            lookup,
        });
    }
    // COUNT(DISTINCT) makes the root factor's keys finer than groups, which readers must gather.
    let group: BTreeSet<_> = program.key_columns[..program.view.group_keys]
        .iter()
        .copied()
        .collect();
    if !group.is_empty() && group.len() < columns.len() && program.view.shape != Shape::Ordered {
        program.factors[0]
            .shape
            .lookup(group.iter().copied().collect());
    }
    // A view that groups by a time and by more holds series, which are read by their other keys.
    let types = &program.relations[root].types;
    let is_time = |column: &usize| types[*column].is_timestamp() || types[*column] == Type::Date;
    let series = Vec::from_iter(group.iter().copied().filter(|column| !is_time(column)));
    if program.view.shape == Shape::Grouped && (1..group.len()).contains(&series.len()) {
        program.factors[0].shape.lookup(series);
    }
}

/// The rows of an alias's input. Their `place` is where the sum of that input lies in a stored row.
pub(super) fn inputs_of(program: &Program, alias: usize) -> Arc<Relation> {
    let mut input = Relation::clone(&program.relations[alias]);
    if let Ledger::Weights { .. } = input.ledger {
        input.place = input.place + input.layout.width();
        input.layout = input.layout.weights();
    }
    for range in program.view.ranges_of(alias) {
        let column = input.variables();
        input.keys.insert(column, range.variable);
        input.types.insert(column, program.types[range.variable]);
    }
    Arc::new(input)
}
