#!/usr/bin/env python3
"""Does the main job with a Python client generated from the OpenAPI document, then runs schemathesis.

Starts its own cluster. Needs `pip install openapi-python-client schemathesis`.
"""

import argparse
import importlib
import json
import socket
import struct
import subprocess
import sys
from pathlib import Path
from typing import Any

from testbed.cluster import add_binary_option, create_rule
from testbed.dev_cluster import ApiConnection, DevCluster, start_dev_cluster
from testbed.namespaces import check_condition

PACKAGE = "epochwall_client"
CHECKS = (
    "not_a_server_error,status_code_conformance,content_type_conformance,response_schema_conformance,"
    "response_headers_conformance,ignored_auth"
)


class GeneratedClient:
    """Calls the generated package, which does not exist when this file is type-checked."""

    def __init__(self, cluster: DevCluster, token: str) -> None:
        self.models = importlib.import_module(f"{PACKAGE}.models")
        client_type = importlib.import_module(PACKAGE).AuthenticatedClient
        self.client = client_type(cluster.urls[0], token=token, verify_ssl=cluster.create_tls_context())

    def call(self, operation: str, *path_arguments: str, expected_status: int = 200, **bodies: object) -> Any:  # noqa: ANN401
        """`bodies` is empty, or maps the name of the request's model to its fields."""
        models = [getattr(self.models, model).from_dict(fields) for model, fields in bodies.items()]
        body = {"body": models[0]} if models else {}
        function = importlib.import_module(f"{PACKAGE}.api.{operation}").sync_detailed
        response = function(*path_arguments, client=self.client, **body)
        check_condition(response.status_code == expected_status, f"{operation} returned {response.content!r}")
        check_condition(response.parsed is not None, f"{operation}: cannot parse {response.content!r}")
        return response.parsed


def is_forwarded(cluster: DevCluster, host: str, vm: str, port: int) -> bool:
    """Sends an inbound TCP SYN through the host's probe port."""
    addresses = socket.inet_aton("203.0.113.9") + socket.inet_aton("10.0.0.5")
    ip_header = struct.pack("!BBHIBBH", 0x45, 0, 40, 0, 64, socket.IPPROTO_TCP, 0) + addresses
    tcp_header = struct.pack("!HHIIBBHI", 50000, port, 0, 0, 0x50, 0x02, 1024, 0)
    frame = bytes.fromhex("525400000001 525400000002 0800") + ip_header + tcp_header
    ip, probe_port = cluster.probe_addresses[host].split(":")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.settimeout(5)
        probe.sendto(struct.pack("!QBB", 1, 0, len(vm)) + vm.encode() + frame, (ip, int(probe_port)))
        return probe.recv(64)[8] == 0


def run_main_job(cluster: DevCluster) -> None:
    operator = GeneratedClient(cluster, cluster.token)
    token = operator.call("access.create_token", NewToken={"id": "acme", "role": "tenant", "tenant": "acme"})
    tenant = GeneratedClient(cluster, token.secret)
    http, ssh = (create_rule(f"port-{port}", "ingress", "tcp", destination_ports=str(port)) for port in (80, 22))
    tenant.call("policies.put_policy", "acme.web", PolicyRules={"rules": [http]})
    operator.call("vms.put_vm", "web-1", VmSpec={"tenant": "acme", "policies": ["acme.web"]})
    operator.call("vms.place_vm", "web-1", Placement={"host": "host-0"})
    staged = operator.call("vms.prepare_migration", "web-1", MigrationTarget={"target": "host-1"})
    change = tenant.call("policies.patch_policy", "acme.web", PolicyPatch={"add": [ssh], "remove": ["port-80"]})
    check_condition(change.state == "enforced", f"the change is {change.state}")

    def probe_hosts() -> list[bool]:
        return [is_forwarded(cluster, host, "web-1", port) for host in ("host-0", "host-1") for port in (80, 22)]

    check_condition(probe_hosts() == [False, True, False, False], "the source does not enforce the change")
    operator.call("vms.cut_over_migration", "web-1", StagedEpoch={"epoch": staged.epoch})
    check_condition(probe_hosts() == [False, False, False, True], "the target does not enforce the change")
    vm = tenant.call("vms.get_vm", "web-1")
    check_condition((vm.host, vm.version) == ("host-1", change.revision), f"unexpected VM: {vm}")
    check_condition(tenant.call("policies.get_policy", "acme.web").rules[0].to_dict() == ssh, "the rule differs")
    check_condition(tenant.call("vms.list_vms").items[0].id == "web-1", "the VM is not listed")
    problem = tenant.call("policies.delete_policy", "acme.web", expected_status=409)
    check_condition("attached" in problem.detail, f"unexpected problem: {problem}")
    print("The generated client changed a rule during a migration.")


def remove_blocking_parameters(document: Path) -> None:
    """With a random value of one of these, nearly every request would be refused without reaching its command."""
    names = {"Epochwall-After", "Epochwall-Tenant", "Epochwall-User", "If-None-Match", "if_history"}
    content = json.loads(document.read_text())
    for operation in (operation for path in content["paths"].values() for operation in path.values()):
        operation["parameters"] = [item for item in operation.get("parameters", []) if item["name"] not in names]
    document.write_text(json.dumps(content))


def run_schemathesis(cluster: DevCluster, document: Path, token: str, example_count: int) -> None:
    # A timeout that the fuzzer chooses, such as 0, rightly ends in 504. Known ids let it reach existing resources.
    config = cluster.directory / "schemathesis.toml"
    config.write_text(
        '[parameters]\n"query.timeout_ms" = 30000\n'
        '[[operations]]\ninclude-path-regex = "^/v1/vms/.*/"\nparameters = { "path.id" = "web-1" }\n'
        '[[operations]]\ninclude-operation-id = "delete_vm"\nparameters = { "path.id" = "web-2" }\n'
        '[[operations]]\ninclude-path-regex = "^/v1/policies/.*/"\nparameters = { "path.id" = "acme.web" }\n'
    )
    subprocess.run(
        [
            *(sys.executable, "-m", "schemathesis.cli", "--config-file", str(config), "run", str(document)),
            *("--url", cluster.urls[0], "--tls-verify", cluster.ca_file, "--header", f"Authorization: Bearer {token}"),
            *("--checks", CHECKS, "--max-examples", str(example_count), "--seed", "1"),
            # These would take the cluster or the fuzzer's own token away.
            *("--exclude-operation-id", "remove_voter", "--exclude-operation-id", "revoke_token"),
            # The fuzzer learns the store nodes' serials from other responses.
            *("--exclude-operation-id", "revoke_certificate"),
        ],
        check=True,
        cwd=cluster.directory,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--examples", type=int, default=50, help="generated requests for each operation and phase")
    arguments = parser.parse_args()
    with start_dev_cluster(arguments.binary, "--relays", "0", "--hosts", "2") as cluster:
        document = cluster.directory / "openapi.json"
        document.write_bytes(subprocess.check_output([arguments.binary, "openapi"]))
        config = cluster.directory / "generator.json"
        config.write_text(
            '{"post_hooks": [], "content_type_overrides": {"application/openmetrics-text": "text/plain"}}'
        )
        subprocess.run(
            [
                *(sys.executable, "-m", "openapi_python_client", "generate", "--path", str(document), "--meta", "none"),
                *("--config", str(config), "--output-path", str(cluster.directory / PACKAGE), "--fail-on-warning"),
            ],
            check=True,
        )
        sys.path.insert(0, str(cluster.directory))
        run_main_job(cluster)
        operator = ApiConnection(cluster, cluster.urls[0], cluster.token)
        operator.call("PUT", "/v1/quotas/acme", {"max_policies": 100, "max_rules": 1000, "changes_per_second": 10000})
        tenant_token = operator.call("POST", "/v1/tokens", {"id": "fuzzer", "role": "tenant", "tenant": "acme"})[
            "secret"
        ]
        remove_blocking_parameters(document)
        for token in (tenant_token, cluster.token):
            run_schemathesis(cluster, document, token, arguments.examples)


if __name__ == "__main__":
    main()
