# `port attach` accepted a socket twice, and an interface with a host's address

**Found by** reading, by a model.

**Symptom.** Two ports had one vhost-user socket through a symbolic link. An interface with an IPv4 address of link scope was cut off from the host.

**Cause.** Paths were compared as text. Every address of link scope was ignored, because the kernel assigns one of IPv6.

**Fix.** Sockets are compared by inode or, while one is missing, by their resolved paths. A new port refuses any IPv4 address. A recorded port still returns, so that an address from a DHCP client cannot stop a VM at a restart.

**Tests.** `one_socket_is_refused_as_both_sides_through_any_link`, `only_an_ipv6_address_of_link_scope_is_not_the_hosts`. **Case.** `port_attach_accepts_used_sides`. **Cost.** A few file lookups for each other vhost-user port.
