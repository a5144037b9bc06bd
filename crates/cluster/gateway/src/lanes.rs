//! Numbers a view's lanes, and remembers which of them has each costly selection.
//!
//! A lane is one series of rounds (see [`Lane`]). Every new subscriber goes to the shared lane, which
//! passes it on if its selection has moved. Lanes apart run on threads of their own, so their work on
//! the gateway delays nothing else there.
//!
//! Each [`Class`] of subscriber has such a set of lanes and tasks. There may be a hundred thousand kept
//! reads or paced subscriptions, each cheap by itself, and no prompt one should wait for them.
//! One thread cannot open so many in time, so a view's crowd of paced ones is [divided](Crowds) among several sets.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use skewproof_control::ViewId;
use skewproof_query::{Comparison, Expr, Operator, Selection};
use skewproof_serve::{Class, Lane, Leaver, Pace, Presence};

use crate::Thread;

/// The number of the shared lane. The lanes apart follow it.
pub const SHARED: usize = 0;
/// Each lane costs a call to every worker at each version, so further costly selections share these.
const MAX_LANES_APART: usize = 8;
const LANES_IN_A_SET: usize = 1 + MAX_LANES_APART;
/// In the order of their sets, which repeats for a crowd's further ones.
const CLASSES: [Class; 3] = [Class::Prompt, Class::Polled, Class::Paced];
/// The least time from one round of a paced lane to the next.
pub const PACED_ROUND_INTERVAL: Duration = Duration::from_millis(250);

/// Each set makes the workers pass over every change, so only a view that has had this many uses several.
const SMALLEST_CROWD: usize = 4 << 10;

/// Shared lanes are divided among this many tasks, so that a heavy view seldom delays another.
const SHARED_TASKS: usize = 4;
const APART_TASKS: usize = 4;
const TASKS_IN_A_SET: usize = SHARED_TASKS + APART_TASKS;
/// Critical views' prompt, shared lanes have tasks of their own, since thousands of others may be due at once.
const FIRST_CRITICAL_TASK: usize = CLASSES.len() * TASKS_IN_A_SET;
/// The task for subscriptions to `skewproof.producers`, which is the last.
pub const PRODUCERS_TASK: usize = FIRST_CRITICAL_TASK + SHARED_TASKS;

/// The class of a client's subscription.
pub fn class_at(pace: &Pace) -> Class {
    match pace.every() >= 2 * PACED_ROUND_INTERVAL {
        true => Class::Paced,
        false => Class::Prompt,
    }
}

/// How many paced subscribers each view has had. Views may share a count, since no answer depends on it.
#[derive(Default)]
pub struct Crowds([AtomicUsize; 32]);

impl Crowds {
    /// The lane in which a new subscriber starts. Selections that differ only in bounds go together, so
    /// equal ones still share a tracker, and alerts a host.
    pub fn first_lane(&self, class: Class, selection: &Selection) -> usize {
        let (count, mut set) = (
            &self.0[selection.view.id as usize % self.0.len()],
            class as usize,
        );
        if class == Class::Paced && count.fetch_add(1, Relaxed) >= SMALLEST_CROWD {
            let mut hasher = DefaultHasher::new();
            for condition in selection.filter.iter().flat_map(Expr::conjuncts) {
                if !matches!(condition, Expr::Call(Operator::Compare(it), ..) if *it != Comparison::Equal)
                {
                    condition.hash(&mut hasher);
                }
            }
            set += hasher.finish() as usize % SHARED_TASKS * CLASSES.len();
        }
        set * LANES_IN_A_SET
    }
}

/// The shared lane of this lane's set.
pub fn shared(lane: usize) -> usize {
    lane - lane % LANES_IN_A_SET
}

pub fn class(lane: usize) -> Class {
    CLASSES[lane / LANES_IN_A_SET % CLASSES.len()]
}

pub fn kind(lane: usize) -> Lane {
    match lane % LANES_IN_A_SET {
        SHARED => Lane::Shared,
        _ => Lane::Apart,
    }
}

/// The task that runs one lane of a view.
pub fn task(view: ViewId, is_critical: bool, lane: usize) -> usize {
    let first = match is_critical && lane == SHARED {
        true => FIRST_CRITICAL_TASK,
        false => class(lane) as usize * TASKS_IN_A_SET,
    };
    first
        + match kind(lane) {
            Lane::Shared => (view as usize + lane / LANES_IN_A_SET) % SHARED_TASKS,
            Lane::Apart => SHARED_TASKS + (view as usize % APART_TASKS + lane) % APART_TASKS,
        }
}

/// Where a task runs. A round of any lane but a prompt, shared one may go on for long without a pause.
pub fn thread(task: usize) -> Thread {
    match task {
        ..SHARED_TASKS | FIRST_CRITICAL_TASK.. => Thread::Shared,
        _ => Thread::Own,
    }
}

/// The selections that have left a shared lane. It only keeps equal selections together, so a wrong
/// entry costs time and nothing else.
#[derive(Default)]
pub struct Moved(HashMap<Selection, (usize, Presence)>);

impl Moved {
    /// The lane apart that has this selection, if any does.
    pub fn lane_of(&self, selection: &Selection) -> Option<usize> {
        let (lane, presence) = self.0.get(selection)?;
        (!presence.has_ended()).then_some(*lane)
    }

    /// Chooses a lane apart for a selection that is leaving the lane `shared`: that of an equal one, or
    /// else the lane with the fewest.
    pub fn choose_lane(&mut self, shared: usize, leaver: &Leaver) -> usize {
        if let Some(lane) = self.lane_of(leaver.selection()) {
            return lane;
        }
        self.0.retain(|_, (_, presence)| !presence.has_ended());
        let load = |lane: &usize| self.0.values().filter(|(its, _)| its == lane).count();
        let apart = shared + 1..=shared + MAX_LANES_APART;
        let lane = apart.min_by_key(load).unwrap_or(shared + 1);
        (self.0).insert(leaver.selection().clone(), (lane, leaver.presence()));
        lane
    }

    /// Notes that a selection has come back.
    pub fn forget(&mut self, selection: &Selection) {
        self.0.remove(selection);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use skewproof_query::Catalog;
    use skewproof_sql::{Define, Statement};

    use super::*;

    #[test]
    fn only_a_crowd_is_divided_among_tasks_and_a_family_of_alerts_stays_together() {
        let (mut catalog, crowds) = (Catalog::default(), Crowds::default());
        let schema = "CREATE STREAM s (k INT, x INT);
            CREATE MATERIALIZED VIEW v AS SELECT k, max(x) AS x FROM s GROUP BY k";
        catalog.apply_all(schema).unwrap();
        let lane = |key: usize, bound: usize| {
            let sql = format!("SUBSCRIBE SELECT * FROM v WHERE k = {key} AND x > {bound}");
            let Statement::Subscribe(query, _) = &skewproof_sql::parse(&sql).unwrap()[0] else {
                panic!("{sql} is a subscription");
            };
            let selection = skewproof_sql::plan_selection(&catalog, query).unwrap();
            crowds.first_lane(Class::Paced, &selection)
        };
        assert_eq!(
            BTreeSet::from_iter((0..SMALLEST_CROWD).map(|key| lane(key, 0))).len(),
            1
        );
        assert!((0..100).all(|key| lane(key, 1) == lane(key, 2)));
        let lanes = BTreeSet::from_iter((0..100).map(|key| lane(key, 0)));
        assert!(
            lanes
                .iter()
                .all(|it| class(*it) == Class::Paced && shared(*it) == *it)
        );
        let tasks = BTreeSet::from_iter(lanes.iter().map(|it| task(1, false, *it)));
        assert_eq!(tasks.len(), SHARED_TASKS);
    }
}
