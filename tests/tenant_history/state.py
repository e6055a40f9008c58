"""What the parts of the load share: the record, the random generator, and what the clients have learned."""

import collections
import itertools
import random

from tenant_history.objects import TENANTS


class LoadState:
    def __init__(self, cluster, options):
        self.cluster, self.options, self.random = cluster, options, random.Random(options.seed)
        self.vms, self.counter = [f"vm{index}" for index in range(options.vms)], itertools.count(1)
        self.record = {
            "writes": [],
            "reads": [],
            "probes": [],
            "faults": [],
            "releases": [],
            "stagings": [],
            "audit": {},
            "restores": [],
            "probation": [],
            "suspensions": [],
            "terms": [],
            "errors": [],
            "lease": cluster.lease,
            "has_dedicated_witnesses": bool(cluster.witnesses),
        }
        self.versions = collections.defaultdict(lambda: collections.deque([0], maxlen=6))
        self.vm_hosts = {vm: collections.deque(cluster.hosts[:1], maxlen=3) for vm in self.vms}
        self.vm_tenants = {vm: TENANTS[max(0, index % 5 - 2)] for index, vm in enumerate(self.vms)}

    def choose_skewed(self, items):
        return items[int(len(items) * self.random.random() ** 1.7)]
