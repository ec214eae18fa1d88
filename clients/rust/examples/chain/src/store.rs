//! What a validator keeps on disk.

use std::path::Path;

use anyhow::Result;
use larkcast::{Block, Hash, Position, Positions};
use rusqlite::{Connection, Params};
use serde::de::DeserializeOwned;
use serde_json::to_string;

use crate::consensus::{Cast, Proposal};
use crate::ledger::{Commit, Turn};

const SCHEMA: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    CREATE TABLE IF NOT EXISTS positions (producer PRIMARY KEY, json);
    CREATE TABLE IF NOT EXISTS proposals (height, round, producer, hash, body, PRIMARY KEY (height, round, producer, hash));
    CREATE TABLE IF NOT EXISTS ballots (id INTEGER PRIMARY KEY, json);
    CREATE TABLE IF NOT EXISTS commits (height INTEGER PRIMARY KEY, json);";

pub struct Store(Connection);

impl Store {
    pub fn open(dir: &Path) -> Result<Self> {
        let db = Connection::open(dir.join("chain.db"))?;
        db.execute_batch(SCHEMA)?;
        Ok(Self(db))
    }

    fn read<T: DeserializeOwned>(&self, query: &str, params: impl Params) -> Result<Vec<T>> {
        let mut query = self.0.prepare_cached(query)?;
        query.query_and_then(params, |row| Ok(serde_json::from_str(&row.get::<_, String>(0)?)?))?.collect()
    }

    pub fn positions(&self) -> Result<Positions> {
        Ok(self.read::<Position>("SELECT json FROM positions", ())?.into())
    }

    /// Stores a step of the stream: its positions and any proposal, both or neither. A repeat changes nothing.
    pub fn take(&mut self, reached: &[Position], block: Option<Block>) -> Result<Option<Proposal>> {
        let transaction = self.0.transaction()?;
        for position in reached {
            let row = (position.producer().0, to_string(position)?);
            transaction.execute("REPLACE INTO positions VALUES (?, ?)", row)?;
        }
        let mut new = None;
        if let Some(Block { id, label, body, .. }) = block
            && let Some(turn) = Turn::of(&label)
        {
            let row = (turn.height.cast_signed(), turn.round, id.producer.0, id.hash.0, &body[..]);
            let added = transaction.execute("INSERT OR IGNORE INTO proposals VALUES (?, ?, ?, ?, ?)", row)?;
            new = (added > 0).then_some(Proposal { turn, producer: id.producer, hash: id.hash, body });
        }
        transaction.commit()?;
        Ok(new)
    }

    pub fn proposals(&self) -> Result<Vec<Proposal>> {
        let mut query = self.0.prepare("SELECT * FROM proposals")?;
        let proposals = query.query_and_then((), |row| {
            let (height, round, producer, hash, body): (i64, _, _, _, Vec<u8>) = row.try_into()?;
            let turn = Turn { height: height.cast_unsigned(), round };
            Ok(Proposal { turn, producer: larkcast::Key(producer), hash: Hash(hash), body: body.into() })
        })?;
        proposals.collect()
    }

    pub fn cast(&self) -> Result<Cast> {
        Ok(self.read("SELECT json FROM ballots", ())?.pop().unwrap_or_default())
    }

    pub fn set_cast(&self, cast: &Cast) -> Result<()> {
        self.0.execute("REPLACE INTO ballots VALUES (1, ?)", [to_string(cast)?])?;
        Ok(())
    }

    /// Some commits, from a height on.
    pub fn commits(&self, from: u64) -> Result<Vec<Commit>> {
        self.read("SELECT json FROM commits WHERE height >= ? ORDER BY height LIMIT 16", [i64::try_from(from)?])
    }

    pub fn commit(&mut self, height: u64, commit: &Commit) -> Result<()> {
        let (transaction, height) = (self.0.transaction()?, i64::try_from(height)?);
        transaction.execute("INSERT INTO commits VALUES (?, ?)", (height, to_string(commit)?))?;
        transaction.execute("DELETE FROM proposals WHERE height <= ?", [height])?;
        Ok(transaction.commit()?)
    }
}
