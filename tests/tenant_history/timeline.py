"""Replays the audited writes on the model: the state at each revision, and when it was known and acknowledged."""

import bisect
import collections
import itertools

from tenant_history.model import EMPTY, Refusal, Vm, apply_write
from tenant_history.objects import INFINITY

RESTORE_STEP_PATHS = ("/v1/cluster/witness-sets/", "/v1/suspended-tokens/")


class Timeline:
    def __init__(self, record, findings):
        self.record, self.findings = record, findings

    def is_restore_step(self, audit_record):
        """With the token that a restore issues, the driver only attests the restore and approves the other tokens."""
        authors = [f"operator-{restore['history']}" for restore in self.record["restores"]]
        return audit_record["author"] in authors and audit_record["path"].startswith(RESTORE_STEP_PATHS)

    def replay_writes(self):
        audit, self.effective = {}, {}
        records = [item for _, item in sorted(self.record["audit"].items())]
        for earlier, later in zip(records, records[1:], strict=False):
            if later["revision"] < earlier["revision"]:
                self.findings.report("Audit: audit order", self.findings.origin, f"{earlier} {later}")
        for item in records:
            if (
                item["author"].split("-")[0] in ("tenant", "operator", "orchestrator")
                and "-" in item["author"]
                and not self.is_restore_step(item)
                and (item["revision"] not in audit or item["body"])
            ):
                audit[item["revision"]] = item
        is_match = lambda item, write: (
            (item["author"], item["method"], item["path"], item["body"])
            == (write["author"], write["method"], write["path"], write["body_start"])
        )
        writes = [write for write in self.record["writes"] if write["attempts"]]
        commits = sorted(
            (attempt["received"], attempt["reply"].get("revision", 0))
            for write in writes
            for attempt in write["attempts"]
        )
        commit_times, commit_revisions = (
            [moment for moment, _ in commits],
            [0, *itertools.accumulate((revision for _, revision in commits), max)],
        )
        for write in writes:
            write["sent"] = write["attempts"][0]["sent"]
            revisions = {
                attempt["reply"]["revision"] for attempt in write["attempts"] if "revision" in attempt["reply"]
            }
            if len(revisions) > 1:
                self.findings.report(
                    "Durability: one key, two revisions", write["sent"], self.findings.describe_write(write)
                )
            write["revision"] = max(revisions, default=None)
            # A no-op answers with the revision of an earlier write, which can be an identical one that had no answer.
            is_new = (write["revision"] or 0) > commit_revisions[bisect.bisect_left(commit_times, write["sent"])]
            if (
                is_new
                and write["revision"] in audit
                and write["revision"] not in self.effective
                and is_match(audit[write["revision"]], write)
            ):
                self.effective[write["revision"]] = write
        for revision in audit.keys() - self.effective.keys():
            candidates = [
                write
                for write in writes
                if is_match(audit[revision], write) and self.effective.get(write["revision"]) is not write
            ]
            later_time = min(
                [
                    attempt["received"]
                    for other, write in self.effective.items()
                    if other > revision
                    for attempt in write["attempts"]
                    if "revision" in attempt["reply"]
                ],
                default=INFINITY,
            )
            candidates = [write for write in candidates if write["sent"] < later_time]
            if not candidates:
                self.findings.report("Audit: record without a request", self.findings.origin, audit[revision])
                continue
            is_unknown = lambda write: (
                not write["revision"]
                and (write["attempts"][-1]["status"] == 0 or write["attempts"][-1]["reply"].get("state") == "unknown")
            )
            write = self.effective[revision] = (
                [
                    write
                    for write in candidates
                    if is_unknown(write) and write["attempts"][-1]["received"] > later_time - 15
                ]
                or candidates
            )[-1]
            if not is_unknown(write):
                kind = (
                    "note NA1 a refused write committed"
                    if len(write["attempts"]) > 1
                    else "Durability: the only attempt was refused or answered otherwise, and committed"
                )
                self.findings.report(kind, write["sent"], f"{revision} {self.findings.describe_write(write)}")
            write["revision"] = revision
        self.revisions, self.states, self.changes = [0], [{"fleet": EMPTY}], collections.defaultdict(list)
        restores = {restore["history"]: restore for restore in self.record["restores"]}
        for revision in sorted([*self.effective, *restores]):
            old = self.states[-1]
            if revision in restores:
                state = {
                    key: value._replace(version=revision) if isinstance(value, Vm) else value
                    for key, value in self.get_state(restores[revision]["backup_revision"]).items()
                }
            else:
                write = self.effective[revision]
                try:
                    state, _ = apply_write(old, write, revision)
                except Refusal as refusal:
                    self.findings.report(
                        "API: accepted, expected a refusal",
                        write["sent"],
                        f"{refusal} {self.findings.describe_write(write)}",
                    )
                    state = old
            for key in old.keys() | state.keys():
                if old.get(key) is not state.get(key):
                    self.changes[key].append(revision)
            self.revisions.append(revision)
            self.states.append(state)
        answers = [attempt for write in writes for attempt in write["attempts"]] + [
            read for read in self.record["reads"] if "/changes/" in read["path"]
        ]
        self.acknowledged = {}
        for answer in answers:
            if answer["status"] == 200:
                self.acknowledged[answer["reply"]["revision"]] = min(
                    answer["received"], self.acknowledged.get(answer["reply"]["revision"], INFINITY)
                )
        self.group_acknowledgements, removals = {}, collections.defaultdict(list)
        list_addresses = lambda spec: (
            set(spec.addresses).union(*[addresses for _, addresses in spec.nics]) if spec else set()
        )
        for revision, old, new in zip(self.revisions[1:], self.states, self.states[1:], strict=False):
            changed = [key for key in old.keys() | new.keys() if old.get(key) is not new.get(key)]
            for key in changed:
                if key[0] == "vm" and revision in self.acknowledged:
                    for address in (
                        list_addresses(new[key]) - list_addresses(old.get(key))
                        if key in new
                        else list_addresses(old[key])
                    ):
                        for removal in removals[address][-30:]:
                            self.group_acknowledgements[removal] = min(
                                self.acknowledged[revision], self.group_acknowledgements.get(removal, INFINITY)
                            )
            for key in changed:
                for address in (
                    old[key].content - new[key].content if key[0] == "group" and key in old and key in new else ()
                ):
                    removals[address].append((key, revision))
        known = [
            (item["received"], item["reply"].get("revision") or item["reply"].get("version") or 0)
            for item in answers + self.record["reads"]
        ]
        known = sorted(known + [(restore["start"], restore["history"]) for restore in restores.values()])
        self.known_times, self.known_revisions = (
            [moment for moment, _ in known],
            list(itertools.accumulate((revision for _, revision in known), max)),
        )
        send_times = [
            self.effective[revision]["sent"]
            if revision in self.effective
            else restores[revision]["start"]
            if revision
            else 0
            for revision in self.revisions
        ]
        self.earliest_send_times = list(itertools.accumulate(reversed(send_times), min))[::-1]
        self.findings.counts.update(
            writes=len(writes), effective_writes=len(self.effective), acknowledgements=len(self.acknowledged)
        )
        return writes

    def get_state(self, revision):
        return self.states[bisect.bisect_right(self.revisions, revision) - 1]

    def list_possible_states(self, sent, received):
        index = bisect.bisect_left(self.known_times, sent)
        first = bisect.bisect_right(self.revisions, self.known_revisions[index - 1] if index else 0) - 1
        return self.states[first : max(first + 1, bisect.bisect_right(self.earliest_send_times, received))]

    def list_moves(self, writes):
        """Returns for each VM the writes and releases that change its grants, in the order of sending."""
        moves = collections.defaultdict(list)
        for write in writes:
            parts, body = write["path"].split("/"), write["body"] or {}
            if parts[2] == "bulk":
                items = [(item["id"], "bulk", item["host"]) for item in body.get("vms", []) if "host" in item]
            elif parts[2] == "vms" and (len(parts) > 4 or write["method"] == "DELETE"):
                items = [(parts[3], parts[-1] if len(parts) > 4 else "delete", body.get("host") or body.get("target"))]
            else:
                items = []
            for vm, kind, host in items:
                if write["revision"]:
                    epoch = next(
                        (attempt["reply"]["epoch"] for attempt in write["attempts"] if attempt["reply"].get("epoch")),
                        write["revision"],
                    )
                    opened = min(
                        [attempt["received"] for attempt in write["attempts"] if attempt["status"] == 200],
                        default=INFINITY,
                    )
                    moves[vm].append(
                        {
                            "kind": kind,
                            "host": host,
                            "sent": write["sent"],
                            "epoch": epoch,
                            "staged_epoch": body.get("epoch"),
                            "revision": write["revision"],
                            "opened": opened,
                            "acknowledged": INFINITY
                            if kind == "migration"
                            else self.acknowledged.get(write["revision"], INFINITY),
                        }
                    )
        for release in self.record["releases"]:
            if release.get("status") != 409:
                moves[release["vm"]].append(
                    {
                        **release,
                        "kind": "release",
                        "staged_epoch": release["epoch"],
                        "opened": INFINITY,
                        "acknowledged": INFINITY,
                    }
                )
        return {vm: sorted(items, key=lambda move: move["sent"]) for vm, items in moves.items()}
