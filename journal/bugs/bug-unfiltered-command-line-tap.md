# An unfiltered domain's TAP stayed isolated if QEMU's arguments named it

- **Found by** an independent tester, a model.
- **Symptom.** The routed TAP of `-netdev tap,ifname=NAME` passed nothing, although the domain was marked `unfiltered`. Release
  0.4 isolated no TAP.
- **Cause.** The exemptions came only from `<interface>` elements.
- **Fix.** They also come from each `ifname=` in `<qemu:commandline>`.
- **Tests.** Case: `unfiltered_command_line_tap_is_isolated`.
- **Cost.** None. A TAP that the arguments name in JSON, or not at all, still needs `ip link set NAME group 1`.
