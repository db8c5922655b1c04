# What an author installs

## A chain's program

**Problem.** `executor.Main` imported the daemon, which imported every role. So each author built and shipped a gateway, a
sequencer, storage, the explorer and the bundled applications.

| `examples/pool`, by `go build` | packages, with the standard library's | bytes |
|---|---|---|
| before | 611 | 42.9 MB |
| roles, Pebble's database and the bundled applications left out | 503 | 28.8 MB |
| the same with the S3 client stubbed out, only to measure it | 422 | 25.8 MB |

The S3 SDK stays, since an executor moves its history to a bucket. So does Pebble's `vfs` package, the file interface under
every core and the simulator's disks. With its error library it is 50 packages, Sentry's among them. An interface of our own
would have to be threaded through every package that touches a disk, and was not tried.

## The embedded source

`go:embed` cannot leave out `*_test.go`. A generated list of files would go stale with every new file, and a pattern that
starts with `*/` fails to compile once someone runs `chain new` inside the checkout. So the patterns spell out the other
endings, and a test holds them. `chain new` copies only the packages that the public ones import: 338 files and 1.7 MB,
where it had been 627 and 3.1 MB.

## Unlocking a key once

| `call payments transfer`, median of 9 on a busy machine | CPU time | memory | elapsed |
|---|---|---|---|
| a local account, whose key is not encrypted | 48 ms | 48 MB | 85 ms |
| a key of one's own | 1,124 ms | 311 MB | 1,374 ms |
| the same after `keys unlock` | 58 ms | 48 MB | 119 ms |

These were reasoned, and not built:

- **Less work in scrypt** makes a stolen file cheaper to open by the same factor.
- **A session file or variable** leaves the secret readable by the user's processes, and nothing enforces its lifetime.
- **The user's own `ssh-agent`** can sign with Ed25519. But it would offer the key to every server, and agent forwarding
  would let those sign payments.

So each unlocked key has a small process that only signs. Signing through it does not use `AddSignature`, after which a client
can no longer promise that a submission was never sent.

## Files as people save them

Bundle files, arguments, genesis files, and signed submissions and changes were tried with other line endings, byte order
marks, UTF-16 and edited values. Each was read the same or refused. Key files were not: a byte order mark broke all kinds, and
trailing spaces an age file. A passphrase failed with a carriage return from `$(cat FILE)`, or with decomposed accents. New
keys are sealed under the NFC form. Opening also tries the bytes as given, for keys that release 0.1.0 or `age` sealed.
