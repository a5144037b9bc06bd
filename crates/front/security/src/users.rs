//! The users that a gateway knows, following their file as it changes.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::secret::{Hash, Hashes, SECRET_BYTES, sign, user_of};
use crate::{Rights, Scram, Token};

/// An administrator whose token follows from the node's key, which already opens everything.
pub(crate) const NODE_USER: &str = "node";
const REREAD_INTERVAL: Duration = Duration::from_secs(1);

/// One entry of the users' file.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    /// The key of this entry.
    #[serde(skip)]
    pub name: Arc<str>,
    /// What the user may do.
    pub rights: Rights,
    pub(crate) hashes: Hashes,
}

/// The users' file: a JSON object, by name.
pub(crate) type UsersByName = BTreeMap<String, Arc<User>>;

pub(crate) fn read_table(path: &Path) -> Result<UsersByName> {
    let reading = || format!("reading {}", path.display());
    let bytes = std::fs::read(path).with_context(reading)?;
    let users: BTreeMap<String, User> = serde_json::from_slice(&bytes).with_context(reading)?;
    let named = |(key, user): (String, User)| {
        let name = key.as_str().into();
        (key, Arc::new(User { name, ..user }))
    };
    Ok(users.into_iter().map(named).collect())
}

pub(crate) fn node_token(node_key: &[u8]) -> Token {
    Token::new(NODE_USER, &sign(node_key, b"token")[..SECRET_BYTES])
}

/// A handle on the current users.
#[derive(Clone)]
pub struct Users {
    table: watch::Receiver<UsersByName>,
    /// Gives each unknown name a salt that looks real and does not change.
    decoy_key: Hash,
}

impl Users {
    /// Reads `path`, and starts a task that reads it again for as long as a handle lives.
    pub(crate) fn follow(path: PathBuf, node_key: &[u8]) -> Result<Self> {
        let node = Arc::new(User {
            name: NODE_USER.into(),
            rights: Rights::all(),
            hashes: Hashes::of(&node_token(node_key), rand::random()),
        });
        let read = move || {
            let mut table = read_table(&path)?;
            table.insert(NODE_USER.into(), node.clone());
            anyhow::Ok(table)
        };
        let (changes, table) = watch::channel(read()?);
        tokio::spawn(async move {
            while !changes.is_closed() {
                tokio::time::sleep(REREAD_INTERVAL).await;
                match tokio::task::spawn_blocking(read.clone()).await {
                    Ok(Ok(table)) if table != *changes.borrow() => drop(changes.send(table)),
                    Ok(Err(error)) => tracing::warn!("keeping the old users: {error:#}"),
                    _ => {}
                }
            }
        });
        Ok(Self {
            table,
            decoy_key: sign(node_key, b"decoy"),
        })
    }

    /// The user with this name.
    pub fn named(&self, name: &str) -> Option<Arc<User>> {
        self.table.borrow().get(name).cloned()
    }

    /// Whose token this is, if anyone's.
    pub fn bearer_of(&self, token: &str) -> Option<Arc<User>> {
        self.named(user_of(token))
            .filter(|user| user.hashes.match_bearer(token))
    }

    /// Answers a client's first SCRAM message. It is the user returned once [`Scram::verify`] agrees.
    pub fn challenge(&self, name: &str, message: &str) -> Option<(Scram, Arc<User>)> {
        let user = self.named(name).unwrap_or_else(|| {
            // No password hashes to a key of zeros, so the login of an unknown user always fails.
            let hashes = Hashes {
                salt: sign(&self.decoy_key, name.as_bytes()),
                ..Hashes::default()
            };
            let rights = Rights::default();
            Arc::new(User {
                name: name.into(),
                rights,
                hashes,
            })
        });
        let nonce = format!("{:032x}", rand::random::<u128>());
        Some((Scram::start(user.hashes.clone(), message, &nonce)?, user))
    }

    /// Whether `user` is still there, with the same rights and token.
    pub fn include(&self, user: &Arc<User>) -> bool {
        self.table.borrow().values().any(|current| current == user)
    }

    /// Ends when `user` is removed, or has other rights or another token.
    pub async fn revoked(mut self, user: Arc<User>) {
        let gone = |table: &UsersByName| !table.values().any(|current| *current == user);
        let _ = self.table.wait_for(gone).await;
    }
}
