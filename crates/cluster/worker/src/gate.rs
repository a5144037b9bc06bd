//! Holds back the reads and the questions for views that are not prompt, until they can be answered.
//!
//! A stride ends for thousands of views at once, and their readers all ask before the rows have come.
//! The queues of reads and of questions are searched at every slice, so they must stay short. Only a few
//! of these reads are let in at a time, which also keeps a critical view's reads from waiting behind them.

use std::collections::{BTreeMap, VecDeque};

use skewproof_control::{CellId, Version, ViewId, timing};
use skewproof_net::{Call, Caller};

use crate::cells::Cells;

/// How many short reads may be due before no more are let in.
pub const MAX_DUE_READS: usize = 4;
/// Beyond this many, a call is dropped, and its caller finds it lost.
const MAX_CALLS: usize = 1 << 17;

#[derive(Default)]
pub struct Gate {
    /// The calls that wait for each view's cells, oldest first.
    early: BTreeMap<ViewId, Vec<(Caller, Call)>>,
    /// The reads and the questions that can be answered.
    reads: VecDeque<(Caller, Call)>,
    questions: VecDeque<(Caller, Call)>,
    calls: usize,
}

/// The cell that a call asks first, and the version that it waits for.
fn subject(call: &Call) -> Option<(CellId, Version)> {
    match call {
        Call::Read {
            version, requests, ..
        } => Some((requests.first()?.0, *version)),
        Call::Changes(call) => Some((call.cell, call.version)),
        _ => None,
    }
}

impl Gate {
    /// Takes a call, or gives it back if it need not pass through here.
    pub fn admit(&mut self, caller: Caller, call: Call, cells: &Cells) -> Option<(Caller, Call)> {
        let view = subject(&call).and_then(|(cell, _)| cells.applied_by(cell));
        let is_gated = |(view, _): &(ViewId, _)| match &call {
            Call::Changes(call) => cells.is_striding(call.dependent),
            // A subscription's requests must keep their order, even if strides have just ended.
            _ => cells.is_striding(*view) || (self.calls > 0 && !cells.is_urgent(*view)),
        };
        let Some((view, _)) = view.filter(is_gated) else {
            return Some((caller, call));
        };
        if self.calls < MAX_CALLS {
            self.calls += 1;
            let is_due =
                subject(&call).is_some_and(|(cell, version)| cells.can_answer(cell, version));
            // Hundreds of other dependents' questions may be waiting for a later version of this source.
            if is_due && matches!(call, Call::Changes(_)) {
                self.questions.push_back((caller, call));
                return None;
            }
            self.early.entry(view).or_default().push((caller, call));
            if is_due {
                self.review(view, cells);
            }
        }
        None
    }

    /// Looks again at the calls for a view whose cells have moved on.
    pub fn review(&mut self, view: ViewId, cells: &Cells) {
        let is_due = |(_, call): &mut (_, Call)| {
            subject(call).is_none_or(|(cell, version)| cells.can_answer(cell, version))
        };
        for due in self
            .early
            .get_mut(&view)
            .into_iter()
            .flat_map(|calls| calls.extract_if(.., is_due))
        {
            match due.1 {
                Call::Changes(_) => self.questions.push_back(due),
                _ => self.reads.push_back(due),
            }
        }
    }

    /// The same for all views. It also drops the calls that nobody waits for.
    pub fn review_all(&mut self, cells: &Cells) {
        self.early.retain(|_, calls| {
            self.calls -= calls
                .extract_if(.., |(caller, _)| {
                    !caller.is_waiting(timing::READ_ABANDONED_AFTER)
                })
                .count();
            !calls.is_empty()
        });
        for view in Vec::from_iter(self.early.keys().copied()) {
            self.review(view, cells);
        }
    }

    /// The next call to let in. It is a read only if there `is_room` for one.
    pub fn next(&mut self, is_room: impl FnOnce() -> bool) -> Option<(Caller, Call)> {
        let next = self
            .questions
            .pop_front()
            .or_else(|| self.reads.pop_front_if(|_| is_room()))?;
        self.calls -= 1;
        Some(next)
    }
}
