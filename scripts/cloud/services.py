"""MariaDB, Keystone and Neutron, set up as docs/openstack.md says. Use them only under `start_isolated`."""

import functools
import http.client
import json
import os
import re
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from testbed.dev_cluster import DevCluster
from testbed.guest_image import REPOSITORY
from testbed.namespaces import JsonValue, check_condition, wait_until

from .installation import PYTHON_PREFIX, is_isolated

GUIDE = REPOSITORY / "docs/openstack.md"
DEBIAN_PACKAGES = ("iproute2", "mariadb-client-core", "mariadb-server-core")
NEUTRON_CONFIG = Path("/etc/neutron/neutron.conf")
NEUTRON_PORT, KEYSTONE_PORT = 9696, 5000
START_TIMEOUT_S = 300
WARM_UP_REQUEST_COUNT = 30
REQUEST_TIMEOUT_S = 300
LOG_NOISE = re.compile(r"[Dd]eprecat|requestlog|already registered|Truncating|Quorum queues|\d ERROR \S+ (\[.*\] )?  ")
Sections = Mapping[str, Mapping[str, object]]
# OpenStack's WSGI modules parse the command line, which is gunicorn's.
WSGI_LOADER = """import importlib, sys
def load(name):
    del sys.argv[1:]
    return importlib.import_module(name).application
"""


def read_guide_blocks(language: str) -> list[str]:
    return re.findall(rf"^```{language}\n(.*?)^```", GUIDE.read_text(), re.MULTILINE | re.DOTALL)


def format_sections(sections: Sections) -> str:
    return "".join(
        f"[{name}]\n" + "".join(f"{key} = {value}\n" for key, value in options.items())
        for name, options in sections.items()
    )


def get_database_url(name: str) -> str:
    return f"mysql+pymysql://root@127.0.0.1/{name}"


def run_sql(statements: str, database: str = "neutron") -> str:
    command = ["mariadb", "--no-defaults", "-uroot", "-h127.0.0.1", "--batch", "--skip-column-names", database]
    return subprocess.run(command, input=statements, stdout=subprocess.PIPE, text=True, check=True).stdout


def is_listening(address: str, port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((address, port)) == 0


def send_request(
    address: str, port: int, method: str, path: str, body: object = None, headers: Mapping[str, str] | None = None
) -> tuple[int, JsonValue]:
    connection = http.client.HTTPConnection(address, port, timeout=REQUEST_TIMEOUT_S)
    try:
        content = None if body is None else json.dumps(body)
        connection.request(method, path, content, {"Content-Type": "application/json", **(headers or {})})
        response = connection.getresponse()
        text = response.read()
        return response.status, json.loads(text) if text.startswith(b"{") else text
    finally:
        connection.close()


def mount_overlay(target: str, directory: Path) -> None:
    """Keeps this mount namespace's changes of `target` in `directory`."""
    for name in ("upper", "work"):
        (directory / name).mkdir(parents=True)
    options = f"lowerdir={target},upperdir={directory}/upper,workdir={directory}/work"
    subprocess.run(["mount", "-t", "overlay", "overlay", "-o", options, target], check=True)


@dataclass(frozen=True)
class Cloud:
    directory: Path
    address: str
    """Of every OpenStack API."""
    cluster: DevCluster

    @staticmethod
    def create(cluster: DevCluster, address: str = "127.0.0.1") -> "Cloud":
        """Starts the database, and gives this process a private /etc and the cluster's operator connection."""
        check_condition(is_isolated(), "the services need namespaces of their own")
        cloud = Cloud(Path(tempfile.mkdtemp(prefix="cloud-")), address, cluster)
        mount_overlay("/etc", cloud.directory / "etc")
        (cloud.directory / "wsgi_loader.py").write_text(WSGI_LOADER)
        api_urls = ",".join(cluster.urls)
        os.environ.update(EPOCHWALL_API=api_urls, EPOCHWALL_CA_FILE=cluster.ca_file, EPOCHWALL_TOKEN=cluster.token)
        options = ["--no-defaults", "--user=root", f"--datadir={cloud.directory}/mariadb", "--innodb-use-native-aio=0"]
        cloud.run_command("mariadb-install-db", *options, "--auth-root-authentication-method=normal")
        endpoints = ["--bind-address=127.0.0.1", f"--socket={cloud.directory}/mariadb.sock", "--max-connections=1000"]
        cloud.start_process("mariadb", "mariadbd", *options, *endpoints)
        wait_until(lambda: is_listening("127.0.0.1", 3306), "MariaDB listens", START_TIMEOUT_S)
        return cloud

    def run_command(self, *command: str | Path) -> str:
        result = subprocess.run(command, capture_output=True, text=True, check=False, cwd=self.directory)
        check_condition(result.returncode == 0, f"{command} failed: {result.stdout[-2000:]}{result.stderr[-4000:]}")
        return result.stdout

    def run_script(self, script: str) -> str:
        return self.run_command("bash", "-exo", "pipefail", "-c", script)

    def start_process(self, name: str, *command: str | Path, **variables: str) -> subprocess.Popen[bytes]:
        with (self.directory / f"{name}.log").open("ab") as log:
            environment = os.environ | variables
            return subprocess.Popen(command, stdout=log, stderr=log, env=environment, start_new_session=True)

    def start_wsgi(
        self, name: str, module: str, port: int, process_count: int = 1, **variables: str
    ) -> subprocess.Popen[bytes]:
        server = ["python", "-m", "gunicorn.app.wsgiapp", "--bind", f"{self.address}:{port}", "--threads", "16"]
        options = [
            "--workers",
            str(process_count),
            "--timeout",
            str(START_TIMEOUT_S),
            "--pythonpath",
            str(self.directory),
        ]
        return self.start_process(name, *server, *options, f"wsgi_loader:load({module!r})", **variables)

    def wait_for_api(self, port: int) -> None:
        wait_until(lambda: is_listening(self.address, port), f"port {port} listens", START_TIMEOUT_S)
        send_request(self.address, port, "GET", "/")

    def wait_for_neutron(self, port: int, headers: Mapping[str, str] | None = None) -> None:
        """A process's first requests are slow, because it compiles its routes and queries in them."""
        self.wait_for_api(port)
        for _ in range(WARM_UP_REQUEST_COUNT):
            send_request(self.address, port, "GET", "/v2.0/security-groups/none", None, headers)

    def print_logs(self, line_count: int = 12) -> None:
        for log in sorted(self.directory.glob("*.log"), key=lambda path: path.stat().st_mtime):
            print(
                f"--- {log.name}",
                *[line for line in log.read_text(errors="replace").splitlines() if not LOG_NOISE.search(line)][
                    -line_count:
                ],
                sep="\n",
            )

    def create_database(self, name: str) -> dict[str, object]:
        run_sql(f"CREATE DATABASE {name} CHARACTER SET utf8", "mysql")
        return {"connection": get_database_url(name)}

    def get_credentials(self) -> dict[str, object]:
        return {
            "auth_url": f"http://{self.address}:{KEYSTONE_PORT}/v3",
            "auth_type": "password",
            "username": "admin",
            "password": "test",
            "project_name": "admin",
            "user_domain_name": "Default",
            "project_domain_name": "Default",
        }

    def write_config(self, path: Path, sections: Sections, prefix: str = "") -> None:
        """A later section overrides the options of an earlier one, such as those in `prefix`."""
        path.parent.mkdir(parents=True, exist_ok=True)
        locks = {"oslo_concurrency": {"lock_path": self.directory / "locks"}}
        path.write_text(prefix + format_sections(locks) + format_sections(sections))

    def start_keystone(self) -> None:
        keys = {"key_repository": self.directory / "fernet"}
        self.write_config(
            Path("/etc/keystone/keystone.conf"),
            {
                "DEFAULT": {"transport_url": "fake:/"},
                "database": self.create_database("keystone"),
                "fernet_tokens": keys,
                "fernet_receipts": keys,
                "identity": {"password_hash_rounds": 4},
                "token": {"expiration": 86400},
            },
        )
        os.environ.update({f"OS_{name.upper()}": str(value) for name, value in self.get_credentials().items()})
        self.run_script("""
            keystone-manage db_sync
            keystone-manage fernet_setup --keystone-user root --keystone-group root
            keystone-manage bootstrap --bootstrap-password test --bootstrap-region-id RegionOne \
                --bootstrap-public-url $OS_AUTH_URL --bootstrap-internal-url $OS_AUTH_URL
        """)
        self.start_wsgi("keystone", "keystone.wsgi.api", KEYSTONE_PORT)
        self.wait_for_api(KEYSTONE_PORT)
        # Nova binds ports with this role.
        self.run_command("openstack", "role", "add", "--user", "admin", "--project", "admin", "service")

    def register_service(self, name: str, service_type: str, port: int, path: str = "") -> None:
        service = self.call_api(
            KEYSTONE_PORT, "POST", "/v3/services", {"service": {"name": name, "type": service_type}}
        )
        endpoint = {"service_id": service["id"], "region_id": "RegionOne", "url": f"http://{self.address}:{port}{path}"}
        self.call_api(KEYSTONE_PORT, "POST", "/v3/endpoints", {"endpoint": endpoint | {"interface": "public"}})

    @functools.cached_property
    def admin_token(self) -> str:
        return self.run_command("openstack", "token", "issue", "-f", "value", "-c", "id").strip()

    def try_api(self, port: int, method: str, path: str, body: object = None) -> tuple[int, JsonValue]:
        headers = {"X-Auth-Token": self.admin_token, "OpenStack-API-Version": "compute 2.79,placement 1.10"}
        return send_request(self.address, port, method, path, body, headers)

    def call_api(self, port: int, method: str, path: str, body: object = None) -> JsonValue:
        """Requires success, and returns the response's first member."""
        status, answer = self.try_api(port, method, path, body)
        check_condition(status < 300, f"{method} {path} returned {status}: {answer}")
        return next(iter(answer.values())) if isinstance(answer, dict) else answer

    def install_driver(self, has_keystone: bool) -> None:
        """Runs the guide's installation, with this cluster's addresses."""
        sections: Sections = {
            "DEFAULT": {
                "core_plugin": "ml2",
                "auth_strategy": "keystone" if has_keystone else "noauth",
                "transport_url": "fake:/",
                "state_path": self.directory,
                "api_paste_config": PYTHON_PREFIX / "etc/neutron/api-paste.ini",
                "notify_nova_on_port_status_changes": has_keystone,
                "notify_nova_on_port_data_changes": False,
                "dhcp_agent_notification": False,
            },
            "database": self.create_database("neutron"),
            "keystone_authtoken": self.get_credentials(),
            "nova": self.get_credentials(),
            "ml2": {"type_drivers": "flat,vxlan", "project_network_types": "vxlan"},
            "ml2_type_vxlan": {"vni_ranges": "1:500"},
            "epochwall": {"api_urls": ",".join(self.cluster.urls)},
        }
        self.write_config(NEUTRON_CONFIG, sections, read_guide_blocks("ini")[0])
        shutil.copy(self.cluster.ca_file, "/etc/neutron/epochwall-ca.pem")
        self.run_script(read_guide_blocks("sh")[0])

    def start_neutron(
        self, name: str, port: int, overrides: Sections, process_count: int = 1
    ) -> subprocess.Popen[bytes]:
        self.write_config(NEUTRON_CONFIG.with_name(f"{name}-overrides.conf"), overrides)
        files = f"{NEUTRON_CONFIG.name};{name}-overrides.conf"
        return self.start_wsgi(name, "neutron.wsgi.api", port, process_count, OS_NEUTRON_CONFIG_FILES=files)

    def run_sync(self) -> str:
        return self.run_command("neutron-epochwall-sync", "--config-file", NEUTRON_CONFIG)

    def wait_for_empty_journal(self) -> None:
        query = """SELECT id FROM epochwall_resources WHERE pending_time IS NOT NULL
            UNION SELECT id FROM epochwall_revocations"""
        wait_until(lambda: not run_sql(query), "the worker has replayed the journal", START_TIMEOUT_S)

    def check_convergence(self) -> None:
        """Requires that the journal alone has brought Epochwall to Neutron's state."""
        self.wait_for_empty_journal()
        output = self.run_sync()
        check_condition(output == "0 resources differed\n", output)

    def start_neutron_workers(self, overrides: Sections | None = None) -> subprocess.Popen[bytes]:
        override_file = NEUTRON_CONFIG.with_name("workers-overrides.conf")
        self.write_config(override_file, overrides or {})
        files = ("--config-file", NEUTRON_CONFIG, "--config-file", override_file)
        return self.start_process("neutron-workers", "neutron-periodic-workers", *files)
