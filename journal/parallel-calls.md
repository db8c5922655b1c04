# Calls in parallel

## The problem

A chain's calls used one core, so calls of 100 µs ended at 9,000 a second. Light calls have little to gain: the application is a fifth of their serial path.

## The options

A call sees state only through its host. So a worker can run it early and record its accesses, and the chain can replay those through the unchanged rules.
Declared keys, as other chains have them, would have broken every application. What was left to choose is the state that a guess sees. A prototype on five
cores, which was never committed, gave these thousands of calls a second, each of 100 µs that read and set their keys:

| a guess sees | uniform | Zipf | one key |
|---|---|---|---|
| no guesses | 8.3–8.9 | 8.5–9.2 | 8.5–8.9 |
| the slot's start | 33–38 | 15–16 | 8.8–8.9 |
| **the calls that have had their turn** | | 26 | |
| other guesses too | 34–37 | 29–33 | 7.3–7.5 |

The last is a sixth faster on Zipf, but shows calls states that could never be. Go cannot stop a loop, and a stack overflow ends the process, so a correct
application could then harm its executor. A guess therefore sees the state between two calls.

## Details that mattered

- The chain waits for a guess no longer than a call takes, and then runs the call itself. While a guess has not returned, no others are made.
- A guess that is out of date is repeated only once no earlier call is expected to write what it reads. So one hot key does not keep all workers busy.
- A guess counts only if its whole invocation equals the real one, so a new field cannot be forgotten.
- The simulator and the tests of `resolve` use a seeded schedule without goroutines, and compare it with a replica that never guesses.
- Reads from a disk make calls costly too, so the same workers fetch pages ahead. There is no other prefetching for pages.

## On a whole network

`go run ./scripts/costly-calls -length 5s`, on 32 cores. Zipf is 1.1 over 10,000 keys, so 15% of the calls share one key. Each row is one run.

| calls a second | spread out | Zipf | one key |
|---|---|---|---|
| guesses at the whole slot at once; workers end when they have no work | 37,900 | 18,900 | 7,700 |
| guesses at most six calls for each worker ahead; three workers stay awake; 4,000 calls in flight in place of 6,000, for 4 s | 15,100 | 18,700 | 7,000 |

The host kept the second run's processors waiting, so the two were later run in turn, three times each, for 3 s with 6,000 calls in flight. That host was busy too.

| calls a second | spread out | Zipf | one key |
|---|---|---|---|
| at most six calls ahead, and three workers awake | 19,600; 25,700; 23,900 | 14,400; 16,400; 16,800 | 7,200; 7,200; 6,700 |
| the whole slot at once, and none awake | 26,900; 29,300; 30,300 | 17,100; 16,600; 15,800 | 8,200; 7,100; 7,500 |

So the window lost a fifth. But both left over a third of the machine idle, with each executor at four or five cores.

## Why cores were idle

| cause | change |
|---|---|
| The governor adds processors when those it has are 85% busy. Workers are as many as there are processors, and pause between slots, so it never did | `parallel.Demand` asks for them outright |
| By Zipf most guesses ran to their end, though an earlier call was known to write their key | A guess stops there, after a few microseconds. It counts as that key's next writer, until one such guess only reads it |
| One stall of 30 ms made guessing rest for a second or two | The first failed trial costs no rest, and each further one doubles it |
| The chain gave up its processor at each wait, and slept on the lock while its holder woke a thread | Short waits spin, and workers are hired outside the lock |
| The chain's own core only waited when workers were too few | It then leaves itself a later call |
| Slots of under 320 calls ran on the event loop, however costly | The measured cost counts too |

These were made together, and what each gains by itself was not measured. On a quiet host, in turn with a build that never guesses, two runs each:

| calls a second | spread out | Zipf | one key |
|---|---|---|---|
| with all of them | 38,000; 44,400 | 26,400; 30,800 | 7,900; 9,400 |
| no guesses | 7,800; 8,000 | 7,800; 8,000 | 8,200; 8,200 |

The old code was not run on that host, whose only earlier figures are the first table's. `BenchmarkGuesses`, on eight cores with calls of 145 µs, gives 4.8, 4.0 and 1.0 times
the serial rate, for 20%, 37% and 0% more processor time.

**Cost.** With the whole network on eight cores, which it fills, one run each gave 9,300 against 10,600 spread out, 8,600 against 9,000 by Zipf, and 8,900 against 7,200 on one key.
A wait that spins takes its time from other processes there.

**Not built.** A guess could wait at the key and go on from there, if all that it has read still holds. That would keep the first half of a long call.

## On an EVM chain

Of 60,000 transfers among 2,000 users, with one kill, three executors guessed at 9,566, 11,892 and 33,477, and had the same roots. A serial replay gave the same outcomes.

An EVM call's guess now [sees other guesses](evm-speed.md#guesses-that-see-each-other-and-deciding-legs).

## What limits calls that are spread out

Three executors compute each call for about 130 µs, and all else takes 290, so 32 vCPUs would be full at 47,000 a second. At 38,000 a fifth of the machine is idle, and calls queue at the executors.
A slot of 670 calls takes 16 ms, with 2.5 more before the next, so fewer than six guesses run at once. I guessed that waking workers one after another was the cause. It was not. Each figure is one run:

| | calls a second |
|---|---|
| as it is | 36,400; 37,500; 37,800; 38,700; 39,000; 40,300 |
| workers stay awake between slots ("Keep workers awake between slots that follow each other at once") | 35,300; 36,500; 37,600 |
| 7 workers; 24 | 39,100; 38,900 |
| no idle worker spins | 36,600 |
| 12,000 calls in flight | 35,500 |

Timers in the workers then showed where their 16 ms go. Each starts 3 ms after it is hired, sleeps 2 ms on the slot's lock, and runs for 8. So a thread that is woken waits 3 or 4 ms for a processor,
although some are idle. I take that to be the kernel's placing of 40 workers on a machine that three executors share, but have not shown it. These ran in turn, three times:

| | calls a second |
|---|---|
| as it is | 37,300; 39,200; 42,400 |
| the chain leaves itself no calls | 33,300; 37,800; 39,300 |
| the lock spins for 3 ms | 38,000; 38,700; 40,900 |
| that, with 24 workers | 34,800; 39,100; 37,500 |
| the chain waits a quarter as long for a guess | 36,000; 39,900; 42,100 |

None is better, so none was kept. What is left is less processor time for each call outside the application, or executors on machines of their own.

## One key, again

Two further pairs on 32 cores gave 6,883 and 7,020 calls a second, in turn with 6,921 and 6,925 without guesses. On eight cores of a busy machine, six pairs gave 6,400 to 7,700 with guesses, and 5,900 to 8,800 without.
So the 83% of one earlier pair may well have been the machine's doing.
