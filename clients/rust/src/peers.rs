//! Requests to peers, and bans.

use std::time::Duration;

use bytes::Bytes;
use reqwest::Method;
use serde::Deserialize;

use crate::{Client, Key, Result, client::millis};

impl Client {
    /// Nodes that say that they offer a service. Try them in order.
    pub async fn providers(&self, service: &str) -> Result<Vec<Key>> {
        #[derive(Deserialize)]
        struct Answer {
            providers: Vec<Key>,
        }

        let request = self.request(Method::GET, &["services", service, "providers"]);
        self.call(request, Duration::ZERO).await.map(|Answer { providers }| providers)
    }

    /// Sends up to 256 KiB to a peer's service, and waits so long for its whole answer. Anybody can be a peer, so check that.
    pub async fn ask(&self, peer: Key, service: &str, body: impl Into<Bytes>, wait: Duration) -> Result<Bytes> {
        let request = self.request(Method::POST, &["peers", &peer.to_string(), "services", service]);
        self.body(self.send(request.query(&[("wait", millis(wait))]).body(body.into()), wait).await?).await
    }

    /// Ends the node's session with a peer, and refuses new ones for a time. Zero lifts the ban.
    pub async fn ban(&self, peer: Key, time: Duration) -> Result<()> {
        let request = self.request(Method::PUT, &["bans", &peer.to_string()]).query(&[("for", millis(time))]);
        self.send(request, Duration::ZERO).await.map(drop)
    }
}
