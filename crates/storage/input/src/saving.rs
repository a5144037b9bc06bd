//! What becomes of records that have been handed to an [`Appender`](crate::Appender).

use bytes::Bytes;
use tokio::sync::oneshot;

use crate::{Guard, Malformed, Producer, Receipt, Records, Refusal, Stamp, pack_stamped};

/// An outcome, and the append that failed if that is why it is unknown.
pub(crate) type Answer = (Result<Receipt, Refusal>, Option<Doubt>);

/// Records that are on their way to the log.
pub struct Saving(pub(crate) oneshot::Receiver<Answer>);

/// Where records stand once the appender has done with them.
pub enum Ending {
    /// They are durable.
    Saved(Receipt),
    /// They were refused, or the appender has stopped.
    Unsaved,
    /// Their append failed, and may land at any time.
    InDoubt(Doubt),
}

/// An entry whose append has failed.
#[derive(Clone, Copy)]
pub struct Doubt {
    /// Its input partition.
    pub partition: u32,
    pub(crate) stream: u64,
    pub(crate) stamp: Stamp,
}

impl Doubt {
    /// An entry with the same id and no records. If the failed one comes after it in the partition, the
    /// duplicate filter takes that for a repeat, and discards its unnumbered records.
    pub fn voiding_entry(&self) -> Result<Bytes, Malformed> {
        pack_stamped(
            &[Records::none(self.stream, Producer::Guarded(Guard::Void))],
            self.stamp,
        )
    }
}

impl Saving {
    /// Returns once they are durable.
    pub async fn outcome(self) -> Result<Receipt, Refusal> {
        self.0.await.map_err(|_| stopped())?.0
    }

    /// Their ending, even if this handle is dropped. The outcome comes only while that future is run.
    pub fn follow(&mut self) -> impl Future<Output = Ending> + use<> {
        let (forward, forwarded) = oneshot::channel();
        let answer = std::mem::replace(&mut self.0, forwarded);
        async move {
            let Ok(answer) = answer.await else {
                return Ending::Unsaved;
            };
            let ending = match answer {
                (Ok(receipt), _) => Ending::Saved(receipt),
                (_, doubt) => doubt.map_or(Ending::Unsaved, Ending::InDoubt),
            };
            let _ = forward.send(answer);
            ending
        }
    }
}

pub(crate) fn stopped() -> Refusal {
    Refusal::Unknown("the gateway is stopping".into())
}
