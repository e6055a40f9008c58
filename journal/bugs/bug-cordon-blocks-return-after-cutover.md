# A cordon kept the QEMU driver from returning a VM after a mistaken cutover

- **Found by** a developer, a model, by reading; then reproduced with QEMU.
- **Symptom.** The source was cordoned, as in every evacuation, and the migration was cut over during the copy. After a signal the VM ran on its source without a gate.
- **Cause.** The driver returned the gate with a placement, which a cordon refuses. The log cannot tell that from a placement that the cordon must refuse.
- **Fix.** An abort with `reverts_cutover` (`RevertMigration`) also returns a VM that this migration's cutover has placed, whatever the cordon.
- **Tests.** cli `mistaken_cutover_is_reverted_to_a_cordoned_source`, protocol `cutover_is_reverted_to_a_cordoned_source_*`.
- **Cases.** `cordon_blocks_return_after_cutover`.
- **Cost.** One appended command, and one optional field.
