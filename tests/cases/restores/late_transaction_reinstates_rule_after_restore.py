"""`transaction apply` supplies the store's present history, so a file from before a restore reinstates a revoked rule.

Trigger: a system owns a policy. Its value 4 (no rule) is backed up. A worker writes a file with value 5 (allow), and is delayed.
Value 6 (no rule) is acknowledged. The backup is restored, and the worker then runs `transaction apply`.
Expected (docs/api.md, Source revisions): a late write cannot undo a later one; the write gets 409 `history-mismatch`, because
`history` must be read "before you read your own state". Neither the backup nor the owner's last write allows the port.
Got: exit code 0, and the host forwards. `--control` restores nothing.
"""

import json

from driver.case import IS_CONTROL, run_case
from driver.cluster import RESUME_FLAG, Cluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT

PATH = "/v1/policies/acme.web"


def list_violations():
    with Cluster(relay_count=0, host_count=1, lease_ms=1000) as cluster:
        cluster.create_vm("web", "host-0", [])
        cluster.call_api("PUT", PATH, {"rules": [], "source_revision": 4})
        backup_file = cluster.take_backup("backup")
        late_write = {"method": "PUT", "path": PATH, "body": {"rules": [ALLOW_RULE], "source_revision": 5}}
        cluster.call_api("PUT", PATH, {"rules": [], "source_revision": 6})
        if not IS_CONTROL:
            cluster.restore_backup(backup_file, "--confirm-stopped", RESUME_FLAG)
            cluster.wait_until_ready()
        result = cluster.run_cli("transaction", "apply", "-", input_text=json.dumps({"writes": [late_write]}))
        print(result.returncode, result.stdout, result.stderr)
        return ["the late write reinstated the revoked rule"] * cluster.is_forwarded("host-0", "web", ALLOWED_PORT)


run_case(list_violations)
