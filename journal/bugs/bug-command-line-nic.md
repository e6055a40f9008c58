# A NIC in QEMU's arguments started without a filter

- **Found by** an independent tester, a model.
- **Symptom.** A domain with `-netdev user,hostfwd=...` in `<qemu:commandline>` started, and a denied port was reachable.
- **Cause.** The hook read only `<interface>` elements.
- **Fix.** It refuses `-netdev`, `-nic`, `-net`, `-readconfig`, `-set netdev.*` and `vfio-pci` there, and a PCI `<hostdev>` of the
  network class.
- **Rejected.** Refusing every argument, which domains also use for displays and firmware.
- **Tests.** `a_network_back_end_in_qemus_arguments_is_refused`, `a_pci_host_device_has_its_address_in_sysfs`. Case:
  `command_line_nic_is_unfiltered`.
- **Cost.** Such a domain starts only with the mark `unfiltered`.
