# An account in hex funded two that nobody has

**Found by** a test of the manual as a newcomer follows it, on real processes.

**How it showed.** A bank's genesis data had an account as 64 digits, as it is written everywhere else. The chain was registered without a word, and gave the balance to two accounts without keys, for good.

**Cause.** The format wants 32 raw bytes for each account, and any 64 bytes are two of those.

**Fix.** The commands that register a chain refuse a bank's data in which any 32 bytes of the list are all text. That also covers capitals, `0x`, line ends and mixed lists. The bank itself cannot refuse it, since chains may have begun with such data. A check in the command also covers programs of earlier releases.

**Cost.** About one real key in 10^13 consists of text, and is refused too.

**Test.** `TestABanksAccountsInTextAreRefused` in `cli`.
