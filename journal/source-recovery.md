# Recovering a migration's source

**Problem.** When a source's session ends during pre-copy, the log removes its grant, because it may have handed off. No host forwarded
until an operator acted. A restored backup ends every session, with the same result. The grant model missed it because its convergence check
skipped staged VMs. With those included, it fails in eight steps with one staging and one crash.

## Options

| Option | Fault |
|---|---|
| Keep the source's grant | The new session reopens an epoch that the old one may have handed off: two hosts forward |
| Abort when the source's new session opens | Needs no leader logic. But if the handoff arrived, the VM runs on the target: its gate closes, and the cutover gets 409 |
| Return the same epoch once the target has no handoff | Keeps saved connections and the pre-copy. Handoffs must name their session, and the state must keep the removed epoch. If the target restarted too, it still needs a new epoch |
| **A new epoch once the target has no handoff, with the migration undecided** | The VM's tracked connections and the pre-copy are lost |

The last one is safe by the existing rules whatever the leader believes, since it is an ordinary revocation and fence. The target's report only
protects availability. It is final because a target refuses handoffs from a source that left its view before the cutover. If the report was
wrong all the same (the target opened, and then restarted), the caller's cutover still moves the VM.

A wrong guess: the leader first waited for the target to report the revision of the source's new session. The model showed that it never
does by itself, because that entry touches no VM of the target. The leader waits for the VM's last modification instead. A target
that does not report it within a lease is not waited for.

With two hosts, the grant model then found no violation in 1,518,030 states (two placements, one failure), 373,412 (one placement, two
failures) and 425,263 (one placement, one change, one failure). It also checks that no recovery revokes a forwarding target.

### Connections

As first built, recovery revoked the target, which dropped the only copy of the table. `scripts/check_live_migration.py` failed at
`kill_source_agent_during_copy`: the migration finished, but its TCP connections were lost, and before recovery existed they had survived.

Keeping the revoked table for a later grant would need a way to tell a reused VM id, and would leave the source without connections until the
cutover. Instead the target sends an ordinary handoff to the pending grant, if its own revoked grant is the only other one. The log would
activate that grant on the target's report anyway. A target does so only if it saw the source fenced: after an ordinary abort the source's
table is the newer one, and the copy would bring back closed connections.

## Late tables

A target used to admit every host that it had seen with an older grant, for as long as it kept its epoch. Refusing a source at its retirement
would cut off slow tables, since the log retires it 250 ms after an unconfirmed handoff. Delaying the retirement would lengthen the traffic gap.
So admission ends with the handoff, which follows the last chunk, or after the 10 s for which a source retries.

## Contact

Staging counted a failed connection, or 500 ms of silence, as contact. It now waits for the target's answer to the first whole copy. A blocked
link or a table that does not fit fails the call before the VM is paused.
