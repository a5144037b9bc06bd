//! `skewproof dump` and `skewproof apply`. The gateway works out their statements, for `EXPLAIN DEFINITIONS`.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use skewproof_load::{Access, Connection, Endpoints};
use tokio_postgres::SimpleQueryMessage;

use crate::output;

#[derive(clap::Args)]
pub struct Target {
    /// The cluster.json of a cluster that `up` runs.
    #[arg(long, value_name = "FILE", required_unless_present = "sql")]
    cluster: Option<PathBuf>,
    /// Or a gateway's SQL address, such as postgresql://skewproof@g1:6875/skewproof.
    #[arg(
        long,
        env = "SKEWPROOF_SQL",
        value_name = "URL",
        hide_env_values = true
    )]
    sql: Option<String>,
    /// The ca.pem of a secured cluster at --sql. A token is then taken from SKEWPROOF_TOKEN.
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct ApplyArgs {
    /// A file of CREATE statements, or a folder with such files that end in .sql.
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Check and print the statements, and run none.
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    target: Target,
}

impl Target {
    async fn connect(&self) -> Result<Connection> {
        if let Some(file) = &self.cluster {
            return Endpoints::read(file)?.connect(0).await;
        }
        let access = self.ca.as_deref().map(Access::of_user).transpose()?;
        let url = self.sql.as_deref().unwrap_or_default();
        (Connection::open(url, access.as_ref()).await).context("connecting to --sql")
    }
}

/// The first column of a statement's rows.
async fn run(connection: &Connection, sql: &str) -> Result<Vec<String>> {
    let messages =
        connection
            .simple_query(sql)
            .await
            .map_err(|error| match error.as_db_error() {
                Some(refusal) => anyhow!("{}", refusal.message()),
                None => error.into(),
            })?;
    let text = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => row.get(0).map(String::from),
        _ => None,
    };
    Ok(messages.iter().filter_map(text).collect())
}

pub async fn dump(target: Target) -> Result<()> {
    for statement in run(&target.connect().await?, "EXPLAIN DEFINITIONS").await? {
        writeln!(std::io::stdout(), "{statement};\n")?;
    }
    Ok(())
}

/// Adds the file at `path`, or those under it that end in `.sql` and are not hidden.
fn add_files(path: &Path, files: &mut Vec<PathBuf>) -> std::io::Result<()> {
    if !path.is_dir() {
        files.push(path.into());
        return Ok(());
    }
    for entry in std::fs::read_dir(path)? {
        let (entry, is_sql) = (entry?, |it: &std::ffi::OsStr| {
            it.eq_ignore_ascii_case("sql")
        });
        let is_wanted = entry.file_type()?.is_dir() || entry.path().extension().is_some_and(is_sql);
        if is_wanted && !entry.file_name().as_encoded_bytes().starts_with(b".") {
            add_files(&entry.path(), files)?;
        }
    }
    Ok(())
}

fn read(file: &Path) -> Result<String> {
    let text = String::from_utf8(std::fs::read(file)?)
        .ok()
        .filter(|it| !it.contains('\0'));
    let text = text.context("expected UTF-8; save the file in that encoding")?;
    let text = text.strip_prefix('\u{feff}').unwrap_or(&text);
    // Checked alone, so that the error names its file and no quote or comment runs on into the next.
    skewproof_sql::parse(text).map_err(|it| anyhow!("{}", it.message))?;
    Ok(text.into())
}

pub async fn apply(args: ApplyArgs) -> Result<()> {
    let (mut files, mut script) = (Vec::new(), String::new());
    for path in &args.paths {
        add_files(path, &mut files).with_context(|| path.display().to_string())?;
    }
    ensure!(!files.is_empty(), "found no file that ends in .sql");
    files.sort();
    for file in &files {
        script += &read(file).with_context(|| file.display().to_string())?;
        script += "\n;\n";
    }
    let connection = args.target.connect().await?;
    let question = format!("EXPLAIN DEFINITIONS '{}'", script.replace('\'', "''"));
    let statements = run(&connection, &question)
        .await
        .context("nothing was changed")?;
    for (done, statement) in statements.iter().enumerate() {
        let shown = skewproof_sql::without_secrets(statement).map_err(|it| anyhow!(it.message))?;
        output::say(format_args!("{shown};\n"));
        if !args.dry_run {
            let failed = || format!("that statement failed, after {done} had been carried out");
            run(&connection, statement).await.with_context(failed)?;
        }
    }
    let verb = if args.dry_run { "would be" } else { "were" };
    output::say(format_args!(
        "-- {} statements {verb} run",
        statements.len()
    ));
    Ok(())
}
