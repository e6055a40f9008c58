# Following libvirt's guide on Debian killed every guest

- **Found by** an independent tester, a model.
- **Symptom.** After the guide's `systemctl restart libvirtd`, libvirt killed each running QEMU, and no domain started.
- **Cause.** AppArmor's profile of libvirtd permits no execution in /usr/lib/epochwall, and it resolves the hook's link. libvirt
  kills a guest whose `reconnect` hook fails. No check ran libvirt with a profile.
- **Fix.** Both scripts are in /usr/sbin, which the profile runs unconfined. The documented paths are links to them, so existing
  hooks and domains need no change. The units are now also ordered before libvirt's, so guests keep their network while the host
  shuts down.
- **Rejected.** A local addition to the profile, which edits another package's configuration. A copy of the hook, which an upgrade
  would not replace and which leaves the hot-plug script denied.
- **Tests.** Cases: `apparmor_denies_hook_and_kills_guests`, also with `--hot-plug`, and `libvirt_guide_fails_on_debian`, which
  runs the guide, an upgrade and the units' stop on an emulated Debian 12.
- **Cost.** libvirtd starts after the agent, and so after `network-online.target`.
