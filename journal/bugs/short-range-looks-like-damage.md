# A short range from a bucket made a sound file look damaged

**Found by** comparing the archive with the rules of HTTP.

**How it showed.** A read came back short without an error. It was shown with a stand-in server.

**Cause.** A server may give less of a range than was asked for. That was taken for the file's end.

**Fix.** The rest is asked for if `Content-Range` names a longer file.

**Cost.** Further requests, with such servers only.

**Test.** `TestARangeThatComesInPartsIsReadWhole`.
