//! Refuses a `DROP` without `FORCE` if a view that it names could not be built again.
//!
//! The control state shows that for most views. But a
//! view of a recent range may need a trimmed record whose time lay in the future, and only routers
//! read what is known of trimmed records. So one of them is asked before the statement is logged,
//! and the entry has no effect if more has been trimmed by the time that it arrives.

use std::collections::BTreeSet;

use skewproof_control::{Checked, ControlState, Premise, timing};
use skewproof_net::{Call, Reply};
use skewproof_query::{Defined, SqlError, View};
use tokio::time::Instant;

use crate::backoff::Backoff;
use crate::{Client, unavailable};

/// The error of a `DROP` that has had no effect, because it could not be checked for this reason.
pub(crate) fn undecided(why: String) -> SqlError {
    unavailable(format!("{why}: add FORCE to drop it all the same"))
}

/// The premise under which a statement must be logged, if it drops views without `FORCE`.
pub(crate) fn premise(tried: &Defined, checked: &Checked) -> Option<Premise> {
    let [unforced, cascaded] = [&tried.unforced, &tried.cascaded]
        .map(|views| BTreeSet::from_iter(views.iter().map(|it| it.id)));
    (unforced.len() + cascaded.len() > 0).then(|| Premise::Rebuildable {
        unforced,
        cascaded,
        dropped: tried.dropped.clone(),
        checked: checked.clone(),
    })
}

impl Client {
    /// Fails if a statement, which has been `tried` in `state`, drops a view that may be the only record of
    /// some input. Otherwise returns what was found, for [`premise`].
    pub(crate) async fn check_droppable(
        &self,
        state: &ControlState,
        tried: &Defined,
    ) -> Result<Checked, SqlError> {
        let (views, mut checked) = (&tried.unforced, BTreeSet::new());
        (views.iter()).try_for_each(|view| state.check_rebuildable(view))?;
        for view in state.views_at_risk(tried) {
            if let Err(why) = self.ask_routers(view, state.mark.offset).await? {
                let name = &view.name;
                let message = format!(
                    "view \"{name}\" could not be built again ({why}): \
                     add FORCE to drop it all the same"
                );
                return Err(SqlError::new("55000", message));
            }
            checked.insert(view.id);
        }
        Ok(Checked {
            views: checked,
            origin: state.new_origin(),
        })
    }

    /// The first answer that a router gives. They are tried in turn.
    async fn ask_routers(&self, view: &View, offset: u64) -> Result<Result<(), String>, SqlError> {
        let deadline = Instant::now() + timing::DROP_CHECK_DEADLINE;
        let (mut backoff, mut turn) = (Backoff::default(), 0);
        loop {
            let state = self.0.control.state();
            let routers = state.layout.assignment.iter().flatten();
            let reply = match routers.cycle().nth(turn) {
                Some(router) => {
                    let call = Call::Rebuildable {
                        view: view.id,
                        offset,
                    };
                    let time_limit = 2 * timing::REBUILD_CHECK_DEADLINE;
                    (self.0.endpoint.call(&router.address, call, time_limit)).await
                }
                None => Reply::Refused("no router is reading the input".into()),
            };
            match reply {
                Reply::Rebuildable(answer) => return Ok(answer),
                other if Instant::now() > deadline => {
                    let (name, why) = (&view.name, other.into_error());
                    return Err(undecided(format!(
                        "{why}, so it is not known whether view \"{name}\" could be built again"
                    )));
                }
                _ => backoff.pause().await,
            }
            turn += 1;
        }
    }
}
