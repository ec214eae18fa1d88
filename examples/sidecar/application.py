"""Judges blocks and votes for a Larkcast node, and signs for it. See docs/sidecar.md.

    application.py key SEED           print the public key, and first make one if need be
    application.py serve SEED SOCKET  answer the node on a Unix socket

In this toy chain a block's label is its height, and a vote is "HEIGHT:CHOICE".
"""

from __future__ import annotations

import base64
import hashlib
import json
import os
import re
import socketserver
import sys
import tempfile
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from typing import Any

# The standard library has no Ed25519, so this is the arithmetic of RFC 8032. It is slow, and its
# timing leaks the key. A real signer uses a library or a hardware module.
PRIME = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, PRIME) % PRIME
BASE_X = 15112221349535400772501151409588531511454012693041857206046113283949847762202
BASE_Y = 4 * pow(5, -1, PRIME) % PRIME
SEED_SIZE = 32

Point = tuple[int, int, int]  # x, y and their common denominator


def add(left: Point, right: Point) -> Point:
    (x1, y1, z1), (x2, y2, z2) = left, right
    xx, yy, zz = x1 * x2 % PRIME, y1 * y2 % PRIME, z1 * z2 % PRIME
    twist = CURVE_D * xx * yy
    below_x, below_y = (zz * zz + twist) % PRIME, (zz * zz - twist) % PRIME
    x, y = (x1 * y2 + x2 * y1) * zz * below_y, (xx + yy) * zz * below_x
    return x % PRIME, y % PRIME, below_x * below_y % PRIME


def times_base(scalar: int) -> bytes:
    """Returns the encoding of a multiple of the base point."""
    total, power = (0, 1, 1), (BASE_X, BASE_Y, 1)
    for bit in range(scalar.bit_length()):
        if scalar >> bit & 1:
            total = add(total, power)
        power = add(power, power)
    inverse = pow(total[2], -1, PRIME)
    x, y = total[0] * inverse % PRIME, total[1] * inverse % PRIME
    return (y | (x & 1) << 255).to_bytes(32, "little")


def hash_to_scalar(data: bytes) -> int:
    return int.from_bytes(hashlib.sha512(data).digest(), "little") % ORDER


class Key:
    def __init__(self, seed: bytes) -> None:
        if len(seed) != SEED_SIZE:
            sys.exit(f"the seed has {len(seed)} bytes, and must have {SEED_SIZE}")
        digest = hashlib.sha512(seed).digest()
        self.scalar = int.from_bytes(digest[:32], "little") & (2**254 - 8) | 2**254
        self.prefix = digest[32:]
        self.public = times_base(self.scalar)

    def sign(self, message: bytes) -> bytes:
        nonce = hash_to_scalar(self.prefix + message)
        commitment = times_base(nonce)
        challenge = hash_to_scalar(commitment + self.public + message)
        return commitment + ((nonce + challenge * self.scalar) % ORDER).to_bytes(32, "little")


def judge_block(block: dict[str, Any]) -> str:
    return "accept" if re.fullmatch(r"[0-9]+", block.get("label", "")) else "reject"


def judge_vote(vote: dict[str, Any]) -> str:
    return "accept" if re.fullmatch(rb"[0-9]+:\w+", base64.b64decode(vote["data"])) else "reject"


def answer(key: Key, path: str, request: dict[str, Any]) -> dict[str, list[str]] | None:
    if path == "/v1/judge/blocks":
        return {"verdicts": [judge_block(block) for block in request["blocks"]]}
    if path == "/v1/judge/votes":
        return {"verdicts": [judge_vote(vote) for vote in request["votes"]]}
    if path == "/v1/sign" and request["key"] == key.public.hex():
        signatures = [key.sign(base64.b64decode(message)) for message in request["messages"]]
        return {"signatures": [base64.b64encode(signature).decode() for signature in signatures]}
    return None


class Server(socketserver.ThreadingUnixStreamServer):
    daemon_threads = True
    request_queue_size = 128  # the node opens many connections at once


def serve(key: Key, socket: Path) -> None:
    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"  # keeps connections open
        wbufsize = -1  # sends each answer in one write

        def do_POST(self) -> None:
            request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            reply = answer(key, self.path, request)
            body = json.dumps(reply or {"error": "no such path or key"}).encode()
            self.send_response_only(200 if reply else 404)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    socket.unlink(missing_ok=True)
    with Server(str(socket), Handler) as server:
        print("listening", flush=True)
        server.serve_forever()


def create_seed(path: Path) -> None:
    """Gives the file its name only once it is whole and synced, and never replaces another."""
    with tempfile.NamedTemporaryFile(dir=path.parent) as file:
        file.write(os.urandom(SEED_SIZE))
        file.flush()
        os.fsync(file.fileno())
        os.link(file.name, path)
    folder = os.open(path.parent, os.O_RDONLY)
    os.fsync(folder)
    os.close(folder)


def main() -> None:
    os.umask(0o077)  # whoever can open the seed or the socket can sign
    arguments = sys.argv[1:]
    if len(arguments) == 2 and arguments[0] == "key":
        seed = Path(arguments[1])
        if not seed.exists():
            create_seed(seed)
        print(Key(seed.read_bytes()).public.hex())
    elif len(arguments) == 3 and arguments[0] == "serve":
        serve(Key(Path(arguments[1]).read_bytes()), Path(arguments[2]))
    else:
        sys.exit(__doc__)


if __name__ == "__main__":
    main()
