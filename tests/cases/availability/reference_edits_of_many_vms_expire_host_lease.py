"""As reference_edits_expire_host_lease, with 300 VMs that share 4,000 sets, and 20 edits a second.

Expected (P6): the VM of another tenant on that host keeps forwarding.
Got: one edit occupies the agent's event thread for over a second. The host goes on probation, and drops every VM's traffic.
--control: the edits do not change the list of references.
"""

import runpy
import sys
from pathlib import Path

if __name__ == "__main__":
    SCRIPT = str(Path(__file__).with_name("reference_edits_expire_host_lease.py"))
    sys.argv[1:1] = ["--vms", "300", "--sets", "4000", "--rate", "20"]
    runpy.run_path(SCRIPT, run_name="__main__")
