//! The stream of blocks.
//!
//! A task reads one connection, and fetches bodies ahead of the application. After any break, what it had read ahead is
//! dropped, and a new one begins at the positions of the last step that the application took.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use reqwest::Method;
use serde::Deserialize;
use serde_json::json;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::JoinHandle,
};

use crate::client::{Outage, PAUSE};
use crate::{BlockId, Client, Code, Error, Gap, Hash, Key, Position, Positions, Result};
use crate::{encoding, events::Events};

/// How many bodies are fetched at once, and how many more may wait for the application.
const AHEAD: usize = 16;
/// The most bytes of all those: two of the largest blocks.
const AHEAD_BYTES: u32 = 64 << 20;

/// A block that is on the node's disk.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Block {
    /// Its name.
    pub id: BlockId,
    /// The producer's signed note, such as a height.
    pub label: Bytes,
    /// Its bytes.
    pub body: Bytes,
    /// The stream has passed another version of this number. Nodes differ on which came first, and either may be the
    /// confirmed one, so this is no reason to ignore it.
    pub sibling: bool,
    /// When it came to this node, if the node remembers.
    pub received_at: Option<SystemTime>,
    /// How long after its publish call that was, if the node knows.
    pub latency: Option<Duration>,
}

/// A number that may have several versions. Each comes as a block too, so this is only for your information.
#[derive(Clone, Debug, Deserialize)]
#[non_exhaustive]
pub struct Conflict {
    /// The same on every node, and each time that the conflict is told.
    pub id: String,
    /// The key that has forked.
    pub producer: Key,
    /// The number.
    pub seq: u64,
    /// If set, expired versions of any number from `seq` up to this may have been missed.
    pub last: Option<u64>,
    /// The versions that the node knows. The one that you took may be missing.
    pub hashes: Vec<Hash>,
    /// The node knows one version, and cannot rule out that you took another.
    #[serde(default)]
    pub possible: bool,
}

/// What a [`Step`] tells.
#[derive(Clone, Debug)]
pub enum Event {
    /// A block that you have not had: a producer's next one, or another version of an earlier number.
    Block(Block),
    /// A block of a forked key that you may have had. Apply it unless you have its [`Block::id`].
    MaybeRepeated(Block),
    /// A block that your judge rejected, now that an accepted one follows it. [`Client::fetch`] can get its body.
    Rejected(BlockId),
    /// A key has forked.
    Conflict(Conflict),
    /// Where [`Client::follow_retained`] begins.
    Start,
    /// The gap that [`Blocks::skip_gap`] has passed.
    Skipped(Gap),
}

/// An event, and the positions that it reaches.
#[derive(Clone, Debug)]
#[must_use = "store its positions, or it comes again after a restart"]
pub struct Step {
    /// What happened.
    pub event: Event,
    /// Store these in one transaction with the event's effects, whatever the event is. Each replaces its producer's.
    pub reached: Vec<Position>,
}

/// Each producer's blocks, once and in order, across restarts of the node.
#[derive(Debug)]
pub struct Blocks {
    node: Client,
    /// None until the node has said where its history begins.
    positions: Option<Positions>,
    reader: Option<Reader>,
    /// The gap at which the stream stands, and whether the application does without its blocks.
    gap: Option<(Gap, bool)>,
}

impl Client {
    /// Follows blocks after some positions. A producer that has none begins at block 1.
    ///
    /// This fails if the node is down or refuses the positions. From then on the stream reconnects by itself.
    pub async fn follow(&self, after: Positions) -> Result<Blocks> {
        Blocks::open(self, Some(after)).await
    }

    /// Follows blocks from the oldest that the node retains. The first step is [`Event::Start`].
    /// Once you have stored that, resume with [`Client::follow`].
    pub async fn follow_retained(&self) -> Result<Blocks> {
        Blocks::open(self, None).await
    }

    /// Reads a block's body.
    pub async fn fetch(&self, id: BlockId) -> Result<Bytes> {
        let request = self.request(Method::GET, &["blocks", &id.producer.to_string(), &id.seq.to_string()]);
        self.body(self.send(request.query(&[("hash", id.hash)]), Duration::ZERO).await?).await
    }
}

impl Blocks {
    async fn open(node: &Client, positions: Option<Positions>) -> Result<Self> {
        let events = connect(node, positions.as_ref()).await?;
        let reader = Reader::spawn(node.clone(), async { Ok(events) });
        Ok(Self { node: node.clone(), positions, reader: Some(reader), gap: None })
    }

    /// Waits for the next step, also while the node is down. It is cancel safe.
    ///
    /// An error moves nothing, so another call tries again from the same place. [`Error::Gap`] says that blocks are
    /// missing: get your state from elsewhere, ask again later, or [skip them](Self::skip_gap).
    pub async fn next(&mut self) -> Result<Step> {
        let result = match self.gap.take_if(|(_, skip)| *skip) {
            Some((gap, _)) => Ok(Step { reached: gap.passed(), event: Event::Skipped(gap) }),
            None => self.read().await,
        };
        self.gap = if let Err(Error::Gap(gap)) = &result { Some((Gap::clone(gap), false)) } else { None };
        let step = result?;
        self.positions.get_or_insert_default().extend(step.reached.iter().cloned());
        Ok(step)
    }

    /// Does without the blocks of the gap that [`next`](Self::next) has last returned, and of its `others`.
    /// The next step is [`Event::Skipped`], with the positions to store. After any other result it does nothing.
    pub fn skip_gap(&mut self) {
        if let Some((_, skip)) = &mut self.gap {
            (*skip, self.reader) = (true, None);
        }
    }

    async fn read(&mut self) -> Result<Step> {
        let mut outage = Outage::of("following blocks again");
        loop {
            let reader = self.reader.get_or_insert_with(|| {
                let (node, positions) = (self.node.clone(), self.positions.clone());
                Reader::spawn(node.clone(), async move {
                    tokio::time::sleep(PAUSE).await;
                    connect(&node, positions.as_ref()).await
                })
            });
            let cause = match reader.steps.recv().await.expect("a reader ends with an error") {
                Ok((step, _room)) => return Ok(step),
                Err(cause) => cause,
            };
            self.reader = None;
            // Once the node knows that a body is gone, a new stream holds back that producer alone, or names the gap.
            if !cause.is_transient() && !matches!(cause.code(), Some(Code::NotFound | Code::Expired)) {
                return Err(cause);
            }
            outage.log(&cause);
        }
    }
}

async fn connect(node: &Client, positions: Option<&Positions>) -> Result<Events> {
    let place = positions.map_or(json!({}), |positions| json!({ "positions": positions }));
    Events::open(node, node.request(Method::POST, &["events", "blocks"]).json(&place)).await
}

/// A step, and its share of [`AHEAD_BYTES`].
type Ahead = (Step, OwnedSemaphorePermit);

/// The task that reads one connection.
#[derive(Debug)]
struct Reader {
    steps: mpsc::Receiver<Result<Ahead>>,
    task: JoinHandle<()>,
}

impl Reader {
    fn spawn(node: Client, events: impl Future<Output = Result<Events>> + Send + 'static) -> Self {
        let (sender, steps) = mpsc::channel(AHEAD);
        let task = tokio::spawn(async move {
            if let Err(cause) = async { read_ahead(node, events.await?, &sender).await }.await {
                let _ = sender.send(Err(cause)).await; // the stream may have been dropped
            }
        });
        Self { steps, task }
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn read_ahead(node: Client, events: Events, steps: &mpsc::Sender<Result<Ahead>>) -> Result<()> {
    let room = Arc::new(Semaphore::new(AHEAD_BYTES as usize));
    // Room is taken in the stream's order, so the step that the application waits for never lacks it.
    let announced = stream::try_unfold((events, room), |(mut events, room)| async move {
        let (step, size) = next_announced(&mut events).await?;
        let share = room.clone().acquire_many_owned(size.min(AHEAD_BYTES)).await.expect("it is never closed");
        Ok(Some(((step, share), (events, room))))
    });
    // Each fetch is a task, since the node cuts off an answer that is not read.
    let fetches = announced.map(|announced| tokio::spawn(with_body(node.clone(), announced)));
    let mut fetched = std::pin::pin!(fetches.buffered(AHEAD));
    while let Some(result) = fetched.next().await {
        let step = result.map_err(|cause| node.no_answer(cause))??;
        if steps.send(Ok(step)).await.is_err() {
            break;
        }
    }
    Ok(())
}

async fn with_body(node: Client, announced: Result<Ahead>) -> Result<Ahead> {
    let (mut step, share) = announced?;
    if let Event::Block(block) | Event::MaybeRepeated(block) = &mut step.event {
        block.body = node.fetch(block.id).await?;
    }
    Ok((step, share))
}

#[derive(Deserialize)]
struct BlockData {
    #[serde(flatten)]
    id: BlockId,
    #[serde(flatten, deserialize_with = "encoding::label")]
    label: Bytes,
    size: u32,
    #[serde(default)]
    possible: bool,
    received_at: Option<encoding::Time>,
    latency_s: Option<f64>,
}

#[derive(Deserialize)]
struct StartData {
    #[serde(default)]
    positions: Vec<Position>,
}

/// Returns the next step without its body, and the size of that.
async fn next_announced(events: &mut Events) -> Result<(Step, u32)> {
    loop {
        let (name, data) = events.next().await?;
        let (event, reached, size) = match name.as_str() {
            "block" | "sibling" => {
                let fields: BlockData = serde_json::from_str(&data)?;
                let block = Block {
                    id: fields.id,
                    label: fields.label,
                    body: Bytes::new(),
                    sibling: name == "sibling",
                    received_at: fields.received_at.map(|time| time.0),
                    latency: fields.latency_s.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok()),
                };
                let event = if fields.possible { Event::MaybeRepeated(block) } else { Event::Block(block) };
                (event, vec![serde_json::from_str(&data)?], fields.size)
            }
            "rejected" => (Event::Rejected(serde_json::from_str(&data)?), vec![serde_json::from_str(&data)?], 0),
            "conflict" => (Event::Conflict(serde_json::from_str(&data)?), vec![], 0),
            "start" => (Event::Start, serde_json::from_str::<StartData>(&data)?.positions, 0),
            "gap" => return Err(Error::Gap(serde_json::from_str(&data)?)),
            _ => continue,
        };
        return Ok((Step { event, reached }, size));
    }
}
