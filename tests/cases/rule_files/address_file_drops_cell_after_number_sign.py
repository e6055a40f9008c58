"""`address-set apply` silently discards the addresses of a semicolon-separated row that release 0.2 refused.

Trigger: the row `10.0.0.1;Rack #4;10.0.0.2`, or a no-break space between the semicolon and the second address.
Expected (docs/rules.md: Address files): an address directly after a `;` refuses the file.
Got: exit code 0, and the set lacks 10.0.0.2.
--control: the same rows without `#`, and with an ASCII space.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster


def check_files():
    rows = ["10.0.0.1;Rack #4;10.0.0.2", "10.0.0.1;\u00a010.0.0.2"]
    if IS_CONTROL:
        rows = [row.replace("#", "").replace("\u00a0", " ") for row in rows]
    misread_rows = []
    with Cluster(store_count=1, relay_count=0, host_count=1) as cluster:
        for row in rows:
            address_file = cluster.directory / "block.txt"
            address_file.write_text(row + "\n", encoding="utf-8")
            if cluster.run_client("address-set", "apply", "block", address_file, check=False).returncode == 0:
                addresses = cluster.call_api("GET", "/v1/address-sets/block")["addresses"]
                misread_rows += [row] * ("10.0.0.2/32" not in addresses)
    return bool(misread_rows), f"the rows that were applied without 10.0.0.2 are {misread_rows!a}"


run_case(check_files)
