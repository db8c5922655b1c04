# Who may use a gateway

## The problem

The API had bounds on calls, streams and unread replies, but only for the gateway as a whole. Reading them showed that
one address could hold all 1,024 streams with idle connections, and that nothing bounded connections at all.

## What is limited

A caller is an API key or else an address, with its own connections, calls, streams, and two token buckets.

| option | why not, or why |
|---|---|
| leave it to a proxy | a proxy sees one call for a stream that carries 40,000 submissions a second |
| by signer | keys cost nothing to make. The gateway's fair shares by signer stay, for honest overload |
| by address, with loopback exempt | a proxy on the same host would switch every limit off, and the benchmark would not run what users do |
| by address, the same everywhere | chosen |

Only the last was built. A stream pays once for each message, not for each submission, so the hot path gains one lock and
two bucket updates for each message. Only when a message does not fit are its items charged one by one, so that a small
quota still lets some through.

The default rates, 250,000 requests and 256 MiB a second, are above what one gateway can do. They stop floods of cheap
requests and nothing else. A lower default would refuse an exchange that sends from one address, with no sign of it
until its busiest day; so the defaults protect what cannot be shared out later (connections, calls, streams), and the
guide says to lower the rates on the open internet.

## Keys and TLS

A gateway stores a key's SHA-256, so its settings are no secret. Keys have 128 random bits, which makes a slow hash
pointless. Requiring a key for every call was the first version, and was wrong: a new node asks a gateway for the
registry before it has any link, and has no key. That one call is open, within the address's quota.

The certificate's files are read again at most once a second, during a handshake. A signal would have needed a hook in
every renewal tool.

## A local network's keys

They are random, not derived from their names. Well-known keys would be easy for `init` to recognise, but then anything
ever sent to "alice" on a real network could be taken by anyone. So what is marked is the way in: the keys' folder names
the one network on which they are used, and the genesis data that funds them says that it is local. A user who exports
such a key by hand, on another machine, is not stopped.

## Fuzzing

Coverage-guided fuzzing seldom hits a length that is large and still under its limit. So each target first puts lengths
from 2^10 to 2^40 in every place of a seed that has all its fields filled, and measures what is allocated. That found
the one case: an application's stored list made room for its claimed length, 393 KB for 74 bytes. Ten seconds of
fuzzing on each of the 21 targets then found nothing more.

## Found on the way

The test of a slow reader failed one run in four on a busy machine. When the stream overflowed while its writer was
blocked, its submissions stayed in the core until the write timed out, 10 s later. They are now cancelled at once.
