//! Readers: one-off selects, snapshots that may be held for long, and subscriptions.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use skewproof_control::Version;
use skewproof_gateway::Client;
use skewproof_query::{Catalog, Row, Selection, SqlError};
use skewproof_serve::Update;
use skewproof_sql::{Statement, parse};
use tokio::time::sleep;

use super::Clients;
use crate::isolation::COSTLY;
use crate::oracle::Subject;
use crate::verdict::Promise;

/// More than any view here can have of one row.
const MAX_COPIES: i64 = 100_000;

/// `None` for the producers' table.
fn bind(catalog: &Catalog, subject: &Subject) -> Result<Option<Selection>, SqlError> {
    let Subject::View(view, _) = subject else {
        return Ok(None);
    };
    if catalog.view(&view.name).is_none() {
        return Err(SqlError::new("42P01", "the view is not there"));
    }
    match parse(&format!("SUBSCRIBE ({})", subject.sql()))?.pop() {
        Some(Statement::Subscribe(query, _)) => {
            skewproof_sql::plan_selection(catalog, &query).map(Some)
        }
        _ => unreachable!("the statement is a SUBSCRIBE"),
    }
}

impl Clients {
    /// Starts a read every so often, for ever.
    pub async fn keep_reading(self) {
        loop {
            sleep(self.random.millis(20..700)).await;
            let (clients, subject) = (self.clone(), self.any_subject());
            tokio::task::spawn_local(async move {
                let (world, reader) = (&clients.world, clients.clone());
                let subjects = [subject, clients.any_subject(), clients.any_subject()];
                let asked = subjects.clone();
                let read = |client| async move {
                    match reader.random.chance(0.4) {
                        true => reader.select(&client, &asked[0]).await,
                        false => reader.hold_snapshot(&client, &asked).await,
                    }
                };
                if let Some(Err(error)) = world.ask(&world.any_gateway(), read).await {
                    clients.refused(&error, &subjects);
                }
            });
        }
    }

    async fn select(&self, client: &Client, subject: &Subject) -> Result<(), SqlError> {
        if let Some(selection) = bind(&*client.fresh_catalog().await?, subject)? {
            let began = self.oracle.begin();
            let rows = client.select(&selection).await?;
            self.oracle.selected(began, subject, rows);
        }
        Ok(())
    }

    async fn hold_snapshot(&self, client: &Client, subjects: &[Subject]) -> Result<(), SqlError> {
        let longest_pause_ms = self.random.pick(&[1, 1, 300, 5000]);
        (self.read_snapshot(client, subjects, longest_pause_ms).await).map(drop)
    }

    /// Reads each subject at one version, and returns that version.
    pub async fn read_snapshot(
        &self,
        client: &Client,
        subjects: &[Subject],
        longest_pause_ms: u64,
    ) -> Result<Version, SqlError> {
        let began = self.oracle.begin();
        let snapshot = client.snapshot().await?;
        self.oracle.given(began, snapshot.version());
        for subject in subjects {
            sleep(self.random.millis(0..longest_pause_ms)).await;
            let rows = match bind(&snapshot.catalog(), subject)? {
                Some(selection) => snapshot.select(&selection).await?,
                None => snapshot.producers().await?,
            };
            self.oracle.read(subject, snapshot.version(), rows);
        }
        Ok(snapshot.version())
    }

    /// Follows `subject` for ever, on another gateway whenever a subscription ends.
    pub async fn keep_subscribed(self, subject: Subject) {
        let reached = Rc::new(Cell::new(0));
        (self.subscribers.borrow_mut()).push((subject.clone(), reached.clone()));
        while self.is_defined(&subject) {
            let (reader, asked, reached) = (self.clone(), subject.clone(), reached.clone());
            let follow = |client| async move { reader.follow(&client, &asked, &reached).await };
            if let Some(Err(error)) = self.world.ask(&self.world.any_gateway(), follow).await {
                self.refused(&error, std::slice::from_ref(&subject));
            }
            sleep(self.random.millis(10..300)).await;
        }
    }

    async fn follow(
        &self,
        client: &Client,
        subject: &Subject,
        reached: &Cell<Version>,
    ) -> Result<(), SqlError> {
        let began = self.oracle.begin();
        let mut subscription = match bind(&*client.fresh_catalog().await?, subject)? {
            Some(selection) => client.subscribe(selection, "reader").await?,
            None => client.subscribe_producers().await?,
        };
        let (mut copies, mut last) = (BTreeMap::<Row, i64>::new(), 0);
        // Now and then a subscriber leaves, and comes back as a new one.
        while !self.random.chance(0.005) {
            let Update { version, changes } = subscription.next().await?;
            if version <= std::mem::replace(&mut last, version) {
                let evidence = format!("{} did not rise at version {version}", subject.sql());
                self.oracle.verdict.broken(Promise::Forward, evidence);
            }
            self.oracle.given(began, version);
            for (row, change) in changes {
                let copies = copies.entry(row).or_default();
                *copies = copies.saturating_add(change);
            }
            copies.retain(|_, copies| *copies != 0);
            if copies
                .values()
                .any(|copies| !(0..MAX_COPIES).contains(copies))
            {
                let evidence = format!("{} miscounts the copies of a row", subject.sql());
                self.oracle.verdict.broken(Promise::Exact, evidence);
                break;
            }
            let rows = copies.iter();
            let rows = rows.flat_map(|(row, copies)| std::iter::repeat_n(row, *copies as usize));
            self.oracle.read(subject, version, rows.cloned().collect());
            reached.set(version);
            if self.random.chance(0.03) {
                sleep(self.random.millis(0..500)).await;
            }
        }
        Ok(())
    }

    /// A fault may cost a read its answer. Without one, only the DROP of one of its views may.
    pub(super) fn refused(&self, error: &SqlError, subjects: &[Subject]) {
        tracing::debug!("a read failed: {error}");
        self.world.verdict.count("reads that failed", 1);
        let is_costly =
            |it: &Subject| matches!(it, Subject::View(view, _) if view.name.starts_with(COSTLY));
        let is_expected = match error.code.as_str() {
            "42P01" => !subjects.iter().all(|subject| self.is_defined(subject)),
            // A view that has been suspended no longer has its earlier versions.
            "40001" if subjects.iter().any(is_costly) => true,
            "40001" | "57P03" | "XX001" => self.expects_faults,
            // A worker that is left with every cell may be unable to keep the replaced ones for old pins.
            // The tests count these, since an engine that did so freely would otherwise pass.
            "72000" => {
                self.oracle
                    .verdict
                    .count("snapshots given up for memory", 1);
                self.expects_faults
            }
            "53000" | "55000" if error.message.contains(COSTLY) => true,
            // A view lags while the changes of the views that it reads are held up.
            "53000" if self.setup.chains && error.message.contains("is lagging") => {
                self.expects_faults
            }
            "55000" if (self.built_ahead.borrow().iter()).any(|it| error.message.contains(it)) => {
                true
            }
            "53000" | "55000" => self.may_have_lost_data(),
            _ => false,
        };
        if !is_expected {
            self.oracle
                .verdict
                .broken(Promise::Answers, error.to_string());
        }
    }
}
