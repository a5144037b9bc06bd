//! What Debezium leaves out of an event, or makes up, unless PostgreSQL sends it whole rows.
//!
//! An update then has no old row, and lacks the large values that it did not change. Most of those have
//! a placeholder, but many types of array become null. A deletion has only the source's key, and zeros
//! or defaults in its other columns.

use skewproof_query::{Row, Stream, Type, Value};

use crate::filling::Filling;

pub const ANOTHER_ROW: &str = "a row leaves this key, but the row here seems to be another, so it \
    stays; that is right if it has just taken a deferrable key, and otherwise compare it with its source; \
    in a compacted topic, update it at the source, or the topic will lose it";

/// What Debezium sends for a large value that an update did not change: in a text, an array of texts,
/// an hstore (as a map, and as a string of JSON), bytes in base 64 and an array of those (each also as it is
/// once transcoded), and an array of UUIDs.
const PLACEHOLDERS: [&str; 10] = [
    r#""__debezium_unavailable_value""#,
    r#"["__debezium_unavailable_value"]"#,
    r#"{"__debezium_unavailable_value":"__debezium_unavailable_value"}"#,
    r#"{"__debezium_unavailable_value": "__debezium_unavailable_value"}"#,
    r#""{\"__debezium_unavailable_value\":\"__debezium_unavailable_value\"}""#,
    r#""X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==""#,
    r#"["X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ=="]"#,
    r#""\u005819kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==""#,
    r#"["\u005819kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ=="]"#,
    r#"["b68a35a7-17ad-35b3-af2a-ae46edb4545a"]"#,
];
/// In an array of integers, it sends these bytes.
const PLACEHOLDER_BYTES: &[u8] = b"__debezium_unavailable_value";

/// What only a change's row can settle. See [`crate::checks`].
#[derive(Debug, Default, PartialEq)]
pub struct Doubts {
    /// Whether it may wrongly lose to its row.
    pub version: bool,
    /// Whether it inserts a row, whose version may be no higher than its key has had.
    pub is_outranked: bool,
    /// The columns whose null may stand for the array that its row holds.
    pub nulls: Vec<usize>,
    /// Whether those nulls are unclear if it finds no row, too, as they are if it is known to be an update.
    pub do_nulls_need_row: bool,
    /// Present if its key may have changed, or be made up.
    pub identity: Option<Identity>,
    /// The columns that it has no field for, if it has been applied before or is Debezium's.
    pub absent: Vec<usize>,
    /// Some values of the row that leaves, if another row may have taken its key.
    pub old_row: Vec<(usize, Value)>,
    /// Whether it is applied even if `old_row` is another, since nothing proves that its key is shared.
    pub is_only_reported: bool,
    /// How many slots the table had when it was applied, if it comes again.
    pub applied_slots: Option<usize>,
    /// Present if it comes again only to fill its row.
    pub filling: Option<Filling>,
    /// If it comes again, the columns for which it has two fields. It may have been read by the other one.
    pub twice_named: Vec<usize>,
    /// What nothing can settle. It is applied, and the rejects say this once.
    pub suspicion: Option<&'static str>,
}

/// A change is sound only if it finds a row, and that row is the source's that the message's key names.
#[derive(Debug, PartialEq)]
pub struct Identity {
    /// Those columns of the message's key that the table has, with their values.
    pub source_key: Vec<(usize, Value)>,
    /// False if it is also sound when it finds no row, or NULL in those columns.
    pub needs_row: bool,
    pub otherwise: &'static str,
}

impl Doubts {
    pub fn any(&self) -> bool {
        self.version
            || !self.nulls.is_empty()
            || self.identity.is_some()
            || !self.absent.is_empty()
            || !self.old_row.is_empty()
            || !self.twice_named.is_empty()
            || self.filling.is_some()
    }

    /// The columns that [`Self::confirmed_by`] needs.
    pub fn columns(&self) -> impl Iterator<Item = usize> {
        let source_key = self.identity.iter().flat_map(|it| &it.source_key);
        let compared = source_key.chain(&self.old_row).map(|it| it.0);
        (self
            .nulls
            .iter()
            .chain(&self.absent)
            .chain(&self.twice_named)
            .copied())
        .chain(compared)
    }

    /// Why the change must be rejected, if it would replace `row`, which has the sorted `columns`.
    pub fn confirmed_by(
        &self,
        row: Option<&Row>,
        columns: &[usize],
        stream: &Stream,
    ) -> Option<String> {
        let held = |at: &usize| row?.get(columns.binary_search(at).ok()?);
        let has_value = |at: &usize| held(at).is_some_and(|it| *it != Value::Null);
        if let Some(Identity {
            source_key,
            needs_row,
            otherwise,
        }) = &self.identity
            && (*needs_row || row.is_some())
            && (row.is_none()
                || source_key
                    .iter()
                    .any(|(at, it)| held(at) != Some(it) && (*needs_row || has_value(at))))
        {
            return Some((*otherwise).into());
        }
        // A NULL here may be in a column that was added later.
        if self
            .old_row
            .iter()
            .any(|(at, it)| has_value(at) && held(at) != Some(it))
        {
            return Some(ANOTHER_ROW.into());
        }
        if let Some(at) = self.absent.iter().find(|at| has_value(at)) {
            return Some(format!(
                "column \"{}\": the row has a value that this change has no field for, so it is not \
                 applied; if the source has renamed or dropped the column, do that here too, or else \
                 write it again",
                stream.columns[*at].name
            ));
        }
        let may_be_large = |at: &&usize| match self.applied_slots {
            // The row is the one that it left, and shows nothing of a column that has been added since.
            Some(slots) => stream.slot(**at) >= slots && !has_value(at),
            None if row.is_none() => self.do_nulls_need_row,
            None if stream.columns[**at].ty == Type::Jsonb => held(at).is_some_and(has_elements),
            None => has_value(at),
        };
        let lost = self.nulls.iter().find(may_be_large)?;
        Some(unclear_null(&stream.columns[*lost].name))
    }
}

pub fn unclear_null(column: &str) -> String {
    format!(
        "column \"{column}\": its null may stand for a large array, or bits, that did not change; unless it \
         can, say nulls = 'exact', or else say replica_identity = 'full' and give the source table \
         REPLICA IDENTITY FULL"
    )
}

/// Fails if a field is a placeholder.
pub fn check_that_it_was_sent(column: &str, json: &str) -> Result<(), String> {
    let numbers = || serde_json::from_str::<Vec<u8>>(json).is_ok_and(|it| it == PLACEHOLDER_BYTES);
    match PLACEHOLDERS.contains(&json) || (json.starts_with("[95,") && numbers()) {
        true => Err(format!(
            "column \"{column}\": Debezium left out its value; have it reselect the column, or give \
             a table of PostgreSQL REPLICA IDENTITY FULL"
        )),
        false => Ok(()),
    }
}

pub fn has_elements(value: &Value) -> bool {
    let json = value.to_string();
    json.starts_with('[') && json != "[]"
}
