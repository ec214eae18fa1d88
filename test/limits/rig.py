"""Unchanged nodes under caps, each on a small disk of its own.

Importing this moves the process into new mount and network namespaces.
"""

from __future__ import annotations

import contextlib
import http.client
import json
import multiprocessing
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, Callable

if os.environ.get("LIMITS_PID") != str(os.getpid()):
    os.execvpe("unshare", ["unshare", "-mn", sys.executable, *sys.argv], {**os.environ, "LIMITS_PID": str(os.getpid())})
subprocess.check_call(["ip", "link", "set", "lo", "up"])

Answer = tuple[int, Any]  # a status, or 0 if there was none, and a body

MIB = 1 << 20
LONGEST_STALL = 0.25  # seconds
QUICK = 2  # seconds, for a refusal
CORES = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, CORES[1:])  # the first is the subject's alone


def until(test: Callable[[], object], seconds: float) -> bool:
    end = time.time() + seconds
    while not (result := test()) and time.time() < end:
        time.sleep(0.05)
    return bool(result)


def spawn(work: Callable[..., None], *args: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def random_keys(count: int) -> list[str]:
    return subprocess.check_output(["go", "run", "keys.go", str(count)], cwd=Path(__file__).parent, text=True).split()


class Connection(http.client.HTTPConnection):
    def __init__(self, node: Node, timeout: float = 90) -> None:
        super().__init__("node", timeout=timeout)
        self.path = str(node.dir / "api.sock")

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.connect(self.path)
        self.sock.settimeout(self.timeout)

    def call(self, method: str, path: str, body: Any = None) -> Answer:
        try:
            with contextlib.suppress(BrokenPipeError):  # a refusal may be waiting
                self.request(method, path, json.dumps(body) if isinstance(body, dict) else body)
            answer = self.getresponse()
            text = answer.read()
        except (OSError, http.client.HTTPException):
            self.close()
            return 0, {}
        return answer.status, json.loads(text) if text.startswith(b"{") and "json" in answer.getheader(
            "Content-Type", ""
        ) else text


class Node:
    def __init__(self, rig: Rig, memory_mb: int, disk_mb: int, cores: Sequence[int]) -> None:
        index = len(rig.nodes)
        self.rig, self.memory_mb, self.cores = rig, memory_mb, cores
        self.disk, self.log = rig.dir / f"disk{index}", rig.dir / f"node{index}.log"
        self.dir, self.address = self.disk / "data", f"127.0.0.1:{7400 + index}"
        self.process: subprocess.Popen[bytes] | None = None
        self.peak_mb = 0
        self.disk.mkdir()
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", f"size={disk_mb}m", "none", self.disk])
        self.key = subprocess.check_output([rig.binary, "init", "--data", self.dir], text=True).strip()

    def start(self) -> None:
        """The kernel's cap counts what Go has given back too, so it is doubled. Rig.down checks the peak."""
        caps = ["prlimit", f"--data={2 * self.memory_mb * MIB}", "taskset", "-c", ",".join(map(str, self.cores))]
        flags: list[str | Path] = [
            "--data",
            self.dir,
            "--network",
            self.rig.dir / "network.toml",
            "--listen",
            self.address,
            "--no-port-mapping",
        ]
        with self.log.open("a") as log:
            self.process = subprocess.Popen([*caps, self.rig.binary, "node", *flags], stderr=log)

    def signal(self, number: int) -> None:
        assert self.process
        self.process.send_signal(number)

    def kill(self) -> None:
        if self.process is None:
            return
        if self.rig.check(self.process.poll() is None, f"{self.log.stem} has died", quiet=True):
            status = Path(f"/proc/{self.process.pid}/status").read_text()
            self.peak_mb = max(self.peak_mb, int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) // 1024)
            self.process.send_signal(signal.SIGKILL)
        self.process.wait()
        self.process = None

    def restart(self, patience: float = 60) -> float:
        """Kills the node, and returns how many seconds it then took to be ready."""
        self.kill()
        began = time.time()
        self.start()
        self.rig.check(self.ready(patience), f"{self.log.stem} is not ready after a restart", quiet=True)
        return round(time.time() - began, 1)

    def ready(self, seconds: float) -> bool:
        return until(lambda: self.call("GET", "/readyz")[0] == 200, seconds)

    def call(self, method: str, path: str, body: Any = None) -> Answer:
        with contextlib.closing(Connection(self)) as connection:
            return connection.call(method, path, body)

    def publish(self, body: bytes, query: str = "") -> Answer:
        return self.call("POST", "/v1/blocks?" + query, body)

    def events(self, path: str, body: Any = None, timeout: float = 20) -> Iterator[tuple[Any, Any]]:
        with (
            contextlib.closing(Connection(self, timeout)) as connection,
            contextlib.suppress(OSError, http.client.HTTPException),
        ):
            connection.request("GET" if body is None else "POST", path, body and json.dumps(body))
            answer, kind = connection.getresponse(), None
            if answer.status != 200:
                yield answer.status, answer.read()
            for line in answer:
                if line.startswith(b"event:"):
                    kind = line[6:].strip().decode()
                elif line.startswith(b"data:"):
                    yield kind, json.loads(line[5:])

    @contextlib.contextmanager
    def full_disk(self) -> Iterator[None]:
        """Has another program take every free byte, and again each second."""
        filler, over = self.disk / "filler", threading.Event()

        def fill() -> None:
            with filler.open("ab", buffering=0) as file, contextlib.suppress(OSError):
                while True:
                    file.write(bytes(MIB))

        def refill() -> None:
            while not over.wait(1):
                fill()

        fill()
        thread = spawn(refill)
        yield
        over.set()
        thread.join()
        filler.unlink()


def probe(node: Node, longest: Any) -> None:
    """Asks the event loop for an answer fifty times a second, from a process that has none of the load's threads."""
    connection, served = Connection(node), False
    while True:
        began = time.time()
        if connection.call("GET", "/readyz")[0] in (200, 503) and served:
            longest.value = max(longest.value, time.time() - began)
        served = connection.sock is not None  # the first request of a connection also waits for the start
        time.sleep(0.02)


class Rig:
    """A network whose first node, the subject, has one core."""

    def __init__(self, binary: str, folder: str) -> None:
        self.binary, self.dir = binary, Path(folder)
        self.nodes: list[Node] = []
        self.failures: list[str] = []
        self.longest: Any = multiprocessing.Value("d", 0, lock=False)
        self.children: list[multiprocessing.process.BaseProcess] = []
        self.began = time.time()

    def up(
        self,
        count: int,
        memory_mb: int,
        disk_mb: int = 256,
        settings: str = "",
        confirmations: int = 2,
        trusted: int = 0,
    ) -> list[Node]:
        for _ in range(count):
            self.nodes.append(Node(self, memory_mb, disk_mb, CORES[1:] if self.nodes else CORES[:1]))
        keys = json.dumps([node.key for node in self.nodes])
        listed = json.dumps([f"{node.key}@{node.address}" for node in self.nodes[count - trusted :]])
        (self.dir / "network.toml").write_text(
            f'name = "limits"\nconfirmations = {confirmations}\nproducers = {keys}\nvoters = {keys}\n'
            f"trusted = {listed}\nbootstrap = {json.dumps([node.address for node in self.nodes[:3]])}\n{settings}\n"
        )
        for node in self.nodes:
            node.start()
        assert all(node.ready(60) for node in self.nodes), "the network is not ready"
        self.fork(probe, self.nodes[0], self.longest)
        return self.nodes

    def fork(self, work: Callable[..., None], *args: object) -> None:
        child = multiprocessing.get_context("fork").Process(target=work, args=args, daemon=True)
        child.start()
        self.children.append(child)

    def say(self, *words: object) -> None:
        print(f"{time.time() - self.began:6.1f}", *words, flush=True)

    def check(self, right: bool, what: str, quiet: bool = False) -> bool:
        if not right:
            self.failures.append(what)
        if not right or not quiet:
            self.say("ok  " if right else "FAIL", what)
        return right

    def phase(self, name: str) -> None:
        """Ends a part of a run, and checks the longest wait for the subject's event loop in it."""
        time.sleep(0.3)
        longest, self.longest.value = self.longest.value, 0
        self.check(longest <= LONGEST_STALL, f"{name}: the loop took up to {longest:.2f} s to answer")

    def refused(self, what: str, status: int, call: Callable[..., Answer], *args: object) -> None:
        began = time.time()
        got, answer = call(*args)
        took = time.time() - began
        self.check(got == status and took < QUICK, f"{what}: {got} in {took:.2f} s, want {status}: {str(answer)[:200]}")

    def down(self) -> None:
        for child in self.children:
            child.kill()
        for node in self.nodes:
            node.kill()
            if keep := os.environ.get("KEEP"):
                shutil.copy(node.log, keep)
            subprocess.call(["umount", "-l", node.disk])
        peaks = [node.peak_mb for node in self.nodes]
        self.check(max(peaks) <= self.nodes[0].memory_mb, f"resident peaks of {peaks} MB")
