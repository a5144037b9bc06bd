//! Decides who is to blame when the store lacks a segment that a build has taken from a checkpoint.
//!
//! **Invariant:** a trial has one verdict. So each loss either fails the build's source, or comes after that source
//! has ended well, and no build can finish with a loss that nobody was told of.

use skewproof_control::{CellId, ViewId};
use tokio::sync::watch;

enum Verdict {
    Passed,
    Failed(String),
}

/// Shared by one source of a build and the segments that it has opened.
#[derive(Clone, Default)]
pub(crate) struct Trial {
    verdict: watch::Sender<Option<Verdict>>,
    /// The view and the cell that go on needing those segments, if the source attaches one.
    pub cell: (ViewId, CellId),
}

impl Trial {
    /// Notes that a segment is lost. Returns false if the source has ended, and so will not report that.
    pub(super) fn fail(&self, why: String) -> bool {
        self.decide(Verdict::Failed(why)).is_err()
    }

    /// Runs the source's `work`, unless a segment is lost first. Its reads of that one would wait for ever.
    pub async fn run(&self, work: impl Future<Output = Result<(), String>>) -> Result<(), String> {
        let mut verdict = self.verdict.subscribe();
        let outcome = tokio::select! {
            biased;
            _ = verdict.wait_for(Option::is_some) => Ok(()),
            outcome = work => outcome,
        };
        self.decide(outcome.map_or_else(Verdict::Failed, |()| Verdict::Passed))
    }

    /// Returns the verdict that stands.
    fn decide(&self, verdict: Verdict) -> Result<(), String> {
        self.verdict.send_modify(|it| _ = it.get_or_insert(verdict));
        match &*self.verdict.borrow() {
            Some(Verdict::Failed(why)) => Err(why.clone()),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_loss_fails_a_source_that_waits_for_the_segment() {
        let trial = Trial::default();
        let work = async {
            assert!(trial.fail("damaged".into()));
            std::future::pending().await
        };
        assert_eq!(trial.run(work).await, Err("damaged".into()));
        assert!(trial.fail("a further loss".into()));
    }

    #[tokio::test]
    async fn a_loss_after_the_source_has_ended_is_left_to_the_shelf() {
        let trial = Trial::default();
        assert_eq!(trial.run(async { Ok(()) }).await, Ok(()));
        assert!(!trial.fail("damaged".into()));
    }
}
