//! How far a reader has got.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Hash, Key};

/// How far a reader has got with one producer. Store it whole, in any format of serde's. It is valid on every node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    producer: Key,
    seq: u64,
    hash: Hash,
    lineage: String,
}

impl Position {
    /// The producer. Keep the latest position of each, and never compare them: after a fork the number can fall.
    pub fn producer(&self) -> Key {
        self.producer
    }
}

/// The latest [`Position`] of each producer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Position>", into = "Vec<Position>")]
pub struct Positions(BTreeMap<Key, Position>);

impl Extend<Position> for Positions {
    fn extend<I: IntoIterator<Item = Position>>(&mut self, later: I) {
        self.0.extend(later.into_iter().map(|position| (position.producer, position)));
    }
}

impl FromIterator<Position> for Positions {
    fn from_iter<I: IntoIterator<Item = Position>>(all: I) -> Self {
        let mut positions = Self::default();
        positions.extend(all);
        positions
    }
}

impl From<Vec<Position>> for Positions {
    fn from(all: Vec<Position>) -> Self {
        all.into_iter().collect()
    }
}

impl From<Positions> for Vec<Position> {
    fn from(positions: Positions) -> Self {
        positions.0.into_values().collect()
    }
}

/// Blocks that are not on the node, and that no peer which it asked has supplied.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, thiserror::Error)]
#[error("gap: blocks {first} to {last} of {producer} are not on the node, and no peer has supplied them")]
pub struct Gap {
    /// Their producer.
    pub producer: Key,
    /// The first number that is missing.
    pub first: u64,
    /// The last.
    pub last: u64,
    /// The gaps of other producers that the node knows of too.
    #[serde(default)]
    pub others: Vec<Gap>,
    lineage: String,
}

impl Gap {
    /// The positions of a reader that does without all these blocks.
    pub(crate) fn passed(&self) -> Vec<Position> {
        let all = std::iter::once(self).chain(&self.others);
        all.map(|gap| Position {
            producer: gap.producer,
            seq: gap.last,
            hash: Hash([0; 32]),
            lineage: gap.lineage.clone(),
        })
        .collect()
    }
}
