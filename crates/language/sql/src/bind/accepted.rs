//! The one list of what expressions may use. It is read from the tables that the binder itself
//! consults, so nothing can be accepted without being listed.

use sqlparser::ast::{BinaryOperator, Expr as Written, UnaryOperator};

use super::aggregates::{AGGREGATES, plain_call};
use super::casts;
use super::composites::row_fields;
use super::functions::{VARIADIC, is_operator};
use super::signatures::{Build, SIGNATURES, all_types};
use crate::{Expr, Type};

/// One function, operator, cast, aggregate or form of syntax.
#[derive(Clone, Debug)]
pub struct Accepted {
    /// `function`, `operator`, `cast`, `aggregate` or `syntax`.
    pub kind: &'static str,
    /// As it is written, or a description of the syntax.
    pub name: &'static str,
    /// The types of the arguments and of the result, unless it takes many types.
    pub types: Option<(Vec<Type>, Type)>,
}

type Recognizer = fn(&Written) -> bool;

/// The forms of expression that the binder takes, by the names under which they are listed.
pub(super) const SYNTAX: [(&str, Recognizer); 25] = [
    ("column", |e| {
        matches!(e, Written::Identifier(_) | Written::CompoundIdentifier(_))
    }),
    ("literal", |e| {
        matches!(e, Written::Value(_) | Written::TypedString(_))
    }),
    ("parentheses", |e| matches!(e, Written::Nested(_))),
    ("AND, OR, NOT", |e| {
        matches!(
            e,
            Written::BinaryOp {
                op: BinaryOperator::And | BinaryOperator::Or,
                ..
            } | Written::UnaryOp {
                op: UnaryOperator::Not,
                ..
            }
        )
    }),
    (
        "row comparison",
        |e| matches!(e, Written::BinaryOp { left, .. } if row_fields(left).is_some()),
    ),
    ("operator", |e| {
        matches!(e, Written::BinaryOp { .. } | Written::UnaryOp { .. })
    }),
    ("call", |e| {
        matches!(
            e,
            Written::Function(_) | Written::Ceil { .. } | Written::Floor { .. }
        )
    }),
    ("CAST", |e| matches!(e, Written::Cast { .. })),
    ("INTERVAL", |e| matches!(e, Written::Interval(_))),
    ("CASE", |e| matches!(e, Written::Case { .. })),
    ("IS NULL", |e| {
        matches!(e, Written::IsNull(_) | Written::IsNotNull(_))
    }),
    ("IS TRUE, FALSE, UNKNOWN", |e| {
        matches!(
            e,
            Written::IsTrue(_)
                | Written::IsNotTrue(_)
                | Written::IsFalse(_)
                | Written::IsNotFalse(_)
                | Written::IsUnknown(_)
                | Written::IsNotUnknown(_)
        )
    }),
    ("IS DISTINCT FROM", |e| {
        matches!(
            e,
            Written::IsDistinctFrom(..) | Written::IsNotDistinctFrom(..)
        )
    }),
    ("IN", |e| matches!(e, Written::InList { .. })),
    ("BETWEEN", |e| matches!(e, Written::Between { .. })),
    ("LIKE, ILIKE", |e| {
        matches!(
            e,
            Written::Like { any: false, .. } | Written::ILike { any: false, .. }
        )
    }),
    ("ANY, ALL", |e| {
        matches!(e, Written::AnyOp { .. } | Written::AllOp { .. })
    }),
    (
        "ARRAY",
        |e| matches!(e, Written::Array(array) if array.named),
    ),
    ("subscript", |e| {
        matches!(e, Written::CompoundFieldAccess { .. })
    }),
    ("AT TIME ZONE", |e| matches!(e, Written::AtTimeZone { .. })),
    ("COLLATE", |e| matches!(e, Written::Collate { .. })),
    ("EXTRACT", |e| matches!(e, Written::Extract { .. })),
    ("POSITION", |e| matches!(e, Written::Position { .. })),
    ("SUBSTRING", |e| matches!(e, Written::Substring { .. })),
    ("TRIM", |e| matches!(e, Written::Trim { .. })),
];

/// Everything that an expression may use, both in a view and in a read.
pub fn accepted() -> Vec<Accepted> {
    let item = |kind, name, types| Accepted { kind, name, types };
    let mut all: Vec<_> = SYNTAX
        .iter()
        .map(|(name, _)| item("syntax", *name, None))
        .collect();
    all.extend(
        VARIADIC
            .iter()
            .map(|(name, ..)| item("function", *name, None)),
    );
    for (name, signatures) in &SIGNATURES.0 {
        let kind = if is_operator(name) {
            "operator"
        } else {
            "function"
        };
        let built = signatures
            .iter()
            .filter(|signature| !matches!(signature.build, Build::Refused));
        all.extend(built.map(|signature| {
            item(
                kind,
                *name,
                Some((signature.takes.clone(), signature.returns)),
            )
        }));
    }
    for from in all_types() {
        let targets = all_types().filter(|&to| casts::exists(from, to));
        all.extend(targets.map(|to| item("cast", "CAST", Some((vec![from], to)))));
        for (name, function) in AGGREGATES {
            let call = plain_call(function, name, vec![Expr::Column(0, from).into()]);
            all.extend(
                call.ok()
                    .map(|call| item("aggregate", name, Some((vec![from], call.ty.bare())))),
            );
        }
    }
    all
}
