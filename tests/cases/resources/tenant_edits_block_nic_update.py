"""A tenant that edits its own policy within its quota keeps the operator from changing an additional NIC of its VM.

Trigger: the operator runs `vm update --nic a --source-check true`. The tenant edits an attached policy between each read
and write of that command. A proxy orders them, so that the result does not depend on the speed of the machine.
Expected: the NIC changes, since nobody else has written a field of the VM.
Got: each conditional write gets 412, and the command exits with 4 at its timeout.
`--control` has the tenant edit a policy that is not attached.
"""

import contextlib
import itertools
import subprocess
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.proxies import ApiProxy
from driver.rules import build_rule


class CallbackProxy(ApiProxy):
    """Calls `callback` before it forwards each chunk from a client."""

    def __init__(self, store, callback):
        super().__init__(store, delay_seconds=0.02)
        self.callback = callback

    def copy_stream(self, source, destination, passes):
        with contextlib.suppress(OSError):
            if passes is not self.requests_pass:
                return super().copy_stream(source, destination, passes)
            while data := source.recv(65536):
                time.sleep(self.delay_seconds)
                self.callback()
                destination.sendall(data)


def check_promise():
    with Cluster(relay_count=0, host_count=1) as cluster:
        cluster.create_vm("web", "host-0", [])
        flags = "--nic a --mac 52:54:00:00:01:01 --addresses 10.0.1.1 --source-check false"
        cluster.run_client("vm", "update", "web", *flags.split())
        token, ports, statuses = cluster.create_token("alice", "tenant", "acme"), itertools.count(1000), []
        path = "/v1/policies/acme.unattached" if IS_CONTROL else "/v1/policies/acme.web"

        def edit_policy():
            body = {"rules": [build_rule("service", next(ports))]}
            statuses.append(cluster.send_request("PUT", path, body, token=token)[0])

        proxy = CallbackProxy(cluster.get_status()["leader"], edit_policy)
        arguments = "vm update web --nic a --source-check true --timeout-ms 5000".split()
        command = cluster.build_client_command(*arguments, urls=[proxy.url])
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        require(set(statuses) == {200}, f"the tenant's edits returned {statuses}")
        require(result.returncode in (0, 4), f"exit code {result.returncode}: {result.stderr}")
        [nic] = cluster.call_api("GET", "/v1/vms/web")["additional_nics"]
        return not nic["source_check"], (
            f"exit code {result.returncode} after {len(statuses)} tenant edits; "
            f"source_check={nic['source_check']}; {result.stderr.strip()}"
        )


run_case(check_promise)
