# Four small wrong answers

Each was shown by a test that failed first.

## A fast clock paid, and was told `unverified`

A client believes an answer only beside a header that is under a minute old by its own clock. With the clock 90 s ahead, a payment
committed and its outcome was then rejected, so a customer might pay twice.

| option | why not |
|---|---|
| Go by the gateways' time | The minute is what bounds a hidden change of keys. A gateway could then show any old committee's word |
| Refuse in `connect` | Go's `New` asks nothing, and a clock can be set later |
| Send the client's clock with each request, for the gateway to refuse | It changes the documented frames, and the refusal is only `declined`, which is not safe to sign anew after |
| **Check the clock against the stream's first reply** | Chosen |

Both clients already hold requests until a stream's first reply, so the error is `refused`: nothing left the process. The gateway leaves the
header out while its log stands, or a client would blame its clock for an outage. The header needs no proof, since a liar only shuts
itself out. The check is repeated before each frame against the monotonic clock, which catches a clock that is set while connected. A TypeScript
client with a transport of its own has no stream, and asks `Status` once.

What is left: a clock that jumps while a submission is in flight, or a stream that was opened during an outage of over 30 s, still ends in
`unverified` without `refused`. That is true, and the same bytes can be sent again.

## A forced bundle blamed the wrong chain

A leg that fails in the dry run sends no message, so the header lists none. On the network its receiver then fails with `message_mismatch`, and
if the failed leg is the deciding one it never runs at all. The log is right about what happened, and useless about why.

Making chains wait for a better reason would delay every such abort, and cannot work for a deciding leg. Making the receiver the deciding leg works for
only one receiver. So the command line and the test kit, which have the dry run, pass the blame on (`dryrun.Starver`). The command also shows what the log records.

## Two alerts stayed silent

`ChainLagging` took the least shed share of any gateway, though clients send a chain's traffic to one. It now takes the most. The lag keeps its
minimum, since every gateway sees it and one that is cut off must not raise the alarm.

`increase()` cannot see what a node counts before its first scrape, and `unless ... offset` misses a counter that comes back with its old value.
So any count in a process's first hour now raises `DataDamaged`. `RootsDiverged` had the same fault.

## `watch` hid its slot when the output failed

The hint went into an error that `--json` writes to the failed output. It now goes to standard error, and names the slot of the first outcome that was not written.
