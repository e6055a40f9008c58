#!/usr/bin/env python3
"""On a slow uplink, the Rust client takes its own upload's queueing delay for silent nodes, and never finishes the upload.

Trigger: `policy apply` of 20,000 rules (2.3 MB) with all three healthy store nodes in `--api`, through a router that
forwards 2 Mbit/s and queues up to 500 ms. No node has a fault. The link needs about 11 s, and the timeout is 30 s.
Expected (docs/api.md, Progress): exit code 0, as with one URL.
Got: each hedged attempt shares the link with the previous one, and the next one cancels that. Exit code 6 after 32 s, with
"no store node answered"; the link has carried the body three times over, and the policy does not exist.
--control: `--api` names only the leader, which disables hedging.
"""

import json
import subprocess
import sys

from driver.addresses import CLIENT_PORT, get_address
from driver.case import run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import read_clock

RULE_COUNT = 20_000
NETWORK_SCRIPT = """
mount -t tmpfs tmpfs /run
ip netns add router
ip netns add client
ip link add uplink type veth peer name wan netns router
ip -n router link add lan type veth peer name eth netns client
ip address add 10.9.0.1/24 dev uplink
ip -n router address add 10.9.0.2/24 dev wan
ip -n router address add 10.9.1.1/24 dev lan
ip -n client address add 10.9.1.2/24 dev eth
ip link set uplink up
ip -n router link set wan up
ip -n router link set lan up
ip -n client link set eth up gso_max_segs 1
for prefix in "" "ip netns exec router" "ip netns exec client"; do
    $prefix sh -c 'echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet; echo 1 > /proc/sys/net/ipv4/ip_forward'
done
ip route add 10.9.1.0/24 via 10.9.0.2
ip -n router route add 127.1.0.0/24 via 10.9.0.1
ip -n client route add default via 10.9.1.1
ip netns exec client sh -c 'echo reno > /proc/sys/net/ipv4/tcp_congestion_control'
tc -n router qdisc add dev wan root tbf rate 2mbit burst 16k latency 500ms
"""


def list_violations():
    subprocess.run(["sh", "-ec", NETWORK_SCRIPT], check=True)
    with Cluster(relay_count=0, host_count=1) as cluster:
        rule_file = cluster.directory / "rules.json"
        rule_file.write_text(
            json.dumps([build_rule(f"rule-{index}", 1 + index, priority=index) for index in range(RULE_COUNT)])
        )
        leader = cluster.get_status()["leader"]
        stores = [leader] + [store for store in cluster.stores if store != leader and "--control" not in sys.argv]
        urls = ",".join(f"https://{get_address(store)}:{CLIENT_PORT}" for store in stores)
        start = read_clock()
        result = cluster.run_command(
            "policy",
            "apply",
            "acme.web",
            rule_file,
            "--api",
            urls,
            "--ca-file",
            cluster.certificates / "ca.pem",
            "--token",
            cluster.token,
            check=False,
            prefix=["ip", "netns", "exec", "client"],
        )
        duration = read_clock() - start
        print(f"{result.stderr}exit code {result.returncode} after {duration:.1f} s")
        print("router:", subprocess.getoutput("tc -n router -s qdisc show dev wan | grep Sent").strip())
        status = cluster.send_request("GET", "/v1/policies/acme.web/history")[0]
        return [f"exit code {result.returncode} after {duration:.1f} s; reading the policy returns {status}"] * (
            result.returncode != 0
        )


run_case(list_violations)
