# Canary fleet policies, and transactions

A buyer's trial found that one command put a deny-all on every VM, with no dry run and no way back without the API, and that a tenant could not change a rule together with its set.

## Who evaluates a scope

| Option | Cost | Verdict |
|---|---|---|
| The store evaluates it for each VM, and sends each host the result | A change of the list visits every VM under the state's lock, and makes one effect for each host. A bulk load does such work at 0.1 s for 5,000 VMs, so 2M would take tens of seconds. This is arithmetic; it was not built | No |
| The store keeps a bucket in each VM's record and view | No hash on hosts, but the views that hosts of 0.3 hold lack it, so the first scope would resend all of them | No |
| The store keeps the salt and the scopes in the list, and both sides call one function | One shared effect, as before | Built |

The risk of the third is that two releases hash differently. The function is SHA-256 of documented bytes, a test pins one value, and the history check derives the VMs from the manual's text.
A VM's version omits the policies outside its scope, so its host need not hold them; that made the VM's id an argument of every function that lists its policies.

The holders of a scoped policy stay all hosts with a VM. Counting exact holders needs a visit of every VM at each change of a share. The superset also settles the case of a cut-off host
that has missed a narrowing, since a later edit waits for it anyway. A narrowing is still recorded as a detachment, for the revocation records and for a later removal from the list.

## The revert

The revert and the confirmation are entries that name the list's version, so the log decides between them. Each voter times the revert from its own application of the write. The leader's
term start was the simpler choice, but then each election would prolong a bad list. A replicated deadline needs a clock that survives restarts, and the request clock stands still between leaders.

A first draft let every write cancel the timer. Then a retry without an idempotency key would have confirmed the list silently, so an unchanged list with a timeout leaves the timer running.
A pinned policy is also closed to its tenant, which could otherwise empty it before it returns to the fleet's tier.

An independent tester, a model, found that a confirmation got 409 while a cut-off host still applied the reverted list. That refusal now waits for the current list's acknowledgement.

## Transactions

The state's indexes are not persistent, so a transaction cannot run on a copy. It computes each write's final content first, which is cheap because rule sets share their chunks, checks those
together, and only then stores them. Hosts needed no change: a bulk load's entry already changes several dependencies of a gate at once.

Reading the code for repeated deletions found a hole before any test did. That code looked for the deletion's own change, which has no holder; one in a transaction has holders. With two
pending detachments, a repeat would have got 404 while a host still used the set. `repeated_deletion_waits_for_the_transaction` covers it.

A transaction that moves rules from one policy to another has no net growth, but the shrunk policy's history keeps its rules. The bound on those therefore counts gross additions.

The new operations shifted the simulation's seeds, and seed 119 failed on a set that had lost 512 members twice. The record had pruned at its documented limit, and the oracle knew only single large removals. It now counts them.

The tester also found a repeated deletion in a transaction that got 404 while two isolated zones still applied the policy. It now gets 504.

## Times

Local, on a shared machine, with one store node and 200,000 unplaced VMs. They were not measured with 2M.

| Call | Time |
|---|---|
| The preview, with one share; with 16 | 54 to 62 ms; 845 ms |
| Reading a policy with a share; listing 16 | 52 ms; 0.6 to 1.0 s |
| A transaction of 64 writes to policies of 20,000 rules | 33 to 132 ms |
| The slowest other write meanwhile; without transactions | 114 ms; 74 ms |
