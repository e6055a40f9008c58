"""Neutron never reports a revocation that is not enforced, and a late write never restores one."""

from cloud.services import NEUTRON_PORT, run_sql
from networking_epochwall.client import JsonObject
from stack import (
    OUTSIDE_ADDRESS,
    SHORT_TIMEOUT_PORT,
    DriverTestCase,
    create_options,
    get_address,
    get_policy_path,
    kill_server,
)


def get_rule_path(rule: JsonObject) -> str:
    return f"security-group-rules/{rule['id']}"


class RevocationTests(DriverTestCase):
    def test_deleted_rule_is_revoked_while_neutron_still_shows_it(self) -> None:
        group = self.create_group(22, 80)
        port, path = self.create_port(group), get_rule_path(group["rules"][22])
        self.assertTrue(self.is_allowed(port, 22))
        with self.proxy.delay_write(get_policy_path(group), holds_response=True) as delay:
            deletion = self.start_request("DELETE", path)
            delay.wait_for_arrival()
            self.call("GET", path)
            self.assertFalse(self.is_allowed(port, 22))
        self.assertEqual(deletion.result(), 204)
        self.assertEqual([self.is_allowed(port, number) for number in (22, 80)], [False, True])

    def test_deletion_waits_for_a_silent_host(self) -> None:
        group = self.create_group(22)
        self.create_port(group, host="host-2")
        with self.pause_nodes("agent", "host-2"):
            self.call("DELETE", get_rule_path(group["rules"][22]), status=204)
            version = self.client.read_resource(get_policy_path(group), create_options())["version"]
            change = self.client.read_resource(f"/v1/changes/{version}", create_options(), {"wait": "false"})
            self.assertEqual(change["state"], "enforced")

    def test_port_update_that_removes_a_group_is_enforced_before_it_is_shown(self) -> None:
        removed, kept, added = self.create_group(22), self.create_group(80), self.create_group(443)
        port = self.create_port(removed, kept)
        with self.proxy.delay_write(f"/v1/vms/{port['id']}", holds_response=True) as delay:
            body = {"port": {"security_groups": [kept["id"], added["id"]]}}
            update = self.start_request("PUT", f"ports/{port['id']}", body)
            delay.wait_for_arrival()
            self.assertIn(removed["id"], self.call("GET", f"ports/{port['id']}")["security_groups"])
            self.assertEqual([self.is_allowed(port, number) for number in (22, 80, 443)], [False, True, False])
        self.assertEqual(update.result(), 200)
        self.assertEqual([self.is_allowed(port, number) for number in (22, 80, 443)], [False, True, True])

    def test_refused_port_update_revokes_nothing(self) -> None:
        port = self.create_port(self.create_group(22))
        version = self.read_vm(port)["version"]
        self.update_port(port, {"security_groups": ["00000000-0000-4000-8000-000000000000"]}, 404)
        self.assertEqual(self.read_vm(port)["version"], version)

    def test_port_update_keeps_its_precondition_across_the_revocation(self) -> None:
        port = self.create_port(self.create_group(22))
        path = f"ports/{port['id']}"
        headers = {"If-Match": f"revision_number={self.call('GET', path)['revision_number']}"}
        with self.proxy.delay_write(f"/v1/vms/{port['id']}", holds_response=True) as delay:
            update = self._pool.submit(self.send, "PUT", path, {"port": {"security_groups": []}}, NEUTRON_PORT, headers)
            delay.wait_for_arrival()
            self.update_port(port, {"name": "renamed"})
        self.assertEqual(update.result()[0], 412)
        self.cloud.run_sync()
        self.assertTrue(self.is_allowed(port, 22))

    def test_deleted_group_takes_the_rules_that_name_it(self) -> None:
        server_group, client_group = self.create_group(), self.create_group()
        rule = self.create_rule(server_group, 80, remote_group_id=client_group["id"])
        self.create_rule(client_group, 80, remote_group_id=server_group["id"])
        self.call("DELETE", f"security-groups/{client_group['id']}", status=204)
        self.assertNotIn(rule["id"], self.read_rule_ids(server_group))
        self.assertIsNone(self.find_resource(get_policy_path(client_group)))

    def test_deleted_port_leaves_its_groups(self) -> None:
        group = self.create_group()
        self.create_rule(group, 80, remote_group_id=group["id"])
        server, client = self.create_port(group), self.create_port(group, host="")
        self.assertTrue(self.is_allowed(server, 80, get_address(client)))
        self.call("DELETE", f"ports/{client['id']}", status=204)
        self.assertFalse(self.is_allowed(server, 80, get_address(client)))
        self.assertIsNone(self.find_resource(f"/v1/vms/{client['id']}"))

    def test_late_write_does_not_restore_a_deleted_rule(self) -> None:
        # The deletion changes no content, so a condition on the policy's version would admit the late write.
        group = self.create_group()
        port = self.create_port(group)
        with self.proxy.delay_write(get_policy_path(group)) as delay:
            creation = self.start_request("POST", "security-group-rules", self.build_rule(group, 22))
            delay.wait_for_arrival()
            [rule] = self.call("GET", f"security-group-rules?security_group_id={group['id']}&port_range_min=22")
            self.call("DELETE", get_rule_path(rule), status=204)
            self.assertEqual(delay.release(), 409)
        self.assertEqual(creation.result(), 201)
        self.assertFalse(self.is_allowed(port, 22))

    def test_write_between_a_revocation_and_its_commit_omits_the_rule(self) -> None:
        group = self.create_group(22)
        port = self.create_port(group)
        with self.proxy.delay_write(get_policy_path(group), holds_response=True) as delay:
            deletion = self.start_request("DELETE", get_rule_path(group["rules"][22]))
            delay.wait_for_arrival()
            self.create_rule(group, 80)
        self.assertEqual(deletion.result(), 204)
        self.assertEqual([self.is_allowed(port, number) for number in (22, 80)], [False, True])

    def test_overtaken_revocation_succeeds_with_the_later_write(self) -> None:
        group = self.create_group(22, 80)
        with self.proxy.delay_write(get_policy_path(group)) as delay:
            deletion = self.start_request("DELETE", get_rule_path(group["rules"][22]))
            delay.wait_for_arrival()
            self.call("DELETE", get_rule_path(group["rules"][80]), status=204)
            self.assertEqual(delay.release(), 409)
        self.assertEqual(deletion.result(), 204)
        self.assert_rules_match(group)

    def test_late_write_does_not_restore_a_removed_group_or_a_deleted_port(self) -> None:
        group = self.create_group(22)
        removal: JsonObject = {"port": {"security_groups": []}}
        for method, body, status in (("PUT", removal, 200), ("DELETE", None, 204)):
            port = self.create_port()
            path = f"ports/{port['id']}"
            with self.proxy.delay_write(f"/v1/vms/{port['id']}") as delay:
                update = self.start_request("PUT", path, {"port": {"security_groups": [group["id"]]}})
                delay.wait_for_arrival()
                self.call(method, path, body, status)
                self.assertEqual(delay.release(), 409)
            update.result()
            self.assertEqual((self.find_resource(f"/v1/vms/{port['id']}") or {}).get("policies", []), [])

    def test_late_write_does_not_restore_a_removed_address(self) -> None:
        group, addresses = self.create_group(), self.create_resource("address_group", addresses=[])
        self.create_rule(group, 22, remote_address_group_id=addresses["id"])
        port, path = self.create_port(group), f"address-groups/{addresses['id']}"
        body = {"addresses": [f"{OUTSIDE_ADDRESS}/32"]}
        with self.proxy.delay_write(f"/v1/address-sets/{self.project_id}.{addresses['id']}") as delay:
            addition = self.start_request("PUT", f"{path}/add_addresses", body)
            delay.wait_for_arrival()
            self.call("PUT", f"{path}/remove_addresses", body)
            self.assertEqual(delay.release(), 409)
        self.assertEqual(addition.result(), 200)
        self.assertFalse(self.is_allowed(port, 22))
        self.call("PUT", f"{path}/add_addresses", body)
        self.assertTrue(self.is_allowed(port, 22))

    def test_concurrent_deletions_leave_no_rule(self) -> None:
        group = self.create_group(*range(1, 9))
        deletions = [self.start_request("DELETE", get_rule_path(rule)) for rule in group["rules"].values()]
        self.assertEqual({deletion.result() for deletion in deletions}, {204})
        self.assert_rules_match(group)

    def test_store_outage_fails_each_revocation_and_leaves_no_stale_rule(self) -> None:
        group, unused_group = self.create_group(22), self.create_group()
        addresses = self.create_resource("address_group", addresses=[f"{OUTSIDE_ADDRESS}/32"])
        self.create_rule(group, 25, remote_address_group_id=addresses["id"])
        port, updated_port, deleted_port = (self.create_port(group) for _ in range(3))
        revocations: list[tuple[str, str, object]] = [
            ("DELETE", get_rule_path(group["rules"][22]), None),
            ("PUT", f"ports/{updated_port['id']}", {"port": {"security_groups": []}}),
            ("PUT", f"address-groups/{addresses['id']}/remove_addresses", {"addresses": addresses["addresses"]}),
            ("DELETE", f"ports/{deleted_port['id']}", None),
            ("DELETE", f"security-groups/{unused_group['id']}", None),
        ]
        with self.pause_nodes("store", "store-1", "store-2"):
            for _ in range(2):
                requests = [self.start_request(*request, SHORT_TIMEOUT_PORT) for request in revocations]
                self.assertEqual([request.result() for request in requests], [503, 503, 503, 503, 409])
            self.assertEqual(self.call("GET", f"ports/{updated_port['id']}")["security_groups"], [group["id"]])
            creation = self.start_request(
                "POST", "security-group-rules", self.build_rule(group, 80), SHORT_TIMEOUT_PORT
            )
            self.assertEqual(creation.result(), 503)
        with self.run_workers():
            self.cloud.wait_for_empty_journal()
        self.assert_rules_match(group)
        self.assertTrue(all(self.is_allowed(item, 22) for item in (port, updated_port, deleted_port)))
        self.assertEqual([self.send(*request)[0] for request in revocations], [204, 200, 200, 204, 204])
        self.assertEqual([self.is_allowed(port, number) for number in (22, 25, 80)], [False, False, True])
        self.assertFalse(self.is_allowed(updated_port, 80))

    def test_revocation_that_lands_after_its_failure_is_undone(self) -> None:
        group = self.create_group(22)
        with self.proxy.delay_write(get_policy_path(group)) as delay:
            deletion = self.start_request("DELETE", get_rule_path(group["rules"][22]), None, SHORT_TIMEOUT_PORT)
            self.assertEqual(deletion.result(), 503)
            # On a busy machine, the timeout can pass before the write is sent.
            if delay.arrival_event.is_set():
                self.assertIn(delay.release(), (200, 409))
        self.cloud.run_sync()
        self.assert_rules_match(group)

    def test_stalled_request_cannot_commit_a_withdrawn_revocation(self) -> None:
        group = self.create_group(22)
        port, path = self.create_port(group), get_rule_path(group["rules"][22])
        with self.proxy.delay_write(get_policy_path(group), holds_response=True) as delay:
            deletion = self.start_request("DELETE", path)
            delay.wait_for_arrival()
            self.expire_revocations()
            self.cloud.run_sync()
            self.assertTrue(self.is_allowed(port, 22))
        self.assertEqual(deletion.result(), 409)
        self.call("GET", path)

    def test_journal_survives_a_crash_after_the_commit(self) -> None:
        group, port_number = self.create_group(), SHORT_TIMEOUT_PORT + 1
        port = self.create_port(group)
        server = self.cloud.start_neutron("crashing", port_number, {"epochwall": {"api_urls": self.proxy.url}})
        self.cloud.wait_for_api(port_number)
        with self.proxy.delay_write(get_policy_path(group)) as delay:
            creation = self.start_request("POST", "security-group-rules", self.build_rule(group, 22), port_number)
            delay.wait_for_arrival()
            kill_server(server)
            self.assertIsInstance(creation.exception(), OSError)
            self.assertFalse(self.is_allowed(port, 22))
            self.cloud.run_sync()
            self.assertTrue(self.is_allowed(port, 22))

    def test_greater_revision_from_before_a_database_restore_is_no_acknowledgement(self) -> None:
        group = self.create_group(22)
        self.overwrite_policy(group, 10**9)
        self.call("DELETE", get_rule_path(group["rules"][22]), status=204)
        self.assert_rules_match(group)

    def expire_revocations(self) -> None:
        run_sql("UPDATE epochwall_revocations SET creation_time = creation_time - INTERVAL 1 HOUR")
