//! A run's figures as a table for the terminal.

use std::fmt::{self, Display, Formatter};

use super::balance::ViewBalance;
use super::check::Check;
use super::footprint::Growth;
use super::report::{Figures, Report};
use super::search::Attempt;
use super::staleness::{Quantiles, Staleness};

const DIFFERENCES_SHOWN: usize = 5;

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
        )?;
        let (first, rest) = (self.first_seconds_p99_ms, self.after_first_seconds_p99_ms);
        line(
            out,
            "p99 in the first 5 s, and after",
            format!("{first}, {rest} ms"),
        )?;
        if let Some((second, last)) = self.second_minute_p99_ms.zip(self.last_minute_p99_ms) {
            line(
                out,
                "p99 in minute 2, and the last",
                format!("{second}, {last} ms"),
            )?;
        }
        line(
            out,
            "p99 in the worst second",
            format!("{} ms", self.worst_second_p99_ms),
        )
    }
}

impl Display for Growth {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let [early, middle, late] = self.peaks_by_third.map(|bytes| bytes / 1e6);
        let (median, ratio) = (self.median / 1e6, self.peak_over_median);
        write!(
            out,
            "median {median:.0} MB, peak {ratio:.2} times that; \
             peaks by third {early:.0}, {middle:.0}, {late:.0} MB"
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
        let megabytes = |bytes: f64| format!("{:.0} MB", bytes / 1e6);
        let moved = megabytes(self.moved_bytes as f64);
        let migrations = format!("{}, which moved {moved}", self.migrations.len());
        let [state, peak] = [self.state_bytes, self.peak_state_bytes].map(megabytes);
        let cpu_imbalance = format!(
            "{:.2}, and {:.2} in the worst settled window",
            self.busiest_worker_total_cpu_over_mean, self.busiest_worker_cpu_over_mean
        );
        let state_imbalance = format!("{:.2}", self.busiest_worker_state_over_mean);
        let efficiency = format!("{:.0}", self.events_per_cpu_second);
        let role = |(role, cores)| format!("{role} {cores:.2}, ");
        let roles: String = self.cores_by_role.iter().map(role).collect();
        let cores: f64 = self.cores_by_role.values().sum();
        let memory =
            (self.memory_by_role.iter()).map(|(role, it)| format!("{role} {}", megabytes(*it)));
        let ingest_bytes = format!("{:.1}", self.ingest_bytes_per_record);
        let (refused, lost) = (self.refused_requests, self.unanswered_requests);
        let requests = format!("{}: {refused} refused, {lost} unanswered", self.requests);
        vec![
            ("longest pause between versions", pause),
            ("longest resubscription", resubscription),
            ("never shown", self.staleness.never_shown.to_string()),
            ("migrations", migrations),
            ("state", format!("{state} at the end, {peak} at most")),
            ("largest state over mean", state_imbalance),
            (
                "rows delivered to dashboards",
                self.rows_delivered.to_string(),
            ),
            ("busiest worker's CPU over mean", cpu_imbalance),
            ("events per CPU-second", efficiency),
            (
                "cores",
                format!("{cores:.2}: {roles}besides bench {:.2}", self.bench_cores),
            ),
            ("resident at the end", Vec::from_iter(memory).join(", ")),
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
        if let (Some(teams), Some(worst)) = (&self.team_staleness, self.worst_team_view_p99_ms) {
            line(out, "  team views", teams.overall)?;
            line(out, "p99 of the worst team view", format!("{worst} ms"))?;
        }
        if let Some(views) = &self.team_views {
            let (median, most) = (views.median_view_p99_ms, views.p99_view_p99_ms);
            line(
                out,
                "  of half, and of 99% of them",
                format!("{median} ms, {most} ms"),
            )?;
            line(
                out,
                "team views over 2 s, refused",
                format!("{}, {}", views.views_over_2_s, views.refused),
            )?;
            line(
                out,
                "longest CREATE during the run",
                format!("{} ms", views.longest_creation_ms),
            )?;
        }
        if let Some(worst) = self.worst_p99_ms_after_a_step {
            let steps = self.p99_ms_after_steps.len();
            let value = format!("{worst} ms at the worst of {steps} steps");
            line(out, "p99 in the second after a step", value)?;
        }
        line(out, "a poll's wait in ms", self.polls)?;
        if let Some(sinks) = &self.sinks {
            line(out, "a page's delay in ms", sinks.delay)?;
        }
        (self.old_reads.iter()).try_for_each(|it| line(out, "an old key's read in ms", it))?;
        if let Some(pollers) = &self.pollers {
            for (panel, waits) in &pollers.waits {
                line(out, &format!("panel {panel:?} in ms"), waits)?;
            }
            for (panel, times) in &pollers.service {
                line(out, &format!("{panel:?} on a connection"), times)?;
            }
            for (panel, ms) in &pollers.first_ms {
                line(out, &format!("the first {panel:?}"), format!("{ms} ms"))?;
            }
            let polls = format!("{}, and {} not", pollers.answered, pollers.unanswered);
            line(out, "panels answered", polls)?;
            let megabytes = format!("{:.0} MB", self.peak_gateway_bytes / 1e6);
            line(out, "the largest gateway", megabytes)?;
        }
        if let Some((floor, multiple)) = self.log_floor.zip(self.p99_over_log_floor) {
            line(out, "the log's floor in ms", floor)?;
            line(out, "p99 over the floor's", format!("{multiple:.1}"))?;
        }
        for outcome in &self.injected_faults {
            let (fault, worst) = (&outcome.fault, outcome.worst_second_p99_ms);
            line(
                out,
                &fault.label(),
                format!("p99 {worst} ms in the worst second"),
            )?;
        }
        for view in &self.views {
            write!(out, "{view}")?;
        }
        for (label, value) in self.totals() {
            line(out, label, value)?;
        }
        for (label, growth) in [
            ("resident memory", &self.footprint.memory),
            ("frozen", &self.footprint.frozen),
            ("log", &self.footprint.log),
            ("checkpoints", &self.footprint.checkpoints),
        ] {
            (growth.iter()).try_for_each(|growth| line(out, label, growth))?;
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
        let (rows, seconds) = (self.rows_compared, self.checking_seconds);
        line(out, "rows compared", format!("{rows}, in {seconds:.0} s"))?;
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
            } else if check.is_sampled {
                format!("a sample of {rows_compared} of more than")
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
