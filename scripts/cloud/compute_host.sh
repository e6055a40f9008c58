#!/bin/bash
# Usage: compute_host.sh NAME ADDRESS DIRECTORY AGENT_DATA_DIRECTORY BRIDGE
# Runs libvirt, Epochwall's libvirt service and nova-compute in new mount and UTS namespaces of one host.
set -e
hostname "$1"
for directory in /etc/{epochwall,libvirt} /run/{epochwall,libvirt,lock} /var/{cache,lib,log}/libvirt; do
    mkdir -p $directory && mount -t tmpfs tmpfs $directory
done
[ ! -e /dev/kvm ] || mount --bind /dev/null /dev/kvm
# Nova needs the same path on each host, and copies the disk unless the directory is shared.
mount --bind "$3" "$3/../instances"
mkdir /etc/libvirt/hooks
cat >/etc/libvirt/qemu.conf <<END
user = "root"
group = "root"
security_driver = "none"
namespaces = []
cgroup_controllers = []
remember_owner = 0
END
cat >/etc/libvirt/libvirtd.conf <<END
listen_tls = 0
listen_tcp = 1
listen_addr = "$2"
auth_tcp = "none"
auth_unix_rw = "none"
auth_unix_ro = "none"
host_uuid = "$(cat /proc/sys/kernel/random/uuid)"
END
printf 'bridge = "%s"\ndata-directory = "%s"\n' "$5" "$4" >/etc/epochwall/libvirt.toml
sed 's|/usr/bin/|/run/bin/|' "$(dirname "$0")/../../packaging/libvirt/libvirt-hook" >/etc/libvirt/hooks/qemu
chmod +x /etc/libvirt/hooks/qemu
virtlogd --pid-file /run/libvirt/virtlogd.pid &
libvirtd --listen --pid-file /run/libvirt/libvirtd.pid &
until virsh --connect qemu:///system version >/dev/null 2>&1; do sleep 0.2; done
epochwall libvirt --config /etc/epochwall/libvirt.toml &
exec nova-compute --config-file "/etc/nova/$1.conf"
