//! Has another process decode Parquet, and Arrow that is not flat.
//!
//! The libraries that read those trust the lengths in a file, and a few bytes can stand for gigabytes.
//! A failed allocation cannot be caught, so they run in a child with a limit on its memory and its time.
//! It answers with flat Arrow, which is [checked](super::ipc) like any body. If it dies, only its request fails.
//!
//! Each way, a message is some JSON and a body, each after its length. A child ends with its input.

mod child;
mod flatten;

use std::io::{self, Read, Write};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};

use arrow::array::ArrayRef;
use axum::http::StatusCode;
use skewproof_net::lock;

pub use self::child::decode_for_parent;
use super::format::Format;
use super::{Target, ipc};
use crate::Rejection;

/// The argument on which the gateway's own program must run [`decode_for_parent`].
pub const DECODER_COMMAND: &str = "decode-for-parent";
const MOST_IDLE: usize = 8;

static IDLE: Mutex<Vec<Helper>> = Mutex::new(Vec::new());

static IS_OFFERED: AtomicBool = AtomicBool::new(false);

struct Helper(Child);

/// Says that this program heeds [`DECODER_COMMAND`]. Until then, a body that needs a child is refused.
pub fn offer_decoders() {
    IS_OFFERED.store(true, Relaxed);
}

pub fn decode(target: Target, format: Format, body: &[u8]) -> Result<Vec<ArrayRef>, Rejection> {
    let question =
        serde_json::to_vec(&(target.stream, format, target.unknown)).map_err(Rejection::invalid)?;
    let mut helper = Helper::take().map_err(unavailable)?;
    let [verdict, records] = helper
        .ask([&question, body])
        .map_err(|error| helper.blame(error))?;
    if lock(&IDLE).len() < MOST_IDLE {
        lock(&IDLE).push(helper);
    }
    match serde_json::from_slice::<Option<(u16, Rejection)>>(&verdict).map_err(unavailable)? {
        None => ipc::decode(target.stream, &OnceLock::new(), &records.into()),
        Some((status, rejection)) => Err(Rejection {
            status: StatusCode::from_u16(status).map_err(unavailable)?,
            ..rejection
        }),
    }
}

impl Helper {
    fn take() -> io::Result<Self> {
        if !IS_OFFERED.load(Relaxed) {
            return Err(io::ErrorKind::Unsupported.into());
        }
        while let Some(mut idle) = { lock(&IDLE).pop() } {
            if idle.0.try_wait()?.is_none() {
                return Ok(idle);
            }
        }
        // This is the running program, even if its file has been replaced.
        let mut command = Command::new("/proc/self/exe");
        // The allocator would otherwise use up the limit with what it only reserves.
        command
            .arg(DECODER_COMMAND)
            .env("MIMALLOC_ARENA_RESERVE", "64MiB");
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::null());
        command.spawn().map(Self)
    }

    fn ask(&mut self, question: [&[u8]; 2]) -> io::Result<[Vec<u8>; 2]> {
        let pipes = self.0.stdin.as_mut().zip(self.0.stdout.as_mut());
        let (input, output) = pipes.ok_or(io::ErrorKind::BrokenPipe)?;
        send(input, question)?;
        receive(output)
    }

    /// Why it gave no answer.
    fn blame(&mut self, error: io::Error) -> Rejection {
        use std::os::unix::process::ExitStatusExt;

        use rustix::process::Signal;
        let own_faults = [Signal::ABORT, Signal::SEGV, Signal::XCPU].map(|it| Some(it.as_raw()));
        match self
            .0
            .wait()
            .is_ok_and(|it| own_faults.contains(&it.signal()))
        {
            true => Rejection::new(
                StatusCode::PAYLOAD_TOO_LARGE,
                "the body is damaged, or takes too much to decode: send fewer records at a time",
            ),
            false => unavailable(error),
        }
    }
}

impl Drop for Helper {
    fn drop(&mut self) {
        let _ended = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn unavailable(error: impl std::fmt::Display) -> Rejection {
    Rejection::new(
        StatusCode::SERVICE_UNAVAILABLE,
        format!("the gateway's decoder does not run: {error}"),
    )
}

fn send(pipe: &mut impl Write, parts: [&[u8]; 2]) -> io::Result<()> {
    for part in parts {
        pipe.write_all(&part.len().to_le_bytes())?;
        pipe.write_all(part)?;
    }
    pipe.flush()
}

fn receive(pipe: &mut impl Read) -> io::Result<[Vec<u8>; 2]> {
    let mut part = || {
        let mut length = 0usize.to_le_bytes();
        pipe.read_exact(&mut length)?;
        let mut bytes = vec![0; usize::from_le_bytes(length)];
        pipe.read_exact(&mut bytes).map(|()| bytes)
    };
    Ok([part()?, part()?])
}
