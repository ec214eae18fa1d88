//! Times publishing, following and voting on a node that lists its own key, and checks every byte.
//!
//! `cargo run --release --example throughput DATA_DIR BLOCK_BYTES BLOCKS`

use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use larkcast::{Blocks, Bytes, CastOptions, Client, Draft, Event, Producer, VoteEvent, VoteOptions};

const VOTES: usize = 20_000;

fn report(what: &str, count: usize, size: usize, began: Instant) {
    let rate = count as f64 / began.elapsed().as_secs_f64();
    println!("{what}: {rate:.0} a second, {:.0} MB/s", rate * size as f64 / 1e6);
}

/// Block `i` is the pattern from byte `i` on, so no two are equal and making one costs nothing.
async fn read(mut blocks: Blocks, pattern: Bytes, size: usize, count: usize) -> Result<()> {
    for i in 0..count {
        let Event::Block(block) = blocks.next().await?.event else { bail!("the node is not new") };
        ensure!(block.body == pattern[i..i + size], "block {} has other bytes: is the node new?", i + 1);
    }
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let [_, data, size, count] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: throughput DATA_DIR BLOCK_BYTES BLOCKS")
    };
    let (node, size, count): (_, usize, usize) = (Client::unix(data)?, size.parse()?, count.parse()?);
    let pattern: Bytes = (0..=(size + count) / 32).flat_map(|i| larkcast::Hash::of(i.to_le_bytes()).0).collect();
    let mut producer = Producer::new(&node, node.wait_ready().await?.key);

    let live = tokio::spawn(read(node.follow(Default::default()).await?, pattern.clone(), size, count));
    let began = Instant::now();
    for i in 0..count {
        producer.submit(Draft::new(pattern.slice(i..i + size))).await?;
    }
    live.await??;
    report("published and followed", count, size, began);

    let began = Instant::now();
    read(node.follow(Default::default()).await?, pattern, size, count).await?;
    report("replayed", count, size, began);

    let mut stream = node.votes(VoteOptions::default()).await?;
    let began = Instant::now();
    let casting = tokio::spawn(async move {
        for _ in 0..VOTES / 100 {
            node.cast(vec![vec![1; 128]; 100], CastOptions::default()).await?;
        }
        larkcast::Result::<()>::Ok(())
    });
    let reading = async {
        let mut votes = vec![];
        while votes.len() < VOTES {
            let VoteEvent::Vote(vote) = stream.next().await? else { bail!("votes were missed") };
            votes.push(vote);
        }
        Ok(votes)
    };
    let ((), votes) = tokio::try_join!(async { casting.await?.context("casting") }, reading)?;
    report("votes cast and read", VOTES, 128, began);

    let (network, began) = (Client::unix(data)?.status().await?.network, Instant::now());
    votes.iter().try_for_each(|vote| vote.proof().verify(&network).map(drop))?;
    report("proofs verified", VOTES, 128, began);
    Ok(())
}
