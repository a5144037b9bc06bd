//! Keeps each of a sink's Alertmanagers told of the alerts that are firing.
//!
//! Alertmanager stores no alerts, and takes a repeat for the same alert. So each is sent when it fires, again
//! every [`REPEAT_INTERVAL`], and once more when it is resolved.
//!
//! **Invariant:** no alert is resolved for want of knowledge. While the journal or the view cannot be read, those
//! that were firing are repeated, and an alert about the sink itself fires.
//!
//! A gateway that is cut off cannot tell whether another has taken its sink over and resolved an alert. So a
//! pager that is not *in touch* repeats only those that Alertmanager still has.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use skewproof_control::Version;
use skewproof_query::{Alerting, Destination, Sink};
use tokio::time::{Instant, sleep};

use super::Sinks;
use super::alerts::{Moment, Pairs, Saved, Timing, VALID_MS, divide};
use super::runner::Runner;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const REPEAT_INTERVAL: Duration = Duration::from_secs(15);
/// A view has fallen behind once its alerts are this much older than they should be.
pub const MAX_LAG: Duration = Duration::from_secs(30);
/// A pager is in touch once new versions have come for this long, and never further apart.
const TOUCH: Duration = Duration::from_secs(2);
/// Each check goes through all alerts, so checks come one interval later for each so many.
const ALERTS_IN_CHECK: usize = 5000;
/// A pager sets its clock by Alertmanager's once they are further apart than this.
const TOLERATED_SKEW_MS: i64 = 10_000;
const ALERTS_IN_REQUEST: usize = 256;
const TROUBLE_NAME: &str = "SkewproofAlertsUnreliable";
/// The alert about the sink is in no journal, so it must end by itself if a gateway raises it after its sink has
/// moved. This still leaves a successor the time to raise it again.
const TROUBLE_VALID_MS: i64 = 90_000;

/// One alert as Alertmanager takes it.
#[derive(Clone, Debug)]
pub struct Alert {
    /// What tells it from all others.
    pub labels: Pairs,
    /// What else is known of it.
    pub annotations: Pairs,
    /// When it fired, in milliseconds since 1970.
    pub starts_ms: i64,
    /// When it was resolved, or else when it will be unless it is sent again.
    pub ends_ms: i64,
}

/// What a sink knows of its view.
pub struct Outlook {
    /// The version up to which it has every change, and the alerts that fire then.
    pub known: Option<(Moment, Vec<Saved>)>,
    /// For a new pager, those too that an earlier one may have left firing.
    pub inherited: Vec<Saved>,
    /// Why those may not be all.
    pub trouble: Option<String>,
}

/// An alert that an Alertmanager may have as firing.
struct Told {
    row: Arc<str>,
    alert: Alert,
    is_firing: bool,
    /// Whether Alertmanager has confirmed `is_firing`.
    is_confirmed: bool,
    due: Instant,
    /// For how long Alertmanager keeps it firing without a repeat.
    valid_ms: i64,
}

/// What one Alertmanager has been told.
struct Pager {
    /// By the labels that all alerts had then, and by their own. The alert about the sink has none of its own.
    told: BTreeMap<(Arc<str>, Option<Arc<str>>), Told>,
    is_new: bool,
    /// Whether an earlier pager may have left the alert about the sink firing.
    may_inherit_trouble: bool,
    started: Instant,
    /// The newest version known, and since when it has been.
    reached: (Moment, Instant),
    /// The same for the cluster's newest version, which goes on while the view cannot be read.
    heard: (Version, Instant),
    in_touch_from: Instant,
    /// A time by Alertmanager's clock, which decides when an alert ends, and when that was. At first it is a guess.
    clock: (i64, Instant),
    trouble: Option<(Timing, String)>,
    /// The last [`Outlook::trouble`] that was of a known view.
    last_trouble: Option<String>,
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
            pagers
                .entry(url.clone())
                .or_insert_with(|| Pager::new(sinks.now_ms()));
        }
        let all = (pagers.iter_mut()).map(|(url, it)| it.run(runner, sinks, &sink, rule, url));
        tokio::select! {
            biased;
            () = altered => {}
            _ = join_all(all) => {}
        }
    }
}

impl Pager {
    fn new(now_ms: i64) -> Self {
        Self {
            told: BTreeMap::new(),
            is_new: true,
            may_inherit_trouble: true,
            started: Instant::now(),
            reached: (Moment::default(), Instant::now()),
            heard: (0, Instant::now()),
            in_touch_from: Instant::now(),
            clock: (now_ms, Instant::now()),
            trouble: None,
            last_trouble: None,
        }
    }

    async fn run(
        &mut self,
        runner: &Runner,
        sinks: &Sinks,
        sink: &Sink,
        rule: &Alerting,
        url: &str,
    ) {
        let mut common = Pairs::from([("alertname".into(), sink.name.clone())]);
        common.extend(rule.fixed_labels.iter().cloned());
        let tag = Arc::from(format!("{common:?}"));
        self.reached.1 = Instant::now();
        loop {
            let outlook = runner.outlook(sinks, sink, rule, self.is_new);
            let Outlook {
                known,
                inherited,
                trouble,
            } = outlook;
            // A journal that is being read again shows no trouble, although none may have ended.
            if trouble.is_some() || known.is_some() {
                self.last_trouble = trouble;
            }
            let trouble = self.last_trouble.clone();
            if let Some((now, firing)) = known.filter(|it| it.0.version >= self.reached.0.version) {
                if std::mem::take(&mut self.is_new) {
                    self.note_firing(inherited, &tag, &common, rule);
                }
                if now.version > self.reached.0.version {
                    self.reached = (now, Instant::now());
                }
                self.note_firing(firing, &tag, &common, rule);
            }
            let is_well = trouble.is_none() && !self.is_new;
            self.note_trouble(trouble, &tag, &common, sink, rule);
            let checked = Instant::now();
            if !self.is_in_touch(sinks.client.0.control.state().head(), checked) {
                self.put_off_resolved(sinks, sink, url, checked).await;
            }
            let failure = self.send(sinks, sink, url, checked).await.err();
            if is_well && failure.is_none() && std::mem::take(&mut self.may_inherit_trouble) {
                self.end_inherited_trouble(sinks, sink, url, (&tag, &common))
                    .await;
            }
            let usual = CHECK_INTERVAL * (1 + self.told.len() / ALERTS_IN_CHECK).min(5) as u32;
            let pause = failure.as_ref().map_or(usual, |_| RETRY_INTERVAL);
            let host = Destination::host_of(url);
            runner.note_pager(url, failure.map(|why| format!("{host}: {why}")));
            sleep(pause).await;
        }
    }

    fn now_ms(&self) -> i64 {
        self.clock.0 + self.clock.1.elapsed().as_millis() as i64
    }

    /// Notes the cluster's newest version.
    fn is_in_touch(&mut self, head: Version, now: Instant) -> bool {
        if now - self.heard.1 > TOUCH {
            self.in_touch_from = now + TOUCH;
        }
        if head > self.heard.0 {
            self.heard = (head, now);
        }
        self.in_touch_from <= now
    }

    /// Notes that just these of the view's alerts are firing.
    fn note_firing(&mut self, firing: Vec<Saved>, tag: &Arc<str>, common: &Pairs, rule: &Alerting) {
        for ((own_tag, key), told) in &mut self.told {
            let is_firing = |key| firing.binary_search_by_key(&key, |it| &it.0).is_ok();
            if own_tag != tag || key.as_ref().is_some_and(|it| !is_firing(it)) {
                told.set_firing(false);
            }
        }
        for (key, timing, row) in firing {
            let describe = || {
                let (mut labels, annotations) = divide(&row, rule).unwrap_or_default();
                labels = common.clone().into_iter().chain(labels).collect();
                (labels, annotations)
            };
            self.fire(
                (tag.clone(), Some(key)),
                &row,
                timing.starts_ms(rule),
                describe,
            );
        }
    }

    /// The alert about the sink waits and lingers as its others do, but waits no longer than [`MAX_LAG`].
    fn note_trouble(
        &mut self,
        why: Option<String>,
        tag: &Arc<str>,
        common: &Pairs,
        sink: &Sink,
        rule: &Alerting,
    ) {
        let is_stuck = self.reached.1.elapsed() > MAX_LAG;
        let why = why.or_else(|| is_stuck.then(|| format!("it has not been read for {MAX_LAG:?}")));
        let elapsed = self.started.elapsed();
        let now = Moment {
            version: elapsed.as_micros() as u64,
            ms: elapsed.as_millis() as i64,
        };
        let rule = &Alerting {
            for_ms: rule.for_ms.min(MAX_LAG.as_millis() as i64),
            ..rule.clone()
        };
        let holds = why.is_some();
        if let Some(why) = why {
            self.trouble
                .get_or_insert((Timing::beginning(now), String::new()))
                .1 = why;
        }
        let Some((timing, why)) = &mut self.trouble else {
            return;
        };
        timing.note(holds, now, rule);
        let (key, why) = ((tag.clone(), None), Arc::<str>::from(why.as_str()));
        if timing.is_firing(now, rule) {
            self.fire(key, &why, i64::MAX, || {
                let labels = trouble_labels(common, sink);
                let summary = format!("Alerts from the view {} may be missing: {why}", sink.view);
                (labels, Pairs::from([("summary".into(), summary)]))
            });
        } else if let Some(told) = self.told.get_mut(&key) {
            told.set_firing(false);
        }
    }

    /// Resolves the alert about the sink if Alertmanager has it from another pager. One that it never had would
    /// be reported as resolved.
    async fn end_inherited_trouble(
        &mut self,
        sinks: &Sinks,
        sink: &Sink,
        url: &str,
        (tag, common): (&Arc<str>, &Pairs),
    ) {
        let (key, labels) = ((tag.clone(), None), trouble_labels(common, sink));
        let firing = sinks.receivers.firing(sink, url, Some(TROUBLE_NAME)).await;
        if firing.is_ok_and(|it| it.contains(&labels)) && !self.told.contains_key(&key) {
            self.fire(key.clone(), &"".into(), i64::MAX, || {
                (labels.clone(), Pairs::new())
            });
            self.told.entry(key).and_modify(|it| it.set_firing(false));
        }
    }

    /// `describe` gives the labels and annotations for `row`. A change of these alone waits for the next repeat.
    fn fire(
        &mut self,
        key: (Arc<str>, Option<Arc<str>>),
        row: &Arc<str>,
        starts_ms: i64,
        describe: impl Fn() -> (Pairs, Pairs),
    ) {
        let valid_ms = key.1.as_ref().map_or(TROUBLE_VALID_MS, |_| VALID_MS);
        let told = self.told.entry(key).or_insert_with(|| {
            let (labels, annotations) = describe();
            Told {
                row: row.clone(),
                alert: Alert {
                    labels,
                    annotations,
                    starts_ms,
                    ends_ms: i64::MAX,
                },
                is_firing: true,
                is_confirmed: false,
                due: Instant::now(),
                valid_ms,
            }
        });
        told.set_firing(true);
        if told.due <= Instant::now() && told.row != *row {
            (told.row, told.alert.annotations) = (row.clone(), describe().1);
        }
    }

    /// Skips the repeats that are due by `now` of the view's alerts which Alertmanager does not have.
    async fn put_off_resolved(&mut self, sinks: &Sinks, sink: &Sink, url: &str, now: Instant) {
        let of_view = self.told.iter_mut().filter(|((_, key), _)| key.is_some());
        let repeats = of_view
            .map(|(_, it)| it)
            .filter(|it| it.is_firing && it.is_confirmed && it.due <= now);
        let repeats = Vec::from_iter(repeats);
        let names = BTreeSet::from_iter(
            repeats
                .iter()
                .filter_map(|it| it.alert.labels.get("alertname")),
        );
        let name = names
            .first()
            .filter(|_| names.len() == 1)
            .map(|it| it.as_str());
        // If it cannot be asked, a page too many is the lesser evil.
        if !repeats.is_empty()
            && let Ok(firing) = sinks.receivers.firing(sink, url, name).await
        {
            let resolved = repeats
                .into_iter()
                .filter(|it| !firing.contains(&it.alert.labels));
            resolved.for_each(|it| it.due = now + REPEAT_INTERVAL);
        }
    }

    /// Sends the alerts that are due by `now`.
    async fn send(
        &mut self,
        sinks: &Sinks,
        sink: &Sink,
        url: &str,
        now: Instant,
    ) -> Result<(), String> {
        let (now_ms, mut heard) = (self.now_ms(), None);
        self.told
            .retain(|_, it| it.is_firing || it.alert.ends_ms > now_ms);
        let mut due = Vec::from_iter(self.told.values_mut().filter(|it| it.due <= now));
        let (mut outcome, mut batches) = (Ok(()), due.chunks_mut(ALERTS_IN_REQUEST));
        while outcome.is_ok()
            && let Some(batch) = batches.next()
        {
            let alerts = Vec::from_iter(batch.iter_mut().map(|it| it.next_alert(now_ms)));
            outcome = (sinks.receivers.page(sink, url, &alerts).await).map(|date| {
                heard = Some((date.unwrap_or_else(|| sinks.now_ms()), Instant::now()));
            });
            for told in batch.iter_mut().filter(|_| outcome.is_ok()) {
                (told.due, told.is_confirmed) = (now + REPEAT_INTERVAL, true);
            }
        }
        // An answer may have been dated at any moment since the first request.
        let plausible = now_ms - TOLERATED_SKEW_MS..=self.now_ms() + TOLERATED_SKEW_MS;
        if let Some(heard) = heard.filter(|it| !plausible.contains(&it.0)) {
            self.told.values_mut().for_each(|it| it.due = now);
            self.clock = heard;
        }
        self.told.retain(|_, it| it.is_firing || it.due <= now);
        if outcome.is_err() {
            // It may have been restarted, and have none of them.
            self.told.values_mut().for_each(|it| it.due = now);
        }
        outcome.map_err(|it| it.why())
    }
}

fn trouble_labels(common: &Pairs, sink: &Sink) -> Pairs {
    let own = [("alertname", TROUBLE_NAME), ("sink", &sink.name)];
    let own = own.map(|(name, value)| (name.into(), value.into()));
    common.clone().into_iter().chain(own).collect()
}

impl Told {
    fn set_firing(&mut self, is_firing: bool) {
        if std::mem::replace(&mut self.is_firing, is_firing) != is_firing {
            (self.due, self.is_confirmed) = (Instant::now(), false);
        }
    }

    /// Its own `ends_ms` is the time by which Alertmanager will have resolved it unasked.
    fn next_alert(&mut self, now_ms: i64) -> Alert {
        let alert = &mut self.alert;
        alert.starts_ms = alert.starts_ms.min(now_ms - 1);
        if self.is_firing || alert.ends_ms == i64::MAX {
            alert.ends_ms = now_ms + self.valid_ms;
        }
        Alert {
            ends_ms: if self.is_firing {
                alert.ends_ms
            } else {
                now_ms
            },
            ..alert.clone()
        }
    }
}
