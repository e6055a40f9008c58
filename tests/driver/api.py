"""Calls the API of the store."""

import http.client
import json
import os
import threading
import time
import urllib.error
import urllib.request
from typing import NamedTuple

from driver.errors import SetupError, require
from driver.waiting import read_clock, wait_until


class RetryPolicy(NamedTuple):
    """When `call_api` repeats a request, and what it accepts."""

    retried_statuses: tuple[int, ...] = ()
    attempt_limit: int = 1
    interval: float = 0
    accepted_statuses: tuple[int, ...] = (200,)
    has_idempotency_key: bool = False
    timeout: float = 40


def encode_json(value):
    return value if value is None or isinstance(value, bytes) else json.dumps(value, separators=(",", ":")).encode()


def fetch_page(url, timeout=2, tls_context=None):
    """Returns (status, text) of a GET without a token. Status 0 means that no response arrived."""
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls_context)
    )
    try:
        with opener.open(url, timeout=timeout) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, ""
    except OSError:
        return 0, ""


class ApiClient:
    """A subclass sets `stores`, `token` and `tls_context`."""

    retry_policy = RetryPolicy()
    default_headers = {"Content-Type": "application/json", "Epochwall-Unknown-State": "true"}
    reuses_connections = False

    def __init__(self):
        self.connections = threading.local()

    def connect_to_store(self, store):
        """Returns an `HTTPSConnection` to `store`."""
        raise NotImplementedError

    def forget_connections(self):
        """Makes this thread's next requests use new connections."""
        vars(self.connections).clear()

    def send_bytes(self, method, path, body=None, store=None, headers=None, timeout=40, token=None, is_reused=False):
        """Returns (status, bytes). Status 0 means that no response arrived, and the bytes then describe the error."""
        store = store or self.get_default_store()
        connection = (is_reused and vars(self.connections).pop(store, None)) or self.connect_to_store(store)
        headers = {"Authorization": f"Bearer {token or self.token}", **self.default_headers, **(headers or {})}
        try:
            connection.timeout = timeout
            if connection.sock:
                connection.sock.settimeout(timeout)
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            result = response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return 0, repr(error).encode()
        if is_reused:
            vars(self.connections)[store] = connection
        else:
            connection.close()
        return result

    def get_default_store(self):
        return self.stores[0]

    def send_request(self, method, path, body=None, store=None, headers=None, timeout=40, token=None):
        """Returns (status, JSON body). Status 0 means that no response arrived."""
        body = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        status, content = self.send_bytes(method, path, body, store, headers, timeout, token, self.reuses_connections)
        if status == 0:
            return 0, {"detail": content.decode()}
        return status, json.loads(content) if content.startswith(b"{") else {}

    def send_timed_request(self, method, path, body=None, **options):
        """Returns (status, JSON body, seconds)."""
        start = read_clock()
        return *self.send_request(method, path, body, **options), read_clock() - start

    def call_api(self, method, path, body=None, store=None, token=None):
        """Returns the JSON body, or raises once `retry_policy` gives up."""
        policy = self.retry_policy
        headers = {"Idempotency-Key": os.urandom(8).hex()} if policy.has_idempotency_key and method != "GET" else {}
        for _ in range(policy.attempt_limit):
            status, reply = self.send_request(method, path, body, store, headers, policy.timeout, token)
            if status not in policy.retried_statuses:
                break
            time.sleep(policy.interval)
        if status not in policy.accepted_statuses:
            raise SetupError(f"{method} {path} returned {status}: {reply}")
        return reply

    def get_status(self):
        for store in self.stores:
            status, reply = self.send_request("GET", "/v1/cluster?timeout_ms=500", store=store, timeout=1)
            if status == 200 and reply.get("leader"):
                return reply
            # While the log may lack the revocation of a token, the status is this refusal.
            if reply.get("type", "").endswith(("history-unverified", "history-stopped")):
                return {"suspension": reply["detail"]}
        return {}

    def names_voters(self, refusal):
        """Returns whether the text `refusal` is what a store node without a leader tells a token that is valid in its log."""
        return f"its voters are {', '.join(self.stores)}" in refusal

    def find_leader(self, timeout=20):
        leaders = []

        def has_leader():
            leaders.append(self.get_status().get("leader"))
            return leaders[-1]

        require(wait_until(has_leader, timeout) is not None, f"no leader within {timeout} s")
        return leaders[-1]

    def list_witness_sets(self):
        return self.get_status().get("lease", {}).get("witness_sets", [])

    def has_dedicated_set(self):
        return any((item["kind"], item["state"]) == ("dedicated", "current") for item in self.list_witness_sets())

    def list_serials(self, node):
        """`node` is ROLE/ID."""
        return [item["serial"] for item in self.call_api("GET", "/v1/certificates")["items"] if item["node"] == node]

    def get_host(self, host):
        return self.call_api("GET", f"/v1/hosts/{host}")

    def list_vms(self):
        return {vm["id"]: vm for vm in self.call_api("GET", "/v1/vms")["items"]}

    def create_token(self, token_id, role, tenant=None):
        """Returns the secret."""
        body = {"id": token_id, "role": role, **({"tenant": tenant} if tenant else {})}
        return self.call_api("POST", "/v1/tokens", body)["secret"]

    def create_vm(self, vm, host, rules, **fields):
        """Creates the policy `acme.VM` and a VM of the tenant `acme` with it, and places the VM."""
        self.call_api("PUT", f"/v1/policies/acme.{vm}", {"rules": rules})
        self.call_api("PUT", f"/v1/vms/{vm}", {"tenant": "acme", "policies": [f"acme.{vm}"], **fields})
        self.call_api("POST", f"/v1/vms/{vm}/place", {"host": host})

    def migrate_vm(self, vm, target):
        epoch = self.call_api("POST", f"/v1/vms/{vm}/migration", {"target": target})["epoch"]
        self.call_api("POST", f"/v1/vms/{vm}/migration/cutover", {"epoch": epoch})
