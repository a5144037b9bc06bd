//! Which nodes belong to the cluster, and how they join and leave it.

pub(crate) mod absences;
pub(crate) mod activation;
pub(crate) mod departures;
pub(crate) mod drains;
pub(crate) mod farewells;
pub(crate) mod histories;
pub(crate) mod membership;
pub(crate) mod room;
pub(crate) mod routers;
pub(crate) mod witnesses;
