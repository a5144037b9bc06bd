//! Marks the columns of format 25 that are VARCHARs or have a declared precision.

use std::collections::BTreeMap;

use anyhow::Result;

use crate::migration::decode;
use crate::tree::{self, Value};

/// Does so in every copy of every stream and view.
pub(crate) fn restore(state: &mut Value) -> Result<()> {
    let by_id = BTreeMap::from_iter(skewproof_sql::restore_declarations(decode(
        &state["catalog"],
    )?));
    tree::visit(state, "**", &mut |relation| {
        let Some(declared) = relation["id"].as_u64().and_then(|id| by_id.get(&id)) else {
            return;
        };
        for path in ["columns.*", "table.columns.*"] {
            let mut declared = declared.iter();
            tree::visit(relation, path, &mut |column| {
                if let Some(declared) = declared.next() {
                    tree::set(column, "declared", format!("{declared:?}").into());
                }
            });
        }
    });
    Ok(())
}
