# Process 1 of a host's PID, mount and UTS namespaces. The script installs the package's files and then sleeps.
# The arguments are the host's name and address, a directory that outlives a reboot, the repository, the binary and the
# agent's data directory.
set -eu
name=$1 address=$2 disk=$3 repository=$4 binary=$5 agent_directory=$6
hostname "$name"
for directory in etc usr var; do
    mkdir -p "$disk/$directory/upper" "$disk/$directory/work"
    mount -t overlay overlay -o "lowerdir=/$directory,upperdir=$disk/$directory/upper,workdir=$disk/$directory/work" "/$directory"
done
mount -t tmpfs none /run
# This /dev has no kvm, so QEMU uses software emulation.
mkdir /run/dev
mount -t tmpfs none /run/dev
mkdir /run/dev/net /run/dev/pts /run/dev/shm
cp -a /dev/null /dev/zero /dev/random /dev/urandom /dev/fd /dev/stdin /dev/stdout /dev/stderr /run/dev
cp -a /dev/net/tun /run/dev/net
mount -t devpts -o newinstance,ptmxmode=666 devpts /run/dev/pts
ln -s pts/ptmx /run/dev/ptmx
mount --rbind /run/dev /dev

mkdir -p /etc/libvirt /etc/epochwall /usr/lib/epochwall /var/lib/epochwall /var/log/libvirt/qemu /var/cache/libvirt
cp -n "$repository/packaging/config/libvirt.toml" /etc/epochwall
cp "$repository"/packaging/libvirt/* /usr/lib/epochwall
ln -sfn "$binary" /usr/bin/epochwall
ln -sfn "$agent_directory" /var/lib/epochwall/agent
printf '127.0.0.1 localhost\n192.0.2.10 host-0\n192.0.2.11 host-1\n' >/etc/hosts
: >/etc/resolv.conf
grep -q libvirt-qemu /etc/passwd || echo 'libvirt-qemu:x:64055:64055::/:/bin/false' >>/etc/passwd
grep -q libvirt-qemu /etc/group || echo 'libvirt-qemu:x:64055:' >>/etc/group
cat >/etc/libvirt/qemu.conf <<END
user = "root"
group = "root"
security_driver = "none"
dynamic_ownership = 0
remember_owner = 0
namespaces = []
cgroup_controllers = []
stdio_handler = "file"
END
cat >/etc/libvirt/libvirtd.conf <<END
listen_tls = 0
listen_tcp = 1
listen_addr = "$address"
auth_tcp = "none"
auth_unix_rw = "none"
auth_unix_ro = "none"
host_uuid = "$(cat /proc/sys/kernel/random/uuid)"
END
touch /run/ready
# The shell collects the processes that libvirt has detached.
sleep infinity &
wait
