//! What a sink does because it pages: it keeps its rule and its holds in its journal, and answers its pagers.
//!
//! # Holds
//!
//! After an outage, `now()` has moved on before the senders' backlog has arrived. A view that follows the clock is
//! then exact, and yet shows every rate as gone and every host as silent. Nothing says when the senders have caught
//! up, so its alerts are held for about as long as the outage, within [`HOLD_MS`].

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use skewproof_control::{ControlState, Upstream, Version};
use skewproof_net::lock;
use skewproof_query::{Alerting, Sink};
use tokio::sync::futures::Notified;
use tokio::time::{Instant, sleep};

use super::{Runner, State};
use crate::sinks::Sinks;
use crate::sinks::alerts::Alerts;
use crate::sinks::pager::{CHECK_INTERVAL, MAX_LAG, Outlook};
use crate::sinks::records::Record;
use crate::sinks::timing::Moment;

/// A sink that has not looked at the cluster for longer, by its own clock or the versions', has seen an outage.
const OUTAGE_MS: i64 = 5_000;
/// By default, Prometheus tries again within 5 s, and the Collector within 45 s.
const HOLD_MS: (i64, i64) = (15_000, 60_000);

/// Outages that follow one another can hold the alerts for longer, which raises the alert about the sink.
const LONGEST_QUIET_HOLD: Duration = Duration::from_secs(120);

/// The cluster's times when a sink last looked.
#[derive(Clone, Copy)]
pub struct Look {
    time_ms: i64,
    running_ms: i64,
    at: Instant,
}

impl Look {
    /// That of the gateway which saved `version`. One that has left the trail is long ago.
    pub fn at_version(control: &ControlState, version: Version) -> Self {
        let (time_micros, running_micros) = control.times_at(version).unwrap_or_default();
        Self {
            time_ms: time_micros / 1000,
            running_ms: running_micros / 1000,
            at: Instant::now(),
        }
    }
}

/// The running time of `version`, if the trail has it.
pub fn moment_of(control: &ControlState, version: Version) -> Option<Moment> {
    let ms_of = |version| Some(control.times_at(version)?.1 / 1000);
    let ms = ms_of(version)?;
    let step_ms = ms_of(version.saturating_sub(1)).map_or(0, |before| ms - before);
    Some(Moment {
        version,
        ms,
        step_ms,
    })
}

impl State {
    /// The last version of which the journal has every change, if its time is known.
    fn saved(&self, control: &ControlState) -> Option<Moment> {
        let feed = self.feed.upgrade().filter(|_| !self.journal.is_in_gap)?;
        moment_of(control, feed.reached().0)
    }

    /// Its alerts, and the version by which to judge them.
    ///
    /// An earlier gateway may have got further than the journal shows, and resolved an alert. So nothing is
    /// judged until this one has passed the version at which it began, or has failed to.
    fn alerts(&self, control: &ControlState, rule: &Alerting) -> Option<(&Alerts, Moment)> {
        let alerts = self.journal.alerts.as_ref().filter(|it| it.go_by(rule))?;
        let ((first, began), saved) = (self.began?, self.saved(control));
        let is_settled = saved.is_some_and(|it| it.version >= first);
        (is_settled || self.journal.is_in_gap || began.elapsed() > MAX_LAG)
            .then_some((alerts, saved.unwrap_or(alerts.last_whole())))
    }

    /// Notes that a hold is due if there has been an outage since the last call.
    fn look(&mut self, control: &ControlState, sink: &Sink) {
        let now = Look {
            time_ms: control.time_micros() / 1000,
            running_ms: control.clock_micros / 1000,
            at: Instant::now(),
        };
        let Some(last) = self.look.replace(now) else {
            return;
        };
        let unseen_ms = (now.at - last.at).as_millis() as i64;
        let outage_ms = unseen_ms.max(now.time_ms - last.time_ms);
        let follows_time = || {
            let source = control.sink_source(sink, Version::MAX);
            source.is_some_and(|it| {
                Upstream::of_rows(it.rows.view.id, &control.layout).follows_time()
            })
        };
        if outage_ms > OUTAGE_MS && follows_time() {
            // A gateway that has just woken still has an old state.
            let running_ms = now.running_ms.max(last.running_ms + unseen_ms);
            let until_ms = running_ms + outage_ms.clamp(HOLD_MS.0, HOLD_MS.1);
            self.hold_until_ms = self.hold_until_ms.max(Some(until_ms));
        }
    }

    /// Whether the journal lacks the sink's rule, or a hold.
    fn is_paging_outdated(&mut self, control: &ControlState, sink: &Sink) -> bool {
        match (&self.journal.alerts, sink.destination.alerting()) {
            (Some(alerts), Some(rule)) if alerts.go_by(rule) => {
                self.look(control, sink);
                self.hold_until_ms.is_some()
            }
            (None, None) => false,
            _ => true,
        }
    }

    /// The records for the next of those.
    fn records_for_paging(&mut self, control: &ControlState, sink: &Sink) -> Vec<Record> {
        let (journal, rule) = (&self.journal, sink.destination.alerting());
        let recorded = journal.alerts.as_ref().filter(|it| it.paging().is_some());
        let whole = (self.saved(control).or(recorded.map(Alerts::last_whole))).unwrap_or(Moment {
            version: journal.version.saturating_sub(1),
            ms: control.clock_micros / 1000,
            step_ms: 0,
        });
        if recorded.zip(rule).is_some_and(|(it, rule)| it.go_by(rule)) {
            let until_ms = self.hold_until_ms;
            return Vec::from_iter(until_ms.map(|it| journal.record_for_hold(whole, it)));
        }
        let shift_ms = (control.clock_micros - control.next_time_micros()) / 1000;
        journal.records_for_rule(rule, whole, shift_ms)
    }
}

impl Runner {
    /// The sink as it is defined now, and a future that ends when that changes.
    pub(in crate::sinks) fn definition_for_pagers(&self) -> (Arc<Sink>, Notified<'_>) {
        lock(&self.pager_errors).clear();
        self.to_report.notify_one();
        (lock(&self.defined).clone(), self.to_page.notified())
    }

    pub(in crate::sinks) fn outlook(
        &self,
        sinks: &Sinks,
        sink: &Sink,
        rule: &Alerting,
        with_resolved: bool,
    ) -> Outlook {
        let (control, mut state) = (sinks.client.0.control.state(), lock(&self.state));
        state.look(&control, sink);
        let known = state.alerts(&control, rule);
        let of_view = control.catalog.view(&sink.view).and_then(|view| {
            let unreadable = crate::readable(&control, view).err().map(|it| it.message);
            unreadable.or_else(|| rule.missing_label(&view.columns))
        });
        let is_behind = known.is_some_and(|(_, now)| {
            control.clock_micros / 1000 - now.ms > MAX_LAG.as_millis() as i64
        });
        let judged =
            known.filter(|(it, now)| state.hold_until_ms.is_none() && !it.await_input(*now));
        let mut held_since = lock(&self.held_since);
        if known.is_some() {
            *held_since = judged
                .is_none()
                .then(|| held_since.unwrap_or_else(Instant::now));
        }
        let is_held = held_since.is_some_and(|it| it.elapsed() > LONGEST_QUIET_HOLD);
        let is_failing = state.journal.is_failing;
        Outlook {
            reached: known.map(|(_, now)| now),
            alerts: (judged
                .into_iter()
                .flat_map(|(it, now)| it.at(now, with_resolved)))
            .collect(),
            is_complete: judged.is_some() && state.saved(&control).is_some(),
            trouble: (of_view.or_else(|| state.view_error.clone()))
                .or_else(|| state.failure.as_deref().map(String::from))
                .or_else(|| is_failing.then(|| "some of its rows fail".into()))
                .or_else(|| is_held.then(|| "one outage has followed another".into()))
                .or_else(|| is_behind.then(|| format!("it is over {MAX_LAG:?} behind"))),
        }
    }

    /// Notes what is wrong with the Alertmanager at `url`, if anything.
    pub(in crate::sinks) fn note_pager(&self, url: &str, error: Option<String>) {
        let mut errors = lock(&self.pager_errors);
        let earlier = match error.clone() {
            Some(error) => errors.insert(url.into(), error),
            None => errors.remove(url),
        };
        if earlier != error {
            self.to_report.notify_one();
        }
    }

    /// Takes the place of delivery. The alerts have taken in each change, so none need wait in the backlog.
    pub(super) async fn pass_over_changes(&self) -> Infallible {
        loop {
            {
                let journal = &mut lock(&self.state).journal;
                journal.confirm(journal.backlog() as usize);
            }
            self.to_save.notify_one();
            self.to_report.notify_one();
            self.to_deliver.notified().await;
        }
    }

    /// Gives the journal the sink's present rule and any hold that is due. Changes must wait for that.
    pub(super) async fn record_paging(&self, sinks: &Sinks) -> Result<()> {
        let now = || (sinks.client.0.control.state(), lock(&self.defined).clone());
        while {
            let (control, sink) = now();
            lock(&self.state).is_paging_outdated(&control, &sink)
        } {
            let turn = self.turn.lock().await;
            let (control, sink) = now();
            let records = lock(&self.state).records_for_paging(&control, &sink);
            self.append(sinks, turn, records).await?;
            let State {
                journal,
                hold_until_ms,
                ..
            } = &mut *lock(&self.state);
            let is_held = |ms| journal.alerts.iter().any(|it| it.is_held_until(ms));
            hold_until_ms.take_if(|it| is_held(*it));
        }
        Ok(())
    }

    /// The same, while no changes come.
    pub(super) async fn keep_paging_recorded(&self, sinks: &Sinks) -> Result<Infallible> {
        loop {
            self.record_paging(sinks).await?;
            sleep(CHECK_INTERVAL).await;
        }
    }
}
