//! Divides a deferred version's input into *portions*, each of which is routed and delivered whole.
//!
//! A partition's input is one portion, unless it has a large statement. The division then depends only
//! on the log, so a cell may take each part from whichever router sends it first.

use skewproof_input::{Fresh, Malformed};
use skewproof_net::Part;

use crate::partition_reader::Closed;

/// A portion of a large statement is ended once its records take this much when decoded.
const FULL_PORTION_BYTES: usize = 2 << 20;

/// Some or all of one partition's input in one version.
pub struct Portion {
    pub partition: u32,
    pub part: Part,
    pub entries: Vec<Fresh>,
}

/// The portions of one partition, in order. If there are several, the first is empty. It can thus be
/// sent again and again at no cost, until the workers have room for the others.
pub fn divide(closed: Closed) -> Result<Vec<Portion>, Malformed> {
    let partition = closed.partition;
    let groups = match closed.has_large_statement() {
        true => group(closed.entries)?,
        false => vec![closed.entries],
    };
    let count = groups.len();
    let portion = |(index, entries)| Portion {
        partition,
        part: Part {
            index,
            is_last: index + 1 == count,
        },
        entries,
    };
    Ok(groups.into_iter().enumerate().map(portion).collect())
}

fn group(entries: Vec<Fresh>) -> Result<Vec<Vec<Fresh>>, Malformed> {
    let (mut groups, mut open, mut bytes) = (vec![Vec::new()], Vec::new(), 0);
    for entry in entries {
        for part in entry.into_parts()? {
            if bytes >= FULL_PORTION_BYTES {
                groups.push(std::mem::take(&mut open));
                bytes = 0;
            }
            bytes += part.decoded_bytes();
            open.push(part);
        }
    }
    groups.push(open);
    Ok(groups)
}
