//! Gives views their cells, and moves or replaces those. Start with `controller.rs`.

pub(crate) mod builds;
pub(crate) mod controller;
pub(crate) mod endings;
pub(crate) mod gate;
pub(crate) mod gauges;
pub(crate) mod placement;
pub(crate) mod reshape_delay;
pub(crate) mod restores;
pub(crate) mod space;
pub(crate) mod stored;
pub(crate) mod twins;
pub(crate) mod uncopied;
pub(crate) mod views;
pub(crate) mod width;
