//! A run's figures, as they are written to its JSON.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use serde::Serialize;
use skewproof_feed::{SECOND, Settings};
use skewproof_load::produce::Sending;
use skewproof_load::range::RecentRange;

use super::balance::{Steps, ViewBalance};
use super::check::Check;
use super::faults::Fault;
use super::footprint::Footprint;
use super::launch::Launch;
use super::meter::{Migration, Sample};
use super::pollers::PollFigures;
use super::search::Attempt;
use super::staleness::{Quantiles, Staleness, p99_after_step};
use super::teams::TeamFigures;
use super::trial::{Observed, Trial};

#[derive(Serialize)]
pub struct Report {
    pub exact: bool,
    /// Over all the checks. Subscribers' rows are not counted.
    pub rows_compared: usize,
    pub checking_seconds: f64,
    /// Only if the answers were exact.
    #[serde(flatten)]
    pub figures: Option<Figures>,
    pub checks: Vec<Check>,
    pub search: Vec<Attempt>,
    pub feed: Settings,
    pub range: Option<RecentRange>,
    pub sending: Sending,
    pub launched: Option<Launch>,
}

/// The measured part of a run, whose start is second 0. `imbalance` and `copies` are the worst view's.
#[derive(Serialize)]
pub struct Figures {
    /// Records that showed, over the length of the run.
    pub rate: f64,
    pub seconds: u64,
    pub imbalance: f64,
    pub copies: f64,
    /// It counts the time of catching up after the feed has ended.
    pub events_per_cpu_second: f64,
    /// In the worst window after the plan has settled.
    pub busiest_worker_cpu_over_mean: f64,
    /// Over the whole run.
    pub busiest_worker_total_cpu_over_mean: f64,
    /// At the end.
    pub busiest_worker_state_over_mean: f64,
    /// While the feed ran.
    pub cores_by_role: BTreeMap<String, f64>,
    /// Resident bytes at the end.
    pub memory_by_role: BTreeMap<String, f64>,
    pub bench_cores: f64,
    pub ingest_bytes_per_record: f64,
    /// At the end, and at most.
    pub state_bytes: f64,
    pub peak_state_bytes: f64,
    pub footprint: Footprint,
    /// State that migrations and recoveries sent from one node to another.
    pub moved_bytes: u64,
    /// Rows that subscribers were told to add or remove, and rows that polls returned.
    pub rows_delivered: u64,
    pub requests: u64,
    pub refused_requests: u64,
    pub unanswered_requests: u64,
    pub read_errors: u64,
    /// How long a poll took, from when it was due.
    pub polls: Quantiles,
    /// The wait for the first thousand rows of a preloaded machine or job.
    pub old_reads: Option<Quantiles>,
    /// What the dashboards of `--pollers` met.
    pub pollers: Option<PollFigures>,
    /// What the receiver of `--sinks` got.
    pub sinks: Option<super::sinks::SinkFigures>,
    /// The most resident memory that any gateway had.
    pub peak_gateway_bytes: f64,
    /// A producer's wait to send plus two appends and reads, unless the log could not be timed.
    pub log_floor: Option<Quantiles>,
    pub p99_over_log_floor: Option<f64>,
    #[serde(flatten)]
    pub staleness: Staleness,
    /// The same for the early team views' subscribers together, and the p99 of the worst of them.
    pub team_staleness: Option<Staleness>,
    pub worst_team_view_p99_ms: Option<u64>,
    pub team_views: Option<TeamFigures>,
    /// The p99 of the second after each step of the range, and the greatest of them.
    pub p99_ms_after_steps: Vec<u64>,
    pub worst_p99_ms_after_a_step: Option<u64>,
    pub views: Vec<ViewBalance>,
    pub migrations: Vec<Migration>,
    pub moves_at_s: Vec<f64>,
    pub reconnect_at_s: f64,
    pub injected_faults: Vec<FaultOutcome>,
    /// When a node was first seen to be down, or to have started again.
    pub faults_at_s: Vec<f64>,
    /// Seconds into the run, and the records a second that were being acknowledged.
    pub acknowledged_rate: Vec<(f64, f64)>,
}

#[derive(Serialize)]
pub struct FaultOutcome {
    #[serde(flatten)]
    pub fault: Fault,
    /// From the second before the fault until the next fault.
    pub worst_second_p99_ms: u64,
}

impl Figures {
    pub fn measure(trial: &Trial, observed: Observed) -> Self {
        let (samples, migrations) = (observed.meter.samples, observed.meter.migrations);
        let arrivals = &observed.timeline.arrivals;
        let measured = (trial.warm_up / SECOND) as usize..(trial.micros / SECOND) as usize;
        let length_s = measured.len() as f64;
        let in_seconds = |micros: u64| (micros - trial.warm_up) as f64 / SECOND as f64;
        let moves = trial.feed.moves(trial.micros).into_iter();
        let moves = Vec::from_iter(moves.filter(|&at| at >= trial.warm_up).map(in_seconds));
        let cohorts = (arrivals.iter().flat_map(|arrival| &arrival.cohorts))
            .filter(|cohort| u64::from(cohort.scheduled_ms) * 1000 >= trial.warm_up);
        let records: f64 = cohorts.map(|cohort| f64::from(cohort.records)).sum();
        let balance = |view| ViewBalance::measure(view, &samples, &moves, length_s, records);
        let views = Vec::from_iter(trial.shapes.iter().map(|shape| balance(shape.view)));
        let cpu_of = |role: &str| Steps::new(&samples, |sample| sample.cpu_seconds.get(role));
        let (first, last) = (&samples[0], &samples[samples.len() - 1]);
        let cores = |role: &String| (role.clone(), cpu_of(role).rate_until(length_s));
        let cores_by_role: BTreeMap<_, _> = last.cpu_seconds.keys().map(cores).collect();
        let cpu_seconds: f64 = cores_by_role.keys().map(|role| cpu_of(role).total()).sum();
        let last_fed = samples[1..].iter().find(|it| it.at_s >= length_s);
        let last_fed = last_fed.unwrap_or(last);
        let state = |sample: &Sample| sample.state_bytes.values().sum::<f64>();
        let mean_state = state(last) / last.state_bytes.len() as f64;
        let totals = &trial.producers.totals;
        let faults = &Vec::from_iter(observed.faults.iter().map(|it| it.at_s as usize));
        let staleness_of =
            |notes| Staleness::measure(&trial.feed, measured.clone(), faults, arrivals, notes);
        let team_views = TeamFigures::measure(trial, arrivals, &observed.engineers);
        let early = observed.engineers.into_iter().take(trial.teams.early());
        let teams = &Vec::from_iter(early.map(|it| it.notes));
        let staleness = staleness_of(&observed.subscribers);
        let (run, first_ts) = (trial.warm_up..trial.micros, trial.feed.first_ts());
        let steps = (trial.range.iter()).flat_map(|it| it.steps(first_ts, run.clone()));
        let after_step = |step| p99_after_step(step, arrivals, &observed.subscribers);
        let p99_ms_after_steps = Vec::from_iter(steps.map(after_step));
        let log_floor = observed.floor.map(|floor| Quantiles::of([&floor]));
        let over_floor = |floor: Quantiles| staleness.overall.p99_ms as f64 / floor.p99_ms as f64;
        Self {
            rate: records / length_s,
            seconds: length_s as u64,
            imbalance: greatest(views.iter().map(|view| view.imbalance)),
            copies: greatest(views.iter().map(|view| view.copies)),
            events_per_cpu_second: records / cpu_seconds,
            busiest_worker_cpu_over_mean: cpu_of("worker").worst_settled_window(&moves, length_s),
            busiest_worker_total_cpu_over_mean: cpu_of("worker").busiest_over_mean(),
            busiest_worker_state_over_mean: greatest(last.state_bytes.values().copied())
                / mean_state,
            cores_by_role,
            memory_by_role: last.memory_by_role.clone(),
            bench_cores: (last_fed.own_cpu_seconds - first.own_cpu_seconds) / (last_fed.at_s - first.at_s),
            ingest_bytes_per_record: totals.bytes.load(Relaxed) as f64 / last.acknowledged as f64,
            state_bytes: state(last),
            peak_state_bytes: greatest(samples.iter().map(state)),
            footprint: Footprint::measure(&samples),
            moved_bytes: migrations.iter().map(|migration| migration.bytes).sum(),
            rows_delivered: last.rows_delivered - first.rows_delivered,
            requests: totals.requests.load(Relaxed),
            refused_requests: totals.refusals.load(Relaxed),
            unanswered_requests: totals.unanswered.load(Relaxed),
            read_errors: trial.read_errors.load(Relaxed),
            polls: Quantiles::of([&observed.polls]),
            old_reads: observed.old_reads.map(|waits| Quantiles::of([&waits])),
            pollers: observed.pollers,
            sinks: observed.sinks,
            peak_gateway_bytes: greatest(samples.iter().map(|it| it.gateway_bytes)),
            log_floor,
            p99_over_log_floor: log_floor.map(over_floor),
            injected_faults: fault_outcomes(observed.faults, &staleness.p99_ms_by_second),
            staleness,
            team_staleness: (!teams.is_empty()).then(|| staleness_of(teams)),
            worst_team_view_p99_ms: team_views.as_ref().map(|it| it.worst_view_p99_ms),
            team_views,
            worst_p99_ms_after_a_step: p99_ms_after_steps.iter().copied().max(),
            p99_ms_after_steps,
            views,
            migrations,
            reconnect_at_s: in_seconds(trial.reconnect_micros()),
            faults_at_s: (samples.windows(2).filter(|p| shows_fault(&p[0], &p[1])))
                .map(|p| p[1].at_s)
                .collect(),
            acknowledged_rate: samples.windows(2).map(acknowledged_rate).collect(),
            moves_at_s: moves,
        }
    }
}

fn greatest(values: impl Iterator<Item = f64>) -> f64 {
    values.fold(f64::NAN, f64::max)
}

fn acknowledged_rate(pair: &[Sample]) -> (f64, f64) {
    let records = (pair[1].acknowledged - pair[0].acknowledged) as f64;
    (pair[1].at_s, records / (pair[1].at_s - pair[0].at_s))
}

/// `faults` are in order of time, and within the run.
fn fault_outcomes(faults: Vec<Fault>, p99_ms_by_second: &[u64]) -> Vec<FaultOutcome> {
    let starts = faults
        .iter()
        .map(|fault| fault.at_s.saturating_sub(1) as usize);
    let bounds = Vec::from_iter(starts.chain([p99_ms_by_second.len()]));
    let outcome = |(fault, span): (Fault, &[usize])| {
        let seconds = &p99_ms_by_second[span[0]..span[1].max(span[0] + 1)];
        FaultOutcome {
            fault,
            worst_second_p99_ms: seconds.iter().copied().max().unwrap_or(0),
        }
    };
    faults
        .into_iter()
        .zip(bounds.windows(2))
        .map(outcome)
        .collect()
}

fn shows_fault(before: &Sample, after: &Sample) -> bool {
    let restarted = after.cpu_seconds.iter().any(|(role, nodes)| {
        let earlier = |node| before.cpu_seconds.get(role)?.get(node);
        nodes
            .iter()
            .any(|(node, seconds)| earlier(node) > Some(seconds))
    });
    restarted
        || after
            .nodes_down
            .iter()
            .any(|node| !before.nodes_down.contains(node))
}
