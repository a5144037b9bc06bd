//! Binds a whole SELECT into a [`Plan`], as it was written.
//!
//! Scalar expressions go through [`Binder`]. It offers each node to the
//! [`Planner`] first, which takes those that depend on the query around them: names, subqueries,
//! aggregates, window functions, functions that return sets, and the host's functions.
//!
//! Every clause of the parser's tree is either implemented or refused by name. The size of a plan
//! is bounded here, so later passes may recurse over it.

mod aggregates;
mod as_of;
mod copies;
mod expressions;
mod from;
mod grouping;
mod grouping_sets;
mod lists;
mod object_ids;
mod select;
mod set_functions;
mod set_operations;
mod subqueries;
mod windows;

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::ControlFlow;
use std::rc::Rc;

use sqlparser::ast;

pub(crate) use self::copies::{Copies, all_expressions};
use self::grouping_sets::has_grouping_sets;
use self::object_ids::Kind;
pub(crate) use self::set_functions::returns_set;
use super::term::Term;
use super::{MAX_DEPTH, MAX_WORK, Named, Scope};
use crate::catalog::PlainText;
use crate::plan::{
    ColumnId, ComputedColumns, Environment, HostFunction, MAX_COLUMN_IDS, Measure, Plan, Query,
    SetCall, Window,
};
use crate::{Expr, PlainView, SqlError, Type, syntax, walk};

/// The most FROM items in a statement. Each use of a WITH query counts those inside it again.
const MAX_RELATIONS: usize = 300;

/// A nested query takes about as much stack as this many nested expressions.
const QUERY_DEPTH: usize = 3;

/// The plan of `query`, not yet optimised.
pub(crate) fn bind_query(
    environment: &dyn Environment,
    query: &ast::Query,
) -> Result<Query, SqlError> {
    bind_with_slots(environment, query, None)
}

/// The same, with slots for those of some constants that can have them.
pub(crate) fn bind_with_slots<'a>(
    environment: &'a dyn Environment,
    query: &ast::Query,
    slots: Option<&'a RefCell<super::Slots<'a>>>,
) -> Result<Query, SqlError> {
    let mut planner = Planner {
        slots,
        ..Planner::new(environment)
    };
    let Bound {
        plan, mut outputs, ..
    } = planner
        .query(query)
        .map_err(|error| planner.about_ids(error))?;
    for output in &mut outputs {
        output.expr = planner.printed(output.expr.clone())?;
    }
    let values = outputs.iter().map(|output| &output.expr);
    let tie_breakers = (planner.take_copies(&plan)).read_in_any(&plan, values, &planner.computed);
    Ok(Query {
        tie_breakers,
        plan,
        columns: outputs.iter().map(Named::column).collect(),
        outputs: outputs.into_iter().map(|output| output.expr).collect(),
        computed: planner.computed,
        width: planner.next_column,
    })
}

/// A view's query, as [`lower`](crate::lower) takes it. Unlike in a read, each subquery in FROM ends in
/// a [`Plan::Map`] of its whole select list, and the clock is the column [`NOW`](super::NOW).
#[derive(Default)]
pub(crate) struct BoundView {
    pub plan: Plan,
    pub outputs: Vec<Named>,
    pub computed: ComputedColumns,
    pub labels: BTreeMap<ColumnId, Label>,
    /// Every other column id is less than this.
    pub width: usize,
    /// The ids of the plain views that it uses, in the order of their first uses.
    pub plain_views: Vec<u64>,
    pub copies: Copies,
}

/// What a column was called in FROM, for EXPLAIN and for errors.
#[derive(Clone)]
pub(crate) struct Label {
    pub relation: String,
    pub column: String,
}

pub(crate) fn bind_view(
    environment: &dyn Environment,
    query: &ast::Query,
) -> Result<BoundView, SqlError> {
    let mut planner = Planner {
        is_for_view: true,
        ..Planner::new(environment)
    };
    let Bound { plan, outputs, .. } = planner.query(query)?;
    Ok(BoundView {
        copies: planner.take_copies(&plan),
        plan,
        outputs,
        computed: planner.computed,
        labels: planner.labels,
        width: planner.next_column,
        plain_views: planner.plain_views,
    })
}

/// The plan and the outputs of a view's query, and those keys of its aggregations that no GROUP BY names.
pub(crate) fn bind_groups(
    environment: &dyn Environment,
    query: &ast::Query,
) -> Result<(Plan, Vec<Named>, Vec<ColumnId>), SqlError> {
    let mut planner = Planner {
        is_for_view: true,
        ..Planner::new(environment)
    };
    let Bound { plan, outputs, .. } = planner.query(query)?;
    Ok((plan, outputs, planner.determined_keys))
}

/// The type that its place gives each `$n` of `query`, by `n - 1`. Binding may end early at an
/// error, which is not reported here, since it shows when the query is described or run.
pub(crate) fn infer_parameters(
    environment: &dyn Environment,
    query: &ast::Query,
) -> Vec<(usize, Type)> {
    let mut planner = Planner::new(environment);
    planner.parameters = Some(BTreeMap::new());
    planner.binds_list_first = true;
    if planner.query(query).is_err() {
        // If a select list fails for want of a parameter's value, WHERE still gives its types.
        let parameters = planner.parameters;
        planner = Planner::new(environment);
        planner.parameters = parameters;
        let _ = planner.query(query);
    }
    let parameters = planner.parameters.into_iter().flatten();
    let known = parameters.filter_map(|(position, ty)| Some((position, *ty.get()?)));
    known.collect()
}

/// The state of binding one statement.
struct Planner<'a> {
    slots: Option<&'a RefCell<super::Slots<'a>>>,
    environment: &'a dyn Environment,
    /// The environment's answers so far, since making one can cost as much as listing the catalog.
    host_functions: BTreeMap<String, Vec<HostFunction>>,
    /// The innermost query that is being bound.
    block: Block,
    /// The queries around it, outermost first.
    enclosing: Vec<Block>,
    /// The WITH queries in scope, outermost first.
    with: Vec<WithQuery>,
    copies: Copies,
    /// How many parts that may have copies have been numbered.
    parts: usize,
    /// The part that is the FROM of the innermost grouping sets.
    grouped_part: Option<usize>,
    /// The types of parameters, while they are being inferred. Otherwise there are none.
    parameters: Option<BTreeMap<usize, Rc<OnceCell<Type>>>>,
    /// Whether a select list is bound before WHERE, which is how PostgreSQL infers those types.
    binds_list_first: bool,
    /// The columns that hold objects' ids, and the host's casts of such values so far.
    kinds: BTreeMap<ColumnId, Kind>,
    conversions: HashMap<(String, Expr), Expr>,
    /// Whether some text so far may be of PostgreSQL's type `name`.
    may_have_names: bool,
    /// Whether some text so far may be a digit that was cast to `"char"`.
    may_have_char_digit: bool,
    plain_views: Vec<u64>,
    /// The columns that have become keys only because their table's key is one.
    determined_keys: Vec<ColumnId>,
    is_for_view: bool,
    /// Only a view has any.
    labels: BTreeMap<ColumnId, Label>,
    /// Whether a bare name was written by the author of a view, whatever the reader's `search_path`.
    is_in_plain_view: bool,
    computed: ComputedColumns,
    next_column: ColumnId,
    relations: usize,
    depth: usize,
    work: usize,
}

/// A bound query: its rows, and the expressions over them that are its columns.
struct Bound {
    plan: Plan,
    outputs: Vec<Named>,
    /// The outputs that were written without a type, by position, which a set operation may give.
    untyped: Vec<(usize, Term)>,
}

/// What is known about one SELECT while its expressions are bound.
#[derive(Default)]
struct Block {
    scope: Scope,
    /// The block's own columns are this one and later ones.
    first_column: ColumnId,
    clause: Clause,
    named_windows: Vec<(String, ast::WindowSpec)>,
    /// While a select list is bound first, its windows, which type their parameters only after WHERE.
    deferred_windows: Option<Vec<ast::WindowSpec>>,
    measures: Vec<(ColumnId, Measure)>,
    windows: Vec<Window>,
    set_calls: Vec<SetCall>,
    /// Computed columns by their text, so that one that is also in GROUP BY is seen to be the same.
    /// Each comes with the number of times that it names a column of this block.
    repeats: Vec<(ast::Expr, Term, usize)>,
}

/// Where an expression stands, and so which functions it may call besides scalar ones.
#[derive(Clone, Copy, Default)]
struct Clause {
    name: &'static str,
    aggregates: bool,
    windows: bool,
    sets: bool,
}

impl Clause {
    const OUTPUT: Self = Self {
        name: "the select list",
        aggregates: true,
        windows: true,
        sets: true,
    };

    /// A place that is evaluated for each row, before grouping.
    fn of_rows(name: &'static str) -> Self {
        Self {
            name,
            ..Self::default()
        }
    }

    /// A place that is evaluated for each group, before windows.
    fn of_groups(name: &'static str) -> Self {
        Self {
            aggregates: true,
            ..Self::of_rows(name)
        }
    }
}

/// A WITH query. It is bound again at each use, so that conditions can move into it.
#[derive(Clone)]
struct WithQuery {
    name: String,
    definition: Rc<ast::Cte>,
    /// How many blocks enclose the definition, which are those whose columns it can see.
    blocks: usize,
    is_recursive: bool,
    /// What its [copies](Copies) are known by.
    part: usize,
}

impl<'a> Planner<'a> {
    fn new(environment: &'a dyn Environment) -> Self {
        Self {
            environment,
            host_functions: BTreeMap::new(),
            block: Block::default(),
            enclosing: Vec::new(),
            with: Vec::new(),
            copies: Copies::default(),
            parts: 0,
            grouped_part: None,
            parameters: None,
            slots: None,
            binds_list_first: false,
            kinds: BTreeMap::new(),
            conversions: HashMap::new(),
            may_have_names: false,
            may_have_char_digit: false,
            plain_views: Vec::new(),
            determined_keys: Vec::new(),
            is_for_view: false,
            labels: BTreeMap::new(),
            is_in_plain_view: false,
            computed: ComputedColumns::new(),
            next_column: 0,
            relations: 0,
            depth: 0,
            work: 0,
        }
    }

    fn query(&mut self, query: &ast::Query) -> Result<Bound, SqlError> {
        syntax::refuse_foreign_clauses(query)?;
        if let Some(merged) = without_parentheses(query)? {
            return self.nested(|planner| planner.query(&merged));
        }
        let outer_with = self.with.len();
        let mut bound = self.nested(|planner| {
            if let Some(with) = &query.with {
                planner.define(with)?;
            }
            planner.body(&query.body, syntax::order_by(query)?)
        })?;
        self.with.truncate(outer_with);
        let (limit, offset) = self.limit_and_offset(query)?;
        if limit.is_some() || offset > 0 {
            bound.plan = Plan::Limit {
                input: Box::new(bound.plan),
                limit,
                offset,
                with_ties: query.fetch.as_ref().is_some_and(|fetch| fetch.with_ties),
            };
        }
        Ok(bound)
    }

    fn body(&mut self, body: &ast::SetExpr, order: &[ast::OrderByExpr]) -> Result<Bound, SqlError> {
        let bound = match body {
            ast::SetExpr::Select(select) if has_grouping_sets(select, order) => {
                let (select, order) = self.expand_grouping_sets(select, order)?;
                let part = self.new_part();
                let outer = self.grouped_part.replace(part);
                let bound = self.in_block(|planner| planner.select(&select, &order));
                self.grouped_part = outer;
                return bound;
            }
            ast::SetExpr::Select(select) => {
                return self.in_block(|planner| planner.select(select, order));
            }
            ast::SetExpr::Query(inner) => self.query(inner)?,
            ast::SetExpr::Values(values) => self.in_block(|planner| planner.values(values))?,
            ast::SetExpr::SetOperation { .. } => self.set_operation(body)?,
            ast::SetExpr::Table(_) => return Err(SqlError::unsupported("TABLE")),
            _ => return Err(SqlError::unsupported("a query other than SELECT")),
        };
        self.in_block(|planner| planner.order_outputs(bound, order))
    }

    /// Puts WITH queries in scope. Each is bound once here, to report its errors even if unused.
    fn define(&mut self, with: &ast::With) -> Result<(), SqlError> {
        let first = self.with.len();
        for definition in &with.cte_tables {
            syntax::refuse([(definition.from.is_some(), "FROM after a WITH query")])?;
            let name = syntax::name(&definition.alias.name);
            if self.with[first..].iter().any(|known| known.name == name) {
                let message = format!("WITH query name \"{name}\" specified more than once");
                return Err(SqlError::new("42712", message));
            }
            // The copy holds every WITH query inside this one, and each of those is copied again.
            let mut expressions = 0;
            let _ = walk::expressions(definition, |_| {
                expressions += 1;
                ControlFlow::<()>::Continue(())
            });
            self.charge(expressions / 4)?;
            let part = self.new_part();
            self.with.push(WithQuery {
                part,
                name,
                definition: Rc::new(definition.clone()),
                blocks: self.enclosing.len() + 1,
                is_recursive: with.recursive,
            });
            let (first_column, relations) = (self.next_column, self.relations);
            self.with_query(self.with.len() - 1)?;
            // That plan is dropped, so the statement reads no more for it.
            self.relations = relations;
            if self.is_for_view {
                drop(self.computed.split_off(&first_column));
            }
        }
        Ok(())
    }

    /// Binds a WITH query among the names that were in scope where it was defined.
    fn with_query(&mut self, position: usize) -> Result<Bound, SqlError> {
        let later = self.with.split_off(position);
        let WithQuery {
            definition,
            blocks,
            is_recursive,
            part,
            ..
        } = &later[0];
        syntax::refuse([(*is_recursive, "WITH RECURSIVE")])?;
        self.enclosing.push(std::mem::take(&mut self.block));
        let hidden = self.enclosing.split_off(*blocks);
        self.block = self.enclosing.pop().unwrap_or_default();
        let first_column = self.next_column;
        let mut bound = self.query(&definition.query)?;
        self.note_copy(*part, first_column, &bound.plan);
        self.enclosing.push(std::mem::take(&mut self.block));
        self.enclosing.extend(hidden);
        self.block = self.enclosing.pop().unwrap_or_default();
        bound.outputs = Scope::of(String::new(), Some(&definition.alias), bound.outputs)?.columns;
        self.with.extend(later);
        Ok(bound)
    }

    /// Binds a plain view's query, which sees no name of the statement around it.
    fn plain_view(&mut self, view: &PlainView) -> Result<Bound, SqlError> {
        self.charge(view.sql.len() / 16)?;
        crate::position_or_push(&mut self.plain_views, view.id);
        let with = std::mem::take(&mut self.with);
        let enclosing = std::mem::replace(&mut self.enclosing, vec![Block::default()]);
        let block = std::mem::take(&mut self.block);
        let was_in_plain_view = std::mem::replace(&mut self.is_in_plain_view, true);
        let mut bound = crate::SessionZone::bind_stored(|| self.query(&*view.query()?))?;
        self.is_in_plain_view = was_in_plain_view;
        (self.with, self.enclosing, self.block) = (with, enclosing, block);
        for (output, column) in bound.outputs.iter_mut().zip(&view.columns) {
            output.name.clone_from(&column.name);
        }
        Ok(bound)
    }

    fn limit_and_offset(&mut self, query: &ast::Query) -> Result<(Option<usize>, usize), SqlError> {
        if let Some(fetch) = query.fetch.as_ref().filter(|fetch| fetch.with_ties) {
            syntax::refuse([(!self.is_for_view, &fetch.to_string())])?;
            if query.order_by.is_none() {
                return Err(SqlError::syntax(
                    "WITH TIES cannot be specified without ORDER BY clause",
                ));
            }
        }
        syntax::limit_and_offset(query, |count, clause| {
            self.constant(count, Type::BigInt, clause)
        })
    }

    /// Runs `bind` with a new innermost block. An error ends the statement, so it restores nothing.
    fn in_block<T>(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<T, SqlError>,
    ) -> Result<T, SqlError> {
        let inner = Block {
            first_column: self.next_column,
            ..Block::default()
        };
        let outer = std::mem::replace(&mut self.block, inner);
        self.enclosing.push(outer);
        let result = bind(self)?;
        self.block = self.enclosing.pop().unwrap_or_default();
        Ok(result)
    }

    /// Runs `bind` one level of queries deeper.
    fn nested<T>(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<T, SqlError>,
    ) -> Result<T, SqlError> {
        let depth = self.depth;
        self.depth += QUERY_DEPTH;
        if self.depth >= MAX_DEPTH {
            return Err(SqlError::too_complex());
        }
        self.charge(1)?;
        let result = bind(self);
        self.depth = depth;
        result
    }

    fn charge(&mut self, work: usize) -> Result<(), SqlError> {
        self.work += work;
        if self.work > MAX_WORK {
            return Err(SqlError::too_complex());
        }
        Ok(())
    }

    /// Counts an operator that can be chained without nesting the statement's text.
    fn count_relation(&mut self) -> Result<(), SqlError> {
        self.relations += 1;
        if self.relations > MAX_RELATIONS {
            let message = format!("a statement may read at most {MAX_RELATIONS} relations");
            return Err(SqlError::new("54001", message));
        }
        Ok(())
    }

    fn new_column(&mut self) -> Result<ColumnId, SqlError> {
        if self.next_column == MAX_COLUMN_IDS {
            return Err(SqlError::too_complex());
        }
        self.next_column += 1;
        Ok(self.next_column - 1)
    }

    fn reads(&self, expr: &Expr) -> BTreeSet<ColumnId> {
        crate::plan::reads(expr, &self.computed)
    }
}

/// As in PostgreSQL, ORDER BY and LIMIT after a query in parentheses belong to that query. `None` if
/// there is nothing to move.
#[inline(never)]
fn without_parentheses(query: &ast::Query) -> Result<Option<Box<ast::Query>>, SqlError> {
    let inner = match &*query.body {
        ast::SetExpr::Query(inner) if query.order_by.is_some() || syntax::is_limited(query) => {
            inner
        }
        _ => return Ok(None),
    };
    if query.order_by.is_some() && inner.order_by.is_some() {
        return Err(SqlError::syntax("multiple ORDER BY clauses not allowed"));
    }
    if query.with.is_some() && inner.with.is_some() {
        return Err(SqlError::syntax("multiple WITH clauses not allowed"));
    }
    syntax::refuse([(
        syntax::is_limited(query) && syntax::is_limited(inner),
        "LIMIT or OFFSET after a parenthesised LIMIT or OFFSET",
    )])?;
    let mut merged = inner.clone();
    merged.with = merged.with.take().or_else(|| query.with.clone());
    merged.order_by = merged.order_by.take().or_else(|| query.order_by.clone());
    merged.limit_clause = merged
        .limit_clause
        .take()
        .or_else(|| query.limit_clause.clone());
    merged.fetch = merged.fetch.take().or_else(|| query.fetch.clone());
    Ok(Some(merged))
}
