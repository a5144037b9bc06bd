//! Asks a registry for schemas, through Confluent's API.
//!
//! The operator's credentials go only to the registry that the operator has named with them.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use reqwest::header::AUTHORIZATION;
use reqwest::{Certificate, Client, StatusCode, Url};
use serde::Deserialize;

use super::contexts;

const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_ANSWER_BYTES: usize = 4 << 20;
const MAX_REFERENCES: usize = 256;
/// Confluent's code for an unknown schema. Any other 404 may come from a wrong URL.
const NO_SUCH_SCHEMA: u64 = 40403;

/// What a gateway has been told about a schema registry.
#[derive(Clone, Default)]
pub struct RegistrySettings {
    url: String,
    authorization: Option<String>,
    authorities: Vec<Certificate>,
}

/// A schema's text, and those that it refers to, by name.
#[derive(PartialEq)]
pub struct Sources {
    pub kind: String,
    pub text: String,
    /// They are in Confluent's order: depth first, and the first version of each name counts.
    pub references: Vec<(String, String)>,
}

pub struct Registry {
    client: Client,
    url: Url,
    authorization: Option<String>,
}

#[derive(Deserialize)]
struct Registered {
    #[serde(rename = "schemaType")]
    kind: Option<String>,
    schema: String,
    subject: Option<String>,
    references: Option<Vec<Reference>>,
}

#[derive(Deserialize)]
struct Reference {
    name: String,
    subject: String,
    version: i64,
}

impl RegistrySettings {
    /// Reads a file of `name=value` lines, with the names that Confluent's clients use.
    pub fn read(path: &Path) -> Result<Self> {
        let read = || {
            let mut settings = Self::default();
            for (line, number) in std::fs::read_to_string(path)?
                .lines()
                .map(str::trim)
                .zip(1..)
            {
                match line.split_once('=').map(|it| (it.0.trim(), it.1.trim())) {
                    _ if line.is_empty() || line.starts_with('#') => {}
                    Some(("schema.registry.url", url)) => settings.url = url.into(),
                    Some(("basic.auth.user.info", login)) => {
                        settings.authorization =
                            Some(format!("Basic {}", BASE64_STANDARD.encode(login)));
                    }
                    Some(("bearer.auth.token", token)) => {
                        settings.authorization = Some(format!("Bearer {token}"))
                    }
                    Some(("ssl.ca.location", file)) => {
                        settings.authorities = Certificate::from_pem_bundle(&std::fs::read(file)?)?;
                    }
                    _ => bail!(
                        "line {number} sets none of schema.registry.url, basic.auth.user.info, \
                         bearer.auth.token and ssl.ca.location"
                    ),
                }
            }
            ensure!(
                Url::parse(&settings.url).is_ok() && !settings.url.contains('@'),
                "schema.registry.url must be a URL without a login"
            );
            Ok(settings)
        };
        read().with_context(|| format!("reading {}", path.display()))
    }
}

impl Registry {
    pub fn new(url: Option<&str>, settings: Option<&RegistrySettings>) -> Result<Self> {
        let url = url.or(settings.map(|it| it.url.as_str()));
        let url = url.context("this encoding needs schema_registry, unless the gateways have --schema-registry-settings")?;
        let settings =
            settings.filter(|it| it.url.trim_end_matches('/') == url.trim_end_matches('/'));
        let settings = settings.cloned().unwrap_or_default();
        let client = Client::builder()
            .timeout(TIMEOUT)
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none());
        let client =
            (settings.authorities.into_iter()).fold(client, |it, ca| it.add_root_certificate(ca));
        Ok(Self {
            client: client
                .tls_built_in_root_certs(url.starts_with("https"))
                .build()?,
            url: Url::parse(url).context("schema_registry is not a URL")?,
            authorization: settings.authorization,
        })
    }

    /// `None` if the registry says that it has no such schema. `subject` is the one named after the topic.
    pub async fn sources(&self, id: u32, subject: &str) -> Result<Option<Sources>> {
        let found = self.in_its_context(&id.to_string(), subject).await;
        found.map_err(|error| {
            anyhow!(
                "the schema registry {} does not give schema {id}: {}",
                self.url,
                error.root_cause()
            )
        })
    }

    async fn in_its_context(&self, id: &str, own: &str) -> Result<Option<Sources>> {
        if self.url.path().contains("/contexts/") {
            return self.with_references(id, None).await;
        }
        let (all, mut found) = (self.list(&["contexts"], &[]).await?, Vec::new());
        for context in all.iter().filter(|_| all.iter().any(|it| it != ".")) {
            let query = [("subject", &*format!(":{context}:")), ("deleted", "true")];
            let subjects = self
                .list(&["schemas", "ids", id, "subjects"], &query)
                .await?;
            if let Some(subject) = subjects.iter().find(|it| contexts::may_serve(it, own)) {
                found.push((
                    subject.clone(),
                    self.with_references(id, Some(subject)).await?,
                ));
            }
        }
        found.dedup_by(|a, b| a.1 == b.1);
        if let [(one, _), (other, _), ..] = &found[..] {
            bail!(
                "it may be that of the subject {one} or of {other}; end the registry's URL with \
                 /contexts/:.NAME:, or with /contexts/:.: for the default context"
            );
        }
        match found.pop() {
            Some((_, sources)) => Ok(sources),
            None => self.with_references(id, Some(own)).await,
        }
    }

    async fn with_references(&self, id: &str, subject: Option<&str>) -> Result<Option<Sources>> {
        let query = subject.map(|it| ("subject", it));
        let Some(main) = self.get(&["schemas", "ids", id], query.as_slice()).await? else {
            return Ok(None);
        };
        let named = [subject, subject.and(main.subject.as_deref())];
        let named = named.map(|it| contexts::split(it.unwrap_or_default()).0);
        let context = named
            .into_iter()
            .find(|it| !it.is_empty())
            .unwrap_or_default();
        let (mut wanted, mut references) = (main.references.unwrap_or_default(), Vec::new());
        wanted.reverse();
        while let Some(Reference {
            name,
            subject,
            version,
        }) = wanted.pop()
        {
            ensure!(
                references.len() < MAX_REFERENCES,
                "it has too many references"
            );
            if references.iter().all(|(known, _)| *known != name) {
                let subject = contexts::qualified(context, &subject);
                let path = ["subjects", &subject, "versions", &version.to_string()];
                let found = self.get(&path, &[("deleted", "true")]).await?;
                let found = found.with_context(|| format!("it lacks the subject {subject}"))?;
                wanted.extend(found.references.unwrap_or_default().into_iter().rev());
                references.push((name, found.schema));
            }
        }
        Ok(Some(Sources {
            kind: main.kind.unwrap_or_else(|| "AVRO".into()),
            text: main.schema,
            references,
        }))
    }

    /// Nothing if the registry has no such list, or keeps it from this login.
    async fn list(&self, path: &[&str], query: &[(&str, &str)]) -> Result<Vec<String>> {
        match self.ask(path, query).await? {
            (StatusCode::OK, body) => Ok(serde_json::from_slice(&body)?),
            (
                StatusCode::NOT_FOUND
                | StatusCode::UNAUTHORIZED
                | StatusCode::FORBIDDEN
                | StatusCode::METHOD_NOT_ALLOWED
                | StatusCode::NOT_IMPLEMENTED,
                _,
            ) => Ok(Vec::new()),
            (status, _) => bail!("it answers {status}"),
        }
    }

    async fn ask(&self, path: &[&str], query: &[(&str, &str)]) -> Result<(StatusCode, Vec<u8>)> {
        let mut url = self.url.clone();
        (url.path_segments_mut()
            .ok()
            .context("its URL has no path")?)
        .pop_if_empty()
        .extend(path);
        if !query.is_empty() {
            url.query_pairs_mut().extend_pairs(query);
        }
        let mut request = self.client.get(url);
        if let Some(authorization) = &self.authorization {
            request = request.header(AUTHORIZATION, authorization);
        }
        let (mut response, mut body) = (request.send().await?, Vec::new());
        while let Some(chunk) = response.chunk().await? {
            body.extend_from_slice(&chunk);
            ensure!(body.len() <= MAX_ANSWER_BYTES, "its answer is too large");
        }
        Ok((response.status(), body))
    }

    async fn get(&self, path: &[&str], query: &[(&str, &str)]) -> Result<Option<Registered>> {
        let (status, body) = self.ask(path, query).await?;
        let code =
            || serde_json::from_slice::<serde_json::Value>(&body).ok()?["error_code"].as_u64();
        match status {
            StatusCode::OK => Ok(Some(serde_json::from_slice(&body)?)),
            StatusCode::NOT_FOUND if code() == Some(NO_SUCH_SCHEMA) => Ok(None),
            status => bail!("it answers {status}"),
        }
    }
}
