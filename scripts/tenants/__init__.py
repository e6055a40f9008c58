"""The parts of benchmark_tenants.py."""
