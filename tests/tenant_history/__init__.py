"""The load and the judge of cases/history/history_load.py.

`load` runs clients (`client`, `generator`, `probes`) and `faults`, which all write to one record (`state`). `judge` replays that
record on a sequential `model` (`timeline`), and checks the writes, reads and probes against it, except where `excuses` apply.
"""
