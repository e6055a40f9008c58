"""The recipe of docs/hypervisor.md sets the TAP and the uplink up before `port attach`, which joins the guest and the VMs'
network to the host's own stack until then.

Expected: with the manual's commands, no interface of the port is up without its filter, and the port passes frames. With the
former order, the command warns. Both hold again after the TAP is recreated.
--control: only the manual's commands run.
"""

import re

from driver.addresses import GUEST_ADDRESS, GUEST_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.environment import REPOSITORY
from driver.namespaces import run_shell
from driver.waiting import poll_condition

MANUAL = REPOSITORY / "docs/hypervisor.md"


def list_exposed_interfaces():
    """`scripts/check_plug.py` shows with frames that the TAP's program filters, after each step of the command."""
    up_names = re.findall(r"^\d+: (tap0|ewu\w+)[:@]", run_shell("ip -oneline link show up"), re.MULTILINE)
    list_filters = lambda name: run_shell(f"tc filter show dev {name} ingress; ip link show dev {name}")
    return [name for name in up_names if not re.search("bytecode|altname epochwall-guard", list_filters(name))]


def check_case():
    with DevCluster(host_count=1, relay_count=1) as cluster:
        cluster.create_vm("web-1", "host-0", [])
        cluster.call_api("PATCH", "/v1/vms/web-1", {"mac": GUEST_MAC, "addresses": [GUEST_ADDRESS]})
        environment = (
            f'epochwall() {{ {cluster.binary} "$@" --data-directory {cluster.nodes["host-0"]["data_directory"]}; }}'
        )
        failures = []
        for line in re.search(r"```sh\n(.*?)```", MANUAL.read_text(), re.DOTALL)[1].splitlines():
            run_shell(f"{environment}\n{line}")
            failures += [f"{name} is up without a filter after `{line}`" for name in list_exposed_interfaces()]
        list_ports = lambda: cluster.run_local_command("host-0", "port", "list")
        if not poll_condition(lambda: list_ports()[0]["disconnections"] == []):
            failures.append(f"the manual's port does not work: {list_ports()}")
        for is_up in [] if IS_CONTROL else [True, False]:
            run_shell("ip link delete tap0; ip tuntap add tap0 mode tap vnet_hdr" + "; ip link set tap0 up" * is_up)
            port = cluster.run_local_command("host-0", *"port plug web-1 --tap tap0 --bridge br0".split())
            if any("without a filter" in warning for warning in port.get("warnings", [])) != is_up:
                failures.append(f"a recreated TAP that is {'up' if is_up else 'down'} gave {port}")
        return bool(failures), f"failures: {failures}"


run_case(check_case, has_bridge=True)
