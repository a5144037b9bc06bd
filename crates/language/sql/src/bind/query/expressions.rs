//! The expressions whose meaning depends on the query around them, or on the host.

use std::collections::btree_map::Entry;
use std::sync::Arc;

use sqlparser::ast::{self, DataType, Expr as Written, FunctionArg, FunctionArgExpr};

use super::{Clause, Planner};
use crate::bind::aggregates::DECIMAL_COUNT;
use crate::bind::functions::missing;
use crate::bind::term::Term;
use crate::bind::{Binder, Extension, Named, Scope};
use crate::plan::{Computation, Computed, FunctionBody, HostFunction, Quantifier};
use crate::{Expr, Operator, SqlError, TextFunction, Type, Value, syntax};

impl Extension for Planner<'_> {
    fn bind(&mut self, written: &Written, depth: usize) -> Result<Option<Term>, SqlError> {
        let outer_depth = std::mem::replace(&mut self.depth, depth);
        let mut repeats = self.block.repeats.iter();
        let term = match repeats.find(|(known, ..)| known == written) {
            Some((_, term, references)) => {
                (self.block.scope.references).update(|count| count + references);
                Some(term.clone())
            }
            None => self.form(written)?,
        };
        self.depth = outer_depth;
        Ok(term)
    }

    fn finish(&mut self, written: &Written, term: Term) -> Result<Term, SqlError> {
        // A "char" is held as a text, so once it has been passed on, its digit would be read as a number.
        if self.may_have_char_digit
            && term.ty() == Some(Type::Int)
            && as_cast(written).is_some_and(|(value, _)| {
                as_cast(value).is_none() && !matches!(value, Written::Value(_))
            })
        {
            return Err(SqlError::unsupported(
                "a cast to integer of what may be a \"char\"",
            ));
        }
        let mut term = self.with_ids_converted(written, term)?;
        // A plain view has a text of its own, in which a constant's place means something else.
        if let (Some(slots), Term::Typed(bound, _), false) =
            (self.slots, &mut term, self.is_in_plain_view)
        {
            let clause = self.block.clause.name;
            let is_condition = matches!(clause, "WHERE" | "HAVING") || clause.starts_with("JOIN");
            slots.borrow_mut().make(written, bound, is_condition);
        }
        Ok(term)
    }

    fn scope(&self) -> &Scope {
        &self.block.scope
    }

    fn check_list(&mut self, sought: &Term, items: &[&Term]) -> Result<(), SqlError> {
        self.check_items(sought, items)
    }
}

impl Planner<'_> {
    /// Any expression, in the current clause.
    pub(super) fn term(&mut self, written: &Written) -> Result<Term, SqlError> {
        let (scope, depth) = (Scope::default(), self.depth);
        let mut binder = Binder {
            extension: Some(self),
            depth,
            ..Binder::new(&scope)
        };
        let term = binder.term(written)?;
        let work = binder.work;
        self.charge(work + 1)?;
        Ok(term)
    }

    pub(super) fn term_in(&mut self, clause: Clause, written: &Written) -> Result<Term, SqlError> {
        let outer = std::mem::replace(&mut self.block.clause, clause);
        let term = self.term(written);
        self.block.clause = outer;
        term
    }

    pub(super) fn terms_in(
        &mut self,
        clause: Clause,
        written: &[&Written],
    ) -> Result<Vec<Term>, SqlError> {
        let terms = written.iter().map(|each| self.term_in(clause, each));
        terms.collect()
    }

    pub(super) fn scalar(&mut self, clause: Clause, written: &Written) -> Result<Expr, SqlError> {
        let expr = self.term_in(clause, written)?.settle()?;
        expr.check_constants()?;
        Ok(expr)
    }

    pub(super) fn condition(
        &mut self,
        clause: Clause,
        written: &Written,
    ) -> Result<Expr, SqlError> {
        let expr = self.term_in(clause, written)?.condition(clause.name)?;
        expr.check_constants()?;
        Ok(expr)
    }

    /// The value of an expression that must not depend on any row.
    pub(super) fn constant(
        &mut self,
        written: &Written,
        ty: Type,
        place: &'static str,
    ) -> Result<Value, SqlError> {
        let expr = (self.term_in(Clause::of_rows(place), written)?).assign(ty, place)?;
        if !expr.is_constant() {
            let construct = format_args!("a {place} that is not a constant");
            return Err(SqlError::unsupported(construct));
        }
        expr.eval_constant()
    }

    /// `None` if the expression is an ordinary scalar one.
    fn form(&mut self, written: &Written) -> Result<Option<Term>, SqlError> {
        let (first_new, references) = (self.next_column, self.block.scope.references.get());
        let term = match written {
            Written::Identifier(name) => Some(self.bare_name(name)?),
            Written::CompoundIdentifier(parts) => Some(self.qualified_name(parts)?.term()),
            Written::Value(_) => self.parameter(written),
            Written::Function(call) => {
                let term = self.call(call)?;
                term.map(|term| self.typed_as_argument(call, term))
                    .transpose()?
            }
            _ if let Some((count, ty)) = syntax::decimal_count(written) => {
                let count = self.aggregate_call("count", plain(count)?, Some(DECIMAL_COUNT))?;
                Some(Term::from(count).cast(ty)?)
            }
            Written::Cast {
                kind: ast::CastKind::Cast | ast::CastKind::DoubleColon,
                expr,
                data_type,
                array: false,
                format: None,
            } => self.host_cast(expr, data_type)?,
            _ => self.subquery_form(written)?,
        };
        // One that holds an aggregate or the like must be checked anew in each clause.
        if let Some(typed @ Term::Typed(expr, _)) = &term
            && self.computed.range(first_new..).next().is_some()
            && self.block.is_of_rows(&self.reads(expr))
        {
            self.charge(self.block.repeats.len())?;
            let references = self.block.scope.references.get().saturating_sub(references);
            let repeat = (written.clone(), typed.clone(), references);
            self.block.repeats.push(repeat);
        }
        Ok(term)
    }

    fn parameter(&mut self, written: &Written) -> Option<Term> {
        let position = syntax::parameter_position(written)?;
        let inferred = self.parameters.as_mut()?.entry(position).or_default();
        Some(match inferred.get() {
            Some(&ty) => Expr::Literal(Value::Null, ty).into(),
            None => Term::Parameter(inferred.clone()),
        })
    }

    fn scopes(&self) -> impl Iterator<Item = &Scope> {
        let blocks = std::iter::once(&self.block).chain(self.enclosing.iter().rev());
        blocks.map(|block| &block.scope)
    }

    fn bare_name(&mut self, ident: &ast::Ident) -> Result<Term, SqlError> {
        let name = syntax::name(ident);
        if let Some(scope) = self.scopes().find(|scope| scope.has_column(&name)) {
            return scope.column(None, &name).map(Named::term);
        }
        if let Some(synonym) = self
            .scopes()
            .flat_map(|scope| &scope.synonyms)
            .find(|it| it.name == name)
        {
            return Ok(synonym.term());
        }
        if self.scopes().any(|scope| scope.relation(&name).is_ok()) {
            let construct = format_args!("the whole row \"{name}\" as a value");
            return Err(SqlError::unsupported(construct));
        }
        // The parser does not know that these reserved words are calls.
        if ident.quote_style.is_none()
            && matches!(name.as_str(), "current_schema" | "current_role")
            && let Some(term) = self.host_call(&name, &[])?
        {
            return Ok(term);
        }
        self.block.scope.column(None, &name).map(Named::term)
    }

    fn qualified_name(&self, parts: &[ast::Ident]) -> Result<&Named, SqlError> {
        let names: Vec<_> = parts.iter().map(syntax::name).collect();
        let (relation, column) = match &names[..] {
            [relation, column] => (relation, column),
            // Format 27 left such a name in a view when it gave a renamed relation its old name as an alias.
            [schema, relation, column]
                if schema == "public" && (self.is_for_view || self.is_in_plain_view) =>
            {
                (relation, column)
            }
            [schema, relation, column]
                if self.environment.relation(Some(schema), relation)?.is_some() =>
            {
                (relation, column)
            }
            _ => {
                let construct = format_args!("the qualified name {}", names.join("."));
                return Err(SqlError::unsupported(construct));
            }
        };
        self.scope_of(relation).column(Some(relation), column)
    }

    /// The innermost scope that has `relation`. If none does, using the result reports that.
    pub(super) fn scope_of(&self, relation: &str) -> &Scope {
        let found = self.scopes().find(|scope| scope.relation(relation).is_ok());
        found.unwrap_or(&self.block.scope)
    }

    fn call(&mut self, call: &ast::Function) -> Result<Option<Term>, SqlError> {
        let name = syntax::name_in("pg_catalog", &plain(call)?.name)?;
        if let Some(over) = &call.over {
            return Ok(Some(self.window_call(&name, call, over)?.into()));
        }
        if crate::bind::aggregates::is_aggregate(&name) {
            return Ok(Some(self.aggregate_call(&name, call, None)?.into()));
        }
        if super::windows::is_window_function(&name) {
            let message = format!("window function {name} requires an OVER clause");
            return Err(SqlError::new("42809", message));
        }
        if let ast::FunctionArguments::Subquery(query) = &call.args
            && name == "array"
        {
            return Ok(Some(self.array_subquery(query)?));
        }
        let Some(args) = plain_arguments(call) else {
            return Ok(None);
        };
        if super::set_functions::returns_set(&name) {
            return Ok(Some(self.set_call_in_expression(&name, &args)?.into()));
        }
        self.host_call(&name, &args)
    }

    /// Makes `result` a VARCHAR if `call` returns values of its argument, and that is one.
    fn typed_as_argument(&mut self, call: &ast::Function, result: Term) -> Result<Term, SqlError> {
        let is_text = result
            .ty()
            .is_some_and(|ty| ty.element().unwrap_or(ty) == Type::Text);
        let argument = match (&*syntax::name_in("pg_catalog", &call.name)?, &call.args) {
            ("percentile_disc", _) => call.within_group.first().map(|term| &term.expr),
            (
                "lag" | "lead" | "first_value" | "last_value" | "nth_value" | "array_agg"
                | "unnest",
                ast::FunctionArguments::List(list),
            ) => positional(&list.args)?.first().copied(),
            _ => None,
        };
        match argument.filter(|_| is_text) {
            Some(argument) => Ok(Term::Typed(
                result.settle()?,
                self.term(argument)?.passed_on(),
            )),
            None => Ok(result),
        }
    }

    pub(super) fn overloads(&mut self, name: &str) -> Result<Vec<HostFunction>, SqlError> {
        Ok(match self.host_functions.entry(name.to_owned()) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => new.insert(self.environment.functions(name)?).clone(),
        })
    }

    fn host_call(&mut self, name: &str, args: &[&Written]) -> Result<Option<Term>, SqlError> {
        if self.overloads(name)?.is_empty() {
            return Ok(None);
        }
        if self.is_for_view && args.is_empty() {
            let ty = self.overloads(name)?[0].returns;
            syntax::refuse([(!ty.is_time(), &format!("the function {name} in a view"))])?;
            let clock = || Expr::Column(crate::bind::NOW, Type::TimestampTz).cast(ty);
            return Ok(Some(Term::from(match name {
                "current_version_time" => crate::SessionZone::UTC.bind(clock),
                _ => clock(),
            })));
        }
        let mut args = self.terms_in(self.block.clause, args)?;
        if let ("::name", [Term::Typed(value, _)]) = (name, &mut args[..]) {
            *value = self.printed(value.clone())?;
        }
        let mut expr = self.apply(name, args)?;
        self.may_have_names |= expr.ty().element().unwrap_or(expr.ty()) == Type::Text;
        if let Some(kind) = self.kind_given_by(name)? {
            if let Expr::Literal(id, ty) = expr {
                let body = FunctionBody(Arc::new(move |_| Ok(id.clone())));
                expr = self.add_call(body, Vec::new(), ty)?;
            }
            self.kinds.extend(expr.as_column().map(|id| (id, kind)));
        }
        Ok(Some(expr.into()))
    }

    /// A cast to or from a type that only the host knows.
    fn host_cast(&mut self, value: &Written, to: &DataType) -> Result<Option<Term>, SqlError> {
        match type_name(to) {
            Some(name) => {
                let cast = self.host_call(&format!("::{name}"), &[value])?;
                self.may_have_char_digit |=
                    name == "char" && cast.as_ref().is_some_and(may_be_digit);
                Ok(cast)
            }
            // The integer of a "char" is its byte.
            None if let Some((text, from)) = as_cast(value)
                && type_name(from).as_deref() == Some("char")
                && let Ok(ty) = syntax::data_type(to)
                && !ty.is_string() =>
            {
                if ty != Type::Int {
                    return Err(SqlError::new(
                        "42846",
                        format!("cannot cast type \"char\" to {ty}"),
                    ));
                }
                let byte = |it: Term| {
                    Ok(Expr::call(
                        Operator::Text(TextFunction::CodePoint),
                        vec![it.settle()?],
                        ty,
                    )
                    .into())
                };
                self.host_call("::char", &[text])?.map(byte).transpose()
            }
            None => Ok(None),
        }
    }

    pub(super) fn apply(&mut self, name: &str, args: Vec<Term>) -> Result<Expr, SqlError> {
        let takes = |function: &HostFunction| {
            function.takes.len() == args.len()
                && (args.iter().zip(&function.takes)).all(|(arg, &ty)| arg.fits(ty))
        };
        let Some(function) = self.overloads(name)?.into_iter().find(takes) else {
            return Err(missing(name, &args));
        };
        let args = (args.into_iter().zip(function.takes)).map(|(arg, ty)| arg.to(ty));
        let args: Vec<_> = args.collect::<Result<_, _>>()?;
        if args.iter().all(Expr::is_constant) {
            let values: Result<Vec<_>, _> = args.iter().map(|arg| arg.eval_constant()).collect();
            // A call that fails is left until a row reaches it.
            if let Ok(value) = values.and_then(|values| function.body.0(&values)) {
                return Ok(Expr::Literal(value, function.returns));
            }
        }
        self.add_call(function.body, args, function.returns)
    }

    fn add_call(
        &mut self,
        body: FunctionBody,
        args: Vec<Expr>,
        ty: Type,
    ) -> Result<Expr, SqlError> {
        let args = args.into_iter().map(|arg| Ok((self.new_column()?, arg)));
        let column = Computed {
            args: args.collect::<Result<_, SqlError>>()?,
            outer: Vec::new(),
            kind: Computation::Call(body),
        };
        self.add_computed(column, ty)
    }

    pub(super) fn add_computed(&mut self, column: Computed, ty: Type) -> Result<Expr, SqlError> {
        let id = self.new_column()?;
        if let Computation::Subquery(_, Quantifier::Scalar(output) | Quantifier::Array(output)) =
            &column.kind
        {
            self.inherit_kind(id, [output]);
        }
        self.computed.insert(id, column);
        Ok(Expr::Column(id, ty))
    }
}

/// The name of a type that the parser has no meaning for, or that PostgreSQL keeps for its catalog.
fn type_name(written: &DataType) -> Option<String> {
    match written {
        DataType::Regclass => Some("regclass".to_owned()),
        DataType::Custom(name, modifiers) if modifiers.is_empty() => {
            syntax::name_in("pg_catalog", name).ok()
        }
        DataType::Array(ast::ArrayElemTypeDef::SquareBracket(element, None)) => {
            type_name(element).map(|name| name + "[]")
        }
        _ => None,
    }
}

/// The operand and the type, if this is a cast.
fn as_cast(written: &Written) -> Option<(&Written, &DataType)> {
    match written {
        Written::Nested(inner) => as_cast(inner),
        Written::Cast {
            expr, data_type, ..
        } => Some((expr, data_type)),
        _ => None,
    }
}

fn may_be_digit(term: &Term) -> bool {
    match term {
        Term::Typed(Expr::Literal(value, _), _) => {
            matches!(value, Value::Text(text) if text.starts_with(|c: char| c.is_ascii_digit()))
        }
        _ => true,
    }
}

/// The arguments of a call that has nothing but a list of them.
fn plain_arguments(call: &ast::Function) -> Option<Vec<&Written>> {
    if call.filter.is_some() || !call.within_group.is_empty() {
        return None;
    }
    match &call.args {
        ast::FunctionArguments::None => Some(Vec::new()),
        ast::FunctionArguments::List(list)
            if list.clauses.is_empty() && list.duplicate_treatment.is_none() =>
        {
            positional(&list.args).ok()
        }
        _ => None,
    }
}

/// The expressions of arguments that have no names and no wildcards.
pub(super) fn positional(args: &[FunctionArg]) -> Result<Vec<&Written>, SqlError> {
    let expressions = args.iter().map(|arg| match arg {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Ok(expr),
        other => Err(SqlError::unsupported(format_args!("the argument {other}"))),
    });
    expressions.collect()
}

/// Refuses the parts of a call that no function takes.
fn plain(call: &ast::Function) -> Result<&ast::Function, SqlError> {
    syntax::refuse([
        (call.uses_odbc_syntax, "an ODBC escape"),
        (call.null_treatment.is_some(), "IGNORE or RESPECT NULLS"),
        (
            call.parameters != ast::FunctionArguments::None,
            "a function with two lists of arguments",
        ),
    ])?;
    Ok(call)
}
