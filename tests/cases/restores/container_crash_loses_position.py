#!/usr/bin/env python3
"""An agent in a container must write each position to its disk, because a crash can take its /dev/shm with it.

Trigger: the agent runs in a PID namespace with the default runtime directory, and gets 100 edits, 20 ms apart.
    With --lossy-directory it has a --runtime-directory instead, which one crash has emptied.
Expected (docs/store.md): the file `position` follows the edits, and not once per second.
"""

import shutil
import sys
import time

from driver.case import run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import ALLOW_RULE, build_rule
from driver.waiting import wait_until

EDIT_COUNT, RUNTIME_DIRECTORY = 100, "/dev/shm/agent"
HAS_LOSSY_DIRECTORY = "--lossy-directory" in sys.argv


def check_case():
    role_flags = {"host": ["--runtime-directory", RUNTIME_DIRECTORY]} if HAS_LOSSY_DIRECTORY else {}
    with Cluster(store_count=1, relay_count=2, host_count=1, spare_store_count=0, node_flags=role_flags) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        path = cluster.get_data_directory("host-0") / "position"
        require(wait_until(path.exists, 10) is not None, "the agent wrote no position")
        if HAS_LOSSY_DIRECTORY:
            cluster.stop_nodes("host-0")
            shutil.rmtree(RUNTIME_DIRECTORY)
            cluster.start_nodes("host-0")
            cluster.wait_until_ready()
        contents, start = set(), time.monotonic()
        for index in range(EDIT_COUNT):
            cluster.call_api("PATCH", "/v1/policies/acme.vm", {"add": [build_rule(f"rule-{index}", 1000 + index)]})
            time.sleep(0.02)
            contents.add(path.read_bytes())
        periodic_write_count = int(time.monotonic() - start) + 2
        return len(contents) <= periodic_write_count, f"the file had {len(contents)} positions in {EDIT_COUNT} edits"


run_case(check_case)
