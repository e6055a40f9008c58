"""OpenStack services for the checks of the Neutron driver."""
