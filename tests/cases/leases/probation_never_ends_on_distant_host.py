"""A host with a round trip of 120 ms to the other nodes stalls three times, and then never leaves probation.

Expected: probation ends 60 s after the last delay of 300 ms or more, and the host drops nothing afterwards.
Control: the same stalls, after which the round trip is 0 ms."""

import itertools
import signal
import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.delay import DelayNetwork
from driver.probes import Prober
from driver.rules import ALLOW_RULE, build_rule
from driver.waiting import wait_until

ROUND_TRIP, QUIET_PERIOD = 0.12, 60


def run_changes(cluster, durations, stop_event):
    for port in itertools.count(2000):
        if stop_event.wait(0.2):
            return
        rules = [ALLOW_RULE, build_rule("other", port)]
        durations.append(cluster.send_timed_request("PUT", "/v1/policies/acme.vm", {"rules": rules})[2])


def count_drops(cluster, duration):
    prober = Prober(cluster, "host-0", "vm", interval=0.005)
    time.sleep(duration)
    prober.stop()
    return len(prober.list_drop_times()), len(prober.samples)


def check_probation():
    network = DelayNetwork()
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        network.set_round_trip(["host-0"], cluster.list_nodes(), ROUND_TRIP)
        durations, stop_event = [], threading.Event()
        writer = threading.Thread(target=run_changes, args=(cluster, durations, stop_event), daemon=True)
        writer.start()
        if count_drops(cluster, 5)[0]:
            raise RuntimeError("host-0 dropped traffic before its stalls")
        for _ in range(8):
            if cluster.get_host("host-0")["is_on_probation"]:
                break
            cluster.signal_nodes(signal.SIGSTOP, "host-0")
            time.sleep(1.6)
            cluster.signal_nodes(signal.SIGCONT, "host-0")
            time.sleep(1)
        else:
            raise RuntimeError("the stalls did not put host-0 on probation")
        if IS_CONTROL:
            network.set_round_trip(["host-0"], cluster.list_nodes(), 0)
        time.sleep(1)
        durations.clear()
        wait_until(lambda: not cluster.get_host("host-0")["is_on_probation"], QUIET_PERIOD + 15, interval=1)
        time.sleep(1)
        drop_count, probe_count = count_drops(cluster, 5)
        stop_event.set()
        writer.join()
        is_on_probation = cluster.get_host("host-0")["is_on_probation"]
        if is_on_probation and max(durations) >= 0.3:
            raise RuntimeError(f"a change took {max(durations):.3f} s, which counts as a delay")
        return is_on_probation, (
            f"is_on_probation={is_on_probation} after {len(durations)} changes of at most {max(durations) * 1000:.0f} ms; "
            f"{drop_count} of the last {probe_count} permitted packets were dropped"
        )


run_case(check_probation)
