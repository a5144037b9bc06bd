//! What a router tells the planner of one view's traffic.
//!
//! Rows are sampled as they are routed. But a view's first records are *previewed*: sampled as soon
//! as they are read, so that its plan can be fitted to them before any is cut and delivered.

use skewproof_hypercube::{JoinGraph, Traffic};
use skewproof_input::{Fresh, Malformed};
use skewproof_join::Program;

use super::projection::project;
use crate::routing::Routable;

/// The routers together preview this many records, which fills the planner's sample.
const PREVIEW_RECORDS: usize = 48_000;

pub struct Sampler {
    traffic: Traffic,
    to_preview: usize,
    /// The previewed records that are in no version yet.
    previewed: usize,
}

impl Sampler {
    pub fn new(graph: &JoinGraph, routers: usize) -> Self {
        Self {
            traffic: Traffic::new(graph),
            to_preview: PREVIEW_RECORDS / routers.max(1),
            previewed: 0,
        }
    }

    /// Takes note of an entry that has just been read.
    pub fn preview(
        &mut self,
        program: &impl AsRef<Program>,
        entry: &Fresh,
    ) -> Result<(), Malformed> {
        if self.to_preview == 0 {
            return Ok(());
        }
        let entries = std::slice::from_ref(entry);
        let records = records_for(program.as_ref(), entries);
        self.to_preview = self.to_preview.saturating_sub(records);
        self.previewed += records;
        project(&[program], entries, 1, |_, rows| self.observe(&rows))
    }

    pub fn previewed(&self) -> usize {
        self.previewed
    }

    /// Takes note of rows that are being routed, unless they may have been previewed.
    pub fn sample(&mut self, rows: &Routable) {
        if self.previewed == 0 {
            self.observe(rows);
        }
    }

    /// Notes that all the rows of `entries` have been routed.
    pub fn pass(&mut self, program: &Program, entries: &[Fresh]) {
        self.previewed = self.previewed.saturating_sub(records_for(program, entries));
    }

    /// Whether the next report should not wait for its time.
    pub fn is_urgent(&self) -> bool {
        self.traffic.is_urgent() || (self.previewed > 0 && !self.traffic.is_empty())
    }

    /// The traffic since the last report, if there was any.
    pub fn report(&mut self, graph: &JoinGraph) -> Option<Traffic> {
        Some(self.traffic.take(graph)).filter(|report| !report.is_empty())
    }

    fn observe(&mut self, rows: &Routable) {
        let inputs = &rows.inputs;
        let label = |row, variable| inputs.value(row, variable).to_string();
        (self.traffic).observe(inputs.alias(), inputs.len(), &rows.fingerprints, &label);
    }
}

fn records_for(program: &Program, entries: &[Fresh]) -> usize {
    let aliases = &program.view().aliases;
    let is_read = |stream: u64| aliases.iter().any(|alias| alias.stream.id == stream);
    let streams = entries.iter().flat_map(Fresh::streams);
    streams.filter(|(id, _)| is_read(*id)).map(|(_, n)| n).sum()
}
