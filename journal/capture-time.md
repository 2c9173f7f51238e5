# The time of a function's capture

## The problem

[Comparing every variable](function-state.md) made `create_function` slow with large packages. A profile showed that most of the time goes to new
processes, each of which imports the packages again, and the rest to repeated traversals in the submitter.

## Changes

No variable leaves the comparison. Each gain is from a single trace or profile.

| Cost | Change | Gain |
|---|---|---|
| Four control processes started for one cached result of narwhals, which was then dropped because it cannot be copied | Drop such results first | 3 s of the notebook's 7.5 s |
| A changed variable needed further packages, and the function was imported in a new process before their comparison outdated that import | Import only after the last comparison | 6 s in each capture after a trial call |
| The parts of each unstable variable were hashed again for each alias, each round and each action | Keep them by object, and between captures while the variable's digest is equal | Together with the next row, `find_changes` fell from 21.8 to 1.3 s under the profiler, in a second capture |
| The functions of a module were listed again for each of its variables | List them once in each comparison | 5.4 to 0.9 s of that |
| Each callee in a package was disassembled to find a memo table | Only if it names a global dictionary | At most 1 s under the profiler |

## Result

Seconds, as the median and range of three alternating runs on three cores of a busy machine. Each action of a session repeats the capture.

| Program | First, before | First, now | Later, before | Later, now |
|---|---|---|---|---|
| Plots with pandas, and trains with scikit-learn | 9.5 (9.0–10.6) | 5.0 (4.5–5.1) | 1.6 (1.5–1.6) | 1.8 (1.6–1.9) |
| `torch.manual_seed` and a linear layer | 12.7 (12.1–13.4) | 13.6 (10.6–14.6) | 2.7 (2.6–2.8) | 2.4 (2.3–2.6) |
| A trial call of a transformers model | 85.7 (81.8–112.7) | 61.0 (59.3–85.6) | 32.1 (29.3–35.6) | 14.0 (12.9–14.8) |

The first two programs have the same digest before and after. The third sends ten variables in both versions, and has another digest in each run
of either, so its results are never reused.

## What did not help, and what remains

- A higher threshold of the garbage collector left the import of transformers at about 5 s.
- The plain PyTorch program gained nothing. It imports PyTorch seven times, four of them in the controls, which show that some of its tables
  differ between imports. The controls need different hash seeds, so they cannot be forks of one process. Listing those tables as state of the
  process would hide a change to them.
- After a trial call, the changed variables reach SymPy, which takes a second round of five processes, and sometimes six more. A later capture spends
  its time on hashing 66,000 values, and on describing the changed variables once for each step of `Dependencies`.
