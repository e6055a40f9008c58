"""Network namespaces, a QEMU guest and a cluster for the checks that need root."""
