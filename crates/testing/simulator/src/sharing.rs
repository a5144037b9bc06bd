//! A scenario in which many views differ only in constants, so that they come to be read from shared
//! views. An operator meanwhile creates, alters, replaces and drops them, which moves them from one
//! provider to another. The oracle computes each from its own definition, and knows nothing of that.

use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::{Instant, sleep};

use crate::clients::Clients;
use crate::nemesis::{Fault, Nemesis};
use crate::oracle::model::Model;
use crate::random::Random;

pub async fn play(clients: &Clients, nemesis: &Nemesis<'_>, duration: Duration, random: &Random) {
    let faults = if clients.expects_faults {
        Fault::ALL
    } else {
        Fault::PLANNED
    };
    let keeping = keep_views(clients, Instant::now() + duration, random);
    join(keeping, nemesis.run(faults)).await;
    count_shared(clients);
}

/// Creates views of one template, and meddles with them until `end`.
pub async fn keep_views(clients: &Clients, end: Instant, random: &Random) {
    let mut template = Model::draw_template(random);
    if random.chance(0.3) {
        template.limit(random);
    }
    let views = (0..random.within(4..12)).map(|n| template.instance(format!("team{n}"), random));
    join_all(views.map(|view| keep(clients, view, end, random.fork()))).await;
}

pub fn count_shared(clients: &Clients) {
    let shared = clients.oracle.truth().audit.shared_views();
    (clients.world.verdict).count("views read from shared views", shared as u64);
}

/// Creates a view, and then meddles with it now and then until `end`.
async fn keep(clients: &Clients, view: Model, end: Instant, random: Random) {
    let name = view.name.clone();
    sleep(random.millis(0..4000)).await;
    // It is refused if its input has been trimmed.
    if clients.create(view).await.is_none() {
        return;
    }
    loop {
        let pause = random.millis(1000..12_000);
        if Instant::now() + pause >= end {
            return;
        }
        sleep(pause).await;
        let option = match random.within(0..8) {
            0 => return clients.drop_view(&name).await,
            1 | 2 => {
                clients.replace_view(&name).await;
                continue;
            }
            3 | 4 => "memory_limit = '1 TB'",
            5 => "on_error = 'fail'",
            _ => "on_error = 'skip'",
        };
        (clients.define(format!("ALTER MATERIALIZED VIEW {name} SET ({option})"))).await;
        clients.world.verdict.count("shared views altered", 1);
    }
}
