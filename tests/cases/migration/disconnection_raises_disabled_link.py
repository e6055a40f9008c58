"""`vm migrate` must not raise a vhost-user link that was set down during the copy, and whose source back end then disconnects.

Trigger: QMP `set_link nic off` on the source during the copy, and then `port detach` there.
Expected (docs/hypervisor.md, Links): the link stays down on the target.
--control: the link is set down before the copy, and up during it, so the guest answers on the target.
--kill: the command is killed first. Its repeat asks for `--link-state`, and with that the link stays down.
"""

import json
import time

from driver.errors import require
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise


def wait_for_link_record(source, name, is_present):
    """Waits up to 10 s until the source's tag lists the netdev under `name`, or no longer does."""
    for _ in range(100):
        tag = source.execute_command("qom-get", {"path": "/objects/epochwall-migration", "property": "identity"})
        if (name in json.loads(tag)) == is_present:
            return
        time.sleep(0.1)


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(testbed.attach_vhost_user_port("host-0", "web"))
    require(is_guest_reachable(), "the guest does not answer on its source")
    target = testbed.start_linux_guest(testbed.attach_vhost_user_port("host-1", "web"), is_incoming=True)
    source.execute_command("set_link", {"name": "nic", "up": not arguments.control})
    source.set_copy_rate(1 << 20)
    command = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    client = testbed.start_client(*command)
    source.wait_for_copy_start()
    if arguments.kill:
        client.kill()
        client.wait()
    source.execute_command("set_link", {"name": "nic", "up": arguments.control})
    if not arguments.kill:
        wait_for_link_record(source, "disabled_links", not arguments.control)
    testbed.run_local_command("host-0", "port", "detach", "web")
    source.set_copy_rate(1 << 30)
    if arguments.kill:
        wait_or_raise(lambda: source.get_run_state() == "postmigrate", "the copy has ended")
        command += ["--run-state", "running"]
        exit_code, output = testbed.run_client(*command)
        if exit_code == 0 or "--link-state" not in output:
            return True, "the repeat chose a link state that it had not observed"
        client = testbed.start_client(*command, "--link-state", "up" if arguments.control else "down")
    require(testbed.finish_client(client)[0] == 0, "the migration failed")
    is_reachable = is_guest_reachable(20 if arguments.control else 5)
    return is_reachable != arguments.control, f"the guest answers on the target: {is_reachable}"


run_testbed_case(check_case, add_arguments=lambda parser: parser.add_argument("--kill", action="store_true"))
