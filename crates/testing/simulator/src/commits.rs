//! Transactions write to several tables, and make tables again, while clients give up on them at drawn moments.
//!
//! Each writer owns one key, and gives it a greater number in each transaction, through any gateway. So a
//! commit that is torn, lost, or lands over a later one shows in the numbers.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use skewproof_gateway::{Client, OUTCOME_UNKNOWN, Submission, Turns};
use skewproof_query::{Row, Selection, SqlError, Value};
use skewproof_sql::Batches;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

use crate::clients::Clients;
use crate::random::Random;
use crate::verdict::Promise;

/// What each writer's transactions fill, and whether they first make the last of those tables again.
const WRITERS: [(&[&str], bool); 4] = [
    (&["first"], false),
    (&["first", "second"], false),
    (&["second", "third", "first"], false),
    (&["third", "remade"], true),
];

#[derive(Default)]
struct Record {
    acknowledged: i64,
    refused: BTreeSet<i64>,
}

/// Whether a row of `skewproof.producers` is about one of their tables.
pub fn is_of_a_writer(row: &Row) -> bool {
    let mut tables = WRITERS.iter().flat_map(|it| it.0);
    tables.any(|name| row[0] == Value::Text((*name).into()))
}

/// Starts the writers, and a reader for each.
pub fn start(clients: &Clients, duration: Duration, random: &Random) {
    let end = Instant::now() + duration;
    for key in 0..WRITERS.len() {
        let record = Rc::<RefCell<Record>>::default();
        spawn_local(keep_reading(
            clients.clone(),
            key,
            record.clone(),
            random.fork(),
        ));
        spawn_local(keep_writing(
            clients.clone(),
            key,
            record,
            random.fork(),
            end,
        ));
    }
}

async fn write(
    client: &Client,
    key: usize,
    number: i64,
    submission: &Submission,
) -> Result<(), SqlError> {
    let ((tables, remakes), changes) = (WRITERS[key], client.changes("writer", None));
    if let Some(last) = tables.last().filter(|_| remakes) {
        changes
            .define(format!("DROP TABLE IF EXISTS {last}"))
            .await?;
    }
    for name in tables {
        if changes
            .draft_for_writing(name)
            .await?
            .catalog()
            .stream(name)
            .is_none()
        {
            changes
                .define(format!("CREATE TABLE {name} (k INT PRIMARY KEY, n BIGINT)"))
                .await?;
        }
        let draft = changes.draft_for_writing(name).await?;
        let stream = draft
            .catalog()
            .stream(name)
            .ok_or_else(|| SqlError::new("42P01", "it has been dropped"))?;
        let mut batches = Batches::new(stream.clone());
        batches.put(&[0, 1], vec![Value::Int(key as i64), Value::Int(number)])?;
        changes.writer(&draft, stream)?.add(&batches.take()?)?;
    }
    changes
        .commit(submission, &mut Turns::default(), None)
        .await
}

async fn keep_writing(
    clients: Clients,
    key: usize,
    record: Rc<RefCell<Record>>,
    random: Random,
    end: Instant,
) {
    let world = &clients.world;
    for number in (1..).take_while(|_| Instant::now() < end) {
        let patience = match random.chance(0.3) {
            true => random.millis(1..200),
            false => random.millis(500..5000),
        };
        let submission = Submission::default();
        let writing = move |client: Client| async move {
            let given_up = |_| Err(submission.interrupted(SqlError::new("57014", "given up")));
            let writing = Box::pin(write(&client, key, number, &submission));
            timeout(patience, writing).await.unwrap_or_else(given_up)
        };
        match world.ask(&world.any_gateway(), writing).await {
            Some(Ok(())) => {
                record.borrow_mut().acknowledged = number;
                world.verdict.count("commits acknowledged", 1);
            }
            Some(Err(error)) if error.code != OUTCOME_UNKNOWN => {
                record.borrow_mut().refused.insert(number);
                world.verdict.count("commits refused", 1);
            }
            _ => world.verdict.count("commits left in doubt", 1),
        }
        sleep(random.millis(1..300)).await;
    }
}

/// The number that one version has for `key` in each of its tables. It is 0 where there is none.
async fn read(client: Client, key: usize) -> Option<Vec<i64>> {
    let (snapshot, mut numbers) = (client.snapshot().await.ok()?, Vec::new());
    for name in WRITERS[key].0 {
        let rows = match snapshot.catalog().view(name) {
            Some(view) => snapshot.select(&Selection::all(view.clone())).await.ok()?,
            None => Vec::new(),
        };
        let number = |row: &Row| match row[..] {
            [Value::Int(own), Value::Int(number)] if own == key as i64 => Some(number),
            _ => None,
        };
        numbers.push(rows.iter().find_map(number).unwrap_or(0));
    }
    Some(numbers)
}

async fn keep_reading(clients: Clients, key: usize, record: Rc<RefCell<Record>>, random: Random) {
    let world = &clients.world;
    loop {
        sleep(random.millis(1..150)).await;
        let least = record.borrow().acknowledged;
        let gateway = world.any_gateway();
        let reading = world.ask(&gateway, move |client| read(client, key));
        let Some(Some(numbers)) = reading.await else {
            continue;
        };
        let promise = match numbers[0] {
            first if numbers.iter().any(|it| *it != first) => Promise::Exact,
            first if first < least => Promise::Saved,
            first if record.borrow().refused.contains(&first) => Promise::Answers,
            _ => {
                world.verdict.count("commits seen whole", 1);
                continue;
            }
        };
        let evidence = format!("key {key} has {numbers:?} after commit {least}");
        world.verdict.broken(promise, evidence);
    }
}
