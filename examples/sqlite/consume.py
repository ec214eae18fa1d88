"""Stores every block of a Larkcast node in SQLite, exactly once.

    python3 consume.py DATA_DIR blocks.db

Each block is committed in one transaction with its producer's position, so after a crash of this
program or of the node the database names the exact place from which to resume, however many
producers there are. If a producer signs a number twice, the other version goes into `siblings`.
Needs only the standard library.
"""

from __future__ import annotations

import argparse
import gzip
import hashlib
import http.client
import json
import socket
import sqlite3
import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any, Final

SCHEMA: Final = """
CREATE TABLE IF NOT EXISTS blocks (
    producer TEXT NOT NULL, seq INTEGER NOT NULL, hash TEXT NOT NULL, body BLOB NOT NULL,
    PRIMARY KEY (producer, seq));
CREATE TABLE IF NOT EXISTS siblings (
    producer TEXT NOT NULL, seq INTEGER NOT NULL, hash TEXT NOT NULL, body BLOB NOT NULL,
    PRIMARY KEY (producer, seq, hash));
CREATE TABLE IF NOT EXISTS rejected (
    producer TEXT NOT NULL, seq INTEGER NOT NULL, hash TEXT NOT NULL, PRIMARY KEY (producer, seq, hash));
CREATE VIEW IF NOT EXISTS versions AS SELECT * FROM blocks UNION ALL SELECT * FROM siblings;
CREATE TABLE IF NOT EXISTS conflicts (id TEXT PRIMARY KEY, event TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS positions (
    producer TEXT PRIMARY KEY, seq INTEGER NOT NULL, hash TEXT NOT NULL, lineage TEXT);
CREATE TABLE IF NOT EXISTS started (only INTEGER PRIMARY KEY CHECK (only = 1));
"""
POSITION: Final = ("producer", "seq", "hash", "lineage")
SILENCE_S: Final = 60  # the node writes to every stream at least each 15 s
RETRY_S: Final = 0.2
# A block that was announced can be missing a moment later. A new stream waits for it, or names the gap.
ASK_AGAIN: Final = (
    http.HTTPStatus.SERVICE_UNAVAILABLE,
    http.HTTPStatus.TOO_MANY_REQUESTS,
    http.HTTPStatus.NOT_FOUND,
    http.HTTPStatus.GONE,
)


class Refused(Exception):
    """Trying again will not help."""


class Node(http.client.HTTPConnection):
    """A connection to the API's Unix socket."""

    def __init__(self, data: Path) -> None:
        super().__init__("larkcast")
        self.socket_path = data / "api.sock"

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(SILENCE_S)
        self.sock.connect(str(self.socket_path))


@contextmanager
def call(data: Path, path: str, body: object = None) -> Iterator[http.client.HTTPResponse]:
    with closing(Node(data)) as node:
        if body is None:
            node.request("GET", path)
        else:  # compressed, since proxies often refuse bodies over 1 MB
            node.request("POST", path, gzip.compress(json.dumps(body).encode()), {"Content-Encoding": "gzip"})
        answer = node.getresponse()
        if answer.status in ASK_AGAIN:
            raise ConnectionError(json.load(answer)["error"])
        if answer.status != http.HTTPStatus.OK:
            raise Refused(json.load(answer)["error"])
        yield answer


def events(stream: http.client.HTTPResponse) -> Iterator[tuple[str, dict[str, Any]]]:
    """Yields server-sent events. One counts only once the blank line after it has arrived."""
    fields: dict[str, str] = {}
    for line in stream:
        if line != b"\n":
            name, _, value = line.decode().partition(": ")
            fields[name] = value.rstrip("\n")
        elif "data" in fields:
            yield fields["event"], json.loads(fields["data"])
            fields = {}


def prepare(db: sqlite3.Connection) -> None:
    """Creates the tables, and adds the column for lineages to a database that has none."""
    db.executescript(SCHEMA)
    if not db.execute("SELECT 1 FROM pragma_table_info('positions') WHERE name = 'lineage'").fetchone():
        db.execute("ALTER TABLE positions ADD COLUMN lineage TEXT")


def move(db: sqlite3.Connection, position: dict[str, Any]) -> None:
    """Stores a producer's position, even if its seq is lower."""
    db.execute("REPLACE INTO positions VALUES (?, ?, ?, ?)", [position.get(field) for field in POSITION])


def place(db: sqlite3.Connection) -> dict[str, Any]:
    """Returns the positions to resume from. Before the first start event, the node chooses them."""
    if not db.execute("SELECT 1 FROM started").fetchone():
        return {}
    # A row that an earlier release gave may have no lineage.
    rows = db.execute("SELECT producer, seq, hash, coalesce(lineage, 'unknown') FROM positions")
    return {"positions": [dict(zip(POSITION, row)) for row in rows]}


def consume(data: Path, db: sqlite3.Connection) -> None:
    """Stores blocks until the stream ends."""
    with call(data, "/v1/events/blocks", place(db)) as stream:
        for kind, event in events(stream):
            if kind == "gap":
                raise Refused(
                    f"blocks {event['first']} to {event['last']} of {event['producer']} are gone. To pass them: "
                    f"REPLACE INTO positions VALUES {event['producer'], event['last'], '0' * 64, event['lineage']}"
                )
            with db:  # the event's effects and its position: both or neither
                if kind == "start":
                    db.execute("INSERT INTO started VALUES (1)")
                    for position in event["positions"]:
                        move(db, position)
                elif kind in ("block", "sibling", "rejected"):
                    store(data, db, kind, event)
                    move(db, event)
                elif kind == "conflict":
                    db.execute("REPLACE INTO conflicts VALUES (?, ?)", (event["id"], json.dumps(event)))
            if kind == "block":
                print(event["producer"], event["seq"], flush=True)


def store(data: Path, db: sqlite3.Connection, kind: str, event: dict[str, Any]) -> None:
    """Stores the block of an event. Only one that is marked as possible can have come before."""
    block = (event["producer"], event["seq"], event["hash"])
    if kind == "rejected":
        db.execute("REPLACE INTO rejected VALUES (?, ?, ?)", block)
    elif kind == "block":
        db.execute("INSERT INTO blocks VALUES (?, ?, ?, ?)", (*block, fetch(data, *block)))
    elif not (event.get("possible") and is_stored(db, block)):
        db.execute("INSERT INTO siblings VALUES (?, ?, ?, ?)", (*block, fetch(data, *block)))


def is_stored(db: sqlite3.Connection, block: tuple[str, int, str]) -> bool:
    return bool(db.execute("SELECT 1 FROM versions WHERE producer = ? AND seq = ? AND hash = ?", block).fetchone())


def fetch(data: Path, producer: str, seq: int, digest: str) -> bytes:
    with call(data, f"/v1/blocks/{producer}/{seq}?hash={digest}") as answer:
        body = answer.read()
    if hashlib.sha256(body).hexdigest() != digest:
        raise Refused(f"block {seq} of {producer} does not have its hash")
    return body


def main() -> None:
    parser = argparse.ArgumentParser(description="Stores every block of a Larkcast node in SQLite.")
    parser.add_argument("data", type=Path, help="the node's data folder")
    parser.add_argument("database", type=Path, help="the SQLite file, created if need be")
    arguments = parser.parse_args()
    with closing(sqlite3.connect(arguments.database)) as db:
        prepare(db)
        told = ""
        while True:
            try:
                consume(arguments.data, db)
            except (OSError, http.client.HTTPException) as error:
                if str(error) != told:
                    told = str(error)
                    print("waiting for the node:", told, file=sys.stderr)
            except Refused as error:
                sys.exit(str(error))
            time.sleep(RETRY_S)


if __name__ == "__main__":
    main()
