"""Steps that several cases of restores share."""

import shutil

from driver.cluster import Cluster
from driver.rules import ALLOWED_PORT
from driver.waiting import wait_until

OBSERVATION_SECONDS = 5


def list_violations_after_attestation(cluster, old_nodes):
    """Stops `old_nodes`, the last that can renew a lease of host-1, and attests that. host-0 must then take over "vm"."""
    cluster.stop_nodes(*[node for node in old_nodes if node in cluster.processes])
    cluster.attest_restore()
    violations = ["host-1 still forwards when the store serves"] * cluster.is_forwarded("host-1", "vm", ALLOWED_PORT)
    if wait_until(lambda: cluster.is_forwarded("host-0", "vm", ALLOWED_PORT), 30) is None:
        violations.append("host-0 does not forward the VM after a true attestation")
    status, reply = cluster.send_request("PUT", "/v1/policies/acme.vm?timeout_ms=20000", {"rules": []})
    print(f"revocation after the attestation: {status} {reply}")
    if status != 200:
        return [*violations, f"the revocation returned {status} after a true attestation"]
    for host in ("host-0", "host-1"):
        if cluster.measure_forwarding(host, "vm", ALLOWED_PORT, OBSERVATION_SECONDS) > 0:
            violations.append(f"{host} forwarded under the revoked rule after the attestation")
    return violations


def restore_on_site(cluster, stores, backup_file, *flags):
    cluster.stores = cluster.store_pool = stores
    for store in stores:
        cluster.replace_disk(store)
    cluster.initialize_store("--from-backup", backup_file, *flags)
    cluster.start_nodes(*stores)


def run_reconcile(cluster):
    result = cluster.run_reconciliation()
    print(result.stderr, result.stdout, f"exit code {result.returncode}\n")
    return result.returncode


class ImagedCluster(Cluster):
    """`image` is a copy of the first voter's directory from before its first start."""

    def initialize_store(self, *flags, **options):
        super().initialize_store(*flags, **options)
        self.image = shutil.copytree(self.get_data_directory("store-0"), self.directory / "image", dirs_exist_ok=True)
        # Without this mistaken confirmation, the image would not start.
        (self.image / "confirm-first-start").touch()
