"""The violations and counts of a judgement."""

import collections


class Findings:
    def __init__(self, record):
        self.record, self.violations, self.counts = record, collections.defaultdict(list), collections.Counter()
        self.origin = record["writes"][0]["attempts"][0]["sent"]

    def report(self, kind, moment, text):
        faults = [
            f"{fault['kind']}{fault['nodes']}@{fault['start'] - self.origin:.1f}-{fault['end'] - self.origin:.1f}"
            for fault in self.record["faults"]
            if fault["start"] <= moment <= fault["end"] + 3
        ]
        self.violations[kind].append(f"t={moment - self.origin:.3f} {text} faults={faults}")

    def describe_write(self, write):
        attempts = [
            (
                round(item["sent"] - self.origin, 3),
                round(item["received"] - self.origin, 3),
                item["status"],
                item["reply"].get("revision") or item["reply"].get("type", "")[22:],
            )
            for item in write["attempts"]
        ]
        return f"{write['author']} {write['key']} {write['method']} {write['path']} if_match={write['if_match']} {write['body_start'][:90]} {attempts[-5:]}"
