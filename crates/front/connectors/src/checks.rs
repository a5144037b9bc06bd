//! Compares the changes of one fetch with the rows that they would replace. No I/O.
//!
//! Unless the source sends whole rows, Debezium leaves things out of an event, or makes them up, and the
//! event does not show it. Each such [doubt](crate::changes::Doubts) matters only for some rows: a null
//! that may be a large unchanged array is harmless unless the row holds an array there. So the change is
//! rejected only if its row leaves it two meanings.

use std::collections::BTreeSet;

use anyhow::Result;
use skewproof_http::decode_objects;
use skewproof_query::{Row, Stream, Value};

use crate::changes::ANOTHER_ROW;
use crate::filling::Filler;
use crate::message::Message;
use crate::rows::Rows;

const TOO_OLD: &str = "the deletion's version is lower than its row's, so the row stays; unless the \
    event is a repeat, give the source table REPLICA IDENTITY FULL";
const LSN_TOO_LOW: &str = "the change's LSN is not above the version of its row, or of that row's \
    deletion, so it is not applied; unless the event is a repeat, have Debezium take a new snapshot \
    into a table without version_column";
const OUTRANKED: &str = "the source has inserted this key with a version that is no higher than it has had, \
    so the row may be missing here, now or after its key's next deletion; unless the event is a repeat, give \
    the row a higher version, or make the table without version_column";
const OTHER_VALUES: &str = "this deletion is applied although its row here has other values, as later ones \
    may be; that is right if compaction dropped an update or a statement changed the row, but under a \
    deferrable key another row may be missing, so flatten with add.fields=op,source.ts_ms,lsn";
const TWO_FIELDS: &str = "this change is not applied again, since it has different values under a column's \
    present and former names; name the right field in the option fields";

struct Change<'a> {
    message: &'a mut Message,
    key: Row,
    /// In [`Checks::columns`].
    values: Row,
    is_deletion: bool,
}

impl Change<'_> {
    /// Whether it comes again, and would now give its `row` the value of another field. Both have these `columns`.
    fn changes_its_field(&self, row: Option<&Row>, columns: &[usize]) -> bool {
        let twice_named = self.message.doubts.twice_named.iter();
        let mut places = twice_named.filter_map(|at| columns.binary_search(at).ok());
        row.is_some_and(|row| places.any(|at| row[at] != self.values[at]))
    }
}

/// The good records of some messages, in the order in which they were gathered.
pub struct Checks<'a> {
    changes: Vec<Change<'a>>,
    /// The columns that their doubts are about.
    pub columns: Vec<usize>,
    /// Whether any message only fills its row.
    pub has_fills: bool,
    /// Whether any message's key has moved, even a bad one's.
    has_moves: bool,
}

impl<'a> Checks<'a> {
    /// `None` if no message has to be checked.
    pub fn among(messages: Vec<&'a mut Message>, stream: &Stream) -> Result<Option<Self>> {
        let has_moves = messages.iter().any(|it| it.has_moved);
        let has_doubts = |it: &&mut Message| it.doubts.any() || it.doubts.is_outranked;
        let is_needed = || has_moves || messages.iter().any(has_doubts);
        let Some(table) = stream.table.as_ref().filter(|_| is_needed()) else {
            return Ok(None);
        };
        let columns = messages.iter().flat_map(|it| it.doubts.columns());
        let has_fills = messages.iter().any(|it| it.doubts.filling.is_some());
        let columns = columns.chain((0..table.deleted_column()).filter(|_| has_fills));
        let columns = Vec::from_iter(BTreeSet::from_iter(columns.chain(table.version)));
        let values = Vec::from_iter(messages.iter().map(|it| it.bytes()));
        let (batch, faults) = decode_objects(stream, &values).map_err(anyhow::Error::msg)?;
        let values_in = |columns: &[usize], row| {
            Row::from_iter((columns.iter()).map(|&at| Value::from_array(batch.column(at), row)))
        };
        let good = (messages.into_iter().enumerate()).filter(|(at, _)| !faults.contains_key(at));
        let changes = good.enumerate().map(|(row, (_, message))| Change {
            message,
            key: values_in(&table.key, row),
            values: values_in(&columns, row),
            is_deletion: values_in(&[table.deleted_column()], row) == [Value::Boolean(true)],
        });
        let changes = changes.collect();
        Ok(Some(Self {
            changes,
            columns,
            has_fills,
            has_moves,
        }))
    }

    /// The keys whose saved rows [`Self::judge`] needs.
    pub fn keys(&self) -> Vec<&Row> {
        let doubtful = self.changes.iter().filter(|it| it.message.doubts.any());
        Vec::from_iter(BTreeSet::from_iter(doubtful.map(|it| &it.key)))
    }

    /// The keys whose saved versions [`Self::judge`] needs.
    pub fn inserted_keys(&self) -> Vec<&Row> {
        let inserted = (self.changes.iter()).filter(|it| it.message.doubts.is_outranked);
        Vec::from_iter(BTreeSet::from_iter(inserted.map(|it| &it.key)))
    }

    /// `rows` must have [`Self::columns`] after all that came before these messages, and then the tie breakers
    /// if it [has fills](Self::has_fills). `versions` has that column alone, for deletions too. Returns whether any was rejected, reported or passed over.
    pub fn judge(mut self, mut rows: Rows, versions: Rows, stream: &Stream) -> bool {
        let version = stream.table.as_ref().and_then(|it| it.version);
        let version = version.and_then(|at| self.columns.binary_search(&at).ok());
        let (has_lsn, count) = (stream.lsn_version().is_some(), self.changes.len());
        let mut unsaid = Some(OTHER_VALUES);
        let mut filler = Filler::new(stream);
        self.changes.retain_mut(|change| {
            if change.message.doubts.filling.is_some() {
                let row = rows.get_mut(&change.key);
                return filler.fill(change.message, &change.values, row, &self.columns);
            }
            let row = rows.get(&change.key);
            // Only a deletion is sure to win at its row's own version.
            let loses = row.zip(version).is_some_and(|(row, at)| {
                row[at] > change.values[at] || (row[at] == change.values[at] && !change.is_deletion)
            });
            let fault = match loses {
                true => (change.message.doubts.version)
                    .then(|| if has_lsn { LSN_TOO_LOW } else { TOO_OLD }.into()),
                false if change.changes_its_field(row, &self.columns) => Some(TWO_FIELDS.into()),
                false => change
                    .message
                    .doubts
                    .confirmed_by(row, &self.columns, stream),
            };
            if change.message.doubts.is_only_reported && fault.as_deref() == Some(ANOTHER_ROW) {
                let given = change.message.notice.take();
                change.message.notice = given.or_else(|| Some(unsaid.take()?.into()));
            } else if let Some(why) = fault {
                change.message.reject(why);
                return false;
            }
            match (loses, change.is_deletion && !has_lsn) {
                (true, _) => {}
                (false, true) => drop(rows.remove(&change.key)),
                (false, false) => drop(rows.insert(change.key.clone(), change.values.clone())),
            }
            true
        });
        if self.has_moves && version.is_none() {
            self.skip_the_superseded();
        }
        let is_reported = version.is_some_and(|at| self.report_the_outranked(versions, at));
        is_reported || unsaid.is_none() || self.changes.len() < count
    }

    /// Gives a notice to each insertion that does not outrank all that its key has had. Says if there was one.
    fn report_the_outranked(&mut self, mut highest: Rows, version: usize) -> bool {
        let mut is_reported = false;
        for change in &mut self.changes {
            let (own, known) = (&change.values[version], highest.get(&change.key));
            if known.is_none_or(|it| it[0] < *own) {
                highest.insert(change.key.clone(), vec![own.clone()]);
            } else if change.message.doubts.is_outranked {
                (change.message.notice, is_reported) = (Some(OUTRANKED.into()), true);
            }
        }
        is_reported
    }

    /// Keeps only each key's last change, since an entry holds one partition's records after another's.
    fn skip_the_superseded(&mut self) {
        let mut later = BTreeSet::new();
        for change in self.changes.iter_mut().rev() {
            change.message.is_superseded = !later.insert(&change.key);
        }
    }
}
