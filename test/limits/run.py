#!/usr/bin/env python3
"""Runs each stated limit at its full size, with faults at the peak. It needs root, and three cores or more.

    test/limits/run.py LARKCAST [LIMIT...]

The subject has one core, the memory that docs/operations.md allows, and a disk that is then filled.
KEEP=DIR saves the nodes' logs.
"""

from __future__ import annotations

import base64
import collections
import itertools
import os
import signal
import sys
import tempfile
import threading
import time
from typing import Any, Callable

from rig import MIB, Answer, Connection, Node, Rig, random_keys, spawn, until

BASE_MB = 512

Call = Callable[[Connection], Answer]


class Load:
    """Repeats a call in some threads, each at a rate, and counts the statuses."""

    def __init__(self, node: Node, call: Call, threads: int = 1, rate: float = float("inf")) -> None:
        self.statuses: collections.Counter[int] = collections.Counter()
        self.over = threading.Event()
        self.threads = [spawn(self.repeat, Connection(node), call, rate) for _ in range(threads)]

    def repeat(self, connection: Connection, call: Call, rate: float) -> None:
        while not self.over.is_set():
            began = time.time()
            status, _ = call(connection)
            self.statuses[status] += 1
            time.sleep(max(0.1 if status in (0, 429, 503, 507) else 0, began + 1 / rate - time.time()))

    def stop(self) -> dict[int, int]:
        self.over.set()
        for thread in self.threads:
            thread.join()
        return dict(self.statuses)


class Chain(Load):
    """Publishes a node's blocks, and remembers those that were confirmed."""

    def __init__(self, node: Node, size: int = 100, threads: int = 1, rate: float = 5, wait: str = "30s") -> None:
        self.confirmed: set[tuple[int, str]] = set()
        self.key, ids, body = node.key, itertools.count(), os.urandom(size)
        run = os.urandom(4).hex()

        def publish(connection: Connection) -> Answer:
            status, answer = connection.call("POST", f"/v1/blocks?request={run}-{next(ids)}&wait={wait}", body)
            if status == 200:
                self.confirmed.add((answer["seq"], answer["hash"]))
            return status, answer

        super().__init__(node, publish, threads, rate)

    def verify(self, rig: Rig) -> None:
        """Stops, and checks that every node streams every confirmed block, in order."""
        rig.say("publishes:", self.stop())
        for node in rig.nodes:
            lacking, last = set(self.confirmed), 0
            for kind, event in node.events("/v1/events/blocks", {"positions": []}):
                if kind == "block" and event["producer"] == self.key:
                    rig.check(event["seq"] == last + 1, f"block {event['seq']} follows {last}", quiet=True)
                    last = event["seq"]
                    lacking.discard((last, event["hash"]))
                if not lacking:
                    break
            rig.check(not lacking, f"{node.log.stem} lacks {len(lacking)} confirmed blocks", quiet=True)


def faults(rig: Rig, *refused_when_full: tuple[str, str, Any]) -> None:
    """Kills the subject, pauses it, and fills its disk, while the load goes on."""
    subject = rig.nodes[0]
    rig.phase("at the limit")
    rig.say("ready", subject.restart(), "s after a kill")
    time.sleep(5)
    rig.phase("after a kill")
    subject.signal(signal.SIGSTOP)
    time.sleep(4)
    subject.signal(signal.SIGCONT)
    subject.call("GET", "/readyz")
    time.sleep(0.1)
    rig.longest.value = 0
    rig.check(subject.ready(30), "ready after a pause")
    time.sleep(3)
    rig.phase("after a pause")
    with subject.full_disk():
        rig.refused("a publish on a full disk", 507, subject.publish, os.urandom(100_000), "request=full")
        for call in refused_when_full:
            rig.refused(f"{call[1]} on a full disk", 507, subject.call, *call)
        time.sleep(12)
        subject.kill()
        subject.start()
        rig.check(until(lambda: subject.call("GET", "/v1/status")[0] == 200, 60), "starts on a full disk")
        time.sleep(5)
        rig.phase("on a full disk")
    began = time.time()
    rig.check(subject.ready(60), "ready once there is room")
    rig.say(f"after {time.time() - began:.1f} s")
    time.sleep(3)
    rig.phase("with room again")


def set_members(rig: Rig, name: str, members: dict[str, Any]) -> None:
    began = time.time()
    status, answer = rig.nodes[0].call("PUT", "/v1/members", members)
    rig.check(status == 204, f"{name}: {status} in {time.time() - began:.1f} s {answer or ''}")
    time.sleep(2)
    rig.phase(name)


def listing(rig: Rig, count: int = 0) -> dict[str, Any]:
    """Returns members with the nodes' keys, filled up with new ones."""
    keys = [node.key for node in rig.nodes]
    keys += random_keys(max(0, count - len(keys)))
    return {"producers": keys, "voters": keys}


def members(rig: Rig) -> None:
    """200,000 producers and voters, all of which are replaced until there are 600,000 former keys."""
    subject, other, _ = rig.up(3, BASE_MB, 512)
    chain = Chain(other)
    for number in range(1, 6):
        set_members(rig, f"change {number}", last := listing(rig, 200_000))
    set_members(rig, "a change of one key", {**last, "producers": last["producers"][:-1]})
    rig.check(subject.call("GET", "/v1/members")[0] == subject.call("GET", "/v1/status")[0] == 200, "reads")
    rig.refused("200,001 keys", 413, subject.call, "PUT", "/v1/members", listing(rig, 200_001))
    rig.refused("over 32 MiB", 413, subject.call, "PUT", "/v1/members", b" " * (33 * MIB))
    faults(rig, ("PUT", "/v1/members", listing(rig)))
    chain.verify(rig)


def retire(rig: Rig, sealed: int) -> None:
    _, other, _ = rig.up(3, BASE_MB, 512)
    chain, keys = Chain(other), random_keys(140_000)
    ends = [{"key": k, "seq": 9, "hash": k, "lineage": k[:16], "sealed": i < sealed} for i, k in enumerate(keys)]
    set_members(rig, "the entries", {**listing(rig), "retired": ends})
    faults(rig)
    set_members(rig, "their withdrawal", {**listing(rig), "retired": []})
    chain.verify(rig)


def retired(rig: Rig) -> None:
    """As many retired entries as fit in a request."""
    retire(rig, 0)


def sealed(rig: Rig) -> None:
    """The same, half of them sealed. It fails: see docs/known-issues.md."""
    retire(rig, 70_000)


def wide(rig: Rig) -> None:
    """Blocks of 32 MiB at one key's rate of 32 MiB a second, with the most parity."""
    subject, other, _ = rig.up(3, BASE_MB + 1024, 3072, "max_block_bytes = 33554432\nbeta = 8")
    rig.refused("a block over the limit", 413, subject.publish, bytes(32 * MIB + 1))
    rig.refused("an empty block", 400, subject.publish, b"")
    small, large = Chain(other), Chain(subject, 32 * MIB, rate=1)
    time.sleep(10)
    faults(rig)
    large.verify(rig)
    small.verify(rig)


def rate(rig: Rig) -> None:
    """Each of three keys offers more than its 100 blocks a second."""
    chains = [Chain(node, 1, threads=8, rate=25) for node in rig.up(3, BASE_MB)]
    time.sleep(15)
    faults(rig)
    for chain in chains:
        chain.verify(rig)


def uploads(rig: Rig) -> None:
    """300 callers with blocks of 16 MiB, far beyond the 64 MiB that may wait."""
    subject, *_ = rig.up(3, BASE_MB, 2560)
    chain = Chain(subject, 16 * MIB, threads=300, rate=0.5)
    time.sleep(10)
    faults(rig)
    chain.verify(rig)


def pending(rig: Rig) -> None:
    """4,096 pending blocks and 1,024 connections, while two of three trusted nodes are down."""
    subject, other, *trusted = rig.up(
        5, BASE_MB, settings="[limits]\nblocks_per_second = 2000", confirmations=3, trusted=3
    )
    for node in trusted[:2]:
        node.kill()
    chain = Chain(subject, threads=8, rate=100, wait="0")
    until(lambda: chain.statuses[504] >= 4096, 60)
    chain.stop()
    rig.refused("pending block 4,097", 429, subject.publish, b"more", "wait=0")
    _, body = subject.call("GET", f"/v1/blocks/{subject.key}/4096")
    waiting = Load(subject, lambda c: c.call("POST", "/v1/blocks?seq=4096&wait=4s", body), threads=1000, rate=0.25)
    time.sleep(10)
    idle = [Connection(subject) for _ in range(30)]
    rig.check(429 in [c.call("GET", "/readyz")[0] for c in idle], "connection 1,025 gets 429")
    for connection in idle:
        connection.close()
    rig.phase("with all connections")
    rig.say("ready", subject.restart(), "s after a kill, without trusted nodes")
    for node in trusted[:2]:
        node.start()
    rig.check(until(lambda: waiting.statuses[200], 30), "confirmed once they are back")
    rig.say("waits:", waiting.stop())
    chain = Chain(other)
    faults(rig)
    chain.verify(rig)


def cast_and_read(rig: Rig, size: int, batch: int, batches: int, settings: str = "") -> None:
    subject, other, third = rig.up(3, BASE_MB, settings=settings)
    rig.refused("a vote over the limit", 413, subject.call, "POST", "/v1/votes", bytes(size + 1))
    rig.refused("a batch over the limit", 413, subject.call, "POST", "/v1/votes/batch", b" " * (4 * MIB + 1))

    def read() -> None:
        while True:
            collections.deque(subject.events("/v1/events/votes"), 0)
            time.sleep(0.1)

    def cast(connection: Connection) -> Answer:
        votes = [base64.b64encode(os.urandom(size)).decode() for _ in range(batch)]
        return connection.call("POST", "/v1/votes/batch", {"votes": votes})

    rig.fork(read)
    chain, voters = Chain(other), [Load(node, cast, 2, batches / 4) for node in (subject, third)]
    time.sleep(25)
    faults(rig)
    rig.say("casts:", *(voter.stop() for voter in voters))
    chain.verify(rig)


def votes(rig: Rig) -> None:
    """12,000 votes of 1 KiB a second."""
    cast_and_read(rig, 1024, 200, 60)


def large_votes(rig: Rig) -> None:
    """400 votes of 32 KiB a second."""
    cast_and_read(rig, 32 << 10, 10, 40, "max_vote_bytes = 32768")


def places(rig: Rig) -> None:
    """64 consumers, one of them with a position for each of 200,000 producers, and 4,096 bans."""
    subject, other, _ = rig.up(3, BASE_MB, 1024)
    chain = Chain(other)

    too_many = {"positions": [{"producer": key, "seq": 0} for key in random_keys(400_001)]}
    rig.refused("400,001 positions", 413, subject.call, "PUT", "/v1/consumers/large", too_many)
    rig.refused("over 64 MiB", 413, subject.call, "PUT", "/v1/consumers/large", b" " * (65 * MIB))
    own, keys = [node.key for node in rig.nodes], random_keys(199_997)
    rig.check(
        subject.call("PUT", "/v1/members", {"producers": own + keys, "voters": own})[0] == 204, "200,000 producers"
    )
    large = {"positions": [{"producer": k, "seq": 1, "hash": k, "lineage": "skip"} for k in keys]}
    status, answer = subject.call("PUT", "/v1/consumers/large", large)
    rig.check(status == 200, f"a consumer of them all: {status} {str(answer)[:100]}")
    rig.phase("a large consumer")
    first = next(subject.events("/v1/events/blocks", large), (0, None))
    rig.check(first[0] == "block", f"a stream of them all: {str(first)[:200]}")
    rig.phase("a large stream")
    rig.check({subject.call("PUT", f"/v1/consumers/c{i}")[0] for i in range(63)} == {200}, "64 consumers")
    rig.refused("consumer 65", 400, subject.call, "PUT", "/v1/consumers/more")
    rig.check({subject.call("PUT", f"/v1/bans/{key}?for=1h")[0] for key in random_keys(4096)} == {204}, "4,096 bans")
    rig.refused("ban 4,097", 429, subject.call, "PUT", f"/v1/bans/{random_keys(1)[0]}?for=1h")
    faults(rig)
    rig.check(len(subject.call("GET", "/v1/bans")[1]["bans"]) == 4096, "the bans are kept")
    rig.check(len(subject.call("GET", "/v1/consumers")[1]["consumers"]) == 64, "the consumers are kept")
    chain.verify(rig)


def topics(rig: Rig) -> None:
    """256 topics, all with posts of 128 KiB."""
    subject, other, third = rig.up(3, BASE_MB + 16 * 200)
    for node in rig.nodes:
        rig.check({node.call("PUT", f"/v1/topics/t{i}")[0] for i in range(256)} == {204}, "256 topics", quiet=True)
    rig.refused("topic 257", 400, subject.call, "PUT", "/v1/topics/more")
    rig.refused("a post over the limit", 413, subject.call, "POST", "/v1/topics/t0", bytes((128 << 10) + 1))
    names, chain = itertools.cycle(range(256)), Chain(other)
    posts = Load(third, lambda c: c.call("POST", f"/v1/topics/t{next(names)}", os.urandom(128 << 10)), 4, 50)
    time.sleep(20)
    faults(rig)
    rig.say("posts:", posts.stop())
    chain.verify(rig)


def trusted(rig: Rig) -> None:
    """16 trusted nodes, 16 confirmations, and 16 versions of one number."""
    subject, *others = rig.up(17, BASE_MB, 64, confirmations=16, trusted=16)
    statuses = [others[0].publish(b"%d" % i, "seq=1&replace=true" if i else "seq=1")[0] for i in range(16)]
    rig.check(set(statuses) == {200}, f"16 versions: {statuses}")
    rig.refused("version 17", 409, others[0].publish, b"more", "seq=1&replace=true")
    chain = Chain(subject)
    time.sleep(5)
    faults(rig)
    chain.verify(rig)


RUNS = members, retired, sealed, places, pending, rate, uploads, wide, votes, large_votes, topics, trusted
LIMITS = {run.__name__: run for run in RUNS}


def main() -> None:
    binary = os.path.abspath(sys.argv[1])
    failures: list[str] = []
    for name in sys.argv[2:] or LIMITS:
        with tempfile.TemporaryDirectory() as folder:
            rig = Rig(binary, folder)
            print(f"{name}: {LIMITS[name].__doc__}", flush=True)
            try:
                LIMITS[name](rig)
            finally:
                rig.down()
            failures += [f"{name}: {failure}" for failure in rig.failures]
    sys.exit("\n".join(failures) or 0)


if __name__ == "__main__":
    main()
