//! Works out how much of a selection the cells can decide by themselves.

use skewproof_query::{
    Comparison, Expr, Function, Operator, Selection, Shape, SortKey, Type, View,
};

use crate::gateway::limit::has_limit_or_offset;
use crate::gateway::long_lists;
use crate::gateway::slices::Slices;
use crate::protocol::key_set::{Fixed, KeySet};
use crate::protocol::search::{Lead, Parts, Search};
use crate::ranking::rank::{Direction, Place, Rank};
use crate::ranking::tally::COARSEST;

/// The search for a plan under which groups span cells, and the threshold that its filter implies.
pub(crate) fn compile(selection: &Selection) -> (Search, Option<Rank>) {
    let view = &*selection.view;
    let order = selection
        .order
        .iter()
        .map(|key| (key.expr.clone(), direction(key)));
    let is_ordered = !selection.order.is_empty() || has_limit_or_offset(selection);
    let is_star = selection
        .outputs
        .iter()
        .map(Expr::as_column)
        .eq((0..view.columns.len()).map(Some));
    let mut search = Search {
        order: is_ordered.then(|| order.collect()),
        outputs: (!is_star).then(|| selection.outputs.clone()),
        has_limit: selection.limit.is_some(),
        ..Search::default()
    };
    let on_aggregates = split_filter(selection, &mut search);
    search.is_volatile = !on_aggregates.is_empty();
    let order = selection.order.iter().map(|key| &key.expr);
    let mut exprs = (search.filter.iter().chain(order)).chain(&selection.outputs);
    search.is_cheap = exprs.all(Expr::is_cheap) && finishes_cheaply(view);
    (search.filter.iter_mut().chain(&mut search.key_filter)).for_each(long_lists::bisect);
    let lists_groups = search.keys.lists_groups(view);
    let wants_all = selection.limit.is_none() && !search.is_volatile;
    search.is_slice = lists_groups || (wants_all && !search.keys.has_every_group());
    if lists_groups {
        return (search, None);
    }
    let mut threshold = None;
    if selection.limit.is_some() {
        search.is_limited = true;
        search.lead = lead_of_order(selection);
    } else if let Some((lead, place)) = on_aggregates.iter().find_map(|c| as_threshold(view, c)) {
        search.lead = vec![lead];
        threshold = Some(vec![place, Place::Worst]);
    }
    search.parts = match search.lead.first() {
        None | Some(Lead::Unknown) => Parts::Streamed,
        Some(&Lead::Aggregate(index, direction)) if adds_up(view, index, direction) => {
            Parts::Tallied {
                precision: crate::knob("FIRST", COARSEST as usize) as u8,
            }
        }
        Some(_) => Parts::Nominated,
    };
    (search, threshold)
}

fn direction(key: &SortKey) -> Direction {
    Direction {
        descending: key.descending,
        nulls_first: key.nulls_first,
    }
}

/// Rewrites an expression over the view's columns as one over its group keys and aggregates.
pub(super) fn unfold(view: &View, expr: &Expr) -> Expr {
    expr.substitute(&mut |column, _| view.outputs[column].clone())
}

pub(super) fn needs_only_keys(view: &View, expr: &Expr) -> bool {
    expr.columns()
        .iter()
        .all(|&column| column < view.group_keys)
}

/// Fills in the search's filters, and returns the conditions that read aggregates, HAVING's too.
fn split_filter(selection: &Selection, search: &mut Search) -> Vec<Expr> {
    let view = &*selection.view;
    let having = view.having.iter().flat_map(Expr::conjuncts).cloned();
    // A group whose key failed must be finished, or HAVING would hide its error.
    let (on_failing_keys, mut conditions): (Vec<_>, Vec<_>) =
        having.partition(|condition| !failing_keys(view, condition).is_empty());
    let mut slices = Slices::everything();
    for conjunct in selection.filter.iter().flat_map(Expr::conjuncts) {
        let unfolded = unfold(view, conjunct).for_comparing();
        let widened = or_failed(view, &unfolded);
        let admitted = widened.as_ref().unwrap_or(&unfolded);
        let is_exact = slices.narrow(view, admitted);
        if !is_exact {
            conditions.push(admitted.clone());
        }
        if !is_exact || widened.is_some() {
            search.filter.push(conjunct.clone());
        }
    }
    search.keys = KeySet::new(slices.all);
    let (on_keys, mut on_aggregates): (_, Vec<_>) = conditions
        .into_iter()
        .partition(|c| needs_only_keys(view, c));
    search.key_filter = on_keys;
    on_aggregates.extend(on_failing_keys);
    on_aggregates
}

/// Whether a group key is NULL where it could not be computed.
pub(super) fn key_can_fail(view: &View, key: usize) -> bool {
    let variables = view.keys[key].columns();
    let mut bindings = view.aliases.iter().flat_map(|alias| &alias.bindings);
    view.keys[key].can_fail()
        || bindings.any(|(variable, value)| {
            variables.contains(variable) && matches!(value, Expr::Call(Operator::Try, ..))
        })
}

/// The group keys that `expr` reads, and that can fail.
fn failing_keys(view: &View, expr: &Expr) -> Vec<usize> {
    let mut keys = expr.columns();
    keys.retain(|&key| key < view.group_keys && key_can_fail(view, key));
    keys
}

/// `condition`, widened to the groups in which a key that it reads may have failed. Nobody knows
/// whether they satisfy it, so the read must meet their errors. `None` if it reads no such key.
fn or_failed(view: &View, condition: &Expr) -> Option<Expr> {
    let is_null = |key: usize| {
        let key = Expr::Column(key, view.keys[key].ty());
        Expr::Call(Operator::IsNull, vec![key], Type::Boolean)
    };
    let mut tests = Vec::from_iter(failing_keys(view, condition).into_iter().map(is_null));
    if tests.is_empty() {
        return None;
    }
    tests.push(condition.clone());
    Some(Expr::Call(Operator::Or, tests, Type::Boolean))
}

/// The keys that a selection's filter sets equal to constants. In a shared view, they say whose
/// reader it is for. Those come first, so a reader's own condition on the same key is left out.
pub(super) fn fixed_keys(selection: &Selection) -> Fixed {
    let conjuncts = selection.filter.iter().flat_map(Expr::conjuncts);
    let equalities = conjuncts.filter_map(|conjunct| {
        let unfolded = unfold(&selection.view, conjunct);
        (unfolded.as_equality()).map(|(key, value)| (key, value.clone()))
    });
    let mut seen = std::collections::BTreeSet::new();
    equalities.filter(|(key, _)| seen.insert(*key)).collect()
}

/// See [`Search::extremes_read`]. An output that can fail counts as read, since its error would be.
pub(super) fn extremes_read(selection: &Selection) -> u64 {
    let view = &*selection.view;
    let is_plain = view.shape == Shape::Grouped && view.keys.len() == view.group_keys;
    let order = selection.order.iter().map(|key| &key.expr);
    let asked = (selection.filter.iter().chain(order)).chain(&selection.outputs);
    let shown = asked.flat_map(Expr::columns).map(|at| &view.outputs[at]);
    let failing = view.outputs.iter().filter(|it| it.can_fail());
    let read = (shown.chain(failing).chain(&view.having)).flat_map(Expr::columns);
    let mut indexes = read.filter_map(|column| column.checked_sub(view.group_keys));
    let bits = indexes.try_fold(0, |bits, index| match view.aggregates[index].function {
        Function::Min | Function::Max => Some(bits | 1_u64.checked_shl(index as u32)?),
        _ => None,
    });
    bits.filter(|_| is_plain).unwrap_or(0)
}

/// Whether the view's own expressions take little time on any group.
pub(super) fn finishes_cheaply(view: &View) -> bool {
    view.having.iter().chain(&view.outputs).all(Expr::is_cheap)
}

/// Whether the values of an aggregate's parts say anything about the whole.
fn has_bound(view: &View, index: usize) -> bool {
    !matches!(
        view.aggregates[index].function,
        Function::OfValues(_) | Function::Tally
    )
}

/// Whether parts together can rank earlier than each does alone.
fn adds_up(view: &View, index: usize, direction: Direction) -> bool {
    match view.aggregates[index].function {
        Function::Sum | Function::OfValues(_) | Function::Tally => true,
        Function::Count => direction.descending,
        Function::Avg | Function::Min | Function::Max | Function::Latest => false,
        // It lies between the least and the greatest of the parts' percentiles, as a mean does.
        Function::Percentile(_) => false,
    }
}

/// The leading ORDER BY terms that a single part can bound. Only one aggregate can be among them,
/// because a second might have its best value in a different part.
fn lead_of_order(selection: &Selection) -> Vec<Lead> {
    let view = &*selection.view;
    let mut leads = Vec::new();
    let mut has_aggregate = false;
    for key in &selection.order {
        let (term, direction) = (unfold(view, &key.expr).for_comparing(), direction(key));
        match term
            .as_column()
            .and_then(|column| column.checked_sub(view.group_keys))
        {
            None if needs_only_keys(view, &term) => leads.push(Lead::Key(term, direction)),
            Some(index)
                if !has_aggregate
                    && has_bound(view, index)
                    && (leads.is_empty() || !adds_up(view, index, direction)) =>
            {
                has_aggregate = true;
                leads.push(Lead::Aggregate(index, direction));
            }
            _ => {
                leads.push(Lead::Unknown);
                return leads;
            }
        }
    }
    let keys = view.keys[..view.group_keys].iter().enumerate();
    leads
        .extend(keys.map(|(index, key)| Lead::Key(Expr::Column(index, key.ty()), Direction::TIES)));
    leads
}

/// Reads a comparison of an aggregate with a constant as "ranks no later than the constant".
fn as_threshold(view: &View, condition: &Expr) -> Option<(Lead, Place)> {
    let Expr::Call(Operator::Compare(comparison), arguments, _) = condition else {
        return None;
    };
    let (column, constant, is_flipped) = match &arguments[..] {
        [Expr::Column(column, _), Expr::Literal(constant, _)] => (column, constant, false),
        [Expr::Literal(constant, _), Expr::Column(column, _)] => (column, constant, true),
        _ => return None,
    };
    let index = column
        .checked_sub(view.group_keys)
        .filter(|it| has_bound(view, *it))?;
    let descending = match comparison {
        Comparison::Greater | Comparison::GreaterOrEqual => !is_flipped,
        Comparison::Less | Comparison::LessOrEqual => is_flipped,
        Comparison::Equal => view.aggregates[index].function != Function::Min,
        Comparison::NotEqual => return None,
    };
    let direction = Direction {
        descending,
        nulls_first: false,
    };
    Some((
        Lead::Aggregate(index, direction),
        direction.place(constant.clone()),
    ))
}
