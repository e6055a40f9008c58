#!/usr/bin/env python3
"""An agent whose certificate expires within one day reports it in a metric, its log or its host record."""

import json
import re
import signal
import subprocess
import time

from driver.api import fetch_page
from driver.case import run_case
from driver.dev_cluster import DevCluster
from driver.errors import require

PATTERN = re.compile(r"certificate.*(expir|not_after)|(expir|not_after).*certificate", re.IGNORECASE)


def check_case():
    with DevCluster(host_count=1) as cluster:
        agent = cluster.nodes["host-0"]
        subprocess.run(
            [
                cluster.binary,
                "certificate",
                "rotate",
                "--authority-directory",
                cluster.directory / "certificates",
                "--validity-days",
                "1",
                "host-0",
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        cluster.signal_nodes(signal.SIGTERM, "host-0")
        time.sleep(2)
        metrics_address, log_file = f"{agent['machine']}:{agent['port'] + 20}", cluster.directory / "restarted.log"
        with log_file.open("w") as log:
            cluster.restarted_processes.append(
                subprocess.Popen([*agent["command"], "--metrics-listen", metrics_address], stderr=log)
            )
        time.sleep(5)
        status, metrics = fetch_page(f"http://{metrics_address}/metrics")
        require(status == 200, f"/metrics returned {status}")
        sources = {
            "metrics": metrics,
            "log": log_file.read_text(),
            "host record": json.dumps(cluster.call_api("GET", "/v1/hosts/host-0")),
        }
    warning_count = sum(bool(PATTERN.search(text)) for text in sources.values())
    failures = [] if warning_count else ["no warning one day before expiry"]
    return bool(failures), "; ".join([*failures, f"{warning_count} of {len(sources)} sources report the expiry"])


run_case(check_case)
