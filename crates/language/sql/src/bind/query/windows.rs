//! Calls of window functions, their windows and their frames.

use sqlparser::ast::{self, BinaryOperator, WindowFrameBound, WindowFrameUnits, WindowType};

use super::expressions::positional;
use super::{Clause, Planner};
use crate::bind::aggregates::is_aggregate;
use crate::bind::functions::missing;
use crate::bind::operators;
use crate::bind::term::{Term, unify, unify_results};
use crate::plan::{Frame, FrameBound, Window, WindowCall, WindowFunction};
use crate::{Expr, SortKey, SqlError, Type, Value, syntax};

const FRAME_OFFSET: &str = "frame offset";
const WINDOW_PARTS: &str = "window definitions or arguments";

pub(super) fn is_window_function(name: &str) -> bool {
    matches!(
        name,
        "row_number"
            | "rank"
            | "dense_rank"
            | "percent_rank"
            | "cume_dist"
            | "ntile"
            | "lag"
            | "lead"
            | "first_value"
            | "last_value"
            | "nth_value"
    )
}

impl Planner<'_> {
    /// Records the WINDOW clause.
    pub(super) fn name_windows(
        &mut self,
        definitions: &[ast::NamedWindowDefinition],
    ) -> Result<(), SqlError> {
        for ast::NamedWindowDefinition(name, definition) in definitions {
            let name = syntax::name(name);
            let ast::NamedWindowExpr::WindowSpec(spec) = definition else {
                return Err(SqlError::syntax("a window is defined in parentheses"));
            };
            self.count_relation()?;
            if self.named_window(&name).is_ok() {
                return Err(invalid(format!("window \"{name}\" is already defined")));
            }
            let spec = self.inherited(spec)?;
            self.block.named_windows.push((name, spec));
        }
        Ok(())
    }

    /// The column that holds the call's result.
    pub(super) fn window_call(
        &mut self,
        name: &str,
        call: &ast::Function,
        over: &WindowType,
    ) -> Result<Expr, SqlError> {
        if !self.block.clause.windows {
            let place = self.block.clause.name;
            return Err(invalid(format!(
                "window functions are not allowed in {place}"
            )));
        }
        let clause = Clause::of_groups(WINDOW_PARTS);
        let mut spec = match over {
            WindowType::NamedWindow(name) => self.named_window(&syntax::name(name))?.clone(),
            WindowType::WindowSpec(spec) => self.inherited(spec)?,
        };
        let (function, ty) = self.window_function(name, call, clause)?;
        if let Some(deferred) = &mut self.block.deferred_windows {
            deferred.push(spec.clone());
            (spec.partition_by, spec.order_by, spec.window_frame) = Default::default();
        }
        let (partition, order, frame) = self.window_parts(&spec)?;
        let call = WindowCall { function, frame };

        let is_same = |known: &Window| known.partition == partition && known.order == order;
        let position = match self.block.windows.iter().position(is_same) {
            Some(position) => position,
            None => {
                self.count_relation()?;
                let calls = Vec::new();
                self.block.windows.push(Window {
                    partition,
                    order,
                    calls,
                });
                self.block.windows.len() - 1
            }
        };
        let mut calls = self.block.windows[position].calls.iter();
        if let Some((id, _)) = calls.find(|(_, known)| *known == call) {
            return Ok(Expr::Column(*id, ty));
        }
        let id = self.new_column()?;
        match &call.function {
            WindowFunction::Shift { value, default, .. } => self.inherit_kind(id, [value, default]),
            WindowFunction::NthValue(value, _) | WindowFunction::LastValue(value) => {
                self.inherit_kind(id, [value]);
            }
            WindowFunction::Aggregate(measure) => {
                self.inherit_kind(id, super::aggregates::passed_on(measure));
            }
            _ => {}
        }
        self.block.windows[position].calls.push((id, call));
        Ok(Expr::Column(id, ty))
    }

    /// The partition, the order and the frame of a window.
    pub(super) fn window_parts(
        &mut self,
        spec: &ast::WindowSpec,
    ) -> Result<(Vec<Expr>, Vec<SortKey>, Frame), SqlError> {
        let clause = Clause::of_groups(WINDOW_PARTS);
        let partition = spec.partition_by.iter().map(|key| self.scalar(clause, key));
        let partition: Vec<_> = partition.collect::<Result<_, _>>()?;
        (partition.iter()).try_for_each(|key| key.ty().require_order())?;
        let order = self.sort_keys(clause, &spec.order_by)?;
        let frame = self.frame(spec.window_frame.as_ref(), &order)?;
        Ok((partition, order, frame))
    }

    fn named_window(&self, name: &str) -> Result<&ast::WindowSpec, SqlError> {
        let mut named = self.block.named_windows.iter();
        let found = named.find(|(known, _)| known == name);
        let missing = || SqlError::new("42704", format!("window \"{name}\" does not exist"));
        found.map(|(_, spec)| spec).ok_or_else(missing)
    }

    /// `spec` with the clauses of the window that it names.
    fn inherited(&self, spec: &ast::WindowSpec) -> Result<ast::WindowSpec, SqlError> {
        let mut whole = spec.clone();
        if let Some(name) = whole.window_name.take() {
            let base = self.named_window(&syntax::name(&name))?;
            if base.window_frame.is_some()
                || !spec.partition_by.is_empty()
                || !(base.order_by.is_empty() || spec.order_by.is_empty())
            {
                return Err(invalid(format!("cannot override window \"{name}\"")));
            }
            whole.partition_by.clone_from(&base.partition_by);
            whole.order_by.extend(base.order_by.iter().cloned());
        }
        Ok(whole)
    }

    fn window_function(
        &mut self,
        name: &str,
        call: &ast::Function,
        clause: Clause,
    ) -> Result<(WindowFunction, Type), SqlError> {
        let list = match &call.args {
            ast::FunctionArguments::List(list)
                if list.clauses.is_empty()
                    && call.within_group.is_empty()
                    && list.duplicate_treatment != Some(ast::DuplicateTreatment::Distinct) =>
            {
                list
            }
            _ => return Err(SqlError::unsupported(call)),
        };
        if is_aggregate(name) {
            let (measure, None) = self.measure(name, call, clause)? else {
                return Err(SqlError::unsupported(format_args!("{name}(...) OVER")));
            };
            let ty = measure.ty;
            return Ok((WindowFunction::Aggregate(measure), ty));
        }
        if !is_window_function(name) || call.filter.is_some() {
            return Err(SqlError::unsupported(call));
        }
        let args = self.terms_in(clause, &positional(&list.args)?)?;
        positional_function(name, &args)?.ok_or_else(|| missing(name, &args))
    }

    fn frame(
        &mut self,
        written: Option<&ast::WindowFrame>,
        order: &[SortKey],
    ) -> Result<Frame, SqlError> {
        use WindowFrameBound::{CurrentRow, Following, Preceding};
        let Some(frame) = written else {
            return Ok(Frame {
                start: FrameBound::Unbounded,
                end: FrameBound::Groups(0),
            });
        };
        let end = frame.end_bound.as_ref().unwrap_or(&CurrentRow);
        if matches!(
            (&frame.start_bound, end),
            (Following(None), _)
                | (_, Preceding(None))
                | (CurrentRow, Preceding(_))
                | (Following(_), Preceding(_) | CurrentRow)
        ) {
            return Err(invalid("a frame cannot end before it starts"));
        }
        if frame.units == WindowFrameUnits::Groups && order.is_empty() {
            return Err(invalid("GROUPS mode requires an ORDER BY clause"));
        }
        Ok(Frame {
            start: self.frame_bound(frame.units, &frame.start_bound, order)?,
            end: self.frame_bound(frame.units, end, order)?,
        })
    }

    fn frame_bound(
        &mut self,
        units: WindowFrameUnits,
        bound: &WindowFrameBound,
        order: &[SortKey],
    ) -> Result<FrameBound, SqlError> {
        use WindowFrameBound::{CurrentRow, Following, Preceding};
        let precedes = matches!(bound, Preceding(_));
        let distance = match bound {
            Preceding(None) | Following(None) => return Ok(FrameBound::Unbounded),
            CurrentRow => 0,
            Preceding(Some(offset)) | Following(Some(offset)) => {
                if units == WindowFrameUnits::Range {
                    return self.range_bound(offset, precedes, order);
                }
                match self.frame_offset(offset, Type::BigInt)? {
                    Value::Int(distance) if precedes => -distance,
                    Value::Int(distance) => distance,
                    _ => 0,
                }
            }
        };
        Ok(match units {
            WindowFrameUnits::Rows => FrameBound::Rows(distance),
            WindowFrameUnits::Range | WindowFrameUnits::Groups => FrameBound::Groups(distance),
        })
    }

    fn range_bound(
        &mut self,
        offset: &ast::Expr,
        precedes: bool,
        order: &[SortKey],
    ) -> Result<FrameBound, SqlError> {
        let [key] = order else {
            return Err(invalid(
                "RANGE with an offset requires exactly one ORDER BY column",
            ));
        };
        let term = self.term_in(Clause::of_rows(FRAME_OFFSET), offset)?;
        let (key_type, written_type) = (key.expr.ty(), term.ty());
        let ty = match key_type {
            _ if key_type.is_time() => Type::Interval,
            _ if key_type.is_integer() => Type::BigInt,
            Type::Decimal { .. } | Type::Numeric => {
                (written_type.filter(|ty| ty.is_exact())).unwrap_or(Type::Numeric)
            }
            _ => Type::Double,
        };
        if !term.fits(ty) || !(key_type.is_time() || key_type.is_number()) {
            let construct = format_args!("RANGE over {key_type} with an offset of type {term}");
            return Err(SqlError::unsupported(construct));
        }
        let offset = self.frame_offset(offset, ty)?;
        let is_infinite = matches!(offset, Value::Double(offset) if !offset.is_finite());
        syntax::refuse([(is_infinite, "an infinite frame offset")])?;
        let operator = match precedes == key.descending {
            true => BinaryOperator::Plus,
            false => BinaryOperator::Minus,
        };
        // The limit may lie beyond the range of an integer key.
        let value = match key_type.is_integer() {
            true => key.expr.clone().cast(Type::decimal(19, 0)),
            false => key.expr.clone(),
        };
        let offset = Expr::Literal(offset, ty).into();
        let limit = operators::binary(&operator, value.clone().into(), offset)?;
        let mismatch = |_, _| SqlError::internal("a frame's limit has another type than its key");
        let (mut both, _) = unify(vec![value.into(), limit], mismatch)?;
        Ok(FrameBound::Range {
            limit: both.remove(1),
            key: both.remove(0),
        })
    }

    fn frame_offset(&mut self, written: &ast::Expr, ty: Type) -> Result<Value, SqlError> {
        match self.constant(written, ty, FRAME_OFFSET)? {
            Value::Null if self.environment.lacks_parameters() => Value::parse("0", ty),
            Value::Null => Err(SqlError::new("22004", "frame offset must not be null")),
            offset if offset < Value::parse("0", ty)? => {
                Err(SqlError::new("22013", "frame offset must not be negative"))
            }
            offset => Ok(offset),
        }
    }
}

/// A window function that is not an aggregate. `None` if it does not take such arguments.
fn positional_function(
    name: &str,
    args: &[Term],
) -> Result<Option<(WindowFunction, Type)>, SqlError> {
    let integer = |term: &Term| term.clone().to(Type::Int);
    let one = Term::from(Value::Int(1));
    Ok(Some(match (name, args) {
        ("row_number", []) => (WindowFunction::RowNumber, Type::BigInt),
        ("rank", []) => (WindowFunction::Rank, Type::BigInt),
        ("dense_rank", []) => (WindowFunction::DenseRank, Type::BigInt),
        ("percent_rank", []) => (WindowFunction::PercentRank, Type::Double),
        ("cume_dist", []) => (WindowFunction::CumeDist, Type::Double),
        ("ntile", [count]) if count.fits(Type::Int) => {
            (WindowFunction::Ntile(integer(count)?), Type::Int)
        }
        ("first_value", [Term::Typed(value, _)]) => (
            WindowFunction::NthValue(value.clone(), integer(&one)?),
            value.ty(),
        ),
        ("nth_value", [Term::Typed(value, _), nth]) if nth.fits(Type::Int) => (
            WindowFunction::NthValue(value.clone(), integer(nth)?),
            value.ty(),
        ),
        ("last_value", [Term::Typed(value, _)]) => {
            (WindowFunction::LastValue(value.clone()), value.ty())
        }
        ("lag" | "lead", [value, rest @ ..])
            if rest.len() <= 2 && rest.first().is_none_or(|offset| offset.fits(Type::Int)) =>
        {
            let default = rest.get(1).cloned().unwrap_or_else(|| Value::Null.into());
            let (mut both, ty) = unify_results(vec![value.clone(), default], name)?;
            let function = WindowFunction::Shift {
                default: both.remove(1),
                value: both.remove(0),
                offset: integer(rest.first().unwrap_or(&one))?,
                backwards: name == "lag",
            };
            (function, ty)
        }
        _ => return Ok(None),
    }))
}

fn invalid(message: impl Into<String>) -> SqlError {
    SqlError::new("42P20", message)
}
