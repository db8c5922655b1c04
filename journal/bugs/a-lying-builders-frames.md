# A lying builder could craft a frame that a later decoder refuses, or an index that fills memory

**Found by** reading the format of packs.

**The frames.** Vouchers took whatever the Zstandard library took, and its next version may take less. A certified pack could then not be read, with its shards gone. The risk is real: the library
takes frames with windows that the reference decoder refuses, and refuses some that the reference takes. I found both by flipping bits in 1.8 million frames.

**Fix.** Package `unzstd` is a plain decoder of our own, and part of the format. A voucher needs both decoders to give the same records, and a reader turns to ours if the library refuses.
So whatever is certified can be read, whether or not ours follows the standard in every corner. The reference decoder took all 18,957 damaged frames that I sampled from those that ours takes.

| what lost | why |
|---|---|
| Vouchers compress again, and want the same bytes | Nothing promises the same output from each version and processor, so packs could stall |
| Checking only the headers | The differences that I found in the library lie in the entropy codes too |
| Never upgrading the library | The state's store uses it too, and a build outside this module picks its own version |

**Cost.** In two pairs of runs of `BenchmarkKept` on a busy machine, verifying large submissions took the same time. Small ones went from 101 and 111 MB/s to 91 and 94.
Packs that 0.6.0 has certified stay as they are.

**The index.** A voucher or a copier decoded an offered index whole, and twice over: 32 MiB of tiny entries took 512 MiB. They now keep only the frames of blocks at first, of which a slot has one at most.
A voucher then takes no more other frames than the blocks order sections.

**Tests.** `TestAVoucherRefusesFramesThatALaterDecoderMight`, `TestAFrameThatTheLibraryRefusesIsReadAllTheSame` and `TestALyingBuildersIndexTakesAVoucherNoMemory`.
