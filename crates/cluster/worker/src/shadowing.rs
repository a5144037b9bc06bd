//! Prepares a cell's [shadow](skewproof_join::Blueprint) before a costly step of its range.
//!
//! Shortly before the step, the cell freezes rows until it fits in half its allowance. The shadow gets the other
//! half. It is made, expired and kept up to date in the background, so no version and no read waits for it.
//! It is only a shortcut: if it is dropped at any moment, the cell takes the step by itself.
//!
//! **Invariant:** the shadow and the versions that it has `missed` together have all the cell's input.

use std::rc::Rc;

use anyhow::Context;
use skewproof_control::Version;
use skewproof_join::{Allowance, Cell, Freezer, NextStep, Wait};
use skewproof_net::Section;
use skewproof_slice::Sliced;

use crate::hosted::{ROW_BYTES, insert_sections};
use crate::repartition::Repartition;

/// A step is costly if it reads this many frozen rows, which takes about 0.2 s, or more than the allowance holds.
const COSTLY_ROWS: usize = 128 << 10;
/// Preparing starts this long before the step, for each row that must be copied or read. That is over ten times
/// the work, since the worker has much else to do.
const LEAD_MICROS_A_ROW: i64 = 30;
const LEAST_LEAD_MICROS: i64 = 2_000_000;
/// With less time than this for each row, it is not worth starting.
const NEEDED_MICROS_A_ROW: i64 = 4;
/// A cell that is making room is held at this share of its allowance, at which it freezes without pausing.
const FULLNESS: f64 = 0.95;
/// What a small cell, or its missed versions, may take beyond their share of the allowance.
const SLACK_BYTES: usize = 16 << 20;

/// A version's input, which the cell has applied and its shadow has not.
pub struct Missed {
    pub version: Version,
    pub sections: Rc<Vec<Section>>,
    pub gained: Rc<Vec<Repartition>>,
}

pub struct Shadow {
    pub cell: Cell,
    pub freezer: Freezer,
}

type Outcome = anyhow::Result<Box<Shadow>>;

#[derive(Default)]
pub struct Shadowing {
    stage: Stage,
    /// After a shadow has been given up, no other is begun before this time.
    rests_until_micros: i64,
    /// How many shadows have taken over, and have yet to be reported.
    pub takeovers: u64,
}

#[derive(Default)]
enum Stage {
    #[default]
    None,
    /// The shadow will be begun by this time at the latest.
    MakingRoom(i64),
    Preparing(Box<Preparation>),
}

pub struct Preparation {
    /// The time of the step.
    time_micros: i64,
    /// Exactly one of these two is set.
    idle: Option<Box<Shadow>>,
    work: Option<Sliced<Outcome>>,
    missed: Vec<Missed>,
    missed_bytes: usize,
    /// The shadow's size when it was last idle, or else the cell's when it was copied.
    bytes: usize,
    allowance: Allowance,
    /// Whether it waits for a segment. It tries again when some bytes have come.
    is_stalled: bool,
}

impl Shadowing {
    /// What the cell itself may hold, given what it would have alone.
    pub fn share(&self, mut allowance: Allowance, cell: &Cell) -> Allowance {
        let half = allowance.bytes / 2;
        allowance.bytes = match self.stage {
            Stage::None => allowance.bytes,
            // A sudden cut would have one version wait for all the freezing.
            _ => ((cell.hot_bytes() as f64 / FULLNESS) as usize).clamp(half, allowance.bytes),
        };
        allowance
    }

    /// Drops any shadow.
    pub fn cancel(&mut self) {
        self.stage = Stage::None;
    }

    /// Takes the next decision, for a cell that has just applied `version`.
    pub fn review(&mut self, cell: &mut Cell, version: Version, allowance: &Allowance) {
        let now = cell.time_micros();
        if let Stage::Preparing(it) = &mut self.stage {
            it.allowance.bytes = allowance.bytes / 2;
            if it.missed_bytes > SLACK_BYTES + allowance.bytes / 4 {
                let time_micros = it.time_micros;
                self.give_up(now, time_micros);
            }
            return;
        }
        let is_costly =
            |it: &NextStep| it.frozen_rows > COSTLY_ROWS.min(allowance.bytes / ROW_BYTES);
        let step = cell.next_step().filter(is_costly);
        let Some(step) = step.filter(|_| now >= self.rests_until_micros) else {
            return self.cancel();
        };
        let (hot, left) = (cell.hot_bytes(), step.time_micros.saturating_sub(now));
        let rows = (step.frozen_rows + hot / ROW_BYTES) as i64;
        let Stage::MakingRoom(latest) = self.stage else {
            let leads = rows * NEEDED_MICROS_A_ROW..LEAST_LEAD_MICROS + rows * LEAD_MICROS_A_ROW;
            if leads.contains(&left) {
                self.stage = Stage::MakingRoom(now + left / 3);
            }
            return;
        };
        if hot > allowance.bytes / 2 && now < latest {
            return;
        }
        let fits = hot <= SLACK_BYTES + allowance.bytes / 3 * 2;
        let Some(blueprint) = fits.then(|| cell.blueprint()).flatten() else {
            return self.give_up(now, step.time_micros);
        };
        tracing::debug!(
            view = cell.program().view().id,
            ?step,
            hot,
            left,
            "began a shadow"
        );
        let allowance = Allowance {
            bytes: allowance.bytes / 2,
            shelf: allowance.shelf.clone(),
        };
        let (blueprint, own) = (Box::new(blueprint), Box::new(allowance.clone()));
        let work = Sliced::new(move || {
            let (mut cell, mut freezer) = (blueprint.build()?, Freezer::default());
            cell.limit_thawing(Some(own.thaw_limit()));
            cell.expire(step.time_micros);
            freezer.end_task(&mut cell, Some(*own));
            cell.seal(version);
            Ok(Box::new(Shadow { cell, freezer }))
        });
        self.stage = Stage::Preparing(Box::new(Preparation {
            time_micros: step.time_micros,
            idle: None,
            work: Some(work),
            missed: Vec::new(),
            missed_bytes: 0,
            bytes: hot,
            allowance,
            is_stalled: false,
        }));
    }

    fn give_up(&mut self, now: i64, step_micros: i64) {
        tracing::debug!("gave up a shadow");
        (self.stage, self.rests_until_micros) = (Stage::None, now.midpoint(step_micros));
    }

    /// Hears of the version that the cell is about to apply. If that takes the step, it returns the shadow
    /// instead, which must be given the version.
    pub fn begin_version(&mut self, time_micros: i64, input: Missed) -> Option<Box<Preparation>> {
        match std::mem::take(&mut self.stage) {
            Stage::Preparing(it) if time_micros >= it.time_micros => {
                self.takeovers += 1;
                return Some(it);
            }
            Stage::Preparing(mut it) => {
                let bytes = input.sections.iter().map(|it| it.rows.len());
                let gained = input.gained.iter().map(|it| it.rows * ROW_BYTES);
                it.missed_bytes += size_of::<Missed>() + bytes.chain(gained).sum::<usize>();
                it.missed.push(input);
                self.stage = Stage::Preparing(it);
            }
            other => self.stage = other,
        }
        None
    }

    /// Lets a shadow that waits for a segment try again.
    pub fn wake_stalled(&mut self) {
        if let Stage::Preparing(it) = &mut self.stage {
            it.is_stalled = false;
        }
    }

    pub fn has_work(&self) -> bool {
        matches!(&self.stage, Stage::Preparing(it) if it.is_behind() && !it.is_stalled)
    }

    /// Runs one slice of the shadow's work, and says whether it now waits for a segment.
    pub fn run(&mut self, mut may_go_on: impl FnMut() -> bool) -> anyhow::Result<bool> {
        let Stage::Preparing(it) = &mut self.stage else {
            return Ok(false);
        };
        let mut is_stalled = false;
        it.run(|| {
            is_stalled = skewproof_join::has_paused_for_bytes();
            !is_stalled && may_go_on()
        })?;
        it.is_stalled = is_stalled;
        Ok(is_stalled)
    }

    /// The memory that the shadow takes.
    pub fn bytes(&self) -> usize {
        match &self.stage {
            Stage::Preparing(it) => it.bytes + it.missed_bytes,
            _ => 0,
        }
    }
}

impl Preparation {
    fn is_behind(&self) -> bool {
        self.work.is_some() || !self.missed.is_empty()
    }

    fn run(&mut self, may_go_on: impl FnMut() -> bool) -> anyhow::Result<()> {
        if let Some(mut shadow) = self.idle.take() {
            let input = Box::new((std::mem::take(&mut self.missed), self.allowance.clone()));
            self.bytes += std::mem::take(&mut self.missed_bytes);
            self.work = Some(Sliced::new(move || {
                let (missed, allowance) = *input;
                (missed.into_iter()).try_for_each(|it| shadow.catch_up(&it, &allowance))?;
                Ok(shadow)
            }));
        }
        if let Some(outcome) = self.work.as_mut().and_then(|it| it.run_while(may_go_on)) {
            let shadow = outcome.context("a cell's shadow")?;
            self.bytes = shadow.cell.hot_bytes();
            (self.idle, self.work) = (Some(shadow), None);
        }
        Ok(())
    }

    /// Does whatever work is left, as part of the task that calls it.
    pub fn finish(mut self) -> Outcome {
        tracing::debug!(
            is_late = self.work.is_some(),
            missed = self.missed.len(),
            "a shadow takes over"
        );
        while self.is_behind() {
            self.run(|| false)?;
            Wait::take().map_or_else(skewproof_slice::end_step, Wait::pause);
        }
        Ok(self.idle.expect("no work is under way"))
    }
}

impl Shadow {
    fn catch_up(&mut self, missed: &Missed, allowance: &Allowance) -> anyhow::Result<()> {
        let cell = &mut self.cell;
        cell.limit_thawing(Some(allowance.thaw_limit()));
        missed.gained.iter().for_each(|it| it.take_over(cell));
        insert_sections(cell, &missed.sections)?;
        self.freezer.end_task(cell, Some(allowance.clone()));
        cell.seal(missed.version);
        cell.retain(missed.version, &[]);
        Ok(())
    }
}
