# The benchmark's faults and checks

## Cutting a node off

`isolate` must drop packets and leave connections hanging, with no hook in the nodes, and if possible without root.

| option | verdict |
|---|---|
| a proxy in front of each node | not built: it would add a hop to every message, and its kernel would still acknowledge packets |
| a firewall or network namespaces | not built: they need privileges and outside tools, and a crash can leave rules behind |
| SIGSTOP | is `pause`: the kernel still acknowledges, and the node's timers stand still |
| a classic BPF filter on each socket, reached with `pidfd_getfd` | chosen: it ends with the processes, and costs nothing until the fault |

Two guesses were wrong. Go's listeners are Multipath TCP by default, and those refuse a filter (`EOPNOTSUPP`), so
`go.mod` turns that off. And the filter was expected to need no privilege, but Linux 7.3 refuses it on a TCP socket
(`EPERM`) to a user without `CAP_NET_ADMIN`. An ordinary user has that capability over a network namespace of its own,
and the kernel accepts it there. So when a trial filter is refused, the benchmark runs itself again in a new user and
network namespace. It does so only then, since the nodes' ports are no longer reachable from outside.

## An old disk

A copy of a running node's folder is of no single instant, and stopping the node for a whole copy (a storage node
holds over 500 MB after 45 s at peak, by arithmetic) would itself be a fault. So the node is stopped only while small
files and the files that it is writing are copied. Large closed files are hard-linked, and large open but idle ones are
copied beforehand. Before the copy is used, each link's size and time stamp are compared with those of that instant.

## The record

Millions of rows with pointers would lengthen the generator's collections, which count as the network's latency. Rows
hold numbers only; calls and bytes are made again from a submission's number for the replay and the read-back.

## When traffic is served again

At first `recovery_ms` ended when the first good second of traffic was *due*. In `blackout-small.toml` that gave 200 ms,
although bundles due after it still waited up to 814 ms: anything due within a second of the real recovery has a wait
under 1 s. It now ends when the start of that second is *answered*, which is up to a second longer.

## Keeping up with the schedule

Measured with 160,000 and then 400,000 small submissions a second offered to 9 chains, on 32 cores that other work
shared (load average 30 to 140, so the rows compare only roughly). The network finalized 20,000 to 37,000 a second.

| generator | sent a second, once behind |
|---|---|
| signers ahead of one sender, dropping what is 1 s late both before and after signing | 1,000 to 7,000: it signed only what it then dropped |
| dropping at 0.5 s before signing, and with the nodes at a lower priority from here on | 11,000 to 35,000 |
| no chunk waits for an earlier one | 18,000 to 41,000: a wrong guess at the cause |
| a client for each 30,000 a second | kept up with 160,000; 270,000 of 400,000 |

A block profile found the cause: the sender waited 5.4 s for the one client's lock during 6 s of overload.
