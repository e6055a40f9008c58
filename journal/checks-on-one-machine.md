# The long check, and the check of separate machines on one

An independent tester, a model, wrote `scripts/check_machine_faults.py` and ran both checks at 03b7f7b: a release build without LTO, on nine otherwise idle AMD EPYC cores
of a virtual machine. No run was repeated, and none had a violation.

| Command | Acknowledged writes | Probes (of healthy hosts) | Longest timer delay |
|---|---|---|---|
| `epochwall check --hosts 500 --relays 6 --duration 1800 --faults 260`, seed 297160769 | 303,322 | 7,907,152 (3,309,361) | 196 ms |
| The script, `--hosts 1008 --seed 301` | 109,824 | 2,943,288 (1,264,747) | 722 ms |
| `--hosts 1512 --seed 302 --fault-duration 12`, with `relays-power` ten times | 77,718 | 1,538,697 (849,534) | 647 ms |
| `--hosts 1512 --seed 303 --fault-duration 4` | 80,280 | 1,506,623 (724,854) | 1,614 ms |

As a control, a pause of one agent that was left out of the fault log gave 46 reports of P6.

The record of [the run on 18 machines](history-check.md#on-18-machines) has only its seed, the numbers of power losses and partitions, the power loss of all relays, and the total one.
The script's other scopes, their order and their length of 23 s are the tester's choice.

**Not shown.** In no power loss of all relays did a host log that it was below its floor, so that run's one real fault was not triggered; `floor_with_full_store_relays_drops_host` covers it.
Its untraced reports did not recur, at under a third of its size.
