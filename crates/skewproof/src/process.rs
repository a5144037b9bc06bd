//! What a process needs from the operating system: threads, limits, signals and locks.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::fs::{FlockOperation, Mode, OFlags, fcntl_lock};
use rustix::io::Errno;
use rustix::process::{Flock, FlockType, Pid, Resource, Rlimit, fcntl_getlk, getrlimit, setrlimit};
use tokio::runtime::{Builder, Handle};
use tokio::signal::unix::{SignalKind, signal};

/// Set by `up` to its own process id, for the nodes that it starts.
pub const PARENT_VARIABLE: &str = "SKEWPROOF_PARENT";

const MAX_BLOCKING_THREADS: usize = 64;
/// Many times what the deepest statement that is accepted needs. Only the part in use takes memory.
const STACK_BYTES: usize = 16 << 20;

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Ends the process at a panic, since a node with a dead task may be wrong and a restart is safe.
/// Only an ad hoc query may unwind: it changes no shared state, and clients choose its input.
/// So may the parsing and trying of a statement: see [`skewproof_query::contain`]. And so may one
/// view's work, whose state is then dropped: see [`skewproof_slice::contain`].
pub fn abort_on_panic() {
    skewproof_slice::enable_containment();
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        let is_query = std::thread::current().name() == Some(skewproof_postgres::QUERY_THREAD);
        if !is_query && !skewproof_query::is_contained() && !skewproof_slice::is_contained() {
            std::process::abort();
        }
    }));
}

/// For a process of many threads that each touch a little new memory at a time. A virtual machine can
/// take milliseconds to supply a huge page. The children of the process inherit this.
pub fn forgo_huge_pages() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::debug!("huge pages stay on: {error}");
    }
}

/// Runs `work` on this thread, with a pool of `threads` for what it spawns, or with no pool.
pub fn block_on(threads: Option<usize>, work: impl Future<Output = Result<()>>) -> Result<()> {
    let mut builder = match threads {
        None => Builder::new_current_thread(),
        Some(threads) => {
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(threads);
            builder
        }
    };
    let runtime = builder
        .max_blocking_threads(MAX_BLOCKING_THREADS)
        .thread_stack_size(STACK_BYTES)
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(work);
    runtime.shutdown_background();
    outcome
}

/// Creates a second runtime, whose threads sleep briefly whenever they run out of work. Each
/// wake-up then handles many small requests instead of one. While one thread stays awake the others sleep
/// for longer, so that a light load stays in one core's cache. The runtime lasts as long as the process.
pub fn batching_pool(name: &str, threads: usize) -> Result<Handle> {
    let awake = Arc::new(AtomicUsize::new(threads));
    let (spare, short) = (Duration::from_micros(x("X_SPARE", 1000)), Duration::from_micros(x("X_REST", 1000)));
    let woken = awake.clone();
    let rest = move || {
        let leave_to_another = |count| (count > 1).then(|| count - 1);
        if awake.fetch_update(Relaxed, Relaxed, leave_to_another).is_ok() {
            std::thread::sleep(spare);
        } else {
            std::thread::sleep(short);
            awake.fetch_sub(1, Relaxed);
        }
    };
    let runtime = Builder::new_multi_thread()
        .worker_threads(threads)
        .thread_name(name)
        .on_thread_park(rest)
        .on_thread_unpark(move || _ = woken.fetch_add(1, Relaxed))
        .max_blocking_threads(MAX_BLOCKING_THREADS)
        .thread_stack_size(STACK_BYTES)
        .enable_all()
        .build()?;
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}

/// The usual limit of 1,024 is too few for a link to each worker, or for many producers.
pub fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    ) {
        tracing::warn!("cannot raise the limit on open files: {error}");
    }
}

/// How many files this process may have open.
pub fn open_file_limit() -> usize {
    let limit = getrlimit(Resource::Nofile).current;
    (limit.and_then(|limit| limit.try_into().ok())).unwrap_or(usize::MAX)
}

/// Catches SIGTERM and Ctrl-C from now on. The future ends when either comes.
pub fn told_to_stop() -> Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// The same, except that the first SIGTERM only starts `leaving`, and the future ends with that.
pub fn told_to_leave(leaving: impl Future<Output = ()>) -> Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let left = async move {
        terminate.recv().await;
        tokio::select! {
            () = leaving => {}
            _ = terminate.recv() => {}
        }
    };
    Ok(async move {
        tokio::select! {
            () = left => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// If `up` started this process, has the kernel end it when `up` ends, however that happens.
pub fn follow_parent() -> Result<()> {
    let Ok(parent) = std::env::var(PARENT_VARIABLE) else {
        return Ok(());
    };
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    anyhow::ensure!(
        parent == std::os::unix::process::parent_id().to_string(),
        "`up` has ended"
    );
    Ok(())
}

/// Locks `path` until the file is closed or the process ends.
pub fn lock(path: &Path) -> Result<File> {
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR).map(File::from);
    let file = file.with_context(|| format!("creating {}", path.display()))?;
    match fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
        Ok(()) => Ok(file),
        Err(Errno::AGAIN | Errno::ACCESS) => {
            bail!("another process is running with {}", path.display())
        }
        Err(error) => Err(error).with_context(|| format!("locking {}", path.display())),
    }
}

/// The other process that has locked `path`. The kernel answers, so unlike the contents of a pid
/// file this never names a process that has ended. Do not call it on a lock of one's own.
pub fn holder(path: &Path) -> Option<Pid> {
    let file = File::open(path).ok()?;
    fcntl_getlk(&file, &Flock::from(FlockType::WriteLock))
        .ok()??
        .pid
}
pub fn x(name: &str, usual: u64) -> u64 { std::env::var(name).map_or(usual, |it| it.parse().unwrap()) }
