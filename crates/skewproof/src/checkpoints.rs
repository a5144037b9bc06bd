//! Where checkpoints are kept: the flags, which `up` takes too and passes on.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use skewproof_checkpoint::{Location, Store};

#[derive(Clone, Default, clap::Args)]
#[command(next_help_heading = "Checkpoints (gateways need none of these)")]
pub struct Checkpoints {
    /// Where checkpoints are kept: s3://BUCKET/PREFIX, or a folder that all nodes share [default:
    /// for `up`, a folder in --dir; for `node`, skewproof-checkpoints in the temporary directory].
    #[arg(long, env = "SKEWPROOF_CHECKPOINTS", value_name = "URL|FOLDER")]
    checkpoints: Option<Location>,
    /// A file of settings for S3, such as its endpoint and keys, with one name=value on each line.
    /// They add to the AWS_* environment variables.
    #[arg(
        long,
        env = "SKEWPROOF_CHECKPOINTS_SETTINGS",
        value_name = "FILE",
        requires = "checkpoints"
    )]
    checkpoints_settings: Option<PathBuf>,
    // Gains a log on Kafka that stops growing, since input can be trimmed; the space saved was not
    // measured. Off because we cannot tell whether a store is on one disk, and trimming would then
    // leave an acknowledged record on one machine. Turn it on for a replicated bucket or file
    // system. See journal/checkpoint-store.md.
    /// Declares that the store survives the loss of a machine. With Kafka, input is trimmed only then.
    #[arg(long, env = "SKEWPROOF_CHECKPOINTS_DURABLE", requires = "checkpoints")]
    checkpoints_durable: bool,
    /// Set by `up` when the store is a plain folder within its own.
    #[arg(long, hide = true)]
    checkpoints_private: bool,
}

impl Checkpoints {
    /// The same, with `folder` as the default, and with paths that hold in any working directory.
    pub fn or_in(&self, folder: &Path) -> Result<Self> {
        let location = match self.checkpoints.clone() {
            None => Location::Folder(folder.into()),
            Some(Location::Folder(path)) => Location::Folder(std::path::absolute(path)?),
            Some(location) => location,
        };
        let settings = self.checkpoints_settings.as_ref().map(std::path::absolute);
        Ok(Self {
            checkpoints: Some(location),
            checkpoints_settings: settings.transpose()?,
            checkpoints_durable: self.checkpoints_durable,
            checkpoints_private: self.checkpoints.is_none() && is_part_of_parent(folder),
        })
    }

    pub fn is_given(&self) -> bool {
        self.checkpoints.is_some()
    }

    pub fn location(&self) -> Location {
        let temporary = || Location::Folder(std::env::temp_dir().join("skewproof-checkpoints"));
        self.checkpoints.clone().unwrap_or_else(temporary)
    }

    pub fn open(&self) -> Result<Store> {
        let location = self.location();
        if let (None, Location::Folder(default)) = (&self.checkpoints, &location) {
            crate::private::claim_dir(default).context("give this node --checkpoints")?;
        }
        skewproof_checkpoint::open(&location, self.checkpoints_settings.as_deref())
            .with_context(|| format!("opening the checkpoint store {location}"))
    }

    /// Whether input may be trimmed, which leaves checkpoints as its only copy. That must not make
    /// it less safe. The embedded log is on one machine too, so beside it any chosen store will do.
    pub fn may_replace_input(&self, on_kafka: bool) -> bool {
        self.checkpoints_durable || (!on_kafka && self.checkpoints.is_some())
    }

    /// Whether a clone of the log's disk has a store of its own.
    pub fn is_cloned_with_log(&self, on_kafka: bool) -> bool {
        self.checkpoints_private && !on_kafka
    }

    /// What an operator should know about the store, unless it has been declared durable.
    pub fn notice(&self, on_kafka: bool) -> Option<String> {
        let place = match self.location() {
            Location::Folder(path) => {
                format!("{}. It is fsynced, but on one machine.", path.display())
            }
            Location::S3(url) => format!("{url}. It is not declared durable."),
        };
        let consequence = match self.may_replace_input(on_kafka) {
            true => "",
            false => " So no input will be trimmed, unless you give --checkpoints-durable.",
        };
        (!self.checkpoints_durable).then(|| format!("Keeping checkpoints in {place}{consequence}"))
    }

    /// The flags that give a node these settings.
    pub fn words(&self) -> Vec<String> {
        let mut words = vec!["--checkpoints".into(), self.location().to_string()];
        if let Some(file) = &self.checkpoints_settings {
            words.extend(["--checkpoints-settings".into(), file.display().to_string()]);
        }
        words.extend(
            self.checkpoints_durable
                .then(|| "--checkpoints-durable".into()),
        );
        words.extend((self.checkpoints_private).then(|| "--checkpoints-private".into()));
        words
    }
}

/// Whether `folder` is neither a link nor a mount point. One that has yet to be made is neither.
fn is_part_of_parent(folder: &Path) -> bool {
    let disk = (folder.parent()).and_then(|parent| Some(parent.metadata().ok()?.dev()));
    (folder.symlink_metadata().ok()).is_none_or(|it| it.is_dir() && Some(it.dev()) == disk)
}
