# Upgrading a running cluster of 0.1

## Problem

0.2 replaces every control protocol, and moves leases from the leader and relays to witnesses. At 6bbaf7d an agent that meets another
takeover format shuts down, and the package reloads the agent on installation. So installing 0.2 on a host would have ended its
session and stopped its traffic.

## Options

| Option | Result |
|---|---|
| Serve both protocols for a release | Rejected on paper. It keeps the old relay, feed and renewal code, and needs a fence that spans both |
| Restart each agent with saved tables | Rejected on paper. Traffic stops for about 100 ms per host, and the released epochs are lost |
| Let the old relays renew as in a store outage, and take each agent over | Chosen. It costs one file of frozen types and their conversion |

## What each part gains

- **A range of formats in the request.** The successor cannot ask which format its predecessor speaks, because a wrong first message shuts
  0.1 down. Postcard ignores trailing bytes, so the request says format 1 in the old field and the newest format in a new last one.
  0.1 accepts; 0.2 answers with a new variant. A successor of 0.1 sends no such field, and the running agent stays.
- **A check before the commit point.** A takeover has one lease to find the new cluster, and cannot be undone. Two ordinary mistakes would stop
  a host: installing the package before the stores are upgraded, and a firewall that blocks the witnesses' UDP, which 0.1 never used. So the
  successor first repeats its session's open request, to which the leader answers with the terms, and sends each witness a claim of
  revision 0. Neither acknowledges anything. A refusal counts as an answer, because an old host gets a floor one lease into the upgrade.
  The check is skipped without a lease, since nothing can be lost then.
- **The old directory as seeds.** The configured seeds may all be old relays. Up to 3,000 hosts, 0.1's directory also lists the store nodes,
  whose addresses stay. The check returns the new directory, so the agent does not spend its lease on old relays.
- **The inherited witness set** needed no new code. It answers no fence, so no old host can be waited out. It is retired one lease after every
  session has acknowledged the new witness view, which only an upgraded agent can. An attestation is needed only for a dead host.
  With that set marked as stopped instead, the test's revocation was answered 200 while the old agent still forwarded.
- **The lease's start is converted, not its end**, because only a past reading of the slewed clock has a safe bound.

## Measured

`python3 scripts/check_upgrade.py --binary target/debug/epochwall`: 3 stores, 3 relays and 4 hosts on one loaded 32-core machine, debug builds of both
releases. One run of 114 s; building 6bbaf7d first takes about a minute more with the workspace's dependencies compiled.

| Scenario | Result |
|---|---|
| The documented steps, with two refused reloads, a killed leader, a staged migration and a handoff that the store had not seen | None lost of 683,756 probes and 31,735 UDP echoes through a real port. Longest TCP round trip 14 ms. Same sessions. A revocation on an old host waited over 25 s, until its reload |
| A dead host, and store machines that reboot after the witnesses have started | None lost of 320,667 probes |
| Store machines that reboot between the releases | The reload is refused. Finishing costs an outage; every flow survives |
| No dedicated relays | Each host drops from its lease's end until its reload; every flow survives |

## Wrong guesses and limits

- A reboot between the releases was lossless in the first runs. Then witnesses got the rule that one which starts during a recovery renews
  nothing, because lost entries may have held floors. The recovery waits for the old hosts, and they wait for a witness. The check turned that into a
  refused reload instead of an outage. A valid old lease proves that the host was never fenced, so a witness could accept it; that is not built.
- I added code to repeat the fetches that start without a body key. Removing it failed no test: the agent already starts no fetch before it has its terms.
- The handoff services differ, so a cutover between an old and a new host stops the VM's traffic until both are upgraded. Nothing refuses it.
