"""A failed `host evacuate` exits with 0 if the reader of its standard output has gone.

Trigger: every hook fails, and standard output is a pipe whose reader has exited, as with a failed `| jq` or `| head`.
The control reads the output.
Expected (docs/cli.md: exit code 0 is success): a code other than 0, because the VM is still on the host.
Got: 0, and no error on standard error. A script that powers the host off next would take its VMs down.
"""

import subprocess

from driver.testbed import run_testbed_case


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    command = testbed.get_client_command(
        "host", "evacuate", "host-0", "--hook", testbed.write_program("hook", "exit 1")
    )
    process = testbed.start_process(command, stdout=subprocess.PIPE)
    if arguments.control:
        process.stdout.read()
    process.stdout.close()
    exit_code, host = process.wait(60), testbed.get_vm("web")["host"]
    return exit_code == 0 and host == "host-0", f"host evacuate exited with {exit_code}, and the VM is on {host}"


run_testbed_case(check_case, needs_qemu=False)
