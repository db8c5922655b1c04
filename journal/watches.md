# Watches for many users

**Problem.** A user who wanted its own payments had to follow the whole chain. Each follower had the gateway ask executors for each span, so the cost grew
with watchers times traffic, and an outcome reached them well after its sender.

**Executors push spans** while a gateway has watchers of their chain, one for each slot with outcomes. That only saves time. What is lost is asked for, as before.

**The gateway follows a chain once,** and keeps 10 s of its spans. Watches that have caught up are parked under their account or event, with no goroutine. A span wakes only those
that it has something for. The 10 s are twice the age of a quiet watcher's cursor, so the users of a gateway that has failed resume from another's memory, and not from executors.

| who filters | for | against |
|---|---|---|
| the client | nothing can be left out | each user gets all traffic |
| executors, which sign for each account | nothing can be left out | signatures for each watcher, on the nodes that limit a chain's speed |
| **the gateway, with a Merkle proof into the signed span** | one signature serves all watchers | a lying gateway can leave an outcome out |

The first two were ruled out by estimate. A watcher that needs proof that nothing is missing reads the same slots from the account's history, or follows the whole chain.
The clients [now do so by default](bugs/watch-leaves-outcomes-out.md).

**Watches travel on the client's WebSocket.** As calls of their own, six of them used up a browser's connections to a host, and the seventh tab hung. Each has its own credit, so a slow
reader holds up no payment. Mere progress goes out in one reply for all of a stream's watches.

**One caller's watches could hold up another's,** since small spans went into one queue for processor time. A caller now has 32 places in it. Likewise its watches of a chain
that was down kept all its turns at catching up, so those are now counted by chain.

[Performance](../docs/reference/performance.md#a-crowd) has the figures.
