//! A view's options: what `WITH (...)` and `ALTER MATERIALIZED VIEW ... SET (...)` may say.
//!
//! No option changes what a view compiles to, so the catalog keeps them beside the view, and
//! altering one never has the view computed again.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The options of one view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewOptions {
    /// What reads do once an expression of the view has failed.
    pub on_error: OnError,
    /// Whose work goes first when the cluster cannot do all of it.
    pub priority: Priority,
    /// How many copies of each cell are kept.
    pub replicas: Replicas,
    // Gains the suspension of this view before it crowds the others; that was not measured apart
    // from the workers' own limit. Off because no size suits every view, and a view with a limit
    // cannot be shared. Set it for a view whose growth is in doubt. See journal/views-apart.md.
    /// The most bytes that its cells may hold, over the whole cluster, before it is suspended.
    pub memory_limit: Option<u64>,
    /// Whether it may do without records that have been trimmed.
    #[serde(default)]
    pub history: History,
}

/// Which of its streams' records a view must have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum History {
    /// All of them. It is refused if some are gone, and input is refused before it would miss any.
    #[default]
    Complete,
    // Gains views on streams that have been trimmed, which is nothing to measure. Off because the
    // answer then lacks old records, and a long suspension gives the view up. Turn it on for a view that
    // may start again. See journal/suspension-without-loss.md.
    /// Those that are still kept when it starts.
    Retained,
}

impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Complete => "complete",
            Self::Retained => "retained",
        })
    }
}

/// How many copies of each of a view's cells are kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Replicas {
    /// A lost cell is rebuilt before the view answers again.
    #[default]
    One,
    // Gains answers while a lost cell is rebuilt. On ten machines the worst second at a loss was
    // 2.4 to 5.3 s against 3.6 to 4.6 with one copy, and on a later build 5.6 to 19.1 against 10.9
    // to 25.3. Off because it doubles the view's state and work, and migrations took 5 to 12 s
    // instead of 1 to 3. Turn it on for a view that must answer through the loss of a machine. See
    // journal/replicas.md.
    /// Each cell has a second copy on another machine, and either may answer.
    Two,
}

impl fmt::Display for Replicas {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::One => "1",
            Self::Two => "2",
        })
    }
}

/// How a view is treated when the cluster is short of time or memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Priority {
    /// It gets an equal share with the other such views, and may be suspended.
    #[default]
    Normal,
    // Gains first place on every worker, and no suspension; that gain was not measured by itself.
    // Off because such a view has its streams' input refused when it cannot keep up, and can delay
    // the others. Turn it on for the few views that must never stop. See journal/views-apart.md.
    /// It is served first, and is never suspended.
    Critical,
}

impl fmt::Display for Priority {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Normal => "normal",
            Self::Critical => "critical",
        })
    }
}

/// What a view does about the records, combinations and groups on which an expression fails.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum OnError {
    /// The reads that depend on them fail.
    #[default]
    Fail,
    // Gains reads that go on past a bad record, which is nothing to measure. Off because the answer
    // then lacks rows, where PostgreSQL would give an error. Turn it on if such an answer is better
    // than none, and watch `skewproof.errors`. See journal/failing-records.md.
    /// They are left out.
    Skip,
}

impl fmt::Display for OnError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Fail => "fail",
            Self::Skip => "skip",
        })
    }
}

impl ViewOptions {
    /// Whether the view's priority is critical.
    pub fn is_critical(&self) -> bool {
        self.priority == Priority::Critical
    }

    /// The options of a shared view from which a view with these options can be read, if one can.
    /// `on_error` is left out, since it only says how to read. A memory limit needs cells of its own.
    pub fn shared(self) -> Option<Self> {
        self.memory_limit.is_none().then_some(Self {
            on_error: OnError::default(),
            history: History::default(),
            ..self
        })
    }
}
