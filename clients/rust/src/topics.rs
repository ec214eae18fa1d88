//! Topics: messages that any node may post.

use std::{fmt, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use reqwest::Method;
use serde::{Deserialize, de::IgnoredAny};

use crate::client::{Outage, PAUSE};
use crate::{Client, Count, OfferedMessage, Result, events::Events};

/// What a topic's stream tells.
#[derive(Clone, Debug)]
pub enum TopicEvent {
    /// A message that the node's judge, if it has one, has accepted.
    Message(OfferedMessage),
    /// You fell too far behind, or the connection to the node broke. Losses in the network are not told.
    Missed(Count),
}

/// A topic's messages, across restarts of the node. One of those can repeat the last 10 s.
pub struct Messages(stream::BoxStream<'static, Result<TopicEvent>>);

impl Client {
    /// Has the node read and relay a topic, after its restarts too. A repeat is harmless.
    pub async fn subscribe(&self, topic: &str) -> Result<()> {
        self.send(self.request(Method::PUT, &["topics", topic]), Duration::ZERO).await.map(drop)
    }

    /// Ends that. With [`Code::Unacknowledged`](crate::Code::Unacknowledged) the node has left, but a post may not have got out.
    pub async fn leave(&self, topic: &str) -> Result<()> {
        self.send(self.request(Method::DELETE, &["topics", topic]), Duration::ZERO).await.map(drop)
    }

    /// Queues a message once the node has found a subscriber. Equal bytes are one message, so it is safe to post again.
    pub async fn post(&self, topic: &str, message: impl Into<Bytes>) -> Result<()> {
        let request = self.request(Method::POST, &["topics", topic]).query(&[("subscriber", true)]);
        let request = request.body(message.into());
        self.call(request, Duration::ZERO).await.map(|IgnoredAny| ())
    }

    /// Reads a topic's messages from now on.
    ///
    /// This fails if the node is down or does not subscribe. From then on the stream reconnects by itself.
    pub async fn messages(&self, topic: &str) -> Result<Messages> {
        let events = Some(connect(self, topic).await?);
        let reader = Reader { node: self.clone(), topic: topic.into(), events };
        let all = stream::unfold(reader, |mut reader| async { Some((reader.next().await, reader)) });
        Ok(Messages(all.boxed()))
    }
}

impl Messages {
    /// Waits for the next event, also while the node is down. It is cancel safe.
    /// Once the node has left the topic, the error is [`Code::NotFound`](crate::Code::NotFound).
    pub async fn next(&mut self) -> Result<TopicEvent> {
        self.0.next().await.expect("the stream has no end")
    }
}

impl fmt::Debug for Messages {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Messages").finish_non_exhaustive()
    }
}

async fn connect(node: &Client, topic: &str) -> Result<Events> {
    Events::open(node, node.request(Method::GET, &["events", "topics", topic])).await
}

struct Reader {
    node: Client,
    topic: String,
    events: Option<Events>,
}

#[derive(Deserialize)]
struct MissedData {
    count: u64,
}

impl Reader {
    async fn next(&mut self) -> Result<TopicEvent> {
        let mut outage = Outage::of("reading a topic again");
        loop {
            match self.read().await.inspect_err(|_| self.events = None) {
                Err(cause) if cause.is_transient() => outage.log(&cause),
                settled => return settled,
            }
        }
    }

    async fn read(&mut self) -> Result<TopicEvent> {
        let Some(events) = &mut self.events else {
            tokio::time::sleep(PAUSE).await;
            self.events = Some(connect(&self.node, &self.topic).await?);
            return Ok(TopicEvent::Missed(Count::Unknown));
        };
        loop {
            let (name, data) = events.next().await?;
            return Ok(match name.as_str() {
                "message" => TopicEvent::Message(serde_json::from_str(&data)?),
                "missed" => TopicEvent::Missed(Count::Exact(serde_json::from_str::<MissedData>(&data)?.count)),
                _ => continue,
            });
        }
    }
}
