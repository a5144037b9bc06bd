//! A run's figures: their JSON, and their table.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::sync::atomic::Ordering::Relaxed;

use serde::Serialize;
use skewproof_feed::{SECOND, Settings};

use super::balance::{Steps, ViewBalance};
use super::check::Check;
use super::launch::Launch;
use super::meter::{Migration, Sample};
use super::search::Attempt;
use super::staleness::{Quantiles, Staleness};
use super::trial::{Observed, Trial};
use crate::produce::Sending;

const DIFFERENCES_SHOWN: usize = 5;

#[derive(Serialize)]
pub struct Report {
    pub exact: bool,
    /// Only if the answers were exact.
    #[serde(flatten)]
    pub figures: Option<Figures>,
    pub checks: Vec<Check>,
    pub search: Vec<Attempt>,
    pub feed: Settings,
    pub sending: Sending,
    pub launched: Option<Launch>,
}

/// `imbalance` and `copies` are the worst view's.
#[derive(Serialize)]
pub struct Figures {
    /// Records that showed, over the length of the run.
    pub rate: f64,
    pub seconds: u64,
    pub imbalance: f64,
    pub copies: f64,
    pub events_per_cpu_second: f64,
    /// In the worst window after the plan has settled.
    pub busiest_worker_cpu_over_mean: f64,
    pub cores_by_role: BTreeMap<String, f64>,
    pub bench_cores: f64,
    pub ingest_bytes_per_record: f64,
    pub state_bytes: f64,
    pub requests: u64,
    pub refused_requests: u64,
    pub unanswered_requests: u64,
    pub read_errors: u64,
    /// How long a poll took, from when it was due.
    pub polls: Quantiles,
    #[serde(flatten)]
    pub staleness: Staleness,
    pub views: Vec<ViewBalance>,
    pub migrations: Vec<Migration>,
    pub moves_at_s: Vec<f64>,
    pub reconnect_at_s: f64,
    /// When a node was first seen to be down, or to have started again.
    pub faults_at_s: Vec<f64>,
    /// Seconds into the run, and the records a second that were being acknowledged.
    pub acknowledged_rate: Vec<(f64, f64)>,
}

impl Figures {
    pub fn measure(trial: &Trial, observed: Observed) -> Self {
        let Observed {
            timeline,
            subscribers,
            polls,
            samples,
            migrations,
            ..
        } = observed;
        let seconds = trial.micros / SECOND;
        let length_s = seconds as f64;
        let in_seconds = |micros| micros as f64 / SECOND as f64;
        let moves: Vec<f64> = trial
            .feed
            .moves(trial.micros)
            .into_iter()
            .map(in_seconds)
            .collect();
        let cohorts = timeline
            .arrivals
            .iter()
            .flat_map(|arrival| &arrival.cohorts);
        let records: f64 = cohorts.map(|cohort| f64::from(cohort.records)).sum();
        let balance = |view| ViewBalance::measure(view, &samples, &moves, length_s, records);
        let views: Vec<_> = trial
            .shapes
            .iter()
            .map(|shape| balance(shape.view))
            .collect();
        let cpu_of = |role: &str| Steps::new(&samples, |sample| sample.cpu_seconds.get(role));
        let (first, last) = (&samples[0], &samples[samples.len() - 1]);
        let cores = |role: &String| (role.clone(), cpu_of(role).total() / length_s);
        let cores_by_role: BTreeMap<_, _> = last.cpu_seconds.keys().map(cores).collect();
        let totals = &trial.producers.totals;
        let acknowledged_rate = samples.windows(2).map(|pair| {
            let records = (pair[1].acknowledged - pair[0].acknowledged) as f64;
            (pair[1].at_s, records / (pair[1].at_s - pair[0].at_s))
        });
        Self {
            rate: records / length_s,
            seconds,
            imbalance: views
                .iter()
                .map(|view| view.imbalance)
                .fold(f64::NAN, f64::max),
            copies: views
                .iter()
                .map(|view| view.copies)
                .fold(f64::NAN, f64::max),
            events_per_cpu_second: records / length_s / cores_by_role.values().sum::<f64>(),
            busiest_worker_cpu_over_mean: cpu_of("worker").worst_settled_window(&moves, length_s),
            cores_by_role,
            bench_cores: (last.own_cpu_seconds - first.own_cpu_seconds) / length_s,
            ingest_bytes_per_record: totals.bytes.load(Relaxed) as f64 / last.acknowledged as f64,
            state_bytes: last.state_bytes,
            requests: totals.requests.load(Relaxed),
            refused_requests: totals.refusals.load(Relaxed),
            unanswered_requests: totals.unanswered.load(Relaxed),
            read_errors: trial.read_errors.load(Relaxed),
            polls: Quantiles::of([&polls]),
            staleness: Staleness::measure(
                &trial.feed,
                seconds as usize,
                &timeline.arrivals,
                &subscribers,
            ),
            views,
            migrations,
            reconnect_at_s: in_seconds(trial.reconnect_micros()),
            faults_at_s: samples
                .windows(2)
                .filter(|p| shows_fault(&p[0], &p[1]))
                .map(|p| p[1].at_s)
                .collect(),
            acknowledged_rate: acknowledged_rate.collect(),
            moves_at_s: moves,
        }
    }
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

fn line(out: &mut Formatter<'_>, label: &str, value: impl Display) -> fmt::Result {
    writeln!(out, "{label:<32}{value}")
}

impl Display for Quantiles {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        write!(
            out,
            "{:>8}{:>8}{:>8}",
            self.p50_ms, self.p99_ms, self.max_ms
        )
    }
}

impl Display for Staleness {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        line(out, "staleness in ms", "     p50     p99     max")?;
        for (stream, quantiles) in &self.streams {
            line(out, &format!("  {stream}"), quantiles)?;
        }
        for of in &self.dashboards {
            line(out, &format!("  {}, {:?}", of.view, of.kind), of.staleness)?;
        }
        line(
            out,
            &format!("  worst 10 s, from {} s", self.worst_window_starts_at_s),
            self.worst_window,
        )
    }
}

impl Display for ViewBalance {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self {
            view,
            imbalance,
            worst_imbalance,
            copies,
            bytes_per_record,
            ..
        } = self;
        writeln!(out, "{view}")?;
        line(
            out,
            "  imbalance",
            format!("{imbalance:.2} once settled, {worst_imbalance:.2} at worst"),
        )?;
        line(out, "  copies", format!("{copies:.2}"))?;
        line(
            out,
            "  bytes to workers per record",
            format!("{bytes_per_record:.1}"),
        )?;
        let show = |seconds: &Option<f64>| {
            seconds.map_or("-".to_owned(), |s| format!("{:.0}", s.max(0.0)))
        };
        let times: Vec<_> = self.seconds_to_rebalance.iter().map(show).collect();
        line(out, "  seconds to rebalance", times.join(" "))
    }
}

impl Figures {
    /// Labels and values for the foot of the table.
    fn totals(&self) -> Vec<(&'static str, String)> {
        let ms = |ms: u32| format!("{ms} ms");
        let pause = ms(self.staleness.longest_pause_ms);
        let resubscription = ms(self.staleness.longest_resubscription_ms);
        let moved: u64 = self.migrations.iter().map(|m| m.bytes).sum();
        let migrations = format!("{}, of {} MB", self.migrations.len(), moved / 1_000_000);
        let cpu_imbalance = format!("{:.2}", self.busiest_worker_cpu_over_mean);
        let efficiency = format!("{:.0}", self.events_per_cpu_second);
        let role = |(role, cores)| format!("{role} {cores:.2}, ");
        let roles: String = self.cores_by_role.iter().map(role).collect();
        let ingest_bytes = format!("{:.1}", self.ingest_bytes_per_record);
        let (refused, lost) = (self.refused_requests, self.unanswered_requests);
        let requests = format!("{}: {refused} refused, {lost} unanswered", self.requests);
        vec![
            ("longest pause between versions", pause),
            ("longest resubscription", resubscription),
            ("never shown", self.staleness.never_shown.to_string()),
            ("migrations", migrations),
            ("state", format!("{:.0} MB", self.state_bytes / 1e6)),
            ("busiest worker's CPU over mean", cpu_imbalance),
            ("events per CPU-second", efficiency),
            ("cores", format!("{roles}and bench {:.2}", self.bench_cores)),
            ("ingest bytes per record", ingest_bytes),
            ("requests", requests),
            ("faults seen", self.faults_at_s.len().to_string()),
            ("failed reads", self.read_errors.to_string()),
        ]
    }
}

impl Display for Figures {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let (rate, seconds, moves) = (self.rate, self.seconds, self.moves_at_s.len());
        let run = format!("{rate:.0} events/s for {seconds} s, with {moves} moves");
        line(out, "rate", run)?;
        line(out, "staleness", self.staleness.headline())?;
        write!(out, "{}", self.staleness)?;
        line(out, "a poll's wait in ms", self.polls)?;
        for view in &self.views {
            write!(out, "{view}")?;
        }
        for (label, value) in self.totals() {
            line(out, label, value)?;
        }
        Ok(())
    }
}

impl Display for Report {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        for Attempt {
            rate,
            held,
            outcome,
        } in &self.search
        {
            line(
                out,
                &format!(
                    "{rate} events/s {}",
                    if *held { "held" } else { "did not hold" }
                ),
                outcome,
            )?;
        }
        self.figures
            .iter()
            .try_for_each(|figures| write!(out, "{figures}"))?;
        line(out, "exact", self.exact)?;
        for check in &self.checks {
            let Check {
                version,
                rows,
                rows_compared,
                subscribers_compared,
                ..
            } = check;
            let extent = if check.whole {
                "all".to_owned()
            } else {
                format!("a sample of {rows_compared} of")
            };
            let compared = format!("{extent} {rows} rows, and {subscribers_compared} subscribers");
            line(out, &format!("  at version {version}"), compared)?;
            for difference in check.differences.iter().take(DIFFERENCES_SHOWN) {
                writeln!(out, "    WRONG: {difference}")?;
            }
        }
        Ok(())
    }
}
