//! The connection to a node.

use std::{fmt, path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::{ClientBuilder, Method, RequestBuilder, Response, Url, header};
use serde::{Deserialize, de::DeserializeOwned};

use crate::{Error, Key, Result};

/// The silence that means a dead connection. A stream has a heartbeat every 15 s.
pub(crate) const SILENCE: Duration = Duration::from_secs(40);
/// The pause before another try, unless the node names one.
pub(crate) const PAUSE: Duration = Duration::from_millis(100);

/// A node's API. Clones share their connections, which are opened when they are needed.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    origin: Arc<Url>,
    address: Arc<str>,
}

/// The main facts of a node's status.
#[derive(Clone, Debug, Deserialize)]
#[non_exhaustive]
pub struct Status {
    /// The network's name, which [`Proof::verify`](crate::Proof::verify) needs.
    pub network: String,
    /// The node's own key.
    pub key: Key,
    /// The address on which it listens for peers.
    pub listen: String,
    /// Whether it has caught up, so that it publishes and votes.
    pub ready: bool,
    /// Why it is not ready, or may be late.
    pub notes: Vec<Note>,
    /// How far it has each producer's blocks.
    pub heads: Vec<Head>,
}

/// One finding about a node's health.
#[derive(Clone, Debug, Deserialize)]
#[non_exhaustive]
pub struct Note {
    /// For programs. `docs/operations.md` lists the codes.
    pub code: String,
    /// For people.
    pub text: String,
}

/// How far a node has one producer's blocks.
#[derive(Clone, Debug, Deserialize)]
#[non_exhaustive]
pub struct Head {
    /// The producer.
    pub producer: Key,
    /// The last number that the node can deliver.
    pub seq: u64,
    /// The highest number that it holds or that its peers offer.
    pub known: u64,
}

impl Client {
    /// The node that runs in a data folder, through its Unix socket.
    pub fn unix(data: impl AsRef<Path>) -> Result<Self> {
        let socket = data.as_ref().join("api.sock");
        let address = socket.display().to_string();
        if let Err(cause) = std::os::unix::net::SocketAddr::from_pathname(&socket) {
            return Err(Error::Invalid(format!("{address}: {cause}: give a shorter path, such as a relative one")));
        }
        Self::new(reqwest::Client::builder().unix_socket(socket), "node", &address)
    }

    /// The node that runs with `--api HOST:PORT`. The token is the content of `api.token` in its data folder.
    pub fn tcp(address: &str, token: &str) -> Result<Self> {
        let mut bearer = header::HeaderValue::try_from(format!("Bearer {}", token.trim()))
            .map_err(|_| Error::Invalid("the token is not one line of text: give the content of api.token".into()))?;
        bearer.set_sensitive(true);
        let headers = [(header::AUTHORIZATION, bearer)].into_iter().collect();
        Self::new(reqwest::Client::builder().default_headers(headers), address, address)
    }

    fn new(builder: ClientBuilder, host: &str, address: &str) -> Result<Self> {
        let origin = Url::parse(&format!("http://{host}")).ok().filter(|url| url.path() == "/");
        let origin = origin.ok_or_else(|| Error::Invalid(format!("{address:?} is not HOST:PORT")))?;
        // A proxy from the environment would be sent the token.
        let http = builder.no_proxy().pool_idle_timeout(Duration::from_secs(10)).build();
        let http = http.map_err(|cause| Error::Invalid(cause.to_string()))?;
        Ok(Self { http, origin: origin.into(), address: address.into() })
    }

    /// Describes the node.
    pub async fn status(&self) -> Result<Status> {
        self.call(self.request(Method::GET, &["status"]), Duration::ZERO).await
    }

    /// Waits, without a limit, until the node answers. Its streams deliver from then on.
    pub async fn wait_up(&self) -> Result<Status> {
        let mut outage = Outage::of("waiting for the node");
        loop {
            match self.status().await {
                Err(cause) if cause.is_transient() => outage.log(&cause),
                settled => return settled,
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// Waits, without a limit, until the node can publish and vote. It fails if the node is down: see [`wait_up`](Self::wait_up).
    ///
    /// If your judge needs earlier blocks to decide on later ones, follow meanwhile, or the node never gets there.
    pub async fn wait_ready(&self) -> Result<Status> {
        loop {
            let status = self.status().await?;
            if status.ready {
                return Ok(status);
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// The URL of some path segments below `/v1`, each of which is escaped.
    pub(crate) fn url(&self, path: &[&str]) -> Url {
        let mut url = Url::clone(&self.origin);
        // `Url` would drop tabs and line ends from a segment, which then names something else.
        let segments: Vec<_> =
            path.iter().map(|part| utf8_percent_encode(part, NON_ALPHANUMERIC).to_string()).collect();
        url.set_path(&format!("/v1/{}", segments.join("/")));
        url
    }

    pub(crate) fn request(&self, method: Method, path: &[&str]) -> RequestBuilder {
        self.request_to(method, self.url(path))
    }

    pub(crate) fn request_to(&self, method: Method, url: Url) -> RequestBuilder {
        self.http.request(method, url)
    }

    /// Returns the head of a success. The node may take `wait` for that.
    pub(crate) async fn send(&self, request: RequestBuilder, wait: Duration) -> Result<Response> {
        self.send_noting(request, wait, &mut false).await
    }

    /// Is `send`, and sets `unsent` if no connection was made.
    pub(crate) async fn send_noting(
        &self,
        request: RequestBuilder,
        wait: Duration,
        unsent: &mut bool,
    ) -> Result<Response> {
        let sent = async { request.send().await.inspect_err(|failure| *unsent = failure.is_connect()) };
        let answer = self.within(wait.saturating_add(SILENCE), sent).await?;
        let status = answer.status();
        if status.is_success() {
            return Ok(answer);
        }
        Err(match serde_json::from_slice(&self.body(answer).await?) {
            Ok(refusal) => Error::Refused(refusal),
            // A proxy says so while its node is down.
            Err(_) if status.is_server_error() => self.no_answer(status),
            Err(_) => Error::Malformed(format!("{} gave the status {status}", self.address)),
        })
    }

    pub(crate) async fn call<T: DeserializeOwned>(&self, request: RequestBuilder, wait: Duration) -> Result<T> {
        self.decode(self.send(request, wait).await).await
    }

    pub(crate) async fn decode<T: DeserializeOwned>(&self, answer: Result<Response>) -> Result<T> {
        let answer = answer?;
        Ok(serde_json::from_slice(&self.body(answer).await?)?)
    }

    /// Reads a whole body, with one allocation if its length is known.
    pub(crate) async fn body(&self, mut answer: Response) -> Result<Bytes> {
        const LARGEST_BLOCK: u64 = 32 << 20;
        let mut body = Vec::with_capacity(answer.content_length().unwrap_or(0).min(LARGEST_BLOCK) as usize);
        while let Some(chunk) = self.chunk(&mut answer).await? {
            body.extend_from_slice(&chunk);
        }
        Ok(body.into())
    }

    pub(crate) async fn chunk(&self, answer: &mut Response) -> Result<Option<Bytes>> {
        self.within(SILENCE, answer.chunk()).await
    }

    async fn within<T>(&self, limit: Duration, step: impl Future<Output = reqwest::Result<T>>) -> Result<T> {
        let result = tokio::time::timeout(limit, step).await;
        result.map_err(|_| self.no_answer(format_args!("silence for {limit:?}")))?.map_err(|failure| {
            let mut cause: &dyn std::error::Error = &failure;
            while let Some(deeper) = cause.source() {
                cause = deeper;
            }
            self.no_answer(cause)
        })
    }

    pub(crate) fn no_answer(&self, cause: impl fmt::Display) -> Error {
        Error::NoAnswer { address: self.address.to_string(), cause: cause.to_string() }
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_tuple("Client").field(&self.address).finish()
    }
}

/// Logs why something is tried again and again, whenever the cause changes.
pub(crate) struct Outage {
    what: &'static str,
    cause: String,
}

impl Outage {
    pub(crate) fn of(what: &'static str) -> Self {
        Self { what, cause: String::new() }
    }

    pub(crate) fn log(&mut self, cause: &Error) {
        if std::mem::replace(&mut self.cause, cause.to_string()) != self.cause {
            log::warn!("{}: {cause}", self.what);
        }
    }
}

/// A duration as the API reads it. It is rounded up, since zero has a meaning of its own.
pub(crate) fn millis(duration: Duration) -> String {
    const CENTURY: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
    format!("{}ms", duration.min(CENTURY).as_nanos().div_ceil(1_000_000))
}
