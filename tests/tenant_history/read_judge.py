"""Checks the answers to reads."""

import itertools

from tenant_history.model import get_vm_version, select_action
from tenant_history.objects import INFINITY, strip_length


class ReadJudge:
    def __init__(self, record, findings, timeline, excuses):
        self.record, self.findings, self.timeline, self.excuses = record, findings, timeline, excuses

    def judge_reads(self):
        for read in self.record["reads"]:
            path, _, query = read["path"].partition("?")
            _, _, collection, name, suffix = (path.split("/") + [None, None])[:5]
            query, reply = dict(pair.split("=") for pair in query.split("&") if pair), read["reply"]
            if read["status"] not in (200, 404) or collection == "changes":
                if collection == "changes" and read["status"] == 404:
                    self.findings.report("API: a committed revision does not exist", read["sent"], read)
                continue

            def is_explained(state):
                if collection == "fleet-policies":
                    return state["fleet"] == (tuple(reply["policies"]), reply["version"])
                if collection == "vms" and not name:
                    return [item["id"] for item in reply["items"]] == sorted(
                        key[1]
                        for key, spec in state.items()
                        if key[0] == "vm" and spec.tenant == query["tenant"] and query["policy"] in spec.policies
                    )
                value = state.get(({"policies": "policy", "address-sets": "set", "vms": "vm"}[collection], name))
                if value and collection == "vms" and read["tenant"] not in (None, value.tenant):
                    value = None
                if value and "version" in query:
                    history = list(itertools.islice(value.list_history(), 33))
                    value = next((record for record in history if record.version == int(query["version"])), None)
                    if read["status"] == 404 and value not in history[:2]:
                        return True
                if not value or read["status"] == 404:
                    return not value and read["status"] == 404
                if suffix == "history":
                    rows = [
                        (row["version"], row.get("rule_count", row.get("address_count"))) for row in reply["versions"]
                    ]
                    return rows == [
                        (record.version, len(record.content))
                        for record in itertools.islice(value.list_history(), len(rows))
                    ]
                if suffix == "explain":
                    action = select_action(state, name, "ingress", query["source"], int(query["destination_port"]))
                    # `judge_closed_explanations` checks `port_state`. The reason still gives the verdict of the rules.
                    is_closed = reply.get("port_state") in ("gate_closed", "lease_expired")
                    is_allowed = reply["verdict"] == "forward" or is_closed and "allows the packet" in reply["reason"]
                    if reply["drop_reason"] == "connection_revoked":
                        reverse_action = select_action(
                            state, name, "egress", query["source"], int(query["source_port"])
                        )
                        is_allowed = self.excuses.is_dropped_by_restore(
                            name, reply["epoch"], read["sent"], read["received"], reverse_action
                        )
                        if not is_allowed:
                            return False
                    return get_vm_version(state, name) == reply["version"] and is_allowed == (
                        action in ("allow", "allow-stateless")
                    )
                if collection == "vms":
                    nics = tuple((nic["id"], strip_length(nic["addresses"])) for nic in reply["additional_nics"])
                    return (*value[:5], get_vm_version(state, name)) == (
                        reply["tenant"],
                        tuple(reply["policies"]),
                        tuple(reply["operator_policies"]),
                        strip_length(reply["addresses"]),
                        nics,
                        reply["version"],
                    )
                content = (
                    (frozenset(value.content.values()), reply["rules"])
                    if collection == "policies"
                    else (value.content, frozenset(strip_length(reply["addresses"])))
                )
                return value.version == reply["version"] and content[0] == content[1]

            self.findings.counts["reads"] += 1
            if not any(map(is_explained, self.timeline.list_possible_states(read["sent"], read["received"]))):
                self.findings.report(
                    "Linearizability: read that no state explains",
                    read["sent"],
                    f"{read['path']} {read['status']} {str(reply)[:300]}",
                )

    def judge_closed_explanations(self):
        """A healthy host's gate that is open at one epoch before and after an explanation is open during it."""
        open_intervals = {}
        for host, vm, *_, sent, received, _, epoch, _ in self.record["probes"]:
            if epoch:
                start, end = open_intervals.get((host, vm, epoch), (INFINITY, 0))
                open_intervals[host, vm, epoch] = min(start, received), max(end, sent)
        for read in self.record["reads"]:
            reply, sent, received = read["reply"], read["sent"], read["received"]
            if reply.get("port_state") in ("gate_closed", "lease_expired"):
                self.findings.counts["explanations_of_a_closed_gate"] += 1
                host = reply["host"]
                start, end = open_intervals.get((host, read["path"].split("/")[3], reply["epoch"]), (INFINITY, 0))
                is_on_probation = any(
                    other == host and abs(moment - sent) < 15 for moment, other in self.record["probation"]
                )
                if (
                    start < sent
                    and received < end
                    and not (is_on_probation or self.excuses.is_excused([host], sent, received))
                ):
                    self.findings.report(
                        "Linearizability: open gate explained as closed", sent, f"{read['path']} {reply}"
                    )
