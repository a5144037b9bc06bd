//! How long a worker that was told to stop waits for the leader's word.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use skewproof_control::{Node, Role, timing};
use skewproof_net::{Endpoint, Host, Incoming, Note, Reply, Standing, Usage};
use tokio::sync::mpsc;
use tokio::time::Instant;

/// Delivers everything to one other node.
struct Link(mpsc::Sender<Bytes>);

impl Host for Link {
    fn send(&self, _to: &str, message: Bytes) {
        self.0.try_send(message).expect("the other reads it");
    }

    fn wall_micros(&self) -> i64 {
        0
    }

    fn usage(&self) -> Usage {
        Usage::default()
    }

    fn witnessed(&self) -> Option<Note> {
        None
    }

    fn witness(&self, _note: Note) {}
}

/// An endpoint, and the inbox that has what it sends.
fn endpoint(role: Role) -> (Endpoint, mpsc::Receiver<Bytes>) {
    let node = Node {
        name: role.name().into(),
        incarnation: 1,
        role,
        address: role.name().into(),
    };
    let (sender, sent) = mpsc::channel(64);
    let coordinators = [Role::Coordinator.name().to_owned()];
    let endpoint = Endpoint::new(node, &coordinators, Arc::new(Link(sender)));
    endpoint.join(7);
    (endpoint, sent)
}

/// How many whole seconds a worker stays that is never let go, and that has an only copy for so long.
async fn seconds_stayed(only_copy_for: Duration) -> u64 {
    let (worker, mut calls) = endpoint(Role::Worker);
    let (leader, mut replies) = endpoint(Role::Coordinator);
    let began = Instant::now();
    let mut leaving = std::pin::pin!(worker.leave());
    loop {
        tokio::select! {
            _ = &mut leaving => return began.elapsed().as_secs_f64().round() as u64,
            _ = worker.receive(&mut replies) => {}
            Incoming::Call(caller, _) = leader.receive(&mut calls) => {
                let is_only_copy = began.elapsed() < only_copy_for;
                let state = if is_only_copy { Standing::ONLY_COPY } else { "draining" }.into();
                leader.reply(&caller, Reply::Standing(Standing { state, may_stop: false }));
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_workers_time_does_not_run_while_it_may_have_the_only_copy_of_some_rows() {
    let limit = timing::WORK_HANDED_OVER_WITHIN.as_secs();
    assert_eq!(seconds_stayed(Duration::ZERO).await, limit);
    assert_eq!(seconds_stayed(Duration::from_secs(600)).await, 600 + limit);
}
