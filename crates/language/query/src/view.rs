//! A standing query in the form that the engine runs: aliases that bind shared variables.
//!
//! A *combination* is one record from each alias such that every filter holds, records agree on the
//! variables they share, and every condition holds. The view groups combinations by its keys.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_hash::Seed;

use crate::{Column, Expr, MAX_PRECISION, Ordering, Ranking, RecentRange, Stream, Type};

/// An index into [`View::variables`].
pub type Variable = usize;

/// A compiled `CREATE MATERIALIZED VIEW`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct View {
    /// Never given to another stream or view, even after a drop.
    pub id: u64,
    /// Lower case, unless it was quoted.
    pub name: String,
    /// The statement that created it. An inner view has none.
    #[serde(deserialize_with = "crate::stored_text::deserialize")]
    pub sql: String,
    /// What else that statement made or used, if anything.
    pub lowered: Option<Lowered>,
    /// The [edition](View::EDITION) of the compiler that made it.
    #[serde(default)]
    pub edition: u8,
    /// Its catalog's secret, which keys the [fingerprints](crate::Value::fingerprint) of its values.
    pub seed: Seed,
    /// The joined variables, then each value of one alias that a key, a condition or an aggregate
    /// across aliases needs, then one for each range. Nothing else.
    pub variables: Vec<VariableInfo>,
    /// The streams of the FROM clause, in order.
    pub aliases: Vec<Alias>,
    /// Conditions across aliases, over variables. All must be true; evaluate them in order.
    pub conditions: Vec<Expr>,
    /// The conditions on `now()`. They are in no filter: whoever feeds the view must apply them.
    pub ranges: Vec<RecentRange>,
    /// Over variables, and a bare column unless it spans aliases or is constant. First the GROUP BY
    /// keys (the outputs, if nothing is aggregated), then the arguments of DISTINCT aggregates.
    pub keys: Vec<Expr>,
    /// How many of `keys` are GROUP BY keys.
    pub group_keys: usize,
    /// Each distinct aggregate of the outputs and HAVING. Then, in a view of any shape, a COUNT of
    /// each key that can fail, which makes its group fail.
    pub aggregates: Vec<Aggregate>,
    /// Over the group keys followed by the aggregates.
    pub having: Option<Expr>,
    /// One for each column, over the group keys followed by the aggregates.
    pub outputs: Vec<Expr>,
    /// What a reader sees.
    pub columns: Vec<Column>,
    /// How groups become rows.
    pub shape: Shape,
    /// The numbers of the parameters of `sql` that it groups by instead of testing. Only a
    /// [shared](Self::shared) view has any.
    pub lifted: Vec<usize>,
    /// Present if it is [ordered](Shape::Ordered). Its `outputs` are then only NULLs of the right types.
    #[serde(default)]
    pub ordering: Option<Arc<Ordering>>,
    /// The rules by which it is run.
    #[serde(default)]
    pub semantics: Semantics,
}

/// The version of what a compiled view means to the engine.
///
/// A change to the compiler needs no new one. Add one if the same operators must come to be run
/// differently for new views than for stored ones. A build cannot decode a version that it does not
/// know, so it never runs a view by the wrong rules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Semantics {
    /// The first.
    #[default]
    V1,
}

impl View {
    /// Raise it, once between two releases, when any text is compiled differently. Gateways then replace
    /// the stored views that this concerns.
    pub const EDITION: u8 = 2;

    /// Whether an earlier release compiled it from a statement.
    pub fn is_earlier(&self) -> bool {
        self.edition < Self::EDITION && !self.sql.is_empty() && self.table().is_none()
    }

    /// The names of its inner views, each after those that it reads.
    pub fn inner_views(&self) -> &[String] {
        self.lowered.as_ref().map_or(&[], |it| &it.inner_views)
    }

    /// The ids of the plain views that were written out in it.
    pub fn plain_views(&self) -> &[u64] {
        self.lowered.as_ref().map_or(&[], |it| &it.plain_views)
    }

    /// Whether it computes its rows just as `other` does, whatever their names.
    pub fn has_plan_of(&self, other: &Self) -> bool {
        self.outputs == other.outputs
            && self.aggregates == other.aggregates
            && self.unnamed() == other.unnamed()
    }

    pub(crate) fn unnamed(&self) -> Self {
        let mut view = self.clone();
        (view.id, view.name, view.sql, view.lowered, view.edition) = Default::default();
        view.columns.clear();
        view.variables.iter_mut().for_each(|it| it.name.clear());
        for alias in &mut view.aliases {
            alias.name.clear();
            if alias.stream.is_union() {
                Arc::make_mut(&mut alias.stream).columns.clear();
            }
        }
        view
    }

    /// Whether records that an alias has been given can later leave it.
    pub fn can_lose_rows(&self, alias: usize) -> bool {
        let stream = &self.aliases[alias].stream;
        stream.is_signed || stream.table.is_some() || self.ranges_of(alias).next().is_some()
    }

    /// Whether any of its aggregates can move either way, and a group can vanish.
    pub fn rows_can_leave(&self) -> bool {
        self.is_only_for_views() || (0..self.aliases.len()).any(|alias| self.can_lose_rows(alias))
    }

    /// Whether its rows are known only to the views that read it.
    pub fn is_only_for_views(&self) -> bool {
        matches!(self.shape, Shape::Ranked(_) | Shape::Ordered)
    }

    /// Whether a BIGINT is certain to count its combinations.
    pub fn has_few_combinations(&self) -> bool {
        matches!(&self.aliases[..], [only] if only.stream.has_few_records())
    }

    /// Whether one of its aggregates can outgrow its type.
    pub fn can_overflow(&self, aggregate: &Aggregate) -> bool {
        match (aggregate.function, &aggregate.argument) {
            (Function::Sum | Function::Avg | Function::OfValues(_), _) => true,
            (Function::Count, Argument::Distinct(_)) => false,
            (Function::Count | Function::Percentile(_) | Function::Tally, _) => {
                !self.has_few_combinations()
            }
            (Function::Min | Function::Max | Function::Latest, _) => false,
        }
    }

    /// How it chooses the rows of a group, if it is [ranked](Shape::Ranked).
    pub fn ranking(&self) -> Option<Ranking> {
        match self.shape {
            Shape::Ranked(ranking) => Some(ranking),
            _ => None,
        }
    }
}

/// A value that the records of a combination carry into the join.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VariableInfo {
    /// Its column's name if it has one. Unique in the view.
    pub name: String,
    /// The type of every binding of it.
    pub ty: Type,
    /// Whether several aliases bind it.
    pub joined: bool,
    /// Whether a record with NULL in it joins nothing. Under `IS NOT DISTINCT FROM`, NULL joins NULL.
    pub rejects_null: bool,
}

/// One use of a stream in a view.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Alias {
    /// Unique in the view.
    pub name: String,
    /// Where its records come from.
    pub stream: Arc<Stream>,
    /// Over the stream's columns: records for which it is not true are ignored.
    pub filter: Option<Expr>,
    /// Over the stream's columns, in ascending order of variable, each variable once.
    pub bindings: Vec<(Variable, Expr)>,
}

/// One aggregate of a view.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Aggregate {
    /// What is computed.
    pub function: Function,
    /// What it is computed from. NULLs are skipped.
    pub argument: Argument,
    /// The result's type. A sum of decimals keeps their scale, and their average is a NUMERIC. A count
    /// that is cast to a decimal has 38 digits itself.
    pub ty: Type,
}

/// An aggregate function.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Function {
    /// How many values.
    Count,
    /// Their exact sum. If its type is TEXT, it is neither rounded nor limited: see
    /// [`Statistic::Variance`](crate::Statistic::Variance).
    Sum,
    /// Their sum over their count.
    Avg,
    /// The least.
    Min,
    /// The greatest.
    Max,
    /// The value in the group's greatest record, NULL included. Records are compared by the
    /// arguments of all the view's `Latest` aggregates in order, with NULL least. Only a
    /// [table's view](View::table) has these, and they are its first aggregates.
    Latest,
    /// The first value at or beyond a fraction of the way through them. These are the bits of that
    /// fraction as a double. Its argument is [`Argument::Distinct`].
    Percentile(u64),
    /// Another function whose argument is [`Argument::Distinct`].
    OfValues(OfValues),
    /// How often each double occurs, as the TEXT that [`Statistic::Percentile`](crate::Statistic::Percentile)
    /// reads. It is kept as a sum is.
    Tally,
}

/// An aggregate that is computed from a group's different values, each with its number of copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OfValues {
    /// As [`Function::Percentile`], but interpolated between the two nearest doubles.
    Interpolated(u64),
    /// The texts end to end, in order.
    List,
    /// The same, with each text once.
    DistinctList,
    /// The sum, with each value once.
    DistinctSum,
    /// The mean, with each value once.
    DistinctAvg,
    /// As [`Self::Interpolated`], but counted from the greatest.
    InterpolatedDescending(u64),
}

impl Function {
    /// Whether it goes through all of a group's different values, and may need their numbers of copies.
    pub fn reads_values(self) -> bool {
        matches!(self, Self::Percentile(_) | Self::OfValues(_))
    }

    /// The type of the result, if the function takes values of type `input`.
    pub fn result_type(self, input: Type) -> Option<Type> {
        match (self, input) {
            (Self::OfValues(_), _) => None,
            (Self::Tally, _) => (input == Type::Double).then_some(Type::Text),
            (Self::Count, _) | (Self::Sum, Type::SmallInt | Type::Int) => Some(Type::BigInt),
            (Self::Min | Self::Max | Self::Latest | Self::Percentile(_), _)
            | (_, Type::Double | Type::Real | Type::Numeric | Type::Interval) => Some(input),
            _ if !input.is_exact() => None,
            (Self::Sum, _) => Some(Type::decimal(MAX_PRECISION, input.scale())),
            (Self::Avg, _) => Some(Type::Numeric),
        }
    }
}

/// Where an aggregate's values come from.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Argument {
    /// `COUNT(*)`.
    Star,
    /// One alias's records, so it can be aggregated before the join.
    Local {
        /// An index into [`View::aliases`].
        alias: usize,
        /// Over the stream's columns.
        expr: Expr,
    },
    /// An expression over the variables of several aliases.
    Across(Expr),
    /// The distinct values of the key with this index in [`View::keys`], each with the number
    /// of its combinations. COUNT counts the values alone.
    Distinct(usize),
}

/// How a view's groups become rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Shape {
    /// A row for each group.
    Grouped,
    /// Always one row (unless HAVING removes it), even with no input.
    Total,
    /// A row for each combination: a group's row is repeated by its count.
    Bag,
    /// A row for each of a group's first combinations. Only other views can read such a view.
    Ranked(Ranking),
    /// A row for each combination, with what a window sees from it. Only other views can read such a view.
    Ordered,
}

/// What a view's statement made or used besides the view.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lowered {
    /// The names of the inner views, each after those that it reads.
    pub inner_views: Vec<String>,
    /// The ids of the plain views that were written out in it.
    pub plain_views: Vec<u64>,
}
