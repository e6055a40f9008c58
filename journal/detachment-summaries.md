# Summaries of pending detachments

**Problem.** A host that has lost a policy is no holder of its next edit, but may not know that yet. So each change lists the earlier, unacknowledged detachments that concern it.
While a dead host keeps changes waiting, those lists grow with every write: 16,000 changes took 1.2 GiB on every voter.

| Option | Verdict |
|---|---|
| Keep the latest detachment for each policy and host | Wrong: a host confirms gate by gate, so its confirmation of a later change does not imply that of an earlier one. With a detachment on each of many hosts it is also still quadratic |
| Log which hosts have confirmed, and drop their detachments | Leaves the dead host's own, and the lists of references and addresses |
| Each change awaits the previous version of its dependency | Linear. But a VM's write can change several groups, so in normal operation a dead host of one group would delay the edits of another |
| Let the shards wait for "every detachment of this policy up to a revision" | Exact and linear. It changes the shards, the zones' backlogs and repeated deletions at once; not built |
| Await the previous change only once the list has 128 items | Chosen. Lists stay below about 130 items, or 2 KiB, and shorter ones are exact as before |

- **A summary belongs to a dependency or a prefix,** not to a policy's detachments, because a group takes only those of its tenant.
- **A zone's marker is never covered.** It precedes the summary, and stands for later changes too.
- **A deletion that awaits a summary is one itself.** Once the earlier summary is acknowledged, the long list returns, and a repeat would not find the change that covers it. It would answer 404 too early.

The number of waiting changes still has no bound.
