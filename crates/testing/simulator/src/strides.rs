//! Makes views critical and normal again during a run with strides, so that they come to take every
//! version and cease to, together with the views that they read.

use skewproof_gateway::Client;
use tokio::time::{Instant, sleep};

use crate::clients::Clients;
use crate::random::Random;

pub async fn change_priorities(clients: Clients, random: Random, end: Instant) {
    while Instant::now() < end {
        let (choice, priority) = (
            random.within(0..1000_u32) as usize,
            random.pick(&["critical", "normal"]),
        );
        let alter = move |client: Client| async move {
            let catalog = client.catalog();
            let views = Vec::from_iter(catalog.views());
            let name = &views.get(choice % views.len().max(1))?.name;
            // It may be a table's or an inner view, or be dropped meanwhile.
            let sql = format!("ALTER MATERIALIZED VIEW \"{name}\" SET (priority = '{priority}')");
            client.define(&sql).await.ok().map(drop)
        };
        if let Some(Some(())) = clients.world.ask(&clients.world.any_gateway(), alter).await {
            clients.world.verdict.count("priorities changed", 1);
        }
        sleep(random.millis(200..3000)).await;
    }
}
