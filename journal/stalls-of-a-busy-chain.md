# What held up a busy chain's slots

**Problem.** At `peak` the stage "running" had a median of 3 ms and a p99 of 24, mostly on the busiest chain. On [a fleet](shared-on-a-fleet.md) that chain answered 95 ms later than the
others, while its thread of calls was half idle.

I had each primary log when a slice came, when its slot had run and when it was final, beside its checkpoints, collections and processors. The data were in memory, on eight cores of a shared machine.

## A checkpoint kept the only processor

A chain that needs half a core gets one processor. Its checkpoint compresses and sorts for 20 to 50 ms every 3 s, in a Work. Go reads the network only when it has nothing to run, or every 10 ms, so each of
a slot's turns waited that long. Of the 40 slowest slots of two primaries, 23 met a checkpoint, and they took up to 56 ms against a median of 4. The governor then saw a full processor, and added one too late.

| option | verdict |
|---|---|
| two processors always | measured before as dear, though not by me: each goroutine that is readied wakes a thread |
| the checkpoint yields now and then | not built: a goroutine that yields runs again before Go looks at the network |
| **`Env.LongWork`, which adds a second processor for as long as it runs** | chosen. It stops the world twice, so it is for chores and not for each slot. Its first 150 ms do not count as load |

Afterwards 3 of the 40 slowest slots met a checkpoint, and the slowest took 32 ms (one run each). [The figures at peak](huge-pages.md#all-together) include this.

## Checks that came late, and filled every processor

While slots were stretched, a push was checked before its slot only if it had 128 entries. With 15 gateways and 1,900 calls a slot a push has 127 on average. So pushes now count together. That was found
by reading, and was not timed.

The governor follows the mean load, so a slot's checks took all of two to four processors, and the loop and the calls queued behind them. Checks of over 2 ms now ask for a processor each, and two more.

| 16,000 calls a second in slots of 47 ms; two runs in turn, each with two primaries | before | after |
|---|---|---|
| from a slot's time to its results, median (ms) | 17.6, 17.0; 20.6, 20.1 | 15.9, 15.1; 15.3, 15.4 |
| the same, p99 | 27.5, 26.5; 38.6, 34.1 | 24.9, 25.2; 30.5, 28.2 |
| cores of all executors | 2.42; 2.50 | 2.39; 2.29 |

What is left of such a slot is its calls, at 7.5 µs each, and then its root.
