//! A view's lifecycle: the states that it can be in, and the only ways between them.
//!
//! ```text
//!            start                 finish            start
//!   Created ───────▶ Backfilling ─────────▶ Live ─────────────▶ Backfilling, Migrating
//!      ▲                  │                  ▲                  or Recovering
//!      └──────────────────┘                  └───────────────────────┘
//!        abort, if it has no cells                finish, or abort
//!
//!   any state ──fail──▶ Failed      any state ──suspend──▶ Suspended
//!   any state ──restart──▶ Created, when a view is detached, resumed or tried again
//! ```
//!
//! The state is part of the control state, so every node agrees on it. The coordinator decides
//! which event comes next, and [`Lifecycle::apply`] says what the event does.
//!
//! **Invariants:** a view has at most one build at a time, because the build is held in the state.
//! A view that is `Created`, `Failed` or `Suspended` has no grid. One that is `Live`, `Migrating` or `Recovering`
//! has a serving grid, though workers may have been lost from under it.

use serde::{Deserialize, Serialize};

use crate::Build;

/// The state of one view.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub enum Lifecycle {
    /// The view is defined, and has no cells.
    #[default]
    Created,
    /// A whole grid is being filled from the view's input. It is the view's first grid, or one that
    /// replaces a grid whose plan was a guess.
    Backfilling(Build),
    /// The serving grid answers, and nothing is being built.
    Live,
    /// New cells are being filled from the serving ones, for a new plan or for other workers.
    Migrating(Build),
    /// Cells whose workers are lost or silent are being rebuilt on other workers.
    Recovering(Build),
    /// The view has no cells and cannot be built, for this reason.
    Failed(String),
    /// The view's cells were taken away for this reason. `holding.rs` says what is kept for it.
    Suspended(String),
}

/// Why a build is started.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// To fill a whole grid from the view's input.
    Backfill,
    /// To move to another plan, or to other workers.
    Migration,
    /// To replace cells whose workers are lost or silent.
    Recovery,
}

pub(crate) enum Event {
    Start(Purpose, Build),
    /// The build's grid has become the serving one.
    Finish,
    /// The build is given up. `has_cells` says whether the view has a serving grid to go on with.
    Abort {
        has_cells: bool,
    },
    Fail(String),
    Suspend(String),
    /// The view has no cells, and is to be built as if it were new.
    Restart,
}

impl Lifecycle {
    /// Moves to the next state. Returns `None`, and changes nothing, if `event` cannot happen in
    /// this state. That is no error: a view may fail between a decision being made and being logged.
    pub(crate) fn apply(&mut self, event: Event) -> Option<()> {
        use {Event::*, Lifecycle::*, Purpose::*};
        *self = match (&*self, event) {
            (Created | Live, Start(Backfill, build)) => Backfilling(build),
            (Live, Start(Migration, build)) => Migrating(build),
            (Live, Start(Recovery, build)) => Recovering(build),
            (Backfilling(_), Abort { has_cells: false }) => Created,
            (Backfilling(_) | Migrating(_) | Recovering(_), Finish | Abort { .. }) => Live,
            (_, Fail(why)) => Failed(why),
            (_, Suspend(why)) => Suspended(why),
            (_, Restart) => Created,
            (_, Start(..) | Finish | Abort { .. }) => return None,
        };
        Some(())
    }

    /// Whether a view can be in this state with, or without, a serving grid.
    pub(crate) fn allows(&self, has_cells: bool) -> bool {
        match self {
            Self::Created | Self::Failed(_) | Self::Suspended(_) => !has_cells,
            Self::Backfilling(_) => true,
            Self::Live | Self::Migrating(_) | Self::Recovering(_) => has_cells,
        }
    }

    /// The running build, if there is one.
    pub fn build(&self) -> Option<&Build> {
        match self {
            Self::Backfilling(build) | Self::Migrating(build) | Self::Recovering(build) => {
                Some(build)
            }
            Self::Created | Self::Live | Self::Failed(_) | Self::Suspended(_) => None,
        }
    }

    pub(crate) fn build_mut(&mut self) -> Option<&mut Build> {
        match self {
            Self::Backfilling(build) | Self::Migrating(build) | Self::Recovering(build) => {
                Some(build)
            }
            Self::Created | Self::Live | Self::Failed(_) | Self::Suspended(_) => None,
        }
    }

    /// Whether the view has cells, or is on its way to having them.
    pub fn is_active(&self) -> bool {
        !matches!(self, Self::Failed(_) | Self::Suspended(_))
    }

    /// Why the view has failed, if it has.
    pub fn failure(&self) -> Option<&str> {
        match self {
            Self::Failed(why) => Some(why),
            _ => None,
        }
    }
}
