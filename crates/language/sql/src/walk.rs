//! Walks syntax trees.
//!
//! `sqlparser` compiles its walk over all its hundreds of types of node once more for each type of
//! visitor, and each closure is a type. Here every visitor is hidden behind one type, so the walk is
//! compiled twice: once to read, and once to change.

use std::ops::ControlFlow;

use sqlparser::ast::{self, Visit, VisitMut, Visitor, VisitorMut};

/// A visitor whose type is not known.
struct Erased<'a, V: ?Sized>(&'a mut V);

/// Keeps the value with which a visitor stops.
struct Stopping<'a, V, B>(&'a mut V, Option<B>);

/// Visits expressions with a closure.
struct Expressions<F>(F);

macro_rules! forward {
    ($visitor:ident $(, $mutable:tt)?) => {
        forward!(@ $visitor:
            pre_visit_query post_visit_query: &$($mutable)? ast::Query,
            pre_visit_select post_visit_select: &$($mutable)? ast::Select,
            pre_visit_relation post_visit_relation: &$($mutable)? ast::ObjectName,
            pre_visit_table_factor post_visit_table_factor: &$($mutable)? ast::TableFactor,
            pre_visit_expr post_visit_expr: &$($mutable)? ast::Expr,
            pre_visit_statement post_visit_statement: &$($mutable)? ast::Statement,
            pre_visit_value post_visit_value: &$($mutable)? ast::ValueWithSpan
        );
    };
    (@ $visitor:ident: $($($method:ident)+: $node:ty),+) => {
        impl<V: $visitor<Break = ()> + ?Sized> $visitor for Erased<'_, V> {
            type Break = ();

            $($(fn $method(&mut self, node: $node) -> ControlFlow<()> {
                self.0.$method(node)
            })+)+
        }

        impl<B, V: $visitor<Break = B>> $visitor for Stopping<'_, V, B> {
            type Break = ();

            $($(fn $method(&mut self, node: $node) -> ControlFlow<()> {
                self.0.$method(node).map_break(|value| self.1 = Some(value))
            })+)+
        }
    };
}

forward!(Visitor);
forward!(VisitorMut, mut);

impl<B, F: FnMut(&ast::Expr) -> ControlFlow<B>> Visitor for Expressions<F> {
    type Break = B;

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

impl<B, F: FnMut(&mut ast::Expr) -> ControlFlow<B>> VisitorMut for Expressions<F> {
    type Break = B;

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

/// Shows `node` and all under it to `visitor`.
pub fn nodes<V: Visitor>(node: &impl Visit, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut stopping = Stopping(visitor, None);
    let _ = node.visit(&mut Erased::<dyn Visitor<Break = ()>>(&mut stopping));
    (stopping.1).map_or(ControlFlow::Continue(()), ControlFlow::Break)
}

/// The same for a visitor that changes them.
pub fn nodes_mut<V: VisitorMut>(
    node: &mut impl VisitMut,
    visitor: &mut V,
) -> ControlFlow<V::Break> {
    let mut stopping = Stopping(visitor, None);
    let _ = node.visit(&mut Erased::<dyn VisitorMut<Break = ()>>(&mut stopping));
    (stopping.1).map_or(ControlFlow::Continue(()), ControlFlow::Break)
}

/// Calls `visit` on each expression in `node`, before its operands.
pub fn expressions<B>(
    node: &impl Visit,
    visit: impl FnMut(&ast::Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    nodes(node, &mut Expressions(visit))
}

/// Calls `visit` on each expression in `node`, after its operands.
pub fn expressions_mut<B>(
    node: &mut impl VisitMut,
    visit: impl FnMut(&mut ast::Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    nodes_mut(node, &mut Expressions(visit))
}

/// Whether `node` has a call that passes `test`, other than in a subquery.
pub(crate) fn calls(node: &impl Visit, test: fn(&crate::ast::Function) -> bool) -> bool {
    struct Finder {
        subqueries: usize,
        test: fn(&crate::ast::Function) -> bool,
    }
    impl Visitor for Finder {
        type Break = ();

        fn pre_visit_query(&mut self, _: &crate::ast::Query) -> ControlFlow<()> {
            self.subqueries += 1;
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _: &crate::ast::Query) -> ControlFlow<()> {
            self.subqueries -= 1;
            ControlFlow::Continue(())
        }

        fn pre_visit_expr(&mut self, expr: &crate::ast::Expr) -> ControlFlow<()> {
            match expr {
                crate::ast::Expr::Function(call) if self.subqueries == 0 && (self.test)(call) => {
                    ControlFlow::Break(())
                }
                _ => ControlFlow::Continue(()),
            }
        }
    }
    nodes(
        node,
        &mut Finder {
            subqueries: 0,
            test,
        },
    )
    .is_break()
}
