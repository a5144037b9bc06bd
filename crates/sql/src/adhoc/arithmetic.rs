//! Arithmetic and casts as views do them, so that one expression has one meaning everywhere.
//!
//! DataFusion's own wraps integers around, divides floats by zero, and keeps only four more digits
//! in a quotient of decimals. Its casts truncate where PostgreSQL's round, and write other text.

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility,
};
use skewproof_query::ast::{self, BinaryOperator};
use skewproof_query::{Arithmetic, Operator, Type, Value};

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
        let operands = vec![(raw.left, left), (raw.right, right)];
        Ok(PlannerResult::Planned(Formula::call(
            name, formula, operands,
        )))
    }
}

#[derive(Debug)]
pub(super) struct Casts;

impl FunctionRewrite for Casts {
    fn name(&self) -> &str {
        "casts"
    }

    fn rewrite(
        &self,
        expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        use DataType::{Decimal128, Float64, Int32, Int64, Timestamp, Utf8};
        if let Expr::Cast(cast) = &expr
            && let Ok(from) = cast.expr.get_type(schema)
            && let to = cast.field.data_type()
            && let (Float64 | Decimal128(..), Int32 | Int64) | (Float64 | Timestamp(..), Utf8) =
                (&from, to)
        {
            let [from, to] = [&from, to].map(convert::nearest_type);
            let operand = skewproof_query::Expr::Column(0, from);
            let formula = skewproof_query::Expr::Call(Operator::Cast, vec![operand], to);
            let call = Formula::call("convert", formula, vec![(Expr::clone(&cast.expr), from)]);
            return Ok(Transformed::yes(call));
        }
        Ok(Transformed::no(expr))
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

/// One of our expressions over its operands, as a function that DataFusion can call.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Formula {
    name: &'static str,
    operands: Vec<Type>,
    formula: skewproof_query::Expr,
    signature: Signature,
}

impl Formula {
    fn call(
        name: &'static str,
        formula: skewproof_query::Expr,
        operands: Vec<(Expr, Type)>,
    ) -> Expr {
        let signature = Signature::any(operands.len(), Volatility::Immutable);
        let (arguments, operands) = operands.into_iter().unzip();
        ScalarUDF::from(Self {
            name,
            operands,
            formula,
            signature,
        })
        .call(arguments)
    }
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
        for (operand, &ty) in call.args.iter().zip(&self.operands) {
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
