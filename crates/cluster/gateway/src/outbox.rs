//! Reads and writes the table in which sinks keep their journals. The `sinks` crate says what is in those.
//!
//! A sink has a row for each record of its journal, numbered from 0, one for the journal's end, and one for its progress.
//! A record's number gives its sequence numbers as input. So if two gateways write the same one, the log keeps the first,
//! and the other finds its own counted as a repeat.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use skewproof_control::ControlState;
use skewproof_input::{Producer, Receipt, Records, Refusal};
use skewproof_query::{
    Comparison, Expr, OUTBOX, Operator, Row, Selection, Sink, SqlError, Stream, Type, Value,
    to_array,
};
use tokio::time::{sleep, timeout};

use crate::{Client, unavailable};

/// The number of the row that has a sink's progress.
const PROGRESS: i64 = -1;
/// The same for the row that is saved with each record, and says that the journal ends there.
const END: i64 = -2;
const SINK_COLUMN: usize = 0;
const NUMBER_COLUMN: usize = 1;
/// No user's name can be this.
const USER: &str = "sinks#";
/// No gateway's name gives this slot.
const UNNUMBERED: Producer = Producer::Unnumbered { slot: 200 };
const LONGEST_START: Duration = Duration::from_secs(30);
const HEALTH_DEADLINE: Duration = Duration::from_secs(2);

/// What a sink's gateway last said of it.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct SinkProgress {
    /// How many changes the receiver has confirmed, which is the sequence number of the next.
    pub delivered: u64,
    /// How many more are in the journal.
    pub backlog: u64,
    /// That gateway's name.
    pub gateway: String,
    /// Why the sink is failing, if it is.
    pub error: Option<String>,
}

/// How far a sink's journal has got.
#[derive(Clone, Copy, Default)]
pub struct JournalEnd {
    /// The number of the next record.
    pub records: u64,
    /// The version of the last change.
    pub version: u64,
}

/// Refuses records for the outbox that no sink has written.
pub(crate) fn check_writer(
    state: &ControlState,
    stream: &Stream,
    producer: &Producer,
) -> Result<(), Refusal> {
    let is_sink = || *producer == UNNUMBERED || producer.user().is_some_and(|it| **it == *USER);
    match stream.name != OUTBOX || state.catalog.sinks.is_empty() || is_sink() {
        true => Ok(()),
        false => Err(Refusal::Overloaded(format!(
            "only sinks may write to \"{OUTBOX}\""
        ))),
    }
}

fn number(value: &Value) -> u64 {
    match value {
        Value::Int(number) => number.cast_unsigned(),
        _ => 0,
    }
}

fn int(number: u64) -> Value {
    Value::Int(number.cast_signed())
}

fn deletion(sink: Value, number: Value) -> Row {
    let nulls = std::iter::repeat_n(Value::Null, 6);
    Vec::from_iter(
        [sink, number]
            .into_iter()
            .chain(nulls)
            .chain([Value::Boolean(true)]),
    )
}

impl Client {
    /// Tells this sink from every other, in this cluster or one that is restored from it.
    pub fn identity_of(&self, sink: &Sink) -> String {
        format!("{:08x}-{}", self.0.control.state().cluster, sink.id)
    }

    /// Waits until the catalog's sinks are no longer those of `known`.
    pub async fn until_sinks_change(&self, known: &skewproof_query::Catalog) {
        self.0
            .control
            .until(|it| !it.catalog.sinks.ptr_eq(&known.sinks))
            .await;
    }

    /// A sink's records by their numbers, and how many of its changes have been delivered. It has all that any
    /// gateway had saved before the call.
    pub async fn read_journal(
        &self,
        sink: u64,
    ) -> Result<(BTreeMap<u64, String>, Option<u64>), SqlError> {
        self.until_all_visible(&*self.outbox()?, [UNNUMBERED].into_iter())
            .await?;
        let (mut records, mut delivered) = (BTreeMap::new(), None);
        for row in self
            .select(&self.outbox_rows(Some((SINK_COLUMN, int(sink))))?)
            .await?
        {
            match row[NUMBER_COLUMN] {
                Value::Int(PROGRESS) => delivered = Some(number(&row[3])),
                Value::Int(END) => {}
                ref at => drop(records.insert(number(at), row[2].to_string())),
            }
        }
        Ok((records, delivered))
    }

    /// Saves a sink's record, and returns whether it is the first with that number.
    pub async fn extend_journal(
        &self,
        sink: u64,
        (number, version): (u64, u64),
        body: &str,
    ) -> Result<bool, SqlError> {
        let producer = Producer::Client {
            user: USER.into(),
            name: sink.to_string().into(),
        };
        let mut end = vec![int(sink), Value::Int(END), Value::Null, int(number + 1)];
        end.extend([Value::Null, Value::Null, Value::Null, int(version)]);
        let rows = [vec![int(sink), int(number), body.into()], end];
        let receipt = self.save_in_outbox(producer, 2 * number, &rows).await?;
        Ok(self.duplicates(receipt).await? == 0)
    }

    /// The end of each sink's journal, unless that is empty.
    pub async fn journal_ends(&self) -> Result<BTreeMap<u64, JournalEnd>, SqlError> {
        let rows = self
            .select(&self.outbox_rows(Some((NUMBER_COLUMN, Value::Int(END))))?)
            .await?;
        let end = |row: &Row| JournalEnd {
            records: number(&row[3]),
            version: number(&row[7]),
        };
        Ok(rows
            .iter()
            .map(|row| (number(&row[SINK_COLUMN]), end(row)))
            .collect())
    }

    /// Saves a sink's progress, and deletes its `spent` records.
    pub async fn note_progress(
        &self,
        sink: u64,
        progress: &SinkProgress,
        spent: std::ops::Range<u64>,
    ) -> Result<(), SqlError> {
        let mut rows = Vec::from_iter(spent.map(|number| deletion(int(sink), int(number))));
        rows.push(vec![
            int(sink),
            Value::Int(PROGRESS),
            Value::Null,
            int(progress.delivered),
            int(progress.backlog),
            progress.gateway.as_str().into(),
            progress.error.as_deref().map_or(Value::Null, Value::from),
        ]);
        self.save_in_outbox(UNNUMBERED, 0, &rows).await.map(drop)
    }

    /// Deletes the rows of the sinks that have been dropped.
    pub async fn sweep_outbox(&self) -> Result<(), SqlError> {
        let mut keys = self.outbox_rows(None)?;
        keys.outputs.truncate(2);
        keys.columns.truncate(2);
        let (keys, catalog) = (self.select(&keys).await?, self.catalog());
        let alive = BTreeSet::from_iter(catalog.sinks.values().map(|it| it.id));
        let dead = keys
            .into_iter()
            .filter(|it| !alive.contains(&number(&it[SINK_COLUMN])));
        for rows in
            Vec::from_iter(dead.map(|it| deletion(it[0].clone(), it[1].clone()))).chunks(10_000)
        {
            self.save_in_outbox(UNNUMBERED, 0, rows).await?;
        }
        Ok(())
    }

    /// Every sink, with its progress if that can be read.
    pub async fn sinks(&self) -> Vec<(Arc<Sink>, Option<SinkProgress>)> {
        let reading = async {
            self.select(&self.outbox_rows(Some((NUMBER_COLUMN, Value::Int(PROGRESS))))?)
                .await
        };
        let rows = timeout(HEALTH_DEADLINE, reading)
            .await
            .ok()
            .and_then(Result::ok);
        let mut known = BTreeMap::from_iter(rows.into_iter().flatten().map(|row| {
            let progress = SinkProgress {
                delivered: number(&row[3]),
                backlog: number(&row[4]),
                gateway: row[5].to_string(),
                error: (!row[6].is_null()).then(|| row[6].to_string()),
            };
            (number(&row[SINK_COLUMN]), progress)
        }));
        (self
            .catalog()
            .sinks
            .values()
            .map(|it| (it.clone(), known.remove(&it.id))))
        .collect()
    }

    /// Returns once a gateway follows the view for `sink`, so that no later change can be missed.
    pub(crate) async fn until_sink_has_begun(&self, sink: &Sink) {
        let waiting = async {
            while let Ok(rows) = self.outbox_rows(Some((SINK_COLUMN, int(sink.id))))
                && self
                    .catalog()
                    .sinks
                    .get(&sink.name)
                    .is_some_and(|it| it.id == sink.id)
                && !self
                    .select(&Selection {
                        limit: Some(1),
                        ..rows
                    })
                    .await
                    .is_ok_and(|it| !it.is_empty())
            {
                sleep(Duration::from_millis(20)).await;
            }
        };
        // The sink exists in any case, and `skewproof.sinks` shows that it has not begun.
        let _ = timeout(LONGEST_START, Box::pin(waiting)).await;
    }

    fn outbox(&self) -> Result<Arc<Stream>, SqlError> {
        self.catalog()
            .stream(OUTBOX)
            .cloned()
            .ok_or_else(|| SqlError::no_relation(OUTBOX))
    }

    /// The rows that have a value in a column, or all.
    fn outbox_rows(&self, having: Option<(usize, Value)>) -> Result<Selection, SqlError> {
        let view = self
            .catalog()
            .view(OUTBOX)
            .cloned()
            .ok_or_else(|| SqlError::no_relation(OUTBOX))?;
        let filter = having.map(|(column, value)| {
            let sides = vec![
                Expr::Column(column, Type::BigInt),
                Expr::Literal(value, Type::BigInt),
            ];
            Expr::test(Operator::Compare(Comparison::Equal), sides)
        });
        Ok(Selection {
            filter,
            ..Selection::all(view)
        })
    }

    /// The columns that a row lacks are NULL.
    async fn save_in_outbox(
        &self,
        producer: Producer,
        sequence: u64,
        rows: &[Row],
    ) -> Result<Receipt, SqlError> {
        let stream = self.outbox()?;
        let columns = stream.columns.iter().enumerate().map(|(at, column)| {
            to_array(
                column.ty,
                rows.iter()
                    .map(|row| row.get(at).cloned().unwrap_or_default()),
            )
        });
        let batch = RecordBatch::try_new(stream.schema(), columns.collect::<Result<_, _>>()?);
        let records = Records {
            stream: stream.id,
            producer,
            sequence,
            skipped: 0,
            batch: batch.map_err(SqlError::internal)?,
        };
        self.save(records).await.map_err(unavailable)
    }
}
