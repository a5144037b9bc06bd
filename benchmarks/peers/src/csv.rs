//! Hands a workload to another process: a CSV file for each stream, and the answer to expect.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::Result;
use skewproof_query::Value;

use crate::outcome::{Answer, name};
use crate::workload::Workload;

/// Files for each stream, so that this many readers can share it.
const PARTS: usize = 8;

/// The columns that the Flink benchmark declares. It is spared parsing the others.
const COLUMNS: [&str; 5] = ["job_id", "task_index", "machine_id", "cpu", "memory"];

pub fn export(workload: &Workload, answer: Answer, folder: &Path) -> Result<()> {
    for alias in &workload.view.aliases {
        let stream = folder.join(&alias.stream.name);
        fs::create_dir_all(&stream)?;
        for part in 0..PARTS {
            let mut file = BufWriter::new(File::create(stream.join(format!("{part}.csv")))?);
            for version in workload.versions.iter().skip(part).step_by(PARTS) {
                let batch = version.of(&alias.stream.name);
                let columns = COLUMNS.iter().filter_map(|name| batch.column_by_name(name));
                let columns: Vec<_> = columns.collect();
                for row in 0..batch.num_rows() {
                    let fields =
                        columns
                            .iter()
                            .map(|column| match Value::from_array(column, row) {
                                Value::Null => String::new(),
                                value => value.to_string(),
                            });
                    writeln!(file, "{}", fields.collect::<Vec<_>>().join(","))?;
                }
            }
            file.flush()?;
        }
    }
    let facts = format!("{} {} {}", workload.events(), answer.rows, answer.digest);
    Ok(fs::write(
        folder.join(name(&workload.query) + ".answer"),
        facts,
    )?)
}
