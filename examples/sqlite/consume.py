"""Stores every block of a Larkcast node in SQLite, exactly once.

    python3 consume.py DATA_DIR blocks.db

Each block is committed in one transaction with its cursor, so after a crash of this program or of
the node the database names the exact place from which to resume. Needs only the standard library.
"""

from __future__ import annotations

import argparse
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
CREATE TABLE IF NOT EXISTS conflicts (id TEXT PRIMARY KEY, event TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS place (only INTEGER PRIMARY KEY CHECK (only = 1), cursor TEXT NOT NULL);
"""
SILENCE_S: Final = 60  # the node writes to every stream at least each 15 s
RETRY_S: Final = 0.2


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
def get(data: Path, path: str) -> Iterator[http.client.HTTPResponse]:
    with closing(Node(data)) as node:
        node.request("GET", path)
        answer = node.getresponse()
        if answer.status == http.HTTPStatus.SERVICE_UNAVAILABLE:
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


def consume(data: Path, db: sqlite3.Connection) -> None:
    """Stores blocks until the stream ends."""
    (after,) = db.execute("SELECT cursor FROM place").fetchone() or ("",)
    with get(data, f"/v1/events/blocks?after={after}") as stream:
        for kind, event in events(stream):
            if kind == "gap":
                raise Refused(f"blocks {event['first']} to {event['last']} of {event['producer']} are gone")
            with db:  # the event's effects and its cursor: both or neither
                if kind == "block":
                    store_block(data, db, event["producer"], event["seq"], event["hash"])
                elif kind == "conflict":
                    db.execute("REPLACE INTO conflicts VALUES (?, ?)", (event["id"], json.dumps(event)))
                db.execute("REPLACE INTO place VALUES (1, ?)", (event["cursor"],))
            if kind == "block":
                print(event["producer"], event["seq"], flush=True)


def store_block(data: Path, db: sqlite3.Connection, producer: str, seq: int, digest: str) -> None:
    with get(data, f"/v1/blocks/{producer}/{seq}?hash={digest}") as answer:
        body = answer.read()
    if hashlib.sha256(body).hexdigest() != digest:
        raise Refused(f"block {seq} of {producer} does not have its hash")
    db.execute("INSERT INTO blocks VALUES (?, ?, ?, ?)", (producer, seq, digest, body))


def main() -> None:
    parser = argparse.ArgumentParser(description="Stores every block of a Larkcast node in SQLite.")
    parser.add_argument("data", type=Path, help="the node's data folder")
    parser.add_argument("database", type=Path, help="the SQLite file, created if need be")
    arguments = parser.parse_args()
    with closing(sqlite3.connect(arguments.database)) as db:
        db.executescript(SCHEMA)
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
