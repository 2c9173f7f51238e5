# The cost of a failure

Targets, on a job of a minute: at most 1.25x for killing 10% of the workers, and 1.2x for one worker ten times slower.
`benchmarks/failure_cost.py` pins each worker to a core, because otherwise the survivors inherit a dead worker's core and
a kill looks free.

## What the first measurement found

An 11 s job on 8 workers, one run each: 1.16x for a killed worker, 1.56x for a silent one and 1.91x for a slow one. The
attempts' timeline showed three causes, all in the scheduler's policy:

1. Duplicates only took idle slots. Tasks start largest first, so the slow worker held one of the largest, whose duplicate
   started when everything else was done and then ran alone for 4 s.
2. The slow worker got a task in every stage, and each short stage waited 1 s for its duplicate.
3. A silent worker's task waited for three times its expected duration.

Clear stragglers now go ahead of the queue, and slow or silent workers are avoided. The three changes were made together, so
their separate gains are not known. The same short job then took 1.06x to 1.22x with a slow worker, in single noisy runs.

## A measurement that was thrown away

The first full run had three groups of 10 cores run the scenarios in the same order, at zstd level 12. In all three, every
fault was *faster* than no fault: 98-101 s without a fault, then 91-97 s killed, 87-90 s silent and 83-88 s slow. The machine
sped up during the series by more than any fault costs. The benchmark now prints the CPU time of the committed attempts,
which is the same work in each scenario, and the repeat gave each group a different order:

| Scenario | Wall seconds | Wall time / (CPU time / workers) |
|---|---|---|
| No fault | 61.5, 59.9, 57.4 | 1.04, 1.04, 1.04 |
| Killed | 65.9, 58.9, 64.4 | 1.10, 1.10, 1.12 |
| Slow | 63.1, 68.3, 67.0 | 1.18, 1.17, 1.18 |

Wall times vary by 12% within a scenario, and the normalized figure by under 2%. By that figure a kill costs 1.06x and a slow
worker 1.13x, against 1.06x and 1.10x for the lost capacity alone.

The silent worker was not in this series. One pair of runs on 8 workers of a busy machine gave 51.3 s against 55.2 s without
a fault, so the drift again exceeded the effect. Normalized, it cost 1.06x (1.13 against 1.07).

## Remeasured for 0.3.0

The speculation rules had changed since. 0.2.0 and 11ba975 alternated on an idle machine, and the three scenarios of a round
ran at once on rotating groups of 10 cores.

| Scenario | 0.2.0, wall seconds | Normalized | 11ba975, wall seconds | Normalized |
|---|---|---|---|---|
| No fault | 63.8, 60.9, 56.0 | 1.05, 1.05, 1.04 | 61.4, 55.9, 51.7 | 1.05, 1.04, 1.04 |
| Killed | 67.5, 62.3, 59.6 | 1.12, 1.11, 1.11 | 68.2, 62.7, 59.8 | 1.12, 1.10, 1.09 |
| Slow | 68.3, 66.3, 61.7 | 1.17, 1.19, 1.18 | 67.2, 64.3, 62.3 | 1.16, 1.18, 1.17 |

The normalized cost is unchanged. The raw ratios rose, from 1.02 and 1.09 to 1.12 and 1.15, because the same work took 3 to 8% less
CPU time in the new version's runs without a fault, but about as much in those with one. I did not find out why.

A takeover after a kill first measured 3.1 to 6.4 s, on three workers at zstd level 6. The figure ends at the standby's first
dispatch, which waits for a free slot; with shorter tasks it was 0.4 to 0.7 s.
