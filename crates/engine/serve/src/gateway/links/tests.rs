use std::sync::Arc;
use std::time::Duration;

use futures::executor::block_on;
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_query::{Catalog, OnError};
use skewproof_sql::{Define, Statement, ast, parse};

use super::Links;
use crate::gateway::compile::compile;
use crate::protocol::{Answer, WatchCommand, WatchReport};
use crate::{Cells, Request, Response, Responses};

/// One cell, which reports on watches 1 and 2 whenever it is asked.
struct Talkative {
    version: u64,
    plan: Plan,
}

impl Cells for Talkative {
    fn version(&self) -> u64 {
        self.version
    }

    fn plan(&self) -> &Plan {
        &self.plan
    }

    fn on_error(&self) -> OnError {
        OnError::Fail
    }

    fn identity(&self, _: CellIndex) -> u64 {
        0
    }

    fn hold_later(&self) -> Option<u64> {
        Some(self.version + 1)
    }

    fn clock(&self) -> Duration {
        Duration::ZERO
    }

    fn ask(&self, _: u64, _: Vec<(CellIndex, Request)>) -> Responses {
        let reports = vec![(1, WatchReport::default()), (2, WatchReport::default())];
        let responses = vec![Response::new(Ok(Answer {
            reports,
            ..Answer::default()
        }))];
        Box::pin(std::future::ready(Ok(responses)))
    }
}

#[test]
fn what_a_watch_reported_ahead_is_ignored_once_it_has_been_opened_again() {
    let mut catalog = Catalog::default();
    let schema = "CREATE STREAM s (k INT); CREATE MATERIALIZED VIEW v AS SELECT k FROM s";
    catalog.apply_all(schema).unwrap();
    let Some(Statement::Other(statement)) = parse("SELECT * FROM v").unwrap().pop() else {
        panic!("not a query");
    };
    let ast::Statement::Query(query) = *statement else {
        panic!("not a query");
    };
    let selection = skewproof_sql::plan_selection(&catalog, &query).unwrap();
    let open = WatchCommand::Open {
        search: Arc::new(compile(&selection).0),
        depth: 1,
        threshold: None,
    };
    let at = |version| Talkative {
        version,
        plan: Plan::default(),
    };
    let mut links = Links::new(&selection.view, &at(1), OnError::Fail, true);
    links.send(&[0], 1, &open);
    links.send(&[0], 2, &open);
    block_on(links.round(&at(1), |_, _, _| Ok(()))).unwrap();
    block_on(links.last_round(&at(1), 2, |_, _, _| Ok(()))).unwrap();

    links.send(&[0], 1, &WatchCommand::Close);
    links.send(&[0], 1, &open);
    let mut heard = Vec::new();
    links.start_version();
    block_on(links.round(&at(2), |_, watch, _| {
        heard.push(watch);
        Ok(())
    }))
    .unwrap();
    // First the answer that was asked for ahead, and then the one to the new command.
    assert_eq!(heard, [2, 1, 2]);
}
