//! Gives every view of another scenario a sink, whose receiver is often down or loses its answers.
//!
//! In the end, what each receiver has got must add up to its view at every single version that the view has
//! taken since the sink was created, whether or not any cell ever held that version.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use skewproof_control::{Role, Version};
use skewproof_gateway::{Client, Receivers, SinkChange, Undelivered};
use skewproof_net::lock;
use skewproof_query::{Column, Row, Sink};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use crate::clients::Clients;
use crate::oracle::Subject;
use crate::random::Random;
use crate::scenario::{Outcome, POLL_INTERVAL, RECOVERY_LIMIT, Scenario};
use crate::setup::Setup;
use crate::verdict::Promise;

/// What [`Scenario::Sinks`] plays, by the seed.
const WITH_SINKS: [Scenario; 11] = [
    Scenario::Faults,
    Scenario::Chains,
    Scenario::Sharing,
    Scenario::Tables,
    Scenario::Expiry,
    Scenario::Strides,
    Scenario::CalmSharing,
    Scenario::Frozen,
    Scenario::Unions,
    Scenario::TrimmedSharing,
    Scenario::Loss,
];

/// Sets up a scenario that stands for another with sinks, and returns that other.
pub fn prepare(scenario: Scenario, seed: u64, setup: &mut Setup) -> Scenario {
    setup.altering = scenario == Scenario::Altering;
    setup.sinks = setup.altering || scenario == Scenario::Sinks;
    match setup.sinks {
        true => WITH_SINKS[seed as usize % WITH_SINKS.len()],
        false => scenario,
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Mood {
    #[default]
    Well,
    Down,
    /// It takes the changes, and its answer is lost.
    Mute,
    /// It takes only small batches.
    Narrow,
}

#[derive(Default)]
pub struct Receiver(Mutex<Received>);

#[derive(Default)]
struct Received {
    mood: Mood,
    /// What each text stands for.
    rows: BTreeMap<Arc<str>, Row>,
    /// By the sink's name, with repeats.
    changes: BTreeMap<String, Vec<SinkChange>>,
}

#[async_trait::async_trait]
impl Receivers for Receiver {
    fn encode(&self, _: &[Column], row: &Row) -> Arc<str> {
        let text = Arc::<str>::from(format!("{row:?}"));
        lock(&self.0).rows.insert(text.clone(), row.clone());
        text
    }

    async fn send(&self, sink: &Sink, _: &str, changes: &[SinkChange]) -> Result<(), Undelivered> {
        sleep(Duration::from_millis(5)).await;
        let mut received = lock(&self.0);
        if received.mood == Mood::Narrow && changes.len() > 8 {
            return Err(Undelivered::TooLarge(anyhow::anyhow!("too many")));
        } else if received.mood != Mood::Down {
            (received.changes.entry(sink.name.clone()).or_default()).extend_from_slice(changes);
        }
        match received.mood {
            Mood::Well | Mood::Narrow => Ok(()),
            Mood::Down | Mood::Mute => Err(anyhow::anyhow!("no answer").into()),
        }
    }
}

impl Receiver {
    /// Has every gateway run its sinks whenever it is up, if the run has sinks.
    pub fn start(clients: &Clients, setup: &Setup, random: &Random) -> Option<Arc<Self>> {
        let receiver = setup.sinks.then(Arc::<Self>::default)?;
        for gateway in clients.world.machines_of(Role::Gateway) {
            let (world, receiver) = (clients.world.clone(), receiver.clone());
            spawn_local(async move {
                loop {
                    (world.ask(&gateway, |client| client.run_sinks(receiver.clone()))).await;
                    sleep(POLL_INTERVAL).await;
                }
            });
        }
        let (moody, random, end) = (
            receiver.clone(),
            random.fork(),
            Instant::now() + setup.duration,
        );
        spawn_local(async move {
            while Instant::now() < end {
                lock(&moody.0).mood =
                    random.pick(&[Mood::Well, Mood::Narrow, Mood::Down, Mood::Mute]);
                sleep(random.millis(100..3000)).await;
            }
            lock(&moody.0).mood = Mood::Well;
        });
        Some(receiver)
    }

    /// Waits until every sink has delivered the versions so far, and judges them all.
    pub async fn check(&self, clients: &Clients) -> Outcome<()> {
        let (newest, deadline) = (
            clients.oracle.truth().newest(),
            Instant::now() + RECOVERY_LIMIT,
        );
        let laggard = move |client: Client| async move {
            let mut sinks = client.sinks().await.into_iter();
            let (sink, progress) = sinks.find(|(_, progress)| {
                !(progress.as_ref()).is_some_and(|it| it.version >= newest && it.backlog == 0)
            })?;
            Some(format!(
                "sink {} has not got to {newest}: {progress:?}",
                sink.name
            ))
        };
        // A sink says what it has delivered only a few times a second.
        for _ in 0..2 {
            while let Some(why) = (clients
                .world
                .ask(&clients.world.any_gateway(), laggard)
                .await)
                .unwrap_or(Some("no gateway answers".into()))
            {
                if Instant::now() > deadline {
                    return (clients.may_have_lost_data().then_some(()))
                        .ok_or((Promise::Converges, why));
                }
                sleep(4 * POLL_INTERVAL).await;
            }
            sleep(Duration::from_secs(1)).await;
        }
        (clients.everything().iter()).try_for_each(|it| self.judge(clients, it, newest))
    }

    fn judge(&self, clients: &Clients, subject: &Subject, newest: Version) -> Outcome<()> {
        let (Subject::View(view, _), received) = (subject, lock(&self.0)) else {
            return Ok(());
        };
        let mut firsts = Vec::<&SinkChange>::new();
        for change in received.changes.get(&view.name).into_iter().flatten() {
            let is_next = change.sequence == firsts.len() as u64
                && firsts.last().is_none_or(|it| it.version <= change.version);
            firsts.extend(is_next.then_some(change));
            if firsts.get(change.sequence as usize) != Some(&change) {
                return Err((
                    Promise::Once,
                    format!("sink {} sent {change:?} out of turn", view.name),
                ));
            }
        }
        let due = clients.oracle.truth().due_to_sinks.get(&view.name).cloned();
        let (mut changes, mut copies) = (firsts.into_iter().peekable(), BTreeMap::<_, i64>::new());
        for version in due.into_iter().flatten().take_while(|it| *it <= newest) {
            while let Some(change) = changes.next_if(|it| it.version <= version) {
                let Some(text) = &change.row else {
                    let evidence = format!("sink {} has a gap at version {version}", view.name);
                    return (clients.may_have_lost_data().then_some(()))
                        .ok_or((Promise::Saved, evidence));
                };
                let count = copies.entry(&received.rows[text]).or_default();
                *count += change.diff;
                if *count < 0 {
                    return Err((
                        Promise::Exact,
                        format!("{change:?} removes what was not there"),
                    ));
                }
            }
            let rows = (copies.iter()).flat_map(|(row, n)| std::iter::repeat_n(*row, *n as usize));
            clients
                .oracle
                .read(subject, version, rows.cloned().collect());
            clients.world.verdict.count("versions of sinks checked", 1);
        }
        Ok(())
    }
}
