//! Writes a folder of credentials. Each file is replaced whole, and only its owner can read it.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, SignatureAlgorithm,
};
use time::{Duration, OffsetDateTime};

use crate::credentials::{
    CA_CERTIFICATE, CA_KEY, NODE_CERTIFICATE, NODE_KEY, REMOVED_USERS, USERS,
};
use crate::secret::{Hashes, SECRET_BYTES};
use crate::tls::NODE_NAME;
use crate::users::{NODE_USER, UsersByName, read_table};
use crate::{Credentials, Rights, Token, User};

/// The library's default, P-384, makes a handshake many times as costly.
const KEY_KIND: &SignatureAlgorithm = &PKCS_ECDSA_P256_SHA256;
const AUTHORITY_LIFETIME: Duration = Duration::days(3650);
/// Some systems refuse a server's certificate that lasts over 825 days.
const NODE_LIFETIME: Duration = Duration::days(820);
const ALWAYS_NAMED: [&str; 4] = [NODE_NAME, "localhost", "127.0.0.1", "::1"];
const MAX_NAME_BYTES: usize = 63;
/// In the list of removed users, stands for those whom an earlier release may have removed without listing them.
const UNLISTED: &str = "*";

impl Credentials {
    /// Makes a new authority, with no users. Refuses to replace one.
    pub fn create_authority(&self) -> Result<()> {
        let dir = self.0.display();
        ensure!(!self.authority().exists(), "{dir} already has credentials");
        let key = KeyPair::generate_for(KEY_KIND)?;
        self.write(CA_KEY, key.serialize_pem())?;
        self.write(USERS, "{}\n")?;
        self.write(REMOVED_USERS, "")?;
        self.write(CA_CERTIFICATE, authority()?.self_signed(&key)?.pem())
    }

    /// Gives the folder `node`, which may be this one, all that a node needs.
    /// Clients can reach a gateway that uses it on loopback, or as one of `hosts`.
    pub fn issue_node(&self, node: &Self, hosts: &[String]) -> Result<()> {
        let signer = KeyPair::from_pem(str::from_utf8(&self.read(CA_KEY)?)?)?;
        let names = [&ALWAYS_NAMED.map(String::from), hosts].concat();
        let mut params = described("Skewproof node", names, NODE_LIFETIME)?;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![
            ExtendedKeyUsagePurpose::ServerAuth,
            ExtendedKeyUsagePurpose::ClientAuth,
        ];
        let key = KeyPair::generate_for(KEY_KIND)?;
        let certificate = params.signed_by(&key, &Issuer::new(authority()?, signer))?;
        for shared in [CA_CERTIFICATE, USERS] {
            node.write(shared, self.read(shared)?)?;
        }
        node.write(NODE_KEY, key.serialize_pem())?;
        node.write(NODE_CERTIFICATE, certificate.pem())
    }

    /// Adds or replaces a user. The new token is kept nowhere.
    ///
    /// Sequence numbers belong to a name. So one that has been removed may produce again only if it `is_returning`,
    /// or a newcomer's records would be discarded as repeats.
    pub fn add_user(&self, name: &str, rights: Rights, is_returning: bool) -> Result<Token> {
        let plain = |c: char| c.is_ascii_alphanumeric() || c == '_' || c == '-';
        ensure!(
            (1..=MAX_NAME_BYTES).contains(&name.len()) && name.chars().all(plain),
            "a user's name has 1 to {MAX_NAME_BYTES} letters, digits, dashes and underscores"
        );
        ensure!(name != NODE_USER, "the name \"{name}\" is reserved");
        let token = Token::new(name, &rand::random::<[u8; SECRET_BYTES]>());
        let hashes = Hashes::of(&token, rand::random());
        self.edit_users(|table, removed| {
            let produces = |it: &Rights| it.administer || !it.produce.is_empty();
            let is_known = is_returning || table.get(name).is_some_and(|it| produces(&it.rights));
            removed.retain(|it| !(is_returning && it == name));
            ensure!(
                !(removed.contains(name) && produces(&rights)),
                "a user \"{name}\" has been removed, and its producers' sequence numbers go with that name, so new \
                 records could be discarded as repeats: choose another name, or add --returning if this is that user"
            );
            ensure!(
                !(removed.contains(UNLISTED) && produces(&rights)) || is_known,
                "this folder does not say which users an earlier release removed, and a newcomer with one of their \
                 names could have its records discarded as repeats: list those names in {}, one to a line and with \
                 no \"{UNLISTED}\", or create that file empty if there were none",
                self.0.join(REMOVED_USERS).display()
            );
            table.insert(
                name.into(),
                Arc::new(User {
                    name: name.into(),
                    rights,
                    hashes,
                }),
            );
            Ok(())
        })?;
        Ok(token)
    }

    /// Removes a user, who must exist.
    pub fn remove_user(&self, name: &str) -> Result<()> {
        self.edit_users(|table, removed| {
            ensure!(table.remove(name).is_some(), "there is no user \"{name}\"");
            removed.insert(name.into());
            Ok(())
        })
    }

    /// `edit` is given the users, and the names of those that have been removed.
    fn edit_users(
        &self,
        edit: impl FnOnce(&mut UsersByName, &mut BTreeSet<String>) -> Result<()>,
    ) -> Result<()> {
        // Otherwise, of two edits at once, one could bring back a user that the other removed.
        let lock = File::open(&self.0).with_context(|| format!("opening {}", self.0.display()))?;
        lock.lock()?;
        let mut table = read_table(&self.0.join(USERS))?;
        let listed = match self.0.join(REMOVED_USERS).try_exists()? {
            true => String::from_utf8(self.read(REMOVED_USERS)?)?,
            false => format!("{UNLISTED}\n"),
        };
        let mut removed = listed.split_whitespace().map(String::from).collect();
        edit(&mut table, &mut removed)?;
        let list = String::from_iter(removed.into_iter().map(|name| name + "\n"));
        if list != listed {
            self.write(REMOVED_USERS, list)?;
        }
        self.write(USERS, serde_json::to_string_pretty(&table)? + "\n")
    }

    fn write(&self, name: &str, contents: impl AsRef<[u8]>) -> Result<()> {
        let path = self.0.join(name);
        let replace = || {
            fs::create_dir_all(&self.0)?;
            let mut draft = tempfile::NamedTempFile::new_in(&self.0)?;
            draft.write_all(contents.as_ref())?;
            draft.as_file().sync_all()?;
            draft.persist(&path)?;
            File::open(&self.0)?.sync_all()
        };
        replace().with_context(|| format!("writing {}", path.display()))
    }
}

/// Every authority has this description, so its key is enough to sign in its name.
fn authority() -> Result<CertificateParams> {
    let mut params = described("Skewproof authority", Vec::new(), AUTHORITY_LIFETIME)?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    Ok(params)
}

fn described(subject: &str, hosts: Vec<String>, lifetime: Duration) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name.push(DnType::CommonName, subject);
    let now = OffsetDateTime::now_utc();
    // Other machines' clocks may be behind.
    (params.not_before, params.not_after) = (now - Duration::DAY, now + lifetime);
    Ok(params)
}
