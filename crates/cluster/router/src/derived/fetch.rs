//! Puts questions to a source's cells, page by page, for as long as those cells are in the layout.

use futures::stream::{self, LocalBoxStream, StreamExt};
use skewproof_control::{Address, CellId, ControlState, ViewId, timing};
use skewproof_derive::Response;
use skewproof_follower::Control;
use skewproof_net::{Call, ChangesCall, Endpoint, Reply};
use skewproof_transfer::Growth;

use super::questions::Question;

/// Asks on behalf of one dependent.
#[derive(Clone, Copy)]
pub struct Fetcher<'a> {
    pub endpoint: &'a Endpoint,
    pub control: &'a Control,
    pub dependent: ViewId,
    pub source: ViewId,
}

/// The cell that a question goes to. All the pages of an answer must come from one cell, because
/// two copies number their entries differently.
pub type Target = (CellId, Address);

impl<'a> Fetcher<'a> {
    /// Where each question goes, unless a cell is lost.
    pub fn targets(self, state: &ControlState, questions: &[Question]) -> Option<Vec<Target>> {
        let grids = &state.layout.views.get(&self.source)?.grids;
        let target = |question: &Question| {
            let grid = grids.iter().find(|grid| grid.id == question.grid)?;
            let cell = grid.cells.get(question.cell)?;
            let member = state.layout.workers.get(&cell.worker)?;
            Some((cell.id, member.node.address.clone()))
        };
        questions.iter().map(target).collect()
    }

    /// Waits until some question goes to another cell than it does in `known`.
    pub async fn targets_change(self, known: &ControlState, questions: &[Question]) {
        let (mut epoch, targets) = (known.layout.epoch, self.targets(known, questions));
        loop {
            let state = self.control.layout_after(epoch).await;
            if self.targets(&state, questions) != targets {
                return;
            }
            epoch = state.layout.epoch;
        }
    }

    /// All the pages of every answer, in the order of the questions. If a cell is replaced by its
    /// twin, they are all asked again. Each page is added to `backlog`, if there is one.
    pub async fn answers(
        self,
        questions: &[Question],
        backlog: Option<&Growth>,
    ) -> Vec<Vec<Response>> {
        let count = async |page: Response| {
            if let Some(backlog) = backlog {
                backlog.add_backlog(page.bytes()).await;
            }
            page
        };
        loop {
            let state = self.control.state();
            let asking = async {
                let Some(targets) = self.targets(&state, questions) else {
                    return std::future::pending().await;
                };
                let ask = |(question, target)| self.pages(question, target).then(count).collect();
                futures::future::join_all(questions.iter().zip(targets).map(ask)).await
            };
            tokio::select! {
                biased;
                answers = asking => return answers,
                () = self.targets_change(&state, questions) => {}
            }
        }
    }

    /// The pages of one answer. Each is asked for until it comes.
    pub fn pages(self, question: &'a Question, target: Target) -> LocalBoxStream<'a, Response> {
        let pages = stream::unfold(Some(0), move |first_id| {
            let target = target.clone();
            async move {
                let page = self.page(question, &target, first_id?).await;
                let next_id = page.next_id;
                Some((page, next_id))
            }
        });
        pages.boxed_local()
    }

    async fn page(self, question: &Question, (cell, address): &Target, first_id: u32) -> Response {
        let mut call = ChangesCall {
            dependent: self.dependent,
            grid: question.grid,
            cell: *cell,
            version: question.version,
            request: question.request.clone(),
        };
        call.request.first_id = first_id;
        let mut pause = timing::LOAD_RETRY_PAUSE;
        loop {
            let asked = Call::Changes(call.clone());
            match (self.endpoint.call(address, asked, timing::READ_DEADLINE)).await {
                Reply::Changes(page) => return page,
                other => {
                    tracing::debug!("asking for a view's changes again: {}", other.into_error())
                }
            }
            tokio::time::sleep(pause).await;
            pause = timing::MAX_READ_RETRY_PAUSE.min(2 * pause);
        }
    }
}
