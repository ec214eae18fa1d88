#!/usr/bin/env python3
"""Repeats the simulated tables of docs/performance.md, and prints them as Markdown.

    go build ./cmd/larklab && scripts/figures.py ./larklab out/figures --quick --jobs 3 --workers 4

Each run's report is kept in the output folder and not made again, so use a new folder for a new build.
The exit status is 1 if a run broke a promise. One seed gives one result on any machine.
"""

from __future__ import annotations

import argparse
import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

SCENARIOS = Path(__file__).resolve().parent.parent / "scenarios"
FIRST_SEED = 9401


class Row(NamedTuple):
    scenario: str
    nodes: int
    options: str = ""  # flags of larklab sim, and KEY=VALUE for --set
    seeds: int = 1
    quick: bool = False  # the first seeds of these take under an hour of CPU together


SHORT = "warmup=6s duration=15s"
STORM = "--per-machine=20 --slowdown=1.55 drain=20s"
GROUPS = "votes.rate=20000 votes.voters=0.5 votes.groups=64 votes.readers=0 votes.groups_read=2"
TABLES = {
    "calm": [
        Row("larkspur", 10000, "warmup=6s duration=12s"),
        Row("larkspur", 500, seeds=3, quick=True),
        Row("larkspur", 500, f"{GROUPS} {SHORT}"),
        Row("fast-chain", 500, "warmup=4s duration=12s", quick=True),
        Row("small-blocks", 500),
        Row("rounds", 500, seeds=3, quick=True),
        Row("rounds", 500, "rounds.size=3400"),
    ],
    "wide": [
        Row("wide-chain", 500, "event=[] duration=5s"),
        Row("wide-chain", 500, seeds=3, quick=True),
        Row("wide-chain", 2000),
        Row("wide-liars", 500),
    ],
    "faults": [
        Row("fast-chain-faults", 500, seeds=3, quick=True),
        Row("hostile-third", 500, seeds=3, quick=True),
        Row("larkspur", 500, "churn.per_hour=120"),
        Row("far-joiners", 500, seeds=3, quick=True),
        Row("long-partition", 500, seeds=3),
        Row("outages", 500),
    ],
    "shared": [
        Row("larkspur", 500, f"--per-machine=20 --slowdown=0.8 --slow-every=1000 {SHORT}"),
        Row("larkspur", 500, f"--per-machine=20 --slowdown=0.8 --slow-every=3 {SHORT}", quick=True),
        Row("machine-faults", 1000, "--per-machine=20 --slowdown=0.85"),
        Row("vote-storm", 2000, f"{STORM} votes.readers=0.1"),
        Row("vote-storm", 500, STORM),
        Row("shared-links", 2000, "shared_link.queue=100ms"),
    ],
}
# Every other scenario runs once, at a small size.
SIZES = {"flow-caps": 10, "overload": 8, "surge": 8, "vote-flood": 60, "wide-chain-halves": 40}
OTHERS = {file.stem for file in SCENARIOS.glob("*.toml")} - {row.scenario for rows in TABLES.values() for row in rows}
TABLES["other"] = [Row(name, SIZES.get(name, 100)) for name in sorted(OTHERS)]


def report(larklab: str, folder: Path, workers: int, row: Row, seed: int) -> Any:
    """Returns a run's report, and simulates it unless the folder has it."""
    flags = [f"--nodes={row.nodes}", f"--seed={seed}"]
    flags += [word if word.startswith("--") else f"--set={word}" for word in row.options.split()]
    name = " ".join([row.scenario, *flags])
    kept = folder / (re.sub(r"[^\w.]+", "-", name) + ".json")
    if not kept.exists():
        print(name, file=sys.stderr)
        command = [larklab, "sim", str(SCENARIOS / f"{row.scenario}.toml"), *flags, "--json", f"--workers={workers}"]
        env = {"GOGC": "50", "GOMAXPROCS": str(workers), **os.environ}
        run = subprocess.run(command, env=env, capture_output=True, text=True)
        if run.returncode not in (0, 1) or not run.stdout:  # 1 is a broken promise
            sys.exit(f"{name} ended with {run.returncode}:\n{run.stderr[-1000:]}")
        kept.write_text(run.stdout)
    return json.loads(kept.read_text())


def line(row: Row, reports: list[Any]) -> str:
    """Returns a row of a table, with one figure for each seed in a cell."""

    def cell(part: str, key: str) -> str:
        figures = [r[part][key] for r in reports if key in (r.get(part) or {})]
        return ", ".join("never" if figure is None else f"{figure:.2f}" for figure in figures)

    broken = sorted({v["promise"] for r in reports for v in r["violations"]})
    cells = [
        row.scenario + (f" `{row.options}`" if row.options else ""),
        f"{row.nodes:,}",
        f"**{cell('latency_s', 'p95')}**",
        cell("latency_s", "worst_block_p95"),
        cell("upload", "mean"),
        cell("votes", "p95_s") if reports[0]["votes"]["offered"] else "",
        cell("round_s", "median"),
        f"**{' and '.join(map(str, broken))} broken**" if broken else "kept",
    ]
    return f"| {' | '.join(cells)} |"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("larklab", help="the binary")
    parser.add_argument("folder", type=Path, help="where the reports are kept")
    parser.add_argument("--table", action="append", choices=TABLES, help="only this table; repeatable")
    parser.add_argument("--quick", action="store_true", help="only the first seed of the main rows")
    parser.add_argument("--jobs", type=int, default=1, help="runs at a time; the largest need 40 GB each")
    parser.add_argument("--workers", type=int, default=1, help="processors for each run")
    args = parser.parse_args()
    args.folder.mkdir(parents=True, exist_ok=True)

    broken = False
    with ThreadPoolExecutor(args.jobs) as pool:
        runs = {
            table: {
                row: [
                    pool.submit(report, args.larklab, args.folder, args.workers, row, FIRST_SEED + i)
                    for i in range(1 if args.quick else row.seeds)
                ]
                for row in TABLES[table]
                if row.quick or not args.quick
            }
            for table in args.table or TABLES
        }
        for table, rows in runs.items():
            if not rows:
                continue
            print(f"\n{table}\n\n| scenario | nodes | p95 | worst block | upload | vote p95 | round | promises |")
            print("| --- " * 8 + "|")
            for row, futures in rows.items():
                reports = [future.result() for future in futures]
                broken = broken or any(r["violations"] for r in reports)
                print(line(row, reports), flush=True)
    return int(broken)


if __name__ == "__main__":
    sys.exit(main())
