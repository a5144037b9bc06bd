//! The rows that a cell gains under a new plan, set aside until that plan answers.
//!
//! Until then the cell is untouched, so a build that is given up leaves nothing to undo. Each row
//! is set aside once: a version is applied once, and a repeated load is known by its number.

use std::collections::BTreeMap;

use anyhow::Context;
use skewproof_join::{Inputs, Program};

use super::loader::Loading;
use crate::Version;
use crate::message::Load;

pub struct Amendment {
    /// The first version that has these rows; `Version::MAX` while the build runs.
    pub from: Version,
    pub inputs: Vec<Inputs>,
    pub rows: usize,
    /// The number of each source's next load.
    next_loads: BTreeMap<usize, u64>,
}

impl Amendment {
    pub fn new() -> Self {
        Self {
            from: Version::MAX,
            inputs: Vec::new(),
            rows: 0,
            next_loads: BTreeMap::new(),
        }
    }

    pub fn add(&mut self, inputs: Inputs) {
        self.rows += inputs.len();
        self.inputs.push(inputs);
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
