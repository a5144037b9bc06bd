//! The origins of a table whose source's own versions order its changes. No I/O.
//!
//! **A second reading applies a message only if it was rejected, and its key has not been deleted since.** Any other
//! could undo a later state, since the table forgets a deletion's version and a key may then start again at a
//! lower one. So a rejected message leaves two records:
//!
//! - its own *mark*, which is taken away when it is applied;
//! - its key's, which names the first rejected message since the key's last deletion. A deletion takes that away.
//!
//! Stored format 27 has no marks. There the key's record stands for the one message that it names.

use super::{Arrival, Effect, Origin};

/// Whether an old `message` must be applied, given its key's record and the effect of its `mark`.
pub fn is_awaited(message: &Origin, of_key: &Origin, mark: Option<Effect>) -> bool {
    let is_before = of_key.is_in_partition_of(message) && message.place < of_key.place;
    match of_key.effect {
        Effect::Deletion => false,
        Effect::Rejected if of_key.is_of(message) => true,
        _ => mark == Some(Effect::Awaited) && !is_before,
    }
}

/// The new records of a message's key and of its mark, each with the revision of the one that it replaces.
pub fn records(
    new: &Arrival,
    is_applied: bool,
    of_key: Option<Origin>,
    mark: Option<Effect>,
) -> [Option<Origin>; 2] {
    let own = |effect| Origin {
        effect,
        ..new.origin
    };
    let for_key = |effect| Origin {
        revision: of_key.map_or(0, |it| it.revision),
        ..own(effect)
    };
    let first = of_key.filter(|it| it.effect != Effect::Deletion);
    let is_deletion = new.origin.effect == Effect::Deletion;
    match (is_applied, new.is_old) {
        // The first is written again, in case another gateway has applied a deletion meanwhile.
        (false, false) => [
            first.or(Some(for_key(Effect::Rejected))),
            Some(own(Effect::Awaited)),
        ],
        (false, true) => [None, None],
        (true, false) => [is_deletion.then(|| for_key(Effect::Deletion)), None],
        (true, true) => {
            let is_passed = |it: Origin| {
                it.is_of(&new.origin) || (is_deletion && it.is_in_partition_of(&new.origin))
            };
            let is_marked = mark.is_some_and(|it| it != Effect::Deletion);
            [
                first.is_some_and(is_passed).then(|| for_key(Effect::Put)),
                is_marked.then(|| own(Effect::Deletion)),
            ]
        }
    }
}
