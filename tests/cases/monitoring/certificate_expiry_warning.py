#!/usr/bin/env python3
"""An agent whose certificate expires within one day reports it in a metric, its log or its host record."""

import re

from packet_driver import *

PATTERN = re.compile(r"certificate.*(expir|not_after)|(expir|not_after).*certificate", re.IGNORECASE)

with start_configured_cluster(host_count=1) as cluster:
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
    cluster.signal_node("host-0", signal.SIGTERM)
    time.sleep(2)
    metrics_address, log_file = f"{agent['machine']}:{agent['port'] + 20}", cluster.directory / "restarted.log"
    with log_file.open("w") as log:
        cluster.restarted_processes.append(
            subprocess.Popen([*agent["command"], "--metrics-listen", metrics_address], stderr=log)
        )
    time.sleep(5)
    sources = {
        "metrics": cluster.opener.open(f"http://{metrics_address}/metrics").read().decode(),
        "log": log_file.read_text(),
        "host record": json.dumps(cluster.call_api("GET", "/v1/hosts/host-0")),
    }
warning_count = sum(bool(PATTERN.search(text)) for text in sources.values())
report_result(
    [] if warning_count else ["no warning one day before expiry"],
    f"{warning_count} of {len(sources)} sources report the expiry",
)
