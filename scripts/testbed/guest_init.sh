#!/bin/busybox sh
# The guest's only program. The kernel passes the addresses, the peers and the port numbers from its command line.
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
configure_second_nic() { ip link set eth1 up && ip address add "$second_ipv4" dev eth1; }
# It may be hot-plugged later.
configure_second_nic || { until [ -e /sys/class/net/eth1 ]; do sleep 1; done && configure_second_nic & }
nc -ll -p "$statistics_port" -e cat /proc/net/snmp &
for port in $(echo "$echo_ports" | tr , ' '); do nc -ll -p "$port" -e cat & done
echo "guest is ready"
# An outbound connection to each peer, which echoes what the peer sends.
for peer in $(echo "$peers" | tr , ' '); do
    while true; do
        nc "$peer" "$peer_port" -e cat
        sleep 0.2
    done &
done
while true; do sleep 3600; done
