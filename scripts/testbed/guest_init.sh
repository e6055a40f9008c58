#!/bin/busybox sh
# The guest's only program. The kernel passes ipv4, ipv6, peer and the port numbers from its command line.
/bin/busybox --install -s /bin
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t devtmpfs devtmpfs /dev
for module in /modules/*; do insmod "$module"; done
echo 0 > /proc/sys/net/ipv6/conf/eth0/accept_dad
ip link set lo up
ip link set eth0 up
ip address add "$ipv4" dev eth0
ip address add "$ipv6" dev eth0
for port in $(echo "$echo_ports" | tr , ' '); do nc -ll -p "$port" -e cat & done
echo "guest is ready"
# An outbound connection that echoes what the peer sends.
while true; do
    nc "$peer" "$peer_port" -e cat
    sleep 0.2
done
