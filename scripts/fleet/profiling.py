"""Profiles a process with `perf`: what its threads compute, and what they wait for."""

import re
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from fleet.common import Record

SAMPLES_PER_SECOND = 499
FUNCTION_COUNT = 40
# The first pattern that matches a frame of the stack names the activity.
RUNNING_ACTIVITIES = {
    "disk": r"fsync|fdatasync|ext4_|xfs_|btrfs_|generic_perform_write",
    "sending": r"tcp_|udp_|sock_|net_rx_action|rustls::|aes_?gcm|aesni",
    "wake-ups and locks": r"futex|epoll|eventfd|timerfd|sched_yield|lock_slow",
    "allocating": r"^(malloc|c?free|realloc|_int_\w+|malloc_\w+)$|page_fault|madvise|mprotect|munmap",
}
# The C library has no frame pointers, so a stack lacks the function that called `futex`.
WAITING_ACTIVITIES = {
    "waiting for a lock": r"lock_slow|futex[\s\S]*epochwall_(store|api)::",
    "waiting for disk": r"fsync|fdatasync",
}
EVENT_HEADER = re.compile(r"\s*(\S.*?) +(\d+) +(\d+\.\d+): *(.*)")


def record_profile(pid: int, seconds: float, path: Path) -> None:
    """Samples the stacks on the CPU, and records the stack and the times of every context switch."""
    events = ["-e", f"cpu-clock/freq={SAMPLES_PER_SECOND}/", "-e", "context-switches/period=1/", "--switch-events"]
    command = ["perf", "record", "-q", "-g", "-m", "2048", *events, "-o", str(path), "-p", str(pid)]
    subprocess.run([*command, "--", "sleep", str(seconds)], check=False)


def read_events(path: Path) -> Iterator[tuple[str, str, float, str, list[str]]]:
    """Yields each event's thread name, thread id, time, description and stack, innermost frame first."""
    command = [
        "perf",
        "script",
        "-i",
        str(path),
        "--no-inline",
        "--show-switch-events",
        "-F",
        "comm,tid,time,event,ip,sym",
    ]
    event: tuple[str, str, float, str, list[str]] | None = None
    for line in subprocess.run(
        command, capture_output=True, text=True, errors="replace", check=False
    ).stdout.splitlines():
        if line.startswith("\t") and event:
            event[4].append(line.strip().partition(" ")[2])
        elif header := EVENT_HEADER.match(line):
            yield from [event] if event else []
            event = (header[1], header[2], float(header[3]), header[4], [])
    yield from [event] if event else []


def classify_stack(stack: list[str], activities: dict[str, str], default: str) -> str:
    text = "\n".join(stack)
    return next((name for name, pattern in activities.items() if re.search(pattern, text, re.MULTILINE)), default)


def list_own_functions(stack: list[str]) -> list[str]:
    """Returns the product's frames as `Type::method` or `module::function`, without their type arguments."""
    pattern = re.compile(r"<?epochwall\w*::(?:\w+::)*?(\w+)(?:<.*?>)?(?: as .*?)?>?::(\w+)(?:::[<{].*)?$")
    return [f"{match[1]}::{match[2]}" for frame in stack if (match := pattern.match(frame))]


def summarize_profile(path: Path) -> Record:
    """Every figure is a mean number of threads: 1.0 is one thread all of the time."""
    activities: dict[str, Counter[str]] = defaultdict(Counter)
    inclusive, innermost, lock_waits = Counter[str](), Counter[str](), Counter[str]()
    switch_stacks: dict[str, list[str]] = {}
    waits: dict[str, tuple[float, str]] = {}
    times = []
    # The counters hold microseconds.
    sample_us = 1_000_000 // SAMPLES_PER_SECOND
    for name, thread, time, description, stack in read_events(path):
        times.append(time)
        if description.startswith("cpu-clock"):
            activities[name][classify_stack(stack, RUNNING_ACTIVITIES, "computing")] += sample_us
            functions = list_own_functions(stack)
            inclusive.update(dict.fromkeys(functions, sample_us))
            innermost.update(dict.fromkeys(functions[:1], sample_us))
        elif description.startswith("context-switches"):
            switch_stacks[thread] = stack
        elif "SWITCH OUT" in description:
            cause = classify_stack(switch_stacks.get(thread, []), WAITING_ACTIVITIES, "idle")
            waits[thread] = (time, "waiting for a core" if "preempt" in description else cause)
        elif "SWITCH IN" in description and thread in waits:
            start_time, cause = waits.pop(thread)
            wait_us = round((time - start_time) * 1e6)
            activities[name][cause] += wait_us
            if cause == "waiting for a lock":
                lock_waits.update(dict.fromkeys(list_own_functions(switch_stacks[thread])[:1], wait_us))
    duration_us = max((max(times, default=0) - min(times, default=0)) * 1e6, 1)

    def to_thread_counts(counter: Counter[str]) -> dict[str, float]:
        return {key: round(total_us / duration_us, 3) for key, total_us in counter.most_common(FUNCTION_COUNT)}

    return {
        "threads": {name: to_thread_counts(counter) for name, counter in activities.items()},
        "inclusive": to_thread_counts(inclusive),
        "innermost": to_thread_counts(innermost),
        "lock_waits": to_thread_counts(lock_waits),
    }
