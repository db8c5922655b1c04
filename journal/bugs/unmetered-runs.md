# Calls were run thousands of times, and nothing counted it

**Found by** a test of applications, and one of execution. 16 bundles with 250 KB of white space stopped `cards` for 145 s. 96 long
transactions that waited for claims stopped `payments` for 49 s (both figures are those tests').

**Cause.** A group's trial charged a flat 2,048 for decoding a call of any length. A waiting call was run and rehearsed whenever any holder
of its key ended, for nothing. So were runs at a commit and after a missed report. And only writes that succeeded were paced, so a call
that read 4 MiB, or wrote much and then failed, was free.

**Fix.** Under version 3 of the rules, `invoke` meters every run: its use of the state, its events, and from the second run on its decoding.

| run | pays from |
|---|---|
| a call's own, and its rehearsals | an allowance for all of them together. The excess takes the chain's time, as heavy writes do. While that is 250 ms ahead, a call aborts as `busy` once it passes its allowance |
| of a trial | `trial_fuel`. A leg whose decoding alone passes the allowance joins no group |
| at the commit of a leg with an unknown amount | it is paid with the yes, since that run cannot be refused |

A leg that runs and then has to wait no longer pays for its writes at each try. Under any rules, an executor's estimate of its effort counts fuel and events.

**What lost.**

- A budget for each slot's retries, with the rest put off. A call that is put off loses its place at its key, and anyone could use the
  budget up for all. With an allowance of its own, a light call that is tried some 40 times never meets the pace.
- Charging the first decoding. The gateway's windows already pace bytes, and a burst of large valid calls would abort after it was saved.
- Not waking a `Take` that is still blocked. That spares one kind of waiter, and bounds nothing.

**Cost.** Writes are paced at about 100 MiB a second, down from 128, since their fuel counts too. Legs with over 4 KiB of arguments take a
held key one at a time. While one user's heavy calls take all of a chain's time, others' heavy calls abort. Calls within their allowance
are still bounded only by their number: 32,768 waiting calls can burn about 4 s before all are refused (estimated). Slots of the older
rules replay as slowly as they ran. In the cases above, a bystander now waits at most 0.2 s and 1.3 s.

**Tests.** `internal/executor/resolve/cost_test.go`.
