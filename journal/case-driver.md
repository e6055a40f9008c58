# One driver for the cases

## Problem

Each round of bug hunting brought its own driver. There were 19, with 3,656 lines, beside 528 scripts in one directory. They had eleven cluster classes, ten entry points with four forms of result,
three `wait_until` with three return types, and three `build_rule` with different defaults. A script's meaning depended on the module from which it imported a name.
CI ran 152 fixed cases, and a run of all, over 600, costs about 240 CPU-minutes, so a rewrite could not be checked by running everything after each step.

## Options

| Option | Outcome |
|---|---|
| Keep the classes, as presets on shared functions | Not built. No script changes, but a reader must still know five clusters that differ in one number each |
| One `Cluster` with one set of defaults | Not built. It would change leases and waits, which are part of many triggers |
| One `Cluster`, with each former default written out at the call | Chosen. A program rewrote the calls. About 50 scripts, mostly those with an entry point of their own, needed edits by hand |

The package has about 2,900 lines, including the helpers that scripts had copied from each other. Three retry policies of `call_api` remain, as data: a script that never repeated a request also asserts that none fails.

Some set-up is now the same for all. A cluster is ready once its hosts are live, nothing is suspended and each kind of witness set is current. Witnesses start before the hosts,
every probe frame has an IP checksum, and every script runs in private namespaces.

## Checks

- For each script, the constants, comparisons, operators and branches of its syntax tree were counted before and after the rewrite. Those that disappeared were entry points, argument handling and values that equal a default.
- Every attribute and call on a cluster, about 5,300, was bound against the new classes. That found one method that had become a function.
- About 460 cases and variants ran once, among them all that CI runs.
- The split judge of `history_load` prints the same as the former one on a recorded run, and on a corrupted copy with 13 kinds of violation.
- Each of the 33 cases that CI gained is ordered by acknowledged calls, not by sleeps, and passed eight runs with three cases for each CPU.

## What it found

`evicted_young_flow_outlives_rule --answered` had never run its variant. It removed the flag from `sys.argv` before the driver executed the script again. It passes now that it does.
Nine other scripts had the same construction, in a working order; none needs it any longer.
