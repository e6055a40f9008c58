"""Nova with Placement, Glance and RabbitMQ, and its compute hosts. QEMU uses software emulation."""

import os
import shlex
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from testbed.cluster import Host
from testbed.guest_image import GuestImage
from testbed.libvirt import write_emulator
from testbed.namespaces import wait_until

from .installation import PYTHON_PREFIX, RABBITMQ_PREFIX
from .services import START_TIMEOUT_S, Cloud, Sections, is_listening, mount_overlay

DEBIAN_PACKAGES = (
    *("libvirt-clients", "libvirt-daemon", "libvirt-daemon-driver-qemu", "libvirt-dev", "pkg-config", "qemu-utils"),
    *("dosfstools", "mtools", "syslinux"),
)
PYTHON_PACKAGES = ("glance", "libvirt-python", "nova", "openstack-placement")
NOVA_PORT, PLACEMENT_PORT, GLANCE_PORT, RABBITMQ_PORT = 8774, 8778, 9292, 5672
BRIDGE = "provider"


def start_rabbitmq(cloud: Cloud) -> None:
    directory = cloud.directory / "rabbitmq"
    directory.mkdir()
    (directory / "rabbitmq.conf").write_text("loopback_users = none\n")
    cloud.start_process(
        "rabbitmq",
        RABBITMQ_PREFIX / "bin/rabbitmq-server",
        PATH=f"{RABBITMQ_PREFIX}/bin:{os.environ['PATH']}",
        HOME=str(directory),
        ERL_EPMD_ADDRESS="127.0.0.1",
        RABBITMQ_CONFIG_FILE=f"{directory}/rabbitmq.conf",
        RABBITMQ_LOG_BASE=str(directory),
        RABBITMQ_MNESIA_BASE=str(directory),
        RABBITMQ_NODE_IP_ADDRESS=cloud.address,
        RABBITMQ_NODENAME="rabbit@localhost",
    )
    wait_until(lambda: is_listening(cloud.address, RABBITMQ_PORT), "RabbitMQ listens", START_TIMEOUT_S)


def start_placement(cloud: Cloud) -> None:
    sections: Sections = {
        "placement_database": cloud.create_database("placement"),
        "keystone_authtoken": cloud.get_credentials(),
    }
    cloud.write_config(Path("/etc/placement/placement.conf"), sections)
    cloud.run_command("placement-manage", "db", "sync")
    cloud.start_wsgi("placement", "placement.wsgi.api", PLACEMENT_PORT)
    cloud.register_service("placement", "placement", PLACEMENT_PORT)
    cloud.wait_for_api(PLACEMENT_PORT)


def start_glance(cloud: Cloud) -> None:
    stores = ("local", "os_glance_staging_store", "os_glance_tasks_store")
    sections: Sections = {
        "DEFAULT": {"enabled_backends": "local:file", "transport_url": "fake:/"},
        "glance_store": {"default_backend": "local"},
        **{name: {"filesystem_store_datadir": cloud.directory / name} for name in stores},
        "database": cloud.create_database("glance"),
        "paste_deploy": {"flavor": "keystone", "config_file": PYTHON_PREFIX / "etc/glance/glance-api-paste.ini"},
        "keystone_authtoken": cloud.get_credentials(),
    }
    cloud.write_config(Path("/etc/glance/glance-api.conf"), sections)
    cloud.run_command("glance-manage", "db_sync")
    cloud.start_wsgi("glance", "glance.wsgi.api", GLANCE_PORT, OS_GLANCE_CONFIG_DIR="/etc/glance")
    cloud.register_service("glance", "image", GLANCE_PORT)
    cloud.wait_for_api(GLANCE_PORT)


def build_nova_sections(cloud: Cloud, host_name: str, address: str) -> Sections:
    return {
        "DEFAULT": {
            "transport_url": f"rabbit://guest:guest@{cloud.address}/",
            "host": host_name,
            "my_ip": address,
            "state_path": cloud.directory / host_name,
            "instances_path": cloud.directory / "instances",
            "compute_driver": "libvirt.LibvirtDriver",
            "vif_plugging_timeout": 120,
        },
        "vnc": {"enabled": False},
        "libvirt": {"virt_type": "qemu", "cpu_mode": "none", "live_migration_scheme": "tcp"},
        "nova_sys_admin": {"helper_command": "privsep-helper"},
        **{name: cloud.get_credentials() for name in ("keystone_authtoken", "neutron", "placement")},
    }


def start_nova_api(cloud: Cloud) -> None:
    paste_file = PYTHON_PREFIX / "etc/nova/api-paste.ini"
    cloud.create_database("nova_cell0")
    sections: Sections = {
        **build_nova_sections(cloud, "controller", cloud.address),
        "wsgi": {"api_paste_config": paste_file},
        "api_database": cloud.create_database("nova_api"),
        "database": cloud.create_database("nova"),
        "conductor": {"workers": 1},
        "scheduler": {"workers": 1},
    }
    cloud.write_config(Path("/etc/nova/nova.conf"), sections)
    cloud.run_script("""
        nova-manage api_db sync
        nova-manage cell_v2 map_cell0
        nova-manage cell_v2 create_cell --name cell1
        nova-manage db sync
    """)
    cloud.start_wsgi("nova", "nova.wsgi.osapi_compute", NOVA_PORT, OS_NOVA_CONFIG_FILES=f"{paste_file};nova.conf")
    cloud.register_service("nova", "compute", NOVA_PORT, "/v2.1")
    cloud.wait_for_api(NOVA_PORT)


def start_nova(cloud: Cloud, hosts: list[Host], image: GuestImage) -> None:
    """Each of `hosts` needs the bridge `BRIDGE`."""
    mount_overlay("/var", cloud.directory / "var")
    Path("/etc/hosts").write_text("127.0.0.1 localhost\n" + "".join(f"{host.address} {host.id}\n" for host in hosts))
    Path("/etc/resolv.conf").write_text("")
    cloud.run_script("getent passwd libvirt-qemu || useradd --system --user-group libvirt-qemu")
    write_emulator(image, Path("/run/bin/qemu-system-x86_64"))
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda start: start(cloud), (start_rabbitmq, start_placement, start_glance, start_nova_api)))
    for name in ("nova-conductor", "nova-scheduler"):
        cloud.start_process(name, name)
    (cloud.directory / "instances").mkdir()
    for host in hosts:
        directory = cloud.directory / host.id
        directory.mkdir()
        cloud.write_config(Path(f"/etc/nova/{host.id}.conf"), build_nova_sections(cloud, host.id, host.address))
        script = ["unshare", "--mount", "--uts", "bash", str(Path(__file__).with_name("compute_host.sh"))]
        arguments = [host.id, host.address, str(directory), str(host.data_directory), BRIDGE]
        cloud.start_process(f"compute-{host.id}", *host.namespace.wrap_command([*script, *arguments]))

    def count_resource_providers() -> int:
        return len(cloud.call_api(PLACEMENT_PORT, "GET", "/resource_providers?resources=VCPU:1"))

    wait_until(lambda: count_resource_providers() == len(hosts), "the compute hosts have registered", START_TIMEOUT_S)
    cloud.run_command("nova-manage", "cell_v2", "discover_hosts")


def upload_image(cloud: Cloud, image: GuestImage, name: str, kernel_arguments: str) -> None:
    """Nova refuses a bare kernel in a block migration, so the guest boots from a FAT disk."""
    cloud.run_script(f"""
        mkfs.fat -C disk.raw 32768
        syslinux --install disk.raw
        echo 'default vmlinuz initrd=initrd console=ttyS0 {kernel_arguments}' > syslinux.cfg
        mcopy -i disk.raw {shlex.quote(str(image.kernel))} syslinux.cfg ::
        mcopy -i disk.raw {shlex.quote(str(image.initramfs))} ::initrd
        openstack image create {name} --disk-format raw --container-format bare --file disk.raw
    """)
