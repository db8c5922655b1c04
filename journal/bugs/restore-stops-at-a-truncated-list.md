# A list that was cut short ended a restore with success

**Found by** a test of object stores, with one that knows only the first version of S3's list call.

**How it showed.** `restore` exited with 0 after one page of segments, at slot 3840. `recover` then offered to lose the rest, though the bucket had a payment of slot 5975.

**Cause.** The SDK's paginator ends at a page without a token, also if that page says `IsTruncated`. It takes an empty body for an empty last page, too.

**Fix.** `bucket.list` pages by itself, and returns all files or an error. Without a token it goes on with the first version's marker. It fails on a page that is no list, or that brings it no further.
A refusal counts as "lists are not allowed", which some callers take for an empty list, only on the first page. Every role lists through this one function, so storage's folders of 1,024 stripes are mended too.

**Test.** `TestAListIsWholeOrFails`.

**Cost.** None with a server that gives tokens. Only failing would have been simpler, but would leave such a server's archives without any restore.
