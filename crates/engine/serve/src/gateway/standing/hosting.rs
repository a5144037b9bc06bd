//! Decides which [alerts](crate::gateway::alert) are followed in the cells, as *hosts*, and which ride on those.
//!
//! A family needs only its loosest alert, while that has few rows. If a host turns out to have many, or
//! fails, its riders must not share its fate. Several of them are then tried as hosts at once: the
//! loosest, the second, the fourth and so on. No decision here can change an answer, since a
//! subscriber that moves is sent the difference between what it has and its new host's rows.

use std::sync::Arc;

use super::Standing;
use crate::gateway::alert::Family;
use crate::gateway::audience::Audience;
use crate::gateway::shared_selection::{Hosting, SharedSelection};
use crate::protocol::WatchId;
use crate::{Set, Subscriber};

/// A host that holds more groups than this loses its riders.
const MAX_HOSTED_GROUPS: usize = 4 << 10;

impl Standing {
    /// Has an alert ride on the tightest host that will do, unless it is to be tried as one itself.
    pub(super) fn admit_alert(
        &mut self,
        family: Arc<Family>,
        subscriber: Subscriber,
        is_tried: bool,
    ) {
        let Some(bound) = subscriber.bound.clone() else {
            return;
        };
        let (known, members) = self.families.get_key_value(&family).unzip();
        let mut looser = members.into_iter().flat_map(|it| it.range(&bound..));
        let host = looser.find(|(its, id)| {
            **its == bound || (!is_tried && self.selections[id].hosting != Hosting::Unfit)
        });
        if let Some((_, &id)) = host {
            return self.join(id, subscriber);
        }
        let family = known.cloned().unwrap_or(family);
        let (id, selection) = (self.unused_id(), family.member(&bound));
        let audience = Audience::new(Some((family, bound)));
        let mut host = SharedSelection::new(id, selection, audience, subscriber.account.as_ref());
        if is_tried {
            host.hosting = Hosting::OnTrial;
        }
        host.audience.join(subscriber);
        self.insert(host.into());
    }

    /// Notes what a step has shown about an alert's size.
    pub(super) fn review_host(&mut self, id: WatchId, has_settled: bool) {
        let Some(host) = self.selections.get_mut(&id) else {
            return;
        };
        match host.hosting {
            Hosting::Unfit => {}
            _ if host.tracker.held.len() > MAX_HOSTED_GROUPS => self.evict_riders(id),
            Hosting::Untried | Hosting::OnTrial if has_settled => {
                host.hosting = Hosting::Small;
                self.unreviewed.push(id);
            }
            _ => {}
        }
    }

    pub(super) fn evict_riders(&mut self, id: WatchId) {
        let Some(host) = self.selections.get_mut(&id) else {
            return;
        };
        host.hosting = Hosting::Unfit;
        if let Some((family, _)) = host.audience.alert.clone() {
            for (number, rider) in (1_usize..).zip(host.release_riders().into_iter().rev()) {
                self.admit_alert(family.clone(), rider, number.is_power_of_two());
            }
        }
    }

    /// Moves the readers of needless hosts to a looser one. A host that has been opened gives way only
    /// to one that has settled, so its readers never wait for a scan.
    pub(super) fn review_families(&mut self) {
        let mut reviewed = Set::default();
        for id in std::mem::take(&mut self.unreviewed) {
            let alert = (self.selections.get(&id)).and_then(|it| it.audience.alert.as_ref());
            let members =
                (alert.filter(|_| !reviewed.contains(&id))).and_then(|it| self.families.get(&it.0));
            let members = Vec::from_iter(
                members
                    .into_iter()
                    .flat_map(|it| it.values().rev().copied()),
            );
            let (mut small, mut untried) = (None, None);
            for &id in &members {
                let Some(member) = self.selections.get_mut(&id) else {
                    continue;
                };
                let is_new = member.hosting == Hosting::Untried && !member.is_open;
                match (member.hosting, small.or(untried.filter(|_| is_new))) {
                    (_, Some(host)) => {
                        let readers = member.release(|_| true).into_iter();
                        readers.for_each(|it| self.join(host, it));
                        self.activate(id);
                    }
                    (Hosting::Small, None) if member.is_open && !member.has_news => {
                        small = Some(id)
                    }
                    (Hosting::Untried, None) => untried = untried.or(Some(id)),
                    (_, None) => {}
                }
            }
            reviewed.extend(members);
        }
    }
}
