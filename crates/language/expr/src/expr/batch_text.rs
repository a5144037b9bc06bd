//! Functions of text over whole columns, which make no [`Value`] for a row's text.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray, StringBuilder};

use super::batch::Operand;
use super::eval::COST_OF_A_ROW;
use super::string::Computed;
use super::{Operator, TextFunction, cost};
use crate::{Type, Value, to_array};

/// `None` if the call must be made a row at a time, or if a row failed.
pub(super) fn apply(
    function: TextFunction,
    operands: &[Operand],
    ty: Type,
    rows: usize,
) -> Option<ArrayRef> {
    match (function, operands) {
        (TextFunction::Join | TextFunction::Interpolate, _) => None,
        (TextFunction::Concat, _) => concat(operands, rows),
        (_, [texts, others @ ..]) if !texts.is_constant => {
            let others = Option::<Vec<_>>::from_iter(others.iter().map(Operand::constant))?;
            of_one_column(function, texts.array.as_string_opt()?, &others, ty)
        }
        _ => None,
    }
}

fn of_one_column(
    function: TextFunction,
    texts: &StringArray,
    others: &[Value],
    ty: Type,
) -> Option<ArrayRef> {
    let longest = texts.iter().flatten().max_by_key(|it| it.len())?;
    let costliest = [&[longest.into()], others].concat();
    let most = cost::of_call(Operator::Text(function), &costliest, ty);
    // Such a call has to be paused in its midst.
    if most > cost::LONG_SEARCH_COST {
        return None;
    }
    let of_a_byte = 1 + most.div_ceil(longest.len().max(1));
    let results = texts.iter().map_while(|text| {
        let Some(text) = text else {
            return Some(Computed::Other(Value::Null));
        };
        skewproof_slice::spend(1 + text.len() * of_a_byte / COST_OF_A_ROW);
        function.compute(text, others, false).ok()
    });
    let array = if ty.is_string() {
        let mut built = Texts::new(texts.len());
        for result in results {
            built.push(match &result {
                Computed::Text(text) => Some(text),
                Computed::Other(Value::Text(text)) => Some(text),
                Computed::Other(_) => None,
            })?;
        }
        built.finish()
    } else {
        to_array(ty, results.map(Value::from)).ok()?
    };
    (array.len() == texts.len()).then_some(array)
}

fn concat(operands: &[Operand], rows: usize) -> Option<ArrayRef> {
    let parts = operands.iter();
    let parts = parts.map(|it| Some((it.array.as_string_opt::<i32>()?, it.is_constant)));
    let parts = Option::<Vec<_>>::from_iter(parts)?;
    let (mut built, mut text) = (Texts::new(rows), String::new());
    for row in 0..rows {
        text.clear();
        let is_valid = parts.iter().all(|&(part, is_constant)| {
            let at = if is_constant { 0 } else { row };
            text.push_str(part.value(at));
            part.is_valid(at)
        });
        built.push(is_valid.then_some(&text))?;
    }
    Some(built.finish())
}

/// Builds a column of texts, and counts them towards the slice of time.
pub(super) struct Texts(StringBuilder);

impl Texts {
    pub fn new(rows: usize) -> Self {
        Self(StringBuilder::with_capacity(rows, 16 * rows))
    }

    /// `None` if the column would be too long for Arrow.
    #[inline]
    pub fn push(&mut self, text: Option<&str>) -> Option<()> {
        let length = text.map_or(0, str::len);
        skewproof_slice::spend(1 + length / COST_OF_A_ROW);
        i32::try_from(self.0.values_slice().len() + length).ok()?;
        self.0.append_option(text);
        Some(())
    }

    pub fn finish(mut self) -> ArrayRef {
        Arc::new(self.0.finish())
    }
}
