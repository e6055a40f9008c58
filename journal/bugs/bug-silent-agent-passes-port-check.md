# `vm migrate` took an agent's silence for working ports

- **Found by** an independent tester, a model.
- **Symptom.** Exit code 0, a source QEMU that had quit, and a guest without a network. The target was attaching other ports, or the source's agent was down at a repeat.
- **Cause.** Both lists of ports turned a timeout into an empty result. The target's list waited behind every attachment. A repeat asked the source which NICs to expect.
- **Fix.** Both lists return an error, which rolls back. `GET /v1/ports?vm=` waits for no other request. The first run stores the ports that it has checked in the target's tag, with their back ends, so a repeat needs no source agent. The command checks once more after the cutover, so that a repeat which can no longer roll back does not report success.
- **Rejected.** A rollback alone: every migration to a host with queued attachments would fail, which is the normal state of an evacuation's target.
- **Tests.** `target_that_does_not_list_its_ports_gets_no_vm`, `repeat_requires_the_ports_that_the_first_run_has_checked`, `port_that_fails_after_the_handoff_fails_the_command_and_its_repeat`.
- **Cases.** `busy_target_agent_skips_port_check`, `repeat_without_source_agent_accepts_detached_port`.
- **Cost.** If the target agent's socket fails during the copy, the guest is paused for 3 s more and returns to its source. It used to move through the store.
