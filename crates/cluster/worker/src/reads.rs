//! The reads that a worker has been sent and has yet to answer.
//!
//! A read waits until its view has applied its version. It is then answered in slices, between which
//! the worker does other work, and drops the read if its caller no longer waits.
//!
//! Most reads need one slice, and somebody is waiting for each. So *long* reads, which have already
//! had several, get only a quarter of the time while others are due. Within each of the two classes,
//! readers take turns, and so do the one-off reads of one reader. A subscription's requests are
//! answered one at a time and in the order in which they came, which its protocol relies on.
//!
//! Those to a critical view are *urgent*, and have a share of the worker's time to themselves. So is a read
//! that has paused with its cell [on loan](crate::loan), since the cell's versions wait for it.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use skewproof_control::{CellId, Version, timing};
use skewproof_net::{Caller, Endpoint, Reply, Work};
use skewproof_serve::{Answering, Request, Responder, Response, WatchMemory};
use tokio::time::Instant;

use crate::cells::Cells;
use crate::loan::{Loan, Progress};

const MAX_WAITING_READS: usize = 4096;
/// A long one-off read can come to hold many megabytes, so only the oldest few go on at a time.
const MAX_RUNNING_LONG_READS: usize = 8;
/// Short reads get this many times the time of long ones, while both kinds are due.
const SHORT_READS_WEIGHT: u32 = 3;
/// A request stays urgent for this much work, so that a costly subscription cannot crowd out other views.
const URGENT_FOR: Duration = Duration::from_millis(100);
/// Subscriptions may take one part in this many of a worker's memory limit, or this much if that is more.
const WATCHES_DIVISOR: u64 = 4;
const MIN_WATCHES_BYTES: u64 = 128 << 20;

/// No cells yet, of a worker that has this memory limit.
pub fn cells_within(limit: Option<u64>) -> Cells {
    let mut cells = Cells::default();
    if let Some(limit) = limit {
        let bytes = MIN_WATCHES_BYTES.max(limit / WATCHES_DIVISOR);
        cells.watch_memory = WatchMemory::new(bytes as usize);
    }
    cells
}

#[derive(Default)]
pub struct Reads {
    /// Oldest first.
    waiting: VecDeque<Read>,
    /// Among the ordinary reads, and among the urgent ones.
    turns: [Turns; 2],
    slices: u64,
}

#[derive(Default)]
struct Turns {
    /// The reader that last had a slice, for short reads and for long ones.
    last_readers: [u64; 2],
    /// How much more time short reads may have before a long one gets a slice.
    short_credit: Duration,
}

struct Read {
    caller: Caller,
    version: Version,
    reader: u64,
    is_standing: bool,
    /// Whether its view is critical, or is read by one that is.
    has_urgent_view: bool,
    /// The request that has been begun, between two slices or in the middle of one.
    begun: Option<Box<CellRead>>,
    paused: Option<(CellId, Loan<ReadSlice>)>,
    requests: std::vec::IntoIter<(CellId, Request)>,
    responses: Vec<Response>,
    /// A copy of the request that has been begun, if its cell has segments.
    again: Option<(CellId, Request)>,
    /// Whether it waits until some of a segment's bytes have come.
    is_stalled: bool,
    spent: Duration,
    /// The number of its last slice, among those of all reads.
    last_slice: u64,
}

/// A request to one cell that has been begun.
pub struct CellRead {
    pub cell: CellId,
    /// `None` for a one-off read.
    pub reader: Option<u64>,
    pub version: Version,
    pub responder: Responder,
    pub answering: Answering,
}

/// The outcome of one slice of a request.
type ReadSlice = (Box<CellRead>, Option<Response>);

impl Reads {
    /// Adds a read. If there are too many, the oldest is dropped, and its caller finds it lost.
    pub fn add(
        &mut self,
        caller: Caller,
        version: Version,
        reader: u64,
        requests: Vec<(CellId, Request)>,
        cells: &Cells,
    ) {
        let view = (requests.first()).and_then(|(cell, _)| cells.applied_by(*cell));
        if self.waiting.len() == MAX_WAITING_READS {
            self.waiting.pop_front();
        }
        self.waiting.push_back(Read {
            caller,
            version,
            reader,
            is_standing: requests.iter().any(|(_, request)| request.is_standing()),
            has_urgent_view: view.is_some_and(|(view, _)| cells.is_urgent(view)),
            begun: None,
            paused: None,
            requests: requests.into_iter(),
            responses: Vec::new(),
            again: None,
            is_stalled: false,
            spent: Duration::ZERO,
            last_slice: 0,
        });
    }

    /// The reads that can have a slice now, with their places.
    fn due<'a>(&'a self, cells: &'a Cells) -> impl Iterator<Item = (usize, &'a Read)> {
        let (mut subscribers, mut long_reads) = (BTreeSet::new(), 0);
        let is_free = move |(_, read): &(usize, &Read)| match read.is_standing {
            true => subscribers.insert(read.reader) || read.paused.is_some(),
            false => {
                long_reads += usize::from(read.is_long());
                !read.is_long() || long_reads <= MAX_RUNNING_LONG_READS || read.paused.is_some()
            }
        };
        // A read that is not due yet holds nothing back, since it may be one that was given up.
        let reads = self.waiting.iter().enumerate();
        (reads.filter(|(_, read)| read.is_stalled || read.begun.is_some() || read.is_due(cells)))
            .filter(is_free)
            .filter(|(_, read)| !read.is_stalled && read.is_due(cells))
    }

    /// Whether an urgent read is due, or else an ordinary one.
    pub fn has_due(&self, is_urgent: bool, cells: &Cells) -> bool {
        let is_such = |read: &Read| read.is_urgent() == is_urgent;
        (self.waiting.iter()).any(|read| is_such(read) && read.is_due(cells))
            && self.due(cells).any(|(_, read)| is_such(read))
    }

    pub fn short_and_due(&self, cells: &Cells) -> usize {
        self.due(cells).filter(|(_, read)| !read.is_long()).count()
    }

    /// Whether a read that involves `cell` is due, which with `only_urgent` must be urgent.
    pub fn has_due_for(&self, cell: CellId, only_urgent: bool, cells: &Cells) -> bool {
        let mut due = (self.due(cells)).filter(|(_, read)| !only_urgent || read.is_urgent());
        due.any(|(_, read)| read.cells().any(|its| its == cell))
    }

    pub fn wake_stalled(&mut self) {
        self.waiting.iter_mut().for_each(|it| it.is_stalled = false);
    }

    pub fn drop_unwanted(&mut self) {
        self.waiting.retain(Read::is_wanted);
    }

    /// Gives a slice to the urgent or the ordinary read whose turn it is, and replies if that ends the read.
    pub fn advance(&mut self, is_urgent: bool, cells: &mut Cells, endpoint: &Endpoint) {
        let turn = |(_, read): &(usize, &Read)| {
            let turns = &self.turns[usize::from(is_urgent)];
            let last_reader = turns.last_readers[usize::from(read.is_long())];
            let must_wait = read.is_long() != turns.short_credit.is_zero();
            let distance = read.reader.wrapping_sub(last_reader.wrapping_add(1));
            // A short read is finished before the next is begun.
            (
                read.paused.is_none(),
                must_wait,
                distance,
                read.last_slice * u64::from(read.is_long()),
            )
        };
        let due = (self.due(cells)).filter(|(_, read)| read.is_urgent() == is_urgent);
        let Some((place, _)) = due.min_by_key(turn) else {
            return;
        };
        let (read, turns) = (
            &mut self.waiting[place],
            &mut self.turns[usize::from(is_urgent)],
        );
        let (was_long, started) = (read.is_long(), endpoint.host().now());
        turns.last_readers[usize::from(was_long)] = read.reader;
        if !read.is_wanted() {
            self.waiting.remove(place);
            return;
        }
        let reply = read.advance(cells, endpoint);
        let time = endpoint.host().now() - started;
        self.slices += 1;
        (read.spent, read.last_slice) = (read.spent + time, self.slices);
        turns.short_credit = match was_long {
            true => time * SHORT_READS_WEIGHT,
            false => turns.short_credit.saturating_sub(time),
        };
        if let Some(reply) = reply {
            endpoint.reply(&read.caller, reply);
            self.waiting.remove(place);
        }
    }
}

impl Read {
    /// The cells that it has yet to hear from, in order.
    fn cells(&self) -> impl Iterator<Item = CellId> {
        let later = self.requests.as_slice().iter().map(|(cell, _)| *cell);
        let paused = self.paused.iter().map(|(cell, _)| *cell);
        (self.begun.iter().map(|it| it.cell))
            .chain(paused)
            .chain(later)
    }

    fn is_due(&self, cells: &Cells) -> bool {
        self.paused.is_some()
            || (self.cells().next()).is_none_or(|cell| cells.can_answer(cell, self.version))
    }

    fn is_urgent(&self) -> bool {
        self.paused.is_some()
            || (self.has_urgent_view && self.is_standing && self.spent < URGENT_FOR)
    }

    fn is_long(&self) -> bool {
        self.spent >= timing::LONG_READ
    }

    fn is_wanted(&self) -> bool {
        self.caller.is_waiting(timing::READ_ABANDONED_AFTER)
    }

    /// Runs one slice. Returns the reply once there is nothing more to do.
    fn advance(&mut self, cells: &mut Cells, endpoint: &Endpoint) -> Option<Reply> {
        if self.begun.is_none()
            && self.paused.is_none()
            && let Some((cell, request)) = self.requests.next()
        {
            let reader = request.is_standing().then_some(self.reader);
            self.again = cells.has_segments(cell).then(|| (cell, request.clone()));
            let begin = |responder: &mut Responder| responder.begin(self.version, request);
            self.begun = cells.begin_read(cell, reader, self.version, begin);
            if self.begun.is_none() {
                return Some(Reply::Refused("the read met an internal error".into()));
            }
        }
        let gone = || Reply::Refused(format!("a cell no longer holds version {}", self.version));
        let slice = match self.begun.take() {
            Some(begun) => match next_slice(begun, cells, endpoint) {
                None => return Some(gone()),
                slice => slice,
            },
            None => self.paused.take(),
        };
        if let Some((cell, loan)) = slice {
            let (timer, progress) = (Instant::now(), cells.run_loan(cell, loan));
            if let Some((view, _)) = cells.applied_by(cell) {
                cells.note_reading(view, timer.elapsed());
            }
            match progress {
                Progress::Done((begun, None)) => self.begun = Some(begun),
                Progress::Done((begun, Some(response))) => {
                    cells.end_read(*begun);
                    self.responses.push(response);
                }
                Progress::AwaitsDisk(loan) => {
                    (self.paused, self.is_stalled) = (Some((cell, loan)), true);
                }
                // A subscription has lost its cache, so it will be told that it is out of step.
                Progress::MetAbsentBytes if self.again.is_some() => {
                    let all = self.again.take().into_iter().chain(&mut self.requests);
                    (self.requests, self.is_stalled) = (Vec::from_iter(all).into_iter(), true);
                }
                Progress::MetAbsentBytes | Progress::Panicked => return Some(gone()),
            }
        }
        let is_done = self.cells().next().is_none();
        is_done.then(|| Reply::Read(std::mem::take(&mut self.responses)))
    }
}

/// One slice of a request's work, unless its cell is not here or does not answer for its version.
fn next_slice(
    mut read: Box<CellRead>,
    cells: &Cells,
    endpoint: &Endpoint,
) -> Option<(CellId, Loan<ReadSlice>)> {
    let (id, contents) = (read.cell, cells.lend(read.cell, read.version)?);
    let (ends_at, endpoint) = (endpoint.host().now() + timing::READ_SLICE, endpoint.clone());
    let loan = Loan::new(contents, move |cell| {
        let may_go_on = |rows| {
            endpoint.host().note_work(Work::RowsRead(rows));
            endpoint.host().now() < ends_at
        };
        let response = read.responder.resume(&mut read.answering, cell, may_go_on);
        (read, response)
    });
    Some((id, loan))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_in_taking_a_request_costs_only_that_read() {
        skewproof_slice::enable_containment();
        let mut cells = Cells::default();
        let failed = cells.begin_read(1, Some(2), 3, |_| panic!("a bug"));
        assert!(failed.is_none());
        let next = cells.begin_read(1, Some(2), 3, |it| it.begin(3, Request::default()));
        assert!(next.is_some());
    }
}
