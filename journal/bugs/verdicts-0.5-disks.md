# Verdicts on the known faults of disks and histories

"0.3" names an assumption in the `docs/promises.md` of that release.

| Fault | Verdict | Argument |
|---|---|---|
| A power loss of most voters during the upgrade from 0.3, or a stop of such a cluster, needs an attestation | [Fixed](bug-stopped-cluster-of-0-3-needs-attestation.md), if the hosts return | |
| A power loss before the first start, or while the slots are open or changing, needs an attestation | **Open.** No fix keeps both P2 and witnesses that join without an attestation | See below |
| The voters' disks roll back, and no host, relay or witness that returns knows of the lost entries | Outside 0.3's "a majority of the stores keeps its disks". No fix was found that also recovers from a power loss by itself | Every node that the store reaches is as after a power loss at the time of the images, which must recover by itself. A host that synchronized each position would close only the last second, for one `fdatasync` on each host in each change |
| After a recovery from disks of 0.3, a lost write's epoch can equal a surviving one's | Outside the same assumption. No fix was found | A caller holds an epoch only of a committed write, so a majority has lost it. That log has no [strides](../term-strides.md), and both holders send the same request. Refusing both would strand the surviving migration after each ordinary power loss |
| A stolen relay key defeats the guarantees, and a stolen witness key forges renewals until a restore | Outside 0.3's "nodes do not lie". Its `security.md` described both | A fix needs effects and reports that are signed end to end, and a lease secret that can be replaced. Neither was attempted |
| A block-level clone of a witness, or a second process of a voter, runs beside the original | Outside 0.3's "a witness's id and address belong to one process at a time"; each voter is a witness too | The clone's files equal the original's, so it sends what the original sends after a restart. Voters that run one after the other on two disks are [fixed](bug-stale-mark-admits-old-disk.md) |
| A host that was absent from a recovery stops the store with a false claim, or floods the relays | Outside 0.3's "nodes do not lie". Its `security.md` described the claim, and the budget for each relay | An honest claim must count however late it is. Telling it from a false one needs positions that the store signs. The byte limit for batches of reports was not attempted |

## A power loss before fixed slots

In run A, a cluster that was created without `--witness` loses power before its first resource. In run B, its disks are copied at that moment. Witnesses and a host then join, and are cut off
together, and the voters return to the copies. The voters' disks, memory and peers are the same in both runs. The same holds with the directory as `store init` left it.
A store that acknowledges a policy in run A therefore acknowledges a revocation in run B, while the host forwards under the revoked rule.

`power_loss_before_fixed_slots_needs_operator` is run A, and `empty_image_hides_cut_off_host` is run B with the same request. No store passes both, unless run B is impossible.
An independent tester, a model, checked this argument. It covers only a cluster without `--witness`: with those options, or during `set-witnesses`, a fix has not been ruled out.

| Option | Verdict |
|---|---|
| Accept a clean stop as proof | A power loss is none, and an image is usually taken after one |
| Ask the returning witnesses or hosts | Run A has none, and those of run B are cut off |
| Serve writes, and ask for the attestation at the first session | It passes run A's test without saving the operator anything, and acknowledges run B's revocation |
| Without `--witness`, fix the slots as empty | It makes run B impossible. But the set-up that 0.3 and 0.4 document would then have its witnesses refused, and a store outage would stop all traffic until `set-witnesses` and its attestation. That is worse than one command during the set-up of an empty cluster |
