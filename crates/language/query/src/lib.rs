//! Compiled queries: a [`View`] as the engine runs it, the [plan] of a read, and the [`Catalog`].
//!
//! `skewproof-sql` makes them from SQL. The values and expressions of which they consist are
//! exported here too.

mod aggregation;
mod altered;
mod captured;
mod catalog;
mod column_test;
mod derived;
pub mod effort;
mod inherit;
mod lookup;
mod mapping;
mod narrowing;
mod options;
mod ordered_text;
mod ordering;
pub mod plan;
mod range;
mod ranking;
mod records;
mod relink;
mod selection;
mod shared;
mod soundness;
mod spelling;
pub mod stored_text;
mod stream;
mod table;
mod template;
mod topic;
mod undeclared;
mod union;
mod view;

pub use aggregation::{Aggregation, GroupedCall};
pub use altered::{Marks, Past};
pub use captured::SOURCE_PREFIX;
pub use catalog::{
    Alerting, Catalog, CatalogChange, Defined, Destination, OUTBOX, PlainView, Replacement, Sink,
    label_name, seems_alike,
};
pub use column_test::{Accepted, ColumnTest};
use effort::position_or_push;
pub use effort::within_effort;
pub use inherit::{Bequest, Fit, Inherited};
pub use mapping::{Epoch, EpochUnit, Mapping};
pub use options::{History, OnError, Priority, Replicas, ViewOptions};
pub use ordered_text::{from_ordered_text, ordered_text, sort_key};
pub use ordering::Ordering;
pub use range::RecentRange;
pub use ranking::{RankFunction, Ranker, Ranking};
pub use records::RecordSearch;
pub use selection::Selection;
pub use shared::{Scope, Template};
pub use skewproof_expr::*;
pub use spelling::{Decimals, Facts, Keys, MessageKey, Spelling, Truncations};
pub use stream::Stream;
pub use table::{DELETED, ROW_ID, Table, WITH_ROW_ID};
pub use template::is_liftable;
pub use topic::{ChangeFormat, Mark, ORIGINS_SUFFIX, Topic, TopicEncoding, TopicStart};
pub use undeclared::Undeclared;
pub use union::{Branch, Input};
pub use view::{
    Aggregate, Alias, Argument, Function, Lowered, OfValues, Semantics, Shape, Variable,
    VariableInfo, View,
};
