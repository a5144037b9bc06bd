//! What a sink does because it pages: it keeps its rule and its holds in its journal, and answers its pagers.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use skewproof_control::{ControlState, Version};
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

/// Alerts that are held for longer raise the alert about the sink.
const LONGEST_QUIET_HOLD: Duration = Duration::from_secs(120);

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

    /// Whether the journal lacks a hold that is due now.
    fn lacks_hold(&mut self, sinks: &Sinks, control: &ControlState, sink: &Sink) -> bool {
        (self.outages).look(control, sink, *lock(&sinks.lost_gateway_at));
        (self.outages).await_backlog(control, sink, &lock(&sinks.late_samples));
        (self.journal.alerts.iter()).any(|it| !it.is_held_until(self.outages.until_ms))
    }

    /// Whether the journal lacks the sink's rule, or a hold.
    fn is_paging_outdated(&mut self, sinks: &Sinks, control: &ControlState, sink: &Sink) -> bool {
        match (&self.journal.alerts, sink.destination.alerting()) {
            (Some(alerts), Some(rule)) if alerts.go_by(rule) => {
                self.lacks_hold(sinks, control, sink)
            }
            (None, None) => false,
            _ => true,
        }
    }

    /// The records for the next of those.
    fn records_for_paging(&self, control: &ControlState, sink: &Sink) -> Vec<Record> {
        let (journal, rule) = (&self.journal, sink.destination.alerting());
        let recorded = journal.alerts.as_ref().filter(|it| it.paging().is_some());
        let whole = (self.saved(control).or(recorded.map(Alerts::last_whole))).unwrap_or(Moment {
            version: journal.version.saturating_sub(1),
            ms: control.clock_micros / 1000,
            step_ms: 0,
        });
        if recorded.zip(rule).is_some_and(|(it, rule)| it.go_by(rule)) {
            return vec![journal.record_for_hold(whole, self.outages.until_ms)];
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
        let lacks_hold = state.lacks_hold(sinks, &control, sink);
        let known = state.alerts(&control, rule);
        let of_view = control.catalog.view(&sink.view).and_then(|view| {
            let unreadable = crate::readable(&control, view).err().map(|it| it.message);
            unreadable.or_else(|| rule.missing_label(&view.columns))
        });
        let is_behind = known.is_some_and(|(_, now)| {
            control.clock_micros / 1000 - now.ms > MAX_LAG.as_millis() as i64
        });
        let judged = known.filter(|(it, now)| !lacks_hold && !it.await_input(*now));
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
                .or_else(|| is_held.then(|| "its input may be late, after an outage".into()))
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
            lock(&self.state).is_paging_outdated(sinks, &control, &sink)
        } {
            let turn = self.turn.lock().await;
            let (control, sink) = now();
            let records = lock(&self.state).records_for_paging(&control, &sink);
            self.append(sinks, turn, records).await?;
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
