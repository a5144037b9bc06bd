//! Makes the expressions of a session follow its time zone.
//!
//! An expression's value depends on its row alone, and every other operator works in UTC. So while
//! a statement is bound [in a zone](SessionZone::bind), [`Expr::call`] replaces each call that depends on the
//! zone by a [`Zoned`] one, whose last argument is the zone's name. Whatever evaluates, shares or
//! keeps expressions afterwards needs to know nothing about sessions.

use std::cell::RefCell;

use serde::{Deserialize, Serialize};

use super::session_zone::{
    abbreviation, cast, has_intervals, has_zone, holds_texts, iso_intervals, printed, rules_of,
};
use super::time::{checked_micros, formatted, truncate_in};
use super::{ArrayFunction, Expr, Operator, SessionZone, TimeFunction, TimeUnit, Zone, ill_typed};
use crate::interval::{DAY, SECOND};
use crate::{Element, Interval, SqlError, Type, Value};

/// An operator that works in the zone that its last argument names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Zoned {
    /// A cast to or from a TIMESTAMPTZ, or an array of them.
    Cast,
    /// The text of a TIMESTAMPTZ, or the texts of an array of them.
    Texts,
    /// A function of a TIMESTAMPTZ, or one that reads it from a text.
    Time(TimeFunction),
    /// The ISO 8601 text of an INTERVAL, or the texts of an array of them.
    IsoIntervals,
}

/// How a statement's meaning has depended on the zone.
#[derive(Debug, Default)]
pub struct ZoneUses {
    /// The first time that was written without an offset.
    pub constant: Option<String>,
    /// The first computation that would give another value in UTC.
    pub call: Option<String>,
}

#[derive(Default)]
struct Binding {
    of_calls: SessionZone,
    of_constants: SessionZone,
    uses: ZoneUses,
}

thread_local! {
    static BINDING: RefCell<Binding> = RefCell::default();
}

/// Runs its function when it is dropped, since binding may end by unwinding.
struct Finally<F: FnMut(&mut Binding)>(F);

impl<F: FnMut(&mut Binding)> Drop for Finally<F> {
    fn drop(&mut self) {
        BINDING.with_borrow_mut(&mut self.0);
    }
}

impl SessionZone {
    /// Runs `bind`, and has the expressions that it builds follow this zone.
    pub fn bind<T>(&self, bind: impl FnOnce() -> T) -> T {
        let mut outer = BINDING.replace(Binding {
            of_calls: self.clone(),
            of_constants: self.clone(),
            uses: ZoneUses::default(),
        });
        let _restore = Finally(|binding| std::mem::swap(binding, &mut outer));
        bind()
    }

    /// The same, and tells what the zone was needed for.
    pub fn bind_and_watch<T>(&self, bind: impl FnOnce() -> T) -> (T, ZoneUses) {
        self.bind(|| (bind(), BINDING.take().uses))
    }

    /// Runs `bind` on the text of a plain view. As in PostgreSQL, its computations follow the
    /// reader's zone, but its constants mean the same to every reader.
    pub fn bind_stored<T>(bind: impl FnOnce() -> T) -> T {
        let mut outer = BINDING.with_borrow_mut(|it| std::mem::take(&mut it.of_constants));
        let _restore = Finally(|binding| std::mem::swap(&mut binding.of_constants, &mut outer));
        bind()
    }

    /// The zone in which this thread is binding.
    pub fn of_binding() -> Self {
        BINDING.with_borrow(|binding| binding.of_calls.clone())
    }
}

impl Expr {
    /// The quoted constant `text` as a value of type `ty`.
    pub fn written(text: &str, ty: Type) -> Result<Self, SqlError> {
        let value = BINDING.with_borrow_mut(|binding| {
            let zone = &binding.of_constants;
            let value = zone.parse(text, ty)?;
            if zone.affects(ty)
                && binding.uses.constant.is_none()
                && Value::parse(text, ty).as_ref() != Ok(&value)
            {
                binding.uses.constant = Some(format!("{text:.100}"));
            }
            Ok::<_, SqlError>(value)
        });
        Ok(Self::Literal(value?, ty))
    }
}

/// The call, as it is in the zone in which this thread is binding.
pub(super) fn call(operator: Operator, mut args: Vec<Expr>, ty: Type) -> Expr {
    if BINDING.with_borrow(|binding| binding.of_calls.has_iso_intervals) {
        args = with_iso_intervals(operator, args, ty);
    }
    let Some(zoned) = Zoned::of(operator, &args, ty) else {
        return Expr::Call(operator, args, ty);
    };
    let zone = SessionZone::of_binding();
    if zone.is_utc() {
        return Expr::Call(operator, args, ty);
    }
    BINDING.with_borrow_mut(|binding| {
        if binding.uses.call.is_none() && !zoned.is_as_in_utc(zone.rules) {
            binding.uses.call = Some(zoned.describe(args[0].ty(), ty));
        }
    });
    let name = Expr::Literal(zone.name().into(), Type::Text);
    if zoned == Zoned::Texts {
        let as_text = |arg: Expr| {
            let text = match arg.ty() {
                Type::TimestampTz => Type::Text,
                Type::Array(Element::TimestampTz) => Type::Array(Element::Text),
                _ => return arg,
            };
            Expr::Call(Operator::Zoned(zoned), vec![arg, name.clone()], text)
        };
        let args = args.into_iter().map(as_text).collect();
        return Expr::Call(operator, args, ty);
    }
    args.push(name);
    Expr::Call(Operator::Zoned(zoned), args, ty)
}

/// The arguments of a call, with texts in the place of the intervals that it would print.
fn with_iso_intervals(operator: Operator, args: Vec<Expr>, ty: Type) -> Vec<Expr> {
    let prints = match operator {
        Operator::Cast => holds_texts(ty),
        Operator::Text(_) | Operator::Array(ArrayFunction::ToText) => true,
        _ => false,
    };
    let as_text = |arg: Expr| {
        if !prints || !has_intervals(arg.ty()) {
            return arg;
        }
        let text = (arg.ty().element()).map_or(Type::Text, |_| Type::Array(Element::Text));
        let zone = Expr::Literal(SessionZone::UTC.name().into(), Type::Text);
        Expr::Call(Operator::Zoned(Zoned::IsoIntervals), vec![arg, zone], text)
    };
    args.into_iter().map(as_text).collect()
}

impl Zoned {
    /// What a call needs, if it depends on the zone.
    fn of(operator: Operator, args: &[Expr], ty: Type) -> Option<Self> {
        use TimeFunction::{Add, Age, Extract, Format, Parse, Truncate};
        let takes_instants = has_zone(args.first()?.ty());
        match (operator, args) {
            (Operator::Cast, _) if takes_instants != has_zone(ty) => Some(Self::Cast),
            (Operator::Time(Parse), _) if has_zone(ty) => Some(Self::Time(Parse)),
            (Operator::Text(_) | Operator::Array(ArrayFunction::ToText), _) => {
                (args.iter().any(|arg| has_zone(arg.ty()))).then_some(Self::Texts)
            }
            _ if !takes_instants => None,
            (Operator::Time(Add), [_, Expr::Literal(Value::Interval(step), _)])
                if (step.months, step.days) == (0, 0) =>
            {
                None
            }
            (Operator::Time(Extract(TimeUnit::Epoch)), _)
            | (Operator::Time(Truncate(_)), [_, _]) => None,
            (Operator::Time(Extract(unit) | Truncate(unit)), _)
                if unit.micros().is_some_and(|micros| micros <= SECOND) =>
            {
                None
            }
            (Operator::Time(function @ (Add | Age | Extract(_) | Truncate(_) | Format)), _) => {
                Some(Self::Time(function))
            }
            _ => None,
        }
    }

    /// Whether it gives what it would in UTC for any time since 1973, as the start of an hour does in most zones.
    fn is_as_in_utc(self, zone: Zone) -> bool {
        let Self::Time(TimeFunction::Truncate(unit)) = self else {
            return false;
        };
        let mut samples = (3 * 366..70 * 365)
            .step_by(91)
            .map(|day| zone.offset(day * DAY));
        let unit = unit.micros().filter(|micros| *micros < DAY);
        unit.is_some_and(|unit| samples.all(|offset| offset.is_ok_and(|it| it % unit == 0)))
    }

    fn describe(self, from: Type, to: Type) -> String {
        let name = match self {
            Self::Cast => return format!("converting {from} to {to}"),
            Self::Time(TimeFunction::Add) => return format!("adding days or months to {from}"),
            Self::Time(TimeFunction::Age) => "age",
            Self::Time(TimeFunction::Extract(_)) => "extract",
            Self::Time(TimeFunction::Truncate(_)) => "date_trunc",
            Self::Time(TimeFunction::Parse) => "to_timestamp",
            Self::Time(_) => "to_char",
            Self::Texts => return format!("the text of {}", Type::TimestampTz),
            Self::IsoIntervals => return format!("the text of {from}"),
        };
        format!("{name} of {from}")
    }

    pub(super) fn apply(self, values: &[Value], ty: Type) -> Result<Value, SqlError> {
        use TimeFunction::{Add, Age, Format, Parse, Truncate};
        let Some((Value::Text(name), values)) = values.split_last() else {
            return Err(ill_typed());
        };
        let zone = rules_of(name)?;
        let local = |value| cast(value, Type::Timestamp, zone);
        match (self, values) {
            (Self::Cast, [value]) => cast(value, ty, zone),
            (Self::IsoIntervals, [value]) => Ok(iso_intervals(value)),
            (Self::Texts, [value]) => Ok(printed(value, zone)),
            (Self::Time(Add), [at, Value::Interval(step)]) => add(at.clone(), *step, zone),
            (Self::Time(Age), [end, start]) => Age.apply(&[local(end)?, local(start)?], ty),
            (Self::Time(Truncate(unit)), [Value::TimestampTz(at)]) => {
                checked_micros(truncate_in(unit, *at, zone)?).map(Value::TimestampTz)
            }
            (Self::Time(Format), [Value::TimestampTz(at), Value::Text(pattern)]) => {
                formatted(*at, (zone.offset(*at)?, &abbreviation(name, *at)?), pattern)
            }
            (Self::Time(Parse), _) => cast(&Parse.apply(values, Type::Timestamp)?, ty, zone),
            (Self::Time(function), [at]) => function.apply(&[local(at)?], ty),
            _ => Err(ill_typed()),
        }
    }
}

/// Adds the months and then the days by the zone's clocks, and the rest as time that passes.
fn add(mut at: Value, step: Interval, zone: Zone) -> Result<Value, SqlError> {
    let plus = |at, step, ty| TimeFunction::Add.apply(&[at, Value::Interval(step)], ty);
    for (months, days) in [(step.months, 0), (0, step.days)] {
        if (months, days) != (0, 0) {
            let (local, micros) = (cast(&at, Type::Timestamp, zone)?, 0);
            let moved = plus(
                local,
                Interval {
                    months,
                    days,
                    micros,
                },
                Type::Timestamp,
            )?;
            at = cast(&moved, Type::TimestampTz, zone)?;
        }
    }
    plus(at, Interval::of_micros(step.micros), Type::TimestampTz)
}
