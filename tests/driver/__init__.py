"""Starts clusters of real processes for the cases, sends them requests and packets, and injects faults.

docs/testing.md lists the modules. `run_cases.py` sets the environment variables that they read.
"""
