# `harborline supply` found no fault while a part of the supply was missing

**Found by** trying to make the command call unsound books sound, on the processes of `harborline up`.

**How it showed.** A chain without a bank took the message of an `asset_send` of 200. The command then printed a supply of 501, found 301 on all
chains, and exited with 0. Its JSON listed no fault.

**Cause.** A chain without a bank counted as one that the user had left out with `--chains`, so the home's word for it was enough.

**Fix.** It is a fault if the home has sent some of the asset to a chain that was asked, and has no bank. `--chains` still leaves a chain out.

**Left as it is.** For the banks' own unit the command cannot tell that an application has made or lost some, since no chain stores what it had at its
genesis. The manual now says what is checked.

**Test.** `TestTheBooksMissWhatWentToAChainWithoutABank`.
