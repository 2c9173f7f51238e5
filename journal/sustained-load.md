# Twenty minutes of jobs on 100 machines

## Questions, written before the run

[The earlier runs](durable-scale.md) restarted every mount before each job, and lasted under three minutes. One machine cannot answer these, because the master's load grows with the mounts.

1. Do mounts time out once they release the files of earlier jobs, if they were started at different seconds as the manual says?
2. When is the space of a finished shuffle free, while other jobs run?
3. What does the loss of a quarter of the workers and the driver cost during the last stage?
4. Does the full shuffle with 8,000 buckets use its bundles now, and is it still reported as `stalled`?
