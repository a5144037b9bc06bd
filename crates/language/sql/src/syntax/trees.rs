//! Builds the syntax trees of the queries that some other syntax stands for.

use sqlparser::ast::{
    self, DataType, ExactNumberInfo, Expr, SetExpr, SetOperator, SetQuantifier, TableFactor,
    TimezoneInfo,
};

use crate::{SqlError, Type, tokens};

/// The query that has this body and no other clause.
pub(crate) fn query_of(body: SetExpr) -> ast::Query {
    ast::Query {
        with: None,
        body: Box::new(body),
        order_by: None,
        limit_clause: None,
        fetch: None,
        locks: Vec::new(),
        for_clause: None,
        settings: None,
        format_clause: None,
        pipe_operators: Vec::new(),
    }
}

/// `SELECT * FROM (query)`.
pub(crate) fn select_all(query: ast::Query) -> Result<ast::Query, SqlError> {
    let mut outer = tokens::query("SELECT * FROM (SELECT 1) AS \"#all\"")?;
    if let SetExpr::Select(select) = &mut *outer.body
        && let TableFactor::Derived { subquery, .. } = &mut select.from[0].relation
    {
        **subquery = query;
    }
    Ok(outer)
}

/// `SELECT * FROM relation`.
pub(crate) fn select_from(relation: ast::ObjectName) -> Result<Box<ast::Select>, SqlError> {
    let SetExpr::Select(mut select) = *tokens::query("SELECT * FROM t")?.body else {
        return Err(SqlError::internal("a SELECT is not one"));
    };
    if let TableFactor::Table { name, .. } = &mut select.from[0].relation {
        *name = relation;
    }
    Ok(select)
}

/// The UNION ALL of at least one operand.
pub(crate) fn union_all(operands: impl Iterator<Item = SetExpr>) -> Result<SetExpr, SqlError> {
    let unite = |left, right| SetExpr::SetOperation {
        op: SetOperator::Union,
        set_quantifier: SetQuantifier::All,
        left: Box::new(left),
        right: Box::new(right),
    };
    (operands.reduce(unite)).ok_or_else(|| SqlError::internal("a union has no operand"))
}

/// A name that stands for itself, whatever its characters.
pub(crate) fn quoted(name: &str) -> ast::Ident {
    ast::Ident::with_quote('"', name)
}

/// The expression `name(args)`.
pub(crate) fn call(name: &str, args: &[&ast::Expr]) -> ast::Expr {
    let unnamed = |&arg: &&ast::Expr| ast::FunctionArg::Unnamed(arg.clone().into());
    ast::Expr::Function(ast::Function {
        name: quoted(name).into(),
        uses_odbc_syntax: false,
        parameters: ast::FunctionArguments::None,
        args: ast::FunctionArguments::List(ast::FunctionArgumentList {
            duplicate_treatment: None,
            args: args.iter().map(unnamed).collect(),
            clauses: Vec::new(),
        }),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}

/// `CAST(expr AS ty)`.
pub fn cast(expr: Expr, ty: Type) -> Expr {
    Expr::Cast {
        kind: ast::CastKind::Cast,
        expr: Box::new(expr),
        data_type: written_type(ty),
        array: false,
        format: None,
    }
}

fn written_type(ty: Type) -> DataType {
    match ty {
        Type::Boolean => DataType::Boolean,
        Type::SmallInt => DataType::SmallInt(None),
        Type::Int => DataType::Int(None),
        Type::BigInt => DataType::BigInt(None),
        Type::Double => DataType::DoublePrecision,
        Type::Decimal { precision, scale } => DataType::Decimal(
            ExactNumberInfo::PrecisionAndScale(precision.into(), scale.into()),
        ),
        Type::Text => DataType::Text,
        Type::Char(length) => DataType::Char(Some(ast::CharacterLength::IntegerLength {
            length: length.into(),
            unit: None,
        })),
        Type::Real => DataType::Real,
        Type::Uuid => DataType::Uuid,
        Type::Jsonb => DataType::JSONB,
        Type::Date => DataType::Date,
        Type::Timestamp => DataType::Timestamp(Some(6), TimezoneInfo::None),
        Type::TimestampTz => DataType::Timestamp(Some(6), TimezoneInfo::WithTimeZone),
        Type::Numeric => DataType::Numeric(ExactNumberInfo::None),
        Type::Interval => DataType::Interval {
            fields: None,
            precision: None,
        },
        Type::Array(element) => DataType::Array(ast::ArrayElemTypeDef::SquareBracket(
            Box::new(written_type(element.ty())),
            None,
        )),
    }
}
