"""Usage: python -m firewall_adapter SHARD_INDEX SHARD_COUNT, as scripts/check_neutron_firewall.py starts it.

Neutron's functional tests drive a firewall driver's interface. This module implements that interface with the driver's
conversion and client, and puts a real port between each test's VM and its bridge.
"""

import contextlib
import os
import subprocess
import sys
import unittest
import uuid
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from cloud.installation import BINARY, PACKAGE_DIRECTORY
from networking_epochwall import conversion
from networking_epochwall.client import CallOptions, Client, JsonObject
from networking_epochwall.conversion import Record
from networking_epochwall.resources import UNFILTERED_POLICY_NAME
from neutron.tests.common import conn_testers
from neutron.tests.functional.agent import test_firewall
from testbed.dev_cluster import DevCluster, start_dev_cluster
from testbed.namespaces import check_condition, wait_until

# docs/openstack.md gives the reason for each.
EXCLUDED_TESTS = {
    "test_related_connection",
    "test_rule_application_converges",
    "test_rule_ordering_correct",
    "test_tracked_connection",
}
DIFFERING_TESTS = {"test_dhcp_requests_from_vm"}
TEST_COUNT = 27
TIMEOUT_S = 60


def run_command(*arguments: str | Path) -> None:
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


class Firewall:
    """The methods of `neutron.agent.firewall.FirewallDriver` that the tests call."""

    def __init__(self, cluster: DevCluster, case: unittest.TestCase, tester: Any) -> None:  # noqa: ANN401
        self._cluster, self._case, self._tester = cluster, case, tester
        self._client = Client(cluster.urls, cluster.token, cluster.ca_file)
        self._project_id = uuid.uuid4().hex
        self._group_ids: set[str] = set()
        self._put_policy(UNFILTERED_POLICY_NAME, conversion.UNFILTERED_RULES)

    def defer_apply(self) -> contextlib.nullcontext[None]:
        return contextlib.nullcontext()

    def update_security_group_members(self, group_id: str, members: object) -> None:
        """Epochwall derives a group's members from its VMs."""

    def update_security_group_rules(self, group_id: str, rules: Iterable[Record]) -> None:
        self._put_policy(group_id, [self._convert_rule(f"rule-{index}", rule) for index, rule in enumerate(rules)])

    def update_port_filter(self, port: Record) -> None:
        for group_id in set(port["security_groups"]) - self._group_ids:
            self._put_policy(group_id, [])
        fields = {"project_id": self._project_id, "fixed_ips": [{"ip_address": item} for item in port["fixed_ips"]]}
        policy_ids = [f"{self._project_id}.{group_id}" for group_id in port["security_groups"]]
        self._write("PUT", f"/v1/vms/{self._get_vm_id(port)}", conversion.convert_port({**port, **fields}, policy_ids))

    def prepare_port_filter(self, port: Record) -> None:
        self.update_port_filter(port)
        device, namespace, vm_id = port["device"], self._tester.bridge_namespace, self._get_vm_id(port)
        if device != self._tester.vm_port_id:
            return
        uplink = f"up{self._project_id[:10]}"
        run_command("ip", "-n", namespace, "link", "set", device, "netns", str(os.getpid()))
        run_command("ip", "link", "add", uplink, "up", "type", "veth", "peer", "name", "uplink", "netns", namespace)
        run_command("ip", "-n", namespace, "link", "set", "uplink", "up", "master", self._tester.bridge.name)
        self._write("POST", f"/v1/vms/{vm_id}/place", {"host": "host-0"})
        agent = ("--data-directory", self._cluster.directory / "data/host-0")
        run_command(BINARY, "port", "attach", vm_id, "--tap", device, "--uplink", uplink, *agent)
        self._case.addCleanup(run_command, BINARY, "port", "detach", vm_id, *agent)
        run_command("ip", "link", "set", device, "up")
        # The kernel may take a second to notice a new link, and until then a frame is dropped for that reason.
        wait_until(
            lambda: (
                "disabled" not in subprocess.check_output(["bridge", "-n", namespace, "link"], text=True)
                and self._read_port_state(vm_id) == "open"
            ),
            f"the port of {vm_id} forwards",
        )

    def _read_port_state(self, vm_id: str) -> str:
        ports = self._client.read_resource(f"/v1/vms/{vm_id}/ports", CallOptions.from_timeout(TIMEOUT_S))
        return str(ports["nics"][0]["state"])

    def _convert_rule(self, rule_id: str, rule: Record) -> JsonObject:
        """An agent's rules name the remote prefix differently from the API's, and can also have source ports."""
        prefix = rule.get("source_ip_prefix") or rule.get("dest_ip_prefix")
        result = conversion.convert_rule({**rule, "id": rule_id, "remote_ip_prefix": prefix}, self._project_id, True)
        if "source_port_range_min" in rule:
            result["source_ports"] = f"{rule['source_port_range_min']}-{rule['source_port_range_max']}"
        return result

    def _get_vm_id(self, port: Record) -> str:
        return f"{self._project_id}-{port['device'].lower()}"

    def _put_policy(self, group_id: str, rules: object) -> None:
        self._write("PUT", f"/v1/policies/{self._project_id}.{group_id}", {"rules": rules})
        self._group_ids.add(group_id)

    def _write(self, method: str, path: str, body: JsonObject) -> None:
        self._client.enforce_write(method, path, body, CallOptions.from_timeout(TIMEOUT_S))


def load_cases(cluster: DevCluster) -> list[unittest.TestCase]:
    def create_firewall(case: Any) -> tuple[object, Firewall]:  # noqa: ANN401
        tester = case.useFixture(conn_testers.LinuxBridgeConnectionTester(case.ip_cidr))
        return tester, Firewall(cluster, case, tester)

    scenario = {
        "scenarios": None,
        "firewall_name": "epochwall",
        "initialize": "create_firewall",
        "create_firewall": create_firewall,
        # Neutron skips its IPv6 class in `setUp`, because the Open vSwitch fixture is broken.
        "setUp": test_firewall.BaseFirewallTestCase.setUp,
    }
    cases = []
    for base in (test_firewall.FirewallTestCase, test_firewall.FirewallTestCaseIPv6):
        case_class = type(base.__name__, (base,), scenario)
        cases += [case_class(name) for name in dir(base) if name.startswith("test_") and name not in EXCLUDED_TESTS]
    return cases


def run_case(case: unittest.TestCase) -> bool:
    """A test of `DIFFERING_TESTS` must fail, and only for lack of a connection. No test may be skipped."""
    name, result = case.id().partition(".")[2], unittest.TestResult()
    case.run(result)
    failures = [text for _, text in (*result.errors, *result.failures, *result.skipped)]
    if name.rpartition(".")[2] in DIFFERING_TESTS:
        is_expected = len(failures) == 1 and "can't be established" in failures[0]
        print(f"{name}: {'differs as documented' if is_expected else 'FAILED to differ as documented'}", flush=True)
    else:
        is_expected = result.testsRun == 1 and not failures
        print(f"{name}: {'passed' if is_expected else 'FAILED'}", flush=True)
    if not is_expected:
        print(*failures, sep="\n")
    return is_expected


def main() -> None:
    shard_index, shard_count = map(int, sys.argv[1:])
    os.environ.update(OS_SUDO_TESTING="1", OS_ROOTWRAP_CMD="timeout 600", OS_LOG_PATH=os.environ["TMPDIR"])
    manual = (PACKAGE_DIRECTORY / "../../docs/openstack.md").read_text()
    for name in EXCLUDED_TESTS | DIFFERING_TESTS:
        check_condition(f"`{name}`" in manual, f"docs/openstack.md does not name {name}")
    topology = ("--stores", "1", "--relays", "1", "--hosts", "1", "--witnesses", "0")
    with start_dev_cluster(BINARY, *topology, is_quiet=True) as cluster:
        cases = load_cases(cluster)
        check_condition(len(cases) == TEST_COUNT, f"Neutron has {len(cases)} tests to run, not {TEST_COUNT}")
        results = [run_case(case) for case in cases[shard_index::shard_count]]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
