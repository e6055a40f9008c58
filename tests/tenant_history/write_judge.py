"""Checks the answers to writes, and their latency."""

import bisect

from tenant_history.model import Refusal, apply_write
from tenant_history.objects import INFINITY


class WriteJudge:
    def __init__(self, record, findings, timeline):
        self.record, self.findings, self.timeline = record, findings, timeline

    def is_term_constant(self, start, end):
        """Returns whether the last status before `start` and the first one after `end` have the same term."""
        earlier = [sample["term"] for sample in self.record["terms"] if sample["received"] < start]
        later = [sample["term"] for sample in self.record["terms"] if sample["sent"] > end]
        return bool(earlier and later) and earlier[-1] == later[0]

    def judge_revoked_placement(self, write, attempt, code):
        if code == "superseded":
            if any(other["status"] == 200 and other["received"] < attempt["sent"] for other in write["attempts"]):
                self.findings.report(
                    "Durability: superseded after 200", attempt["sent"], self.findings.describe_write(write)
                )
        # A write that changes nothing has the revision, and so the term, of an earlier one.
        elif self.is_term_constant(
            min(write["sent"], self.timeline.effective.get(write["revision"], write)["sent"]), attempt["received"]
        ):
            self.findings.report(
                "Durability: outcome-unknown without an election", attempt["sent"], self.findings.describe_write(write)
            )

    def judge_writes(self, writes):
        by_key = {write["key"]: write for write in writes}
        for write in writes:
            is_effective, is_placement = (
                self.timeline.effective.get(write["revision"]) is write,
                "/place" in write["path"] or "/migration" in write["path"],
            )
            if is_effective and write["revision"] <= (
                self.timeline.known_revisions[index - 1]
                if (index := bisect.bisect_left(self.timeline.known_times, write["sent"]))
                else 0
            ):
                if write["method"] != "DELETE":
                    self.findings.report(
                        "Linearizability: commit order against real time",
                        write["sent"],
                        self.findings.describe_write(write),
                    )
            if write["revision"] and (predecessor := by_key.get(write["predecessor"])):
                self.findings.counts["pipelined_writes"] += 1
                if not predecessor["revision"] or is_effective and predecessor["revision"] >= write["revision"]:
                    self.findings.report(
                        "API: committed without its predecessor",
                        write["sent"],
                        f"{self.findings.describe_write(write)} AFTER {self.findings.describe_write(predecessor)}",
                    )
            committed_time = min(
                [attempt["received"] for attempt in write["attempts"] if "revision" in attempt["reply"]],
                default=INFINITY,
            )
            for attempt in write["attempts"]:
                status, code = attempt["status"], attempt["reply"].get("type", "")[22:]
                self.findings.counts[f"status {status} {code}"] += 1
                if status in (400, 401, 500):
                    self.findings.report(
                        f"unexpected {status}",
                        attempt["sent"],
                        f"{attempt['reply']} {self.findings.describe_write(write)}",
                    )
                if code in ("superseded", "outcome-unknown"):
                    self.judge_revoked_placement(write, attempt, code)
                    continue
                if status not in (403, 404, 409, 412, 422, 424) or code == "fence-pending":
                    continue
                if attempt["sent"] > committed_time:
                    self.findings.report(
                        "Durability: refused after it was committed",
                        attempt["sent"],
                        self.findings.describe_write(write),
                    )
                elif write["revision"]:
                    if status != 424:
                        self.findings.report(
                            "note NA1 refused, and another attempt committed",
                            attempt["sent"],
                            self.findings.describe_write(write),
                        )
                elif (
                    status != 424
                    and not is_placement
                    and code not in ("already-placed", "unknown-version", "migration-in-progress")
                ):
                    # A recorded refusal was decided during an earlier attempt, whose reply may have been a timeout.
                    is_recorded = "an earlier attempt with this idempotency key" in attempt["reply"]["detail"]
                    if not any(
                        status in self.get_outcome(state, write)
                        for state in self.timeline.list_possible_states(
                            (write if is_recorded else attempt)["sent"], attempt["received"]
                        )
                    ):
                        self.findings.report(
                            "Durability: refusal that no state explains",
                            attempt["sent"],
                            f"{attempt['reply']['detail']} {self.findings.describe_write(write)}",
                        )
                if status == 424 and any(
                    "revision" in item["reply"] and item["received"] < attempt["sent"]
                    for item in by_key[write["predecessor"]]["attempts"]
                ):
                    self.findings.report(
                        "API: 424 after the predecessor succeeded",
                        attempt["sent"],
                        self.findings.describe_write(by_key[write["predecessor"]]),
                    )
            for attempt in write["attempts"]:
                self.record_implied_acknowledgement(write, attempt)
            if write["revision"] and not is_effective and not is_placement and write["method"] != "DELETE":
                self.findings.counts["no_ops"] += 1
                expected = lambda state: (
                    {("no-op", write["revision"])}
                    | (
                        {
                            ("no-op", version)
                            for _, version in [
                                outcome for outcome in self.get_outcome(state, write) if isinstance(outcome, tuple)
                            ]
                        }
                        if self.record["restores"]
                        else set()
                    )
                )
                if not any(
                    self.get_outcome(state, write) & expected(state)
                    for state in self.timeline.list_possible_states(write["sent"], committed_time)
                ):
                    self.findings.report(
                        "Durability: answered as committed, but neither audited nor a no-op",
                        write["sent"],
                        self.findings.describe_write(write),
                    )

    def record_implied_acknowledgement(self, write, attempt):
        """A 404 to a DELETE acknowledges the earlier deletion, and a 422 to a waiting patch the version that it does not fit."""
        parts = write["path"].split("/")
        is_deleted = write["method"] == "DELETE" and attempt["status"] == 404
        if (
            is_deleted
            or attempt["reply"].get("type", "").endswith("invalid-patch")
            and "wait=false" not in attempt["query"]
        ):
            key = {"policies": "policy", "address-sets": "set", "vms": "vm"}[parts[2]], parts[3]
            index = bisect.bisect_left(self.timeline.known_times, attempt["sent"])
            position = bisect.bisect_right(
                self.timeline.changes[key], self.timeline.known_revisions[index - 1] if index else 0
            )
            values = {
                id(state.get(key)) for state in self.timeline.list_possible_states(attempt["sent"], attempt["received"])
            }
            if (
                position
                and len(values) == 1
                and (revision := self.timeline.changes[key][position - 1]) in self.timeline.effective
                and self.timeline.effective[revision]["path"] != "/v1/bulk"
            ):
                self.findings.counts["implied_acknowledgements"] += 1
                self.timeline.acknowledged[revision] = min(
                    attempt["received"], self.timeline.acknowledged.get(revision, INFINITY)
                )

    def get_outcome(self, state, write):
        try:
            new_state, version = apply_write(state, write, -1)
        except Refusal as refusal:
            return refusal.args[0]
        return {("no-op", max(version, 1))} if all(new_state.get(key) is state.get(key) for key in new_state) else set()

    def judge_latency(self, writes):
        """A request may be slow during a fault, during the suspension after it, and for two leases after those."""
        lease = self.record["lease"]
        for write in writes:
            for attempt in write["attempts"]:
                start, end = attempt["sent"], attempt["received"]
                if end - start > 2 and end < INFINITY:
                    faults = [
                        fault
                        for fault in self.record["faults"]
                        if fault["start"] < end and start < fault["end"] + lease
                    ]
                    is_placement = "/place" in write["path"] or "/migration" in write["path"]
                    if not faults and not any(start - lease < moment < end for moment in self.record["suspensions"]):
                        self.findings.report(
                            "Progress: over 2 s without a fault", start, self.findings.describe_write(write)
                        )
                    elif (
                        end
                        > max(
                            [
                                start,
                                *[fault["end"] for fault in faults],
                                *[moment for moment in self.record["suspensions"] if moment < end],
                            ]
                        )
                        + lease
                    ):
                        self.findings.report(
                            "Recovery: answered over one lease after the last fault",
                            start,
                            self.findings.describe_write(write),
                        )
                    elif (
                        len(faults) == 1
                        and faults[0]["nodes"][0].startswith("host")
                        and end - start > 1.5 * lease + 1
                        and not is_placement
                    ):
                        self.findings.report(
                            "note Progress: one host fault delayed a change by over 1.5 leases",
                            start,
                            self.findings.describe_write(write),
                        )
