# The abort of an older bundle was never told

**Found by** a test of the clients. With 300 calls a second and round trips of 80 ms, a bundle was signed 4 minutes before it was sent, and its
chain stopped. `Submit` ended in `timeout` after 90 s. With a quota of 20 requests a second, `lookup` said "no gateway answers" (that test's figures).

**Cause.** Since the fix for [a second ending](second-ending.md), clients read all the silent chain's sections from the bundle's start, with a
call for each. Each page of slices cost a round trip too. In Go's `Lookup` all that counted against one gateway's time to answer. In both clients, a
read that a quota refused for 3 s began the whole reading again.

**Fix.**

- The gateway now [always finds the first copy](a-chain-stops-the-search.md). If another chain has signed an abort at the same place, both would
  have to lie. The client then reads only the earlier places that a verdict names.
- Otherwise, as for an expiry or with all chains down, it reads them all. One `Fetch` brings up to 128 small sections, which are verified by the slices
  that the client has. An older gateway gives one, and the rest are then asked for singly.
- A long reading asks for eight pages ahead. It waits for a quota, and goes on where it was.
- In Go's `Lookup` the reading has all of `Timeout`, and then ends in `timeout` with the refusal that slowed it.

That case now takes 8 s, on four cores that also ran tests.

**Options that lost.** Starting the search when the bundle first left the process does nothing for one that was parsed, or has a salt and an expiry.
Asking other gateways for an earlier copy needs an honest gateway, which nothing else does. An honest chain's absence does not spare the search for an
expiry, since a lying gateway can order one leg alone.

**Cost.** A lying gateway and a lying chain together can show a later copy's abort, if no chain voted on the first. They still cannot deny a commit.
If a lying gateway has ordered one leg alone, the client may give the ending that the live chain has signed, where the silent one has an earlier place.
Without a chain's word, a client still takes all the bytes of the silent chain's sections, which a thin line may not carry within `Timeout`.
The shortcut [was undone](a-gateway-and-a-chain-show-a-later-copy.md), and [a reading now goes on](thin-line-never-carries-the-log.md) in the next call.

**Wrong guess.** That pages never overlap. One that was asked for ahead can, and its sections were read twice.

**Tests.** `TestReadingASilentChainsPast`, `TestFetchMoreGivesTheFirstSectionsThatAreListedAndFit`, and in `clients/typescript/test/endings.test.ts`
"a long reading takes few round trips" and the next two.
