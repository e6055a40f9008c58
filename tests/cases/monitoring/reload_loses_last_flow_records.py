#!/usr/bin/env python3
"""A reload loses the last flow records of the old process, without a count, if a VM in observe mode has traffic that a `deny` rule matches.

Trigger: a VM in observe mode has a `deny` rule without `log`. Peers open about 1,000 flows a second that match it. The agent, whose flow
    log is a local file, is reloaded three times.
Expected (docs/flow-logs.md: a connection has one `new` record; records that are not written are counted; "a stop or a reload waits up to
    0.5 s for the outputs"): each forwarded flow has its `new` record.
Got: those of up to 20 ms before each reload are missing, and no `lost` line says so. The old process waits out its 0.5 s, and blames the output.
--control: the rule has `log`, which gives the same records.
"""

import itertools
import json
import tempfile
import threading
import time
from pathlib import Path

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import INGRESS, UDP
from driver.gaps import SERVICE_PORT
from driver.probes import send_packet
from driver.rules import build_rule

HOST, RELOAD_COUNT = "host-0", 3


def open_flows(forwarded_ports, is_finished):
    for remote_port in itertools.takewhile(lambda _: not is_finished.wait(0.001), range(10000, 60000)):
        if send_packet(HOST, "vm", INGRESS, UDP, SERVICE_PORT, remote_port) == "forwarded":
            forwarded_ports.add(remote_port)


def check_case():
    with tempfile.TemporaryDirectory() as log_directory:
        log_path = Path(log_directory) / "flows.jsonl"
        with Cluster(relay_count=1, host_count=1, node_flags={"host": ["--flow-log-file", log_path]}) as cluster:
            cluster.create_vm("vm", HOST, [build_rule("closed", SERVICE_PORT, "deny", log=IS_CONTROL)], mode="observe")
            forwarded_ports, is_finished = set(), threading.Event()
            sender = threading.Thread(target=open_flows, args=(forwarded_ports, is_finished), daemon=True)
            sender.start()
            for _ in range(RELOAD_COUNT):
                time.sleep(2)
                cluster.run_command("local", "restart", "--data-directory", cluster.get_data_directory(HOST))
            time.sleep(1)
            is_finished.set()
            sender.join()
            time.sleep(2)
            warning_count = cluster.read_log(HOST).count("has not taken the last flow records")
        records = [json.loads(line) for line in log_path.read_text().splitlines()]
    require(len(forwarded_ports) > 1000, f"only {len(forwarded_ports)} flows were forwarded")
    missing_ports = forwarded_ports - {record["source_port"] for record in records if record["event"] == "new"}
    counted_loss = sum(record["lost_count"] for record in records if record["event"] == "lost")
    summary = (
        f"{len(missing_ports)} of {len(forwarded_ports)} flows have no `new` record, {counted_loss} are counted as lost, "
        f"and {warning_count} of {RELOAD_COUNT} reloads timed out"
    )
    return len(missing_ports) > counted_loss, summary


run_case(check_case, has_bridge=True)
