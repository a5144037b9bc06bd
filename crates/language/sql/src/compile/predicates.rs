//! Sorts a query's predicates into filters of one source, equalities that join, and the rest.

use super::sources::{Reads, Sources};
use crate::expr::is_lossless;
use crate::{Comparison, Expr, Operator, Type, Value, position_or_push, sort_key};

/// Sharing filters only saves traffic, and its work is the product of these, so it stops at them.
const MAX_SHARING_MEMBERS: usize = 16;
const MAX_SHARED_FILTERS: usize = 8;

/// One source's side of an equality.
#[derive(Clone, PartialEq)]
pub(super) struct Member {
    pub source: usize,
    /// Before any cast to its class's type.
    pub expr: Expr,
}

/// Expressions that are equal in every combination.
pub(super) struct Class {
    pub members: Vec<Member>,
    pub ty: Type,
    /// False if all its equalities are `IS NOT DISTINCT FROM`, so that the members may all be NULL.
    pub rejects_null: bool,
}

impl Class {
    fn meets(&self, other: &Self) -> bool {
        (self.members.iter()).any(|member| other.members.contains(member))
    }

    /// The same equality between texts, for values that no stored type can all hold.
    fn by_sort_keys(mut self) -> Self {
        for member in &mut self.members {
            member.expr = sort_key(&member.expr);
        }
        self.ty = Type::Text;
        self
    }
}

/// Every expression is over the wide row.
pub(super) struct Predicates {
    /// For each source, what its records must satisfy.
    pub filters: Vec<Vec<Expr>>,
    /// Each has members of at least two sources.
    pub classes: Vec<Class>,
    /// What can only be tested once records have met.
    pub conditions: Vec<Expr>,
}

impl Predicates {
    pub fn sort(sources: &Sources, predicates: Vec<Expr>) -> Self {
        let mut sorted = Self {
            filters: vec![Vec::new(); sources.0.len()],
            classes: Vec::new(),
            conditions: Vec::new(),
        };
        for predicate in predicates.into_iter().map(oriented).flat_map(factor) {
            match sources.read_by(&predicate) {
                Reads::Nothing
                    if predicate == Expr::Literal(Value::Boolean(true), Type::Boolean) => {}
                Reads::Nothing => sorted
                    .filters
                    .iter_mut()
                    .for_each(|filters| filters.push(predicate.clone())),
                Reads::One(source) => sorted.filters[source].push(predicate),
                Reads::Several => match equality(sources, &predicate) {
                    Some(class) if sorted.has_type_for(&class) => sorted.unite(class),
                    Some(class) => sorted.unite(class.by_sort_keys()),
                    None => sorted.conditions.push(predicate),
                },
            }
        }
        for (source, filters) in sorted.filters.iter_mut().enumerate() {
            filters.extend(
                sorted
                    .conditions
                    .iter()
                    .filter_map(|condition| implied(sources, source, condition)),
            );
        }
        sorted.share_filters();
        sorted.equate_within_sources();
        sorted
    }

    /// Whether one stored type holds the values of `class`, and of those that it would be merged with.
    fn has_type_for(&self, class: &Class) -> bool {
        let mut met = self.classes.iter().filter(|known| known.meets(class));
        met.try_fold(class.ty, |ty, known| joined_as(known.ty, ty))
            .is_some()
    }

    /// Adds a class, merged with those that it shares a member with. It must
    /// [have a type](Self::has_type_for).
    fn unite(&mut self, mut class: Class) {
        let place = self
            .classes
            .iter()
            .position(|known| known.meets(&class))
            .unwrap_or(self.classes.len());
        let met: Vec<_> = self
            .classes
            .extract_if(.., |known| known.meets(&class))
            .collect();
        for mut known in met.into_iter().rev() {
            class
                .members
                .retain(|member| !known.members.contains(member));
            known.members.append(&mut class.members);
            class = Class {
                members: known.members,
                rejects_null: known.rejects_null || class.rejects_null,
                ty: joined_as(known.ty, class.ty).unwrap_or(class.ty),
            };
        }
        self.classes.insert(place, class);
    }

    /// A filter on just a joined column holds of the columns joined to it, and spares sending them.
    fn share_filters(&mut self) {
        // Equal doubles can still be told apart, by the sign of zero.
        let classes = self.classes.iter().filter(|class| !class.ty.is_float());
        for class in classes.take(super::MAX_VARIABLES) {
            let members = &class.members[..class.members.len().min(MAX_SHARING_MEMBERS)];
            for from in members {
                let Expr::Column(column, ty) = from.expr else {
                    continue;
                };
                let applies = |filter: &&Expr| filter.columns() == [column] && !filter.can_fail();
                let applying = self.filters[from.source].iter().filter(applies);
                let shared: Vec<_> = applying.take(MAX_SHARED_FILTERS).cloned().collect();
                for to in members {
                    if matches!(to.expr, Expr::Column(_, other) if other == ty) {
                        for filter in &shared {
                            let filter = filter.substitute(&mut |_, _| to.expr.clone());
                            position_or_push(&mut self.filters[to.source], filter);
                        }
                    }
                }
            }
        }
    }

    /// A source binds a variable once, by its first member. Its others must equal that one.
    fn equate_within_sources(&mut self) {
        for class in &self.classes {
            for (index, member) in class.members.iter().enumerate() {
                if let Some(first) = class.members[..index]
                    .iter()
                    .find(|first| first.source == member.source)
                {
                    let sides = [first, member].map(|side| side.expr.clone().cast(class.ty));
                    self.filters[member.source].push(match class.rejects_null {
                        true => Expr::test(Operator::Compare(Comparison::Equal), sides.into()),
                        false => {
                            Expr::test(Operator::IsDistinctFrom, sides.into()).negated_if(true)
                        }
                    });
                }
            }
        }
    }
}

/// Writes each equality with its earlier columns on the left, so that `a = b` matches `b = a`.
fn oriented(predicate: Expr) -> Expr {
    match predicate {
        Expr::Call(connective @ (Operator::And | Operator::Or), args, ty) => {
            Expr::Call(connective, args.into_iter().map(oriented).collect(), ty)
        }
        Expr::Call(equal @ Operator::Compare(Comparison::Equal), mut sides, ty) => {
            sides.sort_by_key(|side| (side.is_constant(), side.columns()));
            Expr::Call(equal, sides, ty)
        }
        other => other,
    }
}

/// The class of two, if the predicate equates an expression of one source with one of another.
fn equality(sources: &Sources, predicate: &Expr) -> Option<Class> {
    let (sides, rejects_null) = match (predicate, predicate.args()) {
        (Expr::Call(Operator::Compare(Comparison::Equal), ..), sides) => (sides, true),
        (Expr::Call(Operator::Not, ..), [Expr::Call(Operator::IsDistinctFrom, sides, _)]) => {
            (&sides[..], false)
        }
        _ => return None,
    };
    let member = |side: &Expr| match sources.read_by(side) {
        Reads::One(source) => Some(Member {
            source,
            expr: unwidened(side).clone(),
        }),
        _ => None,
    };
    let [left, right] = [member(sides.first()?)?, member(sides.last()?)?];
    let ty = joined_as(left.expr.ty(), right.expr.ty());
    let class = Class {
        members: vec![left, right],
        ty: ty.unwrap_or(Type::Text),
        rejects_null,
    };
    Some(match ty {
        Some(_) => class,
        None => class.by_sort_keys(),
    })
}

/// The stored type in which values of two types are equal exactly when they compare equal.
fn joined_as(left: Type, right: Type) -> Option<Type> {
    let common = left.common(right).filter(|ty| ty.is_stored());
    common.or_else(|| left.covering(right))
}

/// Drops casts that keep every value, so that an INT joined to an INT and to a BIGINT is one member.
pub(super) fn unwidened(expr: &Expr) -> &Expr {
    match (expr, expr.args()) {
        (Expr::Call(Operator::Cast, _, ty), [inner]) if is_lossless(inner.ty(), *ty) => {
            unwidened(inner)
        }
        _ => expr,
    }
}

/// The conjuncts of each branch of an OR; of anything else, its own as the only branch.
fn branches(predicate: &Expr) -> Vec<Vec<Expr>> {
    predicate
        .clone()
        .flatten(Operator::Or)
        .into_iter()
        .map(|branch| branch.flatten(Operator::And))
        .collect()
}

fn any_of(branches: Vec<Vec<Expr>>) -> Option<Expr> {
    let branches = branches
        .into_iter()
        .map(|branch| Expr::connect(Operator::And, branch))
        .collect::<Option<_>>()?;
    Expr::connect(Operator::Or, branches)
}

/// Turns `(a AND b) OR (a AND c)` into `a` and `b OR c`, since `a` may be what joins the streams.
/// A part that can fail stays behind the tests that guard it.
fn factor(predicate: Expr) -> Vec<Expr> {
    let mut branches = branches(&predicate);
    let is_common =
        |part: &&Expr| !part.can_fail() && branches.iter().all(|branch| branch.contains(part));
    let mut common: Vec<_> = branches
        .first()
        .into_iter()
        .flatten()
        .filter(is_common)
        .cloned()
        .collect();
    if common.is_empty() {
        return vec![predicate];
    }
    for branch in &mut branches {
        branch.retain(|part| !common.contains(part));
    }
    common.extend(any_of(branches));
    common
}

/// What an OR across sources demands of one source, if each of its branches demands something.
fn implied(sources: &Sources, source: usize, condition: &Expr) -> Option<Expr> {
    let mut branches = branches(condition);
    for branch in &mut branches {
        branch.retain(|part| sources.read_by(part) == Reads::One(source) && !part.can_fail());
    }
    any_of(branches)
}
