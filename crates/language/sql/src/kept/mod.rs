//! Rewrites a read that is asked again and again into something that can be kept up to date, and
//! into the cheap step from that to the read's answer.
//!
//! Each rewrite leaves out of what is kept as many of the read's constants as it can, so that reads
//! which differ only in those share it.
//!
//! | module | holds |
//! |---|---|
//! | `selection` | a selection as a few subscriptions |
//! | `aggregate` | an aggregate as a view, and a selection from that view |
//! | `leaders` | the first groups by a maximum or a minimum, as the first rows of their view |
//! | `bounds` | a range of times that moves, as one that moves only by whole buckets |
//! | `describe` | an expression, for people to read |

mod aggregate;
mod bounds;
mod describe;
mod leaders;
mod selection;

pub use aggregate::KeptAggregate;
pub use bounds::with_rounded_bounds;
pub use leaders::LeadingRows;
pub use selection::KeptSelection;
