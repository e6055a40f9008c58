"""The API port, which every tenant reaches, names failed hosts and gives the fleet's size to a caller without a token.

Expected (docs/security.md): unauthenticated metrics exist only where `--metrics-listen` is configured. A tenant's token
gets 403 for `/v1/hosts` and `/v1/cluster`.
--control: the anonymous caller asks for `/v1/hosts`.
"""

import signal

from driver.api import fetch_page
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.waiting import poll_condition


def read_anonymously(cluster, path):
    pages = []
    for url in cluster.api_urls:
        status, text = fetch_page(url + path, 5, cluster.tls_context)
        require(status != 0, f"{url} did not answer")
        if status != 200:
            return f"status {status}"
        pages.append(text)
    return "".join(pages)


def check_case():
    with DevCluster() as cluster:
        cluster.signal_nodes(signal.SIGKILL, "host-1")
        is_failed = poll_condition(
            lambda: cluster.call_api("GET", "/v1/hosts/host-1")["state"] in ("silent", "down"), 30
        )
        require(is_failed, "host-1 still counts as running")
        path = "/v1/hosts" if IS_CONTROL else "/metrics"
        has_leak = poll_condition(lambda: "host-1" in read_anonymously(cluster, path), 5)
        lines = {line for line in read_anonymously(cluster, path).splitlines() if "host-1" in line or "status " in line}
        return has_leak, f"GET {path} without a token: {sorted(lines)}"


run_case(check_case, has_bridge=True)
