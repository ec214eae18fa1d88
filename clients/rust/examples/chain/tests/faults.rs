//! The chain on real nodes, through kills and a forked key.

#[path = "../../../tests/support/mod.rs"]
mod support;

use std::{collections::BTreeMap, fs, path::PathBuf, process::Command, time::Duration};

use larkcast::{Draft, Key};
use support::{Network, Node, Process, output, until};

const CHAIN: &str = env!("CARGO_BIN_EXE_chain");

struct Validator {
    dir: PathBuf,
    key: Key,
    node: Node,
    program: Option<Process>,
}

impl Validator {
    fn key(network: &Network, name: &str) -> Key {
        output(Command::new(CHAIN).arg("init").arg(network.path(name))).parse().unwrap()
    }

    fn new(network: &Network, name: &str) -> Self {
        let (dir, key) = (network.path(name), Self::key(network, name));
        let mut node = network.node(&format!("{name}/node"));
        node.call_application(
            &dir.join("app.sock"),
            &["judge-blocks", "judge-votes", "judge-topics", "serve"],
            Some(key),
        );
        node.flags(["--topics=txs", "--services=commits"]);
        Self { dir, key, node, program: None }
    }

    async fn start(&mut self, peers: &[String]) {
        self.node.start(peers).await;
        self.start_program();
    }

    fn start_program(&mut self) {
        let mut command = Command::new(CHAIN);
        command.arg("run").arg(&self.dir).arg(self.dir.with_file_name("genesis.json")).env("RUST_LOG", "info");
        self.program = Some(Process::spawn(&mut command, &self.dir.join("chain")));
    }

    fn kill(&mut self) {
        self.node.kill();
        self.program = None;
    }

    /// The words of each whole line that it has printed in any run, after a first word.
    fn lines(&self, kind: &str) -> Vec<Vec<String>> {
        let text = fs::read_to_string(self.dir.join("chain.out")).unwrap();
        let lines = text.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n')?.strip_prefix(kind));
        lines.map(|line| line.split_whitespace().map(String::from).collect()).collect()
    }

    fn height(&self) -> u64 {
        self.lines("commit").last().map_or(0, |commit| commit[0].parse().unwrap())
    }

    fn txs(&self) -> u64 {
        self.lines("commit").iter().map(|commit| commit[2].parse::<u64>().unwrap()).sum()
    }
}

/// Waits until each validator is some heights beyond where the first of them is now.
async fn advance(validators: &mut [Validator], heights: u64, when: &str) {
    let goal = validators.iter().map(Validator::height).max().unwrap() + heights;
    until(when, async || {
        validators.iter_mut().for_each(|validator| validator.program.as_mut().unwrap().assert_running());
        validators.iter().all(|validator| validator.height() >= goal)
    })
    .await;
}

fn addresses(validators: &[Validator]) -> Vec<String> {
    let running = validators.iter().filter(|validator| validator.node.process.is_some());
    running.map(|validator| validator.node.address.clone()).collect()
}

/// Starts a chain whose committees have four of five keys, and so outlast one fault.
async fn start_chain(network: &Network, header_version: u8) -> Vec<Validator> {
    let mut all = Vec::from(["a", "b", "c", "d", "e"].map(|name| Validator::new(network, name)));
    let keys: Vec<_> = all.iter().map(|validator| validator.key).collect();
    network.write(&keys[..4], &format!("header_version = {header_version}"));
    let genesis = serde_json::json!({ "candidates": keys, "committee": 4, "epoch": 4, "pace_ms": 100 });
    fs::write(network.path("genesis.json"), genesis.to_string()).unwrap();
    for i in 0..all.len() {
        let peers = addresses(&all[..i]);
        all[i].start(&peers).await;
    }
    advance(&mut all, 5, "a change of the committee").await;
    all
}

async fn run_through_faults(header_version: u8) {
    let network = Network::new();
    let mut all = start_chain(&network, header_version).await;

    until("the transactions", async || {
        for tx in (0..10).map(|i| format!("pay {i}")).chain(["steal".into()]) {
            drop(all[0].node.client.post("txs", tx).await); // topics are best effort, and a repeat is no new message
        }
        all.iter().all(|validator| validator.txs() >= 10)
    })
    .await;

    all[0].kill();
    advance(&mut all[1..], 8, "commits without the first validator").await;
    let peers = addresses(&all[1..]);
    all[0].start(&peers).await;
    advance(&mut all, 2, "its return").await;

    // This node dies under its program, which has to go on with the next one.
    all[1].node.kill();
    advance(&mut all[2..], 4, "commits without the second node").await;
    let peers = addresses(&all[2..]);
    all[1].node.start(&peers).await;
    advance(&mut all, 2, "that node's return").await;

    // A second machine gets the third key. Cut off, it signs another block 1 for that key's first turn.
    fs::create_dir(network.path("twin")).unwrap();
    fs::copy(all[2].dir.join("seed"), network.path("twin/seed")).unwrap();
    let mut twin = Validator::new(&network, "twin");
    twin.start(&[]).await;
    twin.node.force_ready();
    let fork = Draft::new("another proposal").label("2/0").producer(twin.key);
    twin.node.client.submit(1, &fork).await.unwrap();
    twin.kill();
    twin.start(&addresses(&all)).await;
    all.push(twin);
    let has_sibling =
        |validator: &Validator| validator.lines("sibling").contains(&vec![all[2].key.to_string(), "1".into()]);
    until("both versions at every validator", async || all.iter().all(has_sibling)).await;
    advance(&mut all, 12, "commits while two validators sign for one key").await;

    assert_agreement(&mut all);
    assert!(all.iter().all(|validator| validator.txs() == 10));
}

/// Ends the validators, and compares all that they have committed.
fn assert_agreement(all: &mut [Validator]) {
    let mut agreed = BTreeMap::new();
    for validator in all {
        validator.kill();
        let commits = validator.lines("commit");
        assert!(
            commits.is_sorted_by(|a, b| a[0].parse::<u64>().unwrap() < b[0].parse().unwrap()),
            "a height came twice"
        );
        for commit in commits {
            assert_eq!(
                *agreed.entry(commit[0].clone()).or_insert(commit[1].clone()),
                commit[1],
                "height {}",
                commit[0]
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_chain_agrees_through_kills_and_a_forked_key_with_header_version_2() {
    run_through_faults(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_chain_agrees_through_kills_and_a_forked_key_with_header_version_3() {
    run_through_faults(3).await;
}

/// Faults overlap, so the chain may halt meanwhile. `SEED` draws other ones.
#[tokio::test(flavor = "multi_thread")]
async fn the_chain_agrees_through_random_kills() {
    let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    let (network, mut random) = (Network::new(), fastrand::Rng::with_seed(seed));
    let mut all = start_chain(&network, random.u8(2..=3)).await;
    for _ in 0..30 {
        tokio::time::sleep(Duration::from_millis(random.u64(..600))).await;
        let victim = random.usize(..all.len());
        match random.u8(..5) {
            0 => all[victim].node.kill(),
            1 => all[victim].program = None,
            _ => revive(&mut all, victim).await,
        }
    }
    for i in 0..all.len() {
        revive(&mut all, i).await;
    }
    advance(&mut all, 8, "commits after the last fault").await;
    assert_agreement(&mut all);
}

async fn revive(all: &mut [Validator], i: usize) {
    if all[i].node.process.is_none() {
        let peers = addresses(all);
        all[i].node.start(&peers).await;
    }
    if all[i].program.is_none() {
        all[i].start_program();
    }
}
