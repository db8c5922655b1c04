# Reaching a gateway from ordinary places

**Problem.** Other projects' bug reports name places in which clients fail. An earlier study put the Go client in each of them. It gave up on a line with a round trip of 1,200 ms,
ignored `HTTPS_PROXY`, waited 3.5 s after each thaw behind a NAT, and did not compile for Windows.

## A slow line

A new stream had 3 s for four round trips. Now that bounds only a silence, and the whole lasts up to `Timeout`. With a real line between two namespaces, commands commit in 8 to 9 s at 1,200 ms,
and in 18 to 20 s at 2,500 ms. A fixed 10 s would have passed the first only, and would have made every dead gateway cost 10 s.

A second case came out of reading: when a stream broke, its gateway counted as down until the next had opened, and a read's retries ended first. Now requests wait for the first try to replace a stream that had worked.

**Limit.** Until TCP connects nothing shows progress, so the first try failed at a round trip over 3 s. That was [eased later](bugs/first-connection-on-a-very-slow-line.md).

## A NAT that has forgotten

One gateway, a round trip of 20 ms, and a process that is frozen for 6 s before each payment:

| design | a payment after a thaw | |
|---|---|---|
| Wait for 3 s of silence, as before | 3.5 to 3.7 s | |
| Replace every stream that has been idle | not built | Each occasional request would pay four more round trips |
| Replace one that is silent after a gap | not measured | Lost: a gateway that had only paused lost its refusal with the stream, and the submission ended as `timeout` after 90 s. An existing test showed that |
| Race it, unless it has brought bytes since the gap | 0.3 to 0.8 s, but 3.5 to 4.2 s in 3 of 9 | Bytes from before the freeze wait in the socket |
| Race it, unless a later ping was answered | 0.4 s; 0.4 to 1.3 s beside a watch, on a busy machine | Kept |

The rival only shows that the gateway opens streams, and is then closed. Using it would save three round trips, but a stream would have two ways to begin.

**Limit.** Calls to an observer, and an observer's own calls, have no such race. One that is open during a freeze ends by its own deadline: within 20 s over TLS, and 30 or 60 s without. Clients' calls were [mended later](bugs/observer-calls-wait-after-a-freeze.md).

## Proxies and addresses

`http.Transport` can use a proxy, but the stream does not go through it. So one dialer makes tunnels for both, and for observers. Calls without TLS use a tunnel too, since the stream needs one anyway.
That dialer also races all of a name's addresses. Go's own races the two families, but never gets past a silent address within one, unless the dial has a deadline to divide.

## Windows

The command line links every role, so about 15 system calls kept it from compiling. They moved to `internal/base/system`. Leaving the nodes out with build tags would have split a dozen files of commands.
Compiling was not enough: Go reports the mode 0666 for every file there, so each key would have been refused as open, and `/dev/tty` does not exist. Private files now get an access list as they are created.

It ran under Wine 8, and not on Windows: keys, three payments at once, reads, `status` and the refusals. The prompt for a passphrase was only compiled.
