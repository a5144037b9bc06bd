//! Hashes of users' data, under seeds that users cannot learn.
//!
//! Whoever knows a hash function can choose keys that share a hash, and so make an index take
//! quadratic time or send every record to one worker. Every hash of users' data is therefore keyed
//! by one of two kinds of secret:
//!
//! - Where nodes must agree, as in routing, it is the cluster's [`Seed`]. That is drawn once, and
//!   kept in the control log.
//! - Every index and map in memory draws a [`Mixer`] of its own. So what one table gives away, by
//!   its order or its timing, says nothing about another table or about routing.
//!
//! **Invariant:** no answer depends on a secret. Equal hashes never stand for equal keys, and a
//! result is given in the order of a hash table only if SQL leaves its order open, and the table was
//! made for that one read.
//!
//! Secrets come from a cryptographic generator that the operating system seeds. Only a simulation
//! or a test may replace that, with [`repeat_from`].

mod mixer;
mod seed;

use std::cell::RefCell;

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

pub use mixer::{Mixer, Mixing};
pub use seed::Seed;

/// A map whose keys may be chosen by users.
pub type Map<K, V> = hashbrown::HashMap<K, V, Mixer>;

/// A set whose members may be chosen by users.
pub type Set<K> = hashbrown::HashSet<K, Mixer>;

thread_local! {
    static SECRETS: RefCell<StdRng> = RefCell::new(StdRng::from_os_rng());
}

/// Makes all the secrets that this thread draws from now on a function of `number`.
pub fn repeat_from(number: u64) {
    SECRETS.set(StdRng::seed_from_u64(number));
}

fn draw_secrets() -> [u64; 2] {
    SECRETS.with_borrow_mut(|generator| [generator.next_u64(), generator.next_u64()])
}
