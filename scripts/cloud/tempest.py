"""Runs Tempest's and neutron-tempest-plugin's tests of what the driver handles."""

import json
import subprocess

from testbed.namespaces import check_condition

from .services import GUIDE, NEUTRON_PORT, Cloud, Sections

PYTHON_PACKAGES = ("tempest", "neutron-tempest-plugin")
MODULES = (
    "tempest.api.network.test_allowed_address_pair",
    "tempest.api.network.test_security_groups",
    "tempest.api.network.test_security_groups_negative",
    "neutron_tempest_plugin.api.test_address_groups",
    "neutron_tempest_plugin.api.test_extension_driver_port_security",
    "neutron_tempest_plugin.api.test_security_groups",
    "neutron_tempest_plugin.api.test_security_groups_negative",
)
# Writes each test's failure, or null, to the file argv[1].
RUNNER = """import json, sys, unittest
suite = unittest.defaultTestLoader.loadTestsFromName(sys.argv[2])
class Result(unittest.TestResult):
    passed = []
    def addSuccess(self, test):
        self.passed.append(test)
result = Result()
suite.run(result)
failures = {test.id(): text for test, text in result.errors + result.failures}
skips = {test.id(): f"skipped: {text}" for test, text in result.skipped}
json.dump({test.id(): None for test in result.passed} | failures | skips, open(sys.argv[1], "w"))
"""
TIMEOUT_S = 1800


def run_tempest(cloud: Cloud) -> None:
    """A test may fail only if the driver has refused its input, and the guide names it."""
    extensions = cloud.call_api(NEUTRON_PORT, "GET", "/v2.0/extensions")
    credentials = cloud.get_credentials()
    sections: Sections = {
        "DEFAULT": {"log_dir": cloud.directory},
        "auth": {
            **{f"admin_{name}": credentials[name] for name in ("username", "password", "project_name")},
            "admin_domain_name": "Default",
            "create_isolated_networks": False,
        },
        "identity": {"uri_v3": credentials["auth_url"]},
        "service_available": {"neutron": True, **dict.fromkeys(("nova", "glance", "cinder", "swift"), False)},
        "network-feature-enabled": {
            "port_security": True,
            "api_extensions": ",".join(extension["alias"] for extension in extensions),
        },
    }
    cloud.write_config(cloud.directory / "tempest.conf", sections)
    runners: list[subprocess.Popen[bytes]] = [
        cloud.start_process(
            *("tempest-runner", "python", "-c", RUNNER, cloud.directory / f"{module}.json", module),
            TEMPEST_CONFIG_DIR=str(cloud.directory),
        )
        for module in MODULES
    ]
    check_condition(all(runner.wait(TIMEOUT_S) == 0 for runner in runners), "a Tempest process failed")
    passed_count, refused_names, unexpected_names = 0, [], []
    for module in MODULES:
        failures = json.loads((cloud.directory / f"{module}.json").read_text())
        check_condition(bool(failures), f"{module} has no tests")
        for test_id, failure in failures.items():
            name = test_id.partition("[")[0].removeprefix(f"{module}.")
            if failure is None:
                passed_count += 1
            elif "EpochwallInexpressible" in failure and f"`{name.rpartition('.')[2]}`" in GUIDE.read_text():
                refused_names.append(name)
            else:
                print(f"{test_id}:\n{failure[-1200:]}")
                unexpected_names.append(name)
    print(f"Tempest: {passed_count} passed, and {len(refused_names)} had refused input:", *refused_names, sep="\n  ")
    check_condition(not unexpected_names, f"these Tempest tests failed: {unexpected_names}")
