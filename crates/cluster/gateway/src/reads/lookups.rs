//! Reads single rows together.
//!
//! Nearly all that a read of one row costs is spent on getting it to a worker and back. So while one
//! batch is under way, the reads that come gather in the next, and its first reader then reads
//! all their keys as one list. The version is chosen after the last has joined, and so suits them all.
//!
//! If a batch fails or is slow, each of its readers reads by itself. So none is given another's error,
//! or waits long for a worker that it does not need.

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use skewproof_control::ViewId;
use skewproof_hash::Map;
use skewproof_net::lock;
use skewproof_query::{Expr, Operator, Row, Selection, Shape, Type, Value};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::Poll;
use crate::{Cost, Fetched, Read};

const MAX_KEYS: usize = 128;
/// How long a batch waits for the one before it, and for its own rows.
const LONGEST_GATHERING: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_millis(250);

/// The values that a reader gives the key columns, and where its answer goes.
type Member = (Row, oneshot::Sender<Fetched>);

/// The readers of the same columns of one view.
struct Batch {
    outputs: Vec<Expr>,
    /// Is held by the batch like it that is under way.
    turn: Arc<tokio::sync::Mutex<()>>,
    /// `None` once it has set off.
    members: Mutex<Option<Vec<Member>>>,
}

#[derive(Default)]
pub struct Lookups(Mutex<Map<ViewId, Vec<Weak<Batch>>>>);

impl Lookups {
    /// The rows of `asked`, if it names one group and its batch is read in time.
    pub(super) async fn read(&self, poll: Poll<'_>, asked: &Selection) -> Option<Fetched> {
        let (columns, key) = key_of(asked)?;
        let (sender, answer) = oneshot::channel();
        if let Some(batch) = self.join(asked, (key, sender)) {
            let _turn = timeout(LONGEST_GATHERING, batch.turn.lock()).await;
            let members = lock(&batch.members).take()?;
            let reading = Box::pin(read_for(members, poll, asked, columns));
            timeout(PATIENCE, reading).await.ok()??;
        }
        answer.await.ok()
    }

    /// Returns the batch if it is new, and so is the caller's to read.
    fn join(&self, asked: &Selection, member: Member) -> Option<Arc<Batch>> {
        let mut all = lock(&self.0);
        let batches = all.entry(asked.view.id).or_default();
        let alike =
            (batches.iter().rev().filter_map(Weak::upgrade)).find(|it| it.outputs == asked.outputs);
        if let Some(batch) = &alike
            && let Some(members) = lock(&batch.members)
                .as_mut()
                .filter(|it| it.len() < MAX_KEYS)
        {
            members.push(member);
            return None;
        }
        let batch = Arc::new(Batch {
            outputs: asked.outputs.clone(),
            turn: alike.map(|it| it.turn.clone()).unwrap_or_default(),
            members: Mutex::new(Some(vec![member])),
        });
        batches.retain(|it| it.strong_count() > 0);
        batches.push(Arc::downgrade(&batch));
        Some(batch)
    }

    pub fn sweep(&self) {
        lock(&self.0).retain(|_, batches| batches.iter().any(|it| it.strong_count() > 0));
    }
}

/// For each of the view's keys, the first column that shows it and the value that the filter gives
/// it, if the filter says no more than that and the outputs are plain columns.
fn key_of(asked: &Selection) -> Option<(Vec<Expr>, Row)> {
    let (view, conditions) = (&*asked.view, asked.filter.as_ref()?.conjuncts());
    let is_plain = view.shape == Shape::Grouped
        && view.keys.len() == view.group_keys
        && conditions.len() == view.group_keys
        && (asked.order.is_empty() && asked.limit != Some(0) && asked.offset == 0)
        && asked.outputs.iter().all(|it| it.as_column().is_some());
    let fixed = |key: usize| {
        let at = (view.outputs.iter()).position(|it| it.as_column() == Some(key))?;
        let mut equalities = conditions.iter().filter_map(Expr::as_equality);
        let (_, value) = equalities.find(|(column, _)| *column == at)?;
        Some((Expr::Column(at, view.columns[at].ty), value.clone()))
    };
    is_plain.then(|| (0..view.group_keys).map(fixed).collect())?
}

/// Reads like `asked` for each member, and sends each its row.
async fn read_for(
    members: Vec<Member>,
    poll: Poll<'_>,
    asked: &Selection,
    columns: Vec<Expr>,
) -> Option<()> {
    let call = |operator, args| Expr::Call(operator, args, Type::Boolean);
    let is_in = |column: &Expr, values: &mut dyn Iterator<Item = &Value>| {
        let items = values.map(|it| Expr::Literal(it.clone(), column.ty()));
        call(
            Operator::In,
            [column.clone()].into_iter().chain(items).collect(),
        )
    };
    let is_key = |(key, _): &Member| {
        let tests =
            (columns.iter().zip(key)).map(|(it, value)| is_in(it, &mut [value].into_iter()));
        call(Operator::And, tests.collect())
    };
    let mut all = Selection {
        filter: Some(match &columns[..] {
            [only] => is_in(only, &mut members.iter().flat_map(|(key, _)| key)),
            _ => call(Operator::Or, members.iter().map(is_key).collect()),
        }),
        limit: None,
        ..asked.clone()
    };
    let shown = columns.iter().filter_map(Expr::as_column);
    (all.columns).extend(shown.map(|at| asked.view.columns[at].clone()));
    all.outputs.extend(columns);
    let fetched = poll.client.read_newest(Read::Rows(&all), None).await.ok()?;
    let cost = Cost {
        rows: fetched.cost.rows / members.len() as u64,
        ..fetched.cost
    };
    for (key, sender) in members {
        let rows = fetched
            .rows
            .iter()
            .map(|it| it.split_at(asked.outputs.len()));
        let own = rows
            .filter(|(_, its)| **its == *key)
            .map(|(row, _)| row.to_vec());
        let answer = poll.fetched(fetched.version, own.collect());
        // Larger rows must count against the gateway's limit, as those of a read by itself do.
        if super::results::is_small(&answer.rows) {
            let _ = sender.send(Fetched { cost, ..answer });
        }
    }
    Some(())
}
