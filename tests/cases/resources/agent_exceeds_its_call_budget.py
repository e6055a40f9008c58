#!/usr/bin/env python3
"""An agent has spare threads, polls files while idle, or hands each update to another thread.

Trigger: an agent with one VM is idle, and then gets 200 edits of that VM's policy. `strace` counts its system calls.
Expected: idle, it has two threads, and wakes only for its lease and its pings. An update is three calls on one thread.
    A one-rule edit is under 200 bytes for the host, and its report under 100, with TLS.
Got: five or more threads, 20 `statx` calls a second, and 12 calls for an update.

With --default-directory the agent has no --runtime-directory. In a container it then hands each position to a thread,
which takes three more calls; --same-pid-namespace keeps the case from creating one.

Every limit is a count. Periodic work gets an allowance for each second that the run has taken, so no limit depends on speed.
"""

import collections
import contextlib
import os
import re
import statistics
import subprocess
import sys
import time
from pathlib import Path

from driver.case import run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import ALLOW_RULE, build_rule
from driver.waiting import read_clock, wait_until

HOST, EDIT_COUNT = "host-0", 200
IDLE_THREAD_COUNT, BUSY_THREAD_COUNT, CALLS_PER_UPDATE = 2, 3, 3
# The wake-up of the position's thread, its write and its wait.
CONTAINER_CALLS_PER_UPDATE, INITIAL_PID_NAMESPACE_INODE = 3, 0xEFFFFFFC
UPDATE_BYTES, REPORT_BYTES = 200, 100
HAS_DEFAULT_DIRECTORY = "--default-directory" in sys.argv
# A start leaves work for some seconds: the second link, and the report of the certificate.
IDLE_SECONDS, IDLE_ATTEMPT_COUNT = 4, 8
IDLE_CALLS = {"epoll_wait", "epoll_pwait", "timerfd_settime", "sendto", "recvfrom"}
# For 2.4 renewals, and the pings of two links.
IDLE_CALLS_PER_SECOND, IDLE_WAKE_UPS_PER_SECOND = 12, 2.5
# For the renewals, and for the thread that synchronizes the position, with its start and its exit.
PERIODIC_CALLS_PER_SECOND = 50


@contextlib.contextmanager
def trace_calls(pid, path):
    """Yields a list, which afterwards has the thread id, the name and the text of each call."""
    calls = []
    tracer = subprocess.Popen(["strace", "-f", "-o", path, "-p", str(pid)], stderr=subprocess.PIPE, text=True)
    require("attached" in tracer.stderr.readline(), "strace did not attach")
    try:
        yield calls
    finally:
        tracer.terminate()
        tracer.communicate()
    matches = (re.match(r"(\d+) +(\w+)\((.*)", line) for line in Path(path).read_text().splitlines())
    # These depend on the machine's clock source, on the tracer, and on the contention of a lock.
    ignored_names = ("clock_gettime", "restart_syscall", "sched_yield")
    calls += [(int(match[1]), match[2], match[3]) for match in matches if match and match[2] not in ignored_names]


def count_threads(pid):
    return len(os.listdir(f"/proc/{pid}/task"))


def list_idle_excesses(pid, path):
    start = read_clock()
    with trace_calls(pid, path) as calls:
        time.sleep(IDLE_SECONDS)
    seconds, thread_count = read_clock() - start, count_threads(pid)
    names = collections.Counter(name for _, name, _ in calls)
    waits = [text for _, name, text in calls if name.startswith("epoll") and ") " in text]
    print(f"idle for {seconds:.1f} s: {thread_count} threads, {dict(names)}")
    checks = [
        (thread_count > IDLE_THREAD_COUNT, f"{thread_count} threads while idle"),
        (names.keys() - IDLE_CALLS, f"{sorted(names.keys() - IDLE_CALLS)} while idle"),
        (len(calls) > IDLE_CALLS_PER_SECOND * seconds, f"{len(calls)} calls in {seconds:.1f} idle seconds"),
        (len(waits) > IDLE_WAKE_UPS_PER_SECOND * seconds, f"{len(waits)} wake-ups in {seconds:.1f} idle seconds"),
        (any(re.search(r"\], \d+, [1-9]\d*[,)]", text) for text in waits), "a timeout in an idle `epoll_wait`"),
    ]
    return [message for is_exceeded, message in checks if is_exceeded]


def find_median_bytes(calls, name):
    """Of the calls on links, which have no address."""
    results = (
        re.search(r"\) += (\d+)$", text) for _, other, text in calls if other == name and "sa_family" not in text
    )
    return statistics.median(int(result[1]) for result in results if result)


def list_update_excesses(cluster, pid, path):
    start, thread_counts = read_clock(), []
    with trace_calls(pid, path) as calls:
        for index in range(EDIT_COUNT):
            edit = {"add": [build_rule(f"r{index}", 2000 + index)], "remove": [f"r{index - 1}"][:index]}
            cluster.call_api("PATCH", "/v1/policies/acme.vm", edit)
            thread_counts.append(count_threads(pid))
    seconds = read_clock() - start
    # The leader repeats an update that is late, so the count of updates is that of the reads of a link.
    update_count = sum(
        name == "recvfrom" and "sa_family" not in text and "EAGAIN" not in text for _, name, text in calls
    )
    require(update_count >= EDIT_COUNT, f"the trace has {update_count} updates")
    thread_count = statistics.median(thread_counts)
    print(f"{update_count} updates in {seconds:.1f} s: {dict(collections.Counter(name for _, name, _ in calls))}")
    is_container = HAS_DEFAULT_DIRECTORY and os.stat("/proc/self/ns/pid").st_ino != INITIAL_PID_NAMESPACE_INODE
    calls_per_update = CALLS_PER_UPDATE + is_container * CONTAINER_CALLS_PER_UPDATE
    limit = calls_per_update * update_count + PERIODIC_CALLS_PER_SECOND * (seconds + 1)
    update_bytes, report_bytes = (find_median_bytes(calls, name) for name in ("recvfrom", "sendto"))
    print(f"at most {calls_per_update} calls for an update of {update_bytes} bytes, with a report of {report_bytes}")
    checks = [
        (update_bytes > UPDATE_BYTES, f"{update_bytes} bytes for an edit"),
        (report_bytes > REPORT_BYTES, f"{report_bytes} bytes for a report"),
        (thread_count > BUSY_THREAD_COUNT, f"{thread_count} threads during updates"),
        (len(calls) > limit, f"{len(calls)} calls for {update_count} updates in {seconds:.1f} s"),
    ]
    return [message for is_exceeded, message in checks if is_exceeded]


def check_case():
    role_flags = {} if HAS_DEFAULT_DIRECTORY else {"host": ["--runtime-directory", "/dev/shm/agent"]}
    with Cluster(store_count=1, relay_count=2, host_count=1, spare_store_count=0, node_flags=role_flags) as cluster:
        cluster.create_vm("vm", HOST, [ALLOW_RULE])
        pid, path = cluster.processes[HOST].pid, cluster.directory / "calls"
        wait_until(lambda: count_threads(pid) <= IDLE_THREAD_COUNT, 5)
        for _ in range(IDLE_ATTEMPT_COUNT):
            if not (excesses := list_idle_excesses(pid, path)):
                break
        excesses += list_update_excesses(cluster, pid, path)
        return bool(excesses), "; ".join(excesses) or "every count is within its limit"


run_case(check_case)
