#!/usr/bin/env python3
"""Measures how heavy tenants affect others, on one machine. A missed goal gets a "!", and exit status 1."""

import argparse
import sys

from tenants import neighbors, rates, replacements
from testbed.cluster import add_binary_option

BENCHMARKS = {
    "neighbors": neighbors.measure_neighbors,
    "author": replacements.measure_author,
    "fleet": replacements.measure_fleet,
    "rates": rates.measure_rates,
}


def main() -> None:
    epilog = "\n".join(f"{name}: {function.__doc__}" for name, function in BENCHMARKS.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=epilog, formatter_class=argparse.RawTextHelpFormatter)
    add_binary_option(parser)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("benchmark", choices=BENCHMARKS)
    parser.add_argument("arguments", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    results = [BENCHMARKS[options.benchmark](options.binary, options.arguments) for _ in range(options.runs)]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
