"""A binding is reported only once it is enforced, and a late step cannot undo it."""

from collections.abc import Iterator
from contextlib import contextmanager

from cloud.services import run_sql
from networking_epochwall.client import JsonObject
from stack import SHORT_TIMEOUT_PORT, TIMEOUT_S, DriverTestCase, create_options
from testbed.namespaces import wait_until

WITNESSES = ("witness-0", "witness-1", "witness-2")


class PlacementTests(DriverTestCase):
    def test_repeat_waits_for_the_committed_placement(self) -> None:
        updates = [(self.create_port(host="host-2"), {"binding:host_id": host}) for host in (None, "host-1")]
        # Without its witnesses, the store cannot end the silent host's lease.
        with self.pause_nodes("agent", "host-2"), self.pause_nodes("witness", *WITNESSES):
            for port, fields in updates:
                while self.read_vm(port)["host"] == "host-2":
                    self.assertEqual(self.try_update(port, fields), 503)
                self.assertEqual(self.try_update(port, fields), 503)
            self.assertEqual(self.send("DELETE", f"ports/{updates[0][0]['id']}", None, SHORT_TIMEOUT_PORT)[0], 503)
            self.assertEqual(self.try_sync().returncode, 1)
        for port, fields in updates:
            self.update_port(port, fields)
            self.assertFalse(self.is_gate_open(port, "host-2"))

    def test_failed_update_is_stored_with_its_binding(self) -> None:
        moved_port, staged_port = self.create_port(), self.create_port()
        updates: list[tuple[JsonObject, JsonObject]] = [
            (moved_port, {"binding:host_id": "host-1"}),
            (staged_port, {"binding:profile": {"migrating_to": "host-1"}}),
        ]
        with self.pause_nodes("store", "store-1", "store-2"):
            self.assertEqual([self.try_update(*update) for update in updates], [503, 503])
        for port, _ in updates:
            self.assertEqual(self.call("GET", f"ports/{port['id']}")["binding:vif_type"], "tap")
        self.cloud.run_sync()
        self.assertEqual(self.read_vm(moved_port)["host"], "host-1")
        self.assertEqual(self.read_vm(staged_port)["migration"]["target"], "host-1")

    def test_worker_completes_a_binding_that_a_crash_has_left_unbound(self) -> None:
        port = self.create_port()
        run_sql(f"""DELETE FROM ml2_port_binding_levels WHERE port_id = '{port["id"]}';
            UPDATE ml2_port_bindings SET host = 'host-1', vif_type = 'unbound', vif_details = ''
            WHERE port_id = '{port["id"]}'""")
        self.assertEqual(self.try_sync().returncode, 1)
        with self.run_workers():
            self.cloud.wait_for_empty_journal()
        self.assertEqual(self.read_vm(port)["host"], "host-1")

    def test_late_step_does_not_undo_a_rollback(self) -> None:
        staging: JsonObject = {"binding:profile": {"migrating_to": "host-1"}}
        cases: list[tuple[str, list[JsonObject], JsonObject, JsonObject]] = [
            ("place", [], {"binding:host_id": "host-1"}, {"binding:host_id": "host-0"}),
            ("place", [{"binding:host_id": None}], {"binding:host_id": "host-1"}, {"binding:host_id": None}),
            ("unplace", [], {"binding:host_id": None}, {"binding:host_id": "host-0"}),
            ("migration", [], staging, {"binding:profile": {}}),
            ("migration/abort", [staging], {"binding:profile": {}}, staging),
        ]
        for operation, preparations, fields, rollback in cases:
            port = self.create_port()
            for preparation in preparations:
                self.update_port(port, preparation)
            expected = self.describe_placement(port)
            with self.proxy.delay_write(f"/v1/vms/{port['id']}/{operation}") as delay:
                update = self.start_request("PUT", f"ports/{port['id']}", {"port": fields})
                delay.wait_for_arrival(update)
                self.update_port(port, rollback)
                self.assertEqual(delay.release(), 409, operation)
            self.assertEqual([update.result(), self.describe_placement(port)], [200, expected], operation)

    def test_rollback_aborts_a_migration_whose_source_has_a_new_session(self) -> None:
        group = self.create_group()
        port = self.create_port(group, host="host-2")
        self.update_port(port, {"binding:profile": {"migrating_to": "host-1"}})
        with self.pause_nodes("agent", "host-2"):
            # It returns once the silent host's session has ended.
            self.create_rule(group, 22)
        wait_until(lambda: self.read_vm(port)["recovered_migration_epoch"], "the VM has returned", TIMEOUT_S)
        self.update_port(port, {"binding:profile": {}})
        self.update_port(port, {"binding:profile": {"migrating_to": "host-0"}})
        self.assertEqual(self.describe_placement(port), ("host-2", "host-0"))

    def test_refused_staging_fails_at_once_and_leaves_the_gate_alone(self) -> None:
        port = self.create_port()
        epoch = self.read_vm(port)["epoch"]
        answer = self.update_port(port, {"binding:profile": {"migrating_to": "unknown"}}, 503)
        self.assertNotIn("timeout", answer["message"])
        self.update_port(port, {"binding:profile": {}})
        self.assertEqual(self.read_vm(port)["epoch"], epoch)

    def test_update_of_an_enforced_binding_leaves_the_gate_alone(self) -> None:
        port = self.create_port()
        self.update_port(port, {"binding:profile": {"migrating_to": "host-1"}})
        epoch = self.read_vm(port)["migration"]["epoch"]
        self.client.enforce_write("POST", f"/v1/vms/{port['id']}/migration/cutover", {"epoch": epoch}, create_options())
        for profile in ({}, {"other": 1}):
            self.update_port(port, {"binding:host_id": "host-1", "binding:profile": profile})
        self.assertEqual(self.read_vm(port)["epoch"], epoch)

    def test_deletion_of_an_inactive_binding_waits_for_the_pending_activation(self) -> None:
        port = self.create_port()
        path = f"ports/{port['id']}/bindings"
        self.call("POST", path, {"binding": {"host": "host-1"}}, 201)
        self.update_port(port, {"binding:profile": {"migrating_to": "host-1"}})
        with self.refuse_path(f"/v1/vms/{port['id']}/migration/cutover"):
            self.assertEqual(self.send("PUT", f"{path}/host-1/activate", None, SHORT_TIMEOUT_PORT)[0], 503)
            self.assertEqual(self.send("DELETE", f"{path}/host-0", None, SHORT_TIMEOUT_PORT)[0], 503)
            self.assertEqual(self.call("GET", f"{path}/host-0")["status"], "INACTIVE")
        epoch = self.read_vm(port)["migration"]["epoch"]
        self.call("DELETE", f"{path}/host-0", status=204)
        self.assertFalse(self.is_gate_open(port, "host-0"))
        self.assertEqual([self.read_vm(port)[name] for name in ("host", "epoch")], ["host-1", epoch])

    def test_refused_staging_blocks_no_deletion_of_its_binding(self) -> None:
        port = self.create_port()
        path, epoch = f"ports/{port['id']}/bindings", self.read_vm(port)["epoch"]
        self.call("POST", path, {"binding": {"host": "host-1"}}, 201)
        with self.cordon_host("host-1"):
            self.update_port(port, {"binding:profile": {"migrating_to": "host-1"}}, 503)
            self.call("DELETE", f"{path}/host-1", status=204)
        self.update_port(port, {"binding:profile": {}})
        self.assertEqual([self.read_vm(port)[name] for name in ("host", "epoch")], ["host-0", epoch])

    def test_refused_placement_closes_the_former_gate(self) -> None:
        port = self.create_port()
        with self.cordon_host("host-1"):
            self.update_port(port, {"binding:host_id": "host-1"}, 503)
            self.assertFalse(self.is_gate_open(port, "host-0"))
            self.update_port(port, {"binding:host_id": "host-1"}, 503)
        self.update_port(port, {"binding:host_id": "host-1"})
        self.assertEqual(self.read_vm(port)["host"], "host-1")

    @contextmanager
    def cordon_host(self, host: str) -> Iterator[None]:
        self.client.enforce_write("PUT", f"/v1/hosts/{host}/cordon", None, create_options())
        try:
            yield
        finally:
            self.client.enforce_write("DELETE", f"/v1/hosts/{host}/cordon", None, create_options())

    @contextmanager
    def refuse_path(self, path: str) -> Iterator[None]:
        self.proxy.refused_paths.add(path)
        try:
            yield
        finally:
            self.proxy.refused_paths.remove(path)

    def try_update(self, port: JsonObject, fields: JsonObject) -> int:
        return self.send("PUT", f"ports/{port['id']}", {"port": fields}, SHORT_TIMEOUT_PORT)[0]

    def describe_placement(self, port: JsonObject) -> tuple[str | None, str | None]:
        """Returns the VM's host, and the target of its migration."""
        vm = self.read_vm(port)
        return vm["host"], (vm["migration"] or {}).get("target")
