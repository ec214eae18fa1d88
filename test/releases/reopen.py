"""Makes data folders with an earlier release, and opens them with today's command.

    unshare --map-root-user --net --pid --fork --kill-child python3 test/releases/reopen.py OLD NEW

Eight real nodes save the blocks of three keys. One key is on two nodes, which a partition makes fork.
Every prefix of every node's stream is a reader, which has to resume exactly after the upgrade.
See docs/contributing/tests.md.
"""

from __future__ import annotations

import hashlib
import http.client
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import closing, suppress
from typing import Any, Callable

Event = dict[str, Any]
Block = tuple[str, int, str]  # producer, number and hash

ORIGIN = "c1_____w"
NODES = range(8)
TWINS = (2, 6)  # have one key, and are on either side of the partition
FAR_SIDE = "10.44.4.2, 10.44.5.2, 10.44.6.2, 10.44.7.2"

bodies: dict[Block, bytes] = {}
counts: Counter[str] = Counter()


def run(*words: str) -> str:
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def expect(what: str, holds: bool, detail: object) -> None:
    counts[what] += 1
    if not holds:
        sys.exit(f"{what}: {detail}. The folders are in {os.getcwd()}")


def wait_until(what: str, done: Callable[[], bool]) -> None:
    end = time.monotonic() + 60
    while not done():
        if time.monotonic() > end:
            sys.exit(f"gave up waiting until {what}")
        time.sleep(0.1)


def block_of(event: Event) -> Block:
    return event["producer"], event["seq"], event["hash"]


def position_of(event: Event) -> Event:
    """The first three releases gave no lineage. The changelog says what stands in for it."""
    return {
        "lineage": "skip",
        **{name: event[name] for name in ("producer", "seq", "hash", "lineage") if name in event},
    }


def delivers(event: Event) -> bool:
    return event["event"] in ("block", "sibling")


class Node:
    def __init__(self, index: int) -> None:
        self.folder, self.address = f"n{index}", f"10.44.{index}.2"
        self.stream: list[Event] = []  # what the earlier release has delivered
        self.held: set[Block] = set()
        self.consumers: dict[str, list[Event]] = {}  # what each has acknowledged

    def start(self, command: str) -> None:
        flags = ["--data", self.folder, "--network", "network.toml", "--listen", self.address + ":7400"]
        with open(self.folder + ".log", "a") as log:
            self.process = subprocess.Popen([command, "node", *flags], stderr=log)
        wait_until(f"{self.folder} answers", lambda: self.call("GET", "/v1/status")[0] == 200)

    def connect(self) -> http.client.HTTPConnection:
        api = http.client.HTTPConnection("node")
        api.sock = socket.socket(socket.AF_UNIX)
        api.sock.settimeout(40)
        api.sock.connect(self.folder + "/api.sock")
        return api

    def call(self, method: str, path: str, body: bytes | None = None) -> tuple[int, bytes]:
        with suppress(OSError), closing(self.connect()) as api:
            api.request(method, path, body)
            answer = api.getresponse()
            return answer.status, answer.read()
        return 0, b""

    def ready(self) -> bool:
        return self.call("GET", "/readyz")[0] == 200

    def fetch(self, block: Block) -> bytes:
        return self.call("GET", "/v1/blocks/{}/{}?hash={}".format(*block))[1]

    def events(self, query: str, place: object = None) -> Iterator[Event]:
        with suppress(OSError, http.client.HTTPException), closing(self.connect()) as api:
            api.request("POST" if place else "GET", "/v1/events/blocks" + query, json.dumps(place) if place else None)
            answer = api.getresponse()
            if answer.status != 200:
                yield {"event": "refused", "error": answer.read()}
            for line in answer:
                if line.startswith(b"event: "):
                    name = line[7:].strip().decode()
                elif line.startswith(b"data: "):
                    yield {"event": name, **json.loads(line[6:])}

    def follow(self) -> None:
        for event in self.events("?after=" + ORIGIN):
            self.stream.append(event)

    def publish(self, seq: int, size: int = 0) -> Block:
        body = random.randbytes(size or int(200_000 ** random.random()) + 8)
        answer = b""

        def confirmed() -> bool:
            nonlocal answer
            status, answer = self.call("POST", f"/v1/blocks?seq={seq}&wait=5s", body)
            return status == 200

        wait_until(f"{self.folder} confirms block {seq}", confirmed)
        block = json.loads(answer)["producer"], seq, hashlib.sha256(body).hexdigest()
        bodies[block] = body
        return block


def cut(match: str) -> None:
    run("nft", f"table ip cut {{ chain input {{ type filter hook input priority 0; {match}; }}; }}")


def heal() -> None:
    run("nft", "delete table ip cut")


def start_all(nodes: list[Node], command: str) -> None:
    for node in nodes:
        node.start(command)


def make_folders(old: str) -> list[Node]:
    """Runs the earlier release, and notes what each node holds and has delivered."""
    nodes = [Node(i) for i in NODES]
    run("ip", "link", "set", "lo", "up")
    keys = []
    for i, node in enumerate(nodes):
        run("ip", "addr", "add", node.address + "/32", "dev", "lo")
        if i == TWINS[1]:
            shutil.copytree(nodes[TWINS[0]].folder, node.folder)
        keys.append(run(old, "init", "--data", node.folder))
    with open("network.toml", "w") as file:
        peers = [nodes[i].address + ":7400" for i in (0, 1, 3, 4, 5, 7)]
        file.write(f'name = "old"\nbeta = 2\nproducers = {json.dumps(keys[:3])}\nbootstrap = {json.dumps(peers)}\n')
    start_all(nodes, old)
    wait_until("all are ready", lambda: all(node.ready() for node in nodes))
    for node in nodes:
        threading.Thread(target=node.follow, daemon=True).start()

    def delivered(by: list[Node], *blocks: Block) -> None:
        wait_until(f"{blocks} arrive", lambda: all({*blocks} <= {*taken_by(node.stream)} for node in by))

    near, far = (nodes[i] for i in TWINS)
    for seq, size in enumerate([1, 1_500_000, 16 << 20] + [0] * 27, 1):
        last = [nodes[0].publish(seq, size)]
        if seq <= 4:
            last += [nodes[1].publish(seq), near.publish(seq)]
            delivered(nodes, *last)
    cut("ip saddr { S } ip daddr != { S } drop; ip daddr { S } ip saddr != { S } drop".replace("S", FAR_SIDE))
    delivered(nodes[:4], [near.publish(seq) for seq in (5, 6)][-1], nodes[1].publish(5))
    delivered(nodes[4:], [far.publish(seq) for seq in (5, 6, 7)][-1])
    heal()
    delivered(nodes, *[far.publish(seq) for seq in (8, 9)], nodes[0].publish(31), nodes[1].publish(6))
    time.sleep(5)  # for the siblings

    for i, node in enumerate(nodes):
        node.held = {block for block, body in bodies.items() if node.fetch(block) == body}
        for name in "abcd":
            read = random.choice(list(readers(node)))
            cursor, path = read[-1]["cursor"], "/v1/consumers/" + name
            created = node.call("PUT", path + "?after=" + (cursor if name < "c" else ORIGIN))
            acked = node.call("POST", path + "/ack", json.dumps({"cursor": cursor}).encode())
            assert created[0] < 300 and acked[0] < 300, (created, acked)
            node.consumers[name] = read
        counts["siblings that were held"] += len(node.held) - len({block[:2] for block in node.held})
        node.process.kill() if i % 2 else node.process.terminate()
        node.process.wait()
    return nodes


def taken_by(events: list[Event]) -> list[Block]:
    return [block_of(event) for event in events if delivers(event)]


def readers(node: Node) -> Iterator[list[Event]]:
    return (node.stream[: i + 1] for i, event in enumerate(node.stream) if delivers(event))


def check_resumed(what: str, read: list[Event], events: Iterator[Event], owed: set[Block], forked: str) -> None:
    """Checks that a reader gets the rest in order. Only blocks of the forked key may repeat, and only marked."""
    had = set(taken_by(read))
    highest = {producer: seq for producer, seq, _ in sorted(had)}
    ends = {block for block in owed if block[1] == max(seq for key, seq, _ in owed if key == block[0])}
    wrong: list[object] = []
    for event in events:
        if event["event"] in ("gap", "refused"):
            wrong.append(event)
        if not delivers(event):
            continue
        producer, seq, _ = block = block_of(event)
        if event["event"] == "block":
            if seq != highest.get(producer, 0) + 1:
                wrong.append(("out of order", block))
            highest[producer] = seq
        elif producer != forked or block in had and not event.get("possible"):
            wrong.append(("repeated", block))
        counts["marked repeats"] += block in had
        had.add(block)
        if ends <= had:
            break
    expect(what, not wrong and had >= owed, f"after {taken_by(read)[-1]}: {wrong}, and it lacks {sorted(owed - had)}")


def check_alone(nodes: list[Node], new: str) -> None:
    """Opens a copy of each folder with no peer in reach, so that nothing can be fetched again."""
    for node in nodes:
        run("cp", "-a", node.folder, node.folder + ".kept")
    cut("drop")
    start_all(nodes, new)
    for node in nodes:
        for block in node.held:
            expect("bodies, alone", node.fetch(block) == bodies[block], (node.folder, block))
        names = {consumer["name"] for consumer in json.loads(node.call("GET", "/v1/consumers")[1])["consumers"]}
        expect("lists of consumers", names == set(node.consumers), (node.folder, names))
        notes = [note["code"] for note in json.loads(node.call("GET", "/v1/status")[1])["notes"]]
        expect("undamaged folders", "damaged_file" not in notes, node.folder)
        node.process.kill()
        node.process.wait()
        shutil.rmtree(node.folder)
        os.rename(node.folder + ".kept", node.folder)
    heal()


def check_together(nodes: list[Node], new: str) -> None:
    """Upgrades the network, goes on with each key, and resumes each reader on its own node and on another."""
    start_all(nodes, new)
    wait_until("all are ready again", lambda: all(node.ready() for node in nodes))
    owed = set().union(*(node.held for node in nodes))
    counts["confirmed blocks that the earlier release had lost"] = len(bodies) - len(owed)
    last = [nodes[0].publish(32), nodes[1].publish(7), nodes[TWINS[1]].publish(10)]
    owed, forked = owed | {*last}, last[-1][0]
    time.sleep(10)  # as promised
    for node in nodes:
        for block in owed:
            expect("bodies, together", node.fetch(block) == bodies[block], (node.folder, block))
        for name, read in node.consumers.items():
            check_resumed("consumers", read, node.events("?consumer=" + name), owed, forked)
        for read in readers(node):
            place = {"positions": [*{e["producer"]: position_of(e) for e in read if delivers(e)}.values()]}
            for at in (node, random.choice(nodes)):
                check_resumed("cursors", read, at.events("?after=" + read[-1]["cursor"]), owed, forked)
                check_resumed("positions", read, at.events("", place), owed, forked)
    for node in nodes:
        node.process.terminate()
        with open(node.folder + ".log") as log:
            expect("clean ends", node.process.wait() == 0 and "level=ERROR" not in log.read(), node.folder)


def main() -> None:
    if len(sys.argv) != 3 or os.getpid() != 1:
        sys.exit(__doc__)
    old, new = map(os.path.abspath, sys.argv[1:])
    folder = tempfile.mkdtemp(prefix="reopen-")
    os.chdir(folder)
    nodes = make_folders(old)
    check_alone(nodes, new)
    check_together(nodes, new)
    print(json.dumps(counts))
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
