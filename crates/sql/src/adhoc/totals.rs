//! SUM and AVG as views compute them: exact, in PostgreSQL's types, and an error on overflow.
//!
//! DataFusion's own wrap around in 64 bits, average integers as floats, and round a sum of floats
//! differently for each order of the rows.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{ScalarValue, plan_err};
use datafusion::error::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility,
};
use skewproof_aggregate::State;
use skewproof_query::{Aggregate, Argument, Expr, Function, SqlError, Type, Value};

use super::convert::{self, external};

pub(super) fn functions() -> [Arc<AggregateUDF>; 2] {
    [("sum", Function::Sum), ("avg", Function::Avg)].map(|(name, function)| {
        let signature = Signature::any(1, Volatility::Immutable);
        Arc::new(
            Total {
                name,
                function,
                signature,
            }
            .into(),
        )
    })
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Total {
    name: &'static str,
    function: Function,
    signature: Signature,
}

impl Total {
    fn over(&self, argument: Option<&DataType>) -> Result<(Type, Aggregate)> {
        let Some(input) = argument.map(convert::nearest_type) else {
            return plan_err!("{} takes one argument", self.name);
        };
        let ty = self.function.result_type(input).ok_or_else(|| {
            external(SqlError::new(
                "42883",
                format!("function {}({input}) does not exist", self.name),
            ))
        })?;
        let argument = Argument::Across(Expr::Column(0, input));
        Ok((
            input,
            Aggregate {
                function: self.function,
                argument,
                ty,
            },
        ))
    }

    fn start(&self, args: &AccumulatorArgs<'_>, sliding: bool) -> Result<Box<dyn Accumulator>> {
        let (input, aggregate) =
            self.over(args.expr_fields.first().map(|field| field.data_type()))?;
        Ok(Box::new(Running {
            input,
            state: State::empty(&aggregate),
            aggregate,
            distinct: args.is_distinct,
            sliding,
            kept: VecDeque::new(),
        }))
    }
}

impl AggregateUDFImpl for Total {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(self.over(arguments.first())?.1.ty.arrow())
    }

    fn accumulator(&self, args: AccumulatorArgs<'_>) -> Result<Box<dyn Accumulator>> {
        self.start(&args, false)
    }

    fn create_sliding_accumulator(
        &self,
        args: AccumulatorArgs<'_>,
    ) -> Result<Box<dyn Accumulator>> {
        self.start(&args, true)
    }

    fn state_fields(&self, args: StateFieldsArgs<'_>) -> Result<Vec<FieldRef>> {
        Ok(vec![Arc::new(Field::new(
            format!("{}[state]", args.name),
            DataType::Binary,
            true,
        ))])
    }
}

#[derive(Debug)]
struct Running {
    input: Type,
    aggregate: Aggregate,
    state: State,
    distinct: bool,
    sliding: bool,
    /// With DISTINCT or a sliding window, values wait here and are added up at the end.
    kept: VecDeque<Value>,
}

impl Accumulator for Running {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        let Some(array) = arguments.first() else {
            return Ok(());
        };
        let values = convert::values(array, self.input)?;
        if self.distinct || self.sliding {
            self.kept.extend(values);
        } else {
            values.iter().for_each(|value| self.state.add(value, 1));
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        self.sliding
    }

    fn retract_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        let leaving = arguments.first().map_or(0, |array| array.len());
        self.kept.drain(..leaving.min(self.kept.len()));
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut state = self.state.clone();
        let mut seen = BTreeSet::new();
        let counted = self
            .kept
            .iter()
            .filter(|&value| !self.distinct || seen.insert(value));
        counted.for_each(|value| state.add(value, 1));
        convert::scalar(
            &state.value(&self.aggregate).map_err(external)?,
            self.aggregate.ty,
        )
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.kept.capacity() * size_of::<Value>()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let bytes = postcard::to_stdvec(&(&self.state, &self.kept));
        Ok(vec![ScalarValue::Binary(Some(
            bytes.map_err(|e| external(SqlError::internal(e)))?,
        ))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        let encoded = states
            .iter()
            .filter_map(|array| array.as_binary_opt::<i32>());
        for bytes in encoded.flatten().flatten() {
            let (state, kept): (State, Vec<Value>) =
                postcard::from_bytes(bytes).map_err(|e| external(SqlError::internal(e)))?;
            self.state.merge(&state);
            self.kept.extend(kept);
        }
        Ok(())
    }
}
