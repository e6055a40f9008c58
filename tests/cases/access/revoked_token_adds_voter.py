"""A token's `PUT /v1/cluster/voters/{id}` takes effect after the token's revocation has returned.

Trigger: the request waits for the new node, which is paused. The token is revoked, and then the node resumes.
Expected (docs/api.md: Writes): a write whose token is revoked before its commit is refused, and changes nothing.
Got: the node, which was not even a learner at the revocation, becomes a voter.
--control: the token is revoked before the request.
"""

import concurrent.futures
import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require


def check_revocation():
    cluster = Cluster(relay_count=0, host_count=1)
    cluster.do_stores_list_pool = True
    with cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        list_voters = lambda: [member["id"] for member in cluster.get_status()["members"] if member["is_voter"]]
        token = cluster.create_token("leaked", "operator")
        cluster.start_nodes("store-3")
        time.sleep(2)
        if IS_CONTROL:
            cluster.call_api("DELETE", "/v1/tokens/leaked")
        cluster.signal_nodes(signal.SIGSTOP, "store-3")
        request = executor.submit(cluster.send_request, "PUT", "/v1/cluster/voters/store-3", token=token)
        time.sleep(0.5)
        if not IS_CONTROL:
            cluster.call_api("DELETE", "/v1/tokens/leaked")
        require("store-3" not in list_voters(), "store-3 was a voter before the revocation")
        time.sleep(0.5)
        cluster.signal_nodes(signal.SIGCONT, "store-3")
        status, voters = request.result()[0], list_voters()
        return "store-3" in voters, f"the request got {status}, and the voters are {voters}"


run_case(check_revocation)
