//! A pager and a model of Alertmanager, on a clock that only sleeping moves.

use std::sync::Mutex;

use skewproof_query::{Column, Row};

use super::super::SinkChange;
use super::*;

/// The gateway's clock at the start.
const START_MS: i64 = 1_800_000_000_123;

struct Manager {
    started: Instant,
    /// How far its clock is ahead of the gateway's.
    skew_ms: i64,
    /// The end of each alert that it has.
    alerts: Mutex<BTreeMap<Pairs, i64>>,
    /// Each time that an alert was sent with another state than it had, its host and whether it fires.
    story: Mutex<Vec<(String, bool)>>,
    max_alerts_in_request: usize,
}

impl Manager {
    fn new(skew_ms: i64) -> Self {
        Self {
            started: Instant::now(),
            skew_ms,
            alerts: Mutex::default(),
            story: Mutex::default(),
            max_alerts_in_request: usize::MAX,
        }
    }

    fn gateway_ms(&self) -> i64 {
        START_MS + self.started.elapsed().as_millis() as i64
    }

    fn now_ms(&self) -> i64 {
        self.gateway_ms() + self.skew_ms
    }

    fn restart(&self) {
        lock(&self.alerts).clear();
    }

    fn take_story(&self) -> String {
        let story = std::mem::take(&mut *lock(&self.story)).into_iter();
        (story.map(|(host, fires)| format!("{}{host}", if fires { '+' } else { '-' }))).collect()
    }
}

#[async_trait::async_trait]
impl Receivers for Manager {
    fn encode(&self, _: &[Column], row: &Row) -> Arc<str> {
        format!("{row:?}").into()
    }

    async fn send(&self, _: &Sink, _: &str, _: &[SinkChange]) -> Result<(), Undelivered> {
        unreachable!("it takes no changes")
    }

    async fn page(
        &self,
        _: &Sink,
        _: &str,
        _: &str,
        alerts: &[Alert],
    ) -> Result<Option<i64>, Undelivered> {
        let now_ms = self.now_ms();
        if alerts.len() > self.max_alerts_in_request {
            return Err(Undelivered::TooLarge(anyhow::anyhow!("413")));
        }
        for alert in alerts {
            assert!(alert.starts_ms < alert.ends_ms);
            let (mut all, fires) = (lock(&self.alerts), alert.ends_ms > now_ms);
            let old = all.get(&alert.labels).copied();
            if old.is_none_or(|it| (it > now_ms) != fires) {
                let host = alert.labels.get("host").cloned().unwrap_or("sink".into());
                lock(&self.story).push((host, fires));
            }
            // An end in the future never takes the place of a later one.
            let ends_ms = alert.ends_ms.max(old.filter(|_| fires).unwrap_or(0));
            all.insert(alert.labels.clone(), ends_ms);
        }
        Ok(Some(now_ms / 1000 * 1000))
    }

    async fn firing(&self, _: &Sink, _: &str, _: &str, _: &[&str]) -> anyhow::Result<Listing> {
        let all = lock(&self.alerts).clone().into_iter();
        let firing = all.filter(|(_, ends_ms)| *ends_ms > self.now_ms());
        Ok(firing
            .map(|(labels, _)| (labels, Some(Pairs::new())))
            .collect())
    }
}

struct Gateway {
    pager: Pager,
    touch: Touch,
    rule: Alerting,
}

impl Gateway {
    fn new() -> Self {
        Self {
            pager: Pager::new(),
            touch: Touch::new(),
            rule: super::super::alerts::tests::rule(0, 0),
        }
    }

    /// Runs while the alerts of `hosts` fire, which are letters, or else while the journal cannot be read.
    async fn run(&mut self, manager: &Manager, seconds: u64, hosts: Option<&str>, hears: bool) {
        let sink = Sink {
            id: 1,
            name: "Down".into(),
            view: "down".into(),
            destination: Destination::Alertmanager(self.rule.clone().into()),
            headers: Vec::new(),
            partition: None,
            is_paused: false,
            address: 0,
        };
        let (receivers, rule, sink, id, url) = (manager, &self.rule, &sink, "", "");
        let line = Line {
            receivers,
            sink,
            rule,
            id,
            url,
        };
        let mut firing = Timing::default();
        firing.phase = Phase::Firing(0);
        let alert = |host: char| {
            let row = Arc::<str>::from(format!(r#"{{"host":"{host}"}}"#));
            (row.clone(), firing, row)
        };
        let head = || manager.started.elapsed().as_millis() as u64;
        for _ in 0..seconds * 5 {
            sleep(CHECK_INTERVAL).await;
            if hears {
                self.touch.note(head());
            }
            self.pager.adopt(&line, head).await;
            self.pager.note_touch(&self.touch);
            let version = if hears { head() } else { self.pager.reached.0 };
            let outlook = hosts.map(|hosts| Outlook {
                reached: Some(Moment {
                    version,
                    ..Moment::default()
                }),
                alerts: hosts.chars().map(alert).collect(),
                is_complete: true,
                trouble: None,
            });
            self.pager.note_outlook(&line, outlook.unwrap_or_default());
            let sending = self
                .pager
                .send(&line, || self.touch, || manager.gateway_ms());
            sending.await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_alert_fires_and_ends_at_once_however_far_the_clocks_are_apart() {
    for skew_ms in [1, 20, 999, 3000, 600_000, 86_400_000]
        .into_iter()
        .flat_map(|it| [it, -it])
    {
        let (manager, mut gateway) = (Manager::new(skew_ms), Gateway::new());
        for (hosts, story) in [("a", "+a"), ("", "-a"), ("a", "+a"), ("", "-a")] {
            gateway.run(&manager, 1, Some(hosts), true).await;
            assert_eq!(manager.take_story(), story, "{skew_ms}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_restarted_alertmanager_hears_of_resolutions_for_fifteen_minutes() {
    let (manager, mut gateway) = (Manager::new(0), Gateway::new());
    gateway.run(&manager, 5, Some("ab"), true).await;
    for (seconds, story) in [(1, "-a+b"), (800, "-a+b"), (100, "+b")] {
        gateway.run(&manager, seconds, Some("b"), true).await;
        manager.restart();
        manager.take_story();
        gateway.run(&manager, 16, Some("b"), true).await;
        assert!([story, &story.replace("-a+b", "+b-a")].contains(&&*manager.take_story()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_repeats_what_it_finds_until_it_knows_better() {
    let (manager, mut successor) = (Manager::new(0), Gateway::new());
    Gateway::new().run(&manager, 5, Some("ab"), true).await;
    successor.run(&manager, 1000, None, true).await;
    assert_eq!(manager.take_story(), "+a+b+sink");
    successor.run(&manager, 20, Some("b"), true).await;
    assert_eq!(manager.take_story(), "-a-sink");
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_wakes_undoes_nothing_and_takes_on_what_its_successor_has_left() {
    let (manager, mut first) = (Manager::new(0), Gateway::new());
    first.run(&manager, 5, Some("ab"), true).await;
    first.run(&manager, 5, Some("b"), true).await;
    Gateway::new().run(&manager, 20, Some("ac"), true).await;
    assert_eq!(manager.take_story(), "+a+b-a+a+c-b");
    first.run(&manager, 5, Some("b"), false).await;
    assert_eq!(manager.take_story(), "");
    first.run(&manager, 20, Some("a"), true).await;
    assert_eq!(manager.take_story(), "-c");
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_cannot_read_its_journal_does_not_resolve_the_next_incident() {
    let (manager, mut first) = (Manager::new(0), Gateway::new());
    first.run(&manager, 5, Some("a"), true).await;
    first.run(&manager, 1, Some(""), true).await;
    Gateway::new().run(&manager, 1, Some("a"), true).await;
    first.run(&manager, 20, None, true).await;
    assert_eq!(manager.take_story(), "+a-a+a");
}

#[tokio::test(start_paused = true)]
async fn a_label_that_becomes_fixed_resolves_nothing() {
    let (manager, mut gateway) = (Manager::new(0), Gateway::new());
    gateway.run(&manager, 5, Some("a"), true).await;
    gateway.rule.fixed_labels = vec![("host".into(), "a".into())];
    gateway.pager.keys.clear();
    gateway.run(&manager, 60, Some("a"), true).await;
    assert_eq!(manager.take_story(), "+a");
}

#[tokio::test(start_paused = true)]
async fn requests_that_are_too_large_are_halved() {
    let (mut manager, mut gateway) = (Manager::new(0), Gateway::new());
    manager.max_alerts_in_request = 2;
    gateway.run(&manager, 1, Some("abcdefg"), true).await;
    assert_eq!(manager.take_story(), "+a+b+c+d+e+f+g");
}
