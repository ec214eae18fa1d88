//! Real nodes on loopback. `LARKCAST` names the program, which is otherwise built from this repository.

#![allow(dead_code, reason = "each test program uses a part")]

use std::{
    env,
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Child, Command},
    sync::LazyLock,
    time::Duration,
};

use larkcast::{Client, Key};
use tempfile::TempDir;

/// This only turns a hang into a failure.
pub const HANG: Duration = Duration::from_secs(180);

static PROGRAM: LazyLock<PathBuf> = LazyLock::new(|| {
    env::var_os("LARKCAST").map(PathBuf::from).unwrap_or_else(|| {
        let program = Path::new(env!("CARGO_TARGET_TMPDIR")).join("larkcast");
        output(Command::new("go").args(["build", "-o"]).arg(&program).arg("github.com/larkcast/larkcast/cmd/larkcast"));
        program
    })
});

/// Runs a command that must succeed, and returns what it prints.
pub fn output(command: &mut Command) -> String {
    let ran = command.output().unwrap_or_else(|cause| panic!("{command:?}: {cause}"));
    assert!(ran.status.success(), "{command:?}: {}", String::from_utf8_lossy(&ran.stderr));
    String::from_utf8(ran.stdout).unwrap().trim().into()
}

pub async fn soon<T>(what: &str, future: impl Future<Output = T>) -> T {
    tokio::time::timeout(HANG, future).await.unwrap_or_else(|_| panic!("waited in vain for {what}"))
}

pub async fn until(what: &str, mut happened: impl AsyncFnMut() -> bool) {
    soon(what, async {
        while !happened().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    })
    .await;
}

/// A program that is killed when this is dropped.
pub struct Process {
    child: Child,
    log: PathBuf,
}

impl Process {
    /// Its output is appended to `name.out` and `name.log`.
    pub fn spawn(command: &mut Command, name: &Path) -> Self {
        let open = |kind| File::options().append(true).create(true).open(name.with_extension(kind)).unwrap();
        Self {
            child: command.stdout(open("out")).stderr(open("log")).spawn().unwrap(),
            log: name.with_extension("log"),
        }
    }

    pub fn log(&self) -> String {
        fs::read_to_string(&self.log).unwrap_or_default()
    }

    pub fn assert_running(&mut self) {
        assert_eq!(self.child.try_wait().unwrap(), None, "the program of {} has ended", self.log.display());
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill(); // it may have ended
        let _ = self.child.wait();
        if std::thread::panicking() {
            let log = self.log();
            let lines: Vec<_> = log.lines().collect();
            eprintln!("== {}\n{}", self.log.display(), lines[lines.len().saturating_sub(30)..].join("\n"));
        }
    }
}

/// A folder for a network file and its nodes. A test that fails leaves it behind.
pub struct Network(TempDir);

impl Drop for Network {
    fn drop(&mut self) {
        self.0.disable_cleanup(std::thread::panicking());
    }
}

impl Network {
    pub const NAME: &str = "rust test";

    pub fn new() -> Self {
        Self(TempDir::with_prefix("lark").unwrap())
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Writes the network file, with the keys as its producers and voters.
    pub fn write(&self, keys: &[Key], settings: &str) {
        let keys = serde_json::to_string(keys).unwrap();
        let text = format!("name = {:?}\nproducers = {keys}\nvoters = {keys}\n{settings}\n", Self::NAME);
        fs::write(self.path("network.toml"), text).unwrap();
    }

    /// A node that has a key, and has not started.
    pub fn node(&self, name: &str) -> Node {
        let data = self.path(name);
        Node {
            key: output(Command::new(&*PROGRAM).arg("init").arg("--data").arg(&data)).parse().unwrap(),
            client: Client::unix(&data).unwrap(),
            flags: vec![format!("--network={}", self.path("network.toml").display())],
            address: String::new(),
            process: None,
            data,
        }
    }
}

pub struct Node {
    pub data: PathBuf,
    pub key: Key,
    pub client: Client,
    /// Each start takes another port.
    pub address: String,
    pub process: Option<Process>,
    flags: Vec<String>,
}

impl Node {
    pub fn flags(&mut self, flags: impl IntoIterator<Item: Into<String>>) {
        self.flags.extend(flags.into_iter().map(Into::into));
    }

    /// Points some flags at an application's socket, and any signer too.
    pub fn call_application(&mut self, socket: &Path, flags: &[&str], signer: Option<Key>) {
        let at = |flag| format!("--{flag}=unix:{}", socket.display());
        self.flags(flags.iter().map(at));
        if let Some(key) = signer {
            let guards = self.data.with_extension("guards");
            output(Command::new(&*PROGRAM).arg("create-guard").arg(&guards).arg(key.to_string()));
            self.flags([at(&"signer"), format!("--signer-keys={key}"), format!("--guards={}", guards.display())]);
        }
    }

    fn command(&self, name: &str) -> Command {
        let mut command = Command::new(&*PROGRAM);
        command.arg(name).arg("--data").arg(&self.data);
        command
    }

    /// Returns once its API answers.
    pub async fn start(&mut self, peers: &[String]) {
        let mut command = self.command("node");
        command.args(["--listen=127.0.0.1:0", "--no-port-mapping"]).args(&self.flags);
        command.args(peers.iter().map(|peer| format!("--bootstrap={peer}")));
        let process = self.process.insert(Process::spawn(&mut command, &self.data));
        until("the node's API", async || {
            process.assert_running();
            self.client.status().await.map(|status| self.address = status.listen).is_ok()
        })
        .await;
    }

    /// The cursor after the node's first blocks.
    pub fn cursor_after(&self, blocks: usize) -> String {
        let lines = output(self.command("follow").arg(format!("--count={blocks}")));
        let last: serde_json::Value = serde_json::from_str(lines.lines().last().unwrap()).unwrap();
        last["cursor"].as_str().unwrap().into()
    }

    pub fn force_ready(&self) {
        output(&mut self.command("force-ready"));
    }

    /// Stops it cleanly, and waits until it has gone.
    pub fn stop(&mut self) {
        let mut process = self.process.take().unwrap();
        output(Command::new("sh").args(["-c", &format!("kill {}", process.child.id())]));
        process.child.wait().unwrap();
    }

    pub fn kill(&mut self) {
        self.process = None;
    }
}
