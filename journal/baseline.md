# The baseline

The tag `baseline` is commit `32993df06c852c92141d22f98114f76737022836`: the first at which a fresh clone was verified to pass its
tests and the demo, to carry a ClassBench policy through a migration, to lose nothing when every process is killed, and to finish
a storm without a violation. Nothing in it had been tuned.

`epochwall bench fleet --scenario storm --hosts 1000 --duration 30`, on 32 cores that compilers kept at a load average of 55 to 80:

| Figure | Count | p50, ms | p99, ms |
|---|---|---|---|
| Narrow change | 9,015 | 39.9 | 313 |
| Wide change | 15 | 99.8 | 300 |
| Staging (evacuation) | 200 | 37.7 | 270 |
| Cutover call (evacuation) | 200 | 26.2 | 279 |
| Cutover gap (evacuation) | 200 | 0.86 | 16 |

39,470 probes, no violation, no failed operation, no dropped VM-second.

These figures measure the compilers. The same system gave a narrow median of 4.2 ms and of 40 ms within a quarter of an hour on that
machine, so every later comparison runs the two commits alternately on an idle one: see
[single-machine-latency.md](single-machine-latency.md) and [fleet-scale.md](fleet-scale.md).
