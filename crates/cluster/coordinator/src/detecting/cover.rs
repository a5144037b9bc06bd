//! Chooses few nodes to do without, so that no broken link is left between the others.
//!
//! The node with the most bad links goes first. Among equals it is one that is out already, and then
//! the one whose work is cheapest to move. The last router and the last gateway are never left out,
//! and nor are more than half of the workers. If a node cannot be spared, the peers that it has lost
//! are left out instead. If they cannot all be spared either, none of them is, since that would not help.
//!
//! No working worker is left out unless the others have room for its cells (`room.rs`). Otherwise a
//! view would be suspended, which can cost the view for good.
//!
//! The choice is made afresh at every review. So a node comes back at once if its spare dies.

use std::collections::{BTreeMap, BTreeSet};

use skewproof_control::{Node, Role};

/// A living node.
#[derive(Default)]
pub struct Candidate {
    /// The peers to which its links are broken.
    pub broken: BTreeSet<Node>,
    /// How many more of its links look as if they will break.
    pub doubts: usize,
    /// Whether it has no work at present.
    pub is_out: bool,
    /// Whether it could take over from another node of its role.
    pub is_spare: bool,
    pub is_draining: bool,
}

#[derive(Default)]
pub struct Cover {
    pub left_out: BTreeSet<Node>,
    /// The nodes that keep both their work and their broken links.
    pub irreplaceable: BTreeSet<Node>,
}

/// `has_room` says whether some workers could hold all the cells.
pub fn choose(
    mut candidates: BTreeMap<Node, Candidate>,
    has_room: impl Fn(&BTreeSet<&Node>) -> bool,
) -> Cover {
    let mut cover = Cover::default();
    let is_counted = |it: &Candidate| !it.is_draining && (it.is_spare || !it.broken.is_empty());
    let workers =
        (candidates.iter()).filter(|(node, it)| node.role == Role::Worker && is_counted(it));
    let workers_needed = workers.count().div_ceil(2).max(1);
    let spares = candidates.iter().filter(|(_, it)| it.is_spare);
    let mut spares = BTreeSet::from_iter(spares.map(|(node, _)| node.clone()));
    while let Some((worst, peers)) = worst(&candidates) {
        let can_spare = |leaving: &BTreeSet<Node>| {
            let roles = BTreeSet::from_iter(leaving.iter().map(|node| node.role));
            roles.into_iter().all(|role| {
                let staying = spares.difference(leaving).filter(|node| node.role == role);
                let staying = BTreeSet::from_iter(staying);
                if role != Role::Worker {
                    return !staying.is_empty();
                }
                let moves_cells = spares.intersection(leaving).any(|node| node.role == role);
                staying.len() >= workers_needed && (!moves_cells || has_room(&staying))
            })
        };
        let alone = BTreeSet::from([worst]);
        let settled = match [&alone, &peers].into_iter().find(|it| can_spare(it)) {
            Some(leaving) => {
                spares.retain(|node| !leaving.contains(node));
                cover.left_out.extend(leaving.iter().cloned());
                leaving
            }
            None => {
                cover.irreplaceable.extend(alone.iter().cloned());
                &alone
            }
        };
        for node in settled {
            let peers = candidates.remove(node).unwrap_or_default().broken;
            for peer in peers {
                candidates
                    .entry(peer)
                    .and_modify(|it| drop(it.broken.take(node)));
            }
        }
    }
    cover
}

/// The node that is most likely to be at fault, and the peers that it has lost.
fn worst(candidates: &BTreeMap<Node, Candidate>) -> Option<(Node, BTreeSet<Node>)> {
    let rank = |(node, it): &(&Node, &Candidate)| {
        // A router holds nothing that must be rebuilt. A gateway's clients cannot be moved at all.
        let ease = (
            node.role == Role::Router,
            it.is_draining,
            node.role == Role::Worker,
        );
        (it.broken.len() + it.doubts, it.is_out, ease)
    };
    let troubled = candidates.iter().filter(|(_, it)| !it.broken.is_empty());
    let (node, candidate) = troubled.max_by_key(rank)?;
    Some((node.clone(), candidate.broken.clone()))
}
