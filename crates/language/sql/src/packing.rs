//! Lays out a row that is to be kept as one [packed](crate::Operator::Pack) text.

use crate::expr::direction;
use crate::{Expr, Operator, SortKey, SqlError, Type, Value, syntax};

/// The fields of a packed row, most significant first. No expression has two.
#[derive(Default)]
pub(crate) struct Packing {
    fields: Vec<SortKey>,
}

impl Packing {
    /// How many fields there are so far.
    pub fn len(&self) -> usize {
        self.fields.len()
    }

    /// Orders by `key` the rows that tie on the fields so far.
    pub fn order_by(&mut self, key: SortKey) -> Result<(), SqlError> {
        let is_array = key.expr.ty().element().is_some();
        syntax::refuse([(is_array, "ranking by an array")])?;
        self.add(key);
        Ok(())
    }

    /// Keeps together the rows that have equal values of `expr`. Unless those are arrays, they ascend.
    pub fn separate_by(&mut self, expr: &Expr) {
        self.add(SortKey::ascending(expr.clone()));
    }

    /// Makes these values readable, and breaks ties by them. Of values that are equal but print
    /// differently, the least text comes first.
    pub fn carry(&mut self, values: &[Expr]) {
        self.carry_beside(&[], values);
    }

    /// The same in a group. Of a value that is one of its `keys`, only the sign is packed.
    pub fn carry_beside(&mut self, keys: &[Expr], values: &[Expr]) {
        let others = values.iter().filter(|value| !keys.contains(value));
        others.clone().for_each(|value| self.separate_by(value));
        others.for_each(|value| self.separate_by(&as_stored(value)));
        (values.iter().filter_map(zero_sign)).for_each(|sign| self.separate_by(&sign));
    }

    fn add(&mut self, mut key: SortKey) {
        if !key.expr.ty().is_stored() {
            key.expr = Expr::call(Operator::SortKey, vec![key.expr], Type::Text);
        }
        if self.position(&key.expr).is_none() {
            self.fields.push(key);
        }
    }

    fn position(&self, expr: &Expr) -> Option<usize> {
        self.fields.iter().position(|field| field.expr == *expr)
    }

    /// The packed row.
    pub fn pack(&self) -> Expr {
        let directions = String::from_iter(self.fields.iter().map(direction));
        let directions = Expr::Literal(directions.as_str().into(), Type::Text);
        let values = self.fields.iter().map(|field| field.expr.clone());
        let args = std::iter::once(directions).chain(values).collect();
        Expr::Call(Operator::Pack, args, Type::Text)
    }

    /// The array of a text field, from packed `rows` that are end to end.
    pub fn unpack_each(&self, rows: Expr, text: &Expr) -> Expr {
        let [index, width] = [self.position(text).unwrap_or(0), self.len()]
            .map(|it| Expr::Literal(Value::Int(it as i64), Type::Int));
        Expr::Call(
            Operator::UnpackEach,
            vec![rows, index, width],
            Type::Array(crate::Element::Text),
        )
    }

    /// Reads from `packed` a value that has been [carried](Self::carry).
    pub fn unpack(&self, packed: &Expr, value: &Expr) -> Expr {
        let stored = as_stored(value);
        let field = self.position(&stored).map_or(value.clone(), |index| {
            let index = Expr::Literal(Value::Int(index as i64), Type::Int);
            Expr::Call(Operator::Unpack, vec![packed.clone(), index], stored.ty())
        });
        match zero_sign(value) {
            Some(sign) => field.with_zero_sign(self.unpack(packed, &sign), 1),
            None => field.cast(value.ty()),
        }
    }
}

/// The further field of a double, whose own field has one zero so that it sorts as in SQL.
fn zero_sign(value: &Expr) -> Option<Expr> {
    (value.can_be_negative_zero()).then(|| Expr::negative_zeros([value]))
}

fn as_stored(value: &Expr) -> Expr {
    match value.ty().is_stored() {
        true => value.clone(),
        false => value.clone().cast(Type::Text),
    }
}
