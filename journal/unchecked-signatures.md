# Gateways leave executors' signatures to the client

**Problem.** A gateway checked about 30 signatures of executors in each slot, which was a ninth of its CPU time at peak, and lay on the way of every outcome. The client then checked the same ones.

The gateway needs none of them. Its links prove who sent each statement, so two executors' word makes it true. A check only protects the client's proof from a liar who tells the truth under a false signature.

| option | what speaks against it |
|---|---|
| never check | one lying executor spoils every proof of its chain |
| check a sample, and distrust whoever fails | the liar spoils all that come before it is caught, and a client must still ask again |
| check in the API, for callers that do not verify | each kind of call needs its own way to ask again |
| check a chain while any such caller has work on it | one browser would end the saving for a busy chain |
| **a client says that it verifies, and asks again without that after a false signature** | chosen |

The gateway decides for each excerpt: it checks if a lookup, or a watcher that does not verify, waits for one of its outcomes. Such a watcher can also join a bundle that already has one
chain's unchecked word. That word is then dropped, and a poll gets it again.

After a false signature the Go client has all gateways check for a minute, and blames none. So a liar costs the requests in flight one more round, once a minute, and otherwise only what
every request cost before. A lying gateway gains one more question before it is blamed. The TypeScript client and all calls over HTTP get checked signatures, as before.

[The gateway's profile](gateway-loop.md) has the gain.
