"""A request for several addresses of an address group is refused after it has changed some of them.

Trigger: the store becomes unavailable during one `remove_addresses` request with 40 addresses, and the client repeats the
request as the 503 asks. With --add, `add_addresses` has 40 valid addresses and one in the refused notation.
Expected: after the 503 Neutron is unchanged, and a typed 404 for the repeat acknowledges the removal. A 400 changes nothing
(docs/openstack.md, Guarantees and Differences).
Got: each address has a transaction of its own. After the 503 some are removed, so the repeat gets 404 `AddressesNotFound`
and removes nothing, while the others stay allowed. With --add, the 400 leaves some addresses stored, and the worker
allows them.
With --control, the store stays available, or the request has only valid addresses.
"""

import contextlib
import sys
from concurrent.futures import ThreadPoolExecutor

from driver.case import IS_CONTROL
from driver.errors import require
from driver.neutron import WORKER_TIMEOUT_S, run_neutron_case
from driver.waiting import poll_condition, wait_or_raise

ADDRESSES = [f"198.51.100.{number}" for number in range(1, 41)]
PREFIXES = [f"{address}/32" for address in ADDRESSES]


def create_resources(stack, prefixes):
    """Returns the user, the address group's path, and a function that lists the admitted members of ADDRESSES."""
    user = stack.create_user()
    group, address_group = user.create_group(), user.create_resource("address_group", addresses=prefixes)
    user.create_rule(group, 22, remote_address_group_id=address_group["id"])
    port = user.create_port(user.create_network(), group)

    def list_admitted_addresses():
        return [address for address in ADDRESSES if stack.probe_ingress(port, 22, address) == "forwarded"]

    return user, f"address-groups/{address_group['id']}", list_admitted_addresses


def check_removal(stack):
    user, path, list_admitted_addresses = create_resources(stack, PREFIXES)
    require(list_admitted_addresses() == ADDRESSES, "not every address is admitted before the removal")
    request = "PUT", f"{path}/remove_addresses", {"addresses": PREFIXES}
    with ThreadPoolExecutor() as pool:
        removal = pool.submit(user.send_request, *request)
        wait_or_raise(lambda: len(list_admitted_addresses()) <= len(ADDRESSES) - 3, "the removal has begun")
        with contextlib.nullcontext() if IS_CONTROL else stack.pause_nodes("store"):
            first_status, _ = removal.result()
    stack.wait_for_store()
    violations, shown_count = [], len(user.call_api("GET", path)["addresses"])
    if first_status >= 300 and shown_count != len(PREFIXES):
        violations.append(f"the removal returned {first_status}, and {shown_count} of {len(PREFIXES)} addresses remain")
    status, answer = user.send_request(*request)
    require(status in (200, 404), f"the repeat returned {status}: {answer}")
    if not poll_condition(lambda: not list_admitted_addresses(), WORKER_TIMEOUT_S):
        admitted_count = len(list_admitted_addresses())
        violations.append(f"the repeat returned {status} {answer.get('type')}, and {admitted_count} are still admitted")
    return violations


def check_addition(stack):
    user, path, list_admitted_addresses = create_resources(stack, [])
    # Neutron adds the addresses in the order of a Python set, so the refused one is rarely the first.
    prefixes = PREFIXES if IS_CONTROL else [*PREFIXES, "::ffff:192.0.2.7/128"]
    status, _ = user.send_request("PUT", f"{path}/add_addresses", {"addresses": prefixes})
    if status == 200:
        return list_admitted_addresses() != ADDRESSES, "the addition returned 200"
    shown_count = len(user.call_api("GET", path)["addresses"])
    poll_condition(list_admitted_addresses, WORKER_TIMEOUT_S)
    admitted_count = len(list_admitted_addresses())
    summary = (
        f"the addition returned {status}; Neutron has {shown_count} addresses, and the host admits {admitted_count}"
    )
    return shown_count or admitted_count, summary


if __name__ == "__main__":
    run_neutron_case(check_addition if "--add" in sys.argv else check_removal)
