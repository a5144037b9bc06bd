//! What the pagers of a sink ask of it.

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Result, ensure};
use skewproof_control::ControlState;
use skewproof_net::lock;
use skewproof_query::{Alerting, Sink};
use tokio::sync::futures::Notified;

use super::{Runner, State};
use crate::sinks::Sinks;
use crate::sinks::alerts::{Alerts, Moment};
use crate::sinks::pager::{MAX_LAG, Outlook};

impl State {
    /// Its alerts, and the version by which to judge them.
    ///
    /// An earlier gateway may have got further than the journal shows, and resolved an alert. So nothing is
    /// judged until this one has passed the version at which it began, or has failed to.
    fn alerts(&self, control: &ControlState, rule: &Alerting) -> Option<(&Alerts, Moment)> {
        let alerts = self.journal.alerts.as_ref().filter(|it| it.rule == *rule)?;
        let ((first, began), last) = (self.began?, self.journal.moment());
        let saved = (self.feed.upgrade()).and_then(|it| control.footstep(it.reached().0));
        let saved = saved.filter(|_| !self.is_in_gap).map(|it| Moment {
            version: it.version,
            ms: it.time_micros / 1000,
        });
        let is_settled = saved.is_some_and(|it| it.version >= first);
        (is_settled || self.is_in_gap || began.elapsed() > MAX_LAG)
            .then_some((alerts, saved.unwrap_or(last)))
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
        is_new: bool,
    ) -> Outlook {
        let (control, state) = (sinks.client.0.control.state(), lock(&self.state));
        let known = state.alerts(&control, rule);
        let of_view = control.catalog.view(&sink.view).and_then(|view| {
            let unreadable = crate::readable(&control, view).err().map(|it| it.message);
            unreadable.or_else(|| rule.missing_label(&view.columns))
        });
        let is_behind = known.is_some_and(|(_, now)| {
            control.time_micros() / 1000 - now.ms > MAX_LAG.as_millis() as i64
        });
        let inherited = known.filter(|_| is_new).into_iter();
        Outlook {
            inherited: inherited
                .flat_map(|(it, now)| it.perhaps_told(now))
                .collect(),
            known: known.map(|(alerts, now)| (now, alerts.firing(now).collect())),
            trouble: (of_view.or_else(|| state.view_error.clone()))
                .or_else(|| state.failure.as_deref().map(String::from))
                .or_else(|| {
                    state
                        .journal
                        .is_failing
                        .then(|| "some of its rows fail".into())
                })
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

    /// Fails if the journal's alerts were made for another definition than `sink`.
    pub(super) fn check_rule(&self, sink: &Sink) -> Result<()> {
        let state = lock(&self.state);
        let rule = state.journal.alerts.as_ref().map(|it| &it.rule);
        ensure!(
            rule == sink.destination.alerting(),
            "its alerts have been altered"
        );
        Ok(())
    }
}
