//! Everything that orders groups for a top-N query, from exact ranks to cheap bounds on them.
//!
//! | module | holds |
//! |---|---|
//! | `rank` | the exact position of a row in a result, and the threshold |
//! | `score` | a double that approximates a rank's first term |
//! | `scorer` | scores of a cell's entries, and bounds on them from the root factor alone |
//! | `pass` | one pass over a cell's changes that finds the entries whose bounds matter |
//! | `moves` | the entries that have only frozen, and that a pass can leave out |
//! | `reminders` | the entries that a pass must offer again after small changes, and when |
//! | `tally` | bounds on sums and counts that are spread over several cells |
//! | `mirror` | the factors of a crowd's sums, which the gateway multiplies |

mod extremes;
mod interest;
pub(crate) mod mirror;
mod moves;
mod pass;
pub(crate) mod rank;
mod reminders;
mod score;
mod scorer;
pub(crate) mod tally;

pub use interest::Want;
pub use pass::{Cause, ChangeFilter, Observer, Offers};
pub use reminders::Reminders;
pub use score::{Ranked, Ranking};
pub use scorer::{Scales, Scorer, Scores};
