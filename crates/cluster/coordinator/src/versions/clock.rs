//! The time that the leader gives to its decisions.
//!
//! Versions take that time, and ranges discard records by it. Undoing that takes a build of every view
//! with a range (see `jumps.rs`). So it should not follow one wrong clock, and yet it must catch up
//! after an outage of any length. Two sources check each other:
//!
//! - *Elapsed time*: the time last believed, plus what this process's steady clock has counted since.
//! - *The vote*: every heartbeat carries its sender's time of day. The nodes at one host share a
//!   clock, so they have one vote together. A host that is known but silent abstains.
//!
//! Elapsed time is believed unless most hosts say that it is later, or most say that it is earlier.
//! A small correction is made at once. A large one means that most clocks have jumped together, as
//! they do in a cluster on one machine, and is made only if it lasts, or if it undoes a jump that is still
//! in doubt. A coordinator that has just started has counted no time of its own, so it follows the first
//! majority at once. Until then, a host abstains if one of its nodes has just seen its clock jump.
//!
//! Standbys keep their clocks too, so a change of leader loses nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use skewproof_control::{ControlState, Node, timing};

use crate::detecting::liveness::Liveness;

/// What most hosts agree on: that it is no earlier than one time, and no later than another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Vote {
    earliest: i64,
    latest: i64,
}

impl Vote {
    const ABSTENTION: Self = Self {
        earliest: i64::MIN,
        latest: i64::MAX,
    };

    fn exactly(micros: i64) -> Self {
        Self {
            earliest: micros,
            latest: micros,
        }
    }

    /// The narrowest bounds of which more than half of `votes` support each.
    fn majority(mut votes: Vec<Self>) -> Self {
        let Some(last) = votes.len().checked_sub(1) else {
            return Self::ABSTENTION;
        };
        votes.sort_unstable_by_key(|vote| vote.earliest);
        let earliest = votes[last / 2].earliest;
        votes.sort_unstable_by_key(|vote| vote.latest);
        let latest = votes[last.div_ceil(2)].latest;
        Self { earliest, latest }
    }

    /// Counts each node's time of day, which is `None` for a silent one.
    fn count<'a>(readings: impl Iterator<Item = (&'a str, Option<i64>)>) -> Self {
        let mut hosts = BTreeMap::<&str, Vec<Self>>::new();
        for (address, reading) in readings {
            (hosts.entry(host_of(address)).or_default()).extend(reading.map(Self::exactly));
        }
        // One node alone is no majority, even if no other is known.
        if hosts.values().map(Vec::len).sum::<usize>() < 2 {
            return Self::ABSTENTION;
        }
        Self::majority(hosts.into_values().map(Self::majority).collect())
    }

    fn after(self, elapsed: Duration) -> Self {
        Self {
            earliest: self.earliest.saturating_add(micros(elapsed)),
            latest: self.latest.saturating_add(micros(elapsed)),
        }
    }
}

/// This process's own clocks at one moment.
#[derive(Clone, Copy)]
pub struct OwnTime {
    /// Its time of day.
    pub wall_micros: i64,
    /// Its steady clock, which also counts the time for which the process was paused.
    pub steady: Duration,
}

/// See the [module's documentation](self).
#[derive(Default)]
pub struct Clock {
    belief: Belief,
    /// The last vote, and when it was counted on the clock of [`Liveness`].
    vote: Option<(Vote, Duration)>,
    /// The nodes that the log named when this coordinator started. After an outage they abstain for
    /// a while, so that the first host to return does not decide alone.
    former_nodes: Option<Vec<Node>>,
    /// Since when both the vote and the belief have been far behind the version time.
    behind_since: Option<Duration>,
}

impl Clock {
    /// The time for a decision that is made now, in microseconds since the Unix epoch.
    pub fn read(&mut self, own: OwnTime, state: &ControlState, liveness: &Liveness) -> i64 {
        let now = liveness.now;
        if state.mark.offset == 0 {
            return state.reading_micros();
        }
        self.former_nodes.get_or_insert_with(|| {
            let workers = state.layout.workers.values().map(|member| &member.node);
            let routers = state.layout.assignment.iter().flatten();
            workers.chain(routers).cloned().collect()
        });
        let is_due = (self.vote).is_none_or(|(_, at)| now >= at + timing::REVIEW_INTERVAL);
        if is_due && now >= timing::LISTEN_FIRST {
            self.vote = Some((self.count(liveness), now));
        }
        let vote = (self.vote).map_or(Vote::ABSTENTION, |(vote, at)| vote.after(now - at));
        if state.would_undo_jumps(vote.latest) {
            self.belief.go_back(own, vote.latest);
        }
        let reading = self.belief.revise(own, vote, state.reading_micros(), now);
        let is_behind = state.is_far_ahead_of(self.belief.micros.max(vote.latest));
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        reading
    }

    /// For how long most clocks have been believed to be far behind the version time, if they are.
    pub fn behind_for(&self, now: Duration) -> Option<Duration> {
        self.behind_since.map(|since| now - since)
    }

    fn count(&self, liveness: &Liveness) -> Vote {
        let witnesses = (liveness.all())
            .filter(|(_, heard)| heard.report.has_clock_jumped && !self.belief.is_confirmed)
            .filter(|(node, _)| liveness.silence(node) < timing::CLOCK_JUMP_BELIEVED_AFTER);
        let doubted = BTreeSet::from_iter(witnesses.map(|(node, _)| host_of(&node.address)));
        let heard = liveness.all().map(|(node, heard)| {
            let silence = liveness.silence(node);
            let reading = heard.report.wall_micros.saturating_add(micros(silence));
            let counts = silence < timing::DEAD_AFTER && !doubted.contains(host_of(&node.address));
            (&*node.address, counts.then_some(reading))
        });
        let mut missing = Vec::new();
        if liveness.now < timing::FORGOTTEN_AFTER {
            let names = BTreeSet::from_iter(liveness.all().map(|(node, _)| &node.name));
            let former = self.former_nodes.iter().flatten();
            missing.extend(former.filter(|node| !names.contains(&node.name)));
        }
        Vote::count(heard.chain(missing.iter().map(|node| (&*node.address, None))))
    }
}

/// What time this coordinator takes it to be.
#[derive(Default)]
struct Belief {
    micros: i64,
    /// The steady clock's reading at that time.
    steady: Duration,
    /// Whether most hosts have ever confirmed the time.
    is_confirmed: bool,
    /// Since when most hosts have been far from it.
    disputed_since: Option<Duration>,
}

impl Belief {
    /// Takes it to be no later than `micros`, without waiting to see whether that lasts.
    fn go_back(&mut self, own: OwnTime, micros: i64) {
        if micros < self.micros {
            (self.micros, self.steady) = (micros, own.steady);
        }
    }

    /// Moves on to the present, and returns the time to log. `now` counts only the time for which
    /// this coordinator has been listening.
    fn revise(&mut self, own: OwnTime, vote: Vote, logged_micros: i64, now: Duration) -> i64 {
        let elapsed = own.steady.saturating_sub(self.steady);
        self.steady = own.steady;
        self.micros = self.micros.saturating_add(micros(elapsed));
        if !self.is_confirmed {
            self.micros = self.micros.max(logged_micros);
        }
        let voted = self.micros.max(vote.earliest).min(vote.latest);
        if self.is_confirmed && !are_close(voted, self.micros) {
            let since = *self.disputed_since.get_or_insert(now);
            if now < since + timing::CLOCK_JUMP_BELIEVED_AFTER {
                return self.micros.min(voted);
            }
        }
        self.disputed_since = None;
        self.is_confirmed |= are_close(vote.earliest, vote.latest);
        // Heartbeats take time to arrive, so this host's clock is more exact, if it is right at all.
        let is_own_right = are_close(own.wall_micros, voted);
        self.micros = if is_own_right { own.wall_micros } else { voted };
        self.micros
    }
}

fn host_of(address: &str) -> &str {
    let (address, _) = skewproof_control::split_address(address);
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

fn are_close(one: i64, other: i64) -> bool {
    u128::from(one.abs_diff(other)) <= timing::CLOCKS_AGREE_WITHIN.as_micros()
}

fn micros(duration: Duration) -> i64 {
    duration.as_micros().try_into().unwrap_or(i64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: i64 = 1_000_000;
    const DAY: i64 = 86_400 * SECOND;
    const START: i64 = 20_000 * DAY;

    /// A coordinator on the first of some hosts, whose log was last written `outage` ago.
    struct Trial {
        belief: Belief,
        seconds: u64,
        logged_micros: i64,
    }

    impl Trial {
        fn after_outage(outage: i64) -> Self {
            Self {
                belief: Belief::default(),
                seconds: 0,
                logged_micros: START - outage,
            }
        }

        /// Runs while the hosts' clocks are wrong by `errors`. Returns the error of the logged time.
        fn run(&mut self, seconds: u64, errors: &[Option<i64>]) -> i64 {
            let mut truth = 0;
            for _ in 0..seconds {
                let steady = Duration::from_secs(self.seconds);
                truth = START + micros(steady);
                let readings = errors.iter().map(|error| error.map(|error| truth + error));
                let vote = Vote::count(["a:1", "b:1", "c:1"].into_iter().zip(readings));
                let own = OwnTime {
                    wall_micros: truth + errors[0].unwrap_or(0),
                    steady,
                };
                let time = self.belief.revise(own, vote, self.logged_micros, steady);
                self.logged_micros = self.logged_micros.max(time);
                self.seconds += 1;
            }
            self.logged_micros - truth
        }
    }

    const RIGHT: Option<i64> = Some(0);

    #[test]
    fn one_wrong_clock_is_never_followed_whenever_it_goes_wrong() {
        for wrong in [Some(DAY), Some(-DAY)] {
            for errors in [[wrong, RIGHT, RIGHT], [RIGHT, wrong, RIGHT]] {
                assert_eq!(Trial::after_outage(9 * DAY).run(100, &errors), 0);
                for hosts in [2, 3] {
                    let mut trial = Trial::after_outage(0);
                    trial.run(5, &[RIGHT; 3][..hosts]);
                    assert_eq!(trial.run(100, &errors[..hosts]), 0);
                }
            }
        }
    }

    #[test]
    fn time_catches_up_after_an_outage_once_most_hosts_agree() {
        let mut trial = Trial::after_outage(DAY);
        assert_eq!(trial.run(20, &[Some(DAY), None, None]), -DAY);
        assert_eq!(trial.run(1, &[Some(DAY), RIGHT, RIGHT]), 0);
    }

    /// A known issue: two hosts cannot tell which of them is right. See journal/bug-one-clock.md.
    #[test]
    #[should_panic(expected = "the slower clock is followed")]
    fn time_catches_up_after_an_outage_though_one_of_two_hosts_is_slow() {
        let error = Trial::after_outage(DAY).run(100, &[RIGHT, Some(-DAY / 2)]);
        assert_eq!(error, 0, "the slower clock is followed");
    }

    #[test]
    fn a_jump_of_all_clocks_is_followed_only_if_it_lasts() {
        let patience = timing::CLOCK_JUMP_BELIEVED_AFTER.as_secs();
        let mut trial = Trial::after_outage(0);
        trial.run(5, &[RIGHT; 3]);
        assert_eq!(trial.run(patience, &[Some(DAY); 3]), 0);
        assert_eq!(trial.run(1, &[RIGHT; 3]), 0);
        assert_eq!(trial.run(3, &[Some(-DAY); 3]), -3 * SECOND);
        assert_eq!(trial.run(1, &[RIGHT; 3]), 0);
        assert_eq!(trial.run(patience + 1, &[Some(DAY); 3]), DAY);
    }

    #[test]
    fn a_host_has_one_vote_however_many_nodes_it_runs() {
        let crowded = ["a:1", "a:2", "a:3", "a:4"].map(|address| (address, Some(DAY)));
        let others = [("b:1", Some(7)), ("c:1", Some(7))];
        let vote = Vote::count(crowded.into_iter().chain(others));
        assert_eq!(vote, Vote::exactly(7));
    }
}
