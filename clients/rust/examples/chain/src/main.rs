//! A small BFT chain beside a Larkcast node. README.md shows how to run it.

mod consensus;
mod ledger;
mod store;
mod validator;

use std::{
    env,
    fs::{self, File},
    io::{Read, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use larkcast::SecretKey;

use crate::ledger::Genesis;

#[tokio::main]
async fn main() -> Result<()> {
    env_logger::init_from_env(env_logger::Env::new().default_filter_or("warn"));
    let arguments: Vec<_> = env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["init", dir] => println!("{}", init(dir.as_ref()).with_context(|| format!("making a key in {dir}"))?.public()),
        ["run", dir, genesis] => {
            let genesis = read_genesis(genesis).with_context(|| format!("reading {genesis}"))?;
            let secret =
                read_secret(dir.as_ref()).with_context(|| format!("reading the key: run `chain init {dir}`"))?;
            validator::run(dir.as_ref(), genesis, secret).await?;
        }
        _ => bail!("usage: chain init DIR | chain run DIR GENESIS"),
    }
    Ok(())
}

/// Returns a validator's key, and first makes its folder and the key if they are missing.
fn init(dir: &Path) -> Result<SecretKey> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    if !dir.join("seed").exists() {
        let mut seed = [0; 32];
        File::open("/dev/urandom")?.read_exact(&mut seed)?;
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(dir.join("seed"))?;
        file.write_all(&seed)?;
        file.sync_all()?;
    }
    read_secret(dir)
}

fn read_secret(dir: &Path) -> Result<SecretKey> {
    Ok(SecretKey::from_seed(fs::read(dir.join("seed"))?[..].try_into().context("a seed has 32 bytes")?))
}

fn read_genesis(path: &str) -> Result<Genesis> {
    let genesis: Genesis = serde_json::from_slice(&fs::read(path)?)?;
    ensure!((1..=genesis.candidates.len()).contains(&genesis.committee), "committee is 1 to the number of candidates");
    ensure!(genesis.epoch >= 4, "epoch is at least 4");
    ensure!((1..=60_000).contains(&genesis.pace_ms), "pace_ms is 1 to 60000");
    Ok(genesis)
}
