//! Replaces the views that an earlier release compiled otherwise, so that they lose its mistakes.
//!
//! Each gateway tries each of them once in its life. That can fail: a replacement never gives up a view's rows, so
//! one that needs trimmed input is refused, and so is a text that gave wrong answers. The view then stays in
//! `skewproof.outdated_views`, and is not read until its owner has accepted it as it is.

use std::collections::BTreeSet;

use skewproof_control::{ControlState, Proof, timing};
use skewproof_define::{needs_renewal, renewal};
use skewproof_query::{SqlError, View};
use tokio::time::sleep;

use crate::{Client, OUTCOME_UNKNOWN, Submission};

/// A replacement is cancelled if a user changes what its view reads meanwhile.
const ATTEMPTS: usize = 3;
/// The errors that say that the cluster is away or has halted, and nothing of the view.
const OUTAGES: [&str; 3] = ["57P03", "XX001", OUTCOME_UNKNOWN];

impl Client {
    /// Never returns.
    pub(crate) async fn renew_views(self) {
        let (mut epoch, mut tried) = (None, BTreeSet::new());
        loop {
            let has_changed = |it: &ControlState| Some(it.catalog_epoch) != epoch;
            let state = self.0.control.until(has_changed).await;
            epoch = Some(state.catalog_epoch);
            let earlier = state.catalog.views().filter(|it| it.is_earlier());
            let mut views = Vec::from_iter(earlier.filter(|it| tried.insert(it.id)).cloned());
            drop(state);
            // A view's readers are replaced with it, and come after it.
            views.sort_unstable_by_key(|it| it.id);
            for view in views {
                if let Err(SqlError { message, .. }) = self.renew_patiently(&view).await {
                    self.stop_if_mistaken(&view, &message).await;
                    let name = &view.name;
                    tracing::warn!(
                        "view {name} keeps any mistake of an earlier release: {message}"
                    );
                }
            }
        }
    }

    async fn renew_patiently(&self, view: &View) -> Result<(), SqlError> {
        let mut attempt = 1;
        loop {
            match self.renew(view).await {
                Err(error) if OUTAGES.contains(&error.code.as_str()) => {
                    sleep(timing::READ_BACK_TIMEOUT).await
                }
                Err(_) if attempt < ATTEMPTS => attempt += 1,
                outcome => return outcome,
            }
        }
    }

    async fn stop_if_mistaken(&self, view: &View, failure: &str) {
        let why = format!(
            "an earlier release compiled it in a way that can give wrong rows, and renewing it failed ({failure}). \
             Replace it, or create it again"
        );
        let proof = Proof {
            relation: view.id,
            id: View::EDITION.into(),
            why,
        };
        let is_due = crate::batches::aside(|| needs_renewal(&self.0.control.state(), view.id));
        while is_due && self.distrust(proof.clone()).await.is_err() {
            sleep(timing::READ_BACK_TIMEOUT).await;
        }
    }

    /// Waits for its turn, so that views are built one at a time, and no other replacement is cancelled.
    async fn renew(&self, view: &View) -> Result<(), SqlError> {
        let is_free = |state: &ControlState| state.catalog.replacements().is_empty();
        let attempt = |state: &ControlState| match is_free(state) {
            true => Ok(
                renewal(state, view.id)?.map_or((None, Some(None)), |(definition, id)| {
                    (Some(definition), Some(Some(id)))
                }),
            ),
            false => Ok((None, None)),
        };
        let replacement = loop {
            self.0.control.until(is_free).await;
            if let Some(id) = (self.log_definition(None, &Submission::default(), attempt)).await? {
                break id;
            }
        };
        let Some(id) = replacement else {
            return Ok(());
        };
        let has_ended = |it: &ControlState| it.replacement_outcome(id).is_some();
        self.fresh_state().await?;
        let state = self.0.control.until(has_ended).await;
        state.replacement_outcome(id).transpose()?;
        tracing::info!("view {} has been compiled again", view.name);
        Ok(())
    }
}
