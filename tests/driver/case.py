"""The entry point of a case, and its exit codes."""

import sys
import traceback

from driver.errors import BusyMachineError
from driver.namespaces import create_bridge, enter_namespaces, reap_orphans

IS_CONTROL = "--control" in sys.argv
EXIT_OK, EXIT_BUG, EXIT_SETUP_ERROR, EXIT_BUSY = range(4)


def run_case(check, has_bridge=False):
    """Calls `check()` in private namespaces, prints its result, and exits.

    `check` returns a list of violations, or the tuple (has_bug, summary). With `has_bridge`, br0 exists, and orphans are reaped.
    """
    try:
        enter_namespaces()
        if has_bridge:
            reap_orphans()
            create_bridge()
        has_bug, summary = interpret_result(check())
    except BusyMachineError as error:
        print(f"INCONCLUSIVE: {error}")
        sys.exit(EXIT_BUSY)
    except (Exception, SystemExit):
        traceback.print_exc()
        print("SETUP ERROR")
        sys.exit(EXIT_SETUP_ERROR)
    print(f"{'BUG' if has_bug else 'OK'}: {summary}", flush=True)
    sys.exit(EXIT_BUG if has_bug else EXIT_OK)


def interpret_result(result):
    """Returns (has_bug, summary)."""
    match result:
        case list():
            return bool(result), "; ".join(result) or "no violation"
        case (has_bug, str(summary)):
            return bool(has_bug), summary
    raise TypeError(f"the check returned {result!r}, which is neither a list of violations nor (has_bug, summary)")
