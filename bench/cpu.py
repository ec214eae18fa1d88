#!/usr/bin/env python3
"""Prints the processor time for a node and block of one or more builds, in alternating runs. Linux only.

Each BUILD is a folder that holds `larkcast` and `larklab`. There are two measurements:

  node  `larkcast node` processes on loopback, told the rates of larkspur's links. A 1.5 MB block comes every 3 s,
        and every node has a reader of its block events and of its votes. The voters take turns to cast a batch
        every 10 ms. Only the nodes' own time counts, and the figure is their mean. The voters, which also sign and
        serve the casts, and the other nodes are then given apart.
  lab   `larklab run scenarios/larkspur.toml`, where a node's time includes its shaper and serving each block's body.

The summary compares each build with the first, round by round. A run that misses a block, or in which a reader gets
under 99.9% of the votes on offer, is marked, and the exit status is then 1.

Prefix the command with `taskset -c 0,1` to see what a two-core machine does.
"""

from __future__ import annotations

import argparse
import base64
import ctypes
import http.client
import itertools
import json
import os
import selectors
import socket
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

# Twenty links in larkspur's shares, as Mbit/s up and down.
CLOUD, VPS, FIBRE, CABLE, DSL = (1000, 1000), (250, 250), (100, 300), (20, 100), (10, 50)
LINKS = [CLOUD, CABLE, FIBRE, VPS, CABLE, FIBRE, DSL, CABLE] * 2 + [CLOUD, CABLE, FIBRE, VPS]
SLOT, BLOCK, VOTE, CAST_EVERY, WARM_SLOTS = 3.0, 1_500_000, 128, 0.01, 2
# How long the last votes may take to arrive, and the share of all votes that must.
VOTE_WINDOW, ENOUGH_VOTES = 5.0, 0.999
# The most votes in one request, which keeps it within the API's limit after a stall. The rest count as lost.
LARGEST_CAST = 20_000


def until(test: Callable[[], bool], what: str) -> None:
    deadline = time.monotonic() + 60
    while not test():
        if time.monotonic() > deadline:
            raise SystemExit(f"after a minute, still not true: {what}")
        time.sleep(0.1)


class Node:
    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder, self.port = program, folder, socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.port.bind(("127.0.0.1", 0))  # and held until the node starts
        self.address = f"127.0.0.1:{self.port.getsockname()[1]}"
        self.key = subprocess.check_output([program, "init", "--data", folder], text=True).strip()

    def start(self, network: Path, link: tuple[int, int], stack: ExitStack) -> None:
        flags = f"--listen {self.address} --up-mbit {link[0]} --down-mbit {link[1]} --log-level error --pprof".split()
        self.port.close()
        self.process = subprocess.Popen([self.program, "node", "--data", self.folder, "--network", network, *flags])
        stack.callback(self.process.wait)
        stack.callback(self.process.kill)

    def connect(self) -> http.client.HTTPConnection:
        connection = http.client.HTTPConnection("node")
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.connect(str(self.folder / "api.sock"))
        return connection

    def status(self) -> Any:
        try:
            return call(self.connect(), "GET", "/v1/status")
        except OSError:
            return {"ready": False}

    def cpu(self) -> float:
        clock = ctypes.c_int()
        ctypes.CDLL(None).clock_getcpuclockid(self.process.pid, ctypes.byref(clock))
        return time.clock_gettime(clock.value)

    def peak_mb(self) -> float:
        return int(Path(f"/proc/{self.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1024


def call(connection: http.client.HTTPConnection, method: str, path: str, body: bytes | None = None) -> Any:
    connection.request(method, path, body)
    answer = connection.getresponse()
    text = answer.read()
    if answer.status >= 300:
        raise SystemExit(f"{method} {path}: {answer.status} {text!r}")
    return json.loads(text)


class Application:
    """Reads the events of every node, and casts the votes."""

    def __init__(self, nodes: list[Node], stack: ExitStack) -> None:
        self.offered = 0
        self.read = dict.fromkeys(nodes, 0)  # votes
        self.streams = stack.enter_context(selectors.DefaultSelector())
        for node, kind in itertools.product(nodes, ["blocks", "votes"]):
            connection = node.connect()
            stack.callback(connection.close)
            connection.request("GET", f"/v1/events/{kind}")
            connection.sock.recv(1, socket.MSG_PEEK)  # from now on the stream misses nothing
            self.streams.register(connection.sock, selectors.EVENT_READ, (node, kind, connection.sock))

    def read_streams(self, stop: threading.Event) -> None:
        while not stop.is_set():
            for ready, _ in self.streams.select(0.1):
                node, kind, stream = ready.data
                text = stream.recv(1 << 20)
                if kind == "votes":
                    self.read[node] += text.count(b"{")  # one in each event, wherever the text is cut

    def cast_votes(self, voters: list[Node], rate: int, stop: threading.Event) -> None:
        began = time.monotonic()
        for connection in itertools.cycle([node.connect() for node in voters]):
            if stop.wait(CAST_EVERY):
                return
            due = int((time.monotonic() - began) * rate) - self.offered
            if due > 0:
                self.offered += due  # before the call, so that refused votes count as lost
                votes = [base64.b64encode(os.urandom(VOTE)).decode() for _ in range(min(due, LARGEST_CAST))]
                connection.request("POST", "/v1/votes/batch", json.dumps({"votes": votes}).encode())
                connection.getresponse().read()

    def least_share(self) -> float:
        """Waits for the last votes, and returns the share of all that the worst reader got."""
        deadline = time.monotonic() + VOTE_WINDOW
        while min(self.read.values()) < self.offered and time.monotonic() < deadline:
            time.sleep(0.1)
        return min(self.read.values()) / self.offered if self.offered else 1.0


@contextmanager
def running(work: Callable[[threading.Event], None]) -> Iterator[None]:
    stop = threading.Event()
    with ThreadPoolExecutor() as pool:
        result = pool.submit(work, stop)
        try:
            yield
        finally:
            stop.set()
        result.result()


def measure_nodes(build: Path, rate: int, args: argparse.Namespace) -> dict[str, float]:
    count, blocks = args.nodes, args.blocks
    with ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="larkcast-cpu-")))
        nodes = [Node(build / "larkcast", scratch / str(i)) for i in range(count)]
        links, network = list(itertools.islice(itertools.cycle(LINKS), count)), scratch / "network.toml"
        producers = [node for node, link in zip(nodes, links) if link in (CLOUD, VPS)]
        voters = nodes[1 :: args.one_voter_in]
        lists = {"producers": [n.key for n in producers], "voters": [n.key for n in voters]}
        settings = {"name": "cpu", "bootstrap": [nodes[0].address], **lists}
        network.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
        for node, link in zip(nodes, links):
            node.start(network, link, stack)
        until(lambda: all(node.status()["ready"] for node in nodes), "every node is ready")
        application = Application(nodes, stack)
        stack.enter_context(running(application.read_streams))

        def play(slots: int) -> None:
            for producer in itertools.islice(itertools.cycle(producers), slots):
                end = time.monotonic() + SLOT
                call(producer.connect(), "POST", "/v1/blocks", os.urandom(BLOCK))
                time.sleep(max(0, end - time.monotonic()))

        with running(lambda stop: application.cast_votes(voters, rate, stop)):
            play(WARM_SLOTS)
            before = {node: node.cpu() for node in nodes}
            play(blocks)
            cpu_ms = {node: 1000 * (node.cpu() - before[node]) / blocks for node in nodes}
        votes_read = application.least_share()
        held = [sum(head["seq"] for head in node.status()["heads"]) for node in nodes]
        return {
            "cpu_ms": statistics.mean(cpu_ms.values()),
            "median_node_ms": statistics.median(cpu_ms.values()),
            "voters_ms": statistics.mean(cpu_ms[node] for node in voters),
            "others_ms": statistics.mean(cpu_ms[node] for node in nodes if node not in voters),
            "peak_mb": max(node.peak_mb() for node in nodes),
            "missed": sum(WARM_SLOTS + blocks - n for n in held),
            "votes_read": votes_read,
        }


def measure_lab(build: Path, rate: int, args: argparse.Namespace) -> dict[str, float]:
    count, blocks = args.nodes, args.blocks
    scenario = Path(__file__).resolve().parent.parent / "scenarios" / "larkspur.toml"
    flags = f"--json --nodes {count} --set votes.rate={rate} --set duration={blocks * SLOT}s --set warmup=6s".split()
    done = subprocess.run([build / "larklab", "run", scenario, *flags], capture_output=True, text=True)
    if done.returncode > 1:
        raise SystemExit(done.stderr)
    report = json.loads(done.stdout)
    return {
        "cpu_ms": report["cost"]["cpu_ms_per_node_block"],
        "peak_mb": report["cost"]["rss_mb_p95"],
        "missed": report["missed"],
        "votes_read": report["votes"]["accepted"] * report["votes"]["worst_node"] if rate else 1.0,
        "p95_s": report["latency_s"]["p95"] or float("inf"),
        "violations": len(report["violations"]),
    }


def sound(figures: dict[str, float]) -> bool:
    return figures["missed"] == 0 and figures["votes_read"] >= ENOUGH_VOTES


def summary(runs: list[dict[str, float]], first: list[dict[str, float]]) -> str:
    def compared(figure: str) -> str:
        ratios = [run[figure] / other[figure] for run, other in zip(runs, first)]
        median = statistics.median(run[figure] for run in runs)
        return f"{median:6.1f} ms a slot, ratio {statistics.median(ratios):.2f} (worst {max(ratios):.2f})"

    kinds = [kind for kind in ["voters", "others"] if f"{kind}_ms" in runs[0]]
    return (
        f"{compared('cpu_ms')},"
        f" peak {max(run['peak_mb'] for run in runs):3.0f} MB,"
        f" {min(run['votes_read'] for run in runs):.2%} of votes at the worst reader,"
        f" {sum(run['missed'] for run in runs):.0f} blocks missed"
        f"{'' if all(map(sound, runs)) else '  NOT SOUND'}"
    ) + "".join(f"\n{kind:>18}: {compared(f'{kind}_ms')}" for kind in kinds)


def main() -> None:
    measures = {"node": measure_nodes, "lab": measure_lab}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("builds", metavar="BUILD", type=Path, nargs="+")
    parser.add_argument("--what", choices=measures, nargs="+", default=list(measures))
    parser.add_argument("--votes", type=int, nargs="+", default=[0, 500, 5000], help="a second (default: 0 500 5000)")
    parser.add_argument("--one-voter-in", type=int, default=10, metavar="NODES", help="for `node` (default: 10)")
    parser.add_argument("--nodes", type=int, default=20)
    parser.add_argument("--blocks", type=int, default=10)
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    os.environ["LARKCAST_PORT_MAPPING"] = "false"
    lines, all_sound = [], True
    for what, rate in itertools.product(args.what, args.votes):
        runs: dict[Path, list[dict[str, float]]] = {build: [] for build in args.builds}
        for _, build in itertools.product(range(args.rounds), args.builds):
            figures = measures[what](build.resolve(), rate, args)
            runs[build].append(figures)
            all_sound = all_sound and sound(figures)
            print(
                f"{what} votes={rate} {build}", *(f"{name}={value:.4g}" for name, value in figures.items()), flush=True
            )
        for build in args.builds:
            lines += [str(build), f"{what:4} {rate:5} votes/s: {summary(runs[build], runs[args.builds[0]])}"]
    print("", *lines, sep="\n")
    raise SystemExit(0 if all_sound else 1)


if __name__ == "__main__":
    main()
