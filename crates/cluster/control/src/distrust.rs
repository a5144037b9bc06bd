//! The relations whose rows have been proved wrong, as a table's are once its source has been truncated.
//!
//! Such a relation goes on taking records, but neither it nor any view above it can be read until a `RESUME`
//! names it. **Only proof leads here, never suspicion**, since people read these views during incidents.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ControlState, ViewId};

/// So many of a relation's proofs are remembered.
const PROOFS_KEPT: usize = 256;

/// Says that a relation's rows are wrong.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proof {
    /// The id of a stream or a view.
    pub relation: u64,
    /// The same for whoever finds this proof, and however late, so that an accepted one does not count again.
    pub id: u32,
    /// What its readers are told.
    pub why: String,
}

/// What has been proved of each relation, by its id.
pub(crate) type Proofs = Arc<BTreeMap<u64, Proved>>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Proved {
    /// The first proof since the last `RESUME`.
    why: Option<String>,
    /// Those of the latest proofs, oldest first.
    ids: VecDeque<u32>,
}

impl ControlState {
    pub(crate) fn distrust(&mut self, proof: Proof) {
        let (catalog, proofs) = (&self.catalog, Arc::make_mut(&mut self.proofs));
        let proved = proofs.entry(proof.relation).or_default();
        if !proved.ids.contains(&proof.id) {
            proved.why.get_or_insert(proof.why);
            proved.ids.push_back(proof.id);
            (proved.ids).drain(..proved.ids.len().saturating_sub(PROOFS_KEPT));
        }
        proofs.retain(|id, _| {
            catalog.streams().any(|it| it.id == *id) || catalog.views().any(|it| it.id == *id)
        });
    }

    /// Lets the relation with this id be read as it is, because its owner has asked for that.
    pub(crate) fn accept_proofs(&mut self, relation: u64) {
        if self.why_distrusted(relation).is_some() {
            (Arc::make_mut(&mut self.proofs).entry(relation)).and_modify(|it| it.why = None);
        }
    }

    /// Why the stream or the view with this id is wrong, unless it is not known to be, or that has been accepted.
    pub fn why_distrusted(&self, relation: u64) -> Option<&str> {
        self.proofs.get(&relation)?.why.as_deref()
    }

    /// The id of `view`, or of a relation beneath it, that is wrong, and why.
    pub fn distrusted_under(&self, view: ViewId) -> Option<(u64, &str)> {
        self.proofs.values().find(|it| it.why.is_some())?;
        let provider = self.provider(view)?;
        let views = [provider]
            .into_iter()
            .chain(self.layout.all_sources(provider));
        let beneath = views.flat_map(|it| it.view.streams().map(|it| it.id).chain([it.view.id]));
        ([view].into_iter().chain(beneath)).find_map(|id| Some((id, self.why_distrusted(id)?)))
    }
}
