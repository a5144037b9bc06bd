//! Writes a bound query in a form that depends only on how its rows are computed.
//!
//! **Invariant:** two queries with the same fingerprint have the same rows. Spelling, aliases, the names of
//! relations and columns, subqueries that only pass columns on, and columns that nothing reads leave no trace. So no
//! `ALTER` changes the fingerprint of a text that has kept its meaning.
//!
//! Each operator that decides which rows there are gets a line, after its inputs. A column gets a line and a number
//! when it is first read. A stream's or a table's column is known by its slot.

use std::collections::BTreeMap;
use std::fmt::Write;

use crate::bind::NOW;
use crate::plan::{
    ColumnId, Computation, ComputedColumns, Measure, Plan, Quantifier, SetOperator, Source, Window,
};
use crate::{Catalog, Expr, SortKey, SqlError, Stream, abandon, effort};

/// The fingerprint of the `outputs` of `plan`, which has been bound in `catalog` and not optimised.
pub(super) fn fingerprint<'a>(
    catalog: &'a Catalog,
    (plan, computed): (&'a Plan, &'a ComputedColumns),
    outputs: impl IntoIterator<Item = &'a Expr>,
) -> String {
    let mut writer = Writer {
        catalog,
        computed,
        unread: BTreeMap::new(),
        known: BTreeMap::new(),
        lines: 0,
        text: String::new(),
    };
    let rows = writer.rows(plan);
    let outputs = writer.all(outputs);
    writer.line(format_args!("select {outputs:?} from {rows}"));
    writer.text
}

/// The number of a line, which stands for the rows or the column that it describes.
type Line = usize;

struct Writer<'a> {
    catalog: &'a Catalog,
    computed: &'a ComputedColumns,
    /// For each column that has no line yet: its rows, its operator, and its place among that one's own columns.
    unread: BTreeMap<ColumnId, (Line, &'a Plan, usize)>,
    /// What stands for each of the others.
    known: BTreeMap<ColumnId, Expr>,
    lines: usize,
    text: String,
}

impl<'a> Writer<'a> {
    fn line(&mut self, content: std::fmt::Arguments<'_>) -> Line {
        let before = self.text.len();
        writeln!(self.text, "{content}").expect("a String takes every write");
        effort::spend(|| self.text.len() - before);
        self.lines += 1;
        self.lines
    }

    fn rows(&mut self, plan: &'a Plan) -> Line {
        let inputs = Vec::from_iter(plan.inputs().into_iter().map(|it| self.rows(it)));
        let operator = match plan {
            Plan::Map { .. } | Plan::Window { .. } => None,
            Plan::Scan { source, .. } => Some(format!("scan {}", self.relation(source).0)),
            Plan::Values { rows, .. } => Some(format!("values {}", rows.len())),
            Plan::Join { kind, .. } => Some(format!("join {kind:?}")),
            Plan::Filter { .. } => Some(format!("filter {:?}", self.all(plan.expressions()))),
            Plan::FullJoin { .. } => Some(format!("full {:?}", self.all(plan.expressions()))),
            Plan::Lookup(_) => Some(format!("lookup {:?}", self.all(plan.expressions()))),
            Plan::Distinct { keys, .. } => Some(format!("distinct {:?}", self.all(keys))),
            Plan::Aggregate { keys, .. } => {
                Some(format!("group {:?}", self.all(keys.iter().map(|it| &it.1))))
            }
            Plan::Sort { order, .. } => Some(format!("sort {:?}", self.order(order))),
            Plan::Limit {
                limit,
                offset,
                with_ties,
                ..
            } => Some(format!("limit {limit:?} {offset} {with_ties}")),
            Plan::Expand { calls, .. } => {
                let calls = calls.iter().map(|it| (&it.function, self.all(&it.args)));
                Some(format!("expand {:?}", Vec::from_iter(calls)))
            }
            Plan::Set {
                operator: SetOperator::UnionAll,
                ..
            } => Some("union".into()),
            Plan::Set { operator, .. } => {
                Some(format!("{operator:?} {:?}", self.all(plan.expressions())))
            }
        };
        let rows = match operator {
            Some(operator) => self.line(format_args!("{operator} of {inputs:?}")),
            None => inputs[0],
        };
        for (place, id) in plan.own_columns().into_iter().enumerate() {
            self.unread.entry(id).or_insert((rows, plan, place));
        }
        rows
    }

    /// The id of what `source` reads, and its stream if it has one. A table's view changes with its columns.
    fn relation(&self, source: &Source) -> (u64, Option<&'a Stream>) {
        let (name, view) = match source {
            Source::Table(name) => (name, None),
            Source::View(selection) => (&selection.view.name, Some(selection.view.id)),
            Source::Aggregation(_) => abandon(SqlError::internal("the plan has been optimised")),
        };
        let stream = self.catalog.stream(name).map(|it| &**it);
        (stream.map(|it| it.id).or(view).unwrap_or_default(), stream)
    }

    fn all<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) -> Vec<Expr> {
        exprs.into_iter().map(|it| self.expr(it)).collect()
    }

    fn expr(&mut self, expr: &Expr) -> Expr {
        expr.substitute(&mut |id, ty| {
            if let Some(known) = self.known.get(&id) {
                return known.clone();
            }
            let column = match self.passed_on(id) {
                Some(same) => self.expr(same),
                None => {
                    let definition = self.definition(id);
                    Expr::Column(self.line(format_args!("{definition}")), ty)
                }
            };
            self.known.insert(id, column.clone());
            column
        })
    }

    /// What a subquery's column is only another name for. One of an enclosing query is not that, since an outer join
    /// can set the subquery's to NULL.
    fn passed_on(&self, id: ColumnId) -> Option<&'a Expr> {
        let &(_, Plan::Map { input, columns }, place) = self.unread.get(&id)? else {
            return None;
        };
        Some(&columns[place].1).filter(|expr| match expr {
            Expr::Column(inner, _) => {
                let origin = self.unread.get(inner).map(|it| it.1);
                origin.is_some_and(|origin| input.nodes().any(|it| std::ptr::eq(it, origin)))
            }
            Expr::Literal(value, _) => value.is_null(),
            Expr::Call(..) => false,
        })
    }

    fn definition(&mut self, id: ColumnId) -> String {
        let Some(&(rows, plan, place)) = self.unread.get(&id) else {
            return self.computation(id);
        };
        let value = match plan {
            Plan::Scan { source, .. } => match self.relation(source).1 {
                Some(stream) => match place.checked_sub(stream.declared_columns().len()) {
                    Some(hidden) => format!("hidden {hidden}"),
                    None => format!("slot {}", stream.slot(place)),
                },
                None => format!("column {place}"),
            },
            Plan::Map { columns, .. } => format!("{:?}", self.expr(&columns[place].1)),
            Plan::Values { rows, .. } => {
                format!("{:?}", self.all(rows.iter().map(|it| &it[place])))
            }
            Plan::Set { branches, .. } => {
                format!(
                    "{:?}",
                    self.all(branches.iter().map(|it| &it.outputs[place]))
                )
            }
            Plan::Aggregate { keys, measures, .. } => match measures.iter().find(|it| it.0 == id) {
                Some((_, measure)) => format!("{:?}", self.measure(measure)),
                None => format!("key {:?}", keys.iter().position(|it| it.0 == id)),
            },
            Plan::Window { window, .. } => {
                let mut own = Window {
                    partition: window.partition.clone(),
                    order: window.order.clone(),
                    calls: vec![(0, window.calls[place].1.clone())],
                };
                (own.expressions_mut().into_iter()).for_each(|it| *it = self.expr(it));
                format!("{own:?}")
            }
            _ => format!("column {place}"),
        };
        format!("{value} in {rows}")
    }

    /// The definition of a column that no operator gives values to.
    fn computation(&mut self, id: ColumnId) -> String {
        let column = match self.computed.get(&id) {
            Some(column) => column,
            None if id == NOW => return "now".into(),
            None => abandon(SqlError::internal("a column has no definition")),
        };
        for (id, arg) in &column.args {
            let arg = self.expr(arg);
            let line = self.line(format_args!("argument {arg:?}"));
            self.known.insert(*id, Expr::Column(line, arg.ty()));
        }
        match &column.kind {
            Computation::Call(_) => "call".into(),
            Computation::Subquery(plan, quantifier) => {
                let rows = self.rows(plan);
                let kind = match quantifier {
                    Quantifier::Scalar(_) => "scalar",
                    Quantifier::Exists => "exists",
                    Quantifier::Array(_) => "array",
                    Quantifier::Any(_) => "any",
                    Quantifier::In { .. } => "in",
                };
                format!("{kind} {:?} of {rows}", self.all(quantifier.expressions()))
            }
        }
    }

    fn order(&mut self, order: &[SortKey]) -> Vec<SortKey> {
        let key = |key: &SortKey| SortKey {
            expr: self.expr(&key.expr),
            ..*key
        };
        order.iter().map(key).collect()
    }

    fn measure(&mut self, measure: &Measure) -> Measure {
        Measure {
            reducer: measure.reducer.clone(),
            args: self.all(&measure.args),
            filter: measure.filter.as_ref().map(|it| self.expr(it)),
            order: self.order(&measure.order),
            ..*measure
        }
    }
}
