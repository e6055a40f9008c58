"""A damaged snapshot file on a running leader keeps every node that needs a snapshot out of the cluster.

Trigger: one byte of the leader's `snapshot` file changes while the leader runs (bit rot). Later a follower's machine is
replaced as in "Replace a voter": same id, empty data directory. Default settings.
Expected (docs/store.md, docs/operations.md, Recovery): the damage is reported, and the follower rejoins by itself. The leader's memory and the third
voter both hold an intact state.
Got: the leader sends the same damaged file about once a second, without end. It neither verifies nor rewrites the
file. The follower logs a checksum mismatch of its own temporary file, and is never admitted.
`--control` leaves the byte unchanged.
"""

from driver.case import IS_CONTROL, run_case
from driver.rules import build_rules
from driver.store_cluster import StoreCluster
from driver.waiting import wait_until

REJOIN_TIMEOUT_SECONDS = 45


def flip_byte(path):
    with open(path, "r+b") as file:
        offset = path.stat().st_size // 2
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1]))


def check_case():
    with StoreCluster() as cluster:
        cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": build_rules(3)})
        leader = cluster.find_leader()
        follower = next(store for store in cluster.stores if store != leader)
        if not IS_CONTROL:
            flip_byte(cluster.get_data_directory(leader) / "snapshot")
        cluster.stop_nodes(follower)
        cluster.clear_runtime_directories(follower)
        cluster.replace_disk(follower)
        cluster.start_nodes(follower)

        def has_rejoined():
            # A service manager restarts a node that exits after it has detected the damage.
            cluster.start_nodes(*[store for store in cluster.stores if not cluster.is_running(store)])
            return all(map(cluster.is_ready, cluster.stores))

        seconds = wait_until(has_rejoined, REJOIN_TIMEOUT_SECONDS, 0.2)
        if seconds is not None:
            return False, f"{follower} rejoined after {seconds:.1f} s"
        failures = [line for line in cluster.read_log(follower).splitlines() if "snapshot" in line]
        reports = [line for line in cluster.read_log(leader).splitlines() if "snapshot" in line.lower()]
        print("last line of the follower:", *failures[-1:])
        print("last line of the leader about a snapshot:", *reports[-1:])
        return (
            True,
            f"{follower} is not admitted after {REJOIN_TIMEOUT_SECONDS} s and {len(failures)} failed snapshot transfers",
        )


run_case(check_case)
