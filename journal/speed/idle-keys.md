# Idle keys and the garbage collector

## The problem

On stock JVMs, G1's young pauses set the slowest reads. Every key that had been written or taken since the last collection was a handful of new objects, which the pause copied, and each hung from an old map, whose cards it scanned.

## Options

| Option | Outcome |
|---|---|
| Move only the values out of objects | A prototype gained about half as much |
| Records in direct memory | Not built. A buildpack allows 10 MB of it, and `maxMemoryBytes` promises heap. So the comparison that was planned has no figures |
| **Records in byte arrays of one G1 region each, under an index of longs** | Kept (0c3ffb8). Such an array is allocated as old, is never copied, and holds no reference |

The engine sees no difference: looking a key up wakes it, and the 256 that were called last stay awake. A reader copies a record between two looks at a count of changes, so it takes no lock, and space can be reused at once.
A key that is read 16 times within about 2 s stays awake with its decoded value.

## What it gains alone

`tidewater` at 100,000 a second, 4 members and 500,000 keys, on 8 cores of a busy machine. One run of each, so only the size of the change counts.

| | Before | After |
|---|---|---|
| Median and longest pause | 56, 116 ms | 6.9, 24 ms |
| New bytes that a pause copies | 33 MB | 3.3 MB |
| Read p99, p99.9 | 35, 96 ms | 6.6, 15 ms |
| Write p99 | 62 ms | 16 ms |
| Engines' cores | 1.58 | 2.03 |

A second run of the new code, with a profiler, had a read p99 of 12.6 ms and 1.65 cores.

## At full size

Three alternating runs of `lab sweep tidewater --members 16 --keys 2000000 --rates 250000,500000,750000,1500000 --seconds 15`, on 32 cores that ran nothing else. The candidate also has
[writes that take no key](../ownership/first-touch.md#a-write-that-takes-no-key) and the new admission. Times are in ms.

| Offered | Read p99, b203122 | fbd2a21 | Read p99.9, b203122 | fbd2a21 | Write p99, b203122 | fbd2a21 |
|---|---|---|---|---|---|---|
| 250,000 | 8.8, 5.7, 5.8 | 7.4, 6.9, 6.9 | 47, 12, 13 | 12, 12, 11 | 17, 11, 12 | 11, 11, 10 |
| 500,000 | 16, 6.5, 16 | 6.3, 4.4, 5.8 | 71, 25, 177 | 14, 9.7, 12 | 37, 15, 22 | 12, 8.8, 12 |
| 750,000 | 22, 4.1, 4.5 | 3.2, 2.5, 3.2 | 79, 14, 16 | 7.9, 6.0, 7.3 | 65, 13, 15 | 11, 8.5, 9.8 |
| 1,500,000 | errors, 14, 18 | 5.6, 4.9, 5.1 | errors, 109, 55 | 14, 12, 11 | errors, 47, 52 | 19, 18, 16 |

The loose limits now hold at 1,500,000 in every run. The tight ones hold at no rate, and at 250,000 the median read p99 is a millisecond worse.

## What is left

We expected the pauses to be all of the tail. They are not: the read p99 *falls* as the rate rises, since the later steps meet fewer cold keys. At 250,000 about 8% of reads are a key's first, and their p99 is 10 ms where
a read of the store takes 1.5. The suspects are the burst of claims that all members send in the same millisecond, and the second read of each claimed row. Spreading the rounds and keeping the row just read have not been measured here.

One run on the development machine, whose host takes memory back, stalled for 5 s at 250,000 and lost 170,000 calls. It did not recur in the three runs above, and its cause was not found.

The stower first looked for readers' requests once a second, which broke the test that an idle member sleeps. A reader now wakes the engine.
