"""Ports, their bindings and their status."""

import subprocess

from cloud.installation import BINARY
from cloud.services import run_sql
from networking_epochwall.client import JsonObject
from stack import DriverTestCase, create_options, get_address
from testbed.namespaces import wait_until

WORKER_TIMEOUT_S = 180


class PortTests(DriverTestCase):
    def test_port_becomes_a_placed_vm(self) -> None:
        dhcp_port = self.create_port(device_owner="network:dhcp", host="", fixed_ips=[{"ip_address": "10.1.0.2"}])
        group, pair = self.create_group(), {"ip_address": "10.2.0.9/24", "mac_address": "00:00:5E:00:01:33"}
        port = self.create_port(group, allowed_address_pairs=[pair])
        vm = self.read_vm(port)
        self.assertEqual(port["binding:vif_type"], "tap")
        self.assertEqual(
            [vm[field] for field in ("tenant", "host", "mac", "policies", "additional_macs", "dhcp_servers")],
            [
                *(self.project_id, "host-0", port["mac_address"], [f"{self.project_id}.{group['id']}"]),
                *(["00:00:5e:00:01:33"], ["10.1.0.1", "10.1.0.2"]),
            ],
        )
        self.assertEqual({item.removesuffix("/32") for item in vm["addresses"]}, {get_address(port), "10.2.0.0/24"})
        self.assertIsNone(self.find_resource(f"/v1/vms/{dhcp_port['id']}"))

    def test_first_port_writes_the_default_group(self) -> None:
        fields = {"network_id": self.network["id"], "binding:host_id": "host-0"}
        server, client = self.call("POST", "ports", {"ports": [self.build_body("port", **fields)["port"]] * 2}, 201)
        self.assertEqual([self.is_allowed(server, 22, get_address(client)), self.is_allowed(server, 22)], [True, False])

    def test_port_security_and_admin_state(self) -> None:
        port = self.create_port(port_security_enabled=False)
        for fields, expected in (
            ({"name": "unchanged"}, True),
            ({"admin_state_up": False}, False),
            ({"admin_state_up": True}, True),
            ({"port_security_enabled": True}, False),
        ):
            self.update_port(port, fields)
            vm = self.read_vm(port)
            self.assertEqual(
                [self.is_allowed(port, 22), not vm["source_check"], vm["serves_dhcp"]], [expected] * 3, fields
            )

    def test_port_without_an_agent_or_a_listed_segment_is_not_bound(self) -> None:
        network = self.create_resource(
            "network", 201, **{"provider:network_type": "flat", "provider:physical_network": "x"}
        )
        for port in (self.create_port(host="unknown"), self.create_port(network_id=network["id"])):
            self.assertEqual(port["binding:vif_type"], "binding_failed")
            self.assertIsNone(self.read_vm(port).get("host"))

    def test_imported_placement_of_another_drivers_port_stays(self) -> None:
        port = self.create_port()
        run_sql(f"UPDATE ml2_port_bindings SET vif_type = 'ovs', vif_details = '' WHERE port_id = '{port['id']}'")
        self.update_port(port, {"admin_state_up": False})
        self.assertEqual(self.read_vm(port)["host"], "host-0")

    def test_cold_move_and_unbinding(self) -> None:
        port = self.create_port()
        for host in ("host-1", None, "host-0"):
            self.update_port(port, {"binding:host_id": host})
            self.assertEqual(self.read_vm(port).get("host"), host)

    def test_late_placement_is_refused(self) -> None:
        port = self.create_port()
        with self.proxy.delay_write(f"/v1/vms/{port['id']}/place") as delay:
            move = self.start_request("PUT", f"ports/{port['id']}", {"port": {"binding:host_id": "host-1"}})
            delay.wait_for_arrival()
            self.update_port(port, {"binding:host_id": None})
            self.assertEqual(delay.release(), 409)
        move.result()
        self.assertIsNone(self.read_vm(port).get("host"))

    def test_live_migration_is_staged_and_cut_over(self) -> None:
        port = self.create_port()
        epoch = self.stage_migration(port)
        self.call("PUT", f"ports/{port['id']}/bindings/host-1/activate")
        vm = self.read_vm(port)
        self.assertEqual([vm["host"], vm["epoch"]], ["host-1", epoch])

    def test_cutover_by_the_hosts_is_not_undone(self) -> None:
        port = self.create_port()
        epoch = self.stage_migration(port)
        self.client.enforce_write("POST", f"/v1/vms/{port['id']}/migration/cutover", {"epoch": epoch}, create_options())
        self.update_port(port, {"binding:profile": {"migrating_to": "host-1", "other": 1}})
        self.assertEqual(self.read_vm(port)["epoch"], epoch)
        self.call("PUT", f"ports/{port['id']}/bindings/host-1/activate")
        self.assertEqual(self.read_vm(port)["epoch"], epoch)

    def test_failed_migration_is_aborted(self) -> None:
        port = self.create_port()
        self.stage_migration(port)
        self.update_port(port, {"binding:profile": {}})
        vm = self.read_vm(port)
        self.assertEqual([vm["host"], vm.get("migration")], ["host-0", None])

    def test_released_migration_is_not_aborted(self) -> None:
        port = self.create_port()
        epoch = self.stage_migration(port)
        self.run_on_host("local", "release", port["id"], "--epoch", str(epoch))
        self.update_port(port, {"binding:profile": {}}, 503)
        self.assertEqual(self.read_vm(port)["migration"]["epoch"], epoch)
        self.call("PUT", f"ports/{port['id']}/bindings/host-1/activate")
        self.assertEqual(self.read_vm(port)["host"], "host-1")

    def test_port_is_down_until_its_tap_is_attached(self) -> None:
        unattached_port, port = self.create_port(), self.create_port()
        for name in ("tap", "uplink"):
            subprocess.run(["ip", "link", "add", name, "type", "veth", "peer", f"{name}-peer"], check=True)
        self.run_on_host("port", "attach", port["id"], "--tap", "tap", "--uplink", "uplink")
        for name in ("tap", "tap-peer", "uplink", "uplink-peer"):
            subprocess.run(["ip", "link", "set", name, "up"], check=True)
        with self.run_workers():
            for is_up, status in ((True, "ACTIVE"), (False, "DOWN"), (True, "ACTIVE")):
                self.update_port(port, {"admin_state_up": is_up})
                self.wait_for_status(port, status)
        self.assertEqual(self.call("GET", f"ports/{unattached_port['id']}")["status"], "DOWN")

    def wait_for_status(self, port: JsonObject, status: str) -> None:
        path = f"ports/{port['id']}"
        wait_until(lambda: self.call("GET", path)["status"] == status, f"the port is {status}", WORKER_TIMEOUT_S)

    def run_on_host(self, *arguments: str) -> None:
        self.cloud.run_command(BINARY, *arguments, "--data-directory", self.cloud.cluster.directory / "data/host-0")

    def stage_migration(self, port: JsonObject) -> int:
        """Makes Nova's calls, and returns the staged epoch."""
        epoch = self.read_vm(port)["epoch"]
        self.call("POST", f"ports/{port['id']}/bindings", {"binding": {"host": "host-1"}}, 201)
        self.update_port(port, {"binding:profile": {"migrating_to": "host-1"}})
        vm = self.read_vm(port)
        self.assertEqual([vm["host"], vm["epoch"], vm["migration"]["target"]], ["host-0", epoch, "host-1"])
        return int(vm["migration"]["epoch"])
