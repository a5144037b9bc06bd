//! Bounds the work that a reader's expressions do for one row, and that a statement's constants take.
//!
//! A statement can be cancelled, and its memory is counted, only between expressions. But a short
//! expression can double a text thirty times, or compare every pair of places in two long ones. So
//! evaluation *spends* on every value that an operator is given, and on an operator whose work is
//! more than linear before that runs. A unit is about one byte handled once.
//!
//! Every intermediate value is some operator's argument, and no operator builds much more than it
//! has spent or than 16 MiB. So [`MAX_COST`] bounds both the time and the memory of an evaluation.
//! Costs depend on the values alone, so every node gives the same verdict.
//!
//! A view's own expressions are not limited so, because a failure would have to be the same for a
//! whole batch as for a row. Its constants have a far lower limit, [`DEFINITION_COST`].

use std::cell::Cell;

use super::pattern::Pattern;
use super::{ArrayFunction, Columns, Expr, Operator, TextFunction};
use crate::contain::abandon;
use crate::{Element, SqlError, Type, Value, contain, is_contained};

/// The most that may be spent on one row. It takes a few seconds at worst.
const MAX_COST: usize = 128 << 20;

/// A worker cannot pause within a row. So there, one row may take only this much, and so many times
/// its own size besides.
const WORKER_COST: usize = 8 << 20;
const WORKER_COPIES: usize = 64;

/// The most that a definition's constants may take together. Every node computes them as it follows
/// the control log, and does nothing else meanwhile.
const DEFINITION_COST: usize = 2 << 20;

/// A view's search that may cost more than this, some tens of milliseconds, runs on another thread.
pub(super) const LONG_SEARCH_COST: usize = 2 << 20;

/// What compiling a regular expression takes, and how much more for each of its states.
const PATTERN_COST: usize = 2 << 10;
const STATE_COST: usize = 32;

/// An expression is cheap only if it has at most this many nodes, and no constant that costs more.
pub(super) const CHEAP_SIZE: usize = 256;

/// How many steps of matching a pattern count as one unit. Few matches take all that they could.
const STEPS_PER_UNIT: usize = 4;

/// The most memory that a decimal of any length takes.
const DECIMAL_BYTES: usize = 1_000;

/// The values that are kept for a row may take this much, and so many copies of the row besides.
const KEPT_BYTES: usize = 16 << 10;
const KEPT_COPIES: usize = 16;

thread_local! {
    /// What the constants of the statement that this thread is binding have cost so far.
    static CONSTANTS: Cell<usize> = const { Cell::new(0) };
    /// The same for the definition that it is trying, if any, however often that binds its parts.
    static DEFINITION: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Adds `cost` to `spent`, and fails if that is then too much.
#[inline]
pub fn spend(spent: &Cell<usize>, cost: usize) -> Result<(), SqlError> {
    spent.update(|spent| spent.saturating_add(cost));
    match spent.get() {
        ..=MAX_COST => Ok(()),
        _ => Err(too_costly()),
    }
}

#[cold]
fn too_costly() -> SqlError {
    let message = "statement is too complex: computing so much for one row is not supported";
    SqlError::new("54001", message)
}

/// A row, and what has been spent on the expressions over it.
pub struct Metered<'a> {
    row: &'a [Value],
    spent: Cell<usize>,
    kept_bytes: Cell<usize>,
    /// Spending more than this fails, unless the row is large.
    allowance: usize,
}

impl<'a> Metered<'a> {
    /// A row of a view, on which nothing has been spent.
    pub fn new(row: &'a [Value]) -> Self {
        Self {
            row,
            spent: Cell::new(0),
            kept_bytes: Cell::new(0),
            allowance: WORKER_COST,
        }
    }

    /// What [`Expr::eval`] gives, unless this and the earlier expressions cost too much together.
    pub fn eval(&self, expr: &Expr) -> Result<Value, SqlError> {
        expr.eval_and_spend(self)
    }

    /// As [`eval`](Self::eval), for a value that a worker keeps for each row of a read. Workers do
    /// not count that memory, so such values may not be much longer than the row that they came from.
    pub fn eval_kept(&self, expr: &Expr) -> Result<Value, SqlError> {
        let value = self.eval(expr)?;
        self.kept_bytes.update(|kept| kept + bytes_of(&value));
        let beyond = self.kept_bytes.get().saturating_sub(KEPT_BYTES);
        if beyond > 0 && beyond > KEPT_COPIES * self.row.iter().map(bytes_of).sum::<usize>() {
            let message = "statement is too complex: sorting by or subscribing to values so much longer than the view's rows is not supported";
            return Err(SqlError::new("54001", message));
        }
        Ok(value)
    }
}

impl Columns for Metered<'_> {
    fn column(&self, index: usize) -> Result<Value, SqlError> {
        self.row.column(index)
    }

    #[inline]
    fn spend(&self, cost: impl FnOnce() -> usize) -> Result<(), SqlError> {
        spend(&self.spent, cost())?;
        let beyond = self.spent.get().saturating_sub(self.allowance);
        if beyond > 0 && beyond > WORKER_COPIES * self.row.iter().map(of_value).sum::<usize>() {
            return Err(too_costly());
        }
        Ok(())
    }
}

/// Starts the count of a statement's constants again.
pub(crate) fn begin_statement() {
    CONSTANTS.set(0);
}

/// As [`contain`], for `work` that tries one definition. It fails if the constants cost too much.
pub fn contain_definition<T>(work: impl FnOnce() -> Result<T, SqlError>) -> Result<T, SqlError> {
    let outer = DEFINITION.replace(Some(0));
    let outcome = contain(work);
    match DEFINITION.replace(outer) {
        Some(spent) if spent > DEFINITION_COST => Err(definition_too_costly()),
        _ => outcome,
    }
}

#[cold]
fn definition_too_costly() -> SqlError {
    let message = "statement is too complex: a view with such costly constants or so many regular expressions is not supported";
    SqlError::new("54001", message)
}

impl Expr {
    /// Whether it takes about as long as reading its columns a few times, whatever their values.
    pub fn is_cheap(&self) -> bool {
        let is_short = |expr: &Expr| match expr {
            Self::Literal(value, _) => of_value(value) <= CHEAP_SIZE,
            Self::Column(..) | Self::Call(..) => true,
        };
        let is_fixed_size = |ty: Type| {
            !(ty.is_string() || matches!(ty, Type::Jsonb | Type::Numeric | Type::Array(_)))
        };
        let is_linear = |expr: &Expr| match expr {
            Self::Call(Operator::Text(TextFunction::Like(_)), args, _) => {
                matches!(args[..], [Self::Column(..), Self::Literal(..)])
            }
            Self::Call(
                Operator::Text(_)
                | Operator::Array(_)
                | Operator::Json(_)
                | Operator::Series
                | Operator::UnpackEach
                | Operator::JsonMember
                | Operator::SortKey,
                ..,
            ) => false,
            Self::Call(Operator::Math(_) | Operator::Statistic(_), _, ty) => is_fixed_size(*ty),
            Self::Call(Operator::Zoned(_), _, ty) => is_fixed_size(*ty),
            Self::Call(Operator::Cast, args, ty) => {
                let is_fixed = is_fixed_size(*ty) || args.iter().all(|arg| is_fixed_size(arg.ty()));
                is_fixed && !matches!(ty, Type::Char(_))
            }
            _ => true,
        };
        let mut nodes = self.nodes().enumerate();
        nodes.all(|(count, node)| count < CHEAP_SIZE && is_short(node) && is_linear(node))
    }

    /// The value of an expression that reads no column. Binding cannot be cancelled, so all the
    /// constants of a statement share one limit.
    pub fn eval_constant(&self) -> Result<Value, SqlError> {
        if let (Self::Call(..), Some(spent)) = (self, DEFINITION.get()) {
            return self.eval_in_definition(spent);
        }
        let row = Metered {
            allowance: MAX_COST,
            ..Metered::new(&[])
        };
        if is_contained() {
            row.spent.set(CONSTANTS.get());
        }
        let value = self.eval_in(&row);
        CONSTANTS.set(row.spent.get());
        value
    }

    /// Passing the limit ends the whole definition. Were it an error of this constant alone, the
    /// constant might stay unfolded here, and be folded when the view is next compiled.
    fn eval_in_definition(&self, spent: usize) -> Result<Value, SqlError> {
        let row = Metered {
            spent: Cell::new(spent + of_compiling(self)),
            allowance: DEFINITION_COST,
            ..Metered::new(&[])
        };
        let value = self.eval_and_spend(&row);
        DEFINITION.set(Some(row.spent.get()));
        if row.spent.get() > DEFINITION_COST {
            abandon(definition_too_costly());
        }
        value
    }
}

/// The cost of compiling the constant pattern that `expr` matches with, if it does.
fn of_compiling(expr: &Expr) -> usize {
    use TextFunction::{Extract, MatchGroups, Matches, ReplaceMatches};
    let Expr::Call(Operator::Text(function), args, _) = expr else {
        return 0;
    };
    match (function, args.get(1)) {
        (
            Matches { .. } | Extract | MatchGroups | ReplaceMatches,
            Some(Expr::Literal(Value::Text(text), _)),
        ) => {
            let ignore_case = *function == Matches { ignore_case: true };
            let states = Pattern::new(text, ignore_case).map_or(0, |pattern| pattern.states);
            PATTERN_COST + STATE_COST * states
        }
        _ => 0,
    }
}

/// The memory that `value` refers to.
fn bytes_of(value: &Value) -> usize {
    match value {
        Value::Text(text) => text.len(),
        Value::Array(items) => size_of_val(&**items) + items.iter().map(bytes_of).sum::<usize>(),
        _ => 0,
    }
}

/// The cost of handling `value` once.
#[inline]
pub(super) fn of_value(value: &Value) -> usize {
    match value {
        Value::Text(text) => text.len(),
        Value::Array(items) => 8 * items.len(),
        Value::LongDecimal(number) => {
            let digits = (number.digits.bits() as usize / 3).max(number.scale as usize);
            digits * digits / 4
        }
        _ => 0,
    }
}

/// What a call can cost beyond that of its arguments.
pub(super) fn of_call(operator: Operator, args: &[Value], ty: Type) -> usize {
    use TextFunction::{Extract, Like, Matches, ReplaceMatches, TrimEnd, TrimStart};
    use Value::{Array, Text};
    let at_each_place =
        |text: &str, steps: usize| text.len().saturating_mul(steps) / STEPS_PER_UNIT;
    let states = |pattern: &str, ignore_case| {
        Pattern::new(pattern, ignore_case).map_or(0, |pattern| pattern.states)
    };
    let numerics = Type::Array(Element::Numeric);
    match (operator, args) {
        (Operator::Text(Like(_) | TrimStart | TrimEnd), [Text(text), Text(other)]) => {
            at_each_place(text, other.len())
        }
        (Operator::Text(Matches { ignore_case }), [Text(text), Text(pattern)]) => {
            at_each_place(text, states(pattern, ignore_case))
        }
        (Operator::Json(super::JsonFunction::Contains), [Text(whole), Text(part)]) => {
            // Each of the part's values but the outermost may have the whole read again.
            at_each_place(whole, part.matches([',', '[', '{']).skip(1).count())
        }
        (Operator::Text(Extract | TextFunction::MatchGroups), [Text(text), Text(pattern), ..]) => {
            at_each_place(text, states(pattern, false))
        }
        (Operator::Text(ReplaceMatches), [Text(text), Text(pattern), Text(to), Text(flags)]) => {
            let replaced = if flags.contains('g') { to.len() } else { 0 };
            at_each_place(text, states(pattern, flags.contains('i')) + replaced)
        }
        (Operator::Zoned(_), [value, _]) => {
            of_call(Operator::Cast, std::slice::from_ref(value), ty)
        }
        // Seven bytes, such as `1e1999,`, can be a whole decimal, and two any other item.
        (Operator::Cast, [Text(text)]) if ty == numerics => text.len() * (DECIMAL_BYTES / 7),
        (Operator::Cast, [Text(text)]) if ty.element().is_some() => text.len() * size_of::<Value>(),
        (Operator::Array(ArrayFunction::NameParts), [Text(text)]) => {
            text.len() * size_of::<Value>()
        }
        (Operator::Cast, [Array(items)]) => {
            let is_parsed = |item: &Value| ty == numerics && matches!(item, Text(_));
            let of_item = |item| of_value(item) + DECIMAL_BYTES * usize::from(is_parsed(item));
            items.iter().map(of_item).sum()
        }
        _ => 0,
    }
}
