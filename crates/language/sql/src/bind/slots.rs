//! Leaves typed [slots](Operator::Slot) in a plan, so that it serves a statement whatever some of its
//! constants are.
//!
//! The binder folds constants, and chooses types by their values, so most cannot have a slot. One can
//! where a condition compares it with something that varies by row, and it has simply taken that
//! operand's type. Any other value that has a plain meaning in that type would be bound alike.

use sqlparser::ast::{self, Expr as Written};
use sqlparser::tokenizer::Location;

use crate::{Expr, Operator, SessionZone, Type, Value, syntax};

/// A number, a quoted text or a use of a parameter, in the text of a statement.
#[derive(Clone, Debug)]
pub struct Constant {
    /// Without quotes, and with any sign.
    pub text: String,
    /// How it is written.
    pub kind: ConstantKind,
    /// The byte at which it begins, after any sign.
    pub offset: usize,
}

/// See [`Constant`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ConstantKind {
    /// Digits, perhaps with a point.
    Number,
    /// A text in quotes, or a parameter that has no type.
    Quoted,
    /// A parameter that has this type.
    Typed(Type),
}

impl Constant {
    /// What it stands for in a slot of type `ty`, if that is plain.
    pub fn value_as(&self, ty: Type, zone: &SessionZone) -> Option<Value> {
        let is_plain = match self.kind {
            ConstantKind::Number => ty.is_integer() || ty == Type::Double,
            ConstantKind::Typed(own) if own.is_integer() && ty.is_integer() => {
                Value::parse(&self.text, own).is_ok()
            }
            ConstantKind::Typed(own) if own != ty => false,
            ConstantKind::Quoted | ConstantKind::Typed(_) => {
                ty.is_integer()
                    || ty.is_time()
                    || matches!(ty, Type::Double | Type::Text | Type::Uuid | Type::Boolean)
            }
        };
        is_plain.then(|| zone.parse(&self.text, ty).ok())?
    }
}

/// The constants of the statement that is being bound.
pub(crate) struct Slots<'a> {
    constants: &'a [Constant],
    locations: Vec<Location>,
    /// For each, whether it has had a slot each time that it was bound in a comparison, if it has been.
    has_slots: Vec<Option<bool>>,
}

impl<'a> Slots<'a> {
    pub fn new(sql: &str, constants: &'a [Constant]) -> Self {
        let locate = |constant: &Constant| {
            let before = sql.get(..constant.offset).unwrap_or_default();
            let column = before.chars().rev().take_while(|it| *it != '\n').count();
            Location::new(1 + before.matches('\n').count() as u64, 1 + column as u64)
        };
        Self {
            constants,
            locations: constants.iter().map(locate).collect(),
            has_slots: vec![None; constants.len()],
        }
    }

    /// For each constant, whether the plan depends on it only through slots. Parts that are written
    /// alike may be bound as one, so that is not so of any which is like one that has none.
    pub fn free(&self) -> Vec<bool> {
        let all = || self.constants.iter().zip(&self.has_slots);
        let is_free =
            |own: &Constant| all().all(|(it, has)| it.text != own.text || *has == Some(true));
        self.constants.iter().map(is_free).collect()
    }

    /// Puts slots into `bound`, if `written` is a comparison and it `is_allowed` where that stands.
    pub fn make(&mut self, written: &Written, bound: &mut Expr, is_allowed: bool) {
        let mut compare = |operands: &[&Written], bound: Option<&mut Expr>| {
            self.compare(operands, bound.filter(|_| is_allowed));
        };
        match written {
            Written::BinaryOp { left, op, right } => {
                let is_comparison = super::operators::comparison(&op.to_string()).is_some();
                compare(&[left, right], is_comparison.then_some(bound));
            }
            Written::InList {
                expr,
                list,
                negated,
            } => {
                let operands = Vec::from_iter([&**expr].into_iter().chain(list));
                compare(&operands, (!negated).then_some(bound));
            }
            Written::Between {
                expr, low, high, ..
            } => {
                let mut sides = match bound {
                    Expr::Call(Operator::And, sides, _) if sides.len() == 2 => sides.iter_mut(),
                    _ => Default::default(),
                };
                compare(&[expr, low], sides.next());
                compare(&[expr, high], sides.next());
            }
            _ => {}
        }
    }

    fn compare(&mut self, operands: &[&Written], bound: Option<&mut Expr>) {
        let args = match bound {
            Some(Expr::Call(Operator::Compare(_) | Operator::In, args, _))
                if args.len() == operands.len() =>
            {
                &mut args[..]
            }
            _ => &mut [],
        };
        let mut varying = args.iter().filter(|arg| !arg.is_constant());
        // A cast may have been added for the sake of this very value.
        let ty = match (varying.next(), varying.next()) {
            (Some(Expr::Call(Operator::Cast | Operator::Zoned(_), ..)), _) | (_, Some(_)) => None,
            (only, None) => only.map(Expr::ty),
        };
        for (at, operand) in operands.iter().enumerate() {
            let Some(number) = self.number_of(operand) else {
                continue;
            };
            let is_as_bound = |ty: &Type| {
                let value = self.constants[number].value_as(*ty, &SessionZone::of_binding());
                value.is_some_and(|value| args[at] == Expr::Literal(value, *ty))
            };
            let ty = ty.filter(is_as_bound);
            *self.has_slots[number].get_or_insert(true) &= ty.is_some();
            if let Some(ty) = ty {
                args[at] = Expr::Call(Operator::Slot(number as u16), Vec::new(), ty);
            }
        }
    }

    /// The number of the constant that is the whole of `operand`.
    fn number_of(&self, operand: &Written) -> Option<usize> {
        let (inner, is_signed, is_cast) = match syntax::unnested(operand) {
            Written::UnaryOp {
                op: ast::UnaryOperator::Minus,
                expr,
            } => (&**expr, true, false),
            Written::Cast { expr, .. } => (&**expr, false, true),
            other => (other, false, false),
        };
        let Written::Value(value) = inner else {
            return None;
        };
        let number = self.locations.binary_search(&value.span.start).ok()?;
        let Constant { text, kind, .. } = &self.constants[number];
        let is_whole = is_signed == (*kind == ConstantKind::Number && text.starts_with('-'))
            && is_cast == matches!(kind, ConstantKind::Typed(_));
        (is_whole && u16::try_from(number).is_ok()).then_some(number)
    }
}
