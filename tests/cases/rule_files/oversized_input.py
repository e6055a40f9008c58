#!/usr/bin/env python3
"""Sends input past the stated limits through the CLI (4 GiB of address space, 20 s) and the API.

Fails if any input is accepted, crashes the command, or takes over 5 s to refuse."""

import json
import resource
import subprocess
import time

from driver.api import encode_json
from driver.case import run_case
from driver.environment import get_binary
from driver.load import LoadCluster
from driver.rules import build_rule

RULE_YAML = "{id: a, priority: 1, direction: ingress, action: allow}"
ALIASES = "a0: &a0 [x,x,x,x,x,x,x,x,x]\n" + "".join(
    f"a{n}: &a{n} [{','.join([f'*a{n - 1}'] * 9)}]\n" for n in range(1, 12)
)
FILES = {
    "aliases.yaml": lambda: ALIASES + "rules: *a11\n",
    "alias-in-rule.yaml": lambda: f"rules:\n- &r {RULE_YAML}\n" + "- *r\n" * 20_000_000,
    "long-alias.yaml": lambda: (
        f"rules:\n- &r {{id: a, priority: {'0' * 5_000_000}1, direction: ingress, action: allow}}\n"
        + "".join(f"- {{<<: *r, id: r{n}}}\n" for n in range(100_001))
    ),
    "deep.yaml": lambda: "rules: " + "[" * 50_000_000,
    "deep-flow.yaml": lambda: "- " + "{a: " * 20_000_000,
    "wide-flow.yaml": lambda: "[[" + "a," * 100_000_000 + "]]",
    "flow-rules.yaml": lambda: (
        "{rules: [" + ",".join(RULE_YAML.replace("id: a", f"id: r{n}") for n in range(3_000_000)) + "]}"
    ),
    "deep.json": lambda: '{"rules":' + "[" * 50_000_000,
    "long-id.json": lambda: json.dumps([build_rule("a" * 100_000_000, 1, "allow-stateless", protocol="tcp")]),
    "100001.json": lambda: json.dumps(
        [build_rule(f"r{n}", 1, "allow-stateless", protocol="tcp") for n in range(100_001)]
    ),
    "wide.csv": lambda: "id,priority,direction,action\n" + "," * 200_000_000,
    "wide-header.csv": lambda: "," * 200_000_000,
    "300-mib.json": lambda: " " * (300 << 20),
}
REQUESTS = {
    "deep": lambda: ("PUT", "/v1/policies/acme.x", b'{"rules":' + b"[" * 30_000_000),
    "long id": lambda: (
        "PUT",
        "/v1/policies/acme.x",
        {"rules": [build_rule("a" * 30_000_000, 1, "allow-stateless", protocol="tcp")]},
    ),
    "long key": lambda: ("PUT", "/v1/policies/acme.x", {"k" * 30_000_000: 1}),
    "100,001 rules": lambda: (
        "PUT",
        "/v1/policies/acme.x",
        {"rules": [build_rule(f"r{n}", 1, "allow-stateless", protocol="tcp") for n in range(100_001)]},
    ),
    "65 MiB": lambda: ("PUT", "/v1/policies/acme.x", b" " * (65 << 20)),
    "5M removals": lambda: ("PATCH", "/v1/policies/acme.main", {"remove": [f"{n}" for n in range(5_000_000)]}),
    "5M policies": lambda: ("PUT", "/v1/vms/acme-0", {"tenant": "acme", "policies": ["a"] * 5_000_000}),
    "long path": lambda: ("GET", "/v1/policies/acme." + "a" * 60_000, None),
    "large limit": lambda: ("GET", "/v1/vms?limit=99999999999", None),
    "large timeout": lambda: ("GET", "/v1/changes/1?timeout_ms=99999999999999999999", None),
}


def run_command(*arguments):
    """Returns (exit code, seconds, standard error)."""
    start_time = time.monotonic()
    limit_memory = lambda: resource.setrlimit(resource.RLIMIT_AS, (4 << 30, 4 << 30))
    result = subprocess.run(["timeout", "20", get_binary(), *arguments], capture_output=True, preexec_fn=limit_memory)
    return result.returncode, time.monotonic() - start_time, result.stderr


def check_case():
    with LoadCluster(host_count=1, relay_count=3) as cluster:
        failures, slowest_seconds = [], 0
        for name, generate_text in FILES.items():
            path = cluster.directory / name
            path.write_text(generate_text())
            code, seconds, error = run_command("policy", "apply", "acme.x", str(path), "--dir", str(cluster.directory))
            print(
                f"{name} ({path.stat().st_size >> 10} KiB): exit {code}, {seconds:.2f} s, {len(error)} bytes: {error[-150:]}",
                flush=True,
            )
            path.unlink()
            failures += [name] * (code not in (1, 4) or seconds > 5 or len(error) > 4096)
            slowest_seconds = max(slowest_seconds, seconds)
        token = cluster.create_tenant("acme", ["host-0"])
        for name, build_request in REQUESTS.items():
            method, path, body = build_request()
            body, start_time = encode_json(body), time.monotonic()
            status, reply = cluster.send_bytes(method, path, body, token=token, timeout=60)
            seconds = time.monotonic() - start_time
            print(
                f"{name}: {status}, {seconds:.2f} s, {len(reply)} bytes, leader peak {cluster.get_memory_mib(cluster.leader, 'VmHWM')} MiB: {reply[-130:]}"
            )
            failures += [name] * (not 400 <= status < 500 or seconds > 5 or len(reply) > 4096)
    return bool(failures), (f"failed: {failures}; slowest file {slowest_seconds:.1f} s")


run_case(check_case)
