//! Gives every view of another scenario a sink, whose receiver is often down or loses its answers.
//! In some runs it also refuses one row of each sink, which must then come late.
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

/// A change waits for as long as it has been aside, which is at most for the longest run.
const LONGEST_RETRY: Duration = Duration::from_secs(150);
const REFUSAL: &str = "not this row";

#[derive(Default)]
pub struct Receiver(Mutex<Received>);

#[derive(Default)]
struct Received {
    mood: Mood,
    /// While it is picky, the first row that each sink has offered, which it refuses.
    disliked: Option<BTreeMap<String, Arc<str>>>,
    /// What each text stands for.
    rows: BTreeMap<Arc<str>, Row>,
    /// By the sink's name, with repeats.
    changes: BTreeMap<String, Vec<SinkChange>>,
}

fn is_set_aside(change: &SinkChange) -> bool {
    change.error.as_deref() == Some(REFUSAL)
}

/// The changes of `arrivals` without repeats, and with each late one in the place of its gap.
/// It fails with one that came out of turn.
fn in_order(arrivals: &[SinkChange]) -> Result<Vec<SinkChange>, &SinkChange> {
    let mut firsts = Vec::<&SinkChange>::new();
    for change in arrivals {
        let is_next = change.sequence == firsts.len() as u64
            && firsts.last().is_none_or(|it| it.version <= change.version);
        firsts.extend(is_next.then_some(change));
        // One gateway may set aside what another is delivering.
        let is_alike = |it: &&SinkChange| *it == change || is_set_aside(it) != is_set_aside(change);
        if !firsts.get(change.sequence as usize).is_some_and(is_alike) {
            return Err(change);
        }
    }
    let mut ordered = Vec::from_iter(firsts.iter().copied().cloned());
    for change in firsts.into_iter().filter(|it| it.row.is_some()) {
        if let Some(gap) = change
            .late
            .map(|it| &mut ordered[it as usize])
            .filter(|it| is_set_aside(it))
        {
            (gap.diff, gap.row, gap.error) = (change.diff, change.row.clone(), None);
        }
    }
    ordered.retain(|it| it.late.is_none());
    Ok(ordered)
}

impl Received {
    fn dislikes(&mut self, sink: &Sink, changes: &[SinkChange]) -> bool {
        let mut rows = changes.iter().filter_map(|it| it.row.as_ref());
        (self.disliked.as_mut()).is_some_and(|disliked| {
            rows.any(|row| disliked.entry(sink.name.clone()).or_insert(row.clone()) == row)
        })
    }

    /// Whether it has a gap for a change that has yet to come late.
    fn is_owed_changes(&self) -> bool {
        let mut sinks = self.changes.values().filter_map(|it| in_order(it).ok());
        sinks.any(|it| it.iter().any(is_set_aside))
    }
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
        } else if received.dislikes(sink, changes) {
            return Err(Undelivered::TooLarge(anyhow::anyhow!(REFUSAL)));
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
            // An outage would begin the wait for a refused row again.
            let is_picky = random.chance(0.25);
            let moods =
                &[Mood::Well, Mood::Narrow, Mood::Down, Mood::Mute][..if is_picky { 2 } else { 4 }];
            lock(&moody.0).disliked = is_picky.then(BTreeMap::new);
            while Instant::now() < end {
                lock(&moody.0).mood = random.pick(moods);
                sleep(random.millis(100..3000)).await;
            }
            let mut received = lock(&moody.0);
            (received.mood, received.disliked) = (Mood::Well, None);
        });
        Some(receiver)
    }

    /// Waits until every sink has delivered the versions so far, and judges them all.
    pub async fn check(&self, clients: &Clients) -> Outcome<()> {
        // A dropped sink's never come. `judge` finds those of any other.
        let retried = Instant::now() + LONGEST_RETRY;
        while lock(&self.0).is_owed_changes() && Instant::now() < retried {
            sleep(Duration::from_secs(1)).await;
        }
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
        let arrivals = received
            .changes
            .get(&view.name)
            .map_or(&[][..], Vec::as_slice);
        let out_of_turn = |it| {
            (
                Promise::Once,
                format!("sink {} sent {it:?} out of turn", view.name),
            )
        };
        let firsts = in_order(arrivals).map_err(out_of_turn)?;
        if arrivals.iter().any(|it| it.late.is_some()) {
            clients.world.verdict.count("sinks with late changes", 1);
        }
        let due = clients.oracle.truth().due_to_sinks.get(&view.name).cloned();
        let (mut changes, mut copies) = (firsts.iter().peekable(), BTreeMap::<_, i64>::new());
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
