# Old rules leave the live code, and execution gets three seams

This entry was written afterwards, from the commits that it names. No time was measured, so what each change costs on a call's path is not known.

## The problem

Package `resolve` asked for its version in 35 places, so each change to it risked the roots of old slots. Version 4 would have added more such places. The
questions had also reached authors, as `Legacy` and `Since3` on every call's context, and the lending example used one.

## The decision

"Move versions 1 to 3 of the rules out of the live code" copied the package to `resolve/frozen`, without what a replay does not need, and took every question out of the original.

| option | result |
|---|---|
| go on asking for the version | not built. Each fix would need an argument about four versions |
| drain or abort open bundles at the switch | not built. It is simpler, but an upgrade would fail users' saved work |
| **a frozen copy, which hands its unresolved work over** | chosen. It costs about 4,500 lines that are never tidied |

`TestOldSlotsRunNoLiveRule` and `TestTheLiveRulesAskForNoVersion` keep the two apart. Their digests have different tags, so a root tells which package restores a snapshot.

Packages `app` and `bank` cannot be copied, since an author's functions take their types. "Take the versions of the rules out of the authors' API" gave them one table of
named quirks instead. The lending example keeps its old calls in a file of their own, held by digests from da203992.

## The seams

| seam | why | commit |
|---|---|---|
| `app.Machine` | a program had to be an `Application`, with JSON for arguments and results | the move above |
| a run's own record | a run marked the chain's cells and used its memory, so no two could go on at once | "Have a run record its reads and writes, and change nothing shared" |
| a store that can fail | a call turns any panic into an outcome, so a disk's error would have split the replicas | "Let the store of a chain's state fail" |

## Do old programs still work?

For each release, its manual, scaffold and examples were put into today's tree, and followed by that release's own test of the tutorial. That runs a chain, the Go and
TypeScript clients, and the examples on real processes. A module from each release's own `chain new` was also brought up with `chain update`, and passed its tests.

| release | result |
|---|---|
| b0f7072 | All programs work unchanged. Commands print the events that 450da15 added, so the test was made to pass over those lines |
| 450da15 | All works unchanged |
| da203992 | All works unchanged but the lending example, which does once `ctx.Since3()` is replaced by `true`, as the changelog says |
