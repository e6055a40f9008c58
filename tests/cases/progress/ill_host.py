#!/usr/bin/env python3
"""Measures a policy on 20 hosts while one of them stalls, flaps or dies. `remote` has no VM on that host.

Usage: ill_host.py [CASE ...], where a case is STOP_MS/RUN_MS, restart-SECONDS, throttled, dead or relay-STOP_MS/RUN_MS.
Fails if a host that keeps stalling still delays changes by over 300 ms at p99 in the last third of the run."""

import asyncio
import os
import signal
import subprocess
import sys
import time

from driver.case import run_case
from driver.load import Latencies, LoadCluster, run_in_background
from driver.rules import BASE_RULE

DURATION = 24
CASES = sys.argv[1:] or ["900/100", "3000/1000", "6000/1000", "restart-2", "dead"]
HOSTS = [f"host-{index}" for index in range(20)]


def stall_process(pid, stop_seconds, run_seconds):
    deadline = time.monotonic() + DURATION
    while time.monotonic() < deadline:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(max(0, min(stop_seconds, deadline - time.monotonic())))
        os.kill(pid, signal.SIGCONT)
        time.sleep(run_seconds)
    return "done"


def restart_process(node, interval):
    """Kills the agent, and starts it after `interval` seconds for one second at a time."""
    os.kill(node["pid"], signal.SIGKILL)
    for _ in range(int(DURATION / (interval + 1))):
        time.sleep(interval)
        process = subprocess.Popen(node["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(1)
        process.kill()
        process.wait()
    return "done"


def throttle_process(pid):
    """Leaves the process only the idle time of one CPU, on which this process spins."""
    cpus, threads = os.sched_getaffinity(0), [int(thread) for thread in os.listdir(f"/proc/{pid}/task")]
    for thread in [0, *threads]:
        os.sched_setaffinity(thread, {max(cpus)})
    for thread in threads:
        os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
    deadline = time.monotonic() + DURATION
    while time.monotonic() < deadline:
        pass
    for thread in threads:
        os.sched_setaffinity(thread, cpus)
    return "done"


def measure_victims(cluster, tokens, label, duration, host):
    async def read_host():
        await asyncio.sleep(duration - 2)
        return (await cluster.send_async("GET", f"/v1/hosts/{host}"))[1].decode()

    wide, remote, verdicts, status = cluster.run_async(
        *(cluster.measure_changes(tenant, tokens[tenant], duration, 10) for tenant in ("wide", "remote")),
        cluster.measure_traffic("host-0", "wide-0", duration),
        read_host(),
    )
    late = Latencies()
    late.samples = sorted(wide.samples)[len(wide.samples) * 2 // 3 :]
    slow_percent = 100 * sum(value > 100 for _, value in wide.samples) // len(wide.samples)
    print(
        f"{label}\n  wide: {wide}; {slow_percent}% over 100 ms; last third p99 {late.get_percentile(99):.0f} ms\n"
        f"  remote: {remote}\n  healthy host: {verdicts}\n  {status}",
        flush=True,
    )
    return late.get_percentile(99)


def check_case():
    with LoadCluster(host_count=len(HOSTS), relay_count=3) as cluster:
        tokens = {"wide": cluster.create_tenant("wide", HOSTS), "remote": cluster.create_tenant("remote", HOSTS[:2])}
        time.sleep(4)
        results = {"control": measure_victims(cluster, tokens, "control", 8, HOSTS[-1])}
        for case, host in zip(CASES, reversed(HOSTS), strict=False):
            node = cluster.nodes[host]
            if case == "dead":
                inject_fault = lambda: os.kill(node["pid"], signal.SIGKILL)
            elif case == "throttled":
                inject_fault = lambda: throttle_process(node["pid"])
            elif case.startswith("relay-"):
                inject_fault = lambda: stall_process(
                    cluster.nodes["relay-0"]["pid"], *(int(part) / 1000 for part in case[6:].split("/"))
                )
            elif case.startswith("restart-"):
                inject_fault = lambda: restart_process(node, float(case.split("-")[1]))
            else:
                inject_fault = lambda: stall_process(node["pid"], *(int(part) / 1000 for part in case.split("/")))
            with run_in_background(inject_fault):
                results[case] = measure_victims(cluster, tokens, case, DURATION, host)
            cluster.call_api("PUT", "/v1/policies/wide.main", {"rules": [BASE_RULE]})
    is_passing = max(results.values()) <= 300
    return not is_passing, ("late p99, ms: " + ", ".join(f"{case} {p99:.0f}" for case, p99 in results.items()))


run_case(check_case)
