//! Server-sent events.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use reqwest::RequestBuilder;
use sse_stream::SseByteStream;

use crate::{Client, Result};

/// One connection's events.
pub(crate) struct Events {
    node: Client,
    stream: stream::BoxStream<'static, Result<sse_stream::Sse, sse_stream::Error>>,
}

impl Events {
    pub(crate) async fn open(node: &Client, request: RequestBuilder) -> Result<Self> {
        let answer = node.send(request, Duration::ZERO).await?;
        let chunks = stream::try_unfold((node.clone(), answer), |(node, mut answer)| async move {
            let chunk = node.chunk(&mut answer).await?;
            Result::<_>::Ok(chunk.map(|chunk| (chunk, (node, answer))))
        });
        Ok(Self { node: node.clone(), stream: SseByteStream::new(chunks).boxed() })
    }

    /// Returns an event's name and data. The end of the stream is an error. It is cancel safe.
    pub(crate) async fn next(&mut self) -> Result<(String, String)> {
        match self.stream.next().await {
            Some(Ok(event)) => Ok((event.event.unwrap_or_default(), event.data.unwrap_or_default())),
            Some(Err(cause)) => Err(self.node.no_answer(cause)),
            None => Err(self.node.no_answer("it has ended the stream")),
        }
    }
}
