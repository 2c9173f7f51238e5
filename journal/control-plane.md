# Control connections and takeover

## Transport

TLS needs certificates, since Python 3.11 has no pre-shared keys, and gRPC or HTTP would add a large import to every start.
The protocol is therefore a fixed-size challenge and response, then MessagePack frames with an HMAC tag. Authenticating
only the handshake would let anyone on the path take over the connection. The price is no encryption.

## Throughput

Target: 2,000 completions a second from 1,000 connections, with a p99 dispatch latency under 100 ms. I expected the
scheduler to be the limit. It was the manifest: with 8,000 buckets its histogram was 96 KB. `benchmarks/driver_load.py`,
offering 2,500 completions a second, single 10 s runs, each row on top of the previous one:

| Change | Completions a second | Median / p99, ms | Profile |
|---|---|---|---|
| First version (busy cores) | 1,580-1,780 | 580-930 / 2,000 | 38% in keyed BLAKE2b, 11% adding histograms |
| HMAC-SHA256 (80 against 142 µs a manifest), and a read buffer above the manifest's size | 2,250 | 93 / 680 | 25% in the tag |
| Dense 32-bit histogram, 32 KB | 2,250; 3,490 when saturated | 154 / 420 | 12% on one harmless line that allocates |
| Full garbage collections less often | 2,480; 3,600 when saturated | 1.2 / 47 | flat |

The third row gained capacity but no latency, and the allocating line gave the reason away: full collections over 150,000
task objects stopped the loop for about 0.4 s.

Checkpoints of task records, added later for restart time, undid this. The machine was overloaded for these runs:

| Change | Completions a second | Median / p99, ms | Cause |
|---|---|---|---|
| Checkpoints of 500 whole manifests | 2,330 | 96 / 310 | 21 MB each, encoded under the GIL |
| Histograms summed in the storage thread (not kept) | 2,120 | 277 / 640 | Probably 1,500 short NumPy calls a checkpoint, competing for the GIL |
| Histograms summed on the event loop | 2,350-2,370 | 54-98 / 450 | Flat profile, at the limit |
| One round of dispatch for all reports of a loop iteration | 2,465 | 9 / 161 | |

On a quiet machine the last version has a p99 of 23-84 ms and saturates at 4,600-5,000 a second. What remains is spread over
asyncio's streams, the tag and the scheduler. The first batched version held commands back until the end of the batch, and
the simulator showed one being sent to a worker that had left meanwhile. Now only dispatch waits.

With the machine's load above its core count, commit e613af0 missed the p99 target in two of six runs (78 to 157 ms), and the
previous release gave 68 to 129 ms. The likely cause is that the driver's one thread waits for a core; it was not profiled again.

## Takeover

A lease in storage would need synchronized clocks or constant writes, and safety does not depend on a single driver anyway.
So a standby asks the active driver over its socket, and a wrong guess only costs time. Cases found after the first version:

| Case | First behaviour | Now |
|---|---|---|
| The driver loses storage but still answers | It stayed active | It reports the time since its last read; a standby that has storage takes over |
| Two drivers reach storage but not each other | They replaced each other every 5 s. With a 60 s back-off, the cut-off one would still hold the epoch half of the time. | The active driver rewrites a file every 2 s while workers reach it, and a standby waits while that file changes |
| A driver boots before its mount | It created a secret on the local disk, kept it, and later locked all workers out | The secret is read again for each epoch |
| Power loss leaves the last epoch record unreadable | Every node waited or exited | If a probe shows that storage works, the next epoch is claimed |

All four were found by reading the code, so the middle column is what it would have done, not what a run showed.

## Tests on real processes

Pausing at a crash point used `os.kill(os.getpid(), SIGSTOP)`. The first run of the race tests showed a cancellation that
lost although the driver was "paused" before its commit record. The signal had gone to the main thread, and the storage
thread ran on through the link. `signal.raise_signal` stops the calling thread.

In the same run a woken executor logged a commit as won after the job's cleanup had begun. It held a descriptor of the job
directory, which was already in the trash with the winner's manifest deleted. Nothing reads the trash and the job's outcome
is final by then. The test for "after cleanup" now waits until the deletion is complete.

## Rules and limits

The details behind [control.md](../docs/internals/control.md), for format version 5.

### Handshake

Both sides prove that they hold the cluster's secret, which is never sent (`control/authentication.py`).

| Sender | Bytes | Content |
|---|---|---|
| Server | 40 | `PARTITA\x01` and a nonce of 32 bytes |
| Client | 64 | Its own nonce and its proof |
| Server | 32 | Its proof |

The proofs and the frame key of each direction are the HMAC-SHA256, under the secret, of a label, the greeting and the client's nonce.
The sizes are fixed, so nothing from an unauthenticated peer is parsed. A handshake times out after 5 s. The control port and the web port
each keep at most an eighth of the descriptor limit pending, and at most 2,048, by closing the oldest.

A node or client with another Partita version, or a worker with another DuckDB version, exits with the reason.

[Further schedulers](../docs/internals/scheduling.md#several-schedulers) have no port. A worker names one after the handshake, and the driver passes the socket and its keys to that process.

### Takeover

The highest epoch record names the active driver. A standby commits the next record in these cases (`driver/election.py`),
and the replaced driver becomes a standby.

| The active driver | Takeover |
|---|---|
| Refuses connections | At once |
| Is silent, and has not recorded on storage that workers still reach it | After 5 s |
| Answers, but has been without storage while the standby had it | After 5 s |
| Answers, but its test write fails or has blocked for 20 s, while the standby's succeed | After 10 s |
| Answers, but workers report that they cannot reach it, and none does | After about 20 s |
| Has an epoch record that is lost or unreadable on otherwise working storage | At once, also by the same driver |

A worker whose driver is silent for 2.5 s looks for a newer epoch record. From 5 s on, it tells the standbys through storage.
If workers reach no driver, each driver waits four times as long before each further takeover, so that one lasts long enough to apply the stall timeouts.

On a full file system, a driver writes its epoch record into one of four reserved blocks, which are replaced once there is space.
That needs a file system that overwrites in place, such as ext4.
