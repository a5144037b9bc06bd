//! Keeps each of a sink's Alertmanagers told of the alerts that are firing, and of those that have been resolved.
//!
//! Alertmanager stores no alerts, and takes a repeat for the same alert. So a pager has one desired state, which
//! is [`Told`]. It sends each change of that at once, and repeats it all, dated by Alertmanager's own clock.
//!
//! **Invariant:** no alert is resolved for want of knowledge. While the journal or the view cannot be read, those
//! that were firing are repeated, and an alert about the sink itself fires. A new pager therefore begins with
//! what Alertmanager has from its sink.
//!
//! A gateway that is out of touch, or has yet to catch up, cannot tell what another has said meanwhile. Its pager
//! repeats only what Alertmanager agrees with.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use skewproof_control::Version;
use skewproof_net::lock;
use skewproof_query::{Alerting, Destination, Sink};
use tokio::time::{Instant, sleep};

use super::alerts::Saved;
use super::journal::BATCH_BYTES;
use super::labels::{Pairs, divide, key_of, with_fixed};
use super::runner::Runner;
use super::timing::{Moment, Phase, Terms, Timing};
use super::told::{Alert, Key, Listing, REPEAT_INTERVAL, Told, VALID_MS};
use super::touch::{TOUCH, Touch};
use super::{Receivers, Sinks, Undelivered};

pub const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const LISTING_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A view has fallen behind once its alerts are this much older than they should be.
pub const MAX_LAG: Duration = Duration::from_secs(30);
/// Each check goes through all alerts, so checks come one interval later for each so many.
const ALERTS_IN_CHECK: usize = 5000;
const ALERTS_IN_REQUEST: usize = 256;
const TROUBLE_NAME: &str = "SkewproofAlertsUnreliable";
/// The alert about the sink is in no journal, so it must end by itself if a gateway raises it after its sink has
/// moved. This still leaves a successor the time to raise it again.
const TROUBLE_VALID_MS: i64 = 90_000;

/// What a sink knows of its view.
#[derive(Default)]
pub struct Outlook {
    /// The version up to which it has every change.
    pub reached: Option<Moment>,
    /// The alerts that fire then, with those that have lately been resolved if they were asked for.
    pub alerts: Vec<Saved>,
    /// Whether no others fire.
    pub is_complete: bool,
    /// Why the view's rows may not be all, or not be new.
    pub trouble: Option<String>,
}

/// One Alertmanager, under one definition of the sink.
struct Line<'a> {
    receivers: &'a dyn Receivers,
    sink: &'a Sink,
    rule: &'a Alerting,
    /// By which Alertmanager knows the sink's alerts from others.
    id: &'a str,
    url: &'a str,
}

struct Pager {
    told: Told,
    /// All labels of the alerts that were last firing, by those that come from columns.
    keys: BTreeMap<Arc<str>, Key>,
    /// The last version for which another gateway may have spoken. An earlier one resolves nothing.
    missed: Version,
    /// The last [`Touch::missed`] that has been acted on.
    touch_missed: Version,
    /// When to ask Alertmanager what another gateway has left there, and when that will have expired.
    listing_due: Option<(Instant, Instant)>,
    /// Whether the journal may have resolutions that `told` lacks.
    lacks_resolutions: bool,
    started: Instant,
    /// The newest version known, and since when it has been.
    reached: (Version, Instant),
    /// A time that Alertmanager's clock had passed at some instant.
    clock: Option<(i64, Instant)>,
    /// The alert about the sink, and its last reason.
    trouble: Option<(Timing, Arc<str>)>,
    /// The last [`Outlook::trouble`] that was of a known view.
    last_trouble: Option<Arc<str>>,
}

/// Pages as the sink is defined now, and does nothing while it is paused or of another kind.
pub(super) async fn run(runner: &Runner, sinks: &Sinks) -> Infallible {
    let mut pagers = BTreeMap::<String, Pager>::new();
    loop {
        let (sink, altered) = runner.definition_for_pagers();
        let Some(rule) = sink.destination.alerting().filter(|_| !sink.is_paused) else {
            altered.await;
            continue;
        };
        pagers.retain(|url, _| rule.urls.contains(url));
        for url in &rule.urls {
            pagers.entry(url.clone()).or_insert_with(Pager::new);
        }
        let id = super::id_of(sinks.client.0.control.state().cluster, &sink);
        let line = |url| Line {
            receivers: &*sinks.receivers,
            sink: &sink,
            rule,
            id: &id,
            url,
        };
        let all = (pagers.iter_mut()).map(|(url, it)| it.run(runner, sinks, line(url)));
        tokio::select! {
            biased;
            () = altered => {}
            _ = join_all(all) => {}
        }
    }
}

impl Line<'_> {
    /// All labels of the alert that has `own` from its columns.
    fn labels(&self, own: &str) -> Pairs {
        let mut labels = with_fixed(self.rule, own);
        (labels.entry("alertname".into())).or_insert_with(|| self.sink.name.clone());
        labels
    }

    fn trouble_key(&self) -> Key {
        let mut labels = self.labels("{}");
        labels.insert("alertname".into(), TROUBLE_NAME.into());
        labels.insert("sink".into(), self.sink.name.clone());
        key_of(&labels)
    }

    /// The sink's alerts that Alertmanager has as firing, and perhaps others.
    async fn listing(&self) -> anyhow::Result<Listing> {
        let name = self.labels("{}").remove("alertname").unwrap_or_default();
        let is_fixed = self.rule.label_columns.iter().all(|it| it != "alertname");
        let names = [&*name, TROUBLE_NAME];
        let names = if is_fixed { &names[..] } else { &[] };
        (self.receivers.firing(self.sink, self.id, self.url, names)).await
    }
}

impl Pager {
    fn new() -> Self {
        let mut pager = Self {
            told: Told::default(),
            keys: BTreeMap::new(),
            missed: 0,
            touch_missed: 0,
            listing_due: None,
            lacks_resolutions: true,
            started: Instant::now(),
            reached: (0, Instant::now()),
            clock: None,
            trouble: None,
            last_trouble: None,
        };
        pager.inherit();
        pager
    }

    /// Notes that another gateway may have had the sink.
    fn inherit(&mut self) {
        let (now, valid) = (Instant::now(), Duration::from_millis(VALID_MS as u64));
        (self.listing_due, self.lacks_resolutions) = (Some((now, now + valid)), true);
    }

    async fn run(&mut self, runner: &Runner, sinks: &Sinks, line: Line<'_>) {
        self.keys.clear();
        self.reached.1 = Instant::now();
        loop {
            let head = || sinks.client.0.control.state().head();
            self.adopt(&line, head).await;
            let touch = *lock(&sinks.touch);
            self.note_touch(&touch);
            let outlook = runner.outlook(sinks, line.sink, line.rule, self.lacks_resolutions);
            self.note_outlook(&line, outlook);
            let outcome = self.send(&line, || *lock(&sinks.touch), || sinks.now_ms());
            let failure = outcome.await.err();
            let usual = CHECK_INTERVAL * (1 + self.told.len() / ALERTS_IN_CHECK).min(5) as u32;
            let pause = failure.as_ref().map_or(usual, |_| RETRY_INTERVAL);
            let host = Destination::host_of(line.url);
            runner.note_pager(line.url, failure.map(|it| format!("{host}: {}", it.why())));
            sleep(pause).await;
        }
    }

    fn note_touch(&mut self, touch: &Touch) {
        self.missed = self.missed.max(touch.missed);
        if touch.length().is_some()
            && std::mem::replace(&mut self.touch_missed, touch.missed) != touch.missed
        {
            self.inherit();
        }
    }

    /// Takes on what Alertmanager has from the sink, if another gateway may have left something there.
    async fn adopt(&mut self, line: &Line<'_>, head: impl Fn() -> Version) {
        let now = Instant::now();
        let Some((_, expiry)) = self.listing_due.filter(|(due, _)| *due <= now) else {
            return;
        };
        let Ok(listing) = line.listing().await else {
            let again = Instant::now() + LISTING_RETRY_INTERVAL;
            self.listing_due = (again < expiry).then_some((again, expiry));
            return;
        };
        self.listing_due = None;
        let trouble = line.trouble_key();
        for (labels, annotations) in listing {
            let (key, Some(annotations)) = (key_of(&labels), annotations) else {
                continue;
            };
            if key == trouble && !self.told.is_firing(&key) {
                let mut timing = Timing::default();
                timing.phase = Phase::Firing(0);
                let why = Arc::<str>::from("its journal has yet to be read");
                self.last_trouble.get_or_insert(why.clone());
                self.trouble = Some((timing, why));
            }
            self.missed = self.missed.max(head() + 1);
            self.told.adopt(&key, annotations);
        }
    }

    fn note_outlook(&mut self, line: &Line, outlook: Outlook) {
        // A journal that is being read again shows no trouble, although none may have ended.
        let is_known = outlook.reached.is_some_and(|it| it.version >= self.missed);
        if outlook.trouble.is_some() || is_known {
            self.last_trouble = outlook.trouble.map(Arc::from);
        }
        if let Some(now) = outlook.reached.filter(|it| it.version >= self.reached.0) {
            if now.version > self.reached.0 {
                self.reached = (now.version, Instant::now());
            }
            self.note_alerts(line, outlook.alerts, now, is_known && outlook.is_complete);
        }
        self.note_trouble(line);
        self.told.forget_resolved();
    }

    fn note_alerts(&mut self, line: &Line, alerts: Vec<Saved>, now: Moment, is_complete: bool) {
        let mut earlier = std::mem::take(&mut self.keys);
        for (own, timing, row) in alerts {
            let key = (earlier.remove(&own)).unwrap_or_else(|| key_of(&line.labels(&own)));
            let describe = || divide(&row, line.rule).unwrap_or_default().1;
            if let Phase::Firing(since_ms) = timing.phase {
                self.told.fire(&key, &row, now.ms - since_ms, describe);
                self.keys.insert(own, key);
            } else if is_complete && !self.told.has(&key) {
                self.told.fire(&key, &row, 0, describe);
            }
        }
        if is_complete {
            let trouble = line.trouble_key();
            (self.told).resolve_all_but(&self.keys.values().chain([&trouble]).collect());
            self.lacks_resolutions = false;
        }
    }

    /// The alert about the sink waits and lingers as its others do, but waits no longer than [`MAX_LAG`].
    fn note_trouble(&mut self, line: &Line) {
        let is_stuck = self.reached.1.elapsed() > MAX_LAG;
        let stuck = || is_stuck.then(|| format!("it has not been read for {MAX_LAG:?}").into());
        let (why, elapsed) = (
            self.last_trouble.clone().or_else(stuck),
            self.started.elapsed(),
        );
        let now = Moment {
            version: elapsed.as_micros() as u64 + 1,
            ms: elapsed.as_millis() as i64,
            step_ms: 0,
        };
        let terms = Terms {
            for_ms: line.rule.for_ms.min(MAX_LAG.as_millis() as i64),
            keep_firing_for_ms: line.rule.keep_firing_for_ms,
            ..Terms::default()
        };
        if let Some(why) = &why {
            let new = (Timing::beginning(now), why.clone());
            self.trouble.get_or_insert(new).1 = why.clone();
        }
        let Some((timing, reason)) = &mut self.trouble else {
            return;
        };
        timing.note(why.is_some(), now, &terms);
        match timing.at(now, &terms).is_firing() {
            true => self.told.fire(&line.trouble_key(), reason, 0, || {
                let view = &line.sink.view;
                let summary = format!("Alerts from the view {view} may be missing: {reason}");
                Pairs::from([("summary".into(), summary)])
            }),
            false => self.told.resolve(&line.trouble_key()),
        }
    }

    /// Whether no other gateway can know more than this one.
    fn is_current(&self, touch: &Touch) -> bool {
        // If the view cannot be read here, it cannot be read anywhere.
        (touch.length()).is_some_and(|it| self.reached.0 >= self.missed || it > MAX_LAG)
    }

    /// The alerts that are due, without the repeats that might undo what another gateway has said.
    async fn due(&mut self, line: &Line<'_>, is_current: bool) -> Vec<Key> {
        let (now, trouble) = (Instant::now(), line.trouble_key());
        // Another gateway may have seen the next incident, or raised the alert about the sink while it was cut off.
        let is_blind = self.reached.1.elapsed() > TOUCH;
        let is_risky = |(key, is_repeat): &(Key, bool)| match self.told.is_firing(key) {
            true => *is_repeat && !is_current && *key != trouble,
            false => *is_repeat && (!is_current || is_blind || *key == trouble),
        };
        let mut due = self.told.due(now);
        if due.iter().any(is_risky) {
            let keys = |all: Listing| BTreeSet::from_iter(all.keys().map(key_of));
            let listed = line.listing().await.ok().map(keys);
            // If it cannot be asked, a page too many is the lesser evil.
            let is_disputed = |it: &mut (Key, bool)| {
                let is_listed = listed.as_ref().is_none_or(|all| all.contains(&it.0));
                is_risky(it) && self.told.is_firing(&it.0) != is_listed
            };
            let disputed = Vec::from_iter(due.extract_if(.., is_disputed).map(|it| it.0));
            self.told.put_off(&disputed, now + REPEAT_INTERVAL);
        }
        due.into_iter().map(|(key, _)| key).collect()
    }

    /// Sends the alerts that are due. `own_ms` is the gateway's clock, which serves if Alertmanager gives no date.
    async fn send(
        &mut self,
        line: &Line<'_>,
        touch: impl Fn() -> Touch,
        own_ms: impl Fn() -> i64,
    ) -> Result<(), Undelivered> {
        let was_current = self.is_current(&touch());
        let (due, trouble) = (self.due(line, was_current).await, line.trouble_key());
        let (mut rest, mut most) = (&due[..], ALERTS_IN_REQUEST);
        while !rest.is_empty() && (!was_current || self.is_current(&touch())) {
            let Some((date_ms, heard)) = self.clock else {
                self.post(line, &[], &own_ms).await?;
                continue;
            };
            let (now_ms, mut bytes) = (date_ms + heard.elapsed().as_millis() as i64, 0);
            let fitting = rest.iter().take(most).take_while(|key| {
                let has_room = bytes < BATCH_BYTES;
                bytes += self.told.bytes(key);
                has_room
            });
            let batch = &rest[..fitting.count()];
            let alerts = Vec::from_iter(batch.iter().filter_map(|key| {
                let valid_ms = if *key == trouble {
                    TROUBLE_VALID_MS
                } else {
                    VALID_MS
                };
                self.told.alert(key, now_ms, valid_ms)
            }));
            match self.post(line, &alerts, &own_ms).await {
                Err(failure) if failure.is_refusal() && batch.len() > 1 => most = batch.len() / 2,
                Err(failure) if failure.is_refusal() => {
                    // The others go first next time.
                    self.told.put_off(batch, Instant::now());
                    return Err(failure);
                }
                Err(failure) => return Err(failure),
                Ok(date_ms) => {
                    self.told.put_off(batch, Instant::now() + REPEAT_INTERVAL);
                    if date_ms > now_ms + TROUBLE_VALID_MS / 2 {
                        // Its clock has jumped, or this machine has slept, so they may have come too late.
                        self.told.repeat_all(Instant::now());
                    }
                    rest = &rest[batch.len()..];
                }
            }
        }
        Ok(())
    }

    /// Returns the date of the answer.
    async fn post(
        &mut self,
        line: &Line<'_>,
        alerts: &[Alert],
        own_ms: impl Fn() -> i64,
    ) -> Result<i64, Undelivered> {
        let outcome = (line.receivers.page(line.sink, line.id, line.url, alerts)).await;
        let date_ms = match outcome {
            Ok(date_ms) => date_ms.unwrap_or_else(own_ms),
            // A proxy may object to an empty list.
            Err(failure) if failure.is_refusal() && alerts.is_empty() => own_ms(),
            Err(failure) => {
                if !failure.is_refusal() {
                    // It may have been restarted, and have none of them.
                    self.told.repeat_all(Instant::now());
                }
                return Err(failure);
            }
        };
        self.clock = Some((date_ms, Instant::now()));
        Ok(date_ms)
    }
}

#[cfg(test)]
#[path = "pager_tests.rs"]
mod tests;
