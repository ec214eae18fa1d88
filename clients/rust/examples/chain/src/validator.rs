//! All calls to Larkcast.

use std::{
    future::ready,
    path::Path,
    sync::{Arc, Mutex, RwLock, RwLockReadGuard},
    time::Duration,
};

use anyhow::{Context, Result};
use larkcast::{Application, CastOptions, Client, Draft, Error, Event, Hash, Key, Members, Producer, SecretKey};
use larkcast::{Step, VoteEvent, VoteOptions};
use tokio::{sync::mpsc, time};

use crate::consensus::{Action, Consensus};
use crate::ledger::{Ballot, Commit, Genesis, Ledger};
use crate::store::Store;

/// After this long without a commit, a validator repeats its votes and asks a peer whether it is behind.
const STALL: Duration = Duration::from_secs(1);
/// How often timeouts are looked at.
const TICK: Duration = Duration::from_millis(25);

/// The ledger, which the judges read while the validator writes.
#[derive(Clone)]
struct Shared(Arc<RwLock<Ledger>>);

impl Shared {
    fn read(&self) -> RwLockReadGuard<'_, Ledger> {
        self.0.read().expect("a panic ends the program")
    }

    fn change<T>(&self, change: impl FnOnce(&mut Ledger) -> T) -> T {
        change(&mut self.0.write().expect("a panic ends the program"))
    }
}

struct Validator {
    node: Client,
    key: Key,
    producer: Producer,
    store: Store,
    ledger: Shared,
    consensus: Consensus,
    /// The members that the node is known to have.
    listed: Members,
}

/// Runs a validator whose node has the data folder `dir/node`, and calls `dir/app.sock`.
pub async fn run(dir: &Path, genesis: Genesis, secret: SecretKey) -> Result<()> {
    let (node, key, store) = (Client::unix(dir.join("node"))?, secret.public(), Store::open(dir)?);
    let mut ledger = Ledger::new(genesis, node.wait_up().await?.network);
    while let commits = store.commits(ledger.height())?
        && !commits.is_empty()
    {
        commits.into_iter().try_for_each(|commit| ledger.apply(commit).map(drop))?;
    }
    let ledger = Shared(Arc::new(RwLock::new(ledger)));
    let serving = application(&ledger, secret, Store::open(dir)?).listen(dir.join("app.sock"))?;
    let validator = Validator {
        producer: Producer::new(&node, key).replacing(), // an operator runs each key on one node
        consensus: Consensus::new(key, store.cast()?, store.proposals()?),
        listed: Members::default(),
        node,
        key,
        store,
        ledger,
    };
    tokio::select! {
        ended = tokio::spawn(serving) => Ok(ended??),
        ended = validator.run() => ended,
    }
}

/// What the node asks of the chain.
fn application(ledger: &Shared, secret: SecretKey, store: Store) -> Application {
    let (for_blocks, for_votes, for_txs, store) = (ledger.clone(), ledger.clone(), ledger.clone(), Mutex::new(store));
    let commits = move |request: &[u8]| -> Result<Vec<u8>> {
        let store = store.lock().expect("a panic ends the program");
        Ok(serde_json::to_vec(&store.commits(serde_json::from_slice(request)?)?)?)
    };
    Application::new()
        .judge_blocks(move |header| ready(for_blocks.read().judge_block(&header)))
        .judge_votes(move |vote| ready(for_votes.read().judge_vote(&vote)))
        .judge_topic("txs", move |tx| ready(for_txs.change(|ledger| ledger.judge_tx(&tx.data))))
        .service("commits", move |_peer, request| ready(commits(&request).map(Into::into).map_err(Into::into)))
        .signer(secret)
}

/// Asks another peer each time for the commits from a height on.
async fn ask_peer(node: &Client, from: u64, attempt: usize) -> Result<Vec<Commit>> {
    let peers = node.providers("commits").await?;
    let peer = peers[attempt.checked_rem(peers.len()).context("no peer offers commits")?];
    Ok(serde_json::from_slice(&node.ask(peer, "commits", from.to_string(), 5 * STALL).await?)?)
}

impl Validator {
    async fn run(mut self) -> Result<()> {
        // It reads before the node is ready, since only earlier blocks tell the judges whose the later ones are.
        let (mut blocks, mut votes) = loop {
            let (blocks, votes) = (self.node.follow(self.store.positions()?), self.node.votes(VoteOptions::default()));
            match tokio::try_join!(blocks, votes) {
                Err(cause) if cause.is_transient() => time::sleep(STALL).await, // it has died since it was up
                opened => break opened?,
            }
        };
        let (answers, mut fetched) = mpsc::channel(1);
        let (mut tick, mut stall) = (time::interval(TICK), time::interval(STALL));
        stall.set_missed_tick_behavior(time::MissedTickBehavior::Delay);
        let mut attempt = usize::from(self.key.0[0]);
        loop {
            let height = self.ledger.read().height();
            let mut is_behind = false;
            tokio::select! {
                step = blocks.next() => match step {
                    Err(Error::Gap(_)) => blocks.skip_gap(), // the commits come from a peer
                    step => self.take(step?)?,
                },
                event = votes.next() => match event? {
                    VoteEvent::Vote(vote) => self.consensus.count(&vote),
                    VoteEvent::Missed(missed) => log::info!("{missed:?}"), // a stall brings them, or their commit
                },
                Some(commits) = fetched.recv() => is_behind = self.catch_up(commits)?,
                _ = stall.tick() => {
                    self.cast(&self.consensus.cast.0).await;
                    is_behind = true;
                }
                _ = tick.tick() => {}
            }
            self.act().await?;
            let open = self.ledger.read().height();
            if open > height {
                stall.reset();
            }
            if is_behind {
                attempt += usize::from(open == height);
                let (node, answers) = (self.node.clone(), answers.clone());
                tokio::spawn(async move {
                    match ask_peer(&node, open, attempt).await {
                        Ok(commits) => drop(answers.send(commits).await),
                        Err(cause) => log::info!("asking for commits: {cause}"),
                    }
                });
            }
        }
    }

    fn take(&mut self, step: Step) -> Result<()> {
        let block = match step.event {
            // A sibling is a proposal like any other. The votes choose.
            Event::Block(block) | Event::MaybeRepeated(block) => Some(block),
            Event::Rejected(_) | Event::Conflict(_) | Event::Start | Event::Skipped(_) => None,
        };
        let sibling = block.as_ref().filter(|block| block.sibling).map(|block| block.id);
        self.consensus.proposals.extend(self.store.take(&step.reached, block)?);
        if let Some(id) = sibling {
            println!("sibling {} {}", id.producer, id.seq);
        }
        Ok(())
    }

    /// Takes the commits of a peer's answer that are proved, and reports whether there were any.
    fn catch_up(&mut self, commits: Vec<Commit>) -> Result<bool> {
        let mut any = false;
        for commit in commits {
            let height = self.ledger.read().height();
            if self.ledger.read().certifies(height, Hash::of(&commit.body), &commit.certificate) {
                self.commit(commit)?;
                any = true;
            }
        }
        Ok(any)
    }

    async fn act(&mut self) -> Result<()> {
        loop {
            let members = self.ledger.read().members();
            if members != self.listed {
                match self.node.set_members(&members).await {
                    Ok(()) => self.listed = members,
                    Err(cause) if cause.is_transient() => log::info!("setting the members: {cause}"),
                    Err(cause) => return Err(cause.into()),
                }
            }
            let action = self.consensus.next(&self.ledger.read());
            match action {
                None => return Ok(()),
                Some(Action::Commit(commit)) => self.commit(commit)?,
                Some(Action::Vote(ballot)) => {
                    self.store.set_cast(&self.consensus.cast)?; // save before you vote
                    self.cast(&[ballot]).await;
                }
                Some(Action::Propose(turn, body)) => {
                    let draft = Draft::new(body).label(turn.label()).patience(STALL);
                    if let Err(cause) = self.producer.submit(draft).await {
                        log::warn!("proposing {}: {cause}", turn.label()); // the next round has another proposer
                    }
                }
            }
        }
    }

    /// A failure is only logged, since a stall repeats the ballots.
    async fn cast(&self, ballots: &[Ballot]) {
        let votes = ballots.iter().map(|ballot| serde_json::to_vec(ballot).expect("a ballot always encodes"));
        let options = CastOptions { voter: Some(self.key), urgent: true, ..CastOptions::default() };
        if !ballots.is_empty()
            && let Err(cause) = self.node.cast(votes, options).await
        {
            log::warn!("voting: {cause}");
        }
    }

    fn commit(&mut self, commit: Commit) -> Result<()> {
        let (height, hash) = (self.ledger.read().height(), Hash::of(&commit.body));
        self.store.commit(height, &commit)?;
        let txs = self.ledger.change(|ledger| ledger.apply(commit))?;
        println!("commit {height} {hash} {txs}");
        Ok(())
    }
}
