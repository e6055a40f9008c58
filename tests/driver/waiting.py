"""Polling with a timeout."""

import time

from driver.errors import require

read_clock = time.monotonic


def wait_until(predicate, timeout, interval=0.05):
    """Returns the seconds until `predicate` held, or None after `timeout`."""
    start = read_clock()
    while read_clock() - start < timeout:
        if predicate():
            return read_clock() - start
        time.sleep(interval)
    return None


def poll_condition(condition, timeout_s=20):
    """Returns whether `condition` became true within `timeout_s`."""
    return wait_until(condition, timeout_s, interval=0.02) is not None


def wait_or_raise(condition, description, timeout_s=30):
    require(poll_condition(condition, timeout_s), f"timed out after {timeout_s} s until {description}")
