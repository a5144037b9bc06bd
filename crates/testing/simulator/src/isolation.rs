//! A scenario in which some views are far too costly, and an operator meddles with them.
//!
//! They fall behind on workers and are deferred on routers. They are suspended for their lag or for
//! a memory limit, resumed, made critical, replaced and dropped. The oracle checks every answer that they
//! still give. In the runs that have no faults, the other views must stay fresh throughout.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join, join_all};
use skewproof_control::{Role, ViewState};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout_at};

use crate::clients::Clients;
use crate::nemesis::{Fault, Nemesis};
use crate::random::Random;
use crate::scenario::{Outcome, POLL_INTERVAL, STALENESS_LIMIT};
use crate::verdict::Promise;
use crate::world::thread::Prices;

/// The names of the costly views start with this.
pub const COSTLY: &str = "costly";

pub async fn play(
    clients: &Clients,
    nemesis: &Nemesis<'_>,
    duration: Duration,
    random: &Random,
) -> Outcome<()> {
    let (end, has_faults) = (Instant::now() + duration, random.chance(0.6));
    let names = Vec::from_iter((0..random.within(1..4)).map(|n| format!("{COSTLY}{n}")));
    let create = async |name: &String| clients.create_view(name.clone()).await;
    let creating = timeout_at(end, join_all(names.iter().map(create)));
    creating.await.map_err(|_| {
        (
            Promise::Answers,
            "a costly view was never built".to_string(),
        )
    })?;
    clients.world.network.set_prices(Prices {
        step: random.millis(5..60),
        ..Prices::default()
    });
    spawn_local(count_states(clients.clone()));
    let meddling = names.iter().map(|name| {
        let (clients, name, random) = (clients.clone(), name.clone(), random.fork());
        spawn_local(async move { meddle(&clients, &name, end, has_faults, &random).await })
    });
    let meddling = Vec::from_iter(meddling);
    // The subscribers of a view that keeps up must not notice that it is replaced.
    let (replacer, pause) = (
        clients.clone(),
        random.millis(0..duration.as_millis() as u64 / 2),
    );
    spawn_local(async move {
        sleep(pause).await;
        replacer.replace_view("v0").await
    });
    match has_faults {
        true => {
            join(
                restart_routers(clients, end, random),
                nemesis.run(Fault::ALL),
            )
            .await
            .1
        }
        false => {
            join(watch_others(clients, end), nemesis.run(Fault::PLANNED))
                .await
                .0?
        }
    }
    clients.world.network.set_prices(Prices::default());
    for (name, meddling) in names.into_iter().zip(meddling) {
        let clients = clients.clone();
        spawn_local(async move {
            meddling.await.expect("the operator does not panic");
            restore(&clients, &name).await
        });
    }
    Ok(())
}

/// Creates one view that the operator suspends, resumes, replaces or drops until `end`, and then restores.
pub async fn suspend_one(clients: &Clients, end: Instant, random: &Random) {
    if clients.create_view(COSTLY.into()).await.is_some() {
        spawn_local(count_states(clients.clone()));
        (clients.define(alter(COSTLY, "SET (memory_limit = '1 B')"))).await;
        meddle(clients, COSTLY, end, false, random).await;
        let clients = clients.clone();
        spawn_local(async move { restore(&clients, COSTLY).await });
    }
}

/// Restarts the routers when a view starts to lag, in case they hold its deferred rows.
async fn restart_routers(clients: &Clients, end: Instant, random: &Random) {
    let is_lagging = |(_, state, _): (&str, _, _)| state == ViewState::Lagging;
    let waiting = async {
        while !clients.oracle.truth().audit.view_states().any(is_lagging) {
            sleep(POLL_INTERVAL).await;
        }
    };
    if timeout_at(end, waiting).await.is_ok() && random.chance(0.7) {
        for router in clients.world.machines_of(Role::Router) {
            clients.world.kill(&router);
            clients.world.start(&router);
        }
    }
}

/// Alters one view now and then, until `end`.
async fn meddle(clients: &Clients, name: &str, end: Instant, has_faults: bool, random: &Random) {
    while timeout_at(end, sleep(random.millis(500..8000)))
        .await
        .is_ok()
    {
        let action = match random.within(0..10) {
            0 | 1 => "SET (memory_limit = '1 B')",
            2 | 3 => "SET (memory_limit = 'none')",
            // A critical view may delay the others.
            4 if has_faults => "SET (priority = 'critical')",
            5 if random.chance(0.3) => return clients.drop_view(name).await,
            6 | 7 => {
                clients.replace_view(name).await;
                continue;
            }
            _ => "RESUME",
        };
        clients.define(alter(name, action)).await;
    }
}

/// Lifts the view's limit, and from then on resumes it whenever it is suspended.
async fn restore(clients: &Clients, name: &str) {
    clients
        .define(alter(name, "SET (memory_limit = 'none')"))
        .await;
    loop {
        let is_suspended = |(view, state, _)| view == name && state == ViewState::Suspended;
        if clients.oracle.truth().audit.view_states().any(is_suspended) {
            clients.define(alter(name, "RESUME")).await;
            clients.world.verdict.count("views resumed", 1);
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn alter(name: &str, action: &str) -> String {
    format!("ALTER MATERIALIZED VIEW IF EXISTS {name} {action}")
}

/// Checks that versions go on being cut, and that the other views' subscribers get them in time.
async fn watch_others(clients: &Clients, end: Instant) -> Outcome<()> {
    while Instant::now() + STALENESS_LIMIT < end {
        let newest = clients.oracle.truth().newest();
        sleep(STALENESS_LIMIT).await;
        if let Some(behind) = clients.ordinary_behind(newest + 1) {
            return Err((Promise::Apart, format!("after {newest}, {behind}")));
        }
    }
    Ok(())
}

/// Counts each state that each costly view reaches.
async fn count_states(clients: Clients) {
    let mut seen = BTreeSet::new();
    loop {
        sleep(POLL_INTERVAL).await;
        for (name, state, is_detached) in clients.oracle.truth().audit.view_states() {
            let event = match state {
                _ if is_detached => "views detached",
                ViewState::Lagging => "views lagging",
                ViewState::Suspended => "views suspended",
                ViewState::Building | ViewState::Live => continue,
            };
            if name.starts_with(COSTLY) && seen.insert((name.to_string(), event)) {
                clients.world.verdict.count(event, 1);
            }
        }
    }
}
