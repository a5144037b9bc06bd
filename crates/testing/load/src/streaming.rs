//! HTTP responses that go on for as long as they are read, such as a subscription's.

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::client::conn::http1;
use hyper::header::{AUTHORIZATION, HOST};
use hyper::{Request, Uri};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use crate::Endpoints;

/// The body of a response. Dropping it closes the connection.
pub struct Streaming {
    body: Incoming,
    _socket: JoinSet<hyper::Result<()>>,
}

impl Streaming {
    /// Its next bytes, unless it has ended.
    pub async fn next_chunk(&mut self) -> Result<Option<Bytes>> {
        let frame = self.body.frame().await.transpose()?;
        Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
    }
}

impl Endpoints {
    /// Sends a POST to the gateway with this number, or to the next that takes a connection.
    pub async fn post(&self, gateway: usize, path: &str, body: String) -> Result<Streaming> {
        let access = self.access()?;
        for url in self.http.iter().cycle().skip(gateway).take(self.http.len()) {
            let uri: Uri = format!("{}{path}", url.trim_end_matches('/')).parse()?;
            let authority = uri.authority().context("a gateway's URL has no host")?;
            let host = authority.host().trim_matches(['[', ']']);
            let port = (authority.port_u16()).unwrap_or(if access.is_some() { 443 } else { 80 });
            let Ok(socket) = TcpStream::connect((host, port)).await else {
                continue;
            };
            let request = Request::post(uri.path()).header(HOST, authority.as_str());
            return match access {
                None => exchange(socket, request.body(body)?).await,
                Some(access) => {
                    let request =
                        request.header(AUTHORIZATION, format!("Bearer {}", access.token.reveal()));
                    exchange(access.tls.connect(host, socket).await?, request.body(body)?).await
                }
            };
        }
        bail!("no gateway takes a connection")
    }
}

async fn exchange(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    request: Request<String>,
) -> Result<Streaming> {
    let (mut sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
    let _socket = JoinSet::from_iter([driver]);
    let (head, body) = sender.send_request(request).await?.into_parts();
    if !head.status.is_success() {
        bail!("{}: {:?}", head.status, body.collect().await?.to_bytes());
    }
    Ok(Streaming { body, _socket })
}
