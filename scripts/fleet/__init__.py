"""The cases of `benchmark_fleet.py`. Each takes the binary and the remaining arguments, and prints its figures."""
