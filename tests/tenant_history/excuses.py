"""The faults and restores under which a promise permits a drop."""

from tenant_history.gaps import UDP_STREAM_TIMEOUT, GapTracker

# A suspension lasts one maximum lease, which is at least this long.
MIN_SUSPENSION_DURATION = 5


class Excuses:
    def __init__(self, record, timeline, moves):
        self.record, self.timeline, self.moves, self.restore_gaps = record, timeline, moves, {}

    def find_outage_end(self, fault):
        """Returns when the store first accepted a write after `fault` had stopped its majority, or else the fault's end.

        That is at most a suspension and two leases after the last of the faults that follow each other within that time."""
        if not fault["kind"].endswith((":stores", ":majority")):
            return fault["end"]
        if "outage_end" not in fault:
            attempts = (attempt for write in self.record["writes"] for attempt in write["attempts"])
            accepted = [item for item in attempts if item["received"] > fault["end"] and "revision" in item["reply"]]
            timeout = max(self.record["lease"], MIN_SUSPENSION_DURATION) + 2 * self.record["lease"]
            deadline = fault["end"] + timeout
            for other in self.record["faults"]:
                if other["start"] < deadline and not other["nodes"][0].startswith("host"):
                    deadline = max(deadline, other["end"] + timeout)
            fault["outage_end"] = min(deadline, min((item["received"] for item in accepted), default=fault["end"]))
        return fault["outage_end"]

    def is_excused(self, hosts, start, end):
        lease = self.record["lease"]
        for fault in self.record["faults"]:
            # Without dedicated witnesses, only a majority of the stores renews leases. A lease outlasts half of its duration.
            if not self.record["has_dedicated_witnesses"] and fault["kind"].endswith((":stores", ":majority")):
                outage_end = self.find_outage_end(fault)
                if fault["start"] + lease / 2 <= min(end, outage_end) and start <= outage_end + 2 * lease:
                    return True
            # A restarted store witness renews nothing during a suspension, so both witness sets lack a majority.
            if fault["kind"].endswith(":witnesses") and fault["start"] <= end and start <= fault["end"] + 2 * lease:
                if any(fault["start"] - lease < moment < fault["end"] + lease for moment in self.record["suspensions"]):
                    return True
            if (
                fault["start"] <= end
                and set(hosts) & set(fault["nodes"])
                and not fault["kind"].startswith(("take-over", "cut-hosts", "cut-dedicated-relays"))
            ):
                # No session opens until the store serves again.
                outages = [
                    max(other["end"] + lease, self.find_outage_end(other))
                    for other in self.record["faults"]
                    if other["start"] < fault["end"] + lease and not other["nodes"][0].startswith("host")
                ]
                if start <= max([fault["end"], *outages]) + lease:
                    return True
        return False

    def is_waiting_for_store(self, host, last_open_time, moment):
        """Whether a gate has stayed closed since its host was stopped, and the store has not served for a lease since.

        A new agent process needs the store for its session, its rules, and the grants of its staged VMs."""
        faults, lease = self.record["faults"], self.record["lease"]
        for fault in faults:
            is_stopped = host in fault["nodes"] and fault["kind"].startswith(("kill:", "stop:"))
            if is_stopped and last_open_time < fault["end"] <= moment:
                end = fault["end"]
                for other in faults:
                    if other["kind"].endswith((":stores", ":majority")) and other["start"] < end + lease:
                        end = max(end, self.find_outage_end(other))
                if moment <= end + lease:
                    return True
        return False

    def list_restore_gaps(self, vm, restore):
        def get_identity(revision):
            spec = self.timeline.get_state(revision).get(("vm", vm))
            return spec.created if spec else None

        return GapTracker(self.record, vm, restore, get_identity).list_gaps(self.moves.get(vm, []))

    def is_dropped_by_restore(self, vm, epoch, sent, received, reverse_action):
        """Within one timeout of a restore, a table with a loss drops each new flow whose reverse the rules deny."""
        if reverse_action in ("allow", "allow-stateless"):
            return False
        restore_faults = [fault for fault in self.record["faults"] if fault["kind"] == "restore:all"]
        for restore, fault in zip(self.record["restores"], restore_faults, strict=False):
            if restore["start"] < received and sent < fault["end"] + UDP_STREAM_TIMEOUT:
                if (key := (vm, restore["history"])) not in self.restore_gaps:
                    self.restore_gaps[key] = self.list_restore_gaps(vm, restore)
                gaps = [gap for gap in self.restore_gaps[key] if gap.sent < received and gap.epoch <= epoch]
                if sent < gaps[-1].expiry:
                    return True
        return False
