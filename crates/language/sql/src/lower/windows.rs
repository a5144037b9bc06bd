//! Aggregates over a whole partition, such as `SUM(x) OVER (PARTITION BY k)`. The rows are joined to
//! an inner view that groups them by the partition's keys, with NULL as a key like any other.

use std::ops::ControlFlow;

use sqlparser::ast::{
    self, NamedWindowDefinition, NamedWindowExpr, SetExpr, Visit, VisitMut, Visitor, VisitorMut,
    WindowFrameBound, WindowType,
};

use super::split::{Split, item_expr, listed};
use super::{Lowering, parse, quoted, tree};
use crate::bind::{AggregateCall, bind_query};
use crate::catalog::Names;
use crate::compile::rank_call;
use crate::{SqlError, position_or_push, syntax, walk};

impl Lowering<'_> {
    /// Lowers the whole of `query` if its select list has a window, and says whether it did.
    #[inline(never)]
    pub(super) fn windows(&mut self, query: &mut ast::Query) -> Result<bool, SqlError> {
        let SetExpr::Select(select) = &*query.body else {
            return Ok(false);
        };
        let items = select.projection.iter().enumerate();
        let items = items.filter_map(|(place, item)| Some((place, item_expr(item)?)));
        let windowed = Vec::from_iter(items.filter(|(_, expr)| has_window(*expr)));
        if windowed.is_empty() {
            self.drop_order_by_windows(query)?;
            return Ok(false);
        }
        let mut rewriter = Rewriter {
            split: Split::new(ast::Select::clone(select)),
            partitions: Vec::new(),
        };
        for (place, expr) in windowed {
            let mut expr = expr.clone();
            if let ControlFlow::Break(error) = VisitMut::visit(&mut expr, &mut rewriter) {
                return Err(error);
            }
            rewriter.split.lift(place, expr.to_string());
        }
        let Rewriter {
            mut split,
            partitions,
        } = rewriter;
        let distinct = split.select.distinct.take();
        let distinct = distinct.map_or(String::new(), |word| word.to_string());
        query.order_by = None;
        let base = self.base(split, query)?;
        let (list, rows) = (base.select_list(), base.subquery());
        let joins = partitions.iter().enumerate();
        let joins = String::from_iter(joins.map(|(number, it)| it.join(number, &rows)));
        *query = parse(&format!("SELECT {distinct} {list} FROM {rows}{joins}"))?;
        self.query(query)?;
        Ok(true)
    }

    /// A view has no order, so a window that only sorts need only be valid. An ORDER BY that makes
    /// another call stays, since an aggregate or a function that returns a set would change the rows.
    fn drop_order_by_windows(&self, query: &mut ast::Query) -> Result<(), SqlError> {
        let makes_other_call = |term: &ast::OrderByExpr| {
            let found = walk::expressions(term, |expr| match expr {
                ast::Expr::Function(call) if call.over.is_none() => ControlFlow::Break(()),
                _ => ControlFlow::Continue(()),
            });
            found.is_break()
        };
        let terms = syntax::order_by(query)?;
        let has_named_windows =
            matches!(&*query.body, SetExpr::Select(select) if !select.named_window.is_empty());
        if terms.iter().any(|term| has_window(&term.expr))
            && !(terms.iter().any(makes_other_call)
                || has_named_windows
                || syntax::is_limited(query))
        {
            bind_query(&Names::new(self.catalog), query)?;
            query.order_by = None;
        }
        Ok(())
    }
}

/// The keys of a window, and the aggregates over it, all over the base.
struct Partition {
    keys: Vec<ast::Expr>,
    calls: Vec<ast::Function>,
}

impl Partition {
    /// The join of the base, which is `rows`, to its groups.
    fn join(&self, number: usize, rows: &str) -> String {
        let name = groups_name(number);
        let calls = (self.calls.iter().zip(0..)).map(|(call, at)| format!("{call} AS value{at}"));
        let keys = (self.keys.iter().zip(0..)).map(|(key, at)| format!("{key} AS key{at}"));
        let groups = format!("SELECT {} FROM {rows}", listed(keys.chain(calls)));
        if self.keys.is_empty() {
            return format!(" CROSS JOIN ({groups}) AS {name}");
        }
        let equal = |(key, at)| format!("({key} IS NOT DISTINCT FROM {name}.key{at})");
        let on = Vec::from_iter(self.keys.iter().zip(0..).map(equal)).join(" AND ");
        let keys = listed(1..=self.keys.len());
        format!(" JOIN ({groups} GROUP BY {keys}) AS {name} ON {on}")
    }
}

fn groups_name(number: usize) -> ast::Ident {
    quoted(&format!("#window{}", number + 1))
}

/// Rewrites an item of the select list as one over the base and the partitions' groups.
struct Rewriter {
    split: Split,
    partitions: Vec<Partition>,
}

impl Rewriter {
    fn aggregate(&mut self, mut call: ast::Function) -> Result<ast::Expr, SqlError> {
        let keys = match call.over.take() {
            Some(WindowType::WindowSpec(window)) => window.partition_by,
            _ => Vec::new(),
        };
        let is_key = |key: &ast::Expr| matches!(key, ast::Expr::CompoundIdentifier(_));
        let keys = Vec::from_iter(keys.into_iter().filter(is_key));
        let known = self.partitions.iter().position(|it| it.keys == keys);
        let number = known.unwrap_or_else(|| {
            let calls = Vec::new();
            self.partitions.push(Partition { keys, calls });
            self.partitions.len() - 1
        });
        let at = position_or_push(&mut self.partitions[number].calls, call);
        let column = ast::Ident::new(format!("value{at}"));
        Ok(ast::Expr::CompoundIdentifier(vec![
            groups_name(number),
            column,
        ]))
    }
}

impl VisitorMut for Rewriter {
    type Break = SqlError;

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<SqlError> {
        if let Err(error) = check_window(expr) {
            return ControlFlow::Break(error);
        }
        if !has_window(expr) && !is_constant(expr) {
            *expr = self.split.column(expr);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<SqlError> {
        ControlFlow::Break(SqlError::unsupported(
            "in a view, comparing a window function with a subquery",
        ))
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<SqlError> {
        if let ast::Expr::Function(call) = expr
            && call.over.is_some()
        {
            match self.aggregate(call.clone()) {
                Ok(column) => *expr = column,
                Err(error) => return ControlFlow::Break(error),
            }
        }
        ControlFlow::Continue(())
    }
}

/// Refuses any call of a window function but an aggregate over a whole partition.
fn check_window(expr: &ast::Expr) -> Result<(), SqlError> {
    use WindowFrameBound::{Following, Preceding};
    let ast::Expr::Function(
        call @ ast::Function {
            over: Some(over), ..
        },
    ) = expr
    else {
        return Ok(());
    };
    let window = match over {
        WindowType::WindowSpec(window) if window.window_name.is_none() => window,
        _ => return Err(SqlError::unsupported(format_args!("the window of {call}"))),
    };
    let is_whole = match &window.window_frame {
        Some(frame) => {
            (&frame.start_bound, &frame.end_bound) == (&Preceding(None), &Some(Following(None)))
        }
        None => window.order_by.is_empty(),
    };
    let name = &call.name;
    let bare = ast::Function {
        over: None,
        ..call.clone()
    };
    let refused = if rank_call(expr).is_some() {
        format!("in a view, the window function {name}() without a bound in the enclosing WHERE")
    } else if !AggregateCall::is_named(name) {
        format!("in a view, the window function {name}(...) OVER")
    } else if !is_whole {
        format!("in a view, the window function {name}(...) OVER part of a partition")
    } else if has_window(&bare) || has_window(window) {
        let message = "window function calls cannot be nested";
        return Err(SqlError::new("42P20", message));
    } else {
        return Ok(());
    };
    Err(SqlError::unsupported(refused))
}

/// Whether there is a call of a window function, other than in a subquery.
fn has_window(node: &impl Visit) -> bool {
    struct Finder {
        subqueries: usize,
    }
    impl Visitor for Finder {
        type Break = ();

        fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
            self.subqueries += 1;
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
            self.subqueries -= 1;
            ControlFlow::Continue(())
        }

        fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<()> {
            match expr {
                ast::Expr::Function(call) if call.over.is_some() && self.subqueries == 0 => {
                    ControlFlow::Break(())
                }
                _ => ControlFlow::Continue(()),
            }
        }
    }
    walk::nodes(node, &mut Finder { subqueries: 0 }).is_break()
}

fn is_constant(expr: &ast::Expr) -> bool {
    use ast::Expr::{CompoundIdentifier, Function, Identifier};
    let varies = |it: &ast::Expr| matches!(it, Identifier(_) | CompoundIdentifier(_) | Function(_));
    !tree::contains(expr, varies) && !tree::has_subquery(expr)
}

/// Removes the WINDOW clause, by writing each window out where it is used. A use that is not valid stays
/// as it is, and is refused later.
pub(super) fn write_out_named_windows(select: &mut ast::Select) {
    for NamedWindowDefinition(name, definition) in
        std::mem::take(&mut select.named_window).iter().rev()
    {
        let NamedWindowExpr::WindowSpec(named) = definition else {
            continue;
        };
        let is_it = |used: &ast::Ident| syntax::name(used) == syntax::name(name);
        let write_out = |expr: &mut ast::Expr| {
            if let ast::Expr::Function(ast::Function {
                over: Some(over), ..
            }) = expr
            {
                match over {
                    WindowType::NamedWindow(used) if is_it(used) => {
                        *over = WindowType::WindowSpec(named.clone());
                    }
                    WindowType::WindowSpec(own)
                        if own.window_name.as_ref().is_some_and(is_it)
                            && own.partition_by.is_empty()
                            && named.window_frame.is_none()
                            && (own.order_by.is_empty() || named.order_by.is_empty()) =>
                    {
                        own.window_name.clone_from(&named.window_name);
                        own.partition_by.clone_from(&named.partition_by);
                        own.order_by.extend(named.order_by.iter().cloned());
                    }
                    _ => {}
                }
            }
            ControlFlow::<()>::Continue(())
        };
        let _ = walk::expressions_mut(&mut select.projection, write_out);
    }
}
