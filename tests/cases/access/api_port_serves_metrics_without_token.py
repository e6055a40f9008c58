"""The API port, which every tenant reaches, names failed hosts and gives the fleet's size to a caller without a token.

Expected (docs/security.md): unauthenticated metrics exist only where `--metrics-listen` is configured. A tenant's token
gets 403 for `/v1/hosts` and `/v1/cluster`.
--control: the anonymous caller asks for `/v1/hosts`.
"""

import signal
import urllib.error

from packet_driver import start_configured_cluster, wait_until
from packets_driver import IS_CONTROL, require, run_check


def read_anonymously(cluster, path):
    try:
        return "".join(cluster.opener.open(url + path, timeout=5).read().decode() for url in cluster.api_urls)
    except urllib.error.HTTPError as error:
        return f"status {error.code}"


def run_case():
    with start_configured_cluster() as cluster:
        cluster.signal_node("host-1", signal.SIGKILL)
        is_failed = wait_until(lambda: cluster.call_api("GET", "/v1/hosts/host-1")["state"] in ("silent", "down"), 30)
        require(is_failed, "host-1 still counts as running")
        path = "/v1/hosts" if IS_CONTROL else "/metrics"
        has_leak = wait_until(lambda: "host-1" in read_anonymously(cluster, path), 5)
        lines = {line for line in read_anonymously(cluster, path).splitlines() if "host-1" in line or "status " in line}
        return has_leak, f"GET {path} without a token: {sorted(lines)}"


run_check(run_case)
