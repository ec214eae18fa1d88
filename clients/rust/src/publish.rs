//! Publishing blocks.

use std::{
    hash::{BuildHasher, RandomState},
    time::{Duration, Instant, SystemTime},
};

use bytes::Bytes;
use reqwest::{Method, Url};
use serde::Deserialize;

use crate::client::{PAUSE, millis};
use crate::{BlockId, Client, Code, Error, Hash, Key, Result};

/// A block to publish.
#[derive(Clone, Debug)]
#[must_use]
pub struct Draft {
    body: Bytes,
    label: Bytes,
    producer: Option<Key>,
    replace: bool,
    patience: Duration,
}

impl Draft {
    /// A block of the node's own key, with no label.
    pub fn new(body: impl Into<Bytes>) -> Self {
        Self {
            body: body.into(),
            label: Bytes::new(),
            producer: None,
            replace: false,
            patience: Duration::from_secs(30),
        }
    }

    /// Adds up to 64 signed bytes, such as a height, which judges see before the body.
    pub fn label(self, label: impl Into<Bytes>) -> Self {
        Self { label: label.into(), ..self }
    }

    /// Has one of the node's signers sign it.
    pub fn producer(self, key: Key) -> Self {
        Self { producer: Some(key), ..self }
    }

    /// Signs its number a second time, for a block that is lost, rejected, or known only to the key's guard.
    pub fn replace(self) -> Self {
        Self { replace: true, ..self }
    }

    /// Sets how long to try again and to wait for the confirmation, in place of 30 s. A try that is under way is finished.
    pub fn patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    fn add_query(&self, url: &mut Url, name: &Name, wait: Duration) {
        let label = percent_encoding::percent_encode(&self.label, percent_encoding::NON_ALPHANUMERIC);
        let producer = self.producer.map(|key| format!("&producer={key}")).unwrap_or_default();
        let name = match name {
            Name::Seq(seq) => format!("seq={seq}"),
            Name::Request { id, retry } => format!("request={id}&retry={retry}"),
        };
        url.set_query(Some(&format!("{name}&label={label}&replace={}&wait={}{producer}", self.replace, millis(wait))));
    }
}

/// What makes all tries of a publish one block.
enum Name {
    Seq(u64),
    /// The node picks the number. `retry` says that an earlier try may have made the block.
    Request {
        id: String,
        retry: bool,
    },
}

impl Name {
    fn new_request() -> Self {
        let random = || RandomState::new().hash_one(SystemTime::now());
        Self::Request { id: format!("{:016x}{:016x}", random(), random()), retry: false }
    }
}

/// A block that enough other nodes have saved.
#[derive(Clone, Debug, Deserialize)]
#[non_exhaustive]
pub struct Confirmed {
    /// Its name.
    #[serde(flatten)]
    pub id: BlockId,
    /// The other versions of its number that the node knows. There are none unless the key has forked.
    #[serde(default)]
    pub siblings: Vec<Hash>,
}

impl Client {
    /// Publishes a key's block `seq`, and waits until enough other nodes have saved it and its retained predecessors.
    ///
    /// It tries again while the node is busy, down or not ready. The same number and draft never make two blocks, so
    /// after any error it is safe to call again. With [`Code::Pending`] the block is saved, and keeps spreading.
    pub async fn publish(&self, seq: u64, draft: &Draft) -> Result<Confirmed> {
        self.offer(Name::Seq(seq), draft, true).await
    }

    /// Is [`publish`](Self::publish), but returns once the block is on this node's disk.
    pub async fn submit(&self, seq: u64, draft: &Draft) -> Result<BlockId> {
        self.save(Name::Seq(seq), draft).await
    }

    async fn save(&self, name: Name, draft: &Draft) -> Result<BlockId> {
        match self.offer(name, draft, false).await {
            Ok(confirmed) => Ok(confirmed.id),
            Err(Error::Refused(refusal)) => match (refusal.code, refusal.block) {
                (Code::Pending, Some(id)) => Ok(id),
                _ => Err(Error::Refused(refusal)),
            },
            Err(cause) => Err(cause),
        }
    }

    async fn offer(&self, mut name: Name, draft: &Draft, confirm: bool) -> Result<Confirmed> {
        let began = Instant::now();
        let left = || draft.patience.saturating_sub(began.elapsed());
        let mut pending = None;
        loop {
            let (mut url, wait) = (self.url(&["blocks"]), if confirm { left() } else { Duration::ZERO });
            draft.add_query(&mut url, &name, wait);
            let (request, mut unsent) = (self.request_to(Method::POST, url).body(draft.body.clone()), false);
            let cause = match self.decode(self.send_noting(request, wait, &mut unsent).await).await {
                // A node that stops tells those who wait that their blocks are pending.
                Err(cause) if cause.is_transient() || confirm && cause.code() == Some(Code::Pending) => cause,
                settled => return settled,
            };
            if let Name::Request { retry, .. } = &mut name {
                *retry |= !unsent && !matches!(cause.code(), Some(Code::Busy | Code::NotReady));
            }
            let named = if let Error::Refused(refusal) = &cause { refusal.retry_after_s } else { None };
            let pause = named.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok()).unwrap_or(PAUSE);
            if pause >= left() {
                return Err(pending.unwrap_or(cause));
            }
            log::debug!("publishing again in {pause:?}: {cause}");
            if cause.code() == Some(Code::Pending) {
                pending = Some(cause);
            }
            tokio::time::sleep(pause).await;
        }
    }
}

/// Publishes for one key, and leaves the numbers to the node.
///
/// It suits proposals, which their labels identify. A draft that you give twice makes two blocks. Where that would do
/// harm, store the number with your state, and use [`Client::publish`].
#[derive(Debug)]
pub struct Producer {
    node: Client,
    key: Key,
    replaces: bool,
}

impl Producer {
    /// The producer of the node's own key, or of one of its signers.
    pub fn new(node: &Client, key: Key) -> Self {
        Self { node: node.clone(), key, replaces: false }
    }

    /// Has it sign a number again if that block is lost, or if a crash came between its signature and its saving.
    /// Otherwise those stop the key, with [`Code::LostBlock`] or [`Code::Signed`].
    ///
    /// It is off because it overrules the guard, so a key that runs on two nodes would fork. Turn it on for one that does not.
    #[must_use]
    pub fn replacing(self) -> Self {
        Self { replaces: true, ..self }
    }

    /// Is [`Client::submit`] with the key's next number.
    ///
    /// [`Code::Ambiguous`] says that an answer was lost, and that the node cannot tell whether the block was made.
    pub async fn submit(&mut self, draft: Draft) -> Result<BlockId> {
        /// Each redirection is followed by another only if a second node publishes for the key.
        const REDIRECTIONS: usize = 4;

        let mut draft = draft.producer(self.key);
        let (mut name, mut left) = (Name::new_request(), REDIRECTIONS);
        loop {
            let refusal = match self.node.save(name, &draft).await {
                Err(Error::Refused(refusal)) if left > 0 => refusal,
                settled => return settled,
            };
            let other = match refusal.code {
                Code::WrongSeq => refusal.next,
                Code::Signed if self.replaces => refusal.refused,
                Code::LostBlock if self.replaces => refusal.lost,
                _ => None,
            };
            draft.replace = matches!(refusal.code, Code::Signed | Code::LostBlock);
            (name, left) = (Name::Seq(other.ok_or(Error::Refused(refusal))?), left - 1);
        }
    }
}
