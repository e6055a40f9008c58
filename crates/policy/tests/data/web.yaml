# Web servers
rules:
  - id: block-scanner
    priority: 10
    direction: ingress
    action: deny
    source: 198.51.100.0/24
  - id: ssh-office
    priority: 100
    direction: ingress
    action: allow
    protocol: tcp
    source: 203.0.113.0/24
    destination: 10.0.0.5
    source_ports: 1024-65535
    destination_ports: 22
  - {id: echo-reply, priority: 2000, direction: ingress, action: allow-stateless, protocol: icmp, icmp_type: 0}
  - {id: dns, priority: 2000, direction: egress, action: allow, protocol: udp, destination: "2001:db8::53", destination_ports: 53}
