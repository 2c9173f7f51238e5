# The main job on 400 machines with durable storage

## Questions, written before the runs

1. Where does the main job's time go on 400 workers and 60 chunkservers when MooseFS has the durable settings that the manual requires,
   and what do those settings cost? One machine cannot answer: the number of opens grows with the square of the machines, and
   [a quarter of the size](time-breakdown.md#second-measurement) did not show the problems of the full size.
2. What breaks first with five such jobs, with 8,000 buckets and a full shuffle, and when a quarter of the workers and the driver are lost? A quarter of the machines should suffice.

Expected: the durable master applies 450 to 900 changes a second, and the job makes about 100,000, so it takes at least two minutes,
most of them in the key stages.
