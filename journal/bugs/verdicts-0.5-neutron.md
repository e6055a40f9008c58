# Verdicts on the Neutron driver's known issues

| Issue | Verdict |
|---|---|
| Concurrent first requests to a new Neutron process get 404 before any driver runs | [Fixed](bug-neutron-first-requests-get-404.md) |
| A port may use each of its addresses with each of its MAC addresses, and not only in the listed pairs | Open. See below |

## Addresses and MAC addresses

A NIC has one list of addresses and one of MAC addresses, and the datapath checks them independently. So the driver cannot express a pair.
The port can use only its own addresses and MAC addresses, and its rules apply to each combination.

| Option | Result |
|---|---|
| Refuse each port whose lists allow an unlisted combination | Rejected. That is every pair with a MAC address of its own, so VRRP with a virtual MAC address would not work |
| Use an additional NIC for each MAC address | Not possible: each NIC needs its own TAP |
| Give each additional MAC address a list of addresses | It would fix this. It changes the VM's stored format, the API, the address checks of IP, ARP and neighbor discovery, and the flow cache. It has not been tried |

The case `port_mixes_address_pairs` shows it.
