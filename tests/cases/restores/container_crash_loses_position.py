#!/usr/bin/env python3
"""An agent in a container must write each position to its disk, because a crash can take its /dev/shm with it.

Trigger: the agent runs in a PID namespace with the default runtime directory, and gets 100 edits, 20 ms apart.
    With --lossy-directory it has a --runtime-directory instead, which one crash has emptied.
Expected (docs/store.md): the file `position` follows the edits, and not once per second.
"""

import shutil
import sys
import time

from fault_driver import build_rule, wait_until
from known_driver import ALLOW_RULE, Cluster, require
from store_driver import run_case

EDIT_COUNT, RUNTIME_DIRECTORY = 100, "/dev/shm/agent"
HAS_LOSSY_DIRECTORY = "--lossy-directory" in sys.argv


def check_case(_):
    role_flags = {"host": ["--runtime-directory", RUNTIME_DIRECTORY]} if HAS_LOSSY_DIRECTORY else {}
    with Cluster(store_count=1, host_count=1, has_witnesses=False, lease_ms=5000, role_flags=role_flags) as cluster:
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
