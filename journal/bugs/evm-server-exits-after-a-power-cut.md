# An EVM server exited after a power cut

All processes of a loaded network were killed, and started again together. Two of the three JSON-RPC servers then ended with status 6, and
"the gateway has not caught up with the log". The nodes and the observers waited and went on. Servers that started beside a working gateway never failed.

An EVM chain is registered after the genesis, so its server has to learn of it from a gateway. `serve` asked as any command does, for about a second, and then gave up.
The benchmark kills servers only while the gateways run, so it never met this.

A server now asks again until the gateways say whether the chain exists, and notes once that it is waiting. A wrong name still ends it.
Storing the registry in the server's folder would not have helped one with an empty folder. `TestAServerWaitsForTheRegistry` holds the fix.
