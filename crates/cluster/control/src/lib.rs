//! The entries of the control log, and the cluster state that results from applying them in order.
//!
//! The control log is the cluster's only means of agreement. [`ControlState`] is a pure function of
//! a prefix of that log, so every coordinator, router and gateway computes the same state without
//! asking another node. This crate does no I/O. It depends on `query` for the catalog, on
//! `hypercube` and `join` for plans, and on `checkpoint` for the addresses of saved data. Every
//! other cluster crate depends on it.
//!
//! Start with `entry.rs`, which lists what can be logged, and then read `state.rs`, which applies
//! it. `layout.rs` says which worker holds which cell, and `builds.rs` explains how cells are
//! replaced. `docs/changing/glossary.md` defines the terms.
//!
//! Three rules keep answers exact whatever fails:
//!
//! 1. No node acts on a decision until it has read the decision back from the control log.
//! 2. A frame (the rows of one version for one worker) is a function of the log, so any router's
//!    copy of it will do, and a worker applies exactly one copy.
//! 3. A cell's id is never reused. A cell starts empty at a logged version, and answers reads only
//!    from a later logged version, by which all its earlier rows have arrived.

mod announcements;
mod audit;
mod backups;
mod bases;
mod builds;
mod checkpoint;
mod checkpoints;
mod clearances;
mod commits;
mod definitions;
mod deployments;
mod derived;
mod distrust;
mod entry;
mod eras;
mod fences;
mod format;
mod halt;
mod holding;
#[cfg(test)]
mod holding_tests;
mod inheritance;
mod kept;
mod lag;
mod layout;
mod layout_index;
mod lifecycle;
mod logged_filters;
mod needs;
mod node;
mod owners;
mod past_leaders;
mod pieces;
mod pins;
mod premises;
mod readings;
mod replacing;
mod replicas;
mod retention;
mod rewind;
mod rules;
mod sharing;
#[cfg(test)]
mod sharing_tests;
mod sinks;
mod snapshots;
mod soundness;
mod state;
mod strides;
mod time;
pub mod timing;
mod trail;
mod turns;
mod unreadable;
mod widening;

pub use announcements::{Announced, Announcement, VOID};
pub use audit::Audit;
pub use backups::BACKUP_LEASE;
pub use bases::{Bases, Unchanged};
pub use builds::Migration;
pub use checkpoint::{Blob, Checkpoint, CheckpointPart, Extent, Saved, Subject, ViewCheckpoint};
pub use checkpoints::{CheckpointChange, Doubt};
pub use commits::{Commit, Commits, Reads, STAGE_LIFETIME_MICROS, StageId, Target};
pub use definitions::{Definition, Definitions, OUTCOME_UNKNOWN, OUTDATED};
pub use deployments::Deployments;
pub use derived::DerivedRows;
pub use distrust::Proof;
pub use entry::{
    Change, CheckpointAttempt, Command, Cut, Decision, Entry, Hold, Mark, PinnedFor, Position,
};
pub use eras::Eras;
pub use fences::Fences;
pub use format::{Format, STORED, StoredFormat, Unreadable, none_if_absent};
pub use halt::{Halt, Lacking, Loss, pause_after_check};
pub use holding::Start;
pub use kept::{Keep, KeptView, NewKept, is_kept};
pub use lag::{Lag, LagChange, ViewState, first_to_suspend};
pub use layout::{
    Build, CellId, Deployment, Grid, GridId, HistorySource, Layout, Member, Placement, ReplayStart,
    ViewId, WorkerId,
};
pub use layout_index::Upstream;
pub use lifecycle::{Lifecycle, Purpose};
pub use logged_filters::{FilterPiece, LoggedFilter, LoggedFilters};
pub use node::{Address, ClusterId, Node, Role, Thread, split_address};
pub use owners::{Owner, OwnerEdits, Owners};
pub use past_leaders::PastLeader;
pub use pieces::{Piece, pieces_of};
pub use premises::{Checked, Premise};
pub use retention::{Archiving, Origin, Retention, StepEnd, TrimPoint};
pub use rewind::GAP_REASON;
pub use rules::Rules;
pub use sharing::{Family, Instance, NewInstance, Provider, SHARED_IDS, SharingChange};
pub use sinks::{SinkSource, SinksReached};
pub use snapshots::{SnapshotFinder, SnapshotPiece, snapshot_entries};
pub use state::{Answer, ControlState};
pub use strides::{Stride, Takers};
pub use time::{Jump, Time, TimeChange};
pub use trail::Footstep;
pub use turns::Turn;
pub use widening::{EmptyPartition, Widening};

/// The number of a cut. Versions start at 1; 0 stands for the empty prefix.
pub type Version = u64;
