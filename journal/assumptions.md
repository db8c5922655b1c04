# What we assume of libraries and of the disk

Each use was read against the library's documentation and source, at the versions in `go.mod`. Only the three
mismatches have tests of their own.

## Mismatches, now fixed

- **A sync after a failed sync.** Opening a log synced its tail, and then called all of it durable. But after a failed
  sync Linux keeps the pages and marks them clean, so a restart without a reboot read records that no later sync would
  write. A node could then sign for them. Opening now writes the tail again, from the last point known to be durable.
  The test has a model of that cache, and no failing device.
- **ZIP-215 accepts keys of small order,** and the key of zeros is one, so anyone could sign as the account that an
  application finds in a field that was never set. The registry already refused it. A leg with that signer is now not
  well formed. The other such keys arise only by choice, and then harm only the one who chose.
- **A server may ignore `Range`,** and answer with the whole object. Its start was taken for the range, which readers'
  checks would have reported as damage. It is now an error of the archive.

## Checked and sound

| library | assumption | finding |
|---|---|---|
| Pebble | without a WAL, a crash keeps a prefix of whole batches | memtables flush in order; writes must not ask for a sync, and do not; `Close` does not flush, so we do |
| | values and iterators | `Get` copies before its closer runs; an iterator's error comes from `Close` |
| | `BackgroundError` may sleep | a failed flush calls it under the database's mutex, so writers can wait 100 ms more, but only while nothing can be written |
| | the scheduler without a timer | its constructor is named `ForTest`, and differs only in that timer. Look again at each upgrade |
| its `vfs` | `SyncData` is `fdatasync`; `Create` never truncates a linked file; a syncing file's `Sync` really syncs | so it is; on other systems `SyncData` is `File.Sync` |
| fsync | a new or renamed file needs its folder synced | the log, `WriteFile` and the folder archive do so, with the parents that they create |
| reedsolomon | shards of equal size; an empty shard with capacity is rebuilt in place; one encoder serves all goroutines | as documented; the cache of inverses has no bound, so it is off above 16 shards |
| curve25519-voi | a batch agrees with single checks | both are cofactored under ZIP-215; the coefficients come from `crypto/rand`; a failed batch is checked one by one |
| | a key that is no point | a nil expanded key makes its entry invalid, without a panic |
| | an empty batch | it gives no verdicts, so `AllValid` is true; a quorum's size is checked first |
| | X25519 with a hostile key | a point of small order is an error, and the pair's secret is then random |
| Connect | messages are bounded | there is no limit by default; every handler and client sets one, and the server takes no compression |
| net/http | a read deadline does not end a call that waits | the server clears it once the body is read, and the write deadline after each reply |
| | HTTP/2 windows | the documentation allows under 4 MiB. They were 8 MiB, which only the code allowed, and are now one byte under 4 |
| S3 client | nothing comes from the environment | `s3.New` with explicit options, and a transport with no proxy or redirect |
| | a missing object is `NoSuchKey` | on AWS only with `ListBucket`, as the manual says; otherwise the archive counts as unreachable, which is the safe side |
