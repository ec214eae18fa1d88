//! Who may publish and vote.

use std::{collections::BTreeSet, time::Duration};

use reqwest::Method;
use serde::{Deserialize, Serialize};

use crate::{BlockId, Client, Hash, Key, Result};

/// The keys whose blocks and votes a node takes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    /// Who may publish. One that you leave out becomes a former producer, whose blocks can still be caught up.
    pub producers: BTreeSet<Key>,
    /// Who may vote.
    pub voters: BTreeSet<Key>,
    /// Former producers. Give only those that this node has never listed.
    pub former: BTreeSet<Key>,
    /// Where the histories of removed keys end. `None` keeps the entries that you gave last.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retired: Option<Vec<Retired>>,
}

/// The last block of one branch of a key that has left. [`Client::ends_at`] makes one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retired {
    /// The key.
    pub key: Key,
    /// The block's number. Only a sealed key may go without.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seq: Option<u64>,
    /// Its hash.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hash: Option<Hash>,
    /// What stands for its ancestors.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lineage: Option<String>,
    /// Take only the named blocks and their ancestors from now on, as for a stolen key.
    #[serde(default)]
    pub sealed: bool,
}

impl Client {
    /// Replaces the members in one step, in place of the network file's. They are on the node's disk when it returns.
    pub async fn set_members(&self, members: &Members) -> Result<()> {
        self.send(self.request(Method::PUT, &["members"]).json(members), Duration::ZERO).await.map(drop)
    }

    /// The members in force.
    pub async fn members(&self) -> Result<Members> {
        self.call(self.request(Method::GET, &["members"]), Duration::ZERO).await
    }

    /// The entries that retire a key at a block which the node holds: one for each history on which that was signed.
    pub async fn ends_at(&self, id: BlockId) -> Result<Vec<Retired>> {
        #[derive(Deserialize)]
        struct Answer {
            ends: Vec<Retired>,
        }

        let request = self.request(Method::GET, &["ends", &id.producer.to_string(), &id.seq.to_string()]);
        self.call(request.query(&[("hash", id.hash)]), Duration::ZERO).await.map(|Answer { ends }| ends)
    }
}
