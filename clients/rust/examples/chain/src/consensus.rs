//! The rules of a round, with locks as in Tendermint. They know nothing of the network or the disk.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use larkcast::{Bytes, Hash, Key, Proof, Vote};
use serde::{Deserialize, Serialize};

use crate::ledger::{Ballot, Block, Commit, Ledger, Phase, Turn};

/// A key that has forked can have several for one turn.
pub struct Proposal {
    pub turn: Turn,
    pub producer: Key,
    pub hash: Hash,
    pub body: Bytes,
}

/// What a validator must not forget: the ballots that it has cast at the open height, in order.
#[derive(Default, Serialize, Deserialize)]
pub struct Cast(pub Vec<Ballot>);

pub enum Action {
    Propose(Turn, Bytes),
    /// Store [`Consensus::cast`] first.
    Vote(Ballot),
    Commit(Commit),
}

pub struct Consensus {
    me: Key,
    turn: Turn,
    began: Instant,
    proposed: Option<Turn>,
    pub cast: Cast,
    /// A key that votes twice counts for both ballots, or validators would differ on which quorums there are.
    votes: BTreeMap<Ballot, BTreeMap<Key, Proof>>,
    pub proposals: Vec<Proposal>,
}

impl Consensus {
    pub fn new(me: Key, cast: Cast, proposals: Vec<Proposal>) -> Self {
        let turn = cast.0.last().map(|ballot| ballot.turn).unwrap_or_default();
        Self { me, turn, began: Instant::now(), proposed: None, cast, votes: BTreeMap::new(), proposals }
    }

    pub fn count(&mut self, vote: &Vote) {
        if let Ok(ballot) = serde_json::from_slice(vote.data()) {
            self.votes.entry(ballot).or_default().insert(vote.voter(), vote.proof().clone());
        }
    }

    /// Returns the next thing to do now, if any.
    pub fn next(&mut self, ledger: &Ledger) -> Option<Action> {
        let height = ledger.height();
        if self.turn.height != height {
            self.enter(Turn { height, round: 0 });
            self.cast.0.clear();
            self.votes.retain(|ballot, _| ballot.turn.height >= height);
            self.proposals.retain(|proposal| proposal.turn.height >= height);
        }
        let committee = ledger.committee(height)?;
        for (_, voters) in self.votes.iter_mut().filter(|(ballot, _)| ballot.turn.height == height) {
            voters.retain(|voter, _| committee.contains(voter));
        }
        if let Some(commit) = self.decided(ledger) {
            return Some(Action::Commit(commit));
        }
        if !committee.contains(&self.me) {
            return None;
        }
        self.change_round(ledger);
        self.propose(ledger).or_else(|| self.vote(ledger))
    }

    fn enter(&mut self, turn: Turn) {
        (self.turn, self.began) = (turn, Instant::now());
    }

    /// The ballots of the open height that have a quorum, by round.
    fn quorums(
        &self,
        ledger: &Ledger,
        phase: Phase,
    ) -> impl DoubleEndedIterator<Item = (&Ballot, &BTreeMap<Key, Proof>)> {
        let (height, quorum) = (self.turn.height, ledger.quorum());
        self.votes.iter().filter(move |(ballot, voters)| {
            ballot.turn.height == height && ballot.phase == phase && voters.len() >= quorum
        })
    }

    fn turnout(&self, turn: Turn, phase: Phase) -> usize {
        let ballots = self.votes.iter().filter(|(ballot, _)| (ballot.turn, ballot.phase) == (turn, phase));
        ballots.flat_map(|(_, voters)| voters.keys()).collect::<BTreeSet<_>>().len()
    }

    fn body(&self, hash: Hash) -> Option<&Bytes> {
        self.proposals.iter().find(|proposal| proposal.hash == hash).map(|proposal| &proposal.body)
    }

    fn has_cast(&self, phase: Phase) -> bool {
        self.cast.0.iter().any(|ballot| (ballot.turn, ballot.phase) == (self.turn, phase))
    }

    /// Timeouts grow with the round, so that they outlast any delay in the end.
    fn waited(&self, ledger: &Ledger, paces: u32) -> bool {
        self.began.elapsed() >= Duration::from_millis(ledger.genesis.pace_ms) * paces * (self.turn.round + 1)
    }

    /// A height is decided by a quorum of precommits, which have come as votes or in a proposal for the next.
    fn decided(&self, ledger: &Ledger) -> Option<Commit> {
        let voted = self.quorums(ledger, Phase::Precommit);
        let voted = voted.filter_map(|(ballot, voters)| Some((ballot.block?, voters.values().cloned().collect())));
        let children = self.proposals.iter().filter(|proposal| proposal.turn.height == self.turn.height + 1);
        let carried = children.filter_map(|proposal| {
            let child: Block = serde_json::from_slice(&proposal.body).ok()?;
            Some((child.parent?, child.certificate))
        });
        voted.chain(carried).find_map(|(hash, certificate): (Hash, Vec<Proof>)| {
            let body = str::from_utf8(self.body(hash)?).ok()?;
            ledger.certifies(self.turn.height, hash, &certificate).then(|| Commit { body: body.into(), certificate })
        })
    }

    /// A validator leaves a round that has failed, and joins a later one that an honest validator is in.
    fn change_round(&mut self, ledger: &Ledger) {
        let faulty = ledger.genesis.committee - ledger.quorum();
        let later = self.votes.keys().map(|ballot| ballot.turn).filter(|turn| turn.height == self.turn.height);
        if let Some(turn) = later.filter(|&turn| turn > self.turn && self.turnout(turn, Phase::Prevote) > faulty).max()
        {
            return self.enter(turn);
        }
        let for_none = |ballot: &Ballot| ballot.turn == self.turn && ballot.block.is_none();
        let failed = self.quorums(ledger, Phase::Precommit).any(|(ballot, _)| for_none(ballot))
            || self.waited(ledger, 8) && self.turnout(self.turn, Phase::Precommit) >= ledger.quorum();
        if failed {
            self.enter(Turn { round: self.turn.round + 1, ..self.turn });
        }
    }

    /// The latest block that a quorum has prevoted, up to this round.
    fn favoured(&self, ledger: &Ledger) -> Option<(Turn, Hash)> {
        let past = self.quorums(ledger, Phase::Prevote).filter(|(ballot, _)| ballot.turn <= self.turn);
        past.rev().find_map(|(ballot, _)| Some((ballot.turn, ballot.block?)))
    }

    /// The last precommit for a block, which only a later quorum for another block lifts.
    fn lock(&self) -> Option<(Turn, Hash)> {
        let precommits = self.cast.0.iter().filter(|ballot| ballot.phase == Phase::Precommit);
        precommits.rev().find_map(|ballot| Some((ballot.turn, ballot.block?)))
    }

    fn offered(&self, ledger: &Ledger) -> impl Iterator<Item = &Proposal> {
        let proposer = ledger.proposer(self.turn);
        self.proposals.iter().filter(move |proposal| proposal.turn == self.turn && Some(proposal.producer) == proposer)
    }

    fn propose(&mut self, ledger: &Ledger) -> Option<Action> {
        let is_mine = ledger.proposer(self.turn) == Some(self.me) && self.proposed != Some(self.turn);
        if !is_mine || self.offered(ledger).next().is_some() || self.turn.round == 0 && !self.waited(ledger, 1) {
            return None;
        }
        self.proposed = Some(self.turn);
        // The lock outlives a restart, and the prevotes behind it do not.
        let again = self.favoured(ledger).max(self.lock()).and_then(|(_, hash)| self.body(hash).cloned());
        Some(Action::Propose(self.turn, again.unwrap_or_else(|| ledger.build())))
    }

    fn vote(&mut self, ledger: &Ledger) -> Option<Action> {
        let (phase, block) = if !self.has_cast(Phase::Prevote) {
            (Phase::Prevote, self.prevote(ledger)?)
        } else if !self.has_cast(Phase::Precommit) {
            (Phase::Precommit, self.precommit(ledger)?)
        } else {
            return None;
        };
        let ballot = Ballot { turn: self.turn, phase, block };
        self.cast.0.push(ballot);
        Some(Action::Vote(ballot))
    }

    /// This and `precommit` return None while they wait, and then what to vote for.
    fn prevote(&self, ledger: &Ledger) -> Option<Option<Hash>> {
        let is_free = |hash| {
            self.lock().is_none_or(|(since, locked)| {
                locked == hash || self.favoured(ledger).is_some_and(|(at, it)| at > since && it == hash)
            })
        };
        let choice = self.offered(ledger).find(|proposal| is_free(proposal.hash) && ledger.is_valid(&proposal.body));
        let is_over = choice.is_some() || self.waited(ledger, 4);
        is_over.then(|| choice.map(|proposal| proposal.hash))
    }

    fn precommit(&self, ledger: &Ledger) -> Option<Option<Hash>> {
        match self.quorums(ledger, Phase::Prevote).find(|(ballot, _)| ballot.turn == self.turn) {
            Some((ballot, _)) if ballot.block.is_none_or(|hash| self.body(hash).is_some()) => Some(ballot.block),
            _ => (self.waited(ledger, 6) && self.turnout(self.turn, Phase::Prevote) >= ledger.quorum()).then_some(None),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::tests::ledger_of;

    #[test]
    fn a_validator_that_restarts_proposes_its_locked_block() {
        let (me, ledger) = ledger_of();
        let body = Bytes::from(r#"{"height":1,"parent":null,"certificate":[],"txs":["pay 1"]}"#);
        let (first, hash) = (Turn { height: 1, round: 0 }, Hash::of(&body));
        let lock = Ballot { turn: first, phase: Phase::Precommit, block: Some(hash) };
        let later = Ballot { turn: Turn { round: 1, ..first }, phase: Phase::Prevote, block: None };
        let proposal = Proposal { turn: first, producer: me, hash, body: body.clone() };
        let mut consensus = Consensus::new(me, Cast(vec![lock, later]), vec![proposal]);
        assert!(matches!(consensus.next(&ledger), Some(Action::Propose(_, again)) if again == body));
    }
}
