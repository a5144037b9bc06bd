//! The shape of a view's join: which alias binds which variable.

use serde::{Deserialize, Serialize};

/// All that partitioning needs to know about a view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinGraph {
    /// The variables' names. Any variable may be an axis, even one that a single alias binds.
    pub variables: Vec<String>,
    /// The variables that each alias binds, ascending.
    pub aliases: Vec<Vec<usize>>,
    /// The variables that are GROUP BY keys.
    pub grouped: Vec<usize>,
}

impl JoinGraph {
    /// Where `variable` is among the alias's columns of fingerprints.
    pub(crate) fn column(&self, alias: usize, variable: usize) -> Option<usize> {
        self.aliases[alias].iter().position(|&v| v == variable)
    }

    /// The columns of all of `variables`, if the alias binds every one.
    pub(crate) fn columns(&self, alias: usize, variables: &[usize]) -> Option<Vec<usize>> {
        variables.iter().map(|&v| self.column(alias, v)).collect()
    }

    /// The aliases that bind `variable`.
    pub(crate) fn binders(&self, variable: usize) -> impl Iterator<Item = usize> {
        (0..self.aliases.len()).filter(move |&alias| self.aliases[alias].contains(&variable))
    }

    pub(crate) fn is_grouped(&self, variable: usize) -> bool {
        self.grouped.contains(&variable)
    }

    pub(crate) fn name(&self, variable: usize) -> &str {
        self.variables.get(variable).map_or("?", String::as_str)
    }
}
