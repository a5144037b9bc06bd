//! The strides that a router still owes to views for which its passes had no time.
//!
//! They are mostly paid when no newer stride waits, for many views at once, so an overloaded router does no more
//! work for a row than one that keeps up. The cheapest views are paid first, and in full. A view that is
//! owed one stride is left out of the later ones too, since its cells could not apply them yet.
//!
//! To workers and coordinators these are deferred rows, and `deferred.rs` says why they arrive exactly once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::{Rc, Weak};
use std::time::Duration;

use skewproof_control::{Layout, Version, ViewId};

use super::Pass;

/// The most input that is kept. The views that are owed more must be built again.
const MAX_BYTES: usize = 512 << 20;
/// About how long one payment takes. Each also decodes its stride, and waits for a round trip.
const PAYMENT: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Arrears {
    /// The strides that each view is owed, oldest first. No list is empty.
    owed: BTreeMap<ViewId, VecDeque<Rc<Pass>>>,
    /// Those strides with their sizes, and some that have been paid.
    strides: VecDeque<(Weak<Pass>, usize)>,
    /// The version and the views whose rows are being routed, or have not been confirmed.
    pub paying: Option<(Version, BTreeSet<ViewId>)>,
}

impl Arrears {
    /// A payment that had no room for some views owes them its stride again, before any later ones.
    pub fn add(&mut self, pass: &Rc<Pass>, views: &[ViewId]) {
        for view in views {
            let passes = self.owed.entry(*view).or_default();
            let at = passes.partition_point(|it| it.cut.version <= pass.cut.version);
            passes.insert(at, pass.clone());
        }
        self.strides.retain(|(pass, _)| pass.strong_count() > 0);
        let is_counted = (self.strides.iter()).any(|(it, _)| it.as_ptr() == Rc::as_ptr(pass));
        if !views.is_empty() && !is_counted {
            self.strides.push_back((Rc::downgrade(pass), pass.bytes()));
        }
        let mut owed = self.owed.keys().filter_map(|it| pass.layout.views.get(it));
        let most = match owed.any(|it| it.may_be_only_copy()) {
            true => crate::deferred::MAX_BYTES_FOR_ONLY_COPIES as usize,
            false => MAX_BYTES,
        };
        while self.strides.iter().map(|(_, bytes)| bytes).sum::<usize>() > most
            && let Some((lost, _)) = self.strides.pop_front()
        {
            self.owed
                .retain(|_, passes| Rc::as_ptr(&passes[0]) != lost.as_ptr());
        }
    }

    /// Forgets the views that have been dropped, or have lost their cells.
    pub fn adopt(&mut self, layout: &Layout) {
        self.owed.retain(|view, passes| {
            let emptied_at = layout.views.get(view).map_or(u64::MAX, |it| it.emptied_at);
            while passes
                .pop_front_if(|pass| pass.layout.epoch < emptied_at)
                .is_some()
            {}
            !passes.is_empty()
        });
    }

    /// The views that are owed a stride which has not been begun.
    pub fn views(&self) -> BTreeSet<ViewId> {
        self.owed.keys().copied().collect()
    }

    /// Each view with the oldest version that it is owed, and perhaps with a later one too.
    pub fn oldest(&self) -> impl Iterator<Item = (ViewId, Version)> {
        let paying = self
            .paying
            .iter()
            .flat_map(|(version, views)| views.iter().map(|view| (*view, *version)));
        let oldest = |(view, passes): (&ViewId, &VecDeque<Rc<Pass>>)| {
            Some((*view, passes.iter().map(|it| it.cut.version).min()?))
        };
        paying.chain(self.owed.iter().filter_map(oldest))
    }

    /// Begins the next payment, unless one is under way. `cost_of` gives a view's time for a stride.
    pub fn pay(
        &mut self,
        cost_of: impl Fn(ViewId) -> Duration,
    ) -> Option<(Rc<Pass>, BTreeSet<ViewId>)> {
        let views = self.owed.keys().take_while(|_| self.paying.is_none());
        let by_cost = BTreeSet::from_iter(views.map(|view| (cost_of(*view), *view)));
        let next_of = |view: &ViewId| &self.owed[view][0];
        let cheapest = one_payment(by_cost.iter());
        let pass = (cheapest.iter().map(next_of).min_by_key(|it| it.cut.version))?.clone();
        // The stride has to be decoded anyway, so costlier views fill the payment if it is their next too.
        let views =
            one_payment((by_cost.iter()).filter(|(_, view)| Rc::ptr_eq(next_of(view), &pass)));
        for view in &views {
            self.owed.get_mut(view).and_then(VecDeque::pop_front);
        }
        self.owed.retain(|_, passes| !passes.is_empty());
        self.paying = Some((pass.cut.version, views.clone()));
        Some((pass, views))
    }
}

/// As many of these views, each with its cost, as one payment has time for. That is at least the first.
fn one_payment<'a>(views: impl Iterator<Item = &'a (Duration, ViewId)>) -> BTreeSet<ViewId> {
    let mut total = Duration::ZERO;
    let fits = |(cost, _): &&(Duration, ViewId)| {
        total += *cost;
        total < PAYMENT + *cost
    };
    views.take_while(fits).map(|(_, view)| *view).collect()
}
