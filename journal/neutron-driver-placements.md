# The Neutron driver confirms and fences placements

## Problem

A placement has no `source_revision`. The driver read the VM, and sent the step that brought it to the binding, with the VM's epoch. Sending nothing was wrong in two ways:
the placement that it read could be [committed but not enforced](bugs/bug-neutron-repeated-unbinding.md), and an [earlier step could still arrive](bugs/bug-neutron-late-placement.md).

## Confirming

`GET /v1/changes/{latest_epoch}` waits for what a placement, an unplacement, a staging or an abort waits for. A cutover keeps the staging's epoch, so the driver repeats it, which changes nothing and waits for the gate.
If the store no longer knows the outcome, the driver gives the VM a new epoch, and that write is confirmed.

## Fencing

| Option | Result |
|---|---|
| A `source_revision` for placements | The least disturbance, but a new field in each placement command and a feature level. It would not work until every store node is upgraded |
| Use up the step's `Idempotency-Key` with another request, so that the step gets 422 | It closes no gate, but needs a table of keys, and the store forgets a key after 30 minutes |
| A new epoch whenever no step is needed | Nova updates the profile of a running guest's port, and each update would close its gate |
| A new epoch only if a step was planned for the VM's present state | Chosen |

The state is the undecided migration's epoch, or else `latest_epoch`. Each step ends it, so a step is outstanding only while the VM has the state that it was planned for.
A writer increments the placement's row, reads the VM and the binding, and records the state only if the row has not changed since. So a later binding's writer either sees the record, or has prevented the step.
A final refusal clears the record, so that a staging to an unknown or cordoned host does not cost the guest its gate.

The record is in the journal's `digest` column, which placements did not use, so the tables are unchanged.

## What remains

A restore of Neutron's database loses the record, and a restore of the store to before a VM's first placement makes the epoch 0 valid again. A step that is delayed across either can still arrive, and the next comparison reverts it.
