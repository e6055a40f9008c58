# A vhost-user guest arrived with its link down

- **Found by** the independent migration tester, a model.
- **Symptom.** The source's agent was down when the copy ended. `vm migrate` exited with 0, and the guest never answered.
- **Cause.** QEMU sets a NIC's link down when its back end disconnects, and that state migrates.
- **Fix.** If the source's agent did not hand off, the driver sets the link of each connected vhost-user NIC up before it resumes the target,
  as QEMU does when a back end connects. Doing so always would undo an operator's `set_link`. A detached port has [another fix](bug-source-port-detach-lowers-link.md). **Not covered:** the libvirt recipe.
- **Tests.** `connected_vhost_user_links_are_raised_only_without_a_handoff`.
- **Cases.** `vhost_user_link_down_after_migration`.
- **Cost.** Three more QMP commands after a failed handoff, which also undo an operator's `set_link` of such a NIC.
