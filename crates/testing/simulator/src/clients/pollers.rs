//! Dashboards that poll. Each asks the same few reads again and again, on any gateway, and has every
//! one of them kept, however cheap it is.

use std::rc::Rc;

use skewproof_gateway::{Asker, Client, Read};
use skewproof_query::plan::Source;
use skewproof_query::{Catalog, SqlError};
use skewproof_sql::{Statement, parse};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use super::Clients;
use crate::oracle::Subject;
use crate::oracle::model::{self, Model};
use crate::oracle::panel::Panel;

/// `None` if the workers would not do all of it.
fn bind(catalog: &Catalog, view: &Model, panel: Panel) -> Result<Option<Source>, SqlError> {
    let Some(Statement::Subscribe(query, _)) =
        parse(&format!("SUBSCRIBE ({})", panel.sql(view)))?.pop()
    else {
        unreachable!("the statement is a SUBSCRIBE");
    };
    let plan = skewproof_sql::plan_read(catalog, &query)?;
    Ok(match plan.as_selection() {
        Ok(selection) => Some(Source::View(selection.into())),
        Err(_) => (plan.sources().pop()).filter(|it| matches!(it, Source::Aggregation(_))),
    })
}

impl Clients {
    /// Polls two panels of one view until `end`, and those of another once that one has gone.
    pub async fn keep_polling(&self, end: Instant) {
        while Instant::now() < end {
            sleep(self.random.millis(0..300)).await;
            let Subject::View(view, _) = self.any_subject() else {
                continue;
            };
            let panels = [(); 2].map(|()| Panel::draw(&self.random));
            let subject = Subject::View(view.clone(), model::Query::All);
            while Instant::now() < end && self.is_defined(&subject) {
                let (clients, view, subject) = (self.clone(), view.clone(), subject.clone());
                spawn_local(async move {
                    let (world, poller) = (&clients.world, clients.clone());
                    let poll = |client| async move { poller.refresh(&client, &view, panels).await };
                    if let Some(Err(error)) = world.ask(&world.any_gateway(), poll).await {
                        clients.refused(&error, &[subject]);
                    }
                });
                sleep(self.random.millis(0..500)).await;
            }
        }
    }

    /// Asks each panel, in one transaction or in none.
    async fn refresh(
        &self,
        client: &Client,
        view: &Rc<Model>,
        panels: [Panel; 2],
    ) -> Result<(), SqlError> {
        let asker = Asker {
            user: self.random.pick(&["ann", "bob"]).into(),
            keep_above: Some(0),
        };
        let began = self.oracle.begin();
        let snapshot = match self.random.chance(0.3) {
            true => Some(client.snapshot().await?),
            false => None,
        };
        for panel in panels {
            let began = snapshot.as_ref().map_or(self.oracle.begin(), |_| began);
            let marker = client.marker().await?;
            let catalog = snapshot
                .as_ref()
                .map_or(marker.catalog(), |it| it.catalog());
            let source = bind(&catalog, view, panel)?;
            let read = match &source {
                Some(Source::View(selection)) => Read::Rows(selection),
                Some(Source::Aggregation(aggregation)) => Read::Aggregate(aggregation),
                _ => continue,
            };
            let fetched = match &snapshot {
                Some(snapshot) => {
                    sleep(self.random.millis(0..300)).await;
                    snapshot.poll(read, &asker).await?
                }
                None => match marker.poll(read, &asker).await? {
                    Some(fetched) => fetched,
                    None => continue,
                },
            };
            let version = snapshot.as_ref().map_or(fetched.version, |it| it.version());
            (self.world.verdict).count("polls of kept rows", (fetched.cost.rows == 0).into());
            self.oracle.given(began, version);
            self.oracle.polled(view, panel, version, fetched.rows);
        }
        Ok(())
    }
}
