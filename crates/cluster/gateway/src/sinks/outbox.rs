//! Reads and writes the table in which sinks keep their journals. `journal.rs` says what is in those.
//!
//! A sink has a row for each record of its journal, numbered from 0, one for the journal's end, and one for its progress.
//! A record's number gives its sequence numbers as input. So if two gateways write the same one, the log keeps the first,
//! and the other finds its own counted as a repeat.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use skewproof_control::{ControlState, Footstep};
use skewproof_input::{Producer, Receipt, Records, Refusal};
use skewproof_query::{
    Comparison, Expr, OUTBOX, Operator, Row, Selection, Sink, SqlError, Stream, Type, Value,
    to_array,
};
use tokio::time::timeout;

use crate::{Client, unavailable};

/// The number of the row that has a sink's progress.
const PROGRESS: i64 = -1;
/// The same for the row that is saved with each record, and says that the journal ends there.
const END: i64 = -2;
const SINK_COLUMN: usize = 0;
const NUMBER_COLUMN: usize = 1;
/// No user's name can be this.
pub(super) const USER: &str = "sinks#";
/// No gateway's name gives this slot.
const UNNUMBERED: Producer = Producer::Unnumbered { slot: 200 };
/// A sink is failing once it has yet to save a version that is this old.
const MAX_LAG_MICROS: i64 = 30_000_000;
const HEALTH_DEADLINE: Duration = Duration::from_secs(2);

/// What a sink's gateway last said of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SinkProgress {
    /// How many changes the receiver has confirmed, which is the sequence number of the next.
    pub delivered: u64,
    /// How many more are in the journal.
    pub backlog: u64,
    /// How many gaps the journal has had.
    pub gaps: u64,
    /// The version up to which the journal is known to be complete.
    pub version: u64,
    /// Whether its view is prompt. If not, the versions that may change it must be full.
    pub is_prompt: bool,
    /// That gateway's name, unless none has said anything yet.
    pub gateway: Option<String>,
    /// Why the sink is failing, if it is.
    pub error: Option<String>,
}

/// Whether the sinks' journals are in `stream`.
pub(crate) fn is_outbox(state: &ControlState, stream: &Stream) -> bool {
    stream.name == OUTBOX && !state.catalog.sinks.is_empty()
}

/// Refuses records for the outbox that no sink has written.
pub(crate) fn check_writer(
    state: &ControlState,
    stream: &Stream,
    producer: &Producer,
) -> Result<(), Refusal> {
    let is_sink = || *producer == UNNUMBERED || producer.user().is_some_and(|it| **it == *USER);
    match !is_outbox(state, stream) || is_sink() {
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

fn progress_in(row: &Row) -> SinkProgress {
    let text = |value: &Value| (!value.is_null()).then(|| value.to_string());
    SinkProgress {
        delivered: number(&row[3]),
        backlog: number(&row[4]),
        gateway: text(&row[5]),
        error: text(&row[6]),
        gaps: number(&row[7]),
        ..SinkProgress::default()
    }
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
    /// A sink's records by their numbers, and its progress. It has all that any gateway
    /// had saved before the call.
    pub(super) async fn read_journal(
        &self,
        sink: u64,
    ) -> Result<(BTreeMap<u64, String>, SinkProgress), SqlError> {
        self.until_all_visible(&*self.outbox()?, [UNNUMBERED].into_iter())
            .await?;
        let (mut records, mut progress) = (BTreeMap::new(), SinkProgress::default());
        for row in self
            .select(&self.outbox_rows(Some((SINK_COLUMN, int(sink))))?)
            .await?
        {
            match row[NUMBER_COLUMN] {
                Value::Int(PROGRESS) => progress = progress_in(&row),
                Value::Int(END) => {}
                ref at => drop(records.insert(number(at), row[2].to_string())),
            }
        }
        Ok((records, progress))
    }

    /// Saves a sink's record. It is a repeat unless it is the first with that number.
    pub(super) async fn extend_journal(
        &self,
        sink: u64,
        number: u64,
        body: &str,
    ) -> Result<Receipt, SqlError> {
        let producer = Producer::Client {
            user: USER.into(),
            name: sink.to_string().into(),
        };
        let end = vec![int(sink), Value::Int(END), Value::Null, int(number + 1)];
        let rows = [vec![int(sink), int(number), body.into()], end];
        self.save_in_outbox(producer, 2 * number, &rows).await
    }

    /// The number of the next record of each sink's journal, unless that is empty.
    pub(super) async fn journal_ends(&self) -> Result<BTreeMap<u64, u64>, SqlError> {
        let rows = self
            .select(&self.outbox_rows(Some((NUMBER_COLUMN, Value::Int(END))))?)
            .await?;
        Ok(rows
            .iter()
            .map(|row| (number(&row[SINK_COLUMN]), number(&row[3])))
            .collect())
    }

    /// Saves a sink's progress, and deletes its `spent` records.
    pub(super) async fn note_progress(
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
            progress.gateway.as_deref().map_or(Value::Null, Value::from),
            progress.error.as_deref().map_or(Value::Null, Value::from),
            int(progress.gaps),
        ]);
        self.save_in_outbox(UNNUMBERED, 0, &rows).await.map(drop)
    }

    /// Deletes the rows of the sinks that have been dropped.
    pub(super) async fn sweep_outbox(&self) -> Result<(), SqlError> {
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

    /// What was last said of each sink.
    pub(super) async fn saved_progress(&self) -> Result<BTreeMap<u64, SinkProgress>, SqlError> {
        let rows = self.outbox_rows(Some((NUMBER_COLUMN, Value::Int(PROGRESS))))?;
        let said = |row: Row| (number(&row[SINK_COLUMN]), progress_in(&row));
        Ok(self.select(&rows).await?.into_iter().map(said).collect())
    }

    /// Every sink, with its progress if that can be read.
    pub async fn sinks(&self) -> Vec<(Arc<Sink>, Option<SinkProgress>)> {
        let known = timeout(HEALTH_DEADLINE, self.saved_progress()).await;
        let mut known = known.ok().and_then(Result::ok);
        let state = self.0.control.state();
        let mut progress = |sink: &Sink| {
            let said = known.as_mut()?.remove(&sink.id).unwrap_or_default();
            let (view, version) = (
                state.catalog.view(&sink.view)?,
                state.sink_version(sink.id)?,
            );
            let is_recent =
                |it: &Arc<Footstep>| state.time_micros() - it.time_micros < MAX_LAG_MICROS;
            let is_late =
                version < state.head() && !state.footstep(version + 1).is_some_and(is_recent);
            let unreadable = crate::readable(&state, view).err().map(|it| it.message);
            let late = is_late.then(|| "it has yet to save changes that are over 30 s old".into());
            let paused = sink
                .is_paused
                .then(|| "it waits for ALTER SINK ... RESUME".into());
            Some(SinkProgress {
                version,
                is_prompt: state.layout.is_prompt(state.provider(view.id)?.view.id),
                error: paused.or(said.error).or(unreadable).or(late),
                ..said
            })
        };
        let sinks = state.catalog.sinks.values();
        sinks.map(|it| (it.clone(), progress(it))).collect()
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
