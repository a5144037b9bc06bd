//! Chooses the values that records carry into the join.
//!
//! A variable is made only when something asks for it. Each is as much of an expression as one
//! source can compute alone, since records that agree on their variables are combined before they are sent.

use super::predicates::{Class, Member, unwidened};
use super::sources::{Reads, Sources};
use crate::{
    Aggregate, Alias, Argument, Expr, Function, Operator, Type, Variable, VariableInfo,
    position_or_push,
};

pub(super) struct Variables<'a> {
    sources: &'a Sources,
    /// The joined variables, which are numbered first.
    classes: Vec<Class>,
    /// The variables that only one source binds.
    private: Vec<Member>,
    /// The keys whose failures were turned into NULL, and must still be reported.
    deferred: Vec<Member>,
}

impl<'a> Variables<'a> {
    pub fn new(sources: &'a Sources, classes: Vec<Class>) -> Self {
        Self {
            sources,
            classes,
            private: Vec::new(),
            deferred: Vec::new(),
        }
    }

    /// Rewrites a key from the wide row to variables: a bare one, if the key is of one source.
    pub fn key(&mut self, expr: &Expr) -> Expr {
        match self.sources.read_by(expr) {
            Reads::One(source) if expr.can_fail() && self.joined(source, expr).is_none() => {
                position_or_push(
                    &mut self.deferred,
                    Member {
                        source,
                        expr: expr.clone(),
                    },
                );
                self.variable(
                    source,
                    &Expr::call(Operator::Try, vec![expr.clone()], expr.ty()),
                )
            }
            Reads::One(source) => self.variable(source, expr),
            _ => self.across(expr),
        }
    }

    /// Rewrites an expression from the wide row to variables. A part that can fail is not made a
    /// variable, for it may be guarded by a test of another source.
    pub fn across(&mut self, expr: &Expr) -> Expr {
        self.carry(expr, false)
    }

    /// [`Self::across`] for a value that is shown, so that the sign of its zero matters.
    pub fn shown(&mut self, expr: &Expr) -> Expr {
        self.carry(expr, true)
    }

    /// [`Self::across`] for a part of an expression. `sign_shows` if what is around it can tell -0 from 0.
    fn carry(&mut self, expr: &Expr, sign_shows: bool) -> Expr {
        let sign_shows = sign_shows && expr.can_be_negative_zero();
        match (self.sources.read_by(expr), expr) {
            // A variable has one zero.
            (Reads::One(source), _) if !expr.can_fail() && sign_shows => {
                let sign = self.variable(source, &Expr::negative_zeros([expr]));
                self.carry(expr, false).with_zero_sign(sign, 1)
            }
            (Reads::One(source), _) if !expr.can_fail() && expr.ty().is_stored() => {
                let variable = self.variable(source, unwidened(expr));
                widen_or_relabel(variable, expr.ty())
            }
            // Only another view has columns that are not stored. They are carried as their text.
            (Reads::One(source), Expr::Column(_, ty)) => self
                .variable(source, &expr.clone().cast(Type::Text))
                .cast(*ty),
            (_, Expr::Call(operator, args, ty)) => {
                let sign_shows = sign_shows || expr.tells_zeros_apart();
                let args = args.iter().map(|arg| self.carry(arg, sign_shows));
                Expr::Call(*operator, args.collect(), *ty)
            }
            _ => expr.clone(),
        }
    }

    /// A key that fails is an error only of the groups that its record joins into, as an aggregate's
    /// argument is. So each such key is also counted, by an aggregate that no output reads.
    pub fn failure_carriers(&self) -> impl Iterator<Item = Aggregate> {
        self.deferred
            .iter()
            .map(|Member { source, expr }| Aggregate {
                function: Function::Count,
                argument: Argument::Local {
                    alias: *source,
                    expr: self.sources.0[*source].localize(expr),
                },
                ty: Type::BigInt,
            })
    }

    fn joined(&self, source: usize, expr: &Expr) -> Option<Variable> {
        let member = Member {
            source,
            expr: unwidened(expr).clone(),
        };
        self.classes
            .iter()
            .position(|class| same_values(class.ty, expr.ty()) && class.members.contains(&member))
    }

    /// The variable whose values are those of `expr`. Its type may be wider.
    fn variable(&mut self, source: usize, expr: &Expr) -> Expr {
        match self.joined(source, expr) {
            Some(joined) => Expr::Column(joined, self.classes[joined].ty),
            None => {
                let private = position_or_push(
                    &mut self.private,
                    Member {
                        source,
                        expr: expr.clone(),
                    },
                );
                Expr::Column(self.classes.len() + private, expr.ty())
            }
        }
    }

    /// How many variables have been asked for.
    pub fn count(&self) -> usize {
        self.classes.len() + self.private.len()
    }

    /// The variables, and the aliases that bind them after applying `filters`.
    pub fn finish(self, filters: Vec<Vec<Expr>>) -> (Vec<VariableInfo>, Vec<Alias>) {
        let aliases = self
            .sources
            .0
            .iter()
            .zip(filters)
            .map(|(source, filters)| Alias {
                name: source.name.clone(),
                stream: source.stream.clone(),
                filter: Expr::connect(Operator::And, filters)
                    .map(|filter| source.localize(&filter)),
                bindings: Vec::new(),
            });
        let mut aliases: Vec<_> = aliases.collect();
        let private = self.private.into_iter().map(|member| Class {
            ty: member.expr.ty(),
            members: vec![member],
            rejects_null: false,
        });
        let mut variables = Vec::new();
        for (variable, class) in self.classes.into_iter().chain(private).enumerate() {
            let name = name(self.sources, &class, &variables);
            variables.push(VariableInfo {
                name,
                ty: class.ty,
                joined: class.members.len() > 1,
                rejects_null: class.rejects_null,
            });
            for Member { source, expr } in class.members {
                let bindings = &mut aliases[source].bindings;
                if bindings.last().is_none_or(|(last, _)| *last != variable) {
                    bindings.push((
                        variable,
                        self.sources.0[source].localize(&expr.cast(class.ty)),
                    ));
                }
            }
        }
        (variables, aliases)
    }
}

/// Whether a number that both types hold is the same [`Value`](crate::Value) in each.
fn same_values(left: Type, right: Type) -> bool {
    match (left, right) {
        (Type::Decimal { .. }, Type::Decimal { .. }) => left.scale() == right.scale(),
        _ => left == right || (left.is_integer() && right.is_integer()),
    }
}

/// A variable read as a type that is known to hold all its values.
fn widen_or_relabel(variable: Expr, ty: Type) -> Expr {
    match variable {
        Expr::Column(index, own) if same_values(own, ty) => Expr::Column(index, ty),
        _ => variable.cast(ty),
    }
}

/// Its first column's name; qualified by the alias, and then numbered, if that is taken.
fn name(sources: &Sources, class: &Class, earlier: &[VariableInfo]) -> String {
    let is_taken = |name: &str| earlier.iter().any(|variable| variable.name == name);
    let bare = class
        .members
        .iter()
        .find_map(|member| member.expr.as_column());
    let Some(index) = bare.or_else(|| {
        class
            .members
            .iter()
            .flat_map(|member| member.expr.columns())
            .next()
    }) else {
        return super::unique("variable".into(), is_taken);
    };
    let (source, column) = sources.column(index);
    let name = if bare.is_some() {
        column.name.clone()
    } else {
        format!("f({})", column.name)
    };
    super::unique(
        if is_taken(&name) {
            format!("{}.{name}", source.name)
        } else {
            name
        },
        is_taken,
    )
}
