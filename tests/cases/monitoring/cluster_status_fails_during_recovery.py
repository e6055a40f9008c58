"""`cluster status` gives no answer while the store waits for a voter after a power loss.

Trigger: all three voters lose power, and two return.
Expected (docs/troubleshooting.md): the node names its voters, and the one that it waits for.
Got: exit code 7, and "a majority of the store's voters must run and reach each other", although a majority runs.
`--control` stops two processes instead, which also leaves no leader.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.store_cluster import StoreCluster


def check_case():
    with StoreCluster() as cluster:
        if IS_CONTROL:
            cluster.stop_nodes("store-1", "store-2")
        else:
            cluster.stop_nodes(*cluster.stores)
            cluster.clear_runtime_directories(*cluster.stores)
            cluster.start_nodes("store-0", "store-1")
        time.sleep(3)
        result = cluster.run_client("cluster", "status", check=False)
        has_answer = cluster.names_voters(result.stderr) and (IS_CONTROL or result.stderr.count("store-2") > 1)
        return (
            not has_answer,
            f"exit code {result.returncode}, lists the members: {has_answer}; {result.stderr.strip()}",
        )


run_case(check_case)
