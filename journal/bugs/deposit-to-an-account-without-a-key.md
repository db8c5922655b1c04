# A deposit went to an account that nobody can sign for

**Found by** a test of the port, on real processes.

**How it showed.** `depositToPort` from a contract wallet credited the account of the contract's address.

**Cause.** That was the default for any wallet, but the port takes only a key's signature.

**Fix.** `depositToPort` refuses the account of any address that has code other than a delegation, also when it is named, and that of a smart account. It looks again after the approval, which may be what deploys a wallet.
The same kind of loss met those who call the contract themselves and pad an address with zeros. From version 7 the port returns such a deposit.

**Options that lost.** A check in the contract would cover a contract that builds its own account by hand, but deployed contracts cannot be changed. Such money still has its exit when the port closes.

**Tests.** "no deposit goes to the account of a contract wallet" in `evm/tools/deposits.js`, and `TestADepositToAPaddedAddressGoesBack` in `evm/port`.
