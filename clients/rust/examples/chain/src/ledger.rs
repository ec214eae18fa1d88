//! The chain's rules: blocks, ballots, committees and certificates.

use std::collections::{BTreeMap, BTreeSet};

use larkcast::{Bytes, Hash, Header, Key, Members, OfferedVote, Proof, Verdict};
use serde::{Deserialize, Serialize};

const MAX_TXS: usize = 2000;
const MAX_POOL: usize = 100_000;

/// What every validator is started with.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The keys from which committees are drawn.
    pub candidates: Vec<Key>,
    /// How many are drawn. Fewer than a third of them may fail.
    pub committee: usize,
    /// For how many heights, at least 4.
    pub epoch: u64,
    /// The pause before the first proposal of a height. Timeouts are multiples of it.
    pub pace_ms: u64,
}

/// One round of one height. As `HEIGHT/ROUND` it is a proposal's label.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Turn {
    pub height: u64,
    pub round: u32,
}

impl Turn {
    pub fn label(self) -> String {
        format!("{}/{}", self.height, self.round)
    }

    pub fn of(label: &[u8]) -> Option<Self> {
        let (height, round) = str::from_utf8(label).ok()?.split_once('/')?;
        Some(Self { height: height.parse().ok()?, round: round.parse().ok()? })
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    Prevote,
    Precommit,
}

/// A vote's data. It is for a block, or for none.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub turn: Turn,
    pub phase: Phase,
    pub block: Option<Hash>,
}

/// A proposal's body. It proves its parent, so a late validator can follow the chain without votes.
#[derive(Serialize, Deserialize)]
pub struct Block {
    pub height: u64,
    pub parent: Option<Hash>,
    pub certificate: Vec<Proof>,
    pub txs: Vec<String>,
}

/// A block's body, with precommits that are said to decide it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Commit {
    pub body: String,
    pub certificate: Vec<Proof>,
}

/// The committed chain, and the transactions that wait.
pub struct Ledger {
    pub genesis: Genesis,
    network: String,
    hashes: Vec<Hash>,
    last_certificate: Vec<Proof>,
    spent: BTreeSet<String>,
    pool: BTreeSet<String>,
}

impl Ledger {
    pub fn new(genesis: Genesis, network: String) -> Self {
        Self {
            genesis,
            network,
            hashes: vec![],
            last_certificate: vec![],
            spent: BTreeSet::new(),
            pool: BTreeSet::new(),
        }
    }

    /// The height that is open.
    pub fn height(&self) -> u64 {
        self.hashes.len() as u64 + 1
    }

    pub fn quorum(&self) -> usize {
        self.genesis.committee * 2 / 3 + 1
    }

    /// An epoch's committee is drawn from the block three heights before it. It is None until that is committed.
    pub fn committee(&self, height: u64) -> Option<Vec<Key>> {
        let first = height - height % self.genesis.epoch;
        let mut keys = self.genesis.candidates.clone();
        if first > 0 {
            let seed = self.hashes.get(usize::try_from(first - 4).ok()?)?;
            keys.sort_by_cached_key(|key| Hash::of([seed.0, key.0].concat()));
        }
        keys.truncate(self.genesis.committee);
        Some(keys)
    }

    pub fn proposer(&self, turn: Turn) -> Option<Key> {
        let place = turn.height.wrapping_add(turn.round.into()) % self.genesis.committee as u64;
        Some(self.committee(turn.height)?[place as usize])
    }

    /// A validator is listed two heights before its first turn, and until two after its last.
    pub fn members(&self) -> Members {
        let heights = self.height().saturating_sub(2)..=self.height() + 2;
        let keys: BTreeSet<_> = heights.filter_map(|height| self.committee(height)).flatten().collect();
        Members { producers: keys.clone(), voters: keys, ..Members::default() }
    }

    pub fn judge_block(&self, header: &Header) -> Verdict {
        match Turn::of(&header.label).map(|turn| self.proposer(turn)) {
            Some(Some(proposer)) if proposer == header.id.producer => Verdict::Accept,
            Some(None) => Verdict::NotYet,
            _ => Verdict::Reject,
        }
    }

    pub fn judge_vote(&self, vote: &OfferedVote) -> Verdict {
        match serde_json::from_slice(&vote.data).map(|ballot: Ballot| self.committee(ballot.turn.height)) {
            Ok(Some(committee)) if committee.contains(&vote.voter) => Verdict::Accept,
            Ok(None) => Verdict::NotYet,
            _ => Verdict::Reject,
        }
    }

    /// Also keeps the transaction for a proposal.
    pub fn judge_tx(&mut self, tx: &[u8]) -> Verdict {
        match str::from_utf8(tx) {
            Ok(_) if self.pool.len() >= MAX_POOL => Verdict::NotYet,
            Ok(tx) if self.may_spend(tx) => {
                self.pool.insert(tx.into());
                Verdict::Accept
            }
            _ => Verdict::Reject,
        }
    }

    fn may_spend(&self, tx: &str) -> bool {
        tx.starts_with("pay ") && tx.len() <= 256 && !self.spent.contains(tx)
    }

    /// Whether a quorum of a height's committee has precommitted a block in one round.
    pub fn certifies(&self, height: u64, block: Hash, certificate: &[Proof]) -> bool {
        let committee = self.committee(height).unwrap_or_default();
        let mut rounds = BTreeMap::<u32, BTreeSet<Key>>::new();
        for vote in certificate.iter().take(committee.len()).filter_map(|proof| proof.verify(&self.network).ok()) {
            if let Ok(Ballot { turn, phase: Phase::Precommit, block: Some(hash) }) = serde_json::from_slice(vote.data())
                && (turn.height, hash) == (height, block)
                && committee.contains(&vote.voter())
            {
                rounds.entry(turn.round).or_default().insert(vote.voter());
            }
        }
        rounds.values().any(|voters| voters.len() >= self.quorum())
    }

    pub fn is_valid(&self, body: &[u8]) -> bool {
        // A commit holds the body as text, and the parser does not check the text of fields that it skips.
        str::from_utf8(body).ok().and_then(|text| serde_json::from_str(text).ok()).is_some_and(|block: Block| {
            let distinct: BTreeSet<_> = block.txs.iter().filter(|tx| self.may_spend(tx)).collect();
            (block.height, block.parent) == (self.height(), self.hashes.last().copied())
                && block.parent.is_none_or(|parent| self.certifies(block.height - 1, parent, &block.certificate))
                && distinct.len() == block.txs.len()
        })
    }

    pub fn build(&self) -> Bytes {
        let block = Block {
            height: self.height(),
            parent: self.hashes.last().copied(),
            certificate: self.last_certificate.clone(),
            txs: self.pool.iter().take(MAX_TXS).cloned().collect(),
        };
        serde_json::to_vec(&block).expect("a block always encodes").into()
    }

    /// Appends a decided block, and returns how many transactions it has.
    pub fn apply(&mut self, commit: Commit) -> serde_json::Result<usize> {
        let Block { txs, .. } = serde_json::from_str(&commit.body)?;
        self.hashes.push(Hash::of(&commit.body));
        self.last_certificate = commit.certificate;
        for tx in &txs {
            self.pool.remove(tx);
        }
        self.spent.extend(txs.iter().cloned());
        Ok(txs.len())
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    /// A new chain, and the key of its only validator.
    pub fn ledger_of() -> (Key, Ledger) {
        let key = larkcast::SecretKey::from_seed([1; 32]).public();
        (key, Ledger::new(Genesis { candidates: vec![key], committee: 1, epoch: 4, pace_ms: 1000 }, "test".into()))
    }

    #[test]
    fn a_block_that_no_commit_can_hold_is_invalid() {
        let with =
            |note: &[u8]| [br#"{"height":1,"parent":null,"certificate":[],"txs":[],"note":""#, note, br#""}"#].concat();
        let (_, ledger) = ledger_of();
        assert!(ledger.is_valid(&with(b"x")) && !ledger.is_valid(&with(b"\xff")));
    }
}
