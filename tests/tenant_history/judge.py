"""Judges a record."""

import collections

from tenant_history.excuses import Excuses
from tenant_history.findings import Findings
from tenant_history.probe_judge import ProbeJudge
from tenant_history.read_judge import ReadJudge
from tenant_history.timeline import Timeline
from tenant_history.write_judge import WriteJudge


def judge_record(record):
    """Prints the findings, and returns each kind of violation with its count."""
    findings = Findings(record)
    timeline = Timeline(record, findings)
    writes = timeline.replay_writes()
    write_judge = WriteJudge(record, findings, timeline)
    # This adds the acknowledgements that an answer implies, so it precedes the other judges.
    write_judge.judge_writes(writes)
    excuses = Excuses(record, timeline, timeline.list_moves(writes))
    read_judge, probe_judge = (judge(record, findings, timeline, excuses) for judge in (ReadJudge, ProbeJudge))
    read_judge.judge_reads()
    read_judge.judge_closed_explanations()
    write_judge.judge_latency(writes)
    probe_judge.judge_probes()
    probe_judge.judge_stagings()
    for error in record["errors"]:
        findings.report("Recovery", findings.origin, error)
    print(
        "faults:",
        dict(collections.Counter(fault["kind"] for fault in record["faults"])),
        "\ncounts:",
        dict(sorted(findings.counts.items())),
    )
    for kind, items in sorted(findings.violations.items()):
        print(
            f"== {kind}: {len(items)}",
            *[item[:700] for item in items[: 1 if kind.startswith("note") else 4]],
            sep="\n   ",
        )
    return [f"{kind} ({len(items)})" for kind, items in findings.violations.items() if not kind.startswith("note")]
