# One lane in 64 was a byte shorter

`TestOnARealNetwork/largest` failed once: a draft that had been padded to the largest size came out 8 bytes smaller when it was built again. A new lane was any number up to 2^41, and those under
2^35 take five bytes and not six. The other way round, a program that had measured a draft could have had it refused as too large. New lanes now start at 2^40.

In the same run `scripts/upgrade` reported that a new bundle did not commit. It had signed that bundle, and then sent it at a random place among thousands of resends. On an overloaded machine those took
88 s, and the bundle's life is a minute. The script now sends it at once, and still demands that it commits.
