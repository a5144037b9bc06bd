//! Lines for the operator from a process that must outlive its output.
//!
//! `println!` panics on a closed pipe or a full disk, and a panic in `up` ends every node. A line
//! that cannot be written is dropped instead, since there is nowhere left to report the failure.

use std::fmt::Display;
use std::io::{Write, stderr, stdout};

/// Writes a line to standard output, if it can.
pub fn say(line: impl Display) {
    let _ = writeln!(stdout(), "{line}");
}

/// Writes a line to standard error, if it can.
pub fn note(line: impl Display) {
    let _ = writeln!(stderr(), "{line}");
}
