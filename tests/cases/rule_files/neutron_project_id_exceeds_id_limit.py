"""A Keystone project id has 32 characters and a security group id 36, so `TENANT.ID` has 69, and an id was limited to 63.

Expected: such an export converts and imports under its project's id. A VM whose every id has 128 characters then gets ports, and
keeps a connection through a migration, a takeover, a stop and a crash of its agent.
--control: every id has at most 63 characters.
"""

import json
import signal
import subprocess

from driver.addresses import EXTERNAL_ADDRESS, VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.frames import ACK, EGRESS, build_handshake, build_tcp_frame
from driver.namespaces import run_shell
from driver.rules import build_rule

ID_LENGTH = 63 if IS_CONTROL else 128
TENANT = "acme" if IS_CONTROL else "0123456789abcdef0123456789abcdef"
GROUP_ID = "11111111-2222-4333-8444-555555555555"
VM, RULE, POLICY, SET = (prefix.ljust(ID_LENGTH, "x") for prefix in ("vm", "rule", f"{TENANT}.policy", f"{TENANT}.set"))
NICS = [f"{index:x>{ID_LENGTH}}" for index in range(15)]


def import_export(cluster):
    """Returns the standard error of the command that failed, or None."""
    group = {"id": GROUP_ID, "project_id": TENANT, "stateful": True, "security_group_rules": []}
    text = json.dumps({"security_groups": [group]})
    for arguments in (f"convert --from neutron --tenant {TENANT} -", f"import - --dir {cluster.directory}"):
        result = subprocess.run(
            [cluster.binary, "policy", *arguments.split()], input=text, capture_output=True, text=True
        )
        if result.returncode:
            return result.stderr
        text = result.stdout
    return None


def create_vm(cluster):
    cluster.call_api("PUT", f"/v1/address-sets/{SET}", {"addresses": [EXTERNAL_ADDRESS]})
    cluster.call_api(
        "PUT", f"/v1/policies/{POLICY}", {"rules": [build_rule(RULE, 443, protocol="tcp", source_set=SET)]}
    )
    nics = [{"id": nic, "source_check": False} for nic in NICS]
    cluster.call_api(
        "PUT",
        f"/v1/vms/{VM}",
        {"tenant": TENANT, "policies": [f"{TENANT}.{GROUP_ID}", POLICY], "additional_nics": nics},
    )
    cluster.call_api("POST", f"/v1/vms/{VM}/place", {"host": "host-0"})
    run_shell(
        "ip link add tap0 up type veth peer name tap0-peer; ip link add up0 up type veth peer name up0-peer; ip link set up0-peer up"
    )
    cluster.run_local_command("host-1", "port", "attach", VM, "--nic", NICS[0], "--tap", "tap0", "--uplink", "up0")


def check_case():
    with DevCluster(host_count=2, relay_count=1) as cluster:
        if error := import_export(cluster):
            return True, error
        create_vm(cluster)
        verdicts = cluster.get_verdicts("host-0", VM, build_handshake(EXTERNAL_ADDRESS, VM_ADDRESS, 40000, 443), 1)
        reply = build_tcp_frame(VM_ADDRESS, EXTERNAL_ADDRESS, 443, 40000, ACK, 5001, 1001)
        for run_step in (
            lambda: cluster.migrate_vm(VM, "host-1"),
            lambda: cluster.take_over_agent("host-1"),
            lambda: cluster.restart_agent("host-1"),
            lambda: cluster.restart_agent("host-1", signal.SIGKILL),
        ):
            run_step()
            cluster.wait_for_gate("host-1", VM)
            verdicts.append(cluster.get_verdict("host-1", VM, reply, EGRESS))
        attached_nics = [
            nic["nic"] for nic in cluster.call_api("GET", f"/v1/vms/{VM}/ports")["nics"] if nic["is_attached"]
        ]
        return set(verdicts) != {"forwarded"} or attached_nics != NICS[:1], f"{verdicts}; {len(attached_nics)} ports"


run_case(check_case, has_bridge=True)
