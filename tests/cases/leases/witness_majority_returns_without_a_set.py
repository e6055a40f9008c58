"""One of three witnesses is dead, and another reboots in 20 s. Much later the store nodes stop, and two witnesses run.

Expected: the host reaches a majority of the witnesses, and keeps forwarding. Control: the reboot takes 3 s."""

from leases_driver import *


def check_traffic(is_control):
    with WitnessCluster() as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        cluster.stop_nodes("witness-0", "witness-1")
        time.sleep(3 if is_control else 20)
        cluster.start_nodes("witness-1")
        time.sleep(15)
        kinds = [(witness_set["kind"], witness_set["state"]) for witness_set in cluster.list_witness_sets()]
        prober = Prober(cluster, "host-0", "vm", interval=0.01)
        cluster.stop_nodes(*cluster.stores)
        time.sleep(2 * cluster.lease)
        prober.stop()
        drop_count = len(prober.list_drop_times())
        return (
            bool(drop_count),
            f"witness sets before the store outage: {kinds}; {drop_count} of {len(prober.samples)} permitted packets were dropped",
        )


run_scenario(check_traffic)
