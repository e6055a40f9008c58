"""An ML2 driver that enforces Neutron's security groups with Epochwall. See docs/openstack.md."""
