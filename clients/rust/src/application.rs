//! The node's calls to your program: judges, signers and services.

use std::{
    collections::HashMap,
    error::Error,
    fmt, fs, io,
    os::unix::fs::{FileTypeExt, PermissionsExt},
    path::Path,
    sync::Arc,
};

use axum::{
    Json, Router,
    extract::{self, DefaultBodyLimit, State},
    http::{HeaderMap, StatusCode},
    routing::post,
};
use bytes::Bytes;
use futures_util::future::{BoxFuture, FutureExt, join_all, try_join_all};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tokio::net::UnixListener;

use crate::encoding::{self, Base64};
use crate::{BlockId, Hash, Key};

/// The error of a signer that works, and will not sign a message: as for a block's number that it has signed before.
///
/// The node then asks for the same block in the other forms that an earlier try can have had. Any other error is a fault of the signer.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct WontSign(pub String);

/// A judge's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Relay and deliver it.
    Accept,
    /// No honest node would send it. That includes what you cannot parse.
    Reject,
    /// You cannot know yet, as while you catch up. The node asks again.
    NotYet,
}

/// What a judge sees of a block. Its signature holds.
#[derive(Clone, Debug, Deserialize)]
#[non_exhaustive]
pub struct Header {
    /// Its name.
    #[serde(flatten)]
    pub id: BlockId,
    /// The bytes in its body. With `judge_unsealed`, that is 0 for a block that is still being built.
    pub size: usize,
    /// The producer's signed note, such as a height.
    #[serde(flatten, deserialize_with = "encoding::label")]
    pub label: Bytes,
}

/// What a judge sees of a vote. Its signature holds.
#[derive(Clone, Debug, Deserialize)]
#[non_exhaustive]
pub struct OfferedVote {
    /// Who signed it.
    pub voter: Key,
    /// As [`Vote::id`](crate::Vote::id).
    pub id: Hash,
    /// What was cast.
    #[serde(deserialize_with = "encoding::base64")]
    pub data: Bytes,
}

/// A topic's message. Anybody may have posted it.
#[derive(Clone, Debug, Deserialize)]
#[non_exhaustive]
pub struct OfferedMessage {
    /// The neighbour that passed it on.
    pub from: Key,
    /// The hash of its data.
    pub id: Hash,
    /// What was posted.
    #[serde(deserialize_with = "encoding::base64")]
    pub data: Bytes,
}

/// An Ed25519 key in memory.
#[derive(Clone)]
pub struct SecretKey(ed25519_zebra::SigningKey);

impl SecretKey {
    /// The key of 32 secret random bytes.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(seed.into())
    }

    /// Its public key, for the network file and `--signer-keys`.
    pub fn public(&self) -> Key {
        Key(self.0.verification_key().into())
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_tuple("SecretKey").field(&self.public()).finish()
    }
}

type BoxError = Box<dyn Error + Send + Sync>;
type Failure = (StatusCode, String);
type Sign = Box<dyn Fn(Bytes) -> BoxFuture<'static, Result<[u8; 64], BoxError>> + Send + Sync>;
type Judge<T> = Box<dyn Fn(T) -> BoxFuture<'static, Verdict> + Send + Sync>;
type Service = Box<dyn Fn(Key, Bytes) -> BoxFuture<'static, Result<Bytes, BoxError>> + Send + Sync>;

/// Answers the node's calls on a Unix socket.
///
/// Calls come side by side, in no order, and an item may come again. Answer within a few milliseconds, since each hop
/// waits for its judge. If the node calls something that you have not given, it gets an error and accepts nothing.
#[derive(Default)]
#[must_use]
pub struct Application {
    blocks: Option<Judge<Header>>,
    votes: Option<Judge<OfferedVote>>,
    topics: HashMap<String, Judge<OfferedMessage>>,
    signers: HashMap<Key, Sign>,
    services: HashMap<String, Service>,
}

impl Application {
    /// One that answers nothing yet.
    pub fn new() -> Self {
        Self::default()
    }

    /// Answers `--judge-blocks`.
    pub fn judge_blocks<F>(mut self, judge: impl Fn(Header) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Verdict> + Send + 'static,
    {
        self.blocks = Some(Box::new(move |header| judge(header).boxed()));
        self
    }

    /// Answers `--judge-votes`.
    pub fn judge_votes<F>(mut self, judge: impl Fn(OfferedVote) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Verdict> + Send + 'static,
    {
        self.votes = Some(Box::new(move |vote| judge(vote).boxed()));
        self
    }

    /// Answers `--judge-topics` for one topic.
    pub fn judge_topic<F>(mut self, topic: &str, judge: impl Fn(OfferedMessage) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Verdict> + Send + 'static,
    {
        self.topics.insert(topic.into(), Box::new(move |message| judge(message).boxed()));
        self
    }

    /// Answers `--signer` for a key in memory.
    pub fn signer(self, secret: SecretKey) -> Self {
        self.remote_signer(secret.public(), move |message| std::future::ready(Ok(secret.0.sign(&message).to_bytes())))
    }

    /// Answers `--signer` for a key that is elsewhere. Sign each message as it is, with plain Ed25519, or fail with a [`WontSign`].
    ///
    /// Every message begins with `larkcast `, so the key may sign other things that do not. Give signatures to the node alone.
    pub fn remote_signer<F>(mut self, key: Key, sign: impl Fn(Bytes) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<[u8; 64], BoxError>> + Send + 'static,
    {
        self.signers.insert(key, Box::new(move |message| sign(message).boxed()));
        self
    }

    /// Answers `--serve` for one service, with the caller's key and request. An error aborts the request.
    pub fn service<F>(mut self, name: &str, serve: impl Fn(Key, Bytes) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<Bytes, BoxError>> + Send + 'static,
    {
        self.services.insert(name.into(), Box::new(move |from, request| serve(from, request).boxed()));
        self
    }

    /// Binds a socket, and returns the future that serves it. Call it within a Tokio runtime.
    ///
    /// It takes over the socket of a program that has ended. Whoever can connect can have your keys sign,
    /// so put it in a folder that only you can enter.
    pub fn listen(self, socket: impl AsRef<Path>) -> io::Result<BoxFuture<'static, io::Result<()>>> {
        let path = socket.as_ref();
        let listener =
            bind(path).map_err(|cause| io::Error::new(cause.kind(), format!("{}: {cause}", path.display())))?;
        let routes = Router::new()
            .route(
                "/v1/judge/blocks",
                post(|State(app): App, batch| async move { judge(app.blocks.as_ref(), batch).await }),
            )
            .route(
                "/v1/judge/votes",
                post(|State(app): App, batch| async move { judge(app.votes.as_ref(), batch).await }),
            )
            .route("/v1/judge/topics/{topic}", post(judge_topic))
            .route("/v1/sign", post(sign))
            .route("/v1/services/{name}", post(serve))
            .layer(DefaultBodyLimit::disable()) // the node bounds its requests, and a batch of large votes has megabytes
            .with_state(Arc::new(self));
        Ok(axum::serve(listener, routes).into_future().boxed())
    }
}

impl fmt::Debug for Application {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Application").finish_non_exhaustive()
    }
}

fn bind(path: &Path) -> io::Result<UnixListener> {
    let is_socket = fs::symlink_metadata(path).is_ok_and(|file| file.file_type().is_socket());
    let refused = |cause: io::Error| cause.kind() == io::ErrorKind::ConnectionRefused;
    if is_socket && std::os::unix::net::UnixStream::connect(path).is_err_and(refused) {
        fs::remove_file(path)?;
    }
    let listener = UnixListener::bind(path)?;
    fs::set_permissions(path, fs::Permissions::from_mode(0o600))?;
    Ok(listener)
}

type App = State<Arc<Application>>;

#[derive(Deserialize)]
struct Batch<T> {
    #[serde(rename = "blocks", alias = "votes", alias = "messages")]
    items: Vec<T>,
}

fn given<'a, T>(handler: Option<&'a T>, what: &str) -> Result<&'a T, Failure> {
    handler.ok_or_else(|| (StatusCode::NOT_FOUND, format!("the application has no such {what}")))
}

fn failed(cause: BoxError) -> Failure {
    log::warn!("failing a call of the node: {cause}");
    (if cause.is::<WontSign>() { StatusCode::FORBIDDEN } else { StatusCode::INTERNAL_SERVER_ERROR }, cause.to_string())
}

async fn judge<T: DeserializeOwned>(judge: Option<&Judge<T>>, batch: Json<Batch<T>>) -> Result<Json<Value>, Failure> {
    let verdicts = join_all(batch.0.items.into_iter().map(given(judge, "judge")?)).await;
    Ok(Json(json!({ "verdicts": verdicts })))
}

async fn judge_topic(
    State(app): App,
    extract::Path(topic): extract::Path<String>,
    batch: Json<Batch<OfferedMessage>>,
) -> Result<Json<Value>, Failure> {
    judge(app.topics.get(&topic), batch).await
}

#[derive(Deserialize)]
struct SignRequest {
    key: Key,
    messages: Vec<Base64>,
}

async fn sign(State(app): App, Json(request): Json<SignRequest>) -> Result<Json<Value>, Failure> {
    let sign = given(app.signers.get(&request.key), "key")?;
    if !request.messages.iter().all(|message| message.0.starts_with(b"larkcast ")) {
        return Err((StatusCode::FORBIDDEN, "the application signs only Larkcast's messages".into()));
    }
    let signatures = try_join_all(request.messages.into_iter().map(|message| sign(message.0))).await.map_err(failed)?;
    let signatures: Vec<_> = signatures.iter().map(|signature| Base64(Bytes::copy_from_slice(signature))).collect();
    Ok(Json(json!({ "signatures": signatures })))
}

async fn serve(
    State(app): App,
    extract::Path(name): extract::Path<String>,
    headers: HeaderMap,
    request: Bytes,
) -> Result<Bytes, Failure> {
    let from = headers.get("larkcast-peer").and_then(|key| key.to_str().ok()?.parse().ok());
    let from = from.ok_or((StatusCode::BAD_REQUEST, "the request names no peer".into()))?;
    given(app.services.get(&name), "service")?(from, request).await.map_err(failed)
}
