//! The names that a FROM clause brings into view.

use std::cell::Cell;

use sqlparser::ast::{self, JoinConstraint};

use super::literals::signed_number;
use super::term::Term;
use crate::{Column, Declared, Expr, SqlError, effort, syntax};

/// An expression and the name it goes by.
#[derive(Clone, Debug)]
pub(crate) struct Named {
    pub name: String,
    pub expr: Expr,
    pub declared: Declared,
}

impl Named {
    pub fn new(name: impl Into<String>, expr: Expr) -> Self {
        Self {
            name: name.into(),
            expr,
            declared: Declared::Nothing,
        }
    }

    /// A term that has no context to give it a type.
    pub fn settled(name: String, term: Term) -> Result<Self, SqlError> {
        Ok(Self {
            name,
            declared: term.declared(),
            expr: term.settle()?,
        })
    }

    pub fn term(&self) -> Term {
        Term::Typed(self.expr.clone(), self.declared)
    }

    /// Bare columns, numbered from `first`.
    pub fn columns(columns: &[Column], first: usize) -> Vec<Self> {
        let named = |(index, column): (usize, &Column)| Self {
            name: column.name.clone(),
            expr: Expr::Column(index, column.ty),
            declared: column.declared,
        };
        (first..).zip(columns).map(named).collect()
    }

    /// As a column of a result.
    pub fn column(&self) -> Column {
        Column {
            name: self.name.clone(),
            ty: self.expr.ty(),
            nullable: true,
            declared: self.declared,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Scope {
    /// What `relation.column` can mean.
    relations: Vec<(String, Vec<Named>)>,
    /// What a bare name can mean, in the order of `*`. USING merges two columns into one here.
    pub columns: Vec<Named>,
    /// What a bare name means if no column has it. The alias of a function with one column is that column.
    pub synonyms: Vec<Named>,
    /// Rises whenever a column is named, so it shows whether an expression has named any.
    pub references: Cell<usize>,
}

impl Scope {
    /// One relation, under its alias if it has one.
    pub fn of(
        mut name: String,
        alias: Option<&ast::TableAlias>,
        mut columns: Vec<Named>,
    ) -> Result<Self, SqlError> {
        effort::spend(|| effort::NODE * columns.len());
        if let Some(alias) = alias {
            name = syntax::name(&alias.name);
            if alias.columns.len() > columns.len() {
                return Err(SqlError::new(
                    "42P10",
                    format!("table \"{name}\" has fewer columns than are named"),
                ));
            }
            for (column, renamed) in columns.iter_mut().zip(&alias.columns) {
                column.name = syntax::name(&renamed.name);
            }
        }
        Ok(Self {
            relations: vec![(name, columns.clone())],
            columns,
            synonyms: Vec::new(),
            references: Cell::default(),
        })
    }

    /// Adds the relations of `right` after those already here.
    pub fn extend(&mut self, right: Self) -> Result<(), SqlError> {
        if let Some((name, _)) = right
            .relations
            .iter()
            .find(|(name, _)| self.relation(name).is_ok())
        {
            return Err(SqlError::new(
                "42712",
                format!("table name \"{name}\" specified more than once"),
            ));
        }
        self.relations.extend(right.relations);
        self.columns.extend(right.columns);
        self.synonyms.extend(right.synonyms);
        Ok(())
    }

    /// The names of the columns that USING or NATURAL equates between this scope and `right`.
    pub fn shared_names(
        &self,
        constraint: &JoinConstraint,
        right: &Self,
    ) -> Result<Vec<String>, SqlError> {
        match constraint {
            JoinConstraint::Using(names) => names.iter().map(syntax::relation_name).collect(),
            JoinConstraint::Natural => {
                let names = self.columns.iter().map(|column| column.name.clone());
                Ok(names.filter(|name| right.has_column(name)).collect())
            }
            JoinConstraint::On(_) | JoinConstraint::None => Ok(Vec::new()),
        }
    }

    /// Adds the right side of a join. The `merged` columns come first, and hide those of their names.
    pub fn join(&mut self, right: Self, merged: Vec<Named>) -> Result<(), SqlError> {
        self.extend(right)?;
        effort::spend(|| (effort::NODE + merged.len()) * self.columns.len());
        let is_merged = |column: &Named| merged.iter().any(|each| each.name == column.name);
        self.columns.retain(|column| !is_merged(column));
        self.columns.splice(..0, merged);
        Ok(())
    }

    /// The output that a term of GROUP BY refers to. Unlike in ORDER BY, an input column wins over
    /// an output of the same name.
    pub fn grouped_output<'a>(
        &self,
        term: &ast::Expr,
        outputs: &'a [Named],
    ) -> Result<Option<&'a Expr>, SqlError> {
        match syntax::bare_name(term) {
            Some(name) if self.has_column(&name) => Ok(None),
            _ => referred_output(term, outputs, "GROUP BY"),
        }
    }

    pub fn relation(&self, name: &str) -> Result<&[Named], SqlError> {
        let found = self.relations.iter().find(|(relation, _)| relation == name);
        let (_, columns) = found.ok_or_else(|| {
            SqlError::new(
                "42P01",
                format!("missing FROM-clause entry for table \"{name}\""),
            )
        })?;
        Ok(columns)
    }

    /// What each name stands for.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        let qualified = self.relations.iter_mut().flat_map(|(_, columns)| columns);
        qualified.chain(&mut self.columns).map(|it| &mut it.expr)
    }

    /// Each column of a relation, after that relation's name.
    pub fn qualified(&self) -> impl Iterator<Item = (&str, &Named)> {
        (self.relations.iter())
            .flat_map(|(name, columns)| columns.iter().map(|it| (name.as_str(), it)))
    }

    /// The qualified name of the column with this index, for an error.
    pub fn name_of(&self, index: usize) -> Option<String> {
        self.relations.iter().find_map(|(relation, columns)| {
            let mut columns = columns.iter();
            let column = columns.find(|column| column.expr.as_column() == Some(index))?;
            Some(format!("{relation}.{}", column.name))
        })
    }

    /// The first relation that has a column with this name and this value.
    pub fn owner(&self, name: &str, value: &Expr) -> Option<String> {
        let is_it = |column: &Named| column.name == name && column.expr == *value;
        let found = self
            .relations
            .iter()
            .find(|(_, columns)| columns.iter().any(is_it));
        found.map(|(relation, _)| relation.clone())
    }

    pub fn has_column(&self, name: &str) -> bool {
        effort::spend(|| self.columns.len());
        self.columns.iter().any(|column| column.name == name)
    }

    pub fn column(&self, relation: Option<&str>, name: &str) -> Result<&Named, SqlError> {
        self.references.update(|count| count + 1);
        let columns = relation.map_or(Ok(&self.columns[..]), |relation| self.relation(relation))?;
        effort::spend(|| columns.len());
        let mut found = columns.iter().filter(|column| column.name == name);
        match (found.next(), found.next(), relation) {
            (Some(column), None, _) => Ok(column),
            (Some(_), Some(_), _) => Err(ambiguous(name)),
            (None, _, Some(relation)) => Err(SqlError::new(
                "42703",
                format!("column {relation}.{name} does not exist"),
            )),
            (None, _, None) => Err(SqlError::new(
                "42703",
                format!("column \"{name}\" does not exist"),
            )),
        }
    }
}

/// The output that a term of ORDER BY or the like refers to, by its number or its name.
pub(crate) fn referred_output<'a>(
    term: &ast::Expr,
    outputs: &'a [Named],
    clause: &str,
) -> Result<Option<&'a Expr>, SqlError> {
    let output = output_numbered(term, outputs, clause)?.or(output_named(term, outputs)?);
    // The caller copies it.
    effort::spend(|| output.map_or(0, |it| effort::COPY * it.nodes().count()));
    Ok(output)
}

/// The output that a term of GROUP BY or ORDER BY refers to by its position, if it does.
fn output_numbered<'a>(
    term: &ast::Expr,
    outputs: &'a [Named],
    clause: &str,
) -> Result<Option<&'a Expr>, SqlError> {
    match (term, signed_number(term)) {
        (ast::Expr::Nested(inner), _) => output_numbered(inner, outputs, clause),
        (_, Some(digits)) if let Ok(position) = digits.parse::<i32>() => {
            let index = usize::try_from(position)
                .ok()
                .and_then(|at| at.checked_sub(1));
            let missing = || {
                let message = format!("{clause} position {position} is not in select list");
                SqlError::new("42P10", message)
            };
            let output = index.and_then(|index| outputs.get(index));
            Ok(Some(&output.ok_or_else(missing)?.expr))
        }
        (
            ast::Expr::Value(ast::ValueWithSpan {
                value: ast::Value::Placeholder(_),
                ..
            }),
            _,
        ) => Ok(None),
        (ast::Expr::Value(_), _) | (_, Some(_)) => Err(SqlError::new(
            "42601",
            format!("non-integer constant in {clause}"),
        )),
        _ => Ok(None),
    }
}

/// The output that a term of GROUP BY or ORDER BY refers to by its name, if it does.
fn output_named<'a>(term: &ast::Expr, outputs: &'a [Named]) -> Result<Option<&'a Expr>, SqlError> {
    let Some(name) = syntax::bare_name(term) else {
        return Ok(None);
    };
    effort::spend(|| outputs.len());
    let mut found = outputs
        .iter()
        .filter(|output| output.name == name)
        .map(|output| &output.expr);
    let first = found.next();
    if found.any(|other| Some(other) != first) {
        Err(ambiguous(&name))
    } else {
        Ok(first)
    }
}

fn ambiguous(name: &str) -> SqlError {
    SqlError::new("42702", format!("column reference \"{name}\" is ambiguous"))
}
