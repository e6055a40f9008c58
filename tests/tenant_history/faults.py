"""Injects faults and restores, and records their times."""

import random
import signal
import time

from driver.waiting import read_clock, wait_until
from tenant_history.objects import INFINITY

ALL_FAULTS = (
    "kill:leader,pause:leader,partition:leader,inbound:leader,outbound:leader,transfer:leader,stop:leader,kill:follower,empty-disk:follower,"
    "cut-dedicated-relays:leader,kill:stores,power-loss:majority,power-loss:stores,kill:relay,pause:relay,kill:relays,pause:relays,kill:witness,"
    "kill:witnesses,pause:witnesses,kill:host,stop:host,pause:host,partition:host,partition:rack,inbound:host,outbound:host,cut-relays:host,"
    "stutter:host,stutter:leader,stutter:relays,cut-hosts:host,cut-dedicated-relays:host,take-over:host,take-over:host,take-over:host"
)


class FaultInjector:
    def __init__(self, cluster, options, record):
        self.cluster, self.options, self.record = cluster, options, record

    def inject_fault(self, kind, generator, blocked_links, track):
        cluster = self.cluster
        leader = cluster.get_status().get("leader") or cluster.stores[0]
        followers, host = [store for store in cluster.stores if store != leader], generator.choice(cluster.hosts)
        action, scope = kind.split(":")
        nodes = {
            "leader": [leader],
            "follower": followers[:1],
            "stores": cluster.stores,
            "majority": generator.sample(cluster.stores, len(cluster.stores) // 2 + 1),
            "relay": [generator.choice(cluster.relays or cluster.stores)],
            "relays": cluster.relays,
            "witness": [generator.choice(cluster.witnesses or cluster.stores)],
            "witnesses": cluster.witnesses,
            "host": [host],
            "rack": generator.sample(cluster.hosts, 2),
        }[scope]
        if not nodes:
            return
        duration = generator.choice([0.1, 0.4, 1, 2.5, cluster.lease * 1.4])
        fault = {"kind": kind, "nodes": nodes, "start": read_clock(), "end": INFINITY}
        self.record["faults"].append(fault)
        peers = {
            "cut-relays": cluster.relays + cluster.stores,
            "cut-hosts": cluster.hosts,
            "cut-dedicated-relays": cluster.relays,
        }.get(action, cluster.list_nodes())
        links = [(node, peer) for node in nodes for peer in peers if peer not in nodes]
        if action in ("kill", "stop", "power-loss", "empty-disk"):
            cluster.stop_nodes(*nodes, signal_number=signal.SIGTERM if action == "stop" else signal.SIGKILL)
            if action in ("power-loss", "empty-disk"):
                cluster.clear_runtime_directories(*nodes)
            if action == "empty-disk":
                cluster.replace_disk(nodes[0])
            fault["stopped"] = read_clock()
            time.sleep(duration)
            fault["restarted"] = read_clock()
            cluster.start_nodes(*nodes)
        elif action == "pause":
            cluster.signal_nodes(signal.SIGSTOP, *nodes)
            time.sleep(duration)
            cluster.signal_nodes(signal.SIGCONT, *nodes)
        elif action == "stutter":
            for _ in range(int(duration / 0.1) + 1):
                cluster.signal_nodes(signal.SIGSTOP, *nodes)
                time.sleep(0.09)
                cluster.signal_nodes(signal.SIGCONT, *nodes)
                time.sleep(0.01)
        elif action == "set-lease":
            cluster.send_request(
                "PUT",
                "/v1/cluster/lease",
                {"duration_ms": int(cluster.lease * generator.choice([400, 1000]))},
                timeout=5,
            )
        elif action == "transfer":
            cluster.send_request("PUT", "/v1/cluster/leader", {"leader": followers[0]}, timeout=5)
        elif action == "take-over":
            old = cluster.processes[host]
            cluster.start_nodes(host, flags=["--take-over"])
            wait_until(lambda: old.poll() is not None or cluster.processes[host].poll() is not None, 30)
            if old.poll() is None:
                fault["is_refused"], cluster.processes[host] = True, old
        else:
            reverse_links = [link[::-1] for link in links]
            blocked_links[track] = {"inbound": reverse_links, "outbound": links}.get(action, links + reverse_links)
            cluster.block_links(sum(blocked_links.values(), []))
            time.sleep(duration)
            blocked_links[track] = []
            cluster.block_links(sum(blocked_links.values(), []))
        fault["end"] = read_clock()
        if action in ("power-loss", "empty-disk") or scope.startswith("witness"):
            time.sleep(cluster.lease + 1)
        time.sleep(generator.uniform(0.5, 2))

    def run_faults(self, kinds, track, blocked_links, deadline):
        generator = random.Random(f"{self.options.seed}{track}{len(self.record['restores'])}")
        while kinds and read_clock() < deadline:
            self.inject_fault(generator.choice(kinds), generator, blocked_links, track)
            for node, process in list(self.cluster.processes.items()):
                if (node.startswith("host")) == (track == "host") and process.poll() is not None:
                    self.record["errors"].append(
                        f"{node} exited by itself with {process.returncode} at {read_clock():.1f}"
                    )
                    self.cluster.start_nodes(node)

    def restore_backup(self, backup_file):
        cluster = self.cluster
        fault = {"kind": "restore:all", "nodes": cluster.hosts, "start": read_clock(), "end": INFINITY}
        self.record["faults"].append(fault)
        cluster.stop_nodes(*cluster.stores, *cluster.witnesses)
        for store in cluster.stores:
            cluster.replace_disk(store)
        cluster.initialize_store("--from-backup", backup_file, "--resume-with-old-rules")
        cluster.start_nodes(*cluster.stores, *cluster.witnesses)
        cluster.attest_restore()
        cluster.wait_until_ready(timeout=60)
        plan = cluster.call_api("GET", "/v1/reconciliation")
        fault["end"] = read_clock()
        self.record["restores"].append(
            {"start": fault["start"], "history": plan["history_id"], "backup_revision": plan["backup_revision"]}
        )
