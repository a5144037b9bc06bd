//! Finds Debezium's deletions that would leave their row in the table.
//!
//! Unless the source sends whole rows, Debezium makes up a deleted row's other columns, from zeros and
//! the columns' defaults. If one of them is the table's version, the deletion loses to its own row,
//! and nothing in the event tells it from a sound one. So it is compared with that row. Rejecting a
//! deletion that would lose changes nothing in the table, whatever else has been saved meanwhile.
//!
//! Where the version is an LSN, puts are compared too, until [their versions](crate::changes::LsnOrder)
//! have passed those of the table's rows. They are also compared with the deletions that it remembers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use skewproof_http::decode_objects;
use skewproof_query::{
    Comparison, Expr, Operator, Row, Selection, SortKey, Stream, Type, Value, View,
};

use crate::stretch::Message;

/// Few enough that each key is looked up, and the table is not scanned.
pub const KEYS_IN_A_READ: usize = 1024;
const TOO_OLD: &str = "the deletion's version is lower than its row's, so the row stays; unless the \
    event is a repeat, give the source table REPLICA IDENTITY FULL";
const LSN_TOO_LOW: &str = "the change's LSN is not above the version of its row, or of that row's \
    deletion, so it is not applied; unless the event is a repeat, have Debezium take a new snapshot \
    into a table without version_column";

/// Some columns of each key that has a row.
pub type Rows = BTreeMap<Row, Row>;

struct Change<'a> {
    message: &'a mut Message,
    key: Row,
    version: Value,
    is_deletion: bool,
}

/// The good records of some messages, in their order.
pub struct Deletions<'a>(Vec<Change<'a>>);

impl<'a> Deletions<'a> {
    /// `None` if no message has to be checked.
    pub fn among(messages: Vec<&'a mut Message>, stream: &Stream) -> Result<Option<Self>> {
        let versioned = (stream.table.as_ref()).and_then(|it| Some((it, it.version?)));
        let Some((table, version)) =
            versioned.filter(|_| messages.iter().any(|it| it.has_doubtful_version))
        else {
            return Ok(None);
        };
        let values = Vec::from_iter(messages.iter().map(|it| it.bytes()));
        let (batch, faults) = decode_objects(stream, &values).map_err(anyhow::Error::msg)?;
        let value = |column: usize, row| Value::from_array(batch.column(column), row);
        let good = (messages.into_iter().enumerate()).filter(|(at, _)| !faults.contains_key(at));
        let changes = good.enumerate().map(|(row, (_, message))| Change {
            message,
            key: table.key.iter().map(|&at| value(at, row)).collect(),
            version: value(version, row),
            is_deletion: value(table.deleted_column(), row) == Value::Boolean(true),
        });
        Ok(Some(Self(changes.collect())))
    }

    /// The keys whose saved versions [`Self::reject_the_losers`] needs.
    pub fn keys(&self) -> Vec<&Row> {
        let doubtful = self.0.iter().filter(|it| it.message.has_doubtful_version);
        Vec::from_iter(BTreeSet::from_iter(doubtful.map(|it| &it.key)))
    }

    /// `rows` must have the versions after all that came before these messages. Returns whether any was
    /// rejected.
    pub fn reject_the_losers(self, rows: Rows, stream: &Stream) -> bool {
        let versions = (rows.into_iter()).filter_map(|(key, mut row)| Some((key, row.pop()?)));
        let mut versions = BTreeMap::from_iter(versions);
        let shows_deletions = stream.lsn_version().is_some();
        let why = stream.lsn_version().map_or(TOO_OLD, |_| LSN_TOO_LOW);
        let mut has_rejected = false;
        for change in self.0 {
            // Only a deletion is sure to win at its row's own version.
            let loses = (versions.get(&change.key)).is_some_and(|it| {
                *it > change.version || (*it == change.version && !change.is_deletion)
            });
            match (loses, change.is_deletion && !shows_deletions) {
                (true, _) if change.message.has_doubtful_version => {
                    change.message.reject(why);
                    has_rejected = true;
                }
                (true, _) => {}
                (false, true) => drop(versions.remove(&change.key)),
                (false, false) => drop(versions.insert(change.key, change.version)),
            }
        }
        has_rejected
    }
}

/// Reads the highest value in one column of a table's view.
pub fn highest_of(at: usize, view: &Arc<View>) -> Selection {
    let column = Expr::Column(at, view.columns[at].ty);
    Selection {
        order: vec![SortKey {
            expr: column.clone(),
            descending: true,
            nulls_first: false,
        }],
        limit: Some(1),
        outputs: vec![column],
        columns: vec![view.columns[at].clone()],
        ..Selection::all(view.clone())
    }
}

/// A table's view without the condition that hides the deletions which it remembers. Cells do not know
/// of it, so it serves only to look up keys, whose rows the gateway finishes.
pub fn with_deletions(view: &View) -> Arc<View> {
    Arc::new(View {
        having: None,
        ..view.clone()
    })
}

/// Reads the rows of these keys from a table's view. Each comes as its key and then `columns`.
pub fn rows_of(keys: &[&Row], columns: &[usize], view: &Arc<View>) -> Option<Selection> {
    let table = view.table()?;
    let column = |at: usize| Expr::Column(at, view.columns[at].ty);
    let test = |operator, args| Expr::Call(operator, args, Type::Boolean);
    let connect = |operator, mut args: Vec<Expr>| match args.len() {
        1 => args.swap_remove(0),
        _ => test(operator, args),
    };
    let is_equal = |(&at, value): (&usize, &Value)| {
        let sides = vec![column(at), Expr::Literal(value.clone(), column(at).ty())];
        test(Operator::Compare(Comparison::Equal), sides)
    };
    let has_key = |key: &&Row| {
        let parts = table.key.iter().zip(*key).map(is_equal);
        connect(Operator::And, parts.collect())
    };
    let wanted = Vec::from_iter(table.key.iter().chain(columns).copied());
    Some(Selection {
        filter: Some(connect(Operator::Or, keys.iter().map(has_key).collect())),
        outputs: wanted.iter().map(|&at| column(at)).collect(),
        columns: wanted.iter().map(|&at| view.columns[at].clone()).collect(),
        ..Selection::all(view.clone())
    })
}
