//! `skewproof load`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use skewproof_files::{EmptyRows, Kind, Loader};
use skewproof_load::Endpoints;
use skewproof_producer::Gateways;

use crate::output;

#[derive(clap::Args)]
pub struct Args {
    /// The stream or the table.
    stream: String,
    /// CSV, TSV, JSON, NDJSON, Parquet or Arrow. Text may be in gzip or zstd.
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The cluster.json of a cluster that `up` runs.
    #[arg(long, value_name = "FILE", required_unless_present = "url")]
    cluster: Option<PathBuf>,
    /// Or the gateways' HTTP addresses. A token is taken from SKEWPROOF_TOKEN.
    #[arg(
        long,
        env = "SKEWPROOF_URL",
        value_delimiter = ',',
        value_name = "URL,..."
    )]
    url: Vec<String>,
    /// The ca.pem of a secured cluster at --url.
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
    /// csv, tsv, json, ndjson, parquet or arrow [default: by each file's name].
    #[arg(long)]
    format: Option<Kind>,
    /// What is between the fields of CSV [default: a comma].
    #[arg(long)]
    delimiter: Option<char>,
    /// What becomes of a field that matches no column.
    #[arg(long, value_parser = ["error", "ignore"], default_value = "error")]
    unknown: String,
    /// Whether a row of CSV that has only separators is a blank line, or a record of NULLs.
    #[arg(long, value_parser = ["skip", "keep"])]
    empty_rows: Option<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let gateways = match &args.cluster {
        Some(file) => Endpoints::read(file)?.gateways()?,
        None => Gateways::trusting(
            args.ca.as_deref(),
            args.url,
            std::env::var("SKEWPROOF_TOKEN").ok(),
        )?,
    };
    let is_url = |it: &&PathBuf| it.to_string_lossy().contains("://") && !it.exists();
    if let Some(url) = args.files.iter().find(is_url) {
        anyhow::bail!(
            "{}: only local files can be loaded, so copy it here first",
            url.display()
        );
    }
    let loader = Loader {
        gateways,
        stream: args.stream,
        kind: args.format,
        delimiter: args
            .delimiter
            .map(u8::try_from)
            .transpose()
            .context("--delimiter must be ASCII")?,
        empty_rows: args.empty_rows.map(|it| match &*it {
            "keep" => EmptyRows::Keep,
            _ => EmptyRows::Skip,
        }),
        ignores_unknown: args.unknown == "ignore",
    };
    for file in &args.files {
        let (name, loaded) = (file.display(), loader.load(file).await);
        let loaded = loaded.with_context(|| name.to_string())?;
        let (new, old) = (loaded.records - loaded.duplicates, loaded.duplicates);
        output::say(format_args!(
            "{name}: saved {new} records, and {old} were there already"
        ));
    }
    Ok(())
}
