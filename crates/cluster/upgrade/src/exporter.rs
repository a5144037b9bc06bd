//! Finds or builds the *exporter*, a program that replays a control log of format 25.
//!
//! That format logged definitions as text, and ran policy while it was replayed. Only the compiler
//! and the state machine of that release can say what such a log means. So the exporter is built
//! from that release's own crates, which this binary carries as an archive (see `exporter-25/`).
//!
//! An exporter that lies beside this binary is used as it is. Otherwise Cargo builds one, once, into
//! the user's cache folder.

use std::fs::{self, File};
use std::io::{BufWriter, Seek};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;

/// The stored format that the exporter reads.
pub(crate) const FORMAT: u8 = 25;
const NAME: &str = "skewproof-export-25";
const ARCHIVE: &str = "released.tar.gz";
/// Each file of the exporter's package, with its path there.
const SOURCES: [(&str, &[u8]); 6] = [
    ("Cargo.toml", include_bytes!("../exporter-25/Cargo.toml")),
    ("Cargo.lock", include_bytes!("../exporter-25/Cargo.lock")),
    ("main.rs", include_bytes!("../exporter-25/main.rs")),
    (ARCHIVE, include_bytes!("../exporter-25/released.tar.gz")),
    (
        "released/crates/storage/checkpoint/Cargo.toml",
        include_bytes!("../exporter-25/blob.toml"),
    ),
    (
        "released/crates/storage/checkpoint/src/lib.rs",
        include_bytes!("../exporter-25/blob.rs"),
    ),
];

/// The program that reads a control log of the earlier format.
pub struct Exporter {
    /// Where it is.
    pub path: PathBuf,
}

impl Exporter {
    /// Finds the exporter, or else builds it.
    pub fn find_or_build() -> Result<Self> {
        let shipped = std::env::current_exe()?.with_file_name(NAME);
        if shipped.is_file() {
            return Ok(Self { path: shipped });
        }
        let path = cached().with_context(|| {
            format!(
                "cannot build the reader of format {FORMAT}, which takes Cargo, a C compiler and \
                 tar. Install those, or run `skewproof upgrade --prepare` on a machine that has \
                 them, and copy the file that it names to {}",
                shipped.display()
            )
        })?;
        Ok(Self { path })
    }

    /// The state that results from `entries`, of which the first has the offset `start`.
    pub(crate) fn export(&self, start: u64, entries: &[Bytes]) -> Result<Vec<u8>> {
        let mut input = BufWriter::new(tempfile::tempfile()?);
        rmp_serde::encode::write(&mut input, &(start, entries))?;
        let mut input = input.into_inner()?;
        input.rewind()?;
        let output = Command::new(&self.path).stdin(input).output();
        let output = output.with_context(|| format!("running {}", self.path.display()))?;
        ensure!(
            output.status.success(),
            "the control log cannot be read ({}): {}",
            output.status,
            String::from_utf8_lossy(&output.stderr).trim()
        );
        Ok(output.stdout)
    }
}

/// The exporter in the cache. Its folder is named for its sources, so all builds with those share it.
fn cached() -> Result<PathBuf> {
    let cache = (std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from))
        .filter(|path| path.is_absolute())
        .or_else(|| Some(std::env::home_dir()?.join(".cache")))
        .context("neither XDG_CACHE_HOME nor HOME names a folder")?;
    let mut checksum = crc32fast::Hasher::new();
    SOURCES.iter().for_each(|(_, bytes)| checksum.update(bytes));
    let dir = cache.join(format!("skewproof/{:08x}", checksum.finalize()));
    fs::create_dir_all(&dir).with_context(|| format!("creating {}", dir.display()))?;
    let lock = File::create(dir.join("lock"))?;
    lock.lock()?;
    let (path, package) = (dir.join(NAME), dir.join("package"));
    if !path.is_file() {
        tracing::info!("building the reader of format {FORMAT}, once, which takes about a minute");
        let built = build(&package)?;
        File::open(&built)?.sync_all()?;
        fs::rename(built, &path)?;
        fs::remove_dir_all(&package)?;
    }
    Ok(path)
}

fn build(package: &Path) -> Result<PathBuf> {
    for (name, bytes) in SOURCES {
        let path = package.join(name);
        fs::create_dir_all(path.parent().unwrap_or(package))?;
        fs::write(path, bytes)?;
    }
    run(Command::new("tar").args(["-xzf", ARCHIVE]), package)?;
    let mut cargo = Command::new(cargo());
    cargo.args([
        "build",
        "--locked",
        "--profile=export",
        "--target-dir=target",
    ]);
    run(cargo.env_remove("CARGO_BUILD_TARGET"), package)?;
    Ok(package.join("target/export").join(NAME))
}

/// The Cargo on the `PATH`, or else rustup's, which a service's `PATH` usually lacks.
fn cargo() -> PathBuf {
    let path = std::env::var_os("PATH").unwrap_or_default();
    let rustup = std::env::home_dir().map(|home| home.join(".cargo/bin"));
    let mut candidates = (std::env::split_paths(&path).chain(rustup)).map(|it| it.join("cargo"));
    candidates.find(|it| it.is_file()).unwrap_or("cargo".into())
}

fn run(command: &mut Command, dir: &Path) -> Result<()> {
    let program = command.get_program().display().to_string();
    let status = command.current_dir(dir).stdin(Stdio::null()).status();
    let status = status.with_context(|| format!("running {program}"))?;
    ensure!(status.success(), "{program} failed ({status})");
    Ok(())
}
