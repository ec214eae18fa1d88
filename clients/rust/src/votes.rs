//! Casting and reading votes.

use std::{
    collections::{BTreeMap, HashSet},
    fmt, mem,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use reqwest::Method;
use serde::{Deserialize, de::IgnoredAny};
use serde_json::json;

use crate::client::{Outage, PAUSE, millis};
use crate::encoding::{Base64, Time};
use crate::{Client, Hash, Key, Proof, Result, Vote, events::Events};

/// How old a vote can be when a node sends it: 20 s until the node has it, and 5 s in the window.
const OLDEST_VOTE: Duration = Duration::from_secs(25);
/// How far a vote's time can be ahead of the node's clock.
const EARLIEST_VOTE: Duration = Duration::from_secs(5);

/// How votes are cast.
#[derive(Clone, Copy, Debug, Default)]
pub struct CastOptions {
    /// One of the node's signers, in place of its own key.
    pub voter: Option<Key>,
    /// Consensus waits for them, so they go ahead of other votes.
    pub urgent: bool,
    /// Succeed only once a peer holds each, and wait so long for that. With zero, success means that they are queued.
    pub wait: Duration,
}

/// Which votes are read.
#[derive(Clone, Debug, Default)]
pub struct VoteOptions {
    /// Only those whose first byte is one of these, which spares the node the others. Empty means all.
    pub groups: Vec<u8>,
    /// Leave out those that are older when their turn comes, and tell them as missed.
    pub max_age: Option<Duration>,
}

/// What a stream of votes tells.
#[derive(Clone, Debug)]
pub enum VoteEvent {
    /// A vote. They come in no order.
    Vote(Vote),
    /// Votes that you may never get. Do not take their voters for silent: catch up in another way.
    Missed(Missed),
}

/// Votes that a stream goes without.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Missed {
    /// How many.
    pub count: Count,
    /// They were signed at this time or later,
    pub from: SystemTime,
    /// and at this time or earlier.
    pub to: SystemTime,
    /// Why.
    pub cause: Cause,
}

/// How many votes or messages were missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Count {
    /// Just so many.
    Exact(u64),
    /// An estimate, which a peer that lies can raise.
    About(u64),
    /// Any number, or none.
    Unknown,
}

/// Why votes were missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum Cause {
    /// You fell both 32,768 votes and 5 s behind. A large vote counts once for each KiB.
    SlowReader,
    /// They were older than [`VoteOptions::max_age`].
    MaxAge,
    /// Your judge gave no verdict in time.
    Deferred,
    /// They never reached the node.
    Lost,
    /// No peer has shown the node what was cast then.
    Unknown,
    /// The connection to the node broke, as at its restart. The new one begins 5 s back, so often none is lost.
    /// The time covers all of the old connection, since a node reports a partition's losses only once that heals.
    Disconnected,
    /// A cause of a later release.
    #[serde(other)]
    Other,
}

/// Votes without repeats, across restarts of the node. Losses come as [`Missed`].
pub struct Votes(stream::BoxStream<'static, Result<VoteEvent>>);

impl Client {
    /// Casts one vote, or many in order.
    ///
    /// It never tries again, since the same data cast twice is two votes. After a refusal,
    /// [`Refusal::accepted`](crate::Refusal::accepted) says how many were taken.
    pub async fn cast(&self, votes: impl IntoIterator<Item: Into<Bytes>>, options: CastOptions) -> Result<()> {
        let votes: Vec<_> = votes.into_iter().map(|data| Base64(data.into())).collect();
        let request = self
            .request(Method::POST, &["votes", "batch"])
            .query(&[("voter", options.voter)])
            .query(&[("urgent", options.urgent)])
            .query(&[("wait", millis(options.wait))])
            .json(&json!({ "votes": votes }));
        self.call(request, options.wait).await.map(|IgnoredAny| ())
    }

    /// Reads votes, the node's own included, from 5 s ago on. So a quick restart of your program loses none.
    ///
    /// This fails if the node is down. From then on the stream reconnects by itself.
    pub async fn votes(&self, options: VoteOptions) -> Result<Votes> {
        let opened = SystemTime::now();
        let events = Some(connect(self, &options).await?);
        let reader = Reader { node: self.clone(), options, events, opened, seen: Seen::default() };
        let all = stream::unfold(reader, |mut reader| async { Some((reader.next().await, reader)) });
        Ok(Votes(all.boxed()))
    }
}

impl Votes {
    /// Waits for the next event, also while the node is down. It is cancel safe. After an error another call tries again.
    pub async fn next(&mut self) -> Result<VoteEvent> {
        self.0.next().await.expect("the stream has no end")
    }
}

impl fmt::Debug for Votes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Votes").finish_non_exhaustive()
    }
}

async fn connect(node: &Client, options: &VoteOptions) -> Result<Events> {
    let groups: Vec<_> = options.groups.iter().map(u8::to_string).collect();
    let request = node
        .request(Method::GET, &["events", "votes"])
        .query(&[("window", true), ("signed", true)])
        .query(&[("max_age", options.max_age.map(millis))])
        .query(&[("groups", (!groups.is_empty()).then(|| groups.join(",")))]);
    Events::open(node, request).await
}

struct Reader {
    node: Client,
    options: VoteOptions,
    events: Option<Events>,
    /// When the last connection was opened.
    opened: SystemTime,
    seen: Seen,
}

#[derive(Deserialize)]
struct VoteData {
    voter: Key,
    id: Hash,
    data: Base64,
    time: Time,
    signed: Base64,
    signature: Base64,
}

#[derive(Deserialize)]
struct MissedData {
    count: u64,
    exact: bool,
    from: Time,
    to: Time,
    cause: Cause,
}

impl Reader {
    async fn next(&mut self) -> Result<VoteEvent> {
        let mut outage = Outage::of("reading votes again");
        loop {
            let cause = match self.read().await {
                Ok(Some(event)) => return Ok(event),
                Ok(None) => continue,
                Err(cause) => cause,
            };
            self.events = None;
            if !cause.is_transient() {
                return Err(cause);
            }
            outage.log(&cause);
        }
    }

    async fn read(&mut self) -> Result<Option<VoteEvent>> {
        let Some(events) = &mut self.events else {
            tokio::time::sleep(PAUSE).await;
            let opened = SystemTime::now();
            self.events = Some(connect(&self.node, &self.options).await?);
            let to = SystemTime::now();
            let from = mem::replace(&mut self.opened, opened).min(to) - OLDEST_VOTE;
            return Ok(Some(VoteEvent::Missed(Missed { count: Count::Unknown, from, to, cause: Cause::Disconnected })));
        };
        let (name, data) = events.next().await?;
        Ok(match name.as_str() {
            "vote" => {
                let VoteData { voter, id, data, time: Time(time), signed, signature } = serde_json::from_str(&data)?;
                let vote = Vote { proof: Proof::new(voter, signed.0, signature.0), id, time, data: data.0 };
                self.seen.insert(id, time).then_some(VoteEvent::Vote(vote))
            }
            "missed" => {
                let MissedData { count, exact, from: Time(from), to: Time(to), cause } = serde_json::from_str(&data)?;
                let count = match (count, exact) {
                    (_, true) => Count::Exact(count),
                    (0, false) => Count::Unknown,
                    (_, false) => Count::About(count),
                };
                Some(VoteEvent::Missed(Missed { count, from, to, cause }))
            }
            _ => None,
        })
    }
}

/// The IDs that a new connection may repeat, by the second in which their votes were signed.
///
/// It goes by the votes' times and not by the clock, since a repeat waits in the socket for as long as the program does not read.
#[derive(Default)]
struct Seen(BTreeMap<u64, HashSet<Hash>>);

impl Seen {
    /// Reports whether the vote is new.
    fn insert(&mut self, id: Hash, time: SystemTime) -> bool {
        let second = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
        while let Some(oldest) = self.0.first_entry()
            && oldest.key() + (OLDEST_VOTE + EARLIEST_VOTE).as_secs() < second
        {
            oldest.remove();
        }
        self.0.entry(second).or_default().insert(id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_are_kept_for_as_long_as_their_votes_can_come() {
        let (mut seen, first) = (Seen::default(), Hash::of("first"));
        let at = |second: u64| SystemTime::UNIX_EPOCH + Duration::from_secs(1000 + second);
        assert!(seen.insert(first, at(0)) && seen.insert(Hash::of("ahead"), at(30)));
        assert!(!seen.insert(first, at(0)), "a vote of a new connection's window came twice");
        assert!(seen.insert(Hash::of("later"), at(31)) && seen.insert(first, at(0)), "nothing is forgotten");
    }
}
