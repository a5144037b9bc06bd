//! Arithmetic on numbers as views do it, so that one expression has one meaning everywhere.
//!
//! DataFusion's own wraps integers around, divides floats by zero, and keeps only four more digits
//! in a quotient of decimals.

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::error::Result;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility,
};
use skewproof_query::ast::{self, BinaryOperator};
use skewproof_query::{Arithmetic, Type, Value};

use super::convert::{self, external};
use crate::parameter::Parameter;

/// In PostgreSQL a small integer constant is an INT, and in DataFusion a BIGINT.
pub(super) fn with_integer_type(expr: &ast::Expr) -> ast::Expr {
    if let ast::Expr::Value(constant) = expr
        && let ast::Value::Number(digits, _) = &constant.value
        && let Ok(small) = digits.parse::<i32>()
    {
        return Parameter::typed(Type::Int, &Value::Int(small.into())).literal();
    }
    expr.clone()
}

#[derive(Debug)]
pub(super) struct Planner;

impl ExprPlanner for Planner {
    fn plan_binary_op(
        &self,
        raw: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        let (name, operator) = match raw.op {
            BinaryOperator::Plus => ("add", Arithmetic::Add),
            BinaryOperator::Minus => ("subtract", Arithmetic::Subtract),
            BinaryOperator::Multiply => ("multiply", Arithmetic::Multiply),
            BinaryOperator::Divide => ("divide", Arithmetic::Divide),
            BinaryOperator::Modulo => ("remainder", Arithmetic::Remainder),
            _ => return Ok(PlannerResult::Original(raw)),
        };
        let (Some(left), Some(right)) = (number(&raw.left, schema), number(&raw.right, schema))
        else {
            return Ok(PlannerResult::Original(raw));
        };
        let column = skewproof_query::Expr::Column;
        let Some(formula) = operator.of(column(0, left), column(1, right)) else {
            return Ok(PlannerResult::Original(raw));
        };
        let signature = Signature::any(2, Volatility::Immutable);
        let function = ScalarUDF::from(Formula {
            name,
            operands: [left, right],
            formula,
            signature,
        });
        Ok(PlannerResult::Planned(
            function.call(vec![raw.left, raw.right]),
        ))
    }
}

/// The type of `operand`, if it is a number.
fn number(operand: &Expr, schema: &DFSchema) -> Option<Type> {
    match operand {
        Expr::Literal(ScalarValue::Int64(Some(value)), _) if i32::try_from(*value).is_ok() => {
            Some(Type::Int)
        }
        _ => operand
            .get_type(schema)
            .ok()
            .filter(DataType::is_numeric)
            .map(|ty| convert::nearest_type(&ty)),
    }
}

/// One of our expressions over two columns, as a function that DataFusion can call.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Formula {
    name: &'static str,
    operands: [Type; 2],
    formula: skewproof_query::Expr,
    signature: Signature,
}

impl ScalarUDFImpl for Formula {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.formula.ty().arrow())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let mut columns = Vec::new();
        for (operand, ty) in call.args.iter().zip(self.operands) {
            columns.push((
                "operand",
                convert::cast(&operand.to_array(call.number_rows)?, ty)?,
            ));
        }
        let evaluated = self
            .formula
            .eval_batch(&RecordBatch::try_from_iter(columns)?);
        match evaluated.failures.into_iter().next() {
            Some((_, error)) => Err(external(error)),
            None => Ok(ColumnarValue::Array(evaluated.values)),
        }
    }
}
