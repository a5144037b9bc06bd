//! The messages that nodes exchange, and the transport that carries them.
//!
//! Any message may be lost, delayed or repeated, but it never arrives altered. A role sends through
//! an [`Endpoint`], which reaches the machine only through a [`Host`]. A real process supplies a
//! host that uses TCP, and the simulator supplies one with a faulty network, so both run the same
//! role code.
//!
//! The crate depends on `control` and on the other crates whose types appear in messages, and on
//! `security` for TLS. Start with `message.rs`, which lists the whole protocol, and then read
//! `endpoint.rs`. A process may run several workers, and `parcel.rs` and `dispatch.rs` let them share
//! their messages.

mod activity;
mod dispatch;
mod endpoint;
mod errands;
mod frames;
mod heartbeats;
mod host;
mod joint;
mod jumps;
mod machine;
mod message;
mod metering;
mod note;
mod parcel;
mod patch;
mod peers;
mod standing;
mod status;
mod tcp;
pub mod versions;

pub use activity::{Activity, ConnectionState, Signal};
pub use dispatch::dispatch;
pub use endpoint::{Caller, Endpoint, Incoming, lock};
pub use errands::{Retrace, Scan, ScanPage, Stretch};
pub use frames::{FrameRows, SentFrames, send_frames};
pub use heartbeats::heartbeats;
pub use host::{Host, Usage, Work};
pub use joint::JointCalls;
pub use machine::{Machine, has_memory_to_spare};
pub use message::{
    Call, ChangesCall, DeferredRows, DerivedFrame, Frame, Heartbeat, InputQuestion, LastRecords,
    LateRows, Load, NodeReport, Notice, Outcome, Part, Reply, Section, Setback, SourceAttempt,
    SourceReport, ViewWork, WitnessReport, hangup,
};
pub use metering::{metered, note_allocation};
pub use note::{Note, keep_notes, read_note};
pub use parcel::{for_process, only_for};
pub use patch::{Patch, Patched};
pub use peers::{LinkTest, SilentPeer};
pub use standing::Standing;
pub use status::{
    Admission, CheckpointStatus, CopyProgress, Copying, GoneNode, NodeStatus, PlanStatus, Status,
    StreamReport, ViewStatus, WorkerStatus,
};
pub use tcp::{Outbound, listen};
