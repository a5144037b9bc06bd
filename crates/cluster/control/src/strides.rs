//! Lets ordinary views take several versions at once.
//!
//! Every view takes a *full* version. A *partial* one is taken only by the *prompt* views: the critical
//! ones, those that have sinks, what they read, tables, and the kept views over those. It costs the others nothing in any
//! role. A *stride* is some partial versions and the full one that ends them. The leader chooses how
//! long strides are, and a cluster that is not busy has only full versions.
//!
//! Only so many views are prompt for the sake of sinks. A version that may change a further one is always
//! full, so that no row comes and goes within its stride.
//!
//! # Why a view that skips versions is exact
//!
//! A full version brings it the records of the whole stride, so it holds the same prefix of the log as
//! any other view at that version. It never answers for a partial one. All else that names a version
//! of it names a full one: checkpoints, the start and the end of its builds, and a change of provider.
//! The prompt views are listed in the cuts, and stay the same throughout a stride. So no node needs the
//! layout of that moment in order to know which versions a view takes.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Serialize};

use crate::{ControlState, Cut, Version, ViewId};

/// Which views take a version, and how their rows come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Takers {
    /// All of them, in the version's frames.
    #[default]
    All,
    /// Only the prompt ones.
    Prompt,
    /// All of them, but the frames do not wait for the rows of those that are not prompt.
    OthersLate,
}

/// A version's place in its stride. The leader gives `takers` and the version's own `fed` streams, and
/// each node fills in the rest when it applies the cut.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Stride {
    /// Which views take the version.
    pub takers: Takers,
    /// How many partial versions come right before it.
    pub skipped: u64,
    /// The prompt views, unless the takers are [`Takers::All`].
    pub prompt: Arc<BTreeSet<ViewId>>,
    /// At least the streams that have records in the stride so far, if that is known.
    pub fed: Option<BTreeSet<u64>>,
}

impl Stride {
    /// Whether every view takes the version.
    pub fn is_full(&self) -> bool {
        self.takers != Takers::Prompt
    }

    /// Whether `view` does.
    pub fn is_taken_by(&self, view: ViewId) -> bool {
        self.is_full() || self.prompt.contains(&view)
    }

    /// Whether the version's frames are for `view`.
    pub fn frames(&self, view: ViewId) -> bool {
        self.takers == Takers::All || self.prompt.contains(&view)
    }

    /// The version that `view` took before this one, whose number is `version`.
    pub fn before(&self, version: Version, view: ViewId) -> Version {
        version.saturating_sub(1 + if self.frames(view) { 0 } else { self.skipped })
    }

    /// Whether `stream` may have records in the stride so far.
    pub fn feeds(&self, stream: u64) -> bool {
        self.fed.as_ref().is_none_or(|fed| fed.contains(&stream))
    }
}

impl Cut {
    /// This version if it is full, and otherwise the last that was.
    pub fn last_full(&self) -> Version {
        let stride = &self.hold.stride;
        self.version.saturating_sub(if stride.is_full() {
            0
        } else {
            1 + stride.skipped
        })
    }

    /// The newest version whose frames and late rows every worker has received.
    pub fn delivered(&self) -> Version {
        self.frontier.saturating_sub(self.undelivered)
    }
}

impl ControlState {
    /// The newest version that every view takes.
    pub fn last_full(&self) -> Version {
        self.cuts.back().map_or(0, |cut| cut.last_full())
    }

    /// The newest version that the deployment with this id takes.
    pub fn head_for(&self, view: ViewId) -> Version {
        match self.cuts.back() {
            Some(cut) if !cut.hold.stride.is_taken_by(view) => cut.last_full(),
            _ => self.head(),
        }
    }

    /// See [`Cut::delivered`].
    pub fn delivered(&self) -> Version {
        self.cuts.back().map_or(0, |cut| cut.delivered())
    }

    /// Whether a version is full. It must be one that some dependent has got to, or a later one.
    pub fn is_full(&self, version: Version) -> bool {
        version <= self.last_full() && self.stride_at(version + 1).skipped == 0
    }

    /// The stride of a version that some view may still need other views' changes for.
    pub fn stride_at(&self, version: Version) -> &Stride {
        static UNRECORDED: LazyLock<Stride> = LazyLock::new(Stride::default);
        let place = self.strides.binary_search_by_key(&version, |it| it.0);
        place.map_or(&UNRECORDED, |at| &self.strides[at].1)
    }

    /// Completes the stride of the next cut. That ends if the prompt views are no longer the same.
    pub(crate) fn extend_stride(&mut self, cut: &mut Cut) {
        let prompt = &self.layout.index().prompt;
        let open = self
            .cuts
            .back()
            .map(|last| &last.hold.stride)
            .filter(|it| !it.is_full());
        let stride = Arc::make_mut(&mut cut.hold.stride);
        (stride.skipped, stride.prompt) = match open {
            Some(open) => (open.skipped + 1, open.prompt.clone()),
            None if stride.takers == Takers::All => Default::default(),
            None => (0, prompt.clone()),
        };
        if let Some(open) = open {
            stride.fed =
                (stride.fed.as_ref().zip(open.fed.as_ref())).map(|(own, earlier)| own | earlier);
        }
        let must_end = cut.checkpoint_attempt.is_some()
            || stride.skipped >= self.rules.max_skipped
            || stride.prompt != *prompt
            || self.striding_sinks.may_change_in(stride);
        if (stride.is_full() && open.is_some()) || (!stride.is_full() && must_end) {
            stride.takers = Takers::OthersLate;
        }
        self.strides
            .push_back((cut.version, cut.hold.stride.clone()));
    }

    /// Forgets the cuts that no router needs once `next` is known. One that takes over a partition must
    /// be able to route each whole stride that is undelivered.
    pub(crate) fn forget_cuts(&mut self, next: &Cut) {
        let done = next.settled().min(next.delivered());
        let oldest = self
            .cuts
            .iter()
            .rfind(|cut| cut.version <= done)
            .map_or(0, |cut| cut.last_full());
        self.cuts.retain(|cut| cut.version >= oldest);
    }
}
