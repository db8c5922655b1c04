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
- A stale guess is repeated only once no earlier call is expected to write what it reads. So one hot key does not keep all workers busy.
- A guess counts only if its whole invocation equals the real one, so a new field cannot be forgotten.
- The simulator and the tests of `resolve` use a seeded schedule without goroutines, and compare it with a replica that never guesses.
- Reads from a disk make calls costly too, so the same workers fetch pages ahead. There is no other prefetching for pages.

## On a whole network

`go run ./scripts/costly-calls -length 5s`, on 32 cores. Zipf is 1.1 over 10,000 keys, so 15% of the calls share one key. Each row is one run.

| calls a second | spread out | Zipf | one key |
|---|---|---|---|
| guesses at the whole slot at once; workers end when they have no work | 37,900 | 18,900 | 7,700 |
| guesses at most six calls for each worker ahead; three workers stay awake; 4,000 calls in flight in place of 6,000, for 4 s | 15,100 | 18,700 | 7,000 |

The second row is today's code. Its host kept the processors waiting for 130 s beside 275 s of work, against 0.5 s in the first. So it is not known whether
that change gains or loses. Neither row reaches the goals of 40,000 and 25,000. No serial run was made beside them.

## On an EVM chain

Of 60,000 transfers among 2,000 users, with one kill, three executors guessed at 9,566, 11,892 and 33,477, and had the same roots. A serial replay gave the same outcomes.
