//! What a cell gains and loses in an in-place repartition, set aside until the new plan takes over.
//!
//! # Why this is exact
//!
//! A cell is kept under a new plan only if it can [shed](Shedding) any rows that it loses. Its new contents
//! are what is left, plus the rows that it gains. Those come from two places. Rows up to the build's `born`
//! version are sent as history by the cells that held them. Later rows come in specially
//! marked sections of frames. Each is set aside once, because a version is applied once and a
//! repeated load is recognised by its number.
//!
//! The gained rows must stay invisible while the old plan answers reads, or some join results would
//! be counted in two cells. So they are inserted all at once, as part of the first version that the
//! new plan answers for, which also sheds the lost ones.
//! Reads of earlier versions still see the cell without them. If the build is
//! aborted, the rows are dropped, and there is nothing to undo.

use std::collections::BTreeMap;

use anyhow::Context;
use skewproof_control::Version;
use skewproof_join::{Cell, Inputs, Program, Shedding};
use skewproof_net::Load;
use skewproof_transfer::Loading;

pub struct Repartition {
    /// The first version that has these rows; `Version::MAX` while the build runs.
    pub from: Version,
    pub inputs: Vec<Inputs>,
    pub rows: usize,
    pub shedding: Option<Shedding>,
    /// The number of each source's next load.
    next_loads: BTreeMap<usize, u64>,
}

impl Repartition {
    pub fn new() -> Self {
        Self {
            from: Version::MAX,
            inputs: Vec::new(),
            rows: 0,
            shedding: None,
            next_loads: BTreeMap::new(),
        }
    }

    pub fn add(&mut self, inputs: Inputs) {
        self.rows += inputs.len();
        self.inputs.push(inputs);
    }

    /// Makes the change, as part of the version that `cell` is applying.
    pub fn take_over(&self, cell: &mut Cell) {
        self.shedding
            .as_ref()
            .inspect(|shedding| cell.shed(shedding));
        if !self.inputs.is_empty() {
            cell.begin_history();
            self.inputs.iter().for_each(|it| cell.insert(it));
            cell.end_history();
        }
    }

    /// Sets a load aside, unless it is a repeat. Also returns how many bytes that was.
    pub fn load(&mut self, program: &Program, load: &Load) -> anyhow::Result<(Loading, usize)> {
        let next = self.next_loads.entry(load.source).or_default();
        if let Some(answer) = Loading::out_of_turn(load, *next) {
            return Ok((answer, 0));
        }
        *next += 1;
        for (alias, rows) in &load.pieces {
            self.add(program.decode(*alias, rows).context("gained rows")?);
        }
        let bytes = load.pieces.iter().map(|(_, rows)| rows.len()).sum();
        Ok((Loading::Finished, bytes))
    }
}
