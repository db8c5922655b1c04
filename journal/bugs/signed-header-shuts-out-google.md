# A signed header kept Google Cloud Storage from being an archive

**Found by** a review of what the archive assumes of S3 servers.

**How it showed.** Every request signed `Accept-Encoding`. Google's front end changes that header before the signature is checked, and then answers 403 (aws-sdk-go-v2 issue 1816). The signed header was seen against a mock. Google's refusal was only read.

**Cause.** The SDK sets `Accept-Encoding: identity` in a step that comes before its signer.

**Fix.** That step now comes after the signer. Dropping it would have let Go's transport ask for gzip, and a range of compressed bytes is of no use. It costs nothing.

**Test.** `TestNoRequestSignsAcceptEncoding` makes each kind of request. The archive's other tests pass against SeaweedFS. No bucket of Google's was tried.
