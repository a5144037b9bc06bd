//! Routers' questions about the changes of this worker's cells, for the views that read them.
//!
//! A question waits until its cell has applied its version. Each is for one page, which takes a few
//! milliseconds to read from the cell. Evaluating the dependent's expressions on that page can take
//! any time and memory, so it is a task that runs in slices and is watched.
//!
//! All this work is the dependent's, and is charged to it. Dependents get equal shares of the time,
//! and each one's questions are answered in the order in which they came.
//!
//! Reading a page may pause for the disk. It has the surveys meanwhile, so all other work here waits.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use skewproof_control::{CellId, GridId, Layout, ViewId, timing};
use skewproof_derive::{Derivation, Page, Response, Surveys};
use skewproof_hypercube::Spans;
use skewproof_join::Program;
use skewproof_net::{Caller, ChangesCall, Endpoint, Host, Reply, Setback, Work};
use skewproof_query::SqlError;
use skewproof_slice::{Sliced, contain};
use tokio::time::Instant;

use crate::cells::Cells;
use crate::loan::{Loan, Progress};
use crate::schedule::FairQueue;
use crate::task::TaskCost;

/// The most questions that wait for one dependent.
const MAX_WAITING_CALLS: usize = 4096;
/// Once all tasks together have taken this much memory, the dependent with the largest is given up.
const MAX_TASK_BYTES: usize = 256 << 20;

#[derive(Default)]
pub struct Changes {
    dependents: BTreeMap<ViewId, Dependent>,
    /// The dependents that have questions or a task: the ordinary ones, and the urgent ones.
    queues: [FairQueue; 2],
    surveys: Rc<RefCell<Surveys>>,
    paused: Option<Reading>,
    /// Whether that waits until some of a segment's bytes have come.
    is_stalled: bool,
}

/// The reading of the page for one question.
struct Reading {
    caller: Caller,
    cell: CellId,
    dependent: ViewId,
    derivation: Rc<Derivation>,
    loan: PageLoan,
}

type PageLoan = Loan<Result<Page, SqlError>>;

/// The work that this worker does for one view that reads others.
#[derive(Default)]
struct Dependent {
    /// Oldest first.
    waiting: VecDeque<(Caller, ChangesCall)>,
    /// How it reads each grid of its sources.
    compiled: BTreeMap<GridId, (Rc<Derivation>, Option<Rc<Spans>>)>,
    task: Option<Task>,
    is_urgent: bool,
    /// That of the layout which it has adopted.
    epoch: u64,
    /// The view's `emptied_at`. When that changes, the view gets a new start here.
    emptied_at: u64,
    /// Why its questions are no longer answered.
    given_up: Option<Setback>,
}

/// The answering of one question.
struct Task {
    caller: Caller,
    work: Sliced<Result<Response, SqlError>>,
    cost: TaskCost,
    /// Tells the work to answer with what it has, so that the router does not give up the call.
    is_late: Rc<Cell<bool>>,
}

impl Changes {
    /// Adds a question. If there are too many, the oldest is dropped, and its router asks again.
    pub fn add(&mut self, layout: &Layout, caller: Caller, call: ChangesCall) {
        let (view, dependent) = (call.dependent, self.dependents.entry(call.dependent));
        let dependent = dependent.or_default();
        dependent.adopt(layout, view);
        if dependent.waiting.len() == MAX_WAITING_CALLS {
            dependent.waiting.pop_front();
        }
        dependent.waiting.push_back((caller, call));
        self.queues[usize::from(dependent.is_urgent)].push(view, view);
    }

    /// Cancels the work for views that have gone or have lost their cells, and forgets old grids.
    pub fn adopt(&mut self, layout: &Layout) {
        self.dependents
            .iter_mut()
            .for_each(|(view, it)| it.adopt(layout, *view));
        // A question may come before the layout that has its dependent.
        self.dependents
            .retain(|view, it| layout.views.contains_key(view) || !it.waiting.is_empty());
        for (is_urgent, queue) in [false, true].into_iter().zip(&mut self.queues) {
            let own = self
                .dependents
                .iter()
                .filter(|(_, it)| it.is_urgent == is_urgent);
            queue.retain_views(|view| layout.views.contains_key(&view));
            queue.clear();
            own.filter(|(_, it)| it.has_work())
                .for_each(|(view, _)| queue.push(*view, *view));
        }
    }

    /// Whether there is work to do now for an urgent dependent, or else for an ordinary one.
    pub fn has_due(&self, is_urgent: bool, cells: &Cells) -> bool {
        if self.paused.is_some() {
            return is_urgent && !self.is_stalled;
        }
        let mut queued = self.queues[usize::from(is_urgent)].iter();
        queued.any(|view| {
            self.dependents
                .get(&view)
                .is_some_and(|it| it.is_due(cells))
        })
    }

    /// Whether a question for `cell` is due, and is not waiting for its dependent's task. With
    /// `only_urgent`, that dependent must be urgent.
    pub fn has_due_for(&self, cell: CellId, only_urgent: bool, cells: &Cells) -> bool {
        let queued = (self.queues[usize::from(only_urgent)..].iter()).flat_map(FairQueue::iter);
        let idle = (queued.filter_map(|view| self.dependents.get(&view)))
            .filter(|it| it.task.is_none() && it.given_up.is_none());
        let mut calls = idle.flat_map(|it| &it.waiting);
        calls.any(|(_, call)| call.cell == cell && cells.can_answer(cell, call.version))
    }

    pub fn wake_stalled(&mut self) {
        self.is_stalled = false;
    }

    pub fn drop_unwanted(&mut self) {
        let is_wanted = |caller: &Caller| caller.is_waiting(timing::READ_ABANDONED_AFTER);
        for dependent in self.dependents.values_mut() {
            dependent.waiting.retain(|(caller, _)| is_wanted(caller));
            dependent.task.take_if(|task| !is_wanted(&task.caller));
        }
        if self.paused.is_none() {
            self.surveys.borrow_mut().sweep();
        }
    }

    /// The dependents whose questions are no longer answered.
    pub fn given_up(&self) -> impl Iterator<Item = (ViewId, Setback)> {
        (self.dependents.iter()).filter_map(|(view, it)| Some((*view, it.given_up?)))
    }

    /// Gives one slice to the dependent that has had the least time, among those that have work to do
    /// now and are as urgent as `is_urgent` says.
    pub fn advance(
        &mut self,
        is_urgent: bool,
        layout: &Layout,
        cells: &mut Cells,
        endpoint: &Endpoint,
    ) {
        let queue = &mut self.queues[usize::from(is_urgent)];
        let is_due = |view| {
            self.dependents
                .get(&view)
                .is_some_and(|it| it.is_due(cells))
        };
        let paused = self.paused.as_ref().map(|it| it.dependent);
        let Some(view) = paused.or_else(|| queue.pop_first(is_due)) else {
            return;
        };
        let dependent = self.dependents.entry(view).or_default();
        let (started, timer) = (endpoint.host().now(), Instant::now());
        let advance = || {
            let reading = (self.paused.take())
                .or_else(|| dependent.begin_reading(layout, cells, &self.surveys, endpoint));
            self.paused = reading.and_then(|it| dependent.read(it, cells, endpoint));
            dependent.run_task(endpoint);
        };
        if contain(advance).is_none() {
            dependent.give_up(Setback::Panic);
        }
        self.is_stalled = self.paused.is_some();
        cells.note_reading(view, timer.elapsed());
        let queue = &mut self.queues[usize::from(dependent.is_urgent)];
        queue.charge(view, endpoint.host().now() - started);
        if dependent.has_work() {
            queue.push(view, view);
        }
        if dependent.task_bytes() > 0 {
            self.limit_memory();
        }
    }

    fn limit_memory(&mut self) {
        let ordinary = self.dependents.values_mut().filter(|it| !it.is_urgent);
        let ordinary = Vec::from_iter(ordinary);
        if ordinary.iter().map(|it| it.task_bytes()).sum::<usize>() > MAX_TASK_BYTES
            && let Some(largest) = ordinary.into_iter().max_by_key(|it| it.task_bytes())
        {
            largest.give_up(Setback::Expressions);
        }
    }
}

impl Dependent {
    fn adopt(&mut self, layout: &Layout, view: ViewId) {
        let is_new = std::mem::replace(&mut self.epoch, layout.epoch) != layout.epoch;
        let Some(view) = is_new.then(|| layout.views.get(&view)).flatten() else {
            return;
        };
        if std::mem::replace(&mut self.emptied_at, view.emptied_at) != view.emptied_at {
            (self.task, self.given_up) = (None, None);
        }
        self.is_urgent = layout.is_urgent(view);
        let sources = view.sources().iter().filter_map(|id| layout.views.get(id));
        let grids = sources.flat_map(|source| &source.grids);
        (self.compiled).retain(|grid, _| grids.clone().any(|it| it.id == *grid));
    }

    fn has_work(&self) -> bool {
        self.task.is_some() || !self.waiting.is_empty()
    }

    fn is_due(&self, cells: &Cells) -> bool {
        self.task.is_some() || self.first_due(cells).is_some()
    }

    fn first_due(&self, cells: &Cells) -> Option<usize> {
        let mut calls = self.waiting.iter().filter(|_| self.given_up.is_none());
        calls.position(|(_, call)| cells.can_answer(call.cell, call.version))
    }

    fn task_bytes(&self) -> usize {
        self.task.as_ref().map_or(0, |task| task.cost.bytes())
    }

    fn give_up(&mut self, why: Setback) {
        (self.task, self.given_up) = (None, Some(why));
    }

    /// Starts on the oldest question that is due, unless there is a task.
    fn begin_reading(
        &mut self,
        layout: &Layout,
        cells: &Cells,
        surveys: &Rc<RefCell<Surveys>>,
        endpoint: &Endpoint,
    ) -> Option<Reading> {
        let due = self.first_due(cells).filter(|_| self.task.is_none())?;
        let (caller, call) = self.waiting.remove(due)?;
        let (cell, dependent, version) = (call.cell, call.dependent, call.version);
        let Some((derivation, loan)) = self.borrow(layout, cells, surveys.clone(), call, endpoint)
        else {
            let why = format!("a cell does not hold version {version}");
            endpoint.reply(&caller, Reply::Refused(why));
            return None;
        };
        Some(Reading {
            caller,
            cell,
            dependent,
            derivation,
            loan,
        })
    }

    /// Reads a page, and makes a task of it. Returns the reading if it has paused.
    fn read(
        &mut self,
        reading: Reading,
        cells: &mut Cells,
        endpoint: &Endpoint,
    ) -> Option<Reading> {
        let refuse = |why| endpoint.reply(&reading.caller, Reply::Refused(why));
        match cells.run_loan(reading.cell, reading.loan) {
            Progress::AwaitsDisk(loan) => return Some(Reading { loan, ..reading }),
            Progress::Done(Ok(page)) => {
                endpoint.host().note_work(Work::RowsRead(page.compared));
                cells.note_compared(reading.dependent, page.compared.max(page.examined));
                self.task = Some(Task::new(reading.caller, page, reading.derivation));
            }
            Progress::Done(Err(error)) => refuse(error.message),
            Progress::MetAbsentBytes => refuse("a segment is being fetched".into()),
            Progress::Panicked => self.give_up(Setback::Panic),
        }
        None
    }

    fn run_task(&mut self, endpoint: &Endpoint) {
        if let Some(task) = &mut self.task
            && let Some(reply) = task.run(endpoint.host())
        {
            endpoint.reply(&task.caller, reply);
            self.task = None;
        }
    }

    /// The work of reading the page that `call` asks for, unless its cell does not hold its version.
    fn borrow(
        &mut self,
        layout: &Layout,
        cells: &Cells,
        surveys: Rc<RefCell<Surveys>>,
        call: ChangesCall,
        endpoint: &Endpoint,
    ) -> Option<(Rc<Derivation>, PageLoan)> {
        let contents = cells.lend(call.cell, call.version)?;
        let source = contents.cell.program().view();
        let mut grids = (layout.views.get(&source.id).into_iter()).flat_map(|it| &it.grids);
        let grid = grids.find(|grid| grid.id == call.grid)?;
        let dependent = layout.views.get(&call.dependent)?;
        let compiled = self.compiled.entry(call.grid).or_insert_with(|| {
            let derivation = Derivation::new(source, Program::new(dependent.view.clone()));
            let spans = derivation.spans(&grid.plan);
            (Rc::new(derivation), spans.map(Rc::new))
        });
        let ((derivation, spans), endpoint) = (compiled.clone(), endpoint.clone());
        let ends_at = endpoint.host().now() + timing::WORKER_TURN;
        let loan = Loan::new(contents, move |cell| {
            derivation.read_page(
                (cell, (call.grid, call.cell)),
                spans.as_deref(),
                &call.request,
                &mut surveys.borrow_mut(),
                &|| endpoint.host().now() >= ends_at,
            )
        });
        Some((compiled.0.clone(), loan))
    }
}

impl Task {
    fn new(caller: Caller, page: Page, derivation: Rc<Derivation>) -> Self {
        let is_late = Rc::new(Cell::new(false));
        Self {
            caller,
            cost: TaskCost::default(),
            is_late: is_late.clone(),
            work: Sliced::new(move || page.answer(&derivation, || is_late.get())),
        }
    }

    /// Runs one slice, and returns the reply if that was the last.
    fn run(&mut self, host: &dyn Host) -> Option<Reply> {
        let slice = self.cost.begin_slice(host);
        let Some(answer) = self.work.run_while(|| slice.may_go_on(host)) else {
            self.cost.end_slice(slice, host);
            self.is_late.set(self.cost.time > timing::CHANGES_PAGE_TIME);
            return None;
        };
        Some(answer.map_or_else(|error| Reply::Refused(error.message), Reply::Changes))
    }
}
