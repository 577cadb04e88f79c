#!/usr/bin/env python3
"""Prints where a run's time goes, as Markdown tables.

    tables.py coppice drill FILE --json ...   run it; also `coppice sim` and `coppice bench`
    tables.py --watch SECONDS                 only this machine's coordinators and workers
    tables.py --report FILE                   only a report that --json gave earlier

Provers' and batches' times come from the report. Those of coordinators and workers come from /proc.
If `perf` may sample the kernel, as it may for root, their time there is split by its call stacks.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

INTERVAL_S = 0.1
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
ROLES = {"node": "coordinators", "worker": "workers", "lab-provers": "provers"}
# The first that matches a kernel stack. All else, such as page faults and waking threads, is computing.
KERNEL_PARTS = {
    "sending": re.compile(r"tcp_|sock_|inet_|net_rx|unix_stream|epoll"),
    "disk": re.compile(r"vfs_|ext4|xfs_|btrfs|shmem_|f(data)?sync|fadvise|unlink|openat|blk_|fput"),
}


@dataclass
class Process:
    """Seconds that one process has used since it was first seen."""

    role: str
    first_seen: float
    first_cpu: tuple[float, float]
    seen_for: float = 0
    user: float = 0
    kernel: float = 0
    samples: int = 0
    samples_on_disk: int = 0
    # For each thread, its first and its latest count of seconds spent waiting for a core.
    queued: dict[str, tuple[float, float]] = field(default_factory=dict)


def stat(path: Path) -> list[str]:
    """The fields that follow the name, so the state is the first."""
    return (path / "stat").read_text().rpartition(")")[2].split()


def sample(path: Path, role: str, known: dict[int, Process]) -> None:
    now, fields = time.monotonic(), stat(path)
    user, kernel = int(fields[11]) / TICKS_PER_S, int(fields[12]) / TICKS_PER_S
    it = known.setdefault(int(path.name), Process(role, now, (user, kernel)))
    it.seen_for = now - it.first_seen
    it.user, it.kernel = user - it.first_cpu[0], kernel - it.first_cpu[1]
    if role == "provers":
        return
    is_on_disk = False
    for thread in (path / "task").iterdir():
        try:
            is_on_disk |= stat(thread)[0] == "D"
            queued = int((thread / "schedstat").read_text().split()[1]) / 1e9
        except (OSError, IndexError):
            continue  # The thread has ended.
        it.queued[thread.name] = (it.queued.get(thread.name, (queued,))[0], queued)
    it.samples += 1
    it.samples_on_disk += is_on_disk


def roles_under(ancestor: int | None) -> dict[Path, str]:
    """Coppice's processes that descend from `ancestor`, or all of them."""
    parents, roles = {}, {}
    for path in Path("/proc").glob("[0-9]*"):
        try:
            parents[int(path.name)] = int(stat(path)[1])
            program, *words = (path / "cmdline").read_text(errors="replace").split("\0")
        except (OSError, IndexError):
            continue
        role = next((ROLES[word] for word in words[:3] if word in ROLES), None)
        if role and "coppice" in program:
            roles[path] = role

    def descends(pid: int) -> bool:
        return pid == ancestor or (pid in parents and descends(parents[pid]))

    return {it: role for it, role in roles.items() if ancestor is None or descends(int(it.name))}


def watch(ancestor: int | None, goes_on: Callable[[], bool]) -> dict[int, Process]:
    known: dict[int, Process] = {}
    roles: dict[Path, str] = {}
    rounds = 0
    while goes_on():
        if rounds % 10 == 0:
            roles = roles_under(ancestor)
        rounds += 1
        for path, role in roles.items():
            try:
                sample(path, role, known)
            except (OSError, IndexError):
                continue  # The process has ended.
        time.sleep(INTERVAL_S)
    return known


def kernel_samples(data: str) -> dict[int, Counter[str]]:
    """For each process, how many of perf's samples fell in each part of the kernel."""
    command = ["perf", "script", "-i", data, "-F", "pid,ip,sym"]
    text = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    counts: dict[int, Counter[str]] = defaultdict(Counter)
    for stack in text.split("\n\n"):
        words = stack.split(maxsplit=1)
        if words and words[0].isdigit():
            parts = (part for part, pattern in KERNEL_PARTS.items() if pattern.search(stack))
            counts[int(words[0])][next(parts, "computing")] += 1
    return counts


def table(headings: list[str], rows: Iterable[Iterable[object]]) -> None:
    print("| " + " | ".join(headings) + " |\n|---|" + "--:|" * (len(headings) - 1))
    for row in rows:
        print("| " + " | ".join(map(str, row)) + " |")
    print()


def print_processes(known: dict[int, Process], kernel: dict[int, Counter[str]]) -> None:
    cores, rows = len(os.sched_getaffinity(0)), []
    length = max((it.seen_for for it in known.values()), default=0)
    if not length:
        return
    for role in ROLES.values():
        own = {pid: it for pid, it in known.items() if it.role == role}
        if not own:
            continue
        seconds: dict[str, float] = defaultdict(float)
        for pid, it in own.items():
            seconds["computing"] += it.user
            seconds["queued"] += sum(last - first for first, last in it.queued.values())
            counts = kernel.get(pid) or Counter(unsplit=1)
            for part, count in counts.items():
                seconds[part] += it.kernel * count / counts.total()
        parts = ["computing", "sending", "disk", "unsplit", "queued"]
        samples = sum(it.samples for it in own.values())
        on_disk = sum(it.samples_on_disk for it in own.values()) / max(samples, 1)
        row = [f"{role} ({len(own)})", *(f"{seconds[part] / length:.2f}" for part in parts)]
        rows.append([*row, f"{on_disk:.0%}"] if samples else [*row[:-1], "", ""])
    busy = sum(it.user + it.kernel for it in known.values()) / length
    print(f"Mean cores over {length:.0f} s. These used {busy:.1f} of {cores}, and else waited.\n")
    headings = ["processes", "computing", "sending", "disk calls", "kernel, unsplit"]
    table([*headings, "threads waiting for a core", "time with a thread blocked on disk"], rows)


def print_report(report: dict[str, Any]) -> None:
    timing = report.get("timing")
    if timing is None:
        print(json.dumps(report), end="\n\n")
        return
    keys = ["p50", "p90", "p99", "max"]
    for title, phases in [("seconds since the seal", "since_seal_s"), ("a lease, s", "leases_s")]:
        rows = ([it["name"], *(f"{it[key]:.2f}" for key in keys)] for it in timing[phases])
        table([title, "median", "90%", "99%", "last"], rows)
    for title, key in [("provers' slot time", "slot_time"), ("why last", "last_leaves")]:
        total = sum(timing[key].values()) or 1
        shares = timing[key].items()
        table([title, "share"], ([it.replace("_", " "), f"{n / total:.1%}"] for it, n in shares))
    services = report["rollups"].items()
    paths = {name: it["critical_path_s"] for name, it in services if it.get("critical_path_s")}
    slowest = sorted(paths.items(), key=lambda it: -sum(it[1].values()))[:6]
    if slowest:
        rows = ([name, *(f"{it:.2f}" for it in path.values())] for name, path in slowest)
        table(["mean critical path of the slowest rollups, s", *slowest[0][1]], rows)
    print(f"On time: {report['on_time']:.2%}. Promises broken: {len(report['violations'])}.\n")


def main(arguments: list[str]) -> int:
    if not arguments or arguments[0] in ("-h", "--help"):
        print(__doc__)
        return 0
    if arguments[0] == "--report":
        print_report(json.loads(Path(arguments[1]).read_text().splitlines()[-1]))
        return 0
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile("w+") as output:
        data, perf, run = f"{folder}/perf.data", None, None
        if arguments[0] != "--watch":
            run = subprocess.Popen(arguments, stdout=output)
        if shutil.which("perf"):
            scope = ["-p", str(run.pid)] if run else ["-a"]
            record = ["perf", "record", "-q", "-g", "-e", "cpu-clock:k", "-F", "49", "-o", data]
            perf = subprocess.Popen([*record, *scope], stderr=subprocess.DEVNULL)
        if run:
            known = watch(run.pid, lambda: run.poll() is None)
        else:
            end = time.monotonic() + float(arguments[1])
            known = watch(None, lambda: time.monotonic() < end)
        if perf:
            perf.send_signal(signal.SIGINT)
            perf.wait()
        output.seek(0)
        text = output.read()
        if text.startswith("{"):
            print_report(json.loads(text))
        else:
            print(text, end="")
        print_processes(known, kernel_samples(data) if perf else {})
    return run.returncode if run else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
