//! The host's types that are held as an object's id and printed as its name, such as `regclass`.
//!
//! To the rest of the binder such a value is a BIGINT, so it is compared, sorted and grouped by its
//! id. What it refers to is noted by column. It therefore always begins as a column, and is
//! never folded into a constant. Whatever makes a new column from others calls
//! [`Planner::inherit_kind`]. The name is looked up where the value becomes a text or a result.

use std::rc::Rc;

use sqlparser::ast;

use super::Planner;
use crate::bind::term::Term;
use crate::expr::Spelled;
use crate::plan::ColumnId;
use crate::{
    ArrayFunction, Element, Expr, JsonFunction, Operator, SqlError, TextFunction, Type, Value,
    syntax,
};

/// What an id, or each id in an array, refers to.
#[derive(Clone, PartialEq)]
pub(super) enum Kind {
    /// The objects of the type with this name.
    Of(Rc<str>),
    /// A plain `oid`, which is printed as its number. In JSON that is a string.
    Oid,
    /// Ids of several types, or named ids and numbers. Which type PostgreSQL chooses among those is
    /// not worked out here, so it cannot be printed.
    Mixed,
}

impl Kind {
    fn named(ty: &str) -> Self {
        match ty {
            "oid" | "oid[]" => Self::Oid,
            _ => Self::Of(ty.into()),
        }
    }
}

impl Planner<'_> {
    /// Notes that the column `id` has the value of one of `sources`, or of an item of one, or is an
    /// array of their values.
    pub(super) fn inherit_kind<'e>(
        &mut self,
        id: ColumnId,
        sources: impl IntoIterator<Item = &'e Expr>,
    ) {
        if !self.kinds.is_empty()
            && let Some(kind) = self.common_kind(sources)
        {
            self.kinds.insert(id, kind);
        }
    }

    /// Notes which `columns` of one of the host's tables are such ids.
    pub(super) fn note_kinds(&mut self, table: &str, columns: &[ColumnId]) {
        for (index, id) in columns.iter().enumerate() {
            let ty = self.environment.id_type(table, index);
            self.kinds.extend(ty.map(|ty| (*id, Kind::named(ty))));
        }
    }

    fn kind(&self, expr: &Expr) -> Option<Kind> {
        use ArrayFunction::{Concat, Construct, Subscript};
        if !matches!(expr.ty(), Type::BigInt | Type::Array(Element::BigInt)) {
            return None;
        }
        match expr {
            Expr::Column(id, _) => self.kinds.get(id).cloned(),
            Expr::Call(Operator::Case, args, _) => {
                self.common_kind(args.chunks(2).filter_map(<[_]>::last))
            }
            Expr::Call(Operator::Array(Subscript), args, _) => self.common_kind(args.first()),
            Expr::Call(
                Operator::Coalesce
                | Operator::Greatest
                | Operator::Least
                | Operator::Array(Construct | Concat),
                args,
                _,
            ) => self.common_kind(args),
            _ => None,
        }
    }

    fn common_kind<'e>(&self, values: impl IntoIterator<Item = &'e Expr>) -> Option<Kind> {
        let values = values.into_iter();
        let values = values.filter(|value| !matches!(value, Expr::Literal(Value::Null, _)));
        let kinds = values.map(|value| self.kind(value));
        let common = kinds.reduce(|one, other| match (one, other) {
            (one, other) if one == other => one,
            (None | Some(Kind::Oid), None | Some(Kind::Oid)) => Some(Kind::Oid),
            _ => Some(Kind::Mixed),
        });
        common.flatten()
    }

    /// The type of id that the host's function `name` gives, if it gives one.
    pub(super) fn kind_given_by(&mut self, name: &str) -> Result<Option<Kind>, SqlError> {
        let Some(ty) = name.strip_prefix("::").or(name.strip_prefix("to_")) else {
            return Ok(None);
        };
        let kind = Kind::named(ty);
        let is_id = kind == Kind::Oid || !self.overloads(&format!("::{ty}::text"))?.is_empty();
        Ok(is_id.then_some(kind))
    }

    /// `expr` itself or, if it is an id or an array of them, their names.
    pub(super) fn printed(&mut self, expr: Expr) -> Result<Expr, SqlError> {
        let ty = match self.kind(&expr) {
            None | Some(Kind::Oid) => return Ok(expr),
            Some(Kind::Of(ty)) => ty,
            Some(Kind::Mixed) => {
                return Err(SqlError::unsupported(
                    "printing a regclass or the like that is mixed with another type, \
                     without a cast to oid,",
                ));
            }
        };
        self.converted(&format!("::{ty}::text"), expr)
    }

    /// A quoted constant beside an id is read as a BIGINT, where PostgreSQL may look it up as a name.
    pub(super) fn about_ids(&self, error: SqlError) -> SqlError {
        let has_names = self.kinds.values().any(|it| *it != Kind::Oid);
        if !has_names || error.code != "22P02" || !error.message.contains("type bigint") {
            return error;
        }
        SqlError::unsupported(format_args!(
            "a quoted name without a cast beside a regclass or the like ({})",
            error.message
        ))
    }

    /// Makes the conversions in a term that has just been bound from `written` take account of ids.
    pub(super) fn with_ids_converted(
        &mut self,
        written: &ast::Expr,
        term: Term,
    ) -> Result<Term, SqlError> {
        let expr = match term {
            Term::Typed(expr, _) if !self.kinds.is_empty() => expr,
            other => return Ok(other),
        };
        // These pass the id on as it is, but as a plain number.
        let gives_number = match written {
            ast::Expr::Cast { .. } => true,
            ast::Expr::Function(call) => {
                syntax::name_in("pg_catalog", &call.name).is_ok_and(|name| name == "nullif")
            }
            _ => false,
        };
        if gives_number && self.kind(&expr).is_some() {
            let cast = match expr.ty() {
                Type::BigInt => "::oid",
                _ => "::oid[]",
            };
            return self.converted(cast, expr).map(Term::from);
        }
        self.with_names(expr).map(Term::from)
    }

    /// Puts names in the place of the ids that `expr` turns into text.
    fn with_names(&mut self, expr: Expr) -> Result<Expr, SqlError> {
        let Expr::Call(operator, args, ty) = expr else {
            return Ok(expr);
        };
        let is_of_id = |it: &Expr| matches!(it, Expr::Call(Operator::Cast, ids, _) if self.kind(&ids[0]).is_some());
        let operator = match operator {
            Operator::Json(JsonFunction::From(Spelled::Bare)) if is_of_id(&args[0]) => {
                Operator::Json(JsonFunction::From(Spelled::String))
            }
            other => other,
        };
        let prints = match operator {
            Operator::Cast => ty.is_string() || ty == Type::Array(Element::Text),
            Operator::Text(TextFunction::Join | TextFunction::Interpolate)
            | Operator::Array(ArrayFunction::ToText) => true,
            _ => false,
        };
        let args = args.into_iter().map(|arg| match self.with_names(arg)? {
            arg if prints => self.printed(arg),
            arg => Ok(arg),
        });
        let mut args = args.collect::<Result<Vec<_>, _>>()?;
        Ok(match operator {
            Operator::Cast if args[0].ty() == ty => args.remove(0),
            _ => Expr::Call(operator, args, ty),
        })
    }

    /// The host's `cast` of `expr`. It is the same column each time, so that GROUP BY recognises it.
    fn converted(&mut self, cast: &str, expr: Expr) -> Result<Expr, SqlError> {
        let key = (cast.to_owned(), expr);
        if let Some(known) = self.conversions.get(&key) {
            return Ok(known.clone());
        }
        let converted = self.apply(cast, vec![key.1.clone().into()])?;
        self.conversions.insert(key, converted.clone());
        Ok(converted)
    }
}
