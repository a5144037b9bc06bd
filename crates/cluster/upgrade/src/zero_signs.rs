//! Has the views of format 25 keep the sign of -0 wherever a new definition does.
//!
//! Each sign is the very expression that the compiler would keep, so a replacement can inherit it. Signs
//! are added after what a view has, except that the variables of ranges stay last. No plan names those,
//! so plans stand. Saved rows lack the signs, and are read as having none.

use std::sync::Arc;

use anyhow::Result;
use skewproof_query::effort::position_or_push;
use skewproof_query::{
    Aggregate, Argument, Catalog, Expr, Function, Operator, Shape, Type, Value, Variable,
    VariableInfo, View,
};

use crate::migration::{decode, edit_views};

/// See [`Expr::negative_zeros`].
const SIGNS_IN_A_KEY: usize = 63;

/// The alias over whose columns an expression is, or `None` if it is over the view's variables.
type Scope = Option<usize>;

/// Does so in every copy of every view.
pub(crate) fn keep(state: &mut crate::tree::Value) -> Result<()> {
    let catalog: Catalog = decode(&state["catalog"])?;
    edit_views(state, |view| {
        let before = view.clone();
        match View::of_table(&view.aliases[0].stream, view.seed) {
            Some(new) => (view.aggregates, view.outputs) = (new.aggregates, new.outputs),
            None => {
                let twin = twin_of(view, &catalog);
                Signer { view, twin }.sign();
            }
        }
        *view != before
    })
}

/// A join on doubles has one variable for both sides. Only its text says which side it shows, so such a
/// view is compiled again.
fn twin_of(view: &View, catalog: &Catalog) -> Option<Arc<View>> {
    (view.variables.iter()).find(|it| it.joined && it.ty.is_float())?;
    let has_it = |outer: &&Arc<View>| outer.inner_views().contains(&view.name);
    let outer = catalog.views().find(has_it).map_or(view, |it| it);
    let streams = |view: &View| Vec::from_iter(view.streams().map(|it| it.name.clone()));
    let mut family = skewproof_sql::compile_again(catalog, outer).into_iter();
    family.find(|it| it.name == view.name && streams(it) == streams(view))
}

struct Signer<'a> {
    view: &'a mut View,
    twin: Option<Arc<View>>,
}

impl Signer<'_> {
    fn sign(mut self) {
        match self.view.shape {
            Shape::Bag => self.sign_listed(),
            _ => {
                for at in 0..self.view.outputs.len() {
                    self.view.outputs[at] = self.shown(&self.view.outputs[at].clone(), Some(at));
                }
                self.view.having = self.view.having.take().map(|it| self.shown(&it, None));
            }
        }
        for at in 0..self.view.keys.len() {
            self.view.keys[at] = self.carried(&self.view.keys[at].clone(), false);
        }
        for at in 0..self.view.conditions.len() {
            self.view.conditions[at] = self.carried(&self.view.conditions[at].clone(), false);
        }
        for (at, aggregate) in self.view.aggregates.clone().into_iter().enumerate() {
            if let Argument::Across(expr) = &aggregate.argument {
                let expr = self.carried(expr, aggregate.function != Function::Count);
                self.view.aggregates[at].argument = Argument::Across(expr);
            }
        }
    }

    /// A bag gets one more key for the doubles of each alias.
    fn sign_listed(&mut self) {
        let listed = self.view.outputs.iter().enumerate();
        let mut doubles = Vec::from_iter(listed.filter_map(|(at, output)| {
            Some((
                at,
                self.double(&self.view.keys[output.as_column()?], Some(at))?,
            ))
        }));
        while let Some(&(_, (scope, _))) = doubles.first() {
            let alike = Vec::from_iter(
                doubles
                    .extract_if(.., |(_, it)| it.0 == scope)
                    .take(SIGNS_IN_A_KEY),
            );
            let signs = Expr::negative_zeros(alike.iter().map(|(_, it)| &it.1));
            let key = match scope {
                Some(alias) => self.variable(alias, signs),
                None => signs,
            };
            let signs = Expr::Column(self.view.keys.len(), Type::BigInt);
            self.view.keys.push(key);
            self.view.group_keys += 1;
            for (bit, (at, _)) in alike.into_iter().enumerate() {
                let output = &mut self.view.outputs[at];
                *output = output.clone().with_zero_sign(signs.clone(), 1 << bit);
            }
        }
    }

    /// A part of an output, or else of HAVING, with its signs put back.
    fn shown(&mut self, expr: &Expr, output: Option<usize>) -> Expr {
        match (self.sign_of(expr, output), expr) {
            (Some(sign), _) => expr.clone().with_zero_sign(sign, 1),
            (None, Expr::Call(operator, args, ty)) => {
                let args = args.iter().map(|it| self.shown(it, output));
                Expr::Call(*operator, args.collect(), *ty)
            }
            (None, _) => expr.clone(),
        }
    }

    /// The sign of a group's value, if that is kept where there is one zero.
    fn sign_of(&mut self, expr: &Expr, output: Option<usize>) -> Option<Expr> {
        let keys = self.view.group_keys;
        match (expr, expr.args()) {
            _ if !expr.ty().is_float() => None,
            (&Expr::Column(key, _), _) if key < keys => {
                let (scope, value) = self.double(&self.view.keys[key], output)?;
                match self.first_row() {
                    Some(None) => self.packed_sign(keys, &self.view.keys[key].clone()),
                    Some(of_row) if of_row == scope => self.packed_sign(keys, &value),
                    _ => Some(self.extreme_sign(Function::Min, scope, &value)),
                }
            }
            (&Expr::Column(at, _), _) => {
                let Argument::Distinct(key) = self.view.aggregates[at - keys].argument else {
                    return None;
                };
                let (scope, value) = self.double(&self.view.keys[key], output)?;
                Some(self.extreme_sign(Function::Max, scope, &value))
            }
            (Expr::Call(Operator::Unpack, ..), [row, Expr::Literal(Value::Int(field), _)]) => {
                let (_, pack) = self.pack_of(row.as_column()?.checked_sub(keys)?)?;
                let value = pack.args().get(*field as usize + 1)?;
                value.can_be_negative_zero().then_some(())?;
                self.packed_sign(row.as_column()?, value)
            }
            _ => None,
        }
    }

    /// What a key stands for, if that can be -0.
    fn double(&self, key: &Expr, output: Option<usize>) -> Option<(Scope, Expr)> {
        let (scope, expr) = self.resolved(key, output);
        expr.can_be_negative_zero().then(|| (scope, expr.clone()))
    }

    /// The binding of a bare variable, or else the expression itself.
    fn resolved<'e>(&'e self, expr: &'e Expr, output: Option<usize>) -> (Scope, &'e Expr) {
        let aliases = self.view.aliases.iter().enumerate();
        let bindings = aliases.filter_map(|(alias, it)| {
            let (_, binding) = (it.bindings.iter()).find(|it| Some(it.0) == expr.as_column())?;
            Some((alias, binding))
        });
        match bindings.min_by_key(|(alias, _)| !self.twin_signs(*alias, output)) {
            Some((alias, Expr::Call(Operator::Try, args, _))) => (Some(alias), &args[0]),
            Some((alias, binding)) => (Some(alias), binding),
            None => (None, expr),
        }
    }

    /// Whether the twin takes a sign from `alias`: for that output, or else for anything.
    fn twin_signs(&self, alias: usize, output: Option<usize>) -> bool {
        let Some(twin) = &self.twin else {
            return false;
        };
        let bindings = twin.aliases.get(alias).into_iter();
        let bindings = bindings.flat_map(|it| &it.bindings);
        let signs = bindings.filter(|it| it.1.is_zero_signs());
        let signs: Vec<Variable> = signs.map(|it| it.0).collect();
        let reads_one = |expr: &Expr| expr.columns().iter().any(|it| signs.contains(it));
        let is_one = |input: usize| match input.checked_sub(twin.group_keys) {
            None => reads_one(&twin.keys[input]),
            Some(at) => match &twin.aggregates[at].argument {
                Argument::Local { alias: of, expr } => *of == alias && expr.is_zero_signs(),
                _ => false,
            },
        };
        match output.and_then(|at| twin.outputs.get(at)) {
            Some(output) => output.columns().into_iter().any(is_one),
            None => !signs.is_empty() || twin.having.iter().flat_map(Expr::columns).any(is_one),
        }
    }

    fn extreme_sign(&mut self, function: Function, scope: Scope, value: &Expr) -> Expr {
        let (expr, ty) = (Expr::negative_zeros([value]), Type::BigInt);
        let argument = match scope {
            Some(alias) => Argument::Local { alias, expr },
            None => Argument::Across(expr),
        };
        let aggregate = Aggregate {
            function,
            argument,
            ty,
        };
        let at = self.view.group_keys + position_or_push(&mut self.view.aggregates, aggregate);
        let choices = vec![Expr::Column(at, ty), Expr::Literal(Value::Int(0), ty)];
        Expr::Call(Operator::Coalesce, choices, ty)
    }

    fn argument(&self, aggregate: usize) -> Option<(Scope, &Expr)> {
        match &self.view.aggregates.get(aggregate)?.argument {
            Argument::Star => None,
            Argument::Local { alias, expr } => Some((Some(*alias), expr)),
            Argument::Across(expr) => Some((None, expr)),
            Argument::Distinct(key) => Some(self.resolved(&self.view.keys[*key], None)),
        }
    }

    /// The scope of the packed row, if the view gives the first rows of its groups.
    fn first_row(&self) -> Option<Scope> {
        let (scope, row) = self.argument(0)?;
        is_pack(row).then_some(scope)
    }

    fn pack_of(&self, aggregate: usize) -> Option<(Scope, Expr)> {
        let (scope, argument) = self.argument(aggregate)?;
        let mut parts = argument.nodes().map(|it| match scope {
            Some(_) => (scope, it),
            None => self.resolved(it, None),
        });
        parts.find_map(|(scope, it)| Some((scope, it.nodes().find(|it| is_pack(it))?.clone())))
    }

    /// Adds the sign of `value` to the packed row that is the group's input `row`, and reads it from there.
    fn packed_sign(&mut self, row: usize, value: &Expr) -> Option<Expr> {
        let (scope, old) = self.pack_of(row - self.view.group_keys)?;
        let mut args = old.args().to_vec();
        let field = position_or_push(&mut args, Expr::negative_zeros([value])) - 1;
        let (fields, Expr::Literal(directions, _)) = (args.len() - 1, &mut args[0]) else {
            return None;
        };
        let padded = format!("{:a<fields$}", directions.to_string());
        *directions = padded.as_str().into();
        let new = Expr::Call(Operator::Pack, args, Type::Text);
        (self.expressions(scope).into_iter()).for_each(|it| replace(it, &old, &new));
        let field = Expr::Literal(Value::Int(field as i64), Type::Int);
        let args = vec![Expr::Column(row, Type::Text), field];
        Some(Expr::Call(Operator::Unpack, args, Type::BigInt))
    }

    /// The keys, bindings and arguments that have this scope.
    fn expressions(&mut self, scope: Scope) -> Vec<&mut Expr> {
        let aggregates = self.view.aggregates.iter_mut();
        let mut all = Vec::from_iter(aggregates.filter_map(|it| match &mut it.argument {
            Argument::Local { alias, expr } if scope == Some(*alias) => Some(expr),
            Argument::Across(expr) if scope.is_none() => Some(expr),
            _ => None,
        }));
        match scope.map(|alias| &mut self.view.aliases[alias]) {
            Some(alias) => all.extend(alias.bindings.iter_mut().map(|it| &mut it.1)),
            None => all.extend(&mut self.view.keys),
        }
        all
    }

    /// An expression over variables, with signs wherever they show. `sign_shows` if its own does.
    fn carried(&mut self, expr: &Expr, sign_shows: bool) -> Expr {
        let sign_shows = sign_shows && expr.can_be_negative_zero();
        match (expr, self.double(expr, None)) {
            (Expr::Call(operator, args, ty), _) => {
                let sign_shows = sign_shows || expr.tells_zeros_apart();
                let args = args.iter().map(|it| self.carried(it, sign_shows));
                Expr::Call(*operator, args.collect(), *ty)
            }
            (_, Some((Some(alias), value))) if sign_shows => {
                let sign = self.variable(alias, Expr::negative_zeros([&value]));
                expr.clone().with_zero_sign(sign, 1)
            }
            _ => expr.clone(),
        }
    }

    /// The variable that `alias` binds to `signs`. It may pass the compiler's limit, which the engine does not have.
    fn variable(&mut self, alias: usize, signs: Expr) -> Expr {
        let (view, ty) = (&mut *self.view, Type::BigInt);
        let own = &view.aliases[alias].bindings;
        if let Some((known, _)) = own.iter().find(|it| it.1 == signs) {
            return Expr::Column(*known, ty);
        }
        let new = view.variables.len() - view.ranges.len();
        let bound = view.aliases.iter_mut().flat_map(|it| &mut it.bindings);
        let of_ranges = view.ranges.iter_mut().map(|it| &mut it.variable);
        for variable in bound.map(|it| &mut it.0).chain(of_ranges) {
            *variable += usize::from(*variable >= new);
        }
        let info = VariableInfo {
            name: format!("signs#{new}"),
            ty,
            joined: false,
            rejects_null: false,
        };
        view.variables.insert(new, info);
        let own = &mut view.aliases[alias].bindings;
        own.insert(own.partition_point(|it| it.0 < new), (new, signs));
        Expr::Column(new, ty)
    }
}

fn is_pack(expr: &Expr) -> bool {
    matches!(expr, Expr::Call(Operator::Pack, ..))
}

fn replace(expr: &mut Expr, old: &Expr, new: &Expr) {
    match expr {
        _ if expr == old => *expr = new.clone(),
        Expr::Call(_, args, _) => args.iter_mut().for_each(|it| replace(it, old, new)),
        _ => {}
    }
}
