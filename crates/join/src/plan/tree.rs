//! Chooses the tree, by eliminating the variables that are not keys of the view.
//!
//! A variable is eliminated by a node that joins every relation that has it. That is done only
//! where the result is no larger than one operand times the view's keys, which holds for every
//! acyclic part of a query. What then remains of a cycle becomes one node, which stores no
//! intermediate result. Last, relations whose keys lie within another's are left apart as sides.

use std::sync::Arc;

use skewproof_query::{Argument, Expr, Variable, View};

use super::{Expressions, Home, Node, Program, Relation, Variables, homes, order, slot, star};
use crate::payload::Layout;
use crate::storage::Width;

/// An expression across aliases that no node evaluates yet.
struct Pending {
    role: Role,
    reads: Variables,
    can_fail: bool,
}

#[derive(Clone, Copy)]
enum Role {
    Condition(usize),
    /// A key of the view, and the variable made for it.
    Key(usize, Variable),
    Aggregate(usize),
}

struct Builder {
    program: Program,
    /// The relations that are no node's operand yet.
    open: Vec<usize>,
    pending: Vec<Pending>,
    /// The variable behind each of the view's keys.
    keys: Vec<Variable>,
}

pub(super) fn compile(view: Arc<View>) -> Program {
    let mut builder = Builder::new(&view);
    while let Some(members) = builder.cheapest_elimination().or_else(|| builder.cycle()) {
        builder.join(&members, false);
    }
    builder.finish()
}

impl Builder {
    fn new(view: &Arc<View>) -> Self {
        let program = Program {
            view: Arc::clone(view),
            types: view.variables.iter().map(|variable| variable.ty).collect(),
            relations: Vec::new(),
            nodes: Vec::new(),
            tables: Vec::new(),
            factors: Vec::new(),
            key_columns: Vec::new(),
        };
        let mut builder = Self {
            program,
            open: Vec::new(),
            pending: Vec::new(),
            keys: Vec::new(),
        };
        for (index, alias) in view.aliases.iter().enumerate() {
            let is_local = |aggregate: &usize| matches!(view.aggregates[*aggregate].argument, Argument::Local { alias, .. } if alias == index);
            let local: Vec<_> = (0..view.aggregates.len()).filter(is_local).collect();
            let keys = alias
                .bindings
                .iter()
                .map(|(variable, _)| *variable)
                .collect();
            builder.add_relation(keys, Layout::of(view, &local, false));
        }
        for (index, condition) in view.conditions.iter().enumerate() {
            builder.defer(Role::Condition(index), condition);
        }
        for (index, key) in view.keys.iter().enumerate() {
            let variable = key.as_column().unwrap_or_else(|| {
                let variable = builder.program.types.len();
                builder.program.types.push(key.ty());
                builder.defer(Role::Key(index, variable), key);
                variable
            });
            builder.keys.push(variable);
        }
        for (index, aggregate) in view.aggregates.iter().enumerate() {
            if let Argument::Across(expr) = &aggregate.argument {
                builder.defer(Role::Aggregate(index), expr);
            }
        }
        builder
    }

    fn defer(&mut self, role: Role, expr: &Expr) {
        let reads = expr.columns().into_iter().collect();
        self.pending.push(Pending {
            role,
            reads,
            can_fail: expr.can_fail(),
        });
    }

    fn add_relation(&mut self, keys: Vec<Variable>, layout: Layout) -> usize {
        let relation = self.program.relations.len();
        self.program.relations.push(Arc::new(Relation {
            types: keys
                .iter()
                .map(|&variable| self.program.types[variable])
                .collect(),
            place: Width::of_words(keys.len()),
            home: Home::Factor(0),
            keys,
            layout,
        }));
        self.open.push(relation);
        relation
    }

    fn variables(&self, relations: &[usize]) -> Variables {
        relations
            .iter()
            .flat_map(|&relation| &self.program.relations[relation].keys)
            .copied()
            .collect()
    }

    fn without_keys(&self, variables: &Variables) -> Variables {
        variables
            .iter()
            .copied()
            .filter(|variable| !self.keys.contains(variable))
            .collect()
    }

    fn open_where(&self, test: impl Fn(usize, &Variables) -> bool) -> Vec<usize> {
        self.open
            .iter()
            .copied()
            .filter(|&relation| test(relation, &self.variables(&[relation])))
            .collect()
    }

    fn one_covers(&self, relations: &[usize], variables: &Variables) -> bool {
        relations
            .iter()
            .any(|&relation| variables.is_subset(&self.variables(&[relation])))
    }

    /// The variables of a join of `members` that something above it needs.
    fn needed(&self, members: &[usize]) -> Variables {
        let bound = self.variables(members);
        let mut needed =
            self.variables(&self.open_where(|relation, _| !members.contains(&relation)));
        let waiting = self
            .pending
            .iter()
            .filter(|pending| !pending.reads.is_subset(&bound));
        needed.extend(waiting.flat_map(|pending| &pending.reads).chain(&self.keys));
        &needed & &bound
    }

    /// Adds the relations that close a cycle through `members`: they can only shrink its join.
    fn with_chords(&self, members: &[usize]) -> Vec<usize> {
        let bound = self.variables(members);
        self.open_where(|relation, keys| {
            members.contains(&relation)
                || (keys.is_subset(&bound) && !self.one_covers(members, keys))
        })
    }

    fn cheapest_elimination(&self) -> Option<Vec<usize>> {
        let variables = self.without_keys(&self.variables(&self.open));
        let possible = variables.into_iter().filter_map(|variable| {
            let members = self.with_chords(&self.open_where(|_, keys| keys.contains(&variable)));
            let left = self.without_keys(&self.needed(&members));
            (!left.contains(&variable) && self.one_covers(&members, &left)).then_some(members)
        });
        possible.min_by_key(|members| {
            let bound = self.variables(members);
            (
                !self.one_covers(members, &bound),
                members.len(),
                bound.len(),
            )
        })
    }

    /// The relations that shared variables and expressions tie to some variable that is not a key.
    fn cycle(&self) -> Option<Vec<usize>> {
        let start = self.without_keys(&self.variables(&self.open)).pop_first()?;
        let mut members = self.open_where(|_, keys| keys.contains(&start));
        loop {
            let bound = self.variables(&members);
            let inner = self.without_keys(&bound);
            let tied = self
                .pending
                .iter()
                .filter(|pending| !pending.reads.is_disjoint(&inner));
            let missing = tied
                .flat_map(|pending| &pending.reads)
                .find(|read| !bound.contains(read));
            let supplier =
                missing.and_then(|read| self.open_where(|_, keys| keys.contains(read)).pop());
            let grown = self.open_where(|relation, keys| {
                members.contains(&relation)
                    || !keys.is_disjoint(&inner)
                    || supplier == Some(relation)
            });
            if grown == members {
                return Some(self.with_chords(&members));
            }
            members = grown;
        }
    }

    /// Replaces `members` with the relation of a new node.
    fn join(&mut self, members: &[usize], is_spine: bool) -> usize {
        let mut keys = self.needed(members);
        let mut bound = self.variables(members);
        // A key computed from other keys would only widen the relations below the spine.
        let can_wait = |pending: &Pending| {
            matches!(pending.role, Role::Key(..))
                && pending.reads.iter().all(|read| self.keys.contains(read))
        };
        let is_due = |pending: &mut Pending| {
            pending.reads.is_subset(&bound) && (is_spine || !can_wait(pending))
        };
        let due: Vec<_> = self.pending.extract_if(.., is_due).collect();
        for pending in &due {
            if let Role::Key(_, variable) = pending.role {
                keys.insert(variable);
                bound.insert(variable);
            }
        }
        let mut sources = homes::store_operands(&mut self.program, members, &bound);
        let expressions = (!due.is_empty()).then(|| expressions(&self.program.view, &due, &bound));
        let operands = sources.iter().flat_map(|source| &source.relations);
        let layouts = operands.map(|&relation| &self.program.relations[relation].layout);
        let layout = Layout::product(layouts.chain(expressions.iter().map(|own| &own.layout)));
        let output_slots: Vec<_> = keys
            .iter()
            .map(|&variable| slot(&bound, variable))
            .collect();
        self.open.retain(|relation| !members.contains(relation));
        let output = self.add_relation(keys.into_iter().collect(), layout);
        let (slots, tables) = (bound.len(), &mut self.program.tables);
        let star = (due.is_empty()).then(|| star::plan(&sources, slots, &output_slots, tables));
        let (star, stages) = match star.flatten() {
            None => (None, order::plan(&mut sources, tables)),
            star => (star, Vec::new()),
        };
        self.program.nodes.push(Node {
            sources,
            star,
            stages,
            slots,
            expressions,
            output,
            output_slots,
        });
        output
    }

    fn finish(mut self) -> Program {
        let widest = self.open_where(|_, keys| {
            self.open_where(|_, other| keys.is_subset(other) && keys != other)
                .is_empty()
        });
        let spine = match widest[..] {
            [only] if self.pending.is_empty() => only,
            _ => self.join(&widest, true),
        };
        self.open.retain(|&relation| relation != spine);
        homes::store_factors(&mut self.program, spine, &self.open, &self.keys);
        self.program
    }
}

fn expressions(view: &View, due: &[Pending], bound: &Variables) -> Expressions {
    let (mut conditions, mut keys, mut aggregates) = (Vec::new(), Vec::new(), Vec::new());
    for pending in due {
        match pending.role {
            Role::Condition(index) => conditions.push(index),
            Role::Key(index, variable) => keys.push((index, slot(bound, variable))),
            Role::Aggregate(index) => aggregates.push(index),
        }
    }
    let reads: Variables = due
        .iter()
        .flat_map(|pending| &pending.reads)
        .copied()
        .collect();
    Expressions {
        reads: reads
            .into_iter()
            .map(|variable| (variable, slot(bound, variable)))
            .collect(),
        layout: Layout::of(
            view,
            &aggregates,
            due.iter().any(|pending| pending.can_fail),
        ),
        conditions,
        keys,
        aggregates,
    }
}
