"""Checks the verdicts on probes, and the gaps of migrations."""

import bisect
import collections
import itertools

from driver.frames import EGRESS, INGRESS
from tenant_history.model import get_vm_version, list_dependencies, select_action
from tenant_history.objects import INFINITY

CONNECTION_REVOKED = 5


class ProbeJudge:
    def __init__(self, record, findings, timeline, excuses):
        self.record, self.findings, self.timeline, self.excuses = record, findings, timeline, excuses

    def judge_gaps(self, vm, probes, moves):
        """Reports a live migration in which both healthy hosts are seen closed for over 300 ms."""
        send_times = [probe[7] for probe in probes]
        for staging, decision, following in zip(moves, moves[1:], [*moves[2:], None], strict=False):
            if (
                staging["kind"] != "migration"
                or staging["opened"] > decision["sent"]
                or decision["kind"] not in ("release", "cutover")
            ):
                continue
            end = following["sent"] if following and following["kind"] != "cutover" else decision["sent"] + 15
            window = probes[bisect.bisect_left(send_times, staging["sent"]) : bisect.bisect_left(send_times, end)]
            window = list(itertools.takewhile(lambda probe: probe[10] < staging["epoch"], window))
            source = next((probe[0] for probe in window if probe[10]), None)
            closed = [
                [probe for probe in window if probe[0] == host and probe[9] == 1 and probe[7] > decision["sent"]]
                for host in (source, staging["host"])
            ]
            self.findings.counts["live_migrations"] += 1
            if (
                all(closed)
                and (gap := closed[1][-1][7] - closed[0][0][8]) > 0.3
                and not self.excuses.is_excused([source, staging["host"]], staging["sent"], closed[1][-1][7])
            ):
                faults = [
                    fault
                    for fault in self.record["faults"]
                    if fault["start"] < closed[1][-1][7] and fault["end"] + 1 > closed[0][0][8]
                ]
                is_link_cut = any(
                    fault["kind"] == "cut-hosts:host" and fault["nodes"][0] in (source, staging["host"])
                    for fault in faults
                )
                kind = (
                    "note P6 gap with a cut handoff link"
                    if is_link_cut
                    else "P6 gap after a local release"
                    if decision["kind"] == "release"
                    else "note NB6 gap after an API cutover"
                )
                self.findings.report(kind, closed[0][0][8], f"{vm} from {source} to {staging['host']}: {gap:.2f} s")

    def judge_stagings(self):
        """A staging needs its source's table. One that began before its source stopped may still be confirmed afterwards."""
        for staging, fault in itertools.product(self.record["stagings"], self.record["faults"]):
            if staging["source"] in fault["nodes"] and "restarted" in fault:
                is_during_stop = fault["stopped"] < staging["sent"] < fault["restarted"]
                self.findings.counts["stagings_of_a_stopped_source"] += is_during_stop
                if is_during_stop and staging["received"] < fault["restarted"]:
                    self.findings.report("Connections: staging confirmed without its source", staging["sent"], staging)

    def judge_probes(self):
        moves, by_vm, dependency_cache = self.excuses.moves, collections.defaultdict(list), {}
        for probe in self.record["probes"]:
            by_vm[probe[1]].append(probe)
        restore_times = [(restore["start"], restore["history"]) for restore in self.record["restores"]]
        for vm, probes in by_vm.items():
            vm_moves, epoch_hosts, flows, episodes = moves.get(vm, []), {}, {}, collections.defaultdict(list)
            move_times, tracked_flows, open_times = [move["sent"] for move in vm_moves], {}, {}
            epoch_hosts.update(
                {move["epoch"]: move["host"] for move in vm_moves if move["kind"] in ("place", "migration")}
            )
            fences = sorted((move["acknowledged"], move["epoch"]) for move in vm_moves if move["kind"] != "bulk")
            fence_times, fence_epochs = (
                [moment for moment, _ in fences],
                list(itertools.accumulate((epoch for _, epoch in fences), max)),
            )
            answered = sorted((probe for probe in probes if probe[10]), key=lambda probe: probe[8])
            answer_times = [probe[8] for probe in answered]
            seen_epochs, seen_versions = (
                list(itertools.accumulate((probe[column] for probe in answered), max)) for column in (10, 11)
            )
            for probe in probes:
                host, _, direction, remote, remote_port, local, local_port, sent, received, verdict, epoch, version = (
                    probe
                )
                self.findings.counts["probes"] += 1
                if not epoch:
                    if verdict == 0:
                        self.findings.report("P5 forwarded without a gate", sent, probe)
                    earlier = [
                        move
                        for move in vm_moves[: bisect.bisect_right(move_times, received or sent + 2)]
                        if move["kind"] != "migration"
                    ][-2:]
                    is_plain_abort = (
                        len(earlier) == 2 and earlier[1]["kind"] == "abort" and earlier[0]["kind"] != "release"
                    )
                    last = earlier[0] if is_plain_abort else earlier[-1] if earlier else None
                    if (
                        last
                        and not any(last["sent"] < start < sent for start, _ in restore_times)
                        and sent < self.record["final_time"]
                    ):
                        is_newest = all(
                            move.get("revision", 0) <= last.get("revision", 0)
                            or move["kind"] == "migration"
                            or move in earlier
                            and is_plain_abort
                            for move in vm_moves[: bisect.bisect_right(move_times, sent)][-6:]
                        )
                        if (
                            is_newest
                            and last["kind"] in ("place", "cutover", "abort")
                            and last["opened"] < sent
                            and epoch_hosts.get(last["epoch"]) == host
                        ):
                            is_excused = self.excuses.is_excused([host], sent, received or sent + 2)
                            if not is_excused and not self.excuses.is_waiting_for_store(
                                host, open_times.get(host, 0), sent
                            ):
                                episodes["P6 closed gate", host, verdict, int(sent)].append(probe)
                    continue
                self.findings.counts["probes_with_open_gate"] += 1
                open_times[host] = sent
                if epoch_hosts.setdefault(epoch, host) != host:
                    self.findings.report("P3 epoch on the wrong host", sent, probe)
                if (index := bisect.bisect_left(fence_times, sent)) and epoch < fence_epochs[index - 1]:
                    self.findings.report("P3 epoch after its revocation was acknowledged", sent, probe)
                if index := bisect.bisect_left(answer_times, sent):
                    if epoch < seen_epochs[index - 1]:
                        self.findings.report(
                            "P3 older epoch after a newer one", sent, f"{probe} after {seen_epochs[index - 1]}"
                        )
                    if version < seen_versions[index - 1]:
                        self.findings.report(
                            "P4 version stepped back", sent, f"{probe} after {seen_versions[index - 1]}"
                        )
                if (vm, version, epoch) not in dependency_cache:
                    state, stale_time, stale_key = self.timeline.get_state(version), INFINITY, None
                    if get_vm_version(state, vm) != version:
                        self.findings.report(
                            "P2 version that no write produced",
                            sent,
                            f"{probe}; the model has {get_vm_version(state, vm)}",
                        )
                        state = None
                    for key in list_dependencies(state, vm) if state else []:
                        for revision in self.timeline.changes[key][
                            bisect.bisect_right(self.timeline.changes[key], version) :
                        ][:200]:
                            moment = min(
                                self.timeline.acknowledged.get(revision, INFINITY),
                                self.timeline.group_acknowledgements.get((key, revision), INFINITY),
                            )
                            if moment < stale_time:
                                stale_time, stale_key = moment, (key, revision)
                    is_staged = any(move["kind"] == "migration" and move["epoch"] == epoch for move in vm_moves)
                    earliest_time = (
                        min(
                            [
                                move["sent"]
                                for move in vm_moves
                                if move.get("staged_epoch") == epoch
                                or move["kind"] == "place"
                                and move["epoch"] == epoch
                            ],
                            default=INFINITY,
                        )
                        if is_staged
                        else 0
                    )
                    dependency_cache[vm, version, epoch] = state, stale_time, stale_key, earliest_time
                state, stale_time, stale_key, earliest_time = dependency_cache[vm, version, epoch]
                if received < earliest_time:
                    self.findings.report("P3 open before the cutover", sent, probe)
                if not state:
                    continue
                if sent > stale_time:
                    self.findings.report(
                        "P1/P2 older than an acknowledged change",
                        sent,
                        f"{probe} lacks {stale_key}, acknowledged {sent - stale_time:.4f} s earlier: {self.findings.describe_write(self.timeline.effective[stale_key[1]])}",
                    )
                flow_key, is_reply = (remote, remote_port, local_port), direction == INGRESS and local_port >= 45000
                action = (
                    select_action(state, vm, "egress", remote, remote_port)
                    if direction == EGRESS or is_reply
                    else select_action(state, vm, "ingress", remote, local_port)
                )
                is_own_address = local in state["vm", vm].addresses or not state["vm", vm].addresses
                if verdict == 0 and action == "allow":
                    tracked_flows[epoch, local, *flow_key] = received
                if is_reply:
                    self.findings.counts["connection_replies"] += 1
                    opening = flows.get(flow_key)
                    if verdict == 0 and (
                        action != "allow" or not opening or opening["created"] != state["vm", vm].created
                    ):
                        self.findings.report(
                            "Connections: reply forwarded", sent, f"{probe} action={action} opening={opening}"
                        )
                    elif (
                        verdict != 0
                        and action == "allow"
                        and opening
                        and sent - opening["sent"] < 20
                        and opening["created"] == state["vm", vm].created
                    ):
                        between = vm_moves[
                            max(0, bisect.bisect_left(move_times, opening["sent"]) - 1) : bisect.bisect_right(
                                move_times, received
                            )
                        ]
                        is_lossy = opening["epoch"] != epoch and (
                            any(move["kind"] == "place" for move in between)
                            or {"release", "abort"} <= {move["kind"] for move in between}
                        )
                        hosts = {host, opening["host"], *[epoch_hosts.get(move["epoch"]) for move in between]}
                        is_cut = any(
                            fault["kind"].startswith("cut-hosts")
                            and hosts & set(fault["nodes"])
                            and fault["start"] < sent
                            and fault["end"] + 1 > opening["sent"]
                            for fault in self.record["faults"]
                        )
                        is_restored = any(opening["sent"] < start + 10 and start < sent for start, _ in restore_times)
                        if (
                            not is_lossy
                            and not is_restored
                            and not (
                                opening["epoch"] != epoch
                                and (is_cut or self.excuses.is_excused(hosts, opening["sent"], sent))
                            )
                            and not opening.get("is_reported")
                        ):
                            opening["is_reported"] = True
                            self.findings.report(
                                "Connections: connection lost",
                                sent,
                                f"{probe} opening={opening} moves={[(move['kind'], round(move['sent'] - self.findings.origin, 3)) for move in between]}",
                            )
                elif (verdict == 0) != (is_own_address and action in ("allow", "allow-stateless")):
                    reverse = (
                        ("ingress", remote, local_port) if direction == EGRESS else ("egress", remote, remote_port)
                    )
                    kind = "P5 wrongly forwarded" if verdict == 0 else "P2 wrongly dropped"
                    # A gap affects only a packet without an entry.
                    has_entry = 0 < sent - tracked_flows.get((epoch, local, *flow_key), -INFINITY) < 20
                    if (
                        verdict == CONNECTION_REVOKED
                        and not has_entry
                        and self.excuses.is_dropped_by_restore(
                            vm, epoch, sent, received, select_action(state, vm, *reverse)
                        )
                    ):
                        kind = "note dropped by a loss after a restore"
                    self.findings.report(kind, sent, f"{probe} action={action}")
                elif direction == EGRESS and verdict == 0 and action == "allow":
                    flows[flow_key] = {
                        "sent": sent,
                        "host": host,
                        "epoch": epoch,
                        "version": version,
                        "created": state["vm", vm].created,
                    }
            self.judge_gaps(vm, probes, vm_moves)
            for (kind, host, verdict, _), items in episodes.items():
                is_on_probation = verdict == 2 and any(
                    other == host and abs(moment - items[0][7]) < 15 for moment, other in self.record["probation"]
                )
                self.findings.report(
                    "note NB9 probation" if is_on_probation else kind,
                    items[0][7],
                    f"{vm} on {host}: verdict {verdict} in {len(items)} probes over {items[-1][7] - items[0][7]:.3f} s",
                )
        for fault in self.record["faults"]:
            if fault["kind"] in ("partition:host", "partition:rack", "inbound:host", "outbound:host"):
                for probe in self.record["probes"]:
                    if (
                        probe[10]
                        and probe[0] in fault["nodes"]
                        and fault["start"] + self.record["lease"] + 0.2 < probe[7]
                        and probe[8] < fault["end"] - 0.2
                    ):
                        self.findings.report("Lease: open gate one lease after a partition", probe[7], probe)
