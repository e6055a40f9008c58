# The production build

## Problem

The packaged binary held the fault injector and the benchmarks, and one environment variable opened an unauthenticated port in an agent.

## Options

| Option | Consequence |
|---|---|
| A second binary for the tools | The documented `epochwall demo` and `dev` change. Their agents need the probe port, so the datapath needs a feature all the same, and Cargo would unify it across both binaries |
| A default feature that the package omits | Every documented command stays. The tests run another binary than the package's, so the feature may only add code |

The second was chosen. Because any dependency could enable the feature again, the packaging script searches the binary for the tools' symbols and variables.
It finds all seven in a default build, and none in a production build.

A release build took 15 CPU-minutes, so CI packages an unoptimized build, which took 5.5 and also keeps every symbol.
