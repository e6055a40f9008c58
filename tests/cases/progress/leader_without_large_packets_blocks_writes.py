"""A leader that receives no large packets stays the leader, and every write of a large policy fails for as long as that lasts.

Trigger: packets of over 1,500 bytes to the leader are dropped, as when its switch port has a smaller MTU than the network.
Clients keep writing a policy of 300 rules, and revoke one rule of another policy, with the CLI and all three addresses.
With --control the same fault hits a follower.
Expected (docs/promises.md, Progress; docs/store.md, Returning nodes): the two followers reach each other and every relay, so
one of them takes over, and both changes are acknowledged.
"""

import json
import subprocess
import threading
import time

from driver.addresses import get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, build_rule, build_rules
from driver.waiting import read_clock

FAULT_SECONDS, FAILOVER_SECONDS = 50, 15


def drop_large_packets(match):
    chain = f"chain input {{\ntype filter hook input priority 0;\n{match} meta length > 1500 drop\n}}"
    subprocess.run(["nft", "-f", "-"], input=f"table ip mtu {{\n{chain}\n}}\n", text=True, check=True)


def list_violations():
    with Cluster(witness_count=3) as cluster:
        for vm, host in zip(("large", "small"), cluster.hosts, strict=True):
            cluster.create_vm(vm, host, [ALLOW_RULE], source_check=False)
        leader = cluster.find_leader()
        followers = [store for store in cluster.stores if store != leader]
        start, results = read_clock(), {"large": [], "small": []}
        drop_large_packets(f"ip daddr {get_address(followers[1] if IS_CONTROL else leader)}")

        def run_writes(name):
            while (elapsed := read_clock() - start) < FAULT_SECONDS:
                port, path = 2000 + len(results[name]), cluster.directory / f"{name}.json"
                path.write_text(json.dumps(build_rules(300, port) if name == "large" else [build_rule("rule", port)]))
                result = cluster.run_cli("policy", "apply", f"acme.{name}", path, stores=[*followers, leader])
                results[name].append(
                    (round(elapsed), round(read_clock() - start), result.returncode, result.stderr.strip())
                )
                time.sleep(1)

        threads = [threading.Thread(target=run_writes, args=(name,)) for name in results]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        print(f"the leader was {leader}, and is {cluster.find_leader()}")
        violations = []
        for name, attempts in results.items():
            failures = [attempt for attempt in attempts if attempt[2] and attempt[0] >= FAILOVER_SECONDS]
            slowest = max(attempt[1] - attempt[0] for attempt in attempts)
            print(
                f"{name}: {len(attempts)} commands, {sum(bool(it[2]) for it in attempts)} failed, slowest {slowest} s",
                failures[-1:],
            )
            if failures:
                violations.append(f"{len(failures)} {name} writes failed after the first {FAILOVER_SECONDS} s")
        return violations


run_case(list_violations)
