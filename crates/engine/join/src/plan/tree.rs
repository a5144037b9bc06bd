//! Builds the join tree by variable elimination. The parent module says why the result is correct.
//!
//! 1. A variable that is not a key of the view is eliminated by a node that joins every relation
//!    that has it. That is done only where the result is no larger than one operand times the
//!    view's keys, which is possible for every acyclic part of a query.
//! 2. What remains of a cycle becomes a single node, so that no intermediate result is stored.
//! 3. The relations that are left have only keys of the view. The widest are joined to make the
//!    root factor. A relation whose keys lie within another's stays apart as a side factor, so that
//!    a change to one of its rows does not rewrite every row that it matches.

use std::sync::Arc;

use skewproof_query::{Argument, Expr, Variable, View};

use super::{
    Expressions, Home, Ledger, Node, Program, Relation, Variables, homes, inequality, order, slot,
    star,
};
use crate::expiry::StepFinder;
use crate::payload::PayloadLayout;
use crate::signed::keeps_only_leaders;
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
        // A definition is tried under `contain`, which can refuse a panic but not an endless loop.
        let Program { nodes, types, .. } = &builder.program;
        assert!(
            nodes.len() <= types.len() + view.aliases.len(),
            "the join eliminates no variable"
        );
    }
    if view.ranking().is_some() {
        builder.rank();
    }
    builder.finish()
}

impl Builder {
    fn new(view: &Arc<View>) -> Self {
        let program = Program {
            view: Arc::clone(view),
            types: view.variables.iter().map(|variable| variable.ty).collect(),
            relations: Vec::new(),
            inputs: Vec::new(),
            nodes: Vec::new(),
            tables: Vec::new(),
            factors: Vec::new(),
            key_columns: Vec::new(),
            step_finders: StepFinder::all(view),
        };
        let mut builder = Self {
            program,
            open: Vec::new(),
            pending: Vec::new(),
            keys: Vec::new(),
        };
        (0..view.aliases.len()).for_each(|alias| builder.add_alias(view, alias));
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

    fn add_alias(&mut self, view: &View, index: usize) {
        let is_local = |aggregate: &usize| matches!(view.aggregates[*aggregate].argument, Argument::Local { alias, .. } if alias == index);
        let local: Vec<_> = (0..view.aggregates.len()).filter(is_local).collect();
        let (alias, mut ledger) = (&view.aliases[index], Ledger::None);
        let mut keys = Vec::from_iter(alias.bindings.iter().map(|(variable, _)| *variable));
        keys.truncate(keys.len() - view.ranges_of(index).count());
        let mut layout = PayloadLayout::of(view, &local, false, false);
        layout.wide = !alias.stream.has_few_records();
        if alias.stream.is_signed {
            for extreme in &layout.extremes {
                keys.push(self.program.types.len());
                self.program.types.push(extreme.ty);
            }
            let values = layout.extremes.len();
            ledger = Ledger::Weights { values };
        }
        let can_shrink = view.can_lose_rows(index) || keeps_only_leaders(view);
        self.add_relation(keys, layout, can_shrink, ledger);
    }

    fn add_relation(
        &mut self,
        keys: Vec<Variable>,
        layout: PayloadLayout,
        can_shrink: bool,
        ledger: Ledger,
    ) -> usize {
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
            can_shrink,
            ledger,
            has_slices: self.program.view.ranges_of(relation).next().is_some(),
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

    /// The relations that must be joined in one node to eliminate the next variable: all that are
    /// connected to it by expressions or by variables that are not keys.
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
    fn join(&mut self, members: &[usize], is_root: bool) -> usize {
        let mut keys = self.needed(members);
        let mut bound = self.variables(members);
        // A key computed from other keys would only widen the relations below the root factor.
        let can_wait = |pending: &Pending| {
            matches!(pending.role, Role::Key(..))
                && pending.reads.iter().all(|read| self.keys.contains(read))
        };
        let is_due = |pending: &mut Pending| {
            pending.reads.is_subset(&bound) && (is_root || !can_wait(pending))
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
        let layout =
            PayloadLayout::product(layouts.chain(expressions.iter().map(|own| &own.layout)));
        let output_slots: Vec<_> = keys
            .iter()
            .map(|&variable| slot(&bound, variable))
            .collect();
        self.open.retain(|relation| !members.contains(relation));
        let can_shrink = (members.iter()).any(|&member| self.program.relations[member].can_shrink);
        let ledger = if can_shrink {
            Ledger::Terms
        } else {
            Ledger::None
        };
        let output = self.add_relation(keys.into_iter().collect(), layout, can_shrink, ledger);
        let (slots, tables) = (bound.len(), &mut self.program.tables);
        let star = (due.is_empty()).then(|| star::plan(&sources, slots, &output_slots, tables));
        let (star, stages) = match star.flatten() {
            None => (None, order::plan(&mut sources, tables)),
            star => (star, Vec::new()),
        };
        let compared =
            inequality::plan(&self.program, &sources, expressions.as_ref(), &output_slots);
        self.program.nodes.push(Node {
            compared,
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

    /// Joins all of a ranked view's relations, and puts one more node above them. That joins nothing,
    /// but passes on the leading rows of each group: see [`crate::signed::Leaders`].
    fn rank(&mut self) {
        if self.open.len() > 1 || !self.pending.is_empty() {
            self.join(&self.open.clone(), true);
        }
        let members = std::mem::take(&mut self.open);
        let layout = self.program.relations[members[0]].layout.clone();
        let bound = self.variables(&members);
        let sources = homes::store_operands(&mut self.program, &members, &bound);
        let keys = Vec::from_iter(bound.iter().copied());
        let output = self.add_relation(keys, layout, true, Ledger::None);
        self.program.nodes.push(Node {
            sources,
            star: None,
            stages: Vec::new(),
            slots: bound.len(),
            expressions: None,
            compared: None,
            output,
            output_slots: (0..bound.len()).collect(),
        });
    }

    fn finish(mut self) -> Program {
        let widest = self.open_where(|_, keys| {
            self.open_where(|_, other| keys.is_subset(other) && keys != other)
                .is_empty()
        });
        let root = match widest[..] {
            [only] if self.pending.is_empty() => only,
            _ => self.join(&widest, true),
        };
        self.open.retain(|&relation| relation != root);
        debug_assert!(self.pending.is_empty(), "an expression is in no node");
        debug_assert!(self.one_covers(&[root], &self.variables(&self.open)));
        homes::store_factors(&mut self.program, root, &self.open, &self.keys);
        let aliases = 0..self.program.view.aliases.len();
        self.program.inputs = Vec::from_iter(aliases.map(|it| homes::inputs_of(&self.program, it)));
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
    let is_named = |variable: &&Variable| **variable < view.variables.len();
    Expressions {
        named: (bound.iter().filter(is_named))
            .map(|&variable| (variable, slot(bound, variable)))
            .collect(),
        reads: reads
            .into_iter()
            .map(|variable| (variable, slot(bound, variable)))
            .collect(),
        layout: PayloadLayout::of(
            view,
            &aggregates,
            true,
            due.iter().any(|pending| pending.can_fail),
        ),
        conditions,
        keys,
        aggregates,
    }
}
