"""`vm migrate` raises a vhost-user link that the operator had set down, if the handoff takes over 500 ms.

Trigger: QMP `set_link nic off` on the source. The connection to the source's agent.sock stalls during the switchover,
so the driver cuts over through the store. The source's agent and its vhost-user connection stay up throughout.
Expected: the link stays down, as it does in a prompt handoff and without the driver.
Got: exit code 0, and the disconnected guest answers on the target.
--control: agent.sock does not stall. --kill-agent: the source's agent is killed during the copy instead.
"""

from driver.errors import require
from driver.processes import replace_option
from driver.proxies import start_unix_proxy
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(testbed.attach_vhost_user_port("host-0", "web"))
    target = testbed.start_linux_guest(testbed.attach_vhost_user_port("host-1", "web"), is_incoming=True)
    require(is_guest_reachable(), "the guest does not answer on its source")
    source.execute_command("set_link", {"name": "nic", "up": False})
    require(not is_guest_reachable(2), "the guest answers while its link is down")
    proxy, proxy_path = start_unix_proxy(testbed.get_agent_socket("host-0"))
    command = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    source.set_copy_rate(1 << 20)
    client = testbed.start_client(*replace_option(command, "--source-agent", proxy_path))
    source.wait_for_copy_start()
    if arguments.kill_agent:
        testbed.stop_agent("host-0")
    elif not arguments.control:
        proxy.replies_pass.clear()
    source.set_copy_rate(1 << 30)
    require(testbed.finish_client(client)[0] == 0, "the migration failed")
    is_reachable = is_guest_reachable(5)
    return is_reachable, f"the guest whose link was set down answers on the target: {is_reachable}"


run_testbed_case(check_case, add_arguments=lambda parser: parser.add_argument("--kill-agent", action="store_true"))
