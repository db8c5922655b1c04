# Sponsors' passes

A key without funds sent 100 MB to a call that does not exist, and the disks grew by 323 MiB in 5 s. A chain cannot charge for that, since a
failed call has no effect, and the bytes are stored before it runs.

## Who checks

| option | result |
|---|---|
| Executors refuse a leg without a pass | The bytes are stored by then. And the signer does not sign the pass, so an abort would let any gateway use up an id |
| Executors skip such a leg | A client's proof from the log would then need the chain's sponsors in each slot, and one more signature check in three executors |
| Gateways alone | Chosen. A lying gateway can store what it likes in any design, up to its quota. `usage` shows it |

## Who counts

At first each gateway counted only for itself. These were considered, and the last [was built later](bugs/a-pass-counts-for-each-gateway.md).

- A share of the rate for each gateway fails a user whose client keeps to one, and cannot divide one call an hour.
- Gateways could tell each other what they have charged. A lying one could then use up anybody's pass.
- Executors could count, and tell gateways of a pass that is overdrawn. That bounds the long run and not the burst, and puts work on every executor.

## Ways to spend another's pass

Saved submissions are public, with their passes.

- A stranger can put a pass on a forged leg. So a gateway charges only after the signatures hold. It looks at the count before that too, so a
  key over its rate costs no signature check and no room in a window.
- A stranger can send a saved submission again. If copies were charged he could drain the pass, and if they were free he could fill the disks. So a gateway
  remembers the ids that it has saved with a pass, and follows a copy without a batch.
- At first it remembered only those with a pass. A sponsor's own leg has none, so a stranger who resent one of 100 KB 50 times stored 5 MB, and `usage` showed
  none of it as unsponsored. A gateway now remembers every id that it has saved for a chain with sponsors.
- Another gateway does not know the id. It charges the copy, and [takes that back](bugs/replays-use-up-a-pass.md) when the chain names an older place.
- A user can ask for a new pass after each burst. So the count goes by the pass's terms without the expiry.

The first meter froze a used-up pass when the clock was set back, until the clock had returned. A count now moves back with the clock.

## Cost

A gateway remembers the last pass that it has verified for each key, so a pass costs one signature check when it is first used.

A count of submissions in each batch's header would make `usage` quick. It would only be the gateway's word, so `usage` fetches the sections.
