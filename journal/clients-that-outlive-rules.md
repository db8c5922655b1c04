# Clients that outlive a version of the rules

Up to version 3, a client stopped at any newer rules, though it runs no call and most changes of the rules mean nothing to it. An app on a
phone cannot be rebuilt on the day of an upgrade.

| option | result |
|---|---|
| Clients ignore the version | A change to what they verify would make them believe something false, or blame honest gateways |
| Gateways say which clients they serve | One lying gateway could stop a client, or keep it going |
| The switch in the log names the format that clients need | Chosen. It is proven like any amendment. Voters check the number, so one leader cannot stop all clients |

Going on is not enough, since a client hashes what it is given. These would each have stopped it, and now do not:

| what a later release adds | what lets a client go on |
|---|---|
| a kind of change | From kind 8 on, the body has a length |
| a field of a chain | The options end with a byte string for unknown ones. Tagged fields would do too, but need rules for their order |
| a cause | It already decoded. Its number now says whether it is retryable |
| a format of entries | It has a frame with a length. Otherwise one such entry would hide all later ones in its section, and a client could not verify that its own was saved |
| a larger result | Every format has room for 4 MiB. A page of history had room for 128 KiB |

A genesis of a later version is still refused. Its JSON may have fields that the client cannot encode, and an installed client already has
its network's genesis.

`scripts/later-rules` builds a release with all five, through an overlay of the Go tool, and upgrades a running network under connected
clients. It found three faults that the tests with fake gateways had missed. On the stream, the Go client turned a proven `outdated` into a
retryable `unavailable`. The TypeScript client turned it into `unverified` while it checked that a submission was saved. And that client
went on sending payments that it could not verify, though it had learnt that it was outdated.
