"""The client's failover, repeats, paging and errors."""

from networking_epochwall.client import CallOptions, Client, DeadlineError, RefusalError
from stack import DriverTestCase, create_options


class ClientTests(DriverTestCase):
    def create_client(self, *urls: str) -> Client:
        return Client(urls, self.cloud.cluster.token, self.cloud.cluster.ca_file)

    def test_write_fails_over_and_takes_effect_once(self) -> None:
        path = f"/v1/policies/{self.project_id}.once"
        client = self.create_client("https://127.0.0.1:1", self.proxy.url, self.cloud.cluster.urls[1])
        with self.proxy.delay_write(path, holds_response=True) as delay:
            # Under a new idempotency key, the repeat would get 412.
            change = client.enforce_write("PUT", path, {"rules": []}, create_options(), must_be_absent=True)
            self.assertEqual(delay.release(), 200)
        self.assertEqual(client.read_resource(path, create_options())["version"], change["revision"])

    def test_failures_are_exceptions(self) -> None:
        with self.assertRaises(RefusalError) as raised:
            self.client.enforce_write("PUT", "/v1/policies/invalid", {"rules": [{}]}, create_options())
        self.assertEqual((raised.exception.status, raised.exception.code), (400, "invalid-request"))
        with self.assertRaises(RefusalError):
            Client(self.cloud.cluster.urls, "unknown", self.cloud.cluster.ca_file).find_resource(
                "/v1/vms/a", create_options()
            )
        with self.assertRaisesRegex(DeadlineError, "CERTIFICATE_VERIFY_FAILED"):
            Client(self.cloud.cluster.urls, "unknown", None).find_resource("/v1/vms/a", CallOptions.from_timeout(3))
        with self.assertRaises(ValueError):
            self.create_client("http://127.0.0.1:1")

    def test_list_has_every_page(self) -> None:
        hosts = self.client.list_resources("/v1/hosts", page_timeout_s=60, page_size=2)
        self.assertEqual([host["id"] for host in hosts], ["host-0", "host-1", "host-2"])
