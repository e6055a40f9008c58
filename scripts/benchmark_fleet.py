#!/usr/bin/env python3
"""Measures a fleet on one machine. Latencies are p50/p99 in ms; CPU and memory are store/relay/witness/agent."""

import argparse

from fleet import failures, link_pairs, migration, outage, slow_machine, storm
from testbed.cluster import add_binary_option

CASES = {
    "storm": storm.measure_storm,
    "faults": storm.measure_faults,
    "leases": storm.measure_leases,
    "failures": failures.measure_failures,
    "failure-control": failures.measure_failure_control,
    "link-cuts": failures.measure_link_cuts,
    "link-pairs": link_pairs.measure_link_pairs,
    "ill-hosts": failures.measure_ill_hosts,
    "ill-host": failures.measure_ill_host,
    "slow-machine": slow_machine.measure_slow_machine,
    "agent-restarts": storm.measure_agent_restarts,
    "staging": migration.measure_staging,
    "gap": migration.measure_gap,
    "idle": outage.measure_idle,
    "outage": outage.measure_outage,
}


def main() -> None:
    epilog = "\n".join(f"{name}: {function.__doc__}" for name, function in CASES.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=epilog, formatter_class=argparse.RawTextHelpFormatter)
    add_binary_option(parser)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("arguments", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    CASES[options.case](options.binary, options.arguments)


if __name__ == "__main__":
    main()
