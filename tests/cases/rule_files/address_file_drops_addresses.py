"""`address-set apply` discards addresses of a file, with exit code 0 and no warning.

Trigger: one of these files is applied to a set that a `deny` rule names:
- JSON with `addresses` and `ipv6_addresses`, which is the format of Fastly's published address list;
- a semicolon-separated row of quoted cells, as a spreadsheet saves it;
- two addresses separated by `;` and followed by a `#` comment;
- a two-column sheet in which each row fills one column.
Expected (docs/rules.md): every address is read, or the file is refused ("two addresses on a line refuse the file").
Got: the second address is absent from the set, and the host forwards its packets.
--control: the same addresses, one on each line.
"""

from driver.case import IS_CONTROL
from driver.rule_cluster import run_rule_case

FIRST_ADDRESS, SECOND_ADDRESS = "198.51.100.7", "2001:db8:bad::7"
FILES = {
    "JSON with ipv6_addresses": f'{{"addresses":["{FIRST_ADDRESS}/32"],"ipv6_addresses":["{SECOND_ADDRESS}/128"]}}',
    "quoted cells": f'"{FIRST_ADDRESS}";"{SECOND_ADDRESS}"\r\n',
    "trailing comment": f"{FIRST_ADDRESS};{SECOND_ADDRESS}  # scanner\n",
    "blank first cell": f"{FIRST_ADDRESS};\r\n;{SECOND_ADDRESS}\r\n",
}


def list_failures(cluster):
    cluster.call_api("PUT", "/v1/address-sets/acme.blocked", {"addresses": []})
    cluster.call_api(
        "PUT",
        "/v1/policies/acme.web",
        {
            "rules": [
                {"id": "block", "priority": 1, "direction": "ingress", "action": "deny", "source_set": "acme.blocked"},
                {
                    "id": "https",
                    "priority": 2,
                    "direction": "ingress",
                    "action": "allow",
                    "protocol": "tcp",
                    "destination_ports": "443",
                },
            ]
        },
    )
    cluster.place_vm("web-1", ["acme.web"])
    failures = []
    for name, text in FILES.items():
        cluster.call_api("PUT", "/v1/address-sets/acme.blocked", {"addresses": []})
        path = cluster.write_file("blocked.txt", f"{FIRST_ADDRESS}\n{SECOND_ADDRESS}\n" if IS_CONTROL else text)
        result = cluster.run_client("address-set", "apply", "acme.blocked", path, check=False)
        print(f"{name}: exit code {result.returncode}, standard error: {result.stderr!r}")
        if result.returncode == 0 and "warning" not in result.stderr:
            if cluster.is_packet_forwarded("web-1", SECOND_ADDRESS, "2001:db8::5", 443):
                failures.append(f"{name}: {SECOND_ADDRESS} is forwarded")
    return failures


run_rule_case(list_failures)
