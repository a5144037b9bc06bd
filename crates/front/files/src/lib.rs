//! Loads files of any size into a stream, each exactly once.
//!
//! A file's producer is named by the hash of its bytes, and a record's number is its place in the file.
//! So loading it again, from any machine and under any name, adds only what is missing. Empty rows are
//! numbered apart, so that no option moves another record's place.
//!
//! A table's rows can be changed or deleted, so having had a record does not mean having it. A table
//! therefore gets the whole file each time, from a new producer. Its key keeps a row from being there twice.
//!
//! A file that has been corrected is another file. So a gateway first checks all of it, and nothing is
//! saved unless every record is good.

mod pieces;
mod text;

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use pieces::Source;
pub use pieces::{EmptyRows, Kind};
use serde::Deserialize;
use sha2::{Digest, Sha256};
use skewproof_producer::{Answer, Batch, Error, Gateways};

const PIECE_BYTES: usize = 2 << 20;
const LEAST_PIECE_BYTES: usize = 512;
/// Pieces are checked side by side. They are saved one by one, since a table's last record of a key wins.
const CHECKS_AT_ONCE: usize = 4;
const DRY_RUN: &str = "&dry_run=true";
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

/// Loads files into one stream.
pub struct Loader {
    /// Where to send them.
    pub gateways: Gateways,
    /// The name of the stream or the table.
    pub stream: String,
    /// Their format, if their names should not decide.
    pub kind: Option<Kind>,
    /// What is between the fields of CSV, if not the usual.
    pub delimiter: Option<u8>,
    /// What a row of CSV that has only separators is. Without this, it is refused.
    pub empty_rows: Option<EmptyRows>,
    /// Whether a field that matches no column is ignored.
    pub ignores_unknown: bool,
}

/// What came of some records.
#[derive(Default, Deserialize)]
pub struct Loaded {
    /// How many there were.
    pub records: u64,
    /// How many of them had been saved before.
    #[serde(default)]
    pub duplicates: u64,
    /// Whether each would replace the row with its key. Only a dry run says so.
    #[serde(default)]
    upserts: bool,
}

impl Loaded {
    fn add(&mut self, more: &Self) {
        self.records += more.records;
        self.duplicates += more.duplicates;
        self.upserts |= more.upserts;
    }
}

/// A file that a gateway has found good.
#[derive(Default)]
struct Checked {
    pieces: Vec<Piece>,
    total: Loaded,
}

struct Piece {
    checksum: u32,
    sequence: u64,
}

impl Loader {
    /// Returns once reads see all of the file. It waits for a cluster that is down.
    pub async fn load(&self, path: &Path) -> Result<Loaded> {
        let before = std::fs::metadata(path)?;
        ensure!(
            before.is_file(),
            "expected a file that can be read more than once"
        );
        let mut source = Source {
            path: path.into(),
            kind: self.kind.map_or_else(|| Kind::of(path), Ok)?,
            delimiter: self.delimiter,
            empty_rows: self.empty_rows,
            piece_bytes: PIECE_BYTES,
        };
        let file = File::open(path)?;
        let producer = tokio::task::spawn_blocking(|| producer_of(file));
        let mut checked = self.check(&mut source).await?;
        let Loaded {
            records, upserts, ..
        } = checked.total;
        if source.empty_rows == Some(EmptyRows::Keep) && source.delimiter().is_some() && !upserts {
            source.empty_rows = Some(EmptyRows::Skip);
            checked = self.check(&mut source).await?;
        }
        let (mut producer, now) = (producer.await??, std::fs::metadata(path)?);
        let is_same = (before.len(), before.modified()?) == (now.len(), now.modified()?);
        ensure!(
            is_same,
            "nothing was saved: the file is still being written"
        );
        if upserts {
            producer = format!("file-{:032x}", rand::random::<u128>());
        }
        let saving = async {
            let mut total = self.save(&source, &producer, &checked).await?;
            let empty_rows = records.saturating_sub(checked.total.records);
            total.add(&self.save_empty_rows(&producer, empty_rows).await?);
            anyhow::Ok(total)
        };
        (saving.await).context("only some of it may be saved, so load the same bytes again")
    }

    /// Makes the pieces smaller until a gateway takes them.
    async fn check(&self, source: &mut Source) -> Result<Checked> {
        loop {
            match (self.check_pieces(source).await).context("nothing was saved")? {
                Some(checked) => return Ok(checked),
                None => source.piece_bytes /= 8,
            }
        }
    }

    /// `None` if the pieces must be smaller.
    async fn check_pieces(&self, source: &Source) -> Result<Option<Checked>> {
        let post = |body: Bytes| async move {
            let checksum = crc32fast::hash(&body);
            Ok((
                checksum,
                self.post(source, ("check", 0), body, DRY_RUN).await,
            ))
        };
        let answers = pieces(source, "checking")?.map_ok(post);
        let mut answers = std::pin::pin!(answers.try_buffered(CHECKS_AT_ONCE));
        let mut checked = Checked::default();
        while let Some((checksum, answer)) = answers.try_next().await? {
            let sequence = checked.total.records;
            checked.pieces.push(Piece { checksum, sequence });
            match answer {
                Ok(loaded) => checked.total.add(&loaded),
                Err(Error::Rejected { status: 413, .. })
                    if source.piece_bytes > LEAST_PIECE_BYTES =>
                {
                    return Ok(None);
                }
                Err(error) => return Err(explain(error, sequence)),
            }
        }
        Ok(Some(checked))
    }

    async fn save(&self, source: &Source, producer: &str, checked: &Checked) -> Result<Loaded> {
        let (mut pieces, mut total) =
            (std::pin::pin!(pieces(source, "saving")?), Loaded::default());
        // A request without records waits for nothing.
        let last = (checked.pieces.iter()).rposition(|it| it.sequence < checked.total.records);
        for (at, it) in checked.pieces.iter().enumerate() {
            let body = pieces.next().await.transpose()?;
            let body = body.filter(|body| crc32fast::hash(body) == it.checksum);
            let saved = self.post(
                source,
                (producer, it.sequence),
                body.context("the file has changed")?,
                wait(Some(at) == last),
            );
            total.add(&saved.await.map_err(|error| explain(error, it.sequence))?);
        }
        Ok(total)
    }

    async fn save_empty_rows(&self, producer: &str, count: u64) -> Result<Loaded> {
        let (producer, mut total) = (format!("{producer}-empty"), Loaded::default());
        let mut at_once = (PIECE_BYTES / 8) as u64;
        while total.records < count {
            let rows = at_once.min(count - total.records);
            let batch = Batch {
                stream: &self.stream,
                producer: &producer,
                sequence: total.records,
                media_type: Kind::Ndjson.media_type(),
                body: "{}\n".repeat(rows as usize).into(),
            };
            match self.send(&batch, wait(total.records + rows == count)).await {
                Err(Error::Rejected { status: 413, .. }) if rows > 1 => at_once = rows.div_ceil(8),
                saved => total.add(&saved?),
            }
        }
        Ok(total)
    }

    async fn post(
        &self,
        source: &Source,
        (producer, sequence): (&str, u64),
        body: Bytes,
        options: &str,
    ) -> Result<Loaded, Error> {
        let mut options = options.to_owned();
        options.extend(self.ignores_unknown.then_some("&unknown=ignore"));
        options.extend(source.empty_rows.map(|it| match it {
            EmptyRows::Skip => "&empty_rows=skip",
            EmptyRows::Keep => "&empty_rows=keep",
        }));
        options.extend(source.delimiter().map(|it| format!("&delimiter=%{it:02X}")));
        let batch = Batch {
            stream: &self.stream,
            producer,
            sequence,
            media_type: source.kind.media_type(),
            body,
        };
        self.send(&batch, &options).await
    }

    /// Sends `batch` until some gateway has answered it for good.
    async fn send(&self, batch: &Batch<'_>, options: &str) -> Result<Loaded, Error> {
        let mut pause = Duration::from_millis(50);
        loop {
            let unsent = match options.contains(DRY_RUN) {
                true => None,
                false => self.gateways.ask_relation(batch).await?,
            };
            let answer = match unsent {
                Some(answer) => (answer, Bytes::new()),
                None => self.gateways.attempt(batch, options).await?,
            };
            match answer {
                (Answer::Saved, said) => {
                    return serde_json::from_slice(&said)
                        .map_err(|_| Error::Invalid("the answer is not a gateway's".into()));
                }
                (Answer::Refused(asked), _) => tokio::time::sleep(asked).await,
                (Answer::Unknown(why), _) => {
                    tracing::warn!("trying again: {why}");
                    pause = LONGEST_PAUSE.min(2 * pause);
                    tokio::time::sleep(pause).await;
                }
            }
        }
    }
}

fn wait(is_last: bool) -> &'static str {
    match is_last {
        true => "&wait=visible",
        false => "&wait=counted",
    }
}

/// The pieces of a file, which another thread reads. A terminal shows how far that has come.
fn pieces(source: &Source, doing: &str) -> Result<impl Stream<Item = Result<Bytes>> + use<>> {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {bytes}/{total_bytes}, {eta} left")?;
    let bar = ProgressBar::new(std::fs::metadata(&source.path)?.len()).with_style(style);
    let bar = bar
        .with_message(format!("{doing} {}", source.path.display()))
        .with_finish(ProgressFinish::AndClear);
    let ((sender, mut receiver), source) = (tokio::sync::mpsc::channel(2), source.clone());
    std::thread::spawn(move || {
        let give = &mut |piece: Vec<u8>| {
            sender
                .blocking_send(Ok(piece.into()))
                .ok()
                .context("stopped")
        };
        if let Err(error) = source.split(&bar, give) {
            let _is_still_wanted = sender.blocking_send(Err(error));
        }
    });
    Ok(futures::stream::poll_fn(move |context| {
        receiver.poll_recv(context)
    }))
}

/// Files that were loaded by one release must get the same name from the next.
fn producer_of(mut file: File) -> Result<String> {
    let (mut hash, mut buffer) = (Sha256::new(), vec![0; 1 << 20]);
    while let count @ 1.. = file.read(&mut buffer)? {
        hash.update(&buffer[..count]);
    }
    let start = u128::from_be_bytes(hash.finalize()[..16].try_into()?);
    Ok(format!("file-{start:032x}"))
}

/// A gateway's reason, with its row counted from the file's start.
fn explain(error: Error, rows_before: u64) -> anyhow::Error {
    #[derive(Deserialize)]
    struct Said {
        error: String,
        row: Option<u64>,
    }
    let said = match &error {
        Error::Rejected { reason, .. } => reason
            .split_once(": ")
            .and_then(|it| serde_json::from_str(it.1).ok()),
        _ => None,
    };
    match said {
        Some(Said {
            error,
            row: Some(row),
        }) => anyhow!(error.replacen(&row.to_string(), &(rows_before + row).to_string(), 1)),
        Some(Said { error, .. }) => anyhow!(error),
        None => error.into(),
    }
}
